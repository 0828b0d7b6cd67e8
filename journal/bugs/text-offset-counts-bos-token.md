# `text_offset` counted text that the choice lacks

**Found by** a model-run test of the clients. With `echo`, every offset of a Llama 3 prompt was 17 too large.

**Cause.** Offsets summed the tokens' spellings, including special tokens and a space that the tokenizer adds.

**Fix.** Either counts only where the echoed prompt has it. The output's offsets begin at that prompt's length.

The first version dropped a space from every token that did not match, so one character composed by NFC shifted each later word. A
model-run test of the change found that; offsets now follow composed characters too.

**Cost.** None.

**Test.** `test_text_offsets_count_only_what_the_text_holds` in `tests/api/test_tokenizer_differential.py`.
