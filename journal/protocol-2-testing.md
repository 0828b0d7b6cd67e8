# Testing chain protocol 2 on running co-ops

The protocol was merged before it had run. Its tester had not written it, but had read its code before writing the new
strategies, so they are not from the documents alone.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| Replicas verified evidence without its salt, so no check ever ended | Every window filled, and requests got 429 | Two lines. Unit fixtures had no salt. |
| The window was a multiple of the next job's size | After two long jobs, only short requests were refused | `audit-window.md` |
| One member that held steps for 1.5 s made admission refuse 88 of 640 requests | The promise check's `SlowResponder` | In admission |
| A member whose output made its neighbour's exceed the range was never avoided, so a request could fail | `RangeFramer`, under load | Every earlier member is avoided too. |
| `steer` raised an exception on a step with several rows, and was routed around | Only once its test required an altered token | Trials now fail on any traceback. |
| `nan` sent finite values on int16 edges | It was convicted | It sends raw bytes. |

58,000 admissible inputs with extreme scales, codes and denormal values convicted no honest block, on either wire format.

## Tests that changed

| Test | Change | Reason |
|---|---|---|
| Full verification among cheaters | 50 tokens, not 2 | Each failed attempt yields one right token from the replicas, so 2 tokens succeed. |
| Replica outage | A check may be excused if its member was convicted | It starts after the conviction. |
| `withhold-all` | 429 is not a failure | Members that supply no edge get no jobs meanwhile. |
| The promise check's `many-models` | No lower bound on a member's jobs | A new member's window is 64 jobs. |
| Its `faults` | A resumed gateway may answer 429 for 2 s | The shared driver pauses for up to 26 s, not 6 s, and 300 requests then arrive at once. |

The promise check now reads the history of `shardex faults run`, so there is one fault driver. It lost buffered requests and
repeated seeds under faults, and gained power cuts and longer outages. The driver's faults first caused only 33 failovers in
8,268 requests; starting four long streams before each member fault raised that to 325 in 5,318.

An independent review accepted the first, second and fifth changes. The third had also allowed 429 under the test's other
strategies, and the fourth would have passed with one job; both were tightened. Every seventh request of the driver is now
buffered, and about every fifth repeats an earlier prompt and seed.

## Real chat lengths

`shardex faults run --workload full`, 4 shared cores per run, stand-in models. Completed requests had a mean of about 1,050 + 195
tokens, and up to 7,735 prompt tokens. Seed 0 has `--rate 4`; seed 1 has `--rate 5 --fault-count 60 --members 27`, two `skip=0.05`
members and one `tamper=0.2`. Every check held in all four runs, of 265 to 296 s of load each.

| Seed | `min_prefix_multiplication_count` | Completed | Across a failover | Reused a prefix | Skippers' jobs |
|---|---|---|---|---|---|
| 0 | default | 847 of 1,003 | 41 | 0 | 61 |
| 0 | 1 | 819 of 1,003 | 38 | 59 | 112 |
| 1 | default | 1,169 of 1,415 | 38 | 0 | 50, 86 |
| 1 | 1 | 1,182 of 1,429 | 53 | 73 | 51, and 199 without a conviction yet |

The P5 checker had to learn the prefix discount. Apart from 12 refusals with 429, every failure was on a gateway during its fault or
within 7 s after it: once a partition ends, a gateway answers 503 for up to 6 s, until it reaches the members again.

## The compressed week

`make week` at 8aa41c7: 36 members, 40 requests/s for 11 minutes, on a shared machine. The power cuts are simulated by
truncating the spool, and an uplink is limited per connection.

| Run | Outages, slowdowns | Completed | Failovers | Span checks passed | Honest members excluded or underpaid |
|---|---|---|---|---|---|
| No cheater | 255, 92 | 27,129 of 27,129 | 904 | 22 | 0 |
| Six deviating members, screen mode | 242, 92 | 26,525 of 26,598; the others got 429 | 1,019 | 56 | 0 |

Of the six, four were convicted. `truncate-evidence` and its neighbour `withhold-all` stayed suspended.

Stand-ins are too small for failover that resumes from a prefix, so shorter runs set `min_prefix_multiplication_count=1`: 75
member faults, and co-ops with `abort`, `break-link` and `stall`. None broke a promise.

## Cheaters

`benchmarks/cheaters.py run` at 2f09693, one 4-core virtual machine per strategy. "Under 2.5%" is the share of skipped jobs.
Wrong answers of a suspended member are all counted before the draw. Each coalition row has too few leaders for its gain to
mean much; `repeat-late=1` with `--cheaters 12` and 6 seeds gained 55 jobs per leader in replica mode and 47 in screen mode,
from -28 to 144 per co-op.

| Strategy | Cheaters | Convicted | Suspended | Missed | Under 2.5% | Undecided | Jobs, median / max | Wrong answers up to the draw, mean / max | Later | Seconds from the draw to the last job |
|---|---|---|---|---|---|---|---|---|---|---|
| skip | 16 | 16 | 0 | 0 | 0 | 0 | 120 / 1,140 | 11.8 / 47 | 1.2 / 7 | 0.3 / 2.66 |
| evade | 16 | 16 | 0 | 0 | 0 | 0 | 164 / 698 | 9.6 / 33 | 0.9 / 3 | 0.1 / 0.263 |
| relayed-only | 14 | 8 | 0 | 0 | 6 | 0 | 1115 / 3,619 | 4.9 / 14 | 2.2 / 6 | 0.3 / 0.566 |
| sleeper=1,300 | 16 | 16 | 0 | 0 | 0 | 0 | 38 / 108 | 13.2 / 40 | 27.6 / 62 | 0.1 / 0.23 |
| long-jobs | 16 | 16 | 0 | 0 | 0 | 0 | 110 / 629 | 9.1 / 30 | 1.3 / 4 | 0.2 / 0.302 |
| one-token | 16 | 16 | 0 | 0 | 0 | 0 | 132 / 623 | 6.2 / 20 | 1.3 / 5 | 0.1 / 0.224 |
| decode-only | 16 | 16 | 0 | 0 | 0 | 0 | 256 / 1,088 | 16.6 / 52 | 1.3 / 3 | 0.1 / 0.272 |
| one-layer | 16 | 16 | 0 | 0 | 0 | 0 | 197 / 530 | 6.4 / 14 | 1.4 / 4 | 0.1 / 0.262 |
| one-mlp | 16 | 16 | 0 | 0 | 0 | 0 | 140 / 879 | 8.5 / 31 | 1.3 / 3 | 0.1 / 0.24 |
| int8 | 16 | 16 | 0 | 0 | 0 | 0 | 98 / 406 | 0.1 / 1 | 0.0 / 0 | 0.1 / 0.258 |
| int8=1 | 16 | 16 | 0 | 0 | 0 | 0 | 1 / 62 | 0.0 / 0 | 0.0 / 0 | 0.1 / 0.455 |
| cached | 16 | 16 | 0 | 0 | 0 | 0 | 158 / 634 | 7.7 / 24 | 1.6 / 5 | 0.1 / 0.201 |
| wrong-token | 5 | 5 | 0 | 0 | 0 | 0 | 211 / 649 | 13.6 / 31 | 1.2 / 3 | 0.0 / 0.115 |
| frame | 16 | 16 | 0 | 0 | 0 | 0 | 68 / 840 | 4.4 / 34 | 1.1 / 4 | 0.1 / 0.216 |
| withhold-evidence | 16 | 14 | 2 | 0 | 0 | 0 | 92 / 1,279 | 11.4 / 54 | 1.6 / 5 | 0.1 / 0.288 |
| withhold-receipt | 16 | 16 | 0 | 0 | 0 | 0 | 72 / 286 | 5.4 / 13 | 1.6 / 5 | 0.1 / 0.231 |
| forge-evidence | 16 | 16 | 0 | 0 | 0 | 0 | 48 / 940 | 6.4 / 41 | 0.8 / 4 | 0.1 / 0.363 |
| forge-receipt | 16 | 16 | 0 | 0 | 0 | 0 | 192 / 956 | 11.0 / 40 | 1.8 / 5 | 0.1 / 0.239 |
| break-link | 16 | 12 | 4 | 0 | 0 | 0 | 184 / 622 | 10.0 / 31 | 2.2 / 3 | 0.2 / 0.342 |
| abort | 16 | 16 | 0 | 0 | 0 | 0 | 144 / 406 | 7.9 / 19 | 0.8 / 4 | 0.1 / 0.211 |
| stall | 16 | 15 | 0 | 0 | 0 | 1 | 155 / 696 | 10.5 / 43 | 2.9 / 7 | 1.4 / 2.57 |
| restart | 16 | 14 | 0 | 0 | 0 | 2 | 110 / 604 | 9.9 / 30 | 0.4 / 3 | 0.0 / 0.0705 |
| vouch | 16 | 16 | 0 | 0 | 0 | 0 | 128 / 851 | 10.8 / 50 | 1.9 / 5 | 0.1 / 0.225 |
| collude | 14 | 0 | 14 | 0 | 0 | 0 | 72 / 753 | 9.7 / 38 |  |  |
| collude-nan | 6 | 6 | 0 | 0 | 0 | 0 | 129 / 460 | 5.0 / 10 | 3.8 / 16 | 0.1 / 0.16 |
| burst | 16 | 16 | 0 | 0 | 0 | 0 | 218 / 647 | 15.4 / 40 | 17.4 / 44 | 0.1 / 0.215 |
| one-channel | 16 | 16 | 0 | 0 | 0 | 0 | 130 / 982 | 7.0 / 39 | 0.8 / 2 | 0.2 / 0.356 |
| float16 | 16 | 16 | 0 | 0 | 0 | 0 | 97 / 440 | 0.0 / 0 | 0.0 / 0 | 0.1 / 0.285 |
| truncate-evidence | 16 | 16 | 0 | 0 | 0 | 0 | 112 / 367 | 7.2 / 22 | 1.4 / 3 | 0.1 / 0.276 |
| reconnect | 16 | 16 | 0 | 0 | 0 | 0 | 40 / 600 | 5.5 / 32 | 0.7 / 4 | 0.1 / 0.28 |
| collude-token | 2 | 0 | 2 | 0 | 0 | 0 | 78 / 83 | 5.5 / 7 |  |  |
| collude-int8 | 13 | 0 | 13 | 0 | 0 | 0 | 73 / 640 | 0.2 / 1 |  |  |
| collude-burst | 13 | 0 | 13 | 0 | 0 | 0 | 55 / 379 | 20.0 / 47 |  |  |
| replica mode | 240 | 210 | 23 | 0 | 4 | 3 | 118 / 3,619 | 8.7 / 54 | 2.2 / 36 | 0.1 / 2.04 |
| screen mode | 243 | 216 | 25 | 0 | 2 | 0 | 121 / 3,014 | 7.7 / 52 | 3.4 / 62 | 0.2 / 2.66 |
| all | 483 | 426 | 48 | 0 | 6 | 3 | 120 / 3,619 | 8.2 / 54 | 2.8 / 62 | 0.2 / 2.66 |

| Coalition | Leaders | Members convicted or suspended | Gain per leader, in mean jobs |
|---|---|---|---|
| repeat | 4 | 4 | -190 |
| repeat=1 | 4 | 4 | +6 |
| repeat-unsigned | 1 | 1 | -42 |
| repeat-withhold | 4 | 8 | -547 |
| repeat-quit=1 | 1 | 2 | +1 |

76 co-ops; 1,236,371 requests completed, 0 refused and 0 failed; 0 violations

## Two races that a busy machine showed

- `up` reported a co-op ready while a gateway still listed a replica as unresponsive: a resumed co-op needs no admission probe, so
  nothing waited for the replica. With twelve upgrade tests at once, 41 of 72 starts showed it; none of 48 did once readiness
  included the gateways' probes. The first guess, the fixture's stored ports, collides only when one fixture runs twice at once.
- A sole holder on a slow uplink once caused a 503. The likely cause is that its ping's answer followed the tensor bytes in
  flight; 14 further runs did not reproduce it. Any received byte now counts as an answer, which gives a cheater nothing, since it
  can answer pings anyway. A new request waits 0.5 s for a connected holder that is late. A member 10 times slower, and one
  on 10 Mbit/s, then each served 60 s of mixed 24- and 8,000-token prompts with no failover and no unpaid job.

## The request's state machine

At first only checks had a state machine, and the simulator had its own copy of the retry loop. `RequestPolicy` now decides
retries, resumption, replay and whether output is paid, for both. Routing and timeouts are still modelled in the simulator.

## An unsent token was charged at shutdown

One run of the launcher's stop test charged 14 tokens more than its 24 streams received. aiohttp closes a connection when it cancels
the handler, and the cancellation reaches the generation a few event loop iterations later. A stopping gateway now aborts its
requests a second before that.
