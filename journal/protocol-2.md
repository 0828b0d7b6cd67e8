# Chain protocol 2

**Partly superseded** by [frames](frames.md).

Protocol 1 releases a token before anyone commits to it, and cannot judge a job whose tensors are missing. These are the
choices of its replacement, and their reasons.

| Choice | Rejected | Reason |
|---|---|---|
| A member appends its output digest and a 16-byte keyed tag of the position count and both digests | Sending both digests | The gateway verifies a tag with the previous output digest, which also shows that the edge's ends agree. |
| The tag covers the position count | Digests alone | Colluders on both sides could replay an honest member's old tag at a later position, for which it has no evidence. |
| No branch number | One per step | The running digests already identify the history, so a rollback can be a step with a lower position. |
| A member signs only when its job is drawn; otherwise the gateway attests | A receipt round after each job | Withholding a signature must change nothing, so that round only costs time. |
| One message per batch, with a small struct per step | Pure columns | Each job's digests need a call per step anyway. To be measured. |
| The spool is a log of 8 MiB segments, with one write per batch and no fsync | A file per job; a mapped file | The first needs a system call per step. The second counts as resident memory, and raises SIGBUS on a full disk. |
| One draw per job; an interim record every 25 s replaces its receipt | One draw per record | Each check replays the whole prefix, so the cost would be quadratic in a stream's length. |
| Under full verification, keep the agreeing prefix and the replicas' token, then continue | Repeating the request | Honest drift can flip the same near tie every time. |
| Throttle unsolicited traffic | A budget of late steps per ticket | The ban is the cause: an honest member can be made to forward steps. |

## What went wrong

The ledger, data path, auditor and behaviors were rewritten side by side against agreed interfaces, so no part could run
until all four existed, and the auditor was not finished. The ledger change could have been merged first, with the old auditor
adapted to it. On the first run no check ever ended, because replicas verified evidence without the receipt's salt; unit
tests of either side could not show that.
