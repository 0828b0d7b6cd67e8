# Colluders can gather on the smallest block (open)

**Found by** a model-run review of placement, and measured with the real planner on simulated members: 480 in 3 cells, 24 of them colluding.

Strategy | Result
---|---
Give up the block and take another, 90 times | No gain: a member is mostly given the gap that it left. One cell went from 9 colluders to 9, or 10 with departures.
Offer room for only the smallest block | 8 of its 16, 16 and 20 loaders collude, in the three cells.

**Cause.** A member gets a block that fits the capacity that it states, and a block's screeners are the members that have loaded it. Screen mode assumes that at most a third
of them collude. Replica mode, the default, assumes nothing. No cheating was run on such a placement.

**Considered, not built.** A small offer cannot be told from an honest small machine. Limiting such members per block would leave honest ones without work. Letting only
members that placement drew at random screen a block needs gateways to tell them from its holders, and those also state their capacity.

**Test.** The expected failure `test_few_colluders_cannot_become_a_third_of_the_screeners_of_a_block` in `tests/coordinator/test_placement.py`.
