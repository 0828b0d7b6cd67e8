# A very ambiguous schema fails during the output

**Open.** **Found by** a model-run review of the journal, and reproduced with the real matcher. A recursive `anyOf` of 1,500 array schemas compiled in 0.6 s, and its masks for 23 bytes of nested arrays
had not finished after 11 s; the limit is 6 s each. With 300 alternatives, the slowest took 0.5 s. Wide objects and 1,500 patterns stayed under 0.2 s, and three costly intersections of patterns were refused at once.

**Cause.** Compilation computes only the first mask, and the cost of a later one depends on the output. A stream pays for the tokens that it was sent, whatever ends it. An answer that is not streamed costs nothing.

**Rejected.** Reversing that charge. A requester could end any schema with such a value, and get the answer before it for nothing, at the members' or the treasury's cost.

**Left to try.** A limit on the alternatives that begin with the same character. It would refuse schemas that work now.

**Test.** `test_ambiguous_schema_is_refused_or_gives_every_mask` in `tests/model/test_grammar.py`, an expected failure.
