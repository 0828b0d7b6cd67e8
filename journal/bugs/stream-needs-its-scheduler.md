# A stream ended with its scheduler, or with a member once its partition had moved

**Found by** `tools/promise_check` after [partitions](../partitions.md) replaced cells. An `empty-disk` fault of one gateway ended two streams of the
other's clients, and left 21 and 24 of their positions [unpaid](gateway-crash-mid-stream.md).

**Cause.** A stream's state is only at its scheduler, and most streams are now forwarded, so each depends on two gateways. After a planned move, a member
refuses the former scheduler's tickets. Its running jobs finish, but none can fail over.

**Considered, not built.** A member could accept a former scheduler's retries. It would then have two schedulers, which the epochs and the audit
window exist to prevent. Emptying a partition before it moves would stop a model that has only one for the length of its longest stream.

**Fix.** The front end [closes](../closes.md) the attempt at its last delivered token, and continues at another scheduler.

**Tests.** `test_streams_continue_after_their_schedulers_loss_and_pay_once` and `test_stream_survives_the_loss_of_a_member_after_its_partition_has_moved`, which was the expected failure,
in `tests/e2e/test_takeover.py`; and `tests/api/test_continuations.py`.
