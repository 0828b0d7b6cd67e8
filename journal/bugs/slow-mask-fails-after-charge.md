# A schema that is built to be slow fails after its first tokens are charged

**Found by** a model-run review of the journal, as the remainder of [the fix for schemas](unsupported-schema-fails-after-charge.md).

**Cause.** A mask's time depends on the output so far, so it cannot be tested beforehand. A stream pays for the tokens that it was sent, whatever ends it.

**No fix.** Reversing the charge would let a client end each stream with such a state, and read the rest for free at the honest members' cost. An answer that is not streamed costs nothing.

**Test.** None; the charge is the documented one.
