# The shown cost included a job that a conviction had voided

**Found by** a model-run test of the API's clients. A member was convicted during an answer, which failed over and finished. `shardex chat` and
the page showed more than the balance fell by.

**Cause.** Both added up the stream's last event, which lists what was charged, and not what was refunded.

**Fix.** Both look the request up, and leave out voided jobs and subsidized charges. If the lookup fails, they show the event's sum as "at most".
The event is unchanged: it is the acknowledgement of the receipts, and a gateway learns of a conviction later than the ledger does.

**Cost.** One lookup per answer of these two clients.

**Tests.** `tests/cluster/test_chat.py`, and `test_cost_is_that_of_the_final_record_with_its_fee_and_refunds` in `tests/e2e/test_status_page.py`. The
script passes, once it subtracts the refund of the member's jobs in earlier answers.
