# A continuation spent the credit that its earlier part needed

**Found by** a model-run test of the ledger. After one kill, a key with a limit of 2,528 spent 4,172.

**Cause.** The continuation reserved its next step before the first part's close. The balance still included that part's cost, so the close had to borrow.

**Fix.** Until its front end reports that the earlier parts are recorded, each of a continuation's reservations needs their whole cost in the balance too. A model-run review then spent 27,232 of 20,224 with `n: 8`, so the account's other interrupted streams at that front end count too. A new request, or a stream at another front end, can still take that credit; see [the fence's remainder](transfer-after-fence.md).

**Cost.** The stream of a nearly empty account pauses until the close is durable.

**Test.** `tests/gateway/test_continuation_credit.py`, which fails if the earlier parts cost nothing. `tests/gateway/test_credit_schedules.py` also checks the limit.
