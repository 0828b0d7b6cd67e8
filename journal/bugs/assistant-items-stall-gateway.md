# Ten free requests stalled a gateway for 31 s

**Found by** a model-run test of the APIs. Each had one long and 15,000 short adjacent items of the assistant.

**Cause.** Each item was appended to a copy of the text so far.

**Fix.** The texts are collected and joined once.

**Cost.** None.

**Test.** `test_adjacent_items_are_not_copied_once_for_each_item` in `tests/api/test_body_costs.py`.
