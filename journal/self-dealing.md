# Requests to one's own members

A reused prefix keeps its route, so a requester that owns a chain pays only itself. The first guess was that this pinning is
the cause. It is only the cheapest way. Members see a ticket's route, and a request that is abandoned before its first token is
free, so a requester can also retry until the route is its own. A limit on reuse would slow honest conversations and close nothing.

What a free request can earn is the treasury's pay for screens, and a stake.

## Screens

`python -m benchmarks.self_dealing` at ae31dac and 6e3f533: `tiny`, 4 blocks, 24 members of which 8 collude, one prompt of 513 tokens
1,000 times, 3 cores. Every request kept the first route. Credit is in uncached jobs, for three runs.

| Mode | Requester spent | Treasury paid, net | Coalition's gain |
|---|---|---|---|
| Replica (the default) | 409 | 0 | 0, 0, 0 |
| Screen | 409 | 365, 373, 406 | +55, +90, +92 |
| Screen, `charge_screens` | 777, 801, 784 | -19, 9, -45 | -304, -325, -302 |

The gain is repeatable, needs no computation and burns no invitation. Its cause is the subsidy.

| Option | Verdict |
|---|---|
| Replicas judge all jobs with a reused prefix | Screen mode exists because they cannot. A member can also report its prefix lost, and the retry keeps the route. |
| Screens are unpaid, or paid as little as the cached job | Honest screeners pay, and gain by refusing. |
| The treasury pays for each distinct position once | It needs unbounded memory, shared by all gateways. |
| A flat fee of 10% | Probation screens more, and starts again whenever a stake has settled. |
| The requester pays each job's probability of a screen times its pay | Built, as `charge_screens`. The treasury pays nothing on average, whatever share colludes. The fee reveals no draw. |

It is off by default. Honest requesters, who are members too, would pay about 10% more, and a fifth instead of a tenth for a cached
position. That breaks the rule that a requester pays only for what it was sent. The promise check and the cheater trials test that rule, so they
fail with the setting on. Without it, the gain is 0.1 job per job, times the coalition's share of that block's screeners.

## Stake

A conviction refunds the payer, so a self-paid stake risks nothing. It ends probation, delays checks for batching and widens the window.
`python -m benchmarks.audit_policy cheaters --self-paid-stake --count 40` at 7a4a33e gives these best mean gains per invitation. The
largest of about 16 noisy means overstates them a little. As [before](audit-window.md), they omit the pair below the span's tolerance.

| Load | Earned stake (earlier runs) | Self-paid |
|---|---|---|
| `--rate 0.3` | 89 | 143 |
| `--rate 4` | 243 | 289 |
| `--rate 100 --workload short` | 574 | 1,360 |

All 2,080 cheaters were stopped in time, so this gain is not repeatable. It is documented, because each closure costs an honest party:

| Option | Cost |
|---|---|
| The treasury keeps voided credit | Honest requesters lose their refunds. |
| A window that does not grow with stake | At 100 `short` requests/s, diverted routes rose from 0.03% to 0.18%, and from 12% to 48% with verdicts of 0.5 s. One chain at 300/s refused 0.16% instead of 0.01% (two simulated co-ops of 8,000 requests each). |
| Jobs with a reused prefix add no stake | Members that serve conversations stay in probation longer, and retries still choose a route. |
