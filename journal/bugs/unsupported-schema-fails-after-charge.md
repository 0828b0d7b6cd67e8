# A schema failed in the middle of a stream

**Found by** the model-run test of the API's clients. A nested object with 600 optional properties gave 200, a charge
and then an error event.

**Cause.** llguidance's limits per step apply only once the output reaches the wide object.

**Fix.** Those limits are lifted, since the worker limits time and memory, and a mask has three times the CPU time of
the compilation. The property test found one more such failure, a large `multipleOf`, which is now refused before the
request starts, as is a `$ref` cycle with no value.

**Cost.** `multipleOf` is limited to 100,000 units of its last decimal place, and to 10,000 with bounds. A schema that
is built to exceed 6 s in one mask still fails during the output.

**Tried.** With the limits lifted and no refusal, `multipleOf: 99999989` with a bound ran for minutes and then failed.

**Test.** `test_wide_nested_object_does_not_fail_during_the_output` and the seeded property test in
`tests/model/test_grammar.py`, which fails on any error after compilation. The reproduction on separate processes now
passes.
