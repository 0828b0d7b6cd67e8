# Every retry went to the holder that refuses all jobs

**Found by** a model-run test of members. A block had an honest and a refusing holder. Long requests found the honest one full, and 614 of
630 short requests then got 503.

**Cause.** With both in backoff, the router took the less loaded one, for all 8 attempts.

**Fix.** If all of a block's members are in backoff, a retry takes the one whose latest failure is oldest.

**Cost.** Such retries ignore load.

**Test.** `test_retries_reach_every_member_in_backoff` in `tests/gateway/test_router.py`. The script on real processes passes.
