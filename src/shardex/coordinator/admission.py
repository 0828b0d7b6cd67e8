"""Admits a member to a block once a replica has accepted its answer to a seeded probe."""

import asyncio
import logging
import secrets
from collections.abc import Sequence, Set

from msgspec.structs import replace

from shardex.audit.verdict import Verdict
from shardex.chain.checks import JudgeProbe, RunProbe
from shardex.clock import get_monotonic_s
from shardex.coordinator.member_rows import MemberRowWriter
from shardex.coordinator.starting_credit import grant_starting_credit
from shardex.errors import ShardexError, UnavailableError
from shardex.registry.records import BlockId, MemberRecord
from shardex.registry.registry import Registry
from shardex.registry.replicas import list_holders
from shardex.tasks import start_task
from shardex.transport.connection import Connection
from shardex.transport.pool import ConnectionPool

logger = logging.getLogger(__name__)

PROBE_TIMEOUT_S = 120.0
MAX_CONCURRENT_JUDGEMENT_COUNT = 64
MIN_RETRY_DELAY_S = 0.2
MAX_RETRY_DELAY_S = 5.0
MISMATCH_RETRY_DELAY_S = 300.0
_POLL_INTERVAL_S = 0.5


class AdmissionService:
    """Each member has at most one probe in progress. A failed probe convicts nobody."""

    def __init__(
        self,
        registry: Registry,
        writer: MemberRowWriter,
        replicas: ConnectionPool,
        unresponsive_ids: Set[str] = frozenset(),
    ) -> None:
        self.admitted_count = 0
        self.mismatch_count = 0
        self._registry = registry
        self._writer = writer
        self._replicas = replicas
        self._unresponsive_ids = unresponsive_ids  # Of replicas.
        self._pending_blocks: dict[str, list[BlockId]] = {}
        self._next_probe_at_s: dict[tuple[str, str], float] = {}  # By member and manifest; either may be at fault.
        self._notices: dict[tuple[str, str], str] = {}  # Likewise: why the latest probe did not admit the member.
        self._judgement_slots = asyncio.Semaphore(MAX_CONCURRENT_JUDGEMENT_COUNT)

    def request_admission(self, connection: Connection, blocks: list[BlockId]) -> None:
        """Probe `blocks`, in order, in place of those that the member requested before."""
        member_id, now_s = connection.peer_id, get_monotonic_s()
        blocks = [block for block in blocks if now_s >= self._next_probe_at_s.get((member_id, block.manifest_id), 0.0)]
        if member_id in self._pending_blocks:
            self._pending_blocks[member_id][:] = blocks
        elif blocks:
            self._pending_blocks[member_id] = blocks
            start_task(self._admit_blocks(connection, blocks))

    def get_notice(self, member_id: str, blocks: Sequence[BlockId]) -> str:
        """Return why the member is not admitted to the first of `blocks` whose manifest's probe failed, if any."""
        return next(filter(None, (self._notices.get((member_id, block.manifest_id)) for block in blocks)), "")

    async def _admit_blocks(self, connection: Connection, pending_blocks: list[BlockId]) -> None:
        member_id = connection.peer_id
        admitted_blocks: set[BlockId] = set()
        delay_s = MIN_RETRY_DELAY_S
        try:
            while not connection.is_closed:
                block = next((block for block in pending_blocks if block not in admitted_blocks), None)
                if block is None:
                    return
                try:
                    if not await self._admit_block(connection, block):
                        return
                    admitted_blocks.add(block)
                except ShardexError as error:
                    self._notices[member_id, block.manifest_id] = f"the admission probe is being retried: {error}"
                    await asyncio.sleep(delay_s)
                    delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
        finally:
            del self._pending_blocks[member_id]

    async def _admit_block(self, connection: Connection, block: BlockId) -> bool:
        member_id = connection.peer_id
        seed = secrets.randbits(63)
        output = await connection.call(RunProbe(block.manifest_id, block.block_index, seed), PROBE_TIMEOUT_S)
        async with self._judgement_slots:
            verdict = await self._judge_probe(JudgeProbe(block.manifest_id, block.block_index, seed, output))
        if verdict.is_mismatch:
            logger.warning("member %s failed the probe of %s: %s", member_id, block, verdict.reason)
            self.mismatch_count += 1
            notice = f"the admission probe failed ({verdict.reason}); run `shardex selftest`"
            self._notices[member_id, block.manifest_id] = notice
            self._next_probe_at_s[member_id, block.manifest_id] = get_monotonic_s() + MISMATCH_RETRY_DELAY_S
            return False
        await grant_starting_credit(self._registry, member_id)  # First, so that a crash repeats it with the probe.
        await self._writer.submit_update(member_id, "admission", lambda row: _add_admitted_block(row, block)).wait()
        self.admitted_count += 1
        self._notices.pop((member_id, block.manifest_id), None)
        return True

    async def _judge_probe(self, request: JudgeProbe) -> Verdict:
        error = UnavailableError("no replica of the block is reachable")
        holder_ids = list_holders(self._registry, request.manifest_id, request.block_index, self._unresponsive_ids)
        for replica_id in holder_ids:
            connection = self._replicas.connections.get(replica_id)
            if connection is None or self._is_avoided(replica_id, holder_ids):
                continue
            call = asyncio.create_task(connection.call(request, PROBE_TIMEOUT_S))
            try:
                # The timeout allows for loading a block, so it cannot detect a paused replica.
                while not self._is_avoided(replica_id, holder_ids) or call.done():
                    if (await asyncio.wait([call], timeout=_POLL_INTERVAL_S))[0]:
                        return call.result()
            except UnavailableError as call_error:
                error = call_error
            finally:
                call.cancel()
        raise error

    def _is_avoided(self, replica_id: str, holder_ids: list[str]) -> bool:
        """If no holder answers, they may only be slow, or this coordinator may have been paused."""
        return replica_id in self._unresponsive_ids and not self._unresponsive_ids >= set(holder_ids)


def _add_admitted_block(record: MemberRecord | None, block: BlockId) -> MemberRecord | None:
    if record is None or block not in record.assigned_blocks or block in record.admitted_blocks:
        return None
    return replace(record, admitted_blocks=(*record.admitted_blocks, block))
