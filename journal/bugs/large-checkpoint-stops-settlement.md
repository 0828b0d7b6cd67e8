# Settlement stopped at about 90,000 accounts, with health "ok"

**Found by** a model-run test of suspected hangs. The settler restarted for ever, and a conviction refunded nobody.

**Cause.** One batch changes accounts in all 64 partitions, and a checkpoint rewrote each changed partition in one transaction of 8 MiB.

**Fix.** A partition above 16 KiB keeps its base value, and gets an overlay of the rows that differ from it. Each checkpoint merges the largest
overlays, up to 2 MiB of partitions. If even one batch does not fit, a round applies none, and only merges.

Gateways report `settlement_stalled` when batches have waited for 30 s and none was applied. They read that from the store, because a settler
that crashes reports nothing.

**Rejected.** Staging a checkpoint in several transactions would write every account twice per round. Refusing the next account would not
help a co-op that is already near the limit.

**Cost.** New keys in ledger format version 3, and a comparison of each large partition's rows per checkpoint.

**Remainder.** Members are still written whole, which limits them to about 15,000. By arithmetic, one partition of accounts outgrows a transaction at a
few million accounts. Health reports both.

**Tests.** `test_accounts_may_exceed_one_transaction` and `test_stall_of_settlement_is_measured_only_while_batches_wait` in
`tests/accounting/test_settler.py`. The script on real processes passes: 100,000 accounts, no restart, and the later conviction is refunded.
