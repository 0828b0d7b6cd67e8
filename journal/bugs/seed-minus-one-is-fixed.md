# `seed: -1` was a fixed seed

**Found by** a model-run test of clients: 5 of 5 texts were equal. In vLLM, -1 means no seed, and some clients send it by default.

**Cause.** Every negative seed was reduced modulo 2^64.

**Fix.** -1 means no seed.

**Cost.** A client that used -1 as a fixed seed gets the same tokens from 2^64 - 1.

**Test.** `test_seed_of_minus_one_is_random` in `tests/api/test_parameters.py`. The script on real processes passes.
