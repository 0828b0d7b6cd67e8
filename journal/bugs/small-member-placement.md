# The order of joining could leave a feasible model unservable

**Found by** a model-run test of members. With two large and two small members, a large one held a small block, and a large block had no holder.

**Cause.** Placement moved only spare members, and the only spare one was too small for the empty block.

**Fix.** A small spare member first takes over the block of a sole holder that is large enough. Once it is admitted, that holder is spare, and the
existing rule moves it. No block loses its only holder on the way.

**Limit.** Longer sequences of moves, among three or more sizes, are not searched.

**Cost.** One more download.

**Test.** `test_feasible_model_is_covered_in_any_order_of_joining` in `tests/coordinator/test_placement.py`. The script on real processes passes.
