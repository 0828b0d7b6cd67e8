# One open check stopped the settlement of unrelated members

**Found by** a model-run review of the fixes to credit, and reproduced with the production writers and settler on a virtual clock. A gateway crashed and stayed
down, and one of its checks lacked an outer edge. No member of any of its streams settled again until that check ended.

**Cause.** [The hold on a crashed gateway's running jobs](running-job-settles-before-draw.md) must outlast their adopted provisional checks. The settler knew
only the age of the co-op's oldest check, so it waited for every check of that age. A member's later jobs settle after the held one.

**Fix.** Each log's head names the members whose provisional checks are due. Only they wait for a check; the others wait for the 10 minutes and the adoption.

**Rejected.** Deriving those members from the batches: a restarted gateway takes over its own checks without writing them again.

**Cost.** One field in the head of ledger version 3, with 5 bytes per such member.

**Remainder.** Such a check still delays the expiry of edges whose release was lost, in the whole co-op. Health reports it, and `service remove` ends it.

**Test.** `test_check_of_another_member_does_not_hold_the_running_job_of_a_crashed_gateway` in `tests/accounting/test_open_requests.py`.
