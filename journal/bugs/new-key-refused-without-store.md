# A gateway without the store called a valid key unknown

**Found by** model-run tests of the clients and of their histories. A gateway that was cut off from the store answered 401 for a new key that the other gateway
accepted. Clients do not retry a 401.

**Cause.** [The read of the keys](new-key-is-refused.md) ignored its own failure.

**Fix.** That failure is the response: 503, with the cause.

**Cost.** While a gateway cannot reach the store, a wrong or expired key also gets 503.

**Test.** `test_new_key_is_not_called_unknown_without_the_store` in `tests/api/test_access.py`. The script on real processes passes.
