# Who pays for a false digest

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

One gain remained, as under the old rule, until [forfeiture](#followers-that-compute-nothing). An unpaid liar can send an earlier job's output, and colluders after it
are paid for repeating their own earlier jobs: one job each in 2,000, or in 100 if the liar withholds its receipt
instead. Not paying the rest of the chain would close that, but would make honest members pay for `misquote` again.
Judging the liar's output against the sender's signed tensor would tell the two cases apart, and is not built. A test
exposed this: `misquote` was paid for one lie, because its sender had withheld the receipt that would contradict it.

## Followers that compute nothing

A check proves that an output follows from its input, not that it was computed. If a leader sends one row at every
position, attention returns that row's value, so every later edge repeats one row too, even through honest members. A
follower computes one position in its life, for jobs of any length. No follower was convicted in any run.

The figures are surplus credit (kept, less computed tokens) of 40 colluders beside 44 honest members: `tiny`, 4 blocks,
`short`, 25 s, 4 cores, one run each. "Before" is ecce0b6 with the new behaviors; "after" is dfd6c62.

| Leader | Before: jobs repeated, surplus | After | Honest credit per token, before / after |
|---|---|---|---|
| `repeat-unsigned`, 5% | 62, +1,536 | 190, -7 | 1.0000 / 0.9973 |
| `repeat-unsigned=1` | 202, +5,186 | 58, -7 | 1.0000 / 0.9974 |
| `repeat-misquote`, 5% | 13, +230 | 11, -4 | 1.0000 / 0.9999 |
| `repeat-misquote=1` | 51, +1,328 | 3, -1 | 1.0000 / 0.9999 |

A pilot before the fix gave +1,798, +2,131, +213 and +160. The ratio of `repeat-misquote` was 1.0003, which the report's
three digits would have hidden.

| Option | Why not, or result |
|---|---|
| Refuse repeated digests or constant rows | Noise below the tolerance changes a digest, and any precomputed tensor serves in place of a constant one. Not built. |
| Judge the liar's output against its sender's signed tensor | A sender that equivocates would get an honest receiver convicted. Not built. |
| Do not pay the later jobs, and do not charge for them | Moves the gain: a member withholds its receipt on its owner's request, which gets the rest of the chain free. Not built. |
| Do not pay the later jobs; the requester pays the treasury | Chosen. The requester pays what it paid before. |

The price is that `misquote` costs honest members again: 0.9991 credits per token instead of 1.000. They earned 0.9983
beside `replay-receipt` and 0.9989 beside `forge-receipt`; the worst single member earned 0.982. Beside `withhold-receipt`
they earned 0.988, against 0.985 before: the failovers after convictions hide the effect. A crash in mid-request costs
nothing, because the retry pays each position once.

### A leader that gives up its identity: not closed

With followers in every later block (`--no-honest`):

| Leader | Leaders | Surplus | Per leader |
|---|---|---|---|
| `repeat`, 5% | 6 | -30,056 | -5,000 |
| `repeat=1`, three runs | 15 | +80,081 | +5,300 |
| `repeat-withhold`, 5% | 4 | +980 | +250 |
| `repeat-withhold=1`, three runs | 12 | +88,303 | +7,400 |
| `repeat-quit=1`, three runs | 8 | +4,341 | +540 |

Colluding followers leave the same records as honest members after the same leader. A rule that pays the honest ones in
full therefore pays the colluders, and only the leader can be charged. A new leader owns nothing. None of these was built:

| Option | Why not |
|---|---|
| Void the jobs that followed a convicted member | Closes it, but honest members lose up to 2,000 jobs per block for each conviction, and a cheater can aim that loss. |
| Void only the jobs after the one that was judged | Takes honest credit, and recovers one job of up to 400. |
| Check all of a new member's first jobs | The gain comes mostly from the lag, not from the draw: the 5 leaders with 168 to 284 skips made 93% of `repeat=1`'s skips. A new co-op would also check every job, and the first skip still pays. |
| Let the lag bound grow with pending credit | Reduces the gain most, but a new co-op would refuse or delay requests, and 10 jobs per block remain. |
| Put new members only in last blocks | A new co-op has no others. |
| A deposit per invitation, of 415 jobs per later block | Closes it, but volunteers join with no credit, and a granted deposit is not their loss. |
| Time the followers | They can wait. |

Withholding a tensor and abandoning the fine did not pay by itself. The 12 `repeat-quit` leaders, which stop after 10
skips, lost 209 credits each on average, and 5 gained. They had worked on screens and before their links opened, and the
fine took that credit. With no such work the expectation is 10 × 0.9^10 = 3.5 jobs per try, as for any new identity that
skips 10 jobs and stops. With followers it pays even if the fine is paid: a skip earns 4 jobs, and costs 2.6.

| Option | Why not |
|---|---|
| Collect the fine from pending credit or the balance at once | Nothing settles under supervision, and fines come first afterwards, so no pending credit escapes today. A new identity has no balance. |
| Fine for the later jobs too | Closes the 5% case, but multiplies the fine of an honest crash by up to the block count. |
| Fine the neighbour that also withheld | An honest neighbour that crashed would pay for another member's job. |

### Wrong guesses

- "One job in 100" was not a bound. A member can withhold the receipts of all its running jobs before it is watched, and
  those watches do not add up. One leader skipped 55 jobs in 25 s.
- The first `repeat-withhold` run gave its followers the plain `repeat` behavior, which does not withhold. The first
  `repeat-quit` inherited the skipping on relayed edges, and 4 of 13 leaders were convicted. Both were rerun.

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
