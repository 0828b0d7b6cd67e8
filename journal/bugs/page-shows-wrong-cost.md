# The status page showed wrong costs

**Found by** a model-run test of the page in Chromium. A chat that was stopped after 25 s showed 2,760 credit, and had cost 3,740.

Symptom | Cause | Fix
---|---|---
A stopped chat's cost was too low. | The page took the first record that it found, which was an interim one. | `/v1/requests/{id}` has `interim`, and the page waits for the final record. If none comes within 5 s, it says "at least".
The fee was missing. | Only jobs were added up. | The cost is the fee and the jobs that are not voided, or 0 if the treasury paid.
Stopping before the first token showed an error. | Such a request has no record. | Without text and without a record, the cost is 0.
Spent ignored refunds, and voided credit was hidden. | The tables lacked them. | Spent is net of refunds, and members have a column for voided credit.
Balances above 2^53 were rounded. | `JSON.parse` made them floats. | They are parsed from their source text as BigInt. A browser without that feature still rounds them.

**Cost.** None.

**Tests.** `test_cost_is_that_of_the_final_record_with_its_fee_and_refunds` and `test_tables_show_exact_and_net_credit` in
`tests/e2e/test_status_page.py`, in Chromium. The bug has no script.
