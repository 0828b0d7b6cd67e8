# Pools, and fewer records

## Problem

Any gateway may schedule any account's request, so allowances are needed per pair of account and gateway. At full size a tenth of first tokens took over 1.3 s, and the wait for an allowance
was a suspect. A request without one waits for the next commit's tick, a read and a transaction, which are four to five calls to etcd's nodes, and longer in an election.

## Method

`python -m benchmarks.ledger_traffic --gateways 200 --warmup-s 75 --duration-s 21` runs the production code on a virtual clock, with 2,000 `full` requests/s, 6,000 members and Zipf accounts.
Each column is one run. A store call takes 2 to 10 ms there, so it understates conflicts. "After" includes the removal of early records, which changes the bytes and cannot change the waits.

| | 500 accounts, 88ebf64 | After | 10,000 accounts, 88ebf64 | After |
|---|---|---|---|---|
| **Requests that waited for credit** | 15.3% | **0.00%** | 43.0% | **3.3%** |
| Transactions/s | 816 | 525 | 1,283 | 592 |
| Reads/s | 873 | 542 | 1,406 | 614 |
| Conflicts/s | 0.3 | 0.0 | 0.3 | 0.0 |
| Records per request | 2.89 | 1.92 | 2.88 | 1.93 |
| Records, MB/s | 2.64 | 2.01 | 2.86 | 2.05 |
| All writes / all reads, MB/s | 3.8 / 7.6 | 2.8 / 5.6 | 4.3 / 10.3 | 3.0 / 6.5 |

On separate machines, a first token's mean wait for credit was 38 ms on an eighth before, and 0 ms afterwards, there and on 168 gateways.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Withdraw while the prompt runs, and hold the first token | It hides the wait, but the store's load stays, an election still delays tokens, and an empty account could make members work. |
| Admit after a read, and withdraw later | A transfer in between would overdraw the account. |
| Every gateway prefetches the active accounts | It needs a row per pair in every checkpoint: 2 million for 10,000 accounts, or misses for all but the busiest. |
| Send an account to few schedulers | The model and the load select the scheduler. |
| **One pool per account, with a limit per gateway** | No I/O and no row per pair. It costs a table that every gateway reads, and a handshake to close a pool. |

The limit bounds a gateway's *unsettled* draws. A limit per lifetime would have needed a counter that survives a restart, and a roster of the gateways at the pool's opening.
A gateway funds the pool, and not the settler, because a conflict on the account's keys would discard the settler's whole round. A marker key keeps racing gateways from each taking a quarter.

A draw stays in the gateway's memory until a record spends it. Logging it at once would have been simpler, but would have brought back a row for every pair with a running stream.

## What it costs

- An account's first request in 30 s still waits for a read and a transaction. That is the 3.3%. Longer-lived pools would remove it, but would delay transfers.
- An account with less than 8 requests' cost per gateway gets no pool, and its allowances now return after 30 s instead of up to 25 minutes.
- The table was 0.7 MB/s of etcd's output on 168 gateways, although only its sequences changed. Such a table is now published a quarter as often, which cut the simulated reads from 0.29 to 0.12 MB/s.

The same run read 14,000 standings per second, while the settler writes 250. Refreshing them less often among many gateways cut the simulated reads from 0.38 to 0.05 MB/s.

## Wrong guesses

- **Conflicts on busy accounts.** There were 0.3 per second. The cost was the number of reads and extra commits.
- **Allowances caused the slow first tokens.** Once they were measured by phase, 95% of the slow ones on an eighth had waited in their chain.

## Settlement

With a third fewer records, and no rows per pair, a request costs the settler about a quarter less. These runs applied 92,000 requests of 20,000 members and 10,000 accounts from an in-memory
store, on one core, alternately. The machine's load average was 45 to 70 on 32 cores; at 36, the new version took 118 us.

| CPU us per request | 88ebf64 | Now |
|---|---|---|
| Settling | 180, 207, 206 | 135, 153, 147 |
| Archiving | 35, 52, 52 | 35, 34, 38 |

**6,000 requests/s with room to spare is not shown.** On that machine, `benchmarks.settlement --members 20000 --accounts 10000 --batches 120 --lease-rate 100` settled 6,118 and 5,152/s, and also archived 4,991 and 4,262/s, on three cores
that it shared with etcd. With etcd and the driver confined to one of them, it settled 2,743/s. On the virtual clock, at 6,000/s, the settler took 1.1 cores.

Three quarters of its time is the loop over jobs, at about 6 us per job, mostly waiting for memory. Settlement is still one process. Dividing the members among processes needs a checkpoint for each, and
messages for the credit that moves between a member and an account; it was not started.
