# Group commit and allowances

**Partly superseded** by [ledger-pools](ledger-pools.md).

The commit interval now depends on the number of gateways; see [ledger-format-4.md](ledger-format-4.md). Many gateways share [pools](ledger-pools.md).

All runs: `python -m benchmarks.ledger --store etcd`, 6,000 members, three etcd nodes and every client on 2 cores that
other work also used. Latencies are therefore high and noisy; the CPU figures are steadier.

## Group commit

A commit costs etcd about the same whatever its size. A fixed 50 ms interval would add 25 ms to each request of a lone
client and cap it at 20 requests/s. A delay that grows with the previous batch's size never engages at 60 requests/s per
gateway. The writer already knows how many requests are running, from their reservations, so it waits only if one of
them could join the batch.

6,000 receipts/s on 8 gateways, 15 s, alternating runs:

| Interval | Batches/s per gateway | etcd CPU, us per receipt | Writers and load generator, us | Commit p50, ms |
|---|---|---|---|---|
| 0 (`--group-commit-interval-s 0`) | 54, 33, 44 | 181, 151, 180 | 86, 74, 84 | 23, 45, 31 |
| 50 ms | 15, 16, 12 | 97, 95, 109 | 56, 57, 66 | 48, 42, 68 |

It saves about 0.6 ms of CPU per request of six jobs. It delays the end of a response, and the first token only for an
account that has no allowance at that gateway.

## Withdrawals

The first version had one compare-and-swap key per account, and put all of a gateway's withdrawals into its next batch.
I expected conflicts to be rare because a withdrawal lasts for thousands of requests. That is wrong at start-up and for
accounts of middling popularity: one gateway wins per round trip, and one conflict fails every withdrawal in the batch.
At 25,000 receipts/s, with 32 gateways on one account and with 8 gateways on 2,000 Zipf accounts, reservations hit their
8 s timeout. (The machine was heavily loaded in those two runs, and a bug in the benchmark had stopped the settler.)

| Option | Verdict |
|---|---|
| One transaction per account | Multiplies commits; a hot account still serializes. Not built. |
| Write one's own counter, then read all counters to verify | A third round trip, and racing gateways must all back off. Not built. |
| 16 lanes per account, each limited to its share of the deposits | Chosen. Safe against stale reads because deposits only grow. |

With lanes both runs completed. On 2,000 accounts at 12,500 receipts/s, 4 of 2,352 withdrawing batches conflicted. One
other run of that configuration still had reservation timeouts. Conflicts were not counted in it and it did not recur;
the likely cause is other work on the same two cores.

## Returning allowances

An allowance that another gateway holds must come back, or an account could not spend its whole balance. The first
version returned it after 2 s without use. Then an interactive user paid two store round trips before almost every first
token, and two gateways that each held part of the last request's cost waited for each other until the timeout. Now a
gateway that lacks credit names the account in its head, which the others poll anyway, and the idle timeout is 30 s.
The gain was not measured by itself.
