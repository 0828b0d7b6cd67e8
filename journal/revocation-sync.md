# How a node learns the revocations that it lacks

## Problem

6,000 nodes renew a lease every 4 s, and each grant must bring the node up to date. The store may also be restored from a
backup that lacks revocations which nodes have already seen.

## Options

These were compared on paper.

| Option | Why not |
|---|---|
| Send the whole list with each grant | Convictions are in the list. At about 140 bytes each, 1,000 of them cost 210 MB/s. |
| A sequence number or store revision | After a restore, the same number names a different revocation. The node would skip it without any error. |
| A digest of the set | Chosen. |

The digest is the XOR of the elements' hashes. A coordinator keeps its list in store order, with the digest of every
prefix, so the usual grant costs one lookup and carries nothing. An unknown digest gets the whole list, and the node
returns whatever it has beyond that. XOR is not collision-resistant against someone who chooses hundreds of elements, but
only the operator and the replicas add any, and a node that lies about its digest harms only itself.

Returning revocations means accepting them from members, so coordinators sign them with the authority's key. Ed25519 is
deterministic, so each coordinator signs as it reads, and replicas can convict without holding that key.

## Result

`python -m benchmarks.revocation`, 58,830 shards of 2,688 bytes on 161 members, everything on 3 cores:

| Run | Slowest connected member | Cut-off member | Another model's slowest request |
|---|---|---|---|
| 1 | 0.66 s | 16.9 s | 2.1 s |
| 2 | 0.36 s | 17.5 s | 4.3 s |
| 3 | 0.78 s | 18.4 s | 2.7 s |

The shard count does not matter to the refusal, because the check is per manifest. None of the other model's 628 requests
failed, but some were slow. On those 3 cores, 160 members were deleting their files and loading that model at the time; I
did not separate the two causes.
