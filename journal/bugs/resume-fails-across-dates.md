# A template that prints the date could not be resumed on another day

**Found by** a model-run test of the APIs. A gateway in another time zone answered 404.

**Cause.** The hold's digest covered the prompt's token IDs, which each front end renders again, because a close needs the true ones.

**Fix.** The replay carries the prompt, and the digest omits it. `usage` still counts the tokens that the last front end rendered.

**Cost.** 4 bytes per prompt token in each hold.

**Test.** `test_stream_is_resumed_although_its_template_now_gives_other_tokens` in `tests/api/test_ownership.py`.
