# Adopting many checks ended the adopting gateway

**Found by** a model-run test of the ledger. A gateway died with 4,224 open checks of 8-block routes. Its adopter exited with
`transaction size_bytes=9967399 exceeds 8388608`, and again after every restart.

**Cause.** An adoption moved up to 4,000 checks plus the rest of a batch, whatever their size, and each check holds the receipts of its whole
route. `Head.replay_sequence` could not point inside a batch, which may open 4,000 checks by itself.

**Fix.** An adoption, and the checks that a batch carries, are limited to 2 MiB. `Head.first_check_id` names the first check of batch
`replay_sequence` that is not adopted yet, so a batch can be split and every check has one owner. With 4,000 jobs and 700 remainders of
at most 8 blocks, a batch stays below the limit.

Three related mistakes are fixed with it. A corrupt log ended every gateway that tried to adopt it; it is now logged and retried. An adopter that
already had a job's final check wrote the provisional one after it, so a later replay could lose the final check and hold the credit for ever.
And an outcome of a provisional check that arrived while the final one was being adopted closed the final one.

**Rejected.** Counting the adopted checks instead of naming the next one: the count changes as a restarted writer resolves checks.

**Cost.** One field in `Head`. A large backlog takes one transaction per 800 checks, 10 s apart if another cell adopts it.

**Tests.** `tests/accounting/test_adoption.py`. The script on real processes passes.
