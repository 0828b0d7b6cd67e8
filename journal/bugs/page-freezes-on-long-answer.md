# A long answer froze the page

**Found by** a model-run test of the page in Chromium. A 7,000-token answer froze the tab for 42 s, so Stop did nothing and every token was charged.

**Cause.** Each token added a text node and read `scrollHeight`, which forces a layout of the whole answer.

**Fix.** Tokens extend one text node, and the transcript scrolls once per frame.

**Cost.** None.

**Test.** `test_long_answer_does_not_force_a_layout_per_token` in `tests/e2e/test_status_page.py` counts the reads for 2,000 tokens. The bug has no script.
