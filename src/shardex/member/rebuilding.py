"""Rebuilds the KV cache of a resumed job at a member that lacks it, from the edges that its neighbours kept.

The member commits to its predecessor's outputs, not to its own, which differ by drift. So both ends of each edge still
hold the same bytes, and the next member recomputes nothing. Checks skip those rows; see `Receipt`.

A direct edge comes from the neighbour itself, because gateways are what a mass failover saturates.
"""

import asyncio
import contextlib
from collections.abc import Callable

from shardex.chain.messages import FetchNeighbourPrefix, FetchPrefix, Step
from shardex.chain.ticket import SealedTicket
from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.member.job import Job
from shardex.member.prefixes import Prefixes

_FETCH_TIMEOUT_S = 30.0
_NEIGHBOUR_TIMEOUT_S = 2.0  # Without progress.
_MAX_PENDING_STEP_COUNT = 3  # Fetches then overlap the computation, in bounded memory.


async def rebuild_cache(
    job: Job, prefixes: Prefixes, schedule_jobs: Callable[[list[Job]], None], sealed: SealedTicket | None = None
) -> None:
    """Compute positions `job.computed_count` to `cached_token_count`, or raise a ShardexError.

    `sealed` is the job's ticket, which a job with a direct edge needs.
    """
    _, block_index, block, layout = job.loaded
    stop_position, step_token_count = job.ticket.cached_token_count, layout.fetch_token_count
    edge_indices = range(block_index, min(block_index + 2, layout.block_count))  # The last edge has no prefix.
    for position in range(job.computed_count, stop_position, step_token_count):
        token_count = min(step_token_count, stop_position - position)
        parts = await asyncio.gather(
            *(_fetch_rows(job, sealed, index, position, token_count) for index in edge_indices)
        )
        await _wait_for_position(job, position - (_MAX_PENDING_STEP_COUNT - 1) * step_token_count)
        if not block.is_admissible(parts[0]):
            raise InvalidInputError(f"the prefix at position={position} is outside the manifest's range")
        for edge_index, part in zip(edge_indices, parts, strict=True):
            prefixes.commit_part(job, edge_index, part)
        job.pending_steps.append(Step(job.ticket.ticket_id, position, parts[0]))
        schedule_jobs([job])
    await _wait_for_position(job, stop_position)


async def _fetch_rows(job: Job, sealed: SealedTicket | None, edge_index: int, position: int, token_count: int) -> bytes:
    """The rows are not yet verified; see `Job.verify_prefix`."""
    size_bytes = token_count * job.loaded.layout.row_sizes_bytes[edge_index]
    if sealed and not job.ticket.relayed_edges[edge_index]:
        is_input = edge_index == job.loaded.block_index
        neighbour, block_index = (job.source, edge_index - 1) if is_input else (job.destination, edge_index)
        with contextlib.suppress(ShardexError):  # If it is a replacement too, the gateway finds the edge's holder.
            fetch = FetchNeighbourPrefix(sealed, block_index, edge_index, position, token_count)
            if len(rows := await neighbour.call(fetch, _NEIGHBOUR_TIMEOUT_S, size_bytes)) == size_bytes:
                return rows
    request = FetchPrefix(job.ticket.ticket_id, edge_index, position, token_count)
    return await job.gateway.call(request, _FETCH_TIMEOUT_S, size_bytes)


async def _wait_for_position(job: Job, min_computed_count: int) -> None:
    while job.is_running and job.computed_count < min_computed_count:
        job.progress = asyncio.Event()
        await job.progress.wait()
    if not job.is_running:
        raise UnavailableError(f"the job with ticket_id={job.ticket.ticket_id.hex()} has ended")
