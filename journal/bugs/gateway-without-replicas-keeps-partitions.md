# A scheduler that reached no replica kept its partitions

**Found by** a model-run test of members behind home routers. Once the audit windows were full, every request got 429, although the other gateway was healthy.

**Cause.** The heartbeat's readiness covered only the lease and the store.

**Fix.** The heartbeat says whether a replica answers. A gateway without one is down while another has one. A move alone would not help, because members wait for their open checks, so its log is also adopted although it still writes. In the script, 2 of 1,780 requests were refused.

**Cost.** The adoption is conditional on the log's head, so it must fit between two of that gateway's writes. Under load it may wait until the gateway's running streams have ended; that was not measured.

**Test.** The case `no replica` and `test_outage_of_all_replicas_moves_nothing` in `tests/coordinator/test_takeover.py`; `test_open_checks_of_an_evicted_gateway_are_adopted_although_it_runs` in `tests/accounting/test_adoption.py`.
