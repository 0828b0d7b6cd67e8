# A new replica could not register on a full store

**Found by** a model-run test of the operator's tools. One of two machines was lost, so receipts filled the store. The replica that would have held
their second copy could not write its row.

**Cause.** Replicas were subject to the quota, although freeing space can depend on them.

**Fix.** Only gateways are subject to it.

**Cost.** Replicas can add evidence to a full store: one file per conviction, from the checks that were open when requests stopped.

**Test.** `test_quota_refuses_writes_until_an_exempt_client_frees_space` in `tests/store/test_etcd_faults.py`. The script on real processes passes.
