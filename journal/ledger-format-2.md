# Ledger format 2

**Partly superseded** by [ledger-format-4](ledger-format-4.md).

**Commits across a fence.** Format 1 failed a fenced gateway's queue, although its last transaction could have been applied,
so requesters paid for a 503. A head now lists the last sequence of its 16 latest incarnations. The fenced writer reads from
it whether the batch was applied, and reserves again for the other records.

**Continuations.** A continuation replaces the receipts of an open check, but keeps the check's sequence. Moving it would
start the adopter's replay after the batch that opened the check, which loses the check.

**Migration.** It replays the unsettled logs and checks conservation before its first write. It then rewrites the heads,
which fences old gateways, and last the checkpoint, in one transaction. Jobs that the payer index lacks are indexed once from
the archive, which replaces the settler's search per conviction. Segments are named by their digest and cannot be rewritten,
so `ledger/version1.py` converts their batches on each read.

**Full store.** New requests are refused after 10 s of failed writes. Admitted ones wait: failing them would leave delivered
tokens unpaid, and a write that timed out may still be applied.
