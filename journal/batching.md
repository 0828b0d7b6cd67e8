# Making 750 members share 32 cores

All figures: 32 vCPUs, etcd, 40 `tiny` models, 750 members, 8 cheaters, `short`, 8 gateways unless stated.

## The problem

The baseline spent 17 to 21 CPU ms per request in members, where the bare data path with 120 processes takes 6.9. A
request is 24 steps, so a step cost over 700 µs; with warm caches it costs 70. Profiles were flat. The cost was the
wake-up: each process finds the interpreter, NumPy and 0.8 MB of weights evicted from every cache. Least-loaded routing
made it as bad as possible, because it gave each step to the member that had been idle longest.

A batch of 8 steps costs about 1.5 cold single steps. So the lever was the number of wake-ups, not the code in them.

## What was tried

One 12 s run each at 2,000 requests/s offered, except where noted. The host's other tenants moved results by 20% and
more between identical runs, so differences under that are not evidence.

| Change | Member CPU ms | On time/s | Kept |
|---|---|---|---|
| Baseline (with the machine's default AVX2 kernels) | 17.1 | 745 | |
| Faster kernels, forked members, ring routes at a random fraction | 13.7 | 853 | the first two |
| + all gateways use the same fraction (turns of 0.5 s, 64 jobs) | 12.4 | 1,152 | yes |
| + `SCHED_BATCH`, alone | 11.6 | 1,621 | yes |
| + first member waits 20 ms on a timer, alone | 10.3 | 1,606 | no |
| + huge pages for the heap, alone | 12.3 | 945 | no; it doubled memory |
| Blocking wait of 32 ms, batched releases, fewer pings, AVX-512 kernels | 8.5 | 1,944 | yes |
| + turns of 2 s and 192 jobs per holder | 7.8 | 1,997 | yes |
| + wait of 64 ms | 7.0 | 1,995 | 60 ms |
| + aligned checks, one read per registry poll, 12 gateways | 6.4 | 2,000 | yes |
| + wait of 100 ms, turns of 4 s | 6.7 | 1,948 | no |

Several rows bundle changes whose separate gains were not measured. Three alternating runs of the result against the
baseline are in docs/performance.md.

## Wrong guesses

- **Packing alone would be enough.** It gave 10%. A model at rank 20 has 23 requests/s of 12 ms each, so its requests
  rarely overlap wherever they go. They have to be held back.
- **A timer is the way to wait.** The first member then still wakes for each arriving step. `time.sleep` leaves the steps
  in the sockets.
- **The wait should grow with the gateway's running requests.** On paper that holds 16 streams of one model to 56 ms per
  token, and they batch by themselves anyway. The wait follows the number of active models instead, which is what
  spreads load over cold processes.
- **Members should run at a lower priority.** Runs at niceness 10, 5 and 0 showed no gain. Removed.
- **The slow first tokens were all the co-op's.** One load generator process per 1,500 requests/s was itself saturated and
  sent requests up to 770 ms late. It is now one per 700.
- **Bigger batches are always better.** For large blocks one batch travels down the chain and idles all other members; see
  journal/peer-comparison.md.

## Admission control

The first version started at a limit of 4,096 and looked only at step latency, against a base taken from its own first
samples. Under sudden overload the base was already inflated and the delay was in the gateway's event loop, where no step
measures it: on 6 cores the limit rose to 3,500 and 91% of completed requests were late. It now starts at 192, follows the running
count, and counts event loop delay as congestion. At 3x overload, on-time throughput went from about 150/s to about 2,050/s.

## What is left

At saturation a batch holds about 8 steps, and a request costs 10.7 to 11.9 ms: members 6.3 to 7.1, gateway 2.9, replica
0.7, store 0.6, coordinator 0.2. The largest single item is Ed25519, 0.9 ms for 6 signatures and their verification.

- One signature over many receipts gains nothing here: a batch ends about two jobs, for different gateways.
- A keyed hash per receipt, signed only when drawn, would save most of the 0.9 ms, but nobody else could then verify the
  ledger's receipts. Not built.
- Sending each token from the last member straight to the first would save an estimated 0.3 ms. Not built.
