# Some text beside a tool call still turned it into content

**Found by** a model-run test of the fixes to answers. That was text that begins with `[` or `{`, text after Mistral's or Phi's call, and
text that names the tag.

**Cause.** The parser read calls from the first withheld character on, and knew only one end tag.

**Fix.** Unless the whole reply is calls, it looks for each start tag that JSON follows, reads the calls there, and keeps the rest as
content.

**Cost.** A streamed reply that begins with a bracket is still withheld until it ends.

**Test.** `tests/model/test_reply_parser.py`. The script on real processes passes.
