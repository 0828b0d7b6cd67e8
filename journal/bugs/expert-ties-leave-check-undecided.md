# Ties between experts let a wrong screen pass, and an undecided span was paid

**Found by** a model-run review of [expert routing](../expert-routing.md), and reproduced in one process. On a prompt with 96 crafted ties, a last block's screen that
returned its input scored 0.5, and passed as unverified.

**Cause.** A screen had no trace, so one digest covered the whole prompt, and it identifies at most 48 choices. A span that ends in the last block has no trace of
its earlier blocks either, and the policy passed a span with an unverified token.

**Fix.** A screen's output now starts with the trace, like the edge that it recomputes. A span with an unverified token is treated like a mismatch: its members are
suspended and then disputed, until an inner edge lets a replica judge each block with its own digests.

**Measured.** With 96 and 240 ties, a wrong span was still a mismatch, but its tolerance rose to 0.04 and 0.07; it becomes unverified at 0.1. Smaller errors pass such
a span, and [its members are then witnessed](span-tolerance-delays-conviction.md).

**Rejected.** A trace of every earlier block on the last edge: each inner edge would have to carry it, for a check that only a missing edge causes.
[Naming the experts](../expert-routing.md#naming-the-experts) later made that free for inner edges, and the trace now has them.

**Cost.** One byte per layer and position in a last block's screen. Two honest members that both lack an edge of an ill-conditioned job are disputed until one
supplies it or an operator decides; none of 460 natural spans was unverified.

**Tests.** `test_screen_of_a_prompt_with_many_ties_is_decided` in `tests/audit/test_expert_routing.py`, and
`test_span_without_a_verdict_is_not_paid_and_suspends_nobody` in `tests/gateway/test_disputes.py`.
