# Measuring P4 against cheating strategies

**Partly superseded** by [protocol-2](protocol-2.md).

## Method

The co-op's own counters cannot show what it missed, so every behavior logs its jobs, and the count from the first skip
to the conviction comes from that log. Each strategy gets its own co-op, so that escalations and harm to honest members
can be attributed to it. A cheater that is neither convicted nor past 2,000 jobs when the run ends is reported as
undecided, never dropped.

All 544 cheaters of the 19 strategies that keep sending wrong outputs were convicted: after a median of 79 jobs, 1,098
at most, and 7.9 skips each. That matches one draw in 8.3. With 16 to 44 cheaters per strategy, a strategy that escapes
half the time would show, and one that escapes 3% of the time might not. The simulation covers the tail.

Routing changed during the measurements. Seventeen strategies ran at commit 51bba7f and eleven at f8396b8. Nine ran
again at 02827c9, with the same outcomes; 132 of the 544 cheaters are from those runs.

Live checks resolve in under a second, so the running co-ops never reach the lag bound. The simulation resolves no check
until the bound forces it, which adds 320 jobs with four gateways. It missed 108, 3 and 93 of 100,000 cheaters in
replica mode, in screen mode, and with a third of the screeners colluding. The live `vouch` run only starts at a third:
convictions thin the colluders out, and in one run they got to vouch for just 1 of 204 skips. So the evidence for that
assumption is the simulation, not the live run.

## The repeat with batched checks

At commit da6d98b, with 48 concurrent requests instead of 12, all 337 cheaters were convicted: after a median of 240
jobs, 1,003 at most, and 14.6 skips each. The median tripled. A member gets its jobs in bursts, and the count includes
those that it starts while its check waits for a batch. `vouch` now has 22 accomplices that skip nothing and so are not
convicted. In two runs they passed 11 and 9 skipped jobs, against 18 convictions each: a colluding share of 36%.

An independent check then found that a revoked gateway, whose members disconnect at once, fined them for the checks that
were waiting in its batches. It now reads its own revocation from the store before it blames anyone, and exits.

## What the trials found

| Finding | Numbers | State |
|---|---|---|
| Screen mode had one spare member per block. Two convictions or outages put the block in replica mode. | With 18 members, of which 6 cheated, random replica checks were 0.4% to 1.2% of jobs. With 5 of the 18 offline they stayed at 8.0% for 20 s. | Placement now loads each block on 12 members, not 10. The main runs have 44 honest members, and so do not measure this transient. |
| Adjacent colluders profit. They are paid for the skips before the first draw, and lose only the drawn job, because nobody can attribute a withheld tensor. | 1.018 and 1.029 credits per computed token in two runs, against 1.000, over a few hundred jobs each. | Fixed by a fine; see below. |
| A false input digest gets the honest upstream member supervised. | 22 `misquote` members got 6 and 12 of 44 honest members supervised in two runs; 22 `equivocate` members got 8 and 9. Escalations rose to 1.75% of jobs. | Fixed; see journal/digest-disputes.md. |
| Aborting and stalling do not avoid conviction, but delay it in wall time, because gateways route around the member. | 465 s and 329 s to convict all 22, against 44 to 239 s for most other strategies. | Accepted: P4 counts jobs. |

One gain is inherent in spot checks and was not run: a new identity that skips its first few jobs and is then honest
risks no pending credit. It survives 5 skips with probability 0.53. Only the cost of an invitation deters it.

## The fine for withheld tensors

At first the colluders' gain seemed unavoidable: a withheld tensor looks like a crash, and P5 protects the pending credit
of a member that crashes. But P5 says nothing about credit that has yet to settle into a balance.

| Option | Why not, or result |
|---|---|
| Void the member's pending credit | Breaks P5 for an honest crash. |
| Relay every edge | Removes the gap, but gateways carry every activation. It remains a setting. |
| Fine 25 times the job's credit, collected as credit settles | Chosen. `collude` fell from 1.022 to 0.896 credits per token (0.934 and 0.859 in two runs). |

With draw rate p and factor F, a skip pays 1 - p - pF of its credit. F = 11.5 breaks even at p = 8%. F = 25 makes that
-1.08, and -2.12 in screen mode. The price is that an honest member is fined if it and a neighbour fail together, so
supervision is no longer free for every honest member; an operator can cancel the fine. An identity with less pending
credit than its fine can abandon the rest, so the benchmark subtracts only what pending credit covers.

## Wrong guesses

- `restart` first ran `execv` on its own command line. Local members are forked, so that started a second fork server,
  which exited. The pilot then showed five cheaters "offline" with 93% of their credit, which looked like an escape.
- `saved_share` is a model. The behaviors compute every job and then replace the output, so CPU time would say nothing
  about a real cheater. The log counts a job's full length at its start, so work cut short by a failover counts in full
  and honest members score slightly under 1 in runs with many failovers. An all-honest co-op scored exactly 1, which checks the log
  against the ledger. `accuse` scores 0.990 against its honest neighbours' 0.987: it gains nothing, and they lose more.

## Other runs

The worst case so far is 91 wrong answers up to the draw and 65 after it, among 459 cheaters at `0b6a6e7` with `--seed 7`. Before `1883d6b`, 33 leaders with `repeat-late=1` gained about 50 mean jobs each.

At `48968b4f`, on 4 cores, `skip`, `one-layer` and `int8` ran in both modes: all 48 cheaters were convicted. `collude` in replica mode reached the run's limit of 150 s with all 6 cheaters disputed, and none past 1,799 jobs, so it decided
nothing. None of 84,783 requests failed, and no invariant was violated.
