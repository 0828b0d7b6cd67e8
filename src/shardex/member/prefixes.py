"""The KV caches of ended jobs, kept so that a later turn or a resumed job can extend them.

A job that extends a prefix copies the prefix's edges into its own evidence and commits to them again. Its receipt is
therefore that of a job that computed every position, and a check judges the whole prefix.
"""

import collections
import dataclasses
from collections.abc import Iterable

from shardex.chain.spool import Spool
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError
from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.model.execution.block import KvCache

# A byte is kept in proportion to the work that it saves; see journal/memory.md.
RETAINED_BYTE_SECONDS_PER_MULTIPLICATION = 1.0
MIN_RETENTION_S, MAX_RETENTION_S = 120.0, 1800.0
FAILED_JOB_RETENTION_S = 45.0  # Of a cache that serves no later turn. Its stream waits for at most this long.


@dataclasses.dataclass(slots=True)
class _Prefix:
    cache: KvCache
    loaded: LoadedBlock
    prompt_token_count: int
    token_count: int
    size_bytes: int
    expires_at_s: float
    is_released: bool = False  # Its gateway no longer needs the edges.


class Prefixes:
    def __init__(self, spool: Spool, behavior: Behavior) -> None:
        self.size_bytes = 0  # Pages that several turns share count once for each.
        self._spool = spool
        self._behavior = behavior
        self._prefixes = collections.OrderedDict[bytes, _Prefix]()  # By ticket ID, least recently used first.

    def end_job(self, job: Job, cache: KvCache) -> None:
        """Keep an ended job's `cache` if a later job may extend it, in place of the cache that it extended."""
        ticket, loaded = job.ticket, job.loaded
        has_output = job.computed_count >= ticket.prompt_token_count
        if previous := self._prefixes.get(ticket.prefix_ticket_id):
            self._resize_prefix(previous, previous.token_count)
            may_be_repeated = ticket.is_resumed and job.computed_count <= ticket.prompt_token_count
            is_replaced = ticket.cached_token_count > previous.prompt_token_count or not ticket.is_retained
            if has_output and is_replaced and not may_be_repeated:
                self._evict_prefix(ticket.prefix_ticket_id)
        if has_output and (ticket.is_retained or job.may_be_resumed):
            retention_s = _compute_retention_s(loaded) if ticket.is_retained else FAILED_JOB_RETENTION_S
            prefix = _Prefix(
                cache, loaded, ticket.prompt_token_count, job.received_count, 0, get_monotonic_s() + retention_s
            )
            self._prefixes[ticket.ticket_id] = prefix
            self._resize_prefix(prefix, prefix.token_count)

    def share_memory(self, job: Job) -> None:
        """Count the pages of a resumed job's prefix once. Otherwise it would evict those of streams that still wait."""
        if job.ticket.is_resumed and (prefix := self._prefixes.get(job.ticket.prefix_ticket_id)):
            self._resize_prefix(prefix, 1)  # The job has copied the last page.

    def get_cache(self, job: Job) -> KvCache | None:
        """Return the cache that `job` extends. That of a resumed job may lack some of the cached positions."""
        prefix = self._prefixes.get(job.ticket.prefix_ticket_id)
        min_token_count = 0 if job.ticket.is_resumed else job.ticket.cached_token_count
        if prefix and prefix.loaded is job.loaded and prefix.cache.token_count >= min_token_count:
            self._prefixes.move_to_end(job.ticket.prefix_ticket_id)
            return prefix.cache
        return None

    async def copy_edges(self, job: Job) -> None:
        """Add the positions in its cache to a running job's evidence and digests, or raise a ShardexError."""
        ticket, (_, block_index, _, layout) = job.ticket, job.loaded
        for edge_index in range(block_index, min(block_index + 2, layout.block_count)):  # The last edge has no prefix.
            row_bytes = layout.row_sizes_bytes[edge_index]
            size_bytes = job.computed_count * row_bytes
            async for part in self._spool.iterate_parts(ticket.prefix_ticket_id, edge_index, size_bytes, row_bytes):
                if not job.is_running:
                    raise NotFoundError(f"the job with ticket_id={ticket.ticket_id.hex()} has ended")
                self.commit_part(job, edge_index, part)

    def commit_part(self, job: Job, edge_index: int, part: bytes) -> None:
        """Add the next rows of the cached positions to a job's evidence and digests."""
        committed_part = self._behavior.alter_prefix(job, edge_index, part)
        self._spool.append_parts([(job.ticket.ticket_id, edge_index, committed_part)])
        job.commit_prefix(edge_index, part, committed_part)

    def release_ticket(self, ticket_id: bytes) -> None:
        """Discard a ticket's edges, or else when its prefix is evicted."""
        if prefix := self._prefixes.get(ticket_id):
            prefix.is_released = True
        else:
            self._spool.release_ticket(ticket_id)

    def expire_tickets(self, max_age_s: float, retained_ids: Iterable[bytes]) -> list[bytes]:
        """Release and return the tickets that ended over `max_age_s` ago. The spool keeps `retained_ids`."""
        self._spool.retained_ids = frozenset(retained_ids)
        ticket_ids = self._spool.list_expired_ids(max_age_s)
        for ticket_id in ticket_ids:
            self.release_ticket(ticket_id)
        return ticket_ids

    def make_room(self, max_size_bytes: int, spool_size_bytes: int, kept_ticket_id: bytes = b"") -> None:
        """Evict until the caches take at most `max_size_bytes` and the spool can reserve `spool_size_bytes`."""
        for ticket_id in list(self._prefixes):
            if self.size_bytes <= max_size_bytes and self._spool.has_room(spool_size_bytes):
                return
            if ticket_id != kept_ticket_id:
                self._evict_prefix(ticket_id)

    def discard_unusable(self, blocks: list[LoadedBlock]) -> None:
        """Evict the prefixes that have expired, or whose block is not among `blocks`."""
        now_s = get_monotonic_s()
        for ticket_id, prefix in list(self._prefixes.items()):
            if prefix.expires_at_s < now_s or not any(prefix.loaded is loaded for loaded in blocks):
                self._evict_prefix(ticket_id)

    def _resize_prefix(self, prefix: _Prefix, token_count: int) -> None:
        size_bytes = prefix.loaded.layout.compute_job_memory_bytes(prefix.loaded.block_index, token_count, 0)
        self.size_bytes += size_bytes - prefix.size_bytes
        prefix.size_bytes = size_bytes

    def _evict_prefix(self, ticket_id: bytes) -> None:
        prefix = self._prefixes.pop(ticket_id)
        self.size_bytes -= prefix.size_bytes
        if prefix.is_released:
            self._spool.release_ticket(ticket_id)


def _compute_retention_s(loaded: LoadedBlock) -> float:
    _, block_index, _, layout = loaded
    byte_seconds = RETAINED_BYTE_SECONDS_PER_MULTIPLICATION * layout.parameter_counts[block_index]
    return min(MAX_RETENTION_S, max(MIN_RETENTION_S, byte_seconds / layout.position_sizes_bytes[block_index]))
