# A neighbour's ties collided in the routing digest, and convicted an honest member

**Found by** a model-run test of spot checks, on a running co-op with a random Mixtral. The second last member tied about 36 (position, expert) pairs of the last block's
first router, and chose pairs whose hashes XOR to 0. The honest last member was convicted in 6 of 6 runs, by about one judged input in seven.

**Cause.** The digest was linear and its hash public. Two sets of swaps explained it, and the judge replayed the wrong one. With about 66 experts, one row of an inner block could collide too.

**Fix.** Rows and the trace [name the experts](../expert-routing.md#naming-the-experts), so the judge searches nothing, in any block.

**Rejected.** Detecting dependent candidates would leave such jobs undecided, at a neighbour's will. A keyed hash would keep the limit of 48 candidates.

**Cost.** Bytes per token, and evidence format 2; see the same entry.

**Tests.** `test_framing_by_tied_experts` in `tests/audit/test_honest_members.py`, and `tie-experts` in `tests/e2e/test_expert_strategies.py`.
