# `text_offset` was wrong after a character that spans tokens

**Found by** a model-run test of clients. After an emoji, the offset was 46 in a text of 10 characters.

**Cause.** The offset advanced by the length of each token's label, such as `bytes:\xf0`.

**Fix.** It advances by the characters that an incremental UTF-8 decoder returns, so the tokens of one character share its offset.

**Cost.** None.

**Test.** `test_text_offset_counts_characters` in `tests/api/test_choices.py`. The script on real processes passes.
