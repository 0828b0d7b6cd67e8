# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time, so
[the manual](../README.md#documentation) decides where they differ. [bugs/](bugs) has one report per bug.

## The request path

- [The main job at full size, at 066d9f5](full-size.md)
- [Partitions on separate machines](partitions-at-scale.md)
- [The tail on separate machines](tail-at-scale.md)
- [Faults on separate machines](faults-at-scale.md)
- [Why requests are late on separate machines](late-requests.md)
- [A prototype of the data plane](data-path-prototype.md)
- [Partitions with one scheduler](partitions.md)
- [Why a change of the most popular model made streams late](leader-change.md)
- [Frames that bunch, and the time per token](frame-spacing.md)
- [Routes that outlive their chains](remnant-routes.md)
- [Headroom for a model that surges, and a gateway with part of a core](surge-headroom.md)
- [Why repaired chains refused requests](member-loss.md)
- [Chains that lose a member](chain-repair.md)
- [Restarts, slow answers and sites](restarts-and-sites.md)
- [Losing a site, and every fault with stock and resuming clients](site-loss.md)
- [Chains with lasting links](lasting-chains.md)
- [Frames in columns](frames.md)
- [Holds and resuming clients](holds.md)
- [One owner and one paid position per choice](ownership.md)
- [Health from the outcomes of requests](health-from-outcomes.md)
- [Closing and continuing the streams of a lost scheduler](closes.md)
- [One cost model for admission, pacing and failover](cost-model.md)
- [Overload where members share the gateways' cores](shared-cores.md)
- [Token messages instead of HTTP forwarding](token-messages.md)
- [CPU time outside the kernels](gateway-cpu.md)
- [Chain protocol 2](protocol-2.md), partly superseded by [frames](frames.md)
- [Review of chain protocol 2](protocol-2-review.md)
- [The chain protocol](chain-protocol.md), partly superseded by [protocol-2](protocol-2.md), partly superseded by [frames](frames.md)
- [Direct or relayed edges](direct-or-relayed.md)
- [int16 edges](int16-edges.md)
- [Speculative decoding in flight](speculation.md)
- [Reused prefixes](reused-prefixes.md)
- [Failover that recomputes one block](resumed-failover.md)
- [Penalties, masks and log probabilities](token-selection.md)
- [The CPU cost of a request](request-cost.md)
- [The cost of a short request](short-requests.md)
- [Making 750 members share 32 cores](batching.md), partly superseded by [cost-model](cost-model.md)
- [Scheduling, admission and the cost of a chat request](scheduling.md), partly superseded by [cost-model](cost-model.md)
- [One feedback limit on a gateway's admitted work](admission.md), partly superseded by [cost-model](cost-model.md)
- [Keeping the peak under a 3x overload](overload.md), partly superseded by [cost-model](cost-model.md)
- [Why a co-op on separate machines missed deadlines while its cores idled](slow-machines.md), partly superseded by [cost-model](cost-model.md)
- [Routing around busy machines](busy-machines.md)
- [Routes by measured speed](routes-by-speed.md), partly superseded by [lasting-chains](lasting-chains.md)
- [A tenth of the members paused at 80% of the peak](paused-members.md), partly superseded by [cost-model](cost-model.md)
- [Sixteen streams on one machine](shared-machine-batches.md)
- [Message priorities and flow control](message-priorities.md)
- [Memory under a steady load](memory.md)
- [Reserving in steps](reservation-steps.md)

## Audits

- [An undecided check is no pass](undecided-checks.md)
- [Which models get an int16 KV cache](kv-dtype-selection.md)
- [Deadlines for calls to members](deadlines.md)
- [A reserve of jobs for a successor](window-reserve.md)
- [Who checks, and what](audit-design.md)
- [The window, probation and the auditor's gaps](audit-window.md), partly superseded by [claims](claims.md)
- [Audits with one scheduler per member](claims.md), partly superseded by [control-plane-at-scale](control-plane-at-scale.md)
- [The CPU cost of audits](audit-cost.md)
- [The adaptive judge](adaptive-judge.md)
- [Independent searches against the judge](framing-searches.md)
- [Judging mixtures of experts](expert-routing.md)
- [gpt-oss, GLM-4.5-Air, GGUF files and the speed of experts](expert-families.md)
- [Recurrent layers: Qwen3.5 and Qwen3-Next](recurrent-layers.md)
- [Measuring P4 against cheating strategies](cheating-strategies.md), partly superseded by [protocol-2](protocol-2.md)
- [Strategies designed from the documentation alone](docs-only-strategies.md)
- [Followers that compute nothing](coalitions.md), partly superseded by [protocol-2](protocol-2.md)
- [Requests to one's own members](self-dealing.md)
- [Who pays for a false digest](digest-disputes.md), partly superseded by [protocol-2](protocol-2.md)
- [Evidence of tens of megabytes](large-evidence.md)
- [A replica's memory, cores and disk](replica-resources.md)
- [Old checks, and the members that wait for them](old-checks.md)
- [A new co-op under load refused requests](cold-start.md)

## The ledger and the store

- [The ledger as per-gateway logs and a checkpoint](ledger-logs-and-checkpoints.md), partly superseded by [ledger-format-4](ledger-format-4.md)
- [Group commit and allowances](ledger-allowances.md), partly superseded by [ledger-pools](ledger-pools.md)
- [Ledger format 2](ledger-format-2.md), partly superseded by [ledger-format-4](ledger-format-4.md)
- [Ledger format 4, and a settler that writes only what changed](ledger-format-4.md)
- [Pools, and fewer records](ledger-pools.md)
- [Each gateway reads only what it owns](ledger-polls.md)
- [Adopting the logs of a lost site](adoption-at-scale.md)
- [The control plane with 200 gateways](control-plane-at-scale.md)
- [Gateways watch only their own members](rosters.md)
- [Settlement in a child process](settler-process.md), partly superseded by [ledger-format-4](ledger-format-4.md)
- [Refunds without the archive](refunds.md)
- [Charging only for what was sent](sent-tokens.md), partly superseded by [token-messages](token-messages.md)
- [A limit on abandoned work](abandoned-work.md)
- [Transfers and spending caps](transfers-and-key-limits.md)
- [The store's cost is per call](store-cost.md)
- [Retrying an etcd transaction exactly once](store-retries.md)
- [Store nodes: never trust a disk that the peers can replace](store-start-up-guard.md)

## Models and the API

- [An int16 KV cache](int16-kv-cache.md)
- [int16 activations for prompts](int16-activations.md)
- [Compiled kernels](compiled-kernels.md)
- [The block's kernels](model-kernels.md), partly superseded by [compiled-kernels](compiled-kernels.md)
- [Injecting drift at no cost per step](model-drift-injection.md)
- [Preempted threads and bursts on the 30 GiB model](task-takeover.md)
- [Q4, a 17.5 GiB block, and real memory caps](large-blocks.md)
- [A model of real size](real-size.md)
- [Publishing: no copy, and the name last](publishing.md)
- [Prompts equal to those of transformers, at a bounded cost](prompt-fidelity.md)
- [Parsing reasoning and tool calls as they are written](reply-parsing.md)
- [The Responses and Messages APIs](agent-apis.md)
- [The HTTP layer: cost per request and behavior under overload](http-layer.md)

## Members, shards and trust

- [Placement](placement.md), partly superseded by [partitions](partitions.md)
- [Members behind home routers](home-routers.md)
- [The cache's format and how it is tested](cache-format.md)
- [The swarm's scheduler](swarm-scheduler.md)
- [Bulk transport and the cost of a byte](swarm-transport.md)
- [Thousands of members dialling at once](connection-storms.md)
- [Parameters of the swarm, placement and the store client](control-plane-and-swarm-parameters.md), partly superseded by [partitions](partitions.md)
- [How a node learns the revocations that it lacks](revocation-sync.md)
- [Rotating the authority, and HTTPS by default](rotation-and-https.md)
- [Starting hundreds of members on one machine](launching-members.md)

## Testing and measuring

- [What the fixes since de4456cf cost](cost-of-fixes.md)
- [Baseline](baseline.md)
- [The fault harness](fault-harness.md)
- [Flaky tests](flaky-tests.md)
- [The load generator: what counts as on time](load-generator.md)
- [Following the guides on separate hosts](operator-trial.md)
- [Against llama.cpp RPC and Petals](peer-comparison.md)
- [The independent promise check](promise-check.md)
- [Measurements with chain protocol 1](protocol-1-measurements.md), partly superseded by [protocol-2](protocol-2.md)
- [Testing chain protocol 2 on running co-ops](protocol-2-testing.md)
- [Limits that remain](remaining-limits.md)
- [Running 6,000 members on separate machines](scale.md), partly superseded by [faults-at-scale](faults-at-scale.md)
- [Chat lengths on separate machines](scale-protocol-2.md), partly superseded by [partitions-at-scale](partitions-at-scale.md)
