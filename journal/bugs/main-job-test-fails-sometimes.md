# A request that was repeated after a conviction had two IDs

**Found by** CI, where `test_skipping_member_is_convicted_and_drifting_members_are_paid` failed: the tainted list had about 30 IDs that no response had. A model-run review had seen that in 2 of 180 runs.

**Cause.** A non-streamed answer whose member is convicted after its last token is discarded, and the front end repeats the request. The repeat got a new ID, and the discarded record kept the first.
Removing the 2 s exception of [conviction-during-commit](conviction-during-commit.md) widened that window to the whole commit, so the failure became more likely.

| Option | Why it lost, or won |
|---|---|
| Let the test accept extra IDs without credit | It weakens the test, and an operator would still see requests that no client knows. |
| Leave unpaid records out of the tainted list | A crash can leave a delivered answer unpaid, and that one must be listed. |
| Compute again inside the generation | It cannot follow a final record, and a conviction during the commit does. |
| **The repeat is a continuation without tokens** | The lookup and the list already join such parts under the first ID. |

**Fix.** The scheduler's failure carries the discarded record. The repeat continues that request, and its response lists the discarded jobs with credit 0, as it does after any other recomputation.

**Cost.** One more key in the store for each repeat. The right answer is shown as tainted, like any that a convicted member worked on.

**Tests.** `require_one_request_id` in `tests/api/test_billing.py`, for a conviction before the commit, during it, and known only to the front end. Two of those tests asserted the second ID.
The test's other cause is [stale-scheduler-reply](stale-scheduler-reply.md).
