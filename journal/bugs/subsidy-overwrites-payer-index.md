# After a subsidy in a quiet co-op, a conviction refunded the wrong accounts

**Found by** a model-run test of clients' histories. A gateway crashed, and the treasury later took over one of its charges. After a conviction, another requester's refund
went to the treasury, or the first requester was refunded twice.

**Cause.** A checkpoint's payments were keyed by the revision of the last applied batch, on the assumption that every payment comes from a new batch. A subsidy comes from a
timeout. In a round without a batch, it overwrote the previous checkpoint's payments, or was skipped as already compacted.

**Fix.** The key is the ledger revision that follows the previous checkpoint. It exceeds every earlier key, including those of earlier releases and those before a restore.

**Cost.** One more key in each round's first read. The format is unchanged.

**Tests.** `test_subsidy_in_a_round_without_a_batch_keeps_the_payer_index_exact` in `tests/accounting/test_open_requests.py`, and
`test_payments_after_a_restore_join_the_compacted_ones` in `tests/accounting/test_refunds.py`. The script on real processes passes.
