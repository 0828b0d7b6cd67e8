# Gateways watch only their own members

## Problem

[At full size](tail-at-scale.md), the store sent 41 MB/s against a target of 30. The largest counted part was the watch on members' rows, 11.7 MB/s: about a hundred rows changed per second, and three nodes sent each to 154 gateways.

A run with 1,512 members, 42 gateways and 18 replicas at 450 requests/s listed every counted reader. Its terms scale as follows.

| Reader | kB/s | Grows with | Now |
|---|---|---|---|
| The ring's heads | 568 | gateways | Unchanged; see [ledger-polls](ledger-polls.md). |
| Members' rows | 526 | gateways x changes | Rosters and coverage. |
| Standings | 417 | members, up to a budget | Unchanged. |
| Replicas' holdings, rewritten as a heartbeat | 108 | services x replicas | A separate row, which no gateway watches. Not measured again. |
| Claims | 72, and rising | moved members with a stream | [Renewed on request](claims.md#renewals-on-request). |
| All other counted readers | about 200 | | |
| Not counted, so presumably the settler and the archiver | about 4,500 | requests | Unchanged. |

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Watch two nodes, or poll | A third less, and still gateways x changes. |
| Every write of a row also writes a copy under its partition | A gateway needs a watch per partition, which changes with every takeover. Each writer must know the previous partition. |
| Copies by model | It would include the screeners. But the model that surges has most of the changes, and is on a third of the gateways. |
| Coordinators push rows to gateways | A second protocol for ordering and failover, beside the mirrors'. |
| **The placement leader derives a table per gateway, and a row per partition** | One writer compares and writes the difference, so no other write changes and nothing is migrated. It adds one commit to a takeover, and stops for the 6 s without a leader. |

A roster that lags must not make a member that has left look absent, which would witness or suspend it. So a gateway reads the member's own row before it blames it, and a check waits if the store does not answer.

In screen mode, gateways still watch every row. A sample of screeners per gateway would change the assumption of P4 that a third of all screeners may collude.

## Measurements

`python -m benchmarks.control_plane --members 600 --processes 1 --models 6 --gateways 16 --phases demand`, on 4 cores, once each:

| | Before | After |
|---|---|---|
| Members' rows, or rosters + coverage, to gateways, kB/s | 549 | 45 + 45 |
| Sent by the store, MB/s | 1.02 | 0.69 |

On the 42 gateways above, with the same seeds, 491 kB/s became about 85, and the store's total fell from 6.4 to 5.6 MB/s. That run also had the new claims.
Coverage is still gateways x changes of holders, with a twelfth of the former bytes in the benchmark and a seventh in that run.

At full size and 2,000 requests/s, in ten minutes with faults (`ffb17c7d`), the store sent **23 MB/s**. Coverage was 0.9 of that. The ledger's reads changed too.

**What failed.** `shardex up` reported a co-op as ready once the members' rows were, which was now before the gateways had them. It waits for the rosters too.

## `GET /v1/audits`

The guess was that it asked every gateway. It waited for a checkpoint that included every earlier commit, so its latency was the settler's lag. In a large co-op it now
returns the latest checkpoint's counts, in two reads. The oldest check's age comes from the heads, as before.
