# `tainted` omitted the requests of lost segments silently

**Found by** a model-run test of clients' histories. With both copies of `archive/` gone, it listed 0 of 20 requests, and exited 0.

**Cause.** The search skipped a lost segment, so that the rest could be listed, and only logged it.

**Fix.** The response has `lost_segment_count`, and sets `has_more`. The command prints what it found, and then exits 1. Refusing the whole list
was rejected, since one lost segment would hide all others until it expired.

**Test.** `test_tainted_requests_report_a_lost_segment` in `tests/accounting/test_lost_credit.py`. The script on real processes passes.
