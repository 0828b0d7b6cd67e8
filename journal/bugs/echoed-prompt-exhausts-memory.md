# Eight requests with `echo` took a gateway past 1.5 GiB

**Found by** a model-run test of the clients. With a token that strips whitespace, 1 MiB of spaces is a prompt of 62 tokens, and 128 choices each repeat it.

**Cause.** The choices' tokens had a limit, but not their echoed text. A response counted against its account only once it was built.

**Fix.** The echoed text of all choices may have 24 MiB, and the account is charged for it before any choice starts.

**Cost.** A larger request gets 400.

**Test.** `test_echoed_prompts_are_counted_before_they_are_repeated` in `tests/api/test_body_costs.py`.
