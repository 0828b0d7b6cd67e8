# A misplaced schema was dropped silently

**Found by** a model-run test of clients. A schema given directly as `json_schema`, or as `schema` beside `json_object`, got status 200 and an
answer that was only JSON.

**Cause.** `response_format` ignored unknown fields, unlike the body around it.

**Fix.** Unknown fields in `response_format` and `json_schema` get 400, as does `json_schema` with another `type`. A tool had the same gap: if the
answer is constrained, a schema beside `function`, or named `input_schema`, gets 400.

**Cost.** A request that relied on the dropped field now fails; the changelog has the step.

**Test.** `test_misplaced_schema_is_refused` in `tests/api/test_parameters.py`. The script on real processes passes.
