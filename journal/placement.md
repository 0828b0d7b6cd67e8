# Placement

**Partly superseded** by [partitions](partitions.md), which replaced cells.

## Problem

Members should follow demand, but a move costs a download, and members and coordinators disappear briefly all the time.

## Design

I first sketched two steps: divide the members among cells, then the models within each cell. Whenever a cell's size
crossed a threshold, a model would have changed cell and been unavailable meanwhile. The planner instead has one list of
(cell, block) slots. A member's cell is that of its slot, and a model leaves a cell only if it is hosted in another.

Presence is not written to the store as it changes. The leader asks each coordinator which members have renewed a lease,
which also detects a paused member whose connection stays open. A lost member keeps its assignment and only stops being
counted, so its return needs no write and no download.

## What went wrong

- **An idle model kept the spare members.** To keep a few requests from moving anybody, I added 100 tokens/s to every
  model's demand. Multiplied by the block's size, that gave an idle SmolLM2 all 12 spare members while two stand-ins served
  70 requests/s on two holders each. The base load is now the same for every block.
- **Two holders were too few.** With 750 members and 240 blocks, demand stripped the cold models to two holders. Losing a
  tenth of the members then takes both holders of about 2.4 blocks, and in one run 14% of requests were refused after a
  shift in popularity. A third holder now comes before demand wherever there are three members per block.
- **A block whose holders were all offline waited 60 s** unless another had a surplus, because the rule that takes second
  holders looked only for blocks with no assignment. A unit test found it.

## Cost

Simulated with 6,000 members, 40 models and screeners, before the third holder was added:

| Cells | Median round | Slowest round | Moves after demand changes from even to Zipf | In the next 120 s |
|---|---|---|---|---|
| 8 | 52 to 72 ms | 337 ms | 1,200 | 2 |
| 24 | 47 to 103 ms | 466 ms | 1,094 | 0 |

A round blocks the loop that grants leases, so rounds are spaced to take about 5% of the time, and at most 2 s apart.
At 60,000 members, planning would need its own process.

## Following a surge

With 750 members and 240 blocks, third holders took all but 30 members, and at most 8 moved every 5 s. `dc16a49` changes this.

| Choice | Reason |
|---|---|
| Two admitted standbys or screeners replace a third holder. A moved member keeps its former block if it has no other extra one. | Up to 270 members can follow demand, and each block still has five loaders. |
| At most 4% of members load a block at once, instead of 1% moving per 5 s. | The rate follows the real download and admission times. |
| Demand rises within 1 s and falls within 20 s, each plus the block's download time. | A stand-in follows a 30 s leader; a 4 GiB block ignores it. |
| The base load is a fifth of a core. | The freed members move only to busy holders. |

In a simulation of the planner alone, the leader of `full` at 250/s had 3 to 6 holders before, and 9 to 14 within 10 s afterwards.
My first version kept the *receiver's* required holder count at the donor, and reached only 6 to 9. A unit test then found that a
block lost its standbys while its new holders were still loading. With 6,000 members at 2,000/s, a simulated round took 177 ms
instead of 47, with 1,457 moves in a minute instead of 251.

`python benchmarks/inference.py short:1750:80:surge` on the 32-core co-op of docs/performance.md, alternating. 1,750/s is 70% of
the 2,500/s measured at `7ead16b`. The four choices were not timed separately.

| | `7bf0443` | With this change alone |
|---|---|---|
| The surging model's worst 10 s | 93, 100, 98% | 100, 100, 100% |
| Other models during the surge | 98.8, 100, 100% | 100, 100, 100% |
| The whole run, with the 40 s before the surge | 95.2, 99.9, 98.4% | 99.1, 96.5, 98.8% |
| CPU ms per request | 11.7, 11.1, 10.9 | 9.9, 9.9, 9.8 |

Not built: weighting members by measured speed. Placement still counts the cores that a member states, up to four.
