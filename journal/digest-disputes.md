# Who pays for a false digest

**Partly superseded** by [protocol-2](protocol-2.md).

## Problem

When the two ends of a direct edge signed different digests, both jobs were unpaid and both members supervised. On a
relayed edge, the liar's job always went to a replica. With 22 `misquote` members among 66, 6 to 12 honest members were
supervised, which counts toward permanent supervision, and escalations were 1.6% of jobs: three times the budget for
random checks.

## A direct edge cannot be attributed

A sender that signs X and sends Y leaves the same records as a receiver that gets X and signs Y.

| Option | Why not, or result |
|---|---|
| The sender signs each step, and the receiver verifies it | 24 signatures and verifications add about 2 ms to a `short` request. A receiver can still claim that it got none. |
| The sender adds a keyed hash that only the gateway can verify | A bad tag is again either end's doing. |
| The receiver compares the sender's commitment before it signs | The liar then makes a false report instead of a false receipt. |
| Judge both jobs on their own tensors | Both pass if the liar did its work, and each lie costs two escalations. |
| Supervise after disputes with several neighbours | An honest member with several lying neighbours looks the same. |
| Supervise nobody, and relay both members for 2,000 more jobs | Chosen. |

Supervision did two things: it relayed the edges, and it punished. Only the first is needed here. A member that keeps
lying does so next on a relayed edge, where it alone is supervised. The 2,000 jobs add up, because a member could
otherwise lie on all of its running jobs for the price of one lie.

Someone has to go unpaid, or a lie is a way to skip. The receiver can sign the input and output of an earlier job, which
passes any check, so it is not paid. The sender's input is confirmed by its own upstream, so its signed job is drawn
like any other, and it is paid. That puts the whole cost of `misquote` on the liar. The price is the opposite lie:
`equivocate-direct` does all its work, sends noise, and costs its neighbour one job in 2,000.

One gain remained, as under the old rule, until [forfeiture](coalitions.md). An unpaid liar can send an earlier job's output, and colluders after it
are paid for repeating their own earlier jobs: one job each in 2,000, or in 100 if the liar withholds its receipt
instead. Not paying the rest of the chain would close that, but would make honest members pay for `misquote` again.
Judging the liar's output against the sender's signed tensor would tell the two cases apart, and is not built. A test
exposed this: `misquote` was paid for one lie, because its sender had withheld the receipt that would contradict it.

## Escalations

An attributed false digest used to force a replica check. That convicted `equivocate` after a median of 20 jobs, but let
`misquote` order replica work at will. The job now gets its ordinary draw, and the member is supervised. Supervision
had a second leak: it sent four times as many draws to the replicas. In screen mode the extra draws now go to screeners.

| `misquote` at 5%, 44 honest members | Liars supervised | Honest supervised | Escalations | Credit per token, liars / honest |
|---|---|---|---|---|
| Before | 22 of 22 | 6 | 1.57% | 0.962 / 0.999 |
| After (08dfcc2) | 18 of 18 | 0 | 0.00% | 0.956 / 1.000 |

Screens have draws of their own, so a co-op in which everyone is supervised could reach 0.53% random replica checks. One
30 s run of `collude` measured 0.52%. The replica rate now allows for that case: 0.30% instead of 0.36%.

## Full verification

Each of up to three attempts was charged, although its answer was withheld, because the commit came before the verdicts.

| Option | Why not, or result |
|---|---|
| Commit, then refund | Needs a new ledger record, and a gateway that dies in between still charges. |
| The treasury pays the honest members of a failed attempt | A requester with one lying member could then direct treasury credit to its other members. |
| Judge before the commit, and price by the verdicts | Chosen. The honest members of a failed attempt earn nothing, as for positions that a failover repeats. |

Free failures would be free replica work if they were cheap to cause, and a false digest used to cause one. It no longer
does: every edge is relayed, so the gateway's own copies are judged. A failed check now costs its member a conviction.
