# An undecided check is no pass

**Problem.** The judge gives up on ill-conditioned positions, so that no input frames an honest member. The policy recorded that as a pass, and a member that sent noise there was paid.

**Decision.** Such a check has its own outcome. The owner of the check writes one registry row per job before it resolves the check. The settler holds that job's credit as it holds a disputed one's, lookups
taint its request, and schedulers draw 400 more of the member's jobs [for each](bugs/bursts-of-undecidable-jobs-are-paid.md). If an earlier member of the route is convicted during the check, the row is deleted and the job is paid.

| Option | Result |
|---|---|
| Keep the check open | It holds the member's window and all its later credit, so one prompt would stop an honest member. |
| A dispute | It suspends for 30 s, taints all earlier requests, and keeps the edges and a task forever. Spans did that, and now use the new outcome too. |
| Refund the job | A requester would get honest work for free by choosing the prompt. |
| Draw half of the jobs, as for a witnessed member | Half of the undecidable jobs would be paid. |
| Draw every job while a row exists | One prompt would multiply a member's checks by 12 for good. |
| A new outcome in the ledger's batches | Not needed: the ledger only distinguishes passes and convictions, so it stores `SUSPENDED`, and its format is unchanged. |

**Cost.** 368 more checks per member after an undecided one. None of 4,000 honest checks of SmolLM2's chat answers was undecided, with either cache (`benchmarks.tolerance.chat`).
On `tiny` with biases of 300, 10 of 100 were, at scores up to 0.0015. A finite tolerance above 0.1 now passes scores up to 0.0125, and none is.

## What remains

- Undecidable jobs that are not drawn are paid, like any undrawn job: those before the first verdict, and those after the fully drawn jobs.
- A requester that finds a prompt on which honest members [score above 0.0125](bugs/honest-jobs-end-undecided.md) can keep a block's members fully drawn, and its honest jobs unpaid until an operator lifts them.
- Rows do not expire. Each costs its requester a paid request, and takes an entry in every service's mirror and in the ledger's checkpoint.
- A row stays if its sender is convicted only after the check has ended. If the check's gateway is lost before the job's last record, the row keeps the earlier credit.
