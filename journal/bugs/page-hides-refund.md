# The status page lowered an answer's cost without naming a refund

**Found by** a model-run test of the page in a browser. After a conviction, the cost changed from 220 to 176 beside the old balance.

**Cause.** The cost followed the request's record, but the balance was text that was written once, and nothing described the voided jobs.

**Fix.** A line below the answer states the refund, also of a subsidized answer. Such an answer shows the current balance, because the refund follows the record by some seconds.

**Tests.** `test_refund_is_named_beside_the_new_balance` and `test_later_conviction_marks_the_answer_and_lowers_its_cost` in `tests/e2e/test_status_page.py`.
