# Colliding keys of `logit_bias` blocked a gateway for seconds

**Found by** a model-run test of the clients. The 36,000 keys were multiples of 2^61 - 1, which Python hashes to 0.

**Cause.** msgspec builds a dictionary before it checks its length, and an integer's hash is predictable.

**Fix.** The keys are decoded as strings of up to ten digits, whose hashes are randomized. Bounding the integers would not do: small ones can still be chosen to follow one probe sequence.

**Cost.** None.

**Test.** `test_keys_whose_integer_hashes_collide_are_refused_at_the_first` in `tests/api/test_body_costs.py`.
