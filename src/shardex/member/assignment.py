"""Keeps the member's loaded blocks equal to its assignment."""

import asyncio
import logging
import random
from typing import NoReturn

from msgspec.structs import replace

from shardex.errors import OverloadedError, ShardexError, UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.member.worker import Worker
from shardex.node.loading import get_block_file, load_block
from shardex.node.messages import (
    AnnounceMember,
    Assignment,
    AssignmentChanged,
    MemberFaults,
    ReportMember,
    SchedulerAssignment,
    SchedulerChanged,
)
from shardex.node.runtime import Node
from shardex.registry.records import BlockId, Capacity
from shardex.swarm.progress import Progress
from shardex.tasks import start_task, wait_for_event
from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

# Changes are pushed; these polls cover a lost push or a coordinator that failed during admission.
REPORT_INTERVAL_S = 30.0
UNADMITTED_REPORT_INTERVAL_S = 5.0
FAULT_POLL_INTERVAL_S = 1.0
EVICTION_INTERVAL_S = 5.0
ROUTE_TIMEOUT_S = 5.0
RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 60.0


class AssignmentFollower:
    def __init__(self, node: Node, worker: Worker) -> None:
        self.assignment = Assignment()
        self.scheduler = SchedulerAssignment()  # That of the latest epoch, which may be later than `assignment`.
        self.manifests: dict[BlockId, VerifiedManifest] = {}  # Of the blocks that are loaded or being loaded.
        self.loaded_blocks: set[BlockId] = set()
        self.progress: Progress | None = None  # Of the download in progress.
        self.load_error = ""
        self._has_assignment = False
        self._node = node
        self._worker = worker
        self._capacity = measure_capacity(node)
        self.disk_shortage: tuple[int, int] | None = None  # The disk's capacity, and the blocks' size above it.
        self._unloadable_blocks: set[BlockId] = set()  # Their latest load failed for lack of disk space or memory.
        self._load_tasks: dict[BlockId, asyncio.Task[None]] = {}
        self._load_lock = asyncio.Lock()  # One block at a time; the one that runs in chains is first.
        self._must_report = asyncio.Event()
        self._reported_faults = MemberFaults()
        node.endpoint.on_message(AssignmentChanged, lambda *_: self._must_report.set(), Role.COORDINATOR)
        node.endpoint.on_message(
            SchedulerChanged, lambda _, each: self._apply_scheduler(each.scheduler), Role.COORDINATOR
        )
        node.endpoint.on_connect(self._handle_connect)
        node.trust.add_listener(self._remove_revoked_blocks)

    async def run(self) -> NoReturn:
        for connection in self._node.endpoint.connections:
            self._handle_connect(connection)
        await self._classify_router()
        try:
            while True:
                self._must_report.clear()
                await wait_for_event(self._must_report, await self._send_report() * random.uniform(0.8, 1.0))
        finally:
            for task in self._load_tasks.values():
                task.cancel()

    def find_unreachable_scheduler(self) -> NodeAddress | None:
        address = self.scheduler.address
        return address if address and not self._worker.has_session(address.node_id) else None

    async def poll_faults(self) -> None:
        self._worker.update_spool_state()
        self._worker.leave_former_schedulers()
        if self._find_faults() != self._reported_faults:
            self._must_report.set()

    async def evict_idle_shards(self) -> None:
        """After a restart, the assigned block's shards look idle until it has been loaded."""
        if self._has_assignment and self.assignment.block in (None, *self.loaded_blocks):
            await asyncio.to_thread(self._node.cache.evict_for_free_space)

    async def _classify_router(self) -> None:
        """The first report decides the member's block, so it waits for the few round trips of the first survey."""
        if self._capacity.is_outbound_only and self._node.config.nat_traversal:
            await wait_for_event(self._node.reachability.has_route, ROUTE_TIMEOUT_S)
            is_traversable = any(route.is_traversable for route in self._node.reachability.routes.values())
            self._capacity = replace(self._capacity, needs_listening_peer=not is_traversable)

    def _find_faults(self) -> MemberFaults:
        block = self.assignment.block
        is_due = block in self.assignment.admitted_blocks or block in self._unloadable_blocks
        is_unloaded = is_due and block not in self.loaded_blocks
        scheduler = self.find_unreachable_scheduler()
        is_local = is_unloaded or bool(self._worker.describe_job_fault(block))
        return MemberFaults(is_local, scheduler.node_id if scheduler else None)

    def _handle_connect(self, connection: Connection) -> None:
        if connection.peer_role == Role.COORDINATOR:
            connection.send(AnnounceMember())
            # Only the coordinator that received the last report pushes changes, and this may be it.
            connection.on_close(lambda _: self._must_report.set())
            self._must_report.set()

    async def _get_offered_capacity(self) -> Capacity:
        """Offer less disk until the blocks that exceeded it would fit, so that placement assigns less."""
        if shortage := self.disk_shortage:
            # The offer only rises, since each change is a write to the store.
            if (disk_bytes := max(shortage[0], await self._measure_disk_bytes())) < shortage[1]:
                self.disk_shortage = disk_bytes, shortage[1]
                return replace(self._capacity, disk_bytes=min(disk_bytes, self._capacity.disk_bytes))
            self.disk_shortage = None
        return self._capacity

    async def _measure_disk_bytes(self) -> int:
        try:
            return await asyncio.to_thread(self._node.cache.measure_disk_capacity_bytes)
        except ShardexError:
            return 0

    async def _record_disk_shortage(self) -> None:
        size_bytes = sum(get_block_file(each, block.block_index).size_bytes for block, each in self.manifests.items())
        if (disk_bytes := await self._measure_disk_bytes()) < size_bytes:
            self.disk_shortage = disk_bytes, size_bytes
            self._must_report.set()

    async def _send_report(self) -> float:
        """Return the delay until the next report."""
        self._reported_faults = faults = self._find_faults()
        report = ReportMember(await self._get_offered_capacity(), list(self.loaded_blocks), faults)
        try:
            assignment = await self._node.call_coordinator(report)
        except UnavailableError as error:
            logger.debug("report failed: %s", error)
            return RETRY_DELAY_S
        self._apply_assignment(assignment)
        is_admitted = assignment.block and self.loaded_blocks.issubset(assignment.admitted_blocks)
        return REPORT_INTERVAL_S if is_admitted and not faults else UNADMITTED_REPORT_INTERVAL_S

    def _apply_assignment(self, assignment: Assignment) -> None:
        previous, self.assignment = self.assignment, assignment
        self._has_assignment = True
        blocks = [block for block in (assignment.block, *assignment.screen_blocks) if block]
        if (assignment.block, assignment.notice) != (previous.block, previous.notice):
            logger.info("assignment: block=%s notice=%r", assignment.block, assignment.notice)
        if assignment.warning and assignment.warning != previous.warning:
            logger.warning("%s", assignment.warning)
        for block in self._load_tasks.keys() - set(blocks):
            self._load_tasks.pop(block).cancel()
            self._unload_block(block)
        if assignment.block != previous.block and assignment.block not in self.loaded_blocks:
            for block in self._load_tasks.keys() - self.loaded_blocks:  # Their downloads resume after the new block's.
                self._load_tasks.pop(block).cancel()
        for block in blocks:
            if block not in self._load_tasks:
                self._load_tasks[block] = start_task(self._load_until_success(block))
        self._apply_scheduler(assignment.scheduler)

    def _apply_scheduler(self, scheduler: SchedulerAssignment) -> None:
        """Two coordinators send these, and the mirror of one may be behind."""
        if not scheduler.epoch.is_before(self.scheduler.epoch):
            if scheduler.address != self.scheduler.address:
                logger.info("scheduler: %s, revisions=%s", scheduler.address, scheduler.epoch.revisions)
                self._worker.set_scheduler(scheduler.address)
            self.scheduler = scheduler

    def _remove_revoked_blocks(self) -> None:
        for block, manifest in list(self.manifests.items()):
            if self._node.trust.is_revoked(manifest):
                logger.warning("manifest_id=%s is revoked; unloading block %d", block.manifest_id, block.block_index)
                self._load_tasks[block].cancel()
                self._unload_block(block)

    def _unload_block(self, block: BlockId) -> None:
        self._unloadable_blocks.discard(block)
        if block in self.loaded_blocks:
            self.loaded_blocks.remove(block)
            self._worker.remove_block(block.manifest_id, block.block_index)
        if manifest := self.manifests.pop(block, None):
            self._node.swarm.release(block.manifest_id, [manifest.content.blocks[block.block_index].file])

    async def _load_until_success(self, block: BlockId) -> None:
        delay_s = RETRY_DELAY_S
        while True:
            while self.assignment.block not in (None, block, *self.loaded_blocks):
                await asyncio.sleep(RETRY_DELAY_S)
            try:
                async with self._load_lock:
                    await self._load_block(block)
                return
            except (ShardexError, OSError, MemoryError) as error:
                self.load_error = str(error) or type(error).__name__
                if isinstance(error, OverloadedError | OSError | MemoryError):
                    self._unloadable_blocks.add(block)
                    await self._record_disk_shortage()
                logger.warning("cannot load %s: %s", block, self.load_error)
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _load_block(self, block: BlockId) -> None:
        node = self._node
        await node.link.wait_for_lease()
        self.manifests[block] = manifest = await node.get_manifest(block.manifest_id)
        try:
            await node.swarm.fetch(manifest, [get_block_file(manifest, block.block_index)], self._record_progress)
            async with self._worker.reserve_block_memory(manifest, block.block_index):
                loaded = await load_block(node, manifest, block.block_index, node.config.drift, self._record_progress)
        finally:
            self.progress = None
        self._worker.set_block(manifest, block.block_index, loaded)
        self.loaded_blocks.add(block)
        self.load_error = ""
        self._must_report.set()
        logger.info("loaded block %d of %s", block.block_index, manifest.content.name)

    def _record_progress(self, progress: Progress) -> None:
        self.progress = progress


def measure_capacity(node: Node) -> Capacity:
    """Offer the configured limits or, without them, half of the machine's memory and half of its disk."""
    config = node.config
    return Capacity(
        memory_bytes=config.get_usable_memory_bytes(),
        disk_bytes=config.measure_member_disk_bytes(node.data_directory),
        core_count=config.get_core_count(),
        is_outbound_only=node.address is None,
        max_job_memory_bytes=config.max_job_memory_bytes,
        max_spool_bytes=config.max_spool_bytes,
    )
