# A discarded attempt was paid for the prompt

**Found by** a model-run review of the recomputation after a conviction, and reproduced with the pricing function.

**How it showed.** An answer with a prompt of 4 tokens was computed again from its start. The discarded attempt was paid for 3 positions, and the one
whose output was sent for the other 7. The requester paid once. But the convicted member's share was then refunded, so its replacement computed
the prompt unpaid.

**Cause.** Earlier attempts were paid for every position before an attempt's last input token. If it inherits no output token, none of those is behind the answer.

**Fix.** They are paid for the positions behind the output tokens that it inherits. `cached_tokens` now comes from the attempt that is paid for the prompt.
The same holds after an attempt whose first token was committed but never selected.

**Cost.** If only the discarded attempt reused a prefix, the requester loses that discount.

**Tests.** The case `all tokens discarded` and `test_reused_prefix_is_that_of_the_attempt_that_is_paid_for_the_prompt` in `tests/gateway/test_pricing.py`.
