# A store node never joined after its clock was corrected

**Found by** reading, in a model-run test of the operator's tools. On three real nodes, a guard that created its certificate two days ahead had not joined after 20 s.

**Cause.** The guard creates the certificate that [hides a joining etcd](damaged-leader-is-copied.md) when it starts, valid from a day before its clock for ten years.
After a larger correction in either direction, the guard rejected its own etcd, and waited without a timeout.

**Fix.** That certificate is valid from 1970 to 9999. This costs nothing: only the process that created it trusts it.

**Tests.** `tests/store/test_join.py`. The node on real processes now joins.
