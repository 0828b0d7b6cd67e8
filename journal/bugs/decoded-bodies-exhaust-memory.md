# 32 MiB of open bodies took a gateway to over 1 GiB

**Found by** a model-run test of the clients. Each request had 1 MiB of empty arrays in its ignored `metadata`, and its account had no credit.

**Cause.** An account's limit counted the encoded bytes, but a request keeps the decoded values. `[]` takes 2 bytes as JSON and about 88 in memory.

**Fix.** Before decoding, the account is also charged an estimate from the numbers of `{`, `[` and `,`, and for strings of 4-byte characters. Dropping the ignored fields would have left `tools` and the schemas, which are needed.

**Cost.** Four scans of each body. A prompt of token IDs counts 48 bytes more per token, beyond the first 16 KiB.

**Test.** `test_account_is_charged_for_the_decoded_size_of_its_body` in `tests/api/test_body_costs.py` compares the charge with the traced memory.
