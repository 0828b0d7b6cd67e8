# `count_tokens` stayed at a paused gateway

**Found by** a model-run test of the APIs. Through the proxy, it got no answer within 30 s.

**Cause.** Every POST other than a generation was treated like a transfer, which must not be repeated.

**Fix.** It is treated like a GET.

**Test.** `test_token_count_is_repeated_after_a_lost_connection` in `tests/api/test_proxy.py`.
