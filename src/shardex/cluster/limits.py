"""Divides one machine's memory and cores among the nodes of a local co-op."""

import os
from collections.abc import Mapping, Sequence
from typing import Any

from shardex.chain.layout import ChainLayout
from shardex.manifest.schema import Manifest
from shardex.model.checkpoints.packing import MIN_BLOCK_COUNT
from shardex.model.kernels.launch import count_useful_threads
from shardex.node.config import ENVIRONMENT_PREFIX
from shardex.node.resources import measure_core_count, measure_memory_bytes
from shardex.trust.identity import Role

# The remainder is for the members' interpreters, the coordinators, the store and other programs.
MEMORY_SHARES = {Role.MEMBER: 1 / 2, Role.REPLICA: 1 / 4, Role.GATEWAY: 1 / 8}
# Gateways batch jobs on few of a block's members, so members are never all full at once.
MIN_JOB_MEMORY_BYTES = 256 << 20
MAX_CACHED_MODEL_SIZE_BYTES = 128 << 20  # A larger model does not stay in the processor's caches.


def compute_service_limits(role: Role, node_count: int) -> dict[str, Any]:
    """Return the configuration keys of each of `node_count` services of `role`."""
    if role not in MEMORY_SHARES:
        return {}
    return {
        "max_memory_bytes": int(MEMORY_SHARES[role] * measure_memory_bytes() / node_count),
        "max_cores": max(1, measure_core_count() // node_count),
    }


def compute_check_limits(node_settings: Mapping[str, Any]) -> dict[str, Any]:
    """The nodes rarely use their shares at once, so one check may exceed a replica's, unless the user set a limit."""
    default_bytes = os.environ.get(f"{ENVIRONMENT_PREFIX}MAX_MEMORY_BYTES", measure_memory_bytes() * 3 // 4)
    return {"max_check_memory_bytes": node_settings.get("max_memory_bytes", default_bytes)}


def compute_member_limits(
    member_count: int, manifests: Sequence[Manifest], max_cores: int | None = None
) -> dict[str, Any]:
    """Jobs divide what the weights leave of the members' share, but one job of a whole context always fits."""
    block_sizes_bytes = [block.file.size_bytes for manifest in manifests for block in manifest.blocks] or [0]
    share_bytes = int(MEMORY_SHARES[Role.MEMBER] * measure_memory_bytes() / max(1, member_count))
    free_bytes = share_bytes - sum(block_sizes_bytes) // len(block_sizes_bytes)
    job_memory_bytes = max(free_bytes, MIN_JOB_MEMORY_BYTES, *map(_compute_largest_job_bytes, manifests))
    chain_count = max(1, member_count // MIN_BLOCK_COUNT)  # One stream keeps one member of a chain busy at a time.
    chain_core_count = max(1, measure_core_count() // chain_count)
    max_cores = max_cores or chain_core_count
    return {
        "max_job_memory_bytes": job_memory_bytes,
        "max_cores": max_cores,
        "lockstep_batches": {_is_lockstep_faster(each, max_cores, chain_core_count) for each in manifests} == {True},
    }


def _is_lockstep_faster(manifest: Manifest, max_cores: int, chain_core_count: int) -> bool:
    """Return whether reading the weights limits small batches, and one pass can use most of its chain's cores."""
    thread_count = min(max_cores, count_useful_threads(manifest.architecture.hidden_size))
    is_large = sum(block.file.size_bytes for block in manifest.blocks) > MAX_CACHED_MODEL_SIZE_BYTES
    return is_large and not manifest.contract.quantization and 2 * thread_count > chain_core_count


def _compute_largest_job_bytes(manifest: Manifest) -> int:
    layout, length = ChainLayout(manifest), manifest.architecture.context_length
    overhead_bytes = 1 << 20
    return overhead_bytes + max(
        layout.compute_job_memory_bytes(index, length, length) for index in range(layout.block_count)
    )
