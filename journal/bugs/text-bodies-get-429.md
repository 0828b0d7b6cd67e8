# Text with commas counted up to 13 times against an account's limit

**Found by** a model-run review of the limit on decoded bodies. Of 16 concurrent requests with a CSV table of 900 kB, four got 429. No release had this.

**Cause.** The estimate of the decoded size also counted the commas, brackets and braces inside strings.

**Fix.** It omits the string values of fields, except `arguments`, which is decoded again. A key with an escape may spell `arguments`, so its value still counts, as do the strings of a list.

**Cost.** One more scan: 2 ms for 1 MiB of text, and 32 ms for 1 MiB of empty fields.

**Test.** `test_text_counts_with_its_encoded_size` in `tests/api/test_body_costs.py`.
