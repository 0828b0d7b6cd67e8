# Who checks, and what

## Replicas only, or peer screens

P4 needs about 8% of jobs recomputed once the lag bound is allowed for. The replicas may take 0.5%.

| | Replicas at 8% | Replicas at 0.5% | Screens at 12% |
|---|---|---|---|
| A 5% cheater is convicted within 2,000 jobs, at the worst lag | 99.8% | 33% | 99.8% |
| Assumption | none | none | at most a third of a block's screeners collude |
| Random replica checks per second, at 12,000 jobs/s | 960 | 60 | 41 |
| Members that load each block | its holders | its holders | at least 9 |

Screens move the work from the co-op's machines to members, whom the treasury pays 12% of all credit for it. Neither
mode is better everywhere, so the budget selects one: the default is replica mode, because it needs no assumption.

## Probes, or samples of real jobs

A probe needs no evidence: both sides derive its input from a seed, so no tensor is retained, fetched or withheld. But
it works only if the member cannot recognize it.

| Probes that a cheater recognizes | 0 | 25% | 50% | 90% | All |
|---|---|---|---|---|---|
| Convicted within 2,000 jobs, with 8% probes | 99.8% | 99.2% | 96% | 47% | 0 |

Recognizing the seeded input takes one comparison. On `tiny`, the largest value of the first row was below twice its RMS
in 1,000 of 1,000 probes, and in 0 of 1,000 real inputs. A convincing input would have to come from the earlier blocks,
which costs a whole request, and from the usual neighbour, which could warn a colluder. Every cheater in the trials
passed its admission probe.

A sampled job has nothing to recognize, because it is drawn after it is signed. `evade`, which is honest whenever it
sees any sign of a check, is convicted as fast as `skip` (docs/detection.md). A sample also costs the member no extra
work, where 8% probes would cost it 8%. Its price is the rules for withheld tensors, in journal/cheating-strategies.md.
Probes remain for admission, where the aim is to find a faulty machine.
