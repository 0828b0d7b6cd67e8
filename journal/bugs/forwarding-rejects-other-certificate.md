# A gateway without the co-op's certificate could not forward to one with it

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_gateway_without_a_certificate_uses_one_with_the_co_ops`.

**Found by** a model-run test of the operator's tools. A gateway behind a TLS proxy answered 503 for a model of another cell.

**Cause.** A gateway learnt the co-op's API authority only from its own certificate file.

**Fix.** Every gateway asks a coordinator for that authority when it starts. That adds one message, and needs no new provisioning.

**Test.** `test_gateway_without_a_certificate_forwards_to_one_with_the_co_ops` in `tests/api/test_forwarding.py`. The script on real
processes passes.
