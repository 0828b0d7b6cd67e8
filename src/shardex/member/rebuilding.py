"""Rebuilds the KV cache of a resumed job at a member that lacks it, from the edges that its neighbours kept.

The member commits to its predecessor's outputs, not to its own, which differ by drift. So both ends of each edge still
hold the same bytes, and the next member recomputes nothing. Checks skip those rows; see `Receipt`.
"""

import asyncio
import collections
from collections.abc import Callable

from shardex.chain.messages import FetchPrefix, Step
from shardex.errors import InvalidInputError, UnavailableError
from shardex.member.job import Job
from shardex.member.prefixes import Prefixes
from shardex.model.admissibility import is_admissible

_FETCH_TIMEOUT_S = 30.0
_MAX_PENDING_STEP_COUNT = 3  # Fetches then overlap the computation, in bounded memory.


async def rebuild_cache(job: Job, prefixes: Prefixes, schedule_jobs: Callable[[list[Job]], None]) -> None:
    """Compute positions `job.computed_count` to `cached_token_count`, or raise a ShardexError."""
    manifest, block_index, _, layout = job.loaded
    stop_position, step_token_count = job.ticket.cached_token_count, layout.prefill_step_token_count
    edge_indices = range(block_index, min(block_index + 2, layout.block_count))  # The last edge has no prefix.
    held_steps, job.pending_steps = job.pending_steps, collections.deque()
    for position in range(job.computed_count, stop_position, step_token_count):
        token_count = min(step_token_count, stop_position - position)
        parts = await asyncio.gather(*(_fetch_rows(job, index, position, token_count) for index in edge_indices))
        await _wait_for_position(job, position - (_MAX_PENDING_STEP_COUNT - 1) * step_token_count)
        if not is_admissible(manifest.content, block_index, parts[0]):
            raise InvalidInputError(f"the prefix at position={position} is outside the manifest's range")
        for edge_index, part in zip(edge_indices, parts, strict=True):
            prefixes.commit_part(job, edge_index, part)
        job.pending_steps.append(Step(job.ticket.ticket_id, position, parts[0]))
        schedule_jobs([job])
    await _wait_for_position(job, stop_position)
    job.pending_steps = held_steps


async def _fetch_rows(job: Job, edge_index: int, position: int, token_count: int) -> bytes:
    """The rows are not yet verified; see `Job.verify_prefix`."""
    request = FetchPrefix(job.ticket.prefix_ticket_id, edge_index, position, token_count)
    return await job.gateway.call(request, _FETCH_TIMEOUT_S)


async def _wait_for_position(job: Job, min_computed_count: int) -> None:
    while job.is_running and job.computed_count < min_computed_count:
        job.progress = asyncio.Event()
        await job.progress.wait()
    if not job.is_running:
        raise UnavailableError(f"the job with ticket_id={job.ticket.ticket_id.hex()} has ended")
