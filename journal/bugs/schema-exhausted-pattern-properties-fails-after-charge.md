# A schema whose `patternProperties` had no name left failed after a charge

**Found by** a model-run test of the fixes to answers. With `^(en|fr)$`, and both names in `properties`, the stream ended with an error and
cost 300.

**Cause.** llguidance allows a comma after the declared properties, and only then finds that no name can follow.

**Fix.** An anchored pattern without unbounded repetition gets 400 if it matches a declared name. Deciding whether it has a spare name would
need an automaton for it.

**Cost.** Some schemas that would have worked are refused too.

**Test.** `test_pattern_properties_whose_names_may_all_be_declared_is_refused` in `tests/model/test_grammar.py`. The script on real
processes passes.
