# An archive copy that failed with EIO counted as good

**Found by** a model-run test of the ledger. One copy returned EIO and was not repaired in 90 s, with the metric at 0. Replacing the other disk
lost 24 of 115 requests.

**Cause.** A copy counted if `stat` found it. Only a digest mismatch deleted it. If a scan happened to read it, the whole host counted as
briefly absent, again and again.

**Fix.** A copy counts only if its host has hashed it. Any error in reading it withdraws that and starts a scan, which reports this one file as
missing. The repair then writes a new file over it, or to another host.

**Rejected.** Deleting the file, as for corruption. The error may be temporary, and the copy the last one.

**Cost.** A bad sector that appears after the hashing is found by the next lookup, or by the leader's rehash of one random file per page and scan.

**Test.** `test_unreadable_copy_is_rewritten` in `tests/accounting/test_redundancy.py`; `test_last_copy_survives_a_temporary_read_error` guards
the rejected design.
The script on real processes passes; the copy was rewritten within 1 s.
