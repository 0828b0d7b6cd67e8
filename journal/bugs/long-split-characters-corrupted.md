# Text lost characters after 64 tokens that end inside one

**Found by** a model-run test of model files. A repeated Hangul syllable came back with two U+FFFD at every 64th token.

**Cause.** The detokenizer holds tokens until a character is complete. At its limit of 64, it released the incomplete character too.

**Fix.** At the limit it releases all but the last character, and keeps the last four tokens, which hold all of that character's bytes.

**Cost.** None.

**Test.** `test_tokens_that_end_inside_characters_decode_as_a_whole` in `tests/api/test_tokenizer_differential.py`, with seeded random texts and
token boundaries. The script on real processes passes.
