# A power cut disputes the honest last member of a closed stream

**Open. Found by** a model-run review of the deadlines, on real processes. A stream's scheduler and its last member lost power for 5 s, and the member lost the unsynced tail of its spool.
It was suspended for 30 s, and then disputed. Its earlier request, whose checks had passed, was tainted. When all four members lost power, all four were suspended and disputed. With the spool intact, nobody was sanctioned.

**Cause.** Only the last member has a closed stream's last edge, and the spool is not synced. A lost edge cannot be told from a withheld one, and [excusing it pays a cheater](withheld-edges-excused-after-crash.md).
This is that fix's stated cost. The job must be drawn, and the member must lose power before the kernel writes its edge and before the check fetches it.

No fix was built. These were considered:

| Option | Why not yet |
|---|---|
| Sync the last edge before sending it | It adds a disk flush to every token. |
| Send the last edge to the front end too | It changes the protocol, and sends every stream's last edge between gateways. |
| Leave the job undecided, without a suspension | A withholding cheater would keep working. It needs a new review of the policy. |

**Expected failure.** `test_last_member_that_loses_its_spool_with_the_scheduler_is_not_disputed`.
