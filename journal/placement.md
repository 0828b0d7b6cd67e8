# Placement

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
