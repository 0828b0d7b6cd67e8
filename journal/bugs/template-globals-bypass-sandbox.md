# Template globals bypassed the sandbox

**Found by** a model-run comparison with transformers' source. A template could store `__html__` in a `namespace`, which
filters then call unchecked, and could change its input with `dict.clear`. No escape from the worker was shown.

**Cause.** Jinja's sandbox checks neither.

**Fix.** As in transformers, a namespace refuses names with a leading underscore, and `dict` only creates dictionaries.

**Cost.** A template that uses such a name fails, as it does in transformers.

**Test.** `test_template_cannot_leave_the_sandbox_through_its_globals` in `tests/api/test_isolation.py`. It has no
reproduction on separate processes.
