# Followers that compute nothing

**Partly superseded** by [protocol-2](protocol-2.md).

## Problem

A check proves that an output follows from its input, not that it was computed. If a leader sends one row at every
position, attention returns that row's value, so every later edge repeats one row too, even through honest members. A
follower computes one position in its life, for jobs of any length. No follower was convicted in any run.

## Design 1: forfeit the jobs after a leader that escapes its draw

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

### A leader that gives up its identity still gains

With followers in every later block (`--no-honest`):

| Leader | Leaders | Surplus | Per leader |
|---|---|---|---|
| `repeat`, 5% | 6 | -30,056 | -5,000 |
| `repeat=1`, three runs | 15 | +80,081 | +5,300 |
| `repeat-withhold`, 5% | 4 | +980 | +250 |
| `repeat-withhold=1`, three runs | 12 | +88,303 | +7,400 |
| `repeat-quit=1`, three runs | 8 | +4,341 | +540 |

Colluding followers leave the same records as honest members after the same leader. A rule that pays the honest ones in
full therefore pays the colluders, and only the leader can be charged. A new leader owns nothing. Design 1 built none of these:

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

## Design 2: also charge a failed check for the later jobs (chosen)

Design 1 showed that any closure costs honest followers something. Design 2 accepts that where the leader's stake is too
small. A failed check stands for W = 25 jobs, the later ones of its attempt included. The leader's pending or voided credit
covers that first, and the later members owe the shortfall. docs/credit.md has the rule.

Design 1 is 3452801 and design 2 is 1ce985e, with the set-up above and `--no-honest`. They were not run alternately. An
owed fine is deducted only as far as pending credit can pay it.

| Leader | Runs | Design 1: surplus, credit per token | Design 2 | Design 2, each run |
|---|---|---|---|---|
| `repeat`, 5% | 1, 1 | -30,056, 0.9824 | -27,444, 0.9794 | |
| `repeat=1` | 3, 3 | +80,081, 1.0176 | -56,449, 0.9864 | -24,019, -3,972, -28,458 |
| `repeat-withhold`, 5% | 1, 3 | +980, 1.0007 | -46,546, 0.9896 | -11,836, -13,302, -21,408 |
| `repeat-withhold=1` | 3, 3 | +88,303, 1.0186 | -325,639, 0.9215 | -108,333, -119,305, -98,001 |
| `repeat-quit=1` | 3, 3 | +4,341, 1.0009 | -29,424, 0.9933 | +783, -17,693, -12,514 |
| `repeat-leave=1` | 0, 3 | | +17,873, 5.37 | +8,984, +4,401, +4,488 |

`repeat-withhold` at 5% is closed by the leader's larger fine alone: its followers still gain 18,757. The `=1` strategies
are closed by the followers' fines.

### What honest members pay

Under design 1 they paid no fine in these runs. With 44 honest members in each co-op:

| Beside | Fines, and their share of honest pay | Largest of one member |
|---|---|---|
| The 30 strategies without followers | 52,518, 0.1% | 3,275 |
| Of those, `sleeper`, which has a full stake | 0 | 0 |
| `repeat=1`, three runs | 38,242, 1.5% | 13,844 |
| `repeat=1`, a pilot run | 44,288, 4.5% | 15,254 |
| `repeat-withhold=1`, three runs | 83,120, 3.9% | 25,278 |

With honest screeners, 10% of wrong jobs fail a check, so a follower of a leader without stake pays 2.5 times what it earned
after that leader. Routes keep the same neighbours, so a few members pay most of it. As before, the lag dominates: in
`repeat=1`, 2 of the 11 leaders made 488 of the 554 skips. A lag bound that grows with the stake would cut this cost most.

### Why 25 and not 15

The lowest detection rate is p = 1/15: 10% drawn, and a third of the screeners vouch. W = 1/p is not enough, because checks
close one at a time. The first ones spend the leader's stake on the followers, and the leader's own later fines cannot be
collected. A leader of B blocks that skips n jobs has a stake of n, which covers n / (W B) checks. Each follower then keeps
n - W (p n - n / (W B)), which is at most 0 if W p >= 1 + 1/B. With B = 2 that needs W >= 22.5, so the existing fine factor
serves. `ledger` does not import `audit`, which imports it; a test ties the constant to the rates.

### Details that mattered

| Question | Choice |
|---|---|
| A conviction cancels owed fines. Does the voided credit then cover new ones? | No. A leader could otherwise spend one stake twice: first by withholding, then by being convicted. |
| A query and the settler apply a conviction at different points of the log. | The stake is the same before and after a conviction, so the order does not matter. |
| A supervised leader is drawn four times as often, so its followers would pay 10 times their earnings. | Only draws below the ordinary rate are charged for later jobs. |
| Draws that are open at the conviction | Checked as usual. Counting them all would charge for the 95% that a 5% skipper did right; counting none would leave the lag free. |
| Such a draw has no evidence | It fails, or the first follower would withhold the tensor. |
| Send those draws straight to a replica | One escalation for every draw, against two for each wrong one through a screen. Not built. |

Checking a convicted member's draws costs little. In three alternating runs of `skip`, 18 cheaters caused 50, 52 and 55
escalations before, and 70, 54 and 53 after. The oldest check was 1.1 to 2.1 s before, and 1.2 to 4.2 s after.

A review of design 1 found that forfeited jobs counted toward the 2,000 of settlement and supervision. Followers could
produce them without computing, and so settle their stake early. They no longer count.

### What still gained

A fine needs credit to collect. In `repeat-leave`, leaders and followers all leave after 10 jobs. The expectation is
10 × 0.9^10 = 3.5 jobs per identity. It measured 2.6, with fewer than two followers per skip, and 3.2 in
a pilot run.

An identity that lets each job settle before the next does better. A leader keeps (1 - p) / p jobs. A follower keeps the
maximum of a walk with steps of +1 and, with probability p, -24. Its mean is r / (1 - r), where r = 1 - p + p r^25: 10 jobs at
p = 0.1, 14 at 0.08 and 20 at 0.068. That takes a day per job, and is computed, not measured.

### Watches and taint

Watches for missing receipts now add up, and taint the request, but only in an attempt that finished. A paused member fails
its attempts, so its 30 running jobs still cost one watch of 100 jobs instead of 3,000, and no ordinary failover is tainted.
A member that fails its attempts on purpose costs the later members no credit, because the retry pays them. The first burst
is not prevented: `repeat-unsigned=1` leaders still skipped up to 45 jobs in 25 s.

## Design 3: add probation (chosen)

Under design 2, `repeat-leave` was the last strategy that kept more credit per token than honest work.

Let the stake S be the positions of a member's paid jobs at one gateway in a 12 h window; none can have settled by age. If it
skips a job of c positions that is drawn with probability p, it expects to hold (S + c)(1 - p). That is at most S if
p >= c / (S + c). So expected kept credit never exceeds computed work, whatever the job lengths or the stopping rule.

- The rate is 1.5 times that, for colluding screeners, and is capped at 1.
- It uses the smallest stake among the member and the later ones, because followers gain too.
- A failed check stands for min(25, ceil(2.5 / rate)) jobs, so the expected fine per skip stays about the same.
- A first job is always checked, and at once, so that a member that skips everything is convicted before a long lag builds up.

| Rejected, not built | Why |
|---|---|
| A longer admission probe | It is tuned to one job length. |
| An unpaid first N jobs | It costs honest members, and an undetected skipper still beats them. |
| No settlement by age before N jobs | A member can skip first, and then work. |

### Results

Design 2 is 1ce985e and design 3 is 6549ec1, with `--no-honest`. They were not run alternately.

| Leader | Runs | Design 2: surplus, credit per token | Design 3 | Design 3, each run |
|---|---|---|---|---|
| `repeat-leave=1` | 3, 10 | +17,873, 5.37 | -90,914, 0.23 | -7,903 to -10,463 |
| `repeat`, 5% | 1, 1 | -27,444, 0.9794 | -25,261, 0.9844 | |
| `repeat=1` | 3, 3 | -56,449, 0.9864 | -13,887, 0.9970 | -739, -12,296, -852 |
| `repeat-withhold`, 5% | 3, 3 | -46,546, 0.9896 | -67,541, 0.9849 | -22,373, -24,881, -20,287 |
| `repeat-withhold=1` | 3, 3 | -325,639, 0.9215 | -73,630, 0.9824 | -38,268, -32,184, -3,178 |
| `repeat-quit`, 5% | 1, 1 | -8,075, 0.9941 | -458, 0.9997 | |
| `repeat-quit=1` | 3, 3 | -29,424, 0.9933 | -37,414, 0.9917 | -12,053, -14,545, -10,816 |

Of 210 `repeat-leave` leaders, 196 were convicted. The other 14 kept exactly what they had computed. Among honest members,
one run of `repeat-withhold` skipped one job and gained 39 credits; the other two lost 6,258 and 2,772.

| Honest fines beside | Design 2: all / largest of one member | Design 3 |
|---|---|---|
| The 30 strategies without followers | 52,518 / 3,275 | 24,394 / 4,175 |
| `repeat=1`, three runs | 38,242 / 13,844 | 20,687 / 6,123 |
| `repeat-withhold=1`, three runs | 83,120 / 25,278 | 26,316 / 24,042 |
| `repeat-leave=1`, three runs | 10,065 / 1,350 | 7,240 / 1,649 |

The totals fell, but the worst member's fine hardly did. The immediate check does not always prevent a long lag: 23 of 27
`repeat=1` leaders were convicted after one or two skips, and the others after 36, 95, 96 and 115. Six of 20
`repeat-withhold=1` leaders skipped 157 to 363 jobs. The cause was not traced.

The estimate was 3 to 5 extra checks per member, gateway and window. It measured 3.6 to 4.0 escalations in replica mode, and
3.2 to 4.4 screens in screen mode. An exact count in the audit cost benchmark, with 6 blocks, gave 927 for 288 pairs of member
and gateway, or 3.2. All fell in its warm-up, so its figures exclude probation. Its `undrawn` hook replaces `select_check`, and so
suppresses probation in the baseline too.

### Unpaid jobs

At 6549ec1 a member that was never paid kept a stake of 0, so every job before it was checked without end. Since 7da45a1 only
paid jobs set a rate. At 09fec9f, 34 of the 79 runs were repeated: those of `repeat-leave=1`, of `skip` and of 14 strategies with
unpaid jobs. `repeat-leave=1 --no-honest` lost 85,876 in ten runs (0.25 credits per token), and no run gained.

### What remains, by analysis

- At rate 1, a third of colluding screeners still pass a third of first jobs.
- Settlement after 2,000 jobs can release stake that the window still counts.
- A gateway's restart only restarts probation.

### A late conviction

In one run of `tests/e2e/test_main_job.py`, a 5% skipper in replica mode was convicted only about 2,450 jobs after its first
skip. Recomputing every draw from the stored seed showed that its first drawn skip was job 2,358, which has a probability of
about 1e-4. So it was chance, and not a dropped check.
