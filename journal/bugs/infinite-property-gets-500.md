# A tool's pattern `\p{nv=inf}` got 500

**Found by** a model-run search of random patterns, and reproduced on a running co-op. The request failed after the members had computed its call.

**Cause.** `regex` raises OverflowError while it parses that pattern of `patternProperties`. The gateway expected only four other types.

**Fix.** A pattern that raises any exception says nothing about a parameter's type, like any other malformed one.

**Cost.** None.

**Test.** A case of `test_composed_schema_gives_an_xml_value_its_type` in `tests/model/test_reply_parser.py`.
