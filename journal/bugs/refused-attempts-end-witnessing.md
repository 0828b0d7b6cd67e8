# Refused attempts used up a member's witnessed jobs

**Found by** a model-run test of the operator's tools, by reading. It was reproduced only in a unit test.

**Cause.** `MemberState.start_job` counted an attempt as one of the 200 witnessed jobs even if it was never sent, as with a gateway's full spool, or if the member refused it. Such an attempt gets no draw.

**Fix.** An attempt counts at its first token, for the members that were witnessed when it started.

**Cost.** Jobs that run concurrently with the 200th are witnessed too.

**Test.** `test_only_a_job_with_a_token_counts_as_witnessed` in `tests/gateway/test_attempt.py`.
