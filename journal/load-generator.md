# The load generator: what counts as on time

## Problem

"First token within 2 s, then 200 ms per token" has two readings. The first version used cumulative deadlines: token `i`
is due `2 + 0.2 * i` s after the scheduled arrival. An overload run (4 `tiny` models on 2 cores, 600 `short` requests/s)
showed the gap: 2,308 of 2,327 completed requests were on time, while their median time per token, commit included,
was 382 ms. With 4 output tokens, the unused part of the 2 s covers almost any pace.

## Options

| Rule | Effect |
|---|---|
| Cumulative deadlines | Never penalizes an early first token, and tolerates one failover pause. Hides slow decoding of short outputs. |
| The allowance starts at the actual first token | Exposes slow decoding. A server could pass it by delaying the first token. |
| Every gap at most 200 ms | One failover fails a request of 1,000 tokens. Not built. |

The report gives the first as `on_time_share`, and the first two together as `strict_on_time_share`. Below saturation
they differed by under 0.4 points; in overload the strict share was up to a quarter lower.

## Other decisions

- **Time starts at the scheduled arrival**, so a slow client cannot hide a slow server. `send_delay_ms` shows how much
  is the client's.
- **aiohttp was the first client.** It cost 0.27 to 0.33 CPU ms per `short` request on an idle core, which seemed too
  little to replace. On saturated cores, at 3x overload, it took a fifth of the machine. The client is now a connection
  pool around httptools; journal/overload.md has the figures.
- **Answers are checked after the timed interval**, so the reference model takes no CPU from the co-op. Prompts are
  derived from the seed again and never stored.
- **A tamperer does not excuse a wrong answer.** It alters chunks and computes honestly, so its chains count as honest.
- **Traces.** Of 22 rewritten forms of a sample trace, none was misread. Whole numbers written as `3.0` or `"3"` were
  refused at first and are now accepted; the other 9 refusals name the line and the cause. A revoked model used to be
  skipped, which silently shifted every later `model_index`; with a trace, that is now an error.

## Sustained rates

Phases of 12 to 25 s hid a growing backlog of checks, so the report now has the oldest check and memory by role.
"Levelled off" compares the means of the last two quarters, because peaks follow single long prompts. The 5% limit is a
judgement: a slower leak passes, and needs `benchmarks/memory_soak.py`.

The first run was `full:7:600` at 561b706 on 10 cores (docs/performance.md). The first token took 71 ms at p50 and 668 at
p99. Both cheaters were convicted, and no honest member. 23,844 jobs had 1,972 random checks and 3,652 escalations.

| | Member | Gateway | Replica | Store | Coordinator |
|---|---|---|---|---|---|
| CPU ms per request | 772 | 69 | 71 | 24 | 13 |
| Peak PSS of one node, MiB | 200 | 151 | 294 | 140 | 69 |
| Peak PSS of all nodes, MiB | 8,723 | 496 | 532 | 405 | 136 |
