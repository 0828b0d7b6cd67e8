# A convicted member's tokens were sent after its conviction

**Found by** a model-run test of peers' input. A member was convicted during a long non-streamed request. The request failed over, and seconds later
returned that member's wrong tokens with status 200.

**Cause.** A failover continued after all tokens so far, as a stream must. A buffered answer has sent none of them.

**Fix.** When an attempt ends, a buffered request discards its tokens from the first attempt with a convicted member onward, and computes them again without
resuming a cache. A finished choice that waits for the other choices has released its capacity, so it fails instead, and costs nothing.

A model-run review found the same fault in a streamed tool call, which is withheld until it is complete. The rule now covers every token whose content has not been
released to the client.

**Cost.** The discarded tokens are computed twice and paid once, as in full verification. The record stays `tainted`, because it lists the convicted member's
job. A suspension discards nothing, since it names no member.

**Tests.** `tests/gateway/test_convicted_output.py`. Both scripts on real processes pass.
