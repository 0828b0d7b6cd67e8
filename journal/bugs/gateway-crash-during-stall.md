# A 503 was charged if its gateway stopped during the store's stall

**Found by** reading, and reproduced by a model-run test of clients' histories: the client got 503, the gateway was killed, and the store
then applied the record. The client paid 412.

**Cause.** The pending refund was only in the gateway's memory.

**Fix.** The record itself says that it is provisional. If its writer is fenced or closed without a report, the settler makes the treasury
the payer 30 s after the record, and `/v1/requests/{id}` shows `subsidized`. `disconnect-during-commit.md` has the design.

**Cost.** The treasury also pays for the answers that a crashed gateway sent in its last 0.1 s. Each such crash leaves a small key under
`ledger/subsidized/`.

**Test.** `test_treasury_pays_for_the_provisional_charge_of_a_lost_gateway` in `tests/accounting/test_open_requests.py`. The script on real
processes passes.
