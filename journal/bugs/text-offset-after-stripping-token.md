# `text_offset` drifted after a token that strips whitespace

**Found by** a model-run test of the clients. After Phi-3's markers, a token had the offset 30 instead of 53.

**Cause.** The stripped whitespace is in the echoed text but in no token, so no later token matched.

**Fix.** A token that does not match is sought again after the whitespace.

**Cost.** None.

**Test.** `tests/api/test_logprobs.py`. The script on real processes passes.
