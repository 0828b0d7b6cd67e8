# One failover's drafts took the spool space of another

**Found by** a model-run test of [the cap on drafts](drafts-outgrow-member-spool.md). Two streams on two gateways used 80% of 12 MB spools.
After a member's loss one stalled for 29 s, and its gateway refused short requests.

**Cause.** The first failover reserved rows for drafts that its stream had not had, so the second no longer fitted.

**Fix.** An attempt that continues an answer does not speculate.

**Cost.** After a failover, or a token that full verification replaced, the rest of the answer runs at the speed without drafts.

**Test.** `test_failover_reserves_no_spool_for_drafts` in `tests/gateway/test_chains.py`.
