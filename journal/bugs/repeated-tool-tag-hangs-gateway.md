# A reply with two adjacent tool tags put a gateway in an infinite loop

**Found by** a model-run test of the fixes to answers. A reply that contained `<tool_call>[TOOL_CALLS] x` stopped the gateway's event loop
for good. The fix that accepts text around calls (88b61be) caused it; no release has it.

**Cause.** The search for a start tag took the `[` of `[TOOL_CALLS]` for the start of an array. The reader of values skipped it as a tag,
read nothing, and returned the same index.

**Fix.** A tagged call that consumes no text is invalid, so the reply is content. The loop's index now rises on every pass.

**Cost.** None.

**Test.** `test_reply_that_is_not_valid_calls_is_content` in `tests/model/test_reply_parser.py`. The property test there now draws every start tag.
