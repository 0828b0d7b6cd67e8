# Holds and resuming clients

**The problem.** A stream survived the loss of its scheduler, but not that of its front end. At 066d9f5, losing a third of the trusted machines of 6,000 members
failed 3,137 of 9,265 open streams. No stock SDK reconnects.

## Options

| Option | Why it lost, or won |
|---|---|
| The client sends its tokens back, and a continuation computes them again | It would also survive the loss of both halves. But a continuation's prompt is unpaid, so any client could make members compute it again at will. Charging for it would pay positions twice. Not built. |
| The scheduler ends the generation, and keeps only its tokens | Each resumed stream computes its prompt again, just when the lost schedulers' streams do too. Not built. |
| **The same generation continues, and a new front end gets the log of its messages** | Nothing is computed again, and the ledger, the draws and the seeds see an ordinary attempt. The hold stands between the sink and its front ends, so neither end has a second protocol. |

The front end decodes the log from the start, and drops the events that the client has. So it needs no saved state of the detokenizer, the reply parser or the encoders. That required two things to be
deterministic: a call's ID now derives from the request ID, and `created` travels in an event ID.

## Rules that came from counterexamples

- **The cursor counts disclosed tokens.** With a plain count, a withheld call that is discarded and written again would have its new tokens skipped.
- **The record waits for fenced front ends.** Otherwise a client lets tokens queue at A, attaches at B, leaves, and then reads A for free. It waits only for one that was given more than is already charged, so a dead
  front end does not delay a stream that B delivers.
- **The replay is one message.** After half of it, B's checkpoint would lack tokens that A had delivered.
- **A client that leaves after a buffered result loses the hold.** It could otherwise keep the charge provisional until a crash passes it to the treasury.
- **Young holds are not evicted.** A lost machine makes the others refuse requests, which would evict each hold before its client returns.
- **The two halves start apart.** In a small co-op, a third or more of the streams would have one gateway as both. The client cannot know where partitions are, so the gateway answers 421.
- **The prompts are part of the hold's digest.** A template with today's date gives other token IDs after midnight, and a close would then save a wrong first edge.

The first tests found two defects. The seeded simulation found that a buffered replay ran one token past its stop string. The test with a real ledger found that
a continuation's earlier tokens were dropped, because they precede `StreamStarted`.

The simulation did not find the mutant that omits the wait for a fenced front end: a second front end nearly always writes more than the first. A directed test covers it.

## Interrupted streams

At full size, 10 streams in two runs got `hold_not_found` after a few tokens, and [one position was paid twice](bugs/two-continuations-pay-one-position.md). The clients had left a front end that stalled, probably just after it had given up a silent scheduler.
That close released the hold, and the continuation had not started yet. [An expired lease](bugs/lease-expiry-ends-hold.md) released it too.

| Option | Why it lost, or won |
|---|---|
| Replay the whole log, and let the continuation charge for the unpaid tokens | A client could read them and leave before it starts. |
| Cut the log at the paid position | The hold has only the last token's digests. The next front end's checkpoint would be false, and its close would accuse honest members. |
| **Turn the hold into a continuation that was refused** | It has the paid tokens and no attempt, so the next front end has nothing to close, and takes the path that it already had. |

Such a hold serves one front end, because each continuation is unpaid work. For the same reason a refused continuation leaves a hold only where it replaced one. None is left if a front end that was given up may have written more, since that one could still pay for those tokens.

Reading this path found two more causes of failed streams. An attachment that failed after its status line sent an error event, and now closes the connection, so the client tries again. A continuation that was refused after a front end had attached to it ended the stream, and is now opened again.

An overloaded quarter then ended 3 of 9,177 interrupted streams with an error event. Each client had left a slow front end about a second after it sent its request there, and had attached elsewhere. The abandoned attachment presumably arrived later, and fenced the live one.
Attachments cannot be ordered without trusting the client, so a fenced front end now closes its connection, and a client that is still there attaches again.

## Measurements

`python -m benchmarks.holds`: 1,000 streams of 1,155 + 211 tokens, a token every 0.13 s, four gateways in one process without members or a ledger, and the load generator in another. They had 3 vCPUs
of a busy machine, so the pairs, which alternated, differ more than their halves.

| Pair | Gateways' CPU ms per request, without / with holds | The load generator's |
|---|---|---|
| 1 | 11.4 / 12.8 | 4.5 / 4.9 |
| 2 | 10.4 / 12.3 | 4.1 / 4.9 |
| 3, with every stream late | 16.2 / 17.1 | 10.8 / 12.9 |
| 4 | 13.0 / 12.7 | 7.2 / 4.8 |

The difference includes a hop: without holds, a quarter of these streams stay in their own gateway. When all 1,000 connections broke at once, the last was attached again after 1.44 s, and none was late.

With real processes, `bench inference --workload full --rate 7 --duration-s 20 --resume` ran on 9 `tiny` members and 3 gateways, on the same 3 vCPUs. All answers were checked, and none was wrong or failed.

| Fault | Interrupted and resumed | Of those, late |
|---|---|---|
| A gateway without partitions is killed | 11 of 11 | 0 |
| It is paused | 18 of 18 | 8 |
| A gateway with a partition is killed | 14 of 14 | 1 |

A pause takes 3 s to detect, which is more than a young stream's slack.

Six kinds of request ran in a loop through the proxy, with both SDKs, while one of three gateways was killed and restarted 14 times, about 7 s apart. Of 93 answers, 92 equalled those of a quiet run, and one lost its hold
when a scheduler was killed, two faults after another had been.

The OpenAI SDK also streamed one request at a time from 4 `tiny` members, in turn through each of two gateways and the proxy, which used 78 MiB.

| Tokens | Runs | Median ms at the gateways | Through the proxy | The proxy's CPU ms |
|---|---|---|---|---|
| 24 + 4 | 60 | 26.0, 27.7 | 30.7 | 4.7 |
| 4,000 + 1,500 | 3 | 9,157, 9,059 | 8,923 | 633 |

## What remains

[The loss of a site](site-loss.md) shortened the detection, and separated the halves of continuations too. It lists what still ends a stream. [One owner per choice](ownership.md) has since replaced several of the rules above.
