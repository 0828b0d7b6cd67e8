# A restore revived deleted keys and used invitations

**Found by** a model-run test of the operator's tools. After a restore, a deleted API key worked, an invitation enrolled a second member,
and a revocation from before a rotation was missing.

**Cause.** A backup cannot hold later deletions. Coordinators also discarded their saved revocations if an earlier authority had signed
them.

**Fix.** A restore and `reset-membership` write a `rollback` key. Every API key and unused invitation with an earlier revision then expires:
at once in `restore`, which says what to reissue, and otherwise by the first coordinator that sees the key. Rows stay, because a limited
key's row names its owner. A coordinator trusts its own disk, and signs its saved revocations again.

**Rejected.** Spreading key deletions like revocations: it fails open if the nodes that knew are lost too, and says nothing of invitations.

**Cost.** Every key must be reissued after lost writes; `--keep-access` is for a planned move. After `reset-membership`, a revived key works
until a coordinator's next read. A later `service remove` or `unpublish` must still be repeated.

**Tests.** `tests/e2e/test_restore.py`, and the last two of `tests/coordinator/test_leases.py`. The script passes.
