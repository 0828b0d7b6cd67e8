"""The partition of blocks among the replicas: which should hold a block, and which do."""

from collections.abc import Iterable, Set

from blake3 import blake3

from shardex.registry.machines import Machine, Machines, map_machines, rate_spread
from shardex.registry.registry import Registry
from shardex.trust.identity import Role

REPLICAS_PER_BLOCK = 2
MAX_UNSCALED_REPLICA_COUNT = 8


def rank_replicas(manifest_id: str, block_index: int, replica_ids: Iterable[str]) -> list[str]:
    """Return `replica_ids`, preferred one first, by rendezvous hashing."""

    def compute_weight(replica_id: str) -> bytes:
        return blake3(f"{manifest_id}:{block_index}:{replica_id}".encode()).digest()

    return sorted(replica_ids, key=compute_weight)


def select_replicas(
    manifest_id: str, block_index: int, replica_ids: Iterable[str], machines: Machines | None = None
) -> list[str]:
    """Return the preferred one of `replica_ids`, and the next that is at another site, or else on another machine."""
    ranked_ids = rank_replicas(manifest_id, block_index, replica_ids)
    pairs = ([ranked_ids[0], replica_id] for replica_id in ranked_ids[1:])
    best_spread = rate_spread(ranked_ids, machines or {}, REPLICAS_PER_BLOCK)
    best_pair, spread = ranked_ids, (-1, -1)
    for pair in pairs:
        if (pair_spread := rate_spread(pair, machines or {})) > spread:
            best_pair, spread = pair, pair_spread
        if spread == best_spread:
            break
    return best_pair


def map_replica_machines(registry: Registry) -> dict[str, Machine]:
    return map_machines(registry.list_services(Role.REPLICA))


def scale_interval_s(registry: Registry, interval_s: float) -> float:
    """Return the interval of a task whose cost grows with the replicas, such that its share of a core does not."""
    return interval_s * max(1.0, len(registry.list_services(Role.REPLICA)) / MAX_UNSCALED_REPLICA_COUNT)


def has_declined(registry: Registry, replica_id: str, manifest_id: str, block_index: int) -> bool:
    """Return whether a replica has declined a block for lack of disk space."""
    row = registry.declined_blocks.rows.get(replica_id)
    return row is not None and (manifest_id, block_index) in row.blocks


def has_file(registry: Registry, replica_id: str, manifest_id: str, path: str) -> bool:
    row = registry.holdings.rows.get(replica_id)
    return row is not None and row.has_file(manifest_id, path)


def list_holders(registry: Registry, manifest_id: str, block_index: int, lost_ids: Set[str] = frozenset()) -> list[str]:
    """Return the IDs of the replicas that hold a block, preferred one first. If none does, of those that fetch it.

    If all are in `lost_ids`, a substitute follows them, which fetches the block from the members at its first check.
    """
    holder_ids = _list_stored_holders(registry, manifest_id, block_index)
    if not (holder_ids and lost_ids >= set(holder_ids)):
        return holder_ids
    other_ids = {service.address.node_id for service in registry.list_services(Role.REPLICA)}.difference(lost_ids)
    candidate_ids = (each for each in other_ids if not has_declined(registry, each, manifest_id, block_index))
    return holder_ids + rank_replicas(manifest_id, block_index, candidate_ids)[:1]


def _list_stored_holders(registry: Registry, manifest_id: str, block_index: int) -> list[str]:
    machines = map_replica_machines(registry)
    if manifest := registry.get_manifest(manifest_id):
        path = manifest.content.blocks[block_index].file.path
        if holder_ids := [each for each in machines if has_file(registry, each, manifest_id, path)]:
            return rank_replicas(manifest_id, block_index, holder_ids)
    candidate_ids = [each for each in machines if not has_declined(registry, each, manifest_id, block_index)]
    return select_replicas(manifest_id, block_index, candidate_ids, machines)
