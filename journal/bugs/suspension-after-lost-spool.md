# An honest member stayed suspended for ever

**Found by** an earlier design review, and reproduced by a model-run test of the audits. A power cut took an honest member's copy of an edge, and its
cheating neighbour withheld the other.

**Cause.** Only an edge, a conviction or an operator ended a suspension, and a suspended cheater got no job that could convict it.

**Fix.** "A lost its copy and B cheated" cannot be told from the reverse, so neither is punished. After 30 s, which lets a neighbour restart, the
suspension becomes a **dispute**, in a table of its own. The member works again, is witnessed and has half its jobs drawn. When the disputed job's batch
settles, the ledger keeps that job in `Member.held_jobs`: it stays pending, and a conviction refunds its payer. Requests that began before the dispute stay
tainted. The check still waits for the edge, and its end ends the dispute. Neither time nor the model's revocation pays the job.

**Rejected.** Settling after a timeout pays a job whose check failed. Holding all of the member's credit, or its whole batch of up to 250 jobs, makes an
honest member pay for its neighbour.

**Cost.** One table, and fields in `Member` and `OpenCheck`. If the cheater stops cheating, the honest member's job stays pending and it stays witnessed until
an operator decides. That costs the gateway its relayed edges and the replicas half its jobs.

The held amount follows the job's records in the log of the check's owner. It ignores a charge that later passed to the treasury, and a fenced gateway's later
records. A dispute from a suspension of ledger version 2 holds the first credit that matures, and refunds the treasury.

**Tests.** `tests/gateway/test_disputes.py`. The script on real processes passes.
