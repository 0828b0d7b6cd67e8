# A client paid for a woken gateway's backlog that it had not read

**Found by** the `takeovers` promise check: 254 tokens paid and 187 read.

**Cause.** The client disconnected while the backlog was being written. Those tokens were in its socket, which is [what delivery means](../sent-tokens.md).

**No fix.** A write to a connection whose reset has arrived fails, and is not counted. Charging only for acknowledged bytes would let a client read without paying, by withholding its acknowledgements.

**Test.** `test_client_that_disconnects_does_not_pay_for_queued_tokens` in `tests/api/test_billing.py`. It was not reproduced again.
