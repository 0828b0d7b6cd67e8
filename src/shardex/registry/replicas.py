"""The partition of blocks among the replicas."""

from collections.abc import Iterable

from blake3 import blake3

REPLICAS_PER_BLOCK = 2


def select_replicas(manifest_id: str, block_index: int, replica_ids: Iterable[str]) -> list[str]:
    """Return the IDs of the two replicas that hold a block, preferred one first, by rendezvous hashing."""

    def compute_weight(replica_id: str) -> bytes:
        return blake3(f"{manifest_id}:{block_index}:{replica_id}".encode()).digest()

    return sorted(replica_ids, key=compute_weight)[:REPLICAS_PER_BLOCK]
