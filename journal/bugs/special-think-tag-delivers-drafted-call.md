# A drafted call was delivered if the reasoning tags were special tokens

**Found by** a model-run test of the clients. A scripted model drafted `delete_all` in its reasoning, and then called `list_files`. The
client got both, or only the first.

**Cause.** [The earlier fix](drafted-call-in-reasoning-is-delivered.md) searched the text for `<think>` and `</think>`. The text omits
special tokens, and only the start tags of calls were reported to the parser.

**Fix.** Every special token is reported to the parser, which notes where the reasoning begins and ends. The end of the prompt includes its
last special token.

**Cost.** None.

**Test.** `test_reasoning_tags_may_be_special_tokens` in `tests/api/test_chat_formats.py`. The script on real processes passes.
