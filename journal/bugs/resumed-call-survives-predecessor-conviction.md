# Withheld tokens survived the conviction of a member that they inherited from

**Found by** a model-run test of the fixes to checks. A cheater was killed during a reply's text, and convicted during its tool call, which
was then sent with wrong tokens.

**Cause.** Only an attempt's own members counted as the source of its tokens. A resumed attempt also computes from its predecessors'
outputs.

**Fix.** They count too.

**Cost.** Those tokens are computed again.

**Test.** `test_unreleased_tokens_that_inherit_from_a_convicted_member_are_computed_again` in `tests/gateway/test_convicted_output.py`.
