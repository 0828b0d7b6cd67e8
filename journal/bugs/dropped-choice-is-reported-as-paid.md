# A choice that was dropped still reported its charge

**Found by** a model-run test of recent fixes. A fully verified stream with `n` 2 lost its trust lease during a commit. It reported 3 tokens
and 80 credit, but delivered and cost nothing.

**Cause.** [The test of trust](buffered-answer-outlives-revocation.md) followed the encoding of the choice, which adds it to `usage`.

**Fix.** The test precedes the encoding.

**Cost.** A pause of the gateway during that encoding is not covered, like one between any test and its write.

**Test.** `test_dropped_choice_reports_no_charge` in `tests/api/test_unsent_answers.py`. The script on real processes passes.
