# An exhausted name pattern in rare syntax failed after a charge

**Found by** a model-run test of [the third fix](schema-dead-end-in-other-regex-dialect.md), with `^[[:digit:]]$`, `^a()*$` and `^a{1, 1}$`.
The stream ended with `NoExtensionBias`; no invalid answer was reported as complete.

**Cause.** The check read a pattern as Python does, and took every `*` for an infinite language. Three fixes had each covered more syntax.

**Fix.** The check no longer reads the pattern. It compiles an object that forbids the declared names and allows the pattern's, and asks
llguidance whether a name can start. A finite pattern that has a spare name, such as `^(en|fr)$` beside `en`, is now served.

Random object schemas showed the same dead end for additional names, when the patterns match every name and their subschemas are
unsatisfiable. The inverse question detects that, and `additionalProperties` then becomes `false`. Before this second step, 5 of 2,840
accepted schemas failed during their output; after it, none of 2,432 did.

**Cost.** One more compilation per distinct pattern, and per set of patterns, within the schema's 2 s. A merged schema with 2,000 names
and two patterns takes 1.0 s in all.

**Tests.** `test_exhausted_pattern_in_rare_syntax_is_refused` and the two tests after it in `tests/model/test_grammar.py`. The scripts of all
four reports pass.
