# One free request grew a gateway by 4 GiB

**Found by** a model-run test of the APIs. It had a `namespace` tool with a long description and 9,000 functions.

**Cause.** The namespace's name and description were copied into each function, and the limits applied to the result.

**Fix.** The function count, the name and the expanded length are checked first. The last may be 2 Mi characters, as a rendered prompt may.

**Cost.** None; such requests were already refused.

**Test.** `test_memory_is_proportional_to_the_body` in `tests/api/test_body_costs.py`, with seeded bodies of both agent APIs.
