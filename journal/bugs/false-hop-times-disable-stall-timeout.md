# One member's false reports removed a model's timeouts, or its admission limit

**Found by** two model-run tests of audits. After 2,000 reports of long times, a stalled step never failed over. After 3,000 of almost none, every prompt was admitted, and honest steps timed out.

**Cause.** Each report moved the cost model by a bounded factor, but their number had no bound.

**Fix.** A report counts only after half a chain's worth from other members. In a chain of four, one member then has at most a third of the weight, which moves the common factor by 2. Single terms [moved further](false-prompt-times-refuse-requests.md).

| Option | Why not |
|---|---|
| One report per second | A liar is alone while the model is idle. |
| A median of each member's own estimate | Idle members' old estimates would outvote the current ones, and each learns more slowly. |
| A limit on each member's total effect | It also limits how far honest members can correct a wrong first estimate. |

**Remainder.** Colluders that number more than half a chain can take turns. A model of one block has no bound.

**Tests.** `test_many_reports_of_one_member_move_the_cost_model_by_a_bounded_factor`, in both directions, and the behavior `false-times`. The script for long times passes on real processes.
