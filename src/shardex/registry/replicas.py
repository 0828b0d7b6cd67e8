"""The partition of blocks among the replicas."""

from collections.abc import Iterable

from blake3 import blake3

from shardex.registry.registry import Registry
from shardex.trust.identity import Role

REPLICAS_PER_BLOCK = 2


def select_replicas(manifest_id: str, block_index: int, replica_ids: Iterable[str]) -> list[str]:
    """Return two of `replica_ids`, preferred one first, by rendezvous hashing."""

    def compute_weight(replica_id: str) -> bytes:
        return blake3(f"{manifest_id}:{block_index}:{replica_id}".encode()).digest()

    return sorted(replica_ids, key=compute_weight)[:REPLICAS_PER_BLOCK]


def list_candidates(registry: Registry, manifest_id: str, block_index: int) -> list[str]:
    """Return the IDs of the replicas that have not declined a block for lack of disk space."""
    replica_ids = (service.address.node_id for service in registry.list_services(Role.REPLICA))
    rows = registry.declined_blocks.rows
    return [each for each in replica_ids if each not in rows or (manifest_id, block_index) not in rows[each].blocks]


def list_holders(registry: Registry, manifest_id: str, block_index: int) -> list[str]:
    """Return the IDs of the replicas that hold a block, preferred one first."""
    return select_replicas(manifest_id, block_index, list_candidates(registry, manifest_id, block_index))
