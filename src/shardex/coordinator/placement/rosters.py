"""Publishes what gateways need of the members' rows, so that no gateway watches all of them.

- A gateway's roster is a table with a copy of the row of each member that it owns.
- `coverage` has one small row per partition, which every gateway watches.

Both are derived. The placement leader compares them with its mirrors after each change, and writes the difference. So
they lag by about one commit, and a new leader repairs whatever its predecessor left unwritten.
"""

import asyncio
import bisect
import collections
import functools
import itertools
import logging
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, NoReturn

from msgspec.structs import replace

from shardex.chain.layout import ChainLayout, JobSize
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.config import compute_job_memory_limit_bytes
from shardex.registry.records import BlockId, Capacity, CoverageRecord, MemberRecord
from shardex.registry.registry import ROSTER_PREFIX, Registry, create_roster_table
from shardex.store.interface import Selector
from shardex.store.table import Table, Transaction, refresh_tables
from shardex.tasks import wait_for_event

logger = logging.getLogger(__name__)

LEADERSHIP_POLL_INTERVAL_S = 0.25
MIN_INTERVAL_S = 0.02
MAX_CPU_SHARE = 0.1  # Of the event loop, which also grants leases.
BATCH_ROW_COUNT = 300  # A row takes up to three operations, with its table's markers.
MAX_CACHED_LENGTH_COUNT = 65_536
# Every transaction requires and rewrites it, so one that timed out cannot undo a later one.
_SEQUENCE_KEY = "roster_sequence"
_COVERAGE = ""  # Stands for `coverage` among the gateway IDs.

_Rows = collections.defaultdict[str, dict[str, Any]]  # By gateway ID or _COVERAGE, and by key.


class _Summary(NamedTuple):
    records: dict[str, MemberRecord]  # Of a partition's members, by ID.
    coverage: CoverageRecord
    standby_blocks: set[BlockId]  # Those for which standbys would complete a chain.


class RosterPublisher:
    """`get_fence` returns the conditions of the leader's writes, or None unless this coordinator is the leader."""

    def __init__(self, registry: Registry, get_fence: Callable[[], Mapping[str, int] | None]) -> None:
        self._registry = registry
        self._get_fence = get_fence
        self._stored_rows: _Rows = collections.defaultdict(dict)
        self._sequence_revision = 0
        self._loaded_for: tuple[Mapping[str, int], bytes] | None = None  # The fence and store ID of `_stored_rows`.
        self._summaries: dict[str, _Summary] = {}  # By partition ID. Each is reused until a member's row changes.
        self._cpu_s = 0.0
        self._is_changed = asyncio.Event()
        self._get_max_token_count = functools.lru_cache(MAX_CACHED_LENGTH_COUNT)(self._compute_max_token_count)
        tables = registry.members, registry.partitions, registry.convictions, registry.suspensions, registry.manifests
        for table in tables:
            table.add_listener(lambda *_: self._is_changed.set())
        for table in (registry.convictions, registry.suspensions):
            table.add_listener(lambda *_: self._summaries.clear())

    async def run(self) -> NoReturn:
        while True:
            self._cpu_s = 0.0
            if (fence := self._get_fence()) is not None:
                try:
                    await self.publish_changes(fence)
                except UnavailableError as error:
                    logger.warning("cannot publish rosters: %s", error)
            await asyncio.sleep(max(MIN_INTERVAL_S, self._cpu_s / MAX_CPU_SHARE))
            is_current = self._loaded_for is not None and self._get_fence() is not None
            await wait_for_event(self._is_changed if is_current else asyncio.Event(), LEADERSHIP_POLL_INTERVAL_S)

    async def publish_changes(self, fence: Mapping[str, int]) -> None:
        version = fence, self._registry.members.store_id
        is_loaded = version == self._loaded_for
        if is_loaded and not self._is_changed.is_set():
            return
        self._loaded_for = None  # Any failure makes the next call read the stored rows again.
        if not is_loaded:
            await self._load_stored_rows()
        self._is_changed.clear()
        started_at_s = get_monotonic_s()
        rows = self._derive_rows()
        changes = iter(list(self._iterate_changes(rows)))
        self._cpu_s = get_monotonic_s() - started_at_s
        while batch := list(itertools.islice(changes, BATCH_ROW_COUNT)):
            if not await self._commit_changes(batch, fence):
                return
        self._stored_rows, self._loaded_for = rows, version

    async def is_published(self) -> bool:
        """Return whether the leader has nothing left to write. Any holder of the registry may ask."""
        await self._load_stored_rows()
        return not any(self._iterate_changes(self._derive_rows()))

    async def _load_stored_rows(self) -> None:
        registry = self._registry
        selectors = Selector(_SEQUENCE_KEY), Selector(ROSTER_PREFIX, is_prefix=True, keys_only=True)
        entries = (await registry.store.read(*selectors)).entries
        self._sequence_revision = entry.revision if (entry := entries.pop(_SEQUENCE_KEY, None)) else 0
        tables = {each: self._open_table(each) for each in {_COVERAGE, *(key.split("/")[1] for key in entries)}}
        await refresh_tables(registry.store, [*tables.values(), registry.partitions, registry.members])
        self._stored_rows = collections.defaultdict(dict, {key: dict(table.rows) for key, table in tables.items()})

    def _open_table(self, gateway_id: str) -> Table[Any]:
        registry = self._registry
        return registry.coverage if gateway_id == _COVERAGE else create_roster_table(registry.store, gateway_id)

    def _derive_rows(self) -> _Rows:
        registry, partitions = self._registry, self._registry.partitions.rows
        rows: _Rows = collections.defaultdict(dict)
        previous_summaries, self._summaries = self._summaries, {}
        for partition_id, partition in partitions.items():
            records = {each: registry.members.rows[each] for each in registry.ownership.get_member_ids(partition_id)}
            rows[partition.scheduler_id].update(records)
            if (summary := previous_summaries.get(partition_id)) and summary.records == records:
                self._summaries[partition_id] = summary
            elif manifest := registry.get_manifest(partition.manifest_id):
                self._summaries[partition_id] = self._summarize_partition(records, manifest)
        for partition_id, (_, coverage, blocks) in self._summaries.items():
            uses_standbys = blocks and blocks <= self._collect_usable_blocks(
                rows[partitions[partition_id].scheduler_id]
            )
            rows[_COVERAGE][partition_id] = replace(coverage, uses_standbys=True) if uses_standbys else coverage
        return rows

    def _summarize_partition(self, records: dict[str, MemberRecord], manifest: VerifiedManifest) -> _Summary:
        registry = self._registry
        holder_counts, token_counts = [0] * len(manifest.content.blocks), [0] * len(manifest.content.blocks)
        for member_id, record in records.items():
            is_usable = record.is_online and member_id not in registry.convictions.rows
            if is_usable and record.block and record.block.manifest_id == manifest.manifest_id:
                index = record.block.block_index
                holder_counts[index] += record.is_admitted and member_id not in registry.suspensions.rows
                if record.is_admitted:
                    token_count = self._get_max_token_count(record.capacity, record.assigned_blocks)
                    token_counts[index] = max(token_counts[index], token_count)
        unheld_blocks = {BlockId(manifest.manifest_id, index) for index, count in enumerate(holder_counts) if not count}
        # A block whose holder was moved away stays loaded for its running streams, but should get no new ones.
        is_assigned = unheld_blocks <= {record.block for record in records.values()}
        coverage = CoverageRecord(tuple(holder_counts), tuple(token_counts))
        return _Summary(records, coverage, unheld_blocks if is_assigned else set())

    def _collect_usable_blocks(self, roster: Mapping[str, MemberRecord]) -> set[BlockId]:
        convicted_ids, suspended_ids = self._registry.convictions.rows, self._registry.suspensions.rows
        return {
            block
            for member_id, record in roster.items()
            if record.is_online and member_id not in convicted_ids and member_id not in suspended_ids
            for block in record.admitted_blocks
        }

    def _compute_max_token_count(self, capacity: Capacity, blocks: tuple[BlockId, ...]) -> int:
        """Return the most tokens of a request that the member can hold on `blocks[0]`, whose manifest is known."""
        contents = [
            (manifest.content, block.block_index)
            for block in blocks
            if (manifest := self._registry.get_manifest(block.manifest_id))
        ]
        weight_bytes = sum(compute_loaded_size_bytes(each.architecture, each.blocks[index]) for each, index in contents)
        memory_bytes = compute_job_memory_limit_bytes(
            capacity.memory_bytes, weight_bytes, capacity.max_job_memory_bytes
        )
        (content, block_index), limit = contents[0], JobSize(memory_bytes, capacity.max_spool_bytes)
        layout = ChainLayout(content)

        def is_oversized(token_count: int) -> bool:
            """The last token is no position of a job. A prompt of one token needs the most spool space."""
            return not layout.compute_job_size(block_index, token_count - 1, 1).is_within(limit)

        length = content.architecture.context_length
        return bisect.bisect_left(range(2, length), True, key=is_oversized) + 1 if is_oversized(length) else length

    def _iterate_changes(self, rows: _Rows) -> Iterator[tuple[str, str, Any]]:
        """Yield the table, key and row, or None. A scheduler gets its members before front ends count them."""
        for table_id in sorted(rows, key=lambda each: each == _COVERAGE):
            stored_rows = self._stored_rows[table_id]
            if rows[table_id] != stored_rows:
                yield from ((table_id, key, row) for key, row in rows[table_id].items() if stored_rows.get(key) != row)
        for table_id, stored_rows in self._stored_rows.items():
            yield from ((table_id, key, None) for key in stored_rows.keys() - rows[table_id].keys())

    async def _commit_changes(self, changes: list[tuple[str, str, Any]], fence: Mapping[str, int]) -> bool:
        transaction, open_table = Transaction(self._registry.store), functools.cache(self._open_table)
        transaction.conditions = {**fence, _SEQUENCE_KEY: self._sequence_revision}
        transaction.puts[_SEQUENCE_KEY] = b""
        for table_id, key, row in changes:
            if row is None:
                open_table(table_id).add_delete(transaction, key)
            else:
                open_table(table_id).add_put(transaction, key, row)
        self._sequence_revision = await transaction.commit() or 0
        return self._sequence_revision > 0
