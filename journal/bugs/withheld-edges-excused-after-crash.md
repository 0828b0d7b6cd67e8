# After a scheduler's crash, withholding edges got a wrong job excused and paid

**Found by** a model-run test of recovery. The last two members of a closed stream withheld their edges. The cheater among them stayed active, with its credit.

**Cause.** Only the last member has a closed stream's last edge. The policy took any missing outer edge for a gateway's loss, and the close compensated by leaving only the last job unpaid until it had fetched the edge.

**Fix.** The closing gateway saves the first edge. A check that finds it, and lacks the last, knows that no gateway lost anything. It suspends the drawn job's member and witnesses the span, which leads to a dispute.
The close pays all jobs alike, so its fetch and the second close are deleted. That also fixed [three](dispute-holds-wrong-credit.md) [other](slow-last-edge-leaves-honest-member-unpaid.md) [bugs](closed-stream-member-unpaid.md).

**Rejected.** Leaving the whole span unpaid: honest members would wait for another's edge, and a close expires. Disputing every lost edge: a restore would dispute every open check.

**Cost.** An honest last member that loses its spool while its scheduler crashes is disputed until an operator lifts that. Before, it lost that pay and was witnessed. The requester's charge for the job stays until a conviction.

**Tests.** `test_job_whose_span_ends_at_a_withheld_last_edge_is_disputed`, and its neighbours in `tests/gateway/test_closes.py`. The script on real processes passes.
