"""The part of a member that gateways see: its sessions, its loaded blocks and its jobs."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from typing import NamedTuple, NoReturn

from shardex.chain.layout import BlockKey, ChainLayout, JobSize
from shardex.chain.messages import ExpireJobs, MemberStatus, OpenSession, Ping, RequestSession
from shardex.chain.spool import Spool
from shardex.chain.ticket import TicketVerifier
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.member.behavior import Behavior
from shardex.member.evidence import EvidenceServer
from shardex.member.job import LoadedBlock
from shardex.member.links import Links
from shardex.member.recomputation import Recomputer
from shardex.member.runner import GATEWAY_PING_AFTER_S, GatewaySession, JobRunner
from shardex.model.execution.block import Block
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.config import WEIGHT_SHARE_OF_MEMORY
from shardex.node.runtime import Node
from shardex.registry.records import BlockId
from shardex.tasks import run_periodically, run_together
from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

_CLEANUP_INTERVAL_S = 120.0
_DRAIN_POLL_INTERVAL_S = 0.25
_WRITE_FAULT_DURATION_S = 30.0  # Only another job shows whether the spool works again.
_MIN_SPOOL_TOKEN_COUNT = 128  # A spool without room for one job of this length is full.


class UnreleasedJobs(NamedTuple):
    """The jobs that a drain waits for."""

    running_count: int
    ended_count: int  # Their gateways may still ask for tensors to check.

    def __str__(self) -> str:
        return f"{self.running_count} running, {self.ended_count} awaiting checks"


class Worker:
    def __init__(self, node: Node, behavior: Behavior) -> None:
        behavior.attach(node)
        self._node = node
        self._blocks: dict[BlockKey, LoadedBlock] = {}
        self._sessions: dict[str, GatewaySession] = {}
        self._addresses: dict[str, NodeAddress] = {}  # Of the scheduler and the former ones, by node ID.
        self._loading_bytes = 0
        self._is_draining = False
        self._is_spool_full = False
        self._gateways = ConnectionPool(node.endpoint, Role.GATEWAY, lambda gateway: gateway.send(RequestSession()))
        self._links = Links(
            node.endpoint, node.traversal, node.identity.node_id, self._handle_connection_change, self._is_link_used
        )
        node.reachability.handle_address_change = self._links.close_stale_links
        self._spool = Spool(node.data_directory / "spool", node.config.max_spool_bytes)
        self._runner = JobRunner(node, behavior, self._blocks, self._sessions, self._links, self._spool)
        EvidenceServer(node, behavior, self._spool, self._sessions)
        Recomputer(node, behavior, self._blocks, self._runner.reserve_screen_memory)
        node.endpoint.on_message(OpenSession, self._open_session, Role.GATEWAY)
        node.endpoint.on_message(ExpireJobs, self._expire_jobs, Role.GATEWAY)
        node.endpoint.on_request(Ping, self._answer_ping, Role.GATEWAY)

    @property
    def job_count(self) -> int:
        """The number of jobs that this process has started."""
        return self._runner.job_count

    @property
    def spool_fault(self) -> str:
        """Why the spool takes no job, or ""."""
        if self._is_spool_full:
            return f"{self._spool.directory} has no room for a job; free disk space, or raise max_spool_bytes"
        is_recent = get_monotonic_s() < self._runner.forwarder.write_failed_at_s + _WRITE_FAULT_DURATION_S
        return self._runner.forwarder.write_error if is_recent else ""

    def describe_job_fault(self, block: BlockId | None) -> str:
        """Return why a loaded block can take no job, or ""."""
        limit_bytes = self._runner.get_memory_limit_bytes()
        if loaded := block and self._blocks.get((block.manifest_id, block.block_index)):
            size_bytes = loaded.layout.compute_job_size(loaded.block_index, _MIN_SPOOL_TOKEN_COUNT, 1).memory_bytes
            if size_bytes > limit_bytes:
                return (
                    f"a job of {_MIN_SPOOL_TOKEN_COUNT} tokens needs {size_bytes} bytes of memory, and jobs may use "
                    f"{limit_bytes}; raise max_job_memory_bytes or --memory"
                )
        return self.spool_fault

    def has_session(self, gateway_id: str) -> bool:
        return gateway_id in self._sessions

    def update_spool_state(self) -> None:
        """Offer no block while the spool is full. The space of running jobs and prefixes is about to be free."""
        sizes_bytes = [
            sum(layout.get_edge_size_bytes(index + offset, _MIN_SPOOL_TOKEN_COUNT, 1) for offset in (0, 1))
            for _, index, _, layout in self._blocks.values()
        ]
        is_idle = not self._runner.jobs and not self._runner.prefixes.size_bytes
        is_full = is_idle and bool(sizes_bytes) and not self._spool.has_room(min(sizes_bytes))
        if is_full != self._is_spool_full:
            self._is_spool_full = is_full
            logger.warning("%s", self.spool_fault if is_full else "the spool has room again")
            self._send_status()

    def set_block(self, manifest: VerifiedManifest, block_index: int, block: Block) -> None:
        """Offer a loaded block. The registry decides whether gateways use it for chains or for screens."""
        loaded = LoadedBlock(manifest, block_index, block, ChainLayout(manifest.content))
        self._blocks[manifest.manifest_id, block_index] = loaded
        self._runner.weight_bytes = self._compute_weight_bytes()
        self._send_status()

    def remove_block(self, manifest_id: str, block_index: int) -> None:
        """Take no new job for a block. Its running jobs finish."""
        self._blocks.pop((manifest_id, block_index), None)
        self._runner.prefixes.discard_unusable(list(self._blocks.values()))
        self._runner.weight_bytes = self._compute_weight_bytes()
        self._send_status()

    @contextlib.asynccontextmanager
    async def reserve_block_memory(self, manifest: VerifiedManifest, block_index: int) -> AsyncIterator[None]:
        """Take a block's memory from new jobs while it is loaded, and wait until the running ones leave room for it."""
        size_bytes, limit_bytes = (
            _compute_block_bytes(manifest, block_index),
            self._node.config.get_usable_memory_bytes(),
        )
        if round(size_bytes / WEIGHT_SHARE_OF_MEMORY) > limit_bytes:  # It was assigned under a former limit.
            raise UnavailableError(
                f"the block's weights have {size_bytes} bytes, which max_memory_bytes does not allow"
            )
        self._loading_bytes += size_bytes
        try:
            while not self._has_memory():
                await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
            await self.release_spare_memory()
            yield
        finally:
            self._loading_bytes -= size_bytes

    def _has_memory(self) -> bool:
        """Return whether the running jobs, and the removed blocks that they use, leave room for the loading blocks."""
        self._update_weight_bytes()
        runner, offered_ids = self._runner, set(map(id, self._blocks.values()))
        free_bytes = runner.get_memory_limit_bytes() - runner.reserved_bytes
        runner.prefixes.make_room(max(free_bytes, 0), 0)
        return free_bytes >= 0 and (
            runner.weight_bytes <= WEIGHT_SHARE_OF_MEMORY * self._node.config.get_usable_memory_bytes()
            or all(id(job.loaded) in offered_ids for job in runner.jobs.values())
        )

    def _compute_weight_bytes(self) -> int:
        held = {
            id(each): each for each in (*self._blocks.values(), *(job.loaded for job in self._runner.jobs.values()))
        }
        return self._loading_bytes + sum(
            _compute_block_bytes(each.manifest, each.block_index) for each in held.values()
        )

    def _update_weight_bytes(self) -> None:
        former_limit_bytes = self._runner.get_memory_limit_bytes()
        self._runner.weight_bytes = self._compute_weight_bytes()
        if self._runner.get_memory_limit_bytes() != former_limit_bytes:
            self._send_status()

    def set_scheduler(self, address: NodeAddress | None) -> None:
        """Accept tickets from this gateway alone. Former ones stay connected until they have released their jobs."""
        self._runner.scheduler_id = address.node_id if address else ""
        if address:
            self._addresses[address.node_id] = address
        self._gateways.set_addresses(self._addresses.values())
        self._send_status()

    def leave_former_schedulers(self) -> None:
        for gateway_id in self._addresses.keys() - {self._runner.scheduler_id}:
            session = self._sessions.get(gateway_id)
            has_jobs = any(job.gateway.peer_id == gateway_id for job in self._runner.jobs.values())
            if not (session and (has_jobs or session.unreleased_ids)):
                del self._addresses[gateway_id]
                self._gateways.set_addresses(self._addresses.values())

    def count_unreleased_jobs(self) -> UnreleasedJobs:
        ended_count = sum(len(session.unreleased_ids) for session in self._sessions.values())
        return UnreleasedJobs(len(self._runner.jobs), ended_count)

    async def drain(self, job_timeout_s: float) -> None:
        """Ask for no more jobs, and wait until the connected gateways have released every job.

        Jobs that still run after `job_timeout_s` fail over.
        """
        self._is_draining = True
        self._send_status()
        deadline_s = get_monotonic_s() + job_timeout_s
        logged_jobs = None
        while self._sessions:
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)  # Jobs that were already routed may still arrive.
            jobs = self.count_unreleased_jobs()
            if not any(jobs):
                return
            if jobs != logged_jobs:
                logger.info("waiting for jobs: %s", jobs)
                logged_jobs = jobs
            if jobs.running_count and get_monotonic_s() >= deadline_s:
                logger.info("failing over %d running jobs to other members", jobs.running_count)
                self._runner.fail_running_jobs()

    async def release_spare_memory(self) -> None:
        """Otherwise a member would keep the memory of its last job for as long as it is idle; see journal/memory.md."""
        self._update_weight_bytes()  # A removed block's last job may have ended.
        self._runner.prefixes.discard_unusable(list(self._blocks.values()))
        for loaded in self._blocks.values():
            loaded.block.release_spare_memory()

    async def run(self) -> None:
        try:
            await run_together(
                self._close_unused_resources(), run_periodically(self._runner.fail_abandoned_jobs, GATEWAY_PING_AFTER_S)
            )
        finally:
            self._gateways.close()
            self._spool.close_segment()

    async def _close_unused_resources(self) -> NoReturn:
        while True:
            await asyncio.sleep(_CLEANUP_INTERVAL_S)
            self._spool.close_segment()  # It may hold only released bytes.

    def _is_link_used(self, link: Connection) -> bool:
        return any(link in (job.source, job.destination) for job in self._runner.jobs.values())

    def _expire_jobs(self, _: Connection, message: ExpireJobs) -> None:
        expired_ids = self._runner.prefixes.expire_tickets(message.max_age_s, message.retained_ids)
        for session in self._sessions.values():  # A drain must not wait for the end of a suspension.
            session.unreleased_ids.difference_update(message.retained_ids, expired_ids)

    def _open_session(self, connection: Connection, message: OpenSession) -> None:
        self._sessions[connection.peer_id] = GatewaySession(connection, TicketVerifier(message.session_key), set())
        connection.on_close(self._close_session)
        connection.send(self._create_status(connection.peer_id))

    def _close_session(self, connection: Connection) -> None:
        session = self._sessions.get(connection.peer_id)
        if session and session.connection is connection:
            del self._sessions[connection.peer_id]
        self._runner.fail_broken_jobs()

    def _handle_connection_change(self) -> None:
        self._send_status()  # First, so that the gateway does not retry a failed job over the same link.
        self._runner.fail_broken_jobs()

    def _create_status(self, gateway_id: str) -> MemberStatus:
        has_moved = gateway_id != self._runner.scheduler_id
        loaded_blocks = [] if has_moved or self._is_draining or self._is_spool_full else list(self._blocks)
        max_job_size = JobSize(self._runner.get_memory_limit_bytes(), self._node.config.max_spool_bytes)
        linked_ids, near_ids = list(self._links.connections), self._links.list_near_ids()
        return MemberStatus(self._node.address, loaded_blocks, linked_ids, max_job_size, has_moved, near_ids)

    def _send_status(self) -> None:
        for gateway_id, session in self._sessions.items():
            session.connection.send(self._create_status(gateway_id))

    async def _answer_ping(self, _: Connection, __: Ping) -> None:
        return None


def _compute_block_bytes(manifest: VerifiedManifest, block_index: int) -> int:
    return compute_loaded_size_bytes(manifest.content.architecture, manifest.content.blocks[block_index])
