# Text after a tool call turned the call into content

**Found by** a model-run test of suspected losses. `<tool_call>...</tool_call> Please wait.` came back as content, with its tags and without a call.

**Cause.** Everything after the first tag had to be calls.

**Fix.** Text between a call and the next start tag is content. A tagged part that is not a valid call still makes the whole reply content.

**Cost.** None. In a stream, such text arrives with the calls.

**Test.** `test_text_beside_a_call_is_content` in `tests/model/test_reply_parser.py`. The script on real processes passes.
