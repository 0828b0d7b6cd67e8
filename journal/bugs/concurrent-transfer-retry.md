# A retry that overlapped its transfer reported that nothing had moved

**Found by** a model-run test of the ledger. With one transfer sent to two gateways 0 to 4 ms apart, 73 of 600 rounds got 402 or `credit: 0`,
although the credit had moved.

**Cause.** The retry read the used IDs, and then the funds. If the original committed between the two reads, the retry saw an unused ID and
an empty account.

**Fix.** The funds are read first. If they include the original, the later read finds its record. If the original commits after both reads,
the retry's conditions fail, and its next attempt finds the record.

**Cost.** A repeat, or a call that the rate limit refuses, also reads the funds.

**Test.** `test_retry_that_overlaps_its_transfer_returns_the_first_result` in `tests/accounting/test_transfers.py` commits the original after
each of the two reads. The script on real processes passes.
