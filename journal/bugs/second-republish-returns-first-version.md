# A third version made the first one answer again

**Found by** a model-run test of the operator's tools: 60 of 60 answers, when it was published within 10 s of the second becoming servable.

**Cause.** A moving name keeps one earlier manifest, and `publish` always kept the older of its two.

**Fix.** It keeps the later one if a cell holds all its blocks.

**Cost.** One read per `publish`.

**Test.** `test_third_version_replaces_the_one_that_does_not_answer` in `tests/coordinator/test_retirement.py`.
