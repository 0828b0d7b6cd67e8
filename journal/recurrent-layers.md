# Recurrent layers: Qwen3.5 and Qwen3-Next

Three of four layers of these families keep a state of 2 MiB instead of keys and values. Rollbacks, failovers and reused prefixes all
cut a cache at some position, which a state does not allow. No trained checkpoint was available, so everything here ran on generated weights.

## Returning to an earlier position

Sizes are per layer of Qwen3.5-35B-A3B, whose attention layers take 2 KiB per position.

| Option | Verdict |
|---|---|
| A snapshot per page, or a log of the recurrence's inputs | Any position works, but for 24 to 32 KiB each. A context of 32,768 would take over 22 GiB in 30 layers. |
| Sparse snapshots, and recomputing the rest from the block's input | The recomputation may flip a near tie that the member has committed to, and the scheduler would not know its time. |
| One state that is updated in place, and a copy that lags by 32 positions | It runs the recurrence twice. A failover also shares a cache whose last pass may still be running, and would copy a state that is half written. |
| Snapshots that thin out with their age | The memory is logarithmic, but the scheduler would have to know which ones each member has. |
| **A state per chunk of 32 positions, a log of the chunk, and a snapshot every 512** | Chosen: 4.2 KiB per position, and 11.6 MiB per job. |

A position reads its chunk's state and the log so far, and appends to the log. Only the chunk's last position writes a state, into a new page. So nothing that
a committed position needs is ever overwritten, as with keys and values: `truncate` only lowers a count, and `share_prefix` copies one log and needs no lock. A decode step
reads 2 MiB instead of reading and writing it, and all three of its products use the existing tile kernel. Within a long pass, the chunks that nobody
can return to borrow the pages of a later one.

The chunk is as long as `MAX_UNCOMMITTED_COUNT`, so two chunks cover every rollback and failover. `member/` did not change: it already rebuilds
whatever a shared prefix lacks. The scheduler rounds a prefix down to a snapshot, which recomputes 256 positions per turn on average. With snapshots every 256
positions, that would halve, and the memory per position would nearly double.

With 4 layers of that model's heads and a dense MLP of 2,048 in bfloat16, on one busy Zen 4 core, a prompt position took 3.61 ms, and 3.17 with the three recurrences
removed. A decode step took 25.4 ms either way. That is one run.

The manifests and job sizes of the ten earlier families, plain and in Q4, were byte for byte the same before and after.
