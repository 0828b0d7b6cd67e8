"""Runs a member's jobs: reserves their resources, and checks each frame before the batcher or a kernel sees it.

A frame is **regular** if each step is the next token, or the whole prompt, of another plain job, and all have one block
and one next hop. Most are. If the batcher would run it as it is, it stays in columns from the link to the next link.
Any other frame is taken apart into steps, which wait in their jobs' queues.
"""

import asyncio
import collections
import contextlib
import logging
import operator
from collections.abc import Iterator
from typing import NamedTuple

from shardex.chain.frames import Frame, check_columns, has_whole_rows, list_steps
from shardex.chain.hop_times import export_hop_times
from shardex.chain.layout import BlockKey
from shardex.chain.messages import (
    EndJob,
    ExtendJob,
    FailureCause,
    JobFailed,
    JobProgress,
    Ping,
    PreparePrefix,
    QueryProgress,
    ReleaseJobs,
    StartJob,
    Step,
)
from shardex.chain.spool import Spool
from shardex.chain.ticket import SealedTicket, Ticket, TicketVerifier
from shardex.clock import get_monotonic_s
from shardex.errors import (
    InvalidInputError,
    LeaseExpiredError,
    OverloadedError,
    ShardexError,
    TooLargeError,
    UnavailableError,
    VerificationError,
)
from shardex.member.batcher import Batcher
from shardex.member.behavior import Behavior
from shardex.member.forwarding import Forwarder
from shardex.member.hop_meter import HopMeter
from shardex.member.job import Job, LoadedBlock
from shardex.member.links import Links
from shardex.member.lockstep import LockstepBatcher
from shardex.member.prefixes import Prefixes
from shardex.member.rebuilding import rebuild_cache
from shardex.member.speculative_job import SpeculativeJob
from shardex.model.execution.block import KvCache
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.transport.connection import Connection
from shardex.trust.identity import Role
from shardex.trust.state import LEASE_DURATION_S

logger = logging.getLogger(__name__)

# Together they are a trust lease, so a paused gateway loses only requests that it must end anyway.
GATEWAY_PING_AFTER_S = 5.0
GATEWAY_PING_TIMEOUT_S = LEASE_DURATION_S - GATEWAY_PING_AFTER_S
_MAX_CANCELLED_COUNT = 4096


class GatewaySession(NamedTuple):
    connection: Connection
    verifier: TicketVerifier
    unreleased_ids: set[bytes]  # The tickets of the session's ended jobs, whose checks a drain waits for.


class JobRunner:
    def __init__(
        self,
        node: Node,
        behavior: Behavior,
        blocks: dict[BlockKey, LoadedBlock],
        sessions: dict[str, GatewaySession],
        links: Links,
        spool: Spool,
    ) -> None:
        self.jobs: dict[bytes, Job] = {}  # The running ones, by ticket ID.
        self.scheduler_id = ""  # The gateway of the latest epoch. Only its tickets start jobs.
        self.job_count = 0
        self.reserved_bytes = 0  # The memory of the running jobs at their reserved positions.
        self.weight_bytes = 0  # Of the blocks that are in memory or are being loaded.
        self.prefixes = Prefixes(spool, behavior)
        self._node = node
        self._behavior = None if type(behavior) is Behavior else behavior  # An honest member calls no hook.
        self._blocks = blocks
        self._sessions = sessions
        self._links = links
        self._spool = spool
        self._meter = HopMeter()
        export_hop_times(node.metrics.add, self._meter.get_totals)
        self.forwarder = Forwarder(spool, self._behavior, self._meter)
        batcher_type = LockstepBatcher if node.config.lockstep_batches else Batcher
        self._batcher = batcher_type(self.forwarder, self._fail_batch, self._meter)
        # Jobs that were ended before their first step arrived; an ordered set.
        self._cancelled_ids = collections.OrderedDict[bytes, None]()
        node.endpoint.on_message(Frame, self._handle_frame, Role.GATEWAY, Role.MEMBER)
        node.endpoint.on_message(EndJob, self._handle_end, Role.GATEWAY)
        node.endpoint.on_message(ReleaseJobs, self._handle_release, Role.GATEWAY)
        node.endpoint.on_request(StartJob, self._handle_start, Role.GATEWAY)
        node.endpoint.on_request(ExtendJob, self._extend_job, Role.GATEWAY)
        node.endpoint.on_request(PreparePrefix, self._prepare_prefix, Role.GATEWAY)
        node.endpoint.on_request(QueryProgress, self._report_progress, Role.GATEWAY)

    def fail_broken_jobs(self) -> None:
        """End the jobs that have lost a connection."""
        for job in list(self.jobs.values()):
            if job.gateway.is_closed or job.source.is_closed or job.destination.is_closed:
                job.fail(FailureCause.LINK, "a connection of the job closed")

    def fail_running_jobs(self) -> None:
        """End every job. Its gateway pays for the committed positions, and fails over."""
        for job in list(self.jobs.values()):
            job.fail(FailureCause.BUSY, "the member is stopping")

    async def fail_abandoned_jobs(self) -> None:
        """End the jobs of paused gateways, whose connections stay open. Their edges remain for the adopters' checks."""
        oldest_s = get_monotonic_s() - GATEWAY_PING_AFTER_S
        gateways = {job.gateway for job in self.jobs.values() if job.gateway.received_at_s <= oldest_s}
        await asyncio.gather(*map(self._ping_gateway, gateways))

    async def _ping_gateway(self, gateway: Connection) -> None:
        received_at_s = gateway.received_at_s
        with contextlib.suppress(ShardexError):
            await gateway.call(Ping(), GATEWAY_PING_TIMEOUT_S)
        if gateway.received_at_s == received_at_s:
            for job in [job for job in self.jobs.values() if job.gateway is gateway]:
                job.fail(FailureCause.BUSY, f"the gateway sent nothing for {LEASE_DURATION_S:g} s")

    def _reclaim_draft_space(self, size_bytes: int) -> None:
        """Stop the drafts of running jobs until the spool can reserve `size_bytes`."""
        for ticket_id, job in self.jobs.items():
            if self._spool.has_room(size_bytes):
                return
            if isinstance(job, SpeculativeJob):
                self._spool.reduce_reservation(ticket_id, job.stop_drafts())

    def _handle_frame(self, connection: Connection, frame: Frame) -> bool:
        """Return whether a running job expected any of the steps."""
        check_columns(frame)
        running_jobs = self.jobs
        if any(frame.tickets):
            for ticket_id, sealed in zip(frame.ticket_ids, frame.tickets, strict=True):
                if sealed and ticket_id not in running_jobs:
                    self._start_job(connection, frame.edge_index, ticket_id, sealed)
        jobs = [job for job in map(running_jobs.get, frame.ticket_ids) if job and job.source is connection]
        if not jobs:
            return False
        self._meter.record_frame(connection, frame.sent_at_s)
        loaded, is_admissible = jobs[0].loaded, self._is_matrix_admissible(jobs[0], frame)
        if is_admissible and not self._behavior and _is_regular(jobs, frame) and self._batcher.run_frame(jobs, frame):
            return True
        ready_jobs = [
            job
            for step in list_steps(frame)
            if (job := running_jobs.get(step.ticket_id))
            and job.source is connection
            and self._accept_step(job, step, is_admissible and job.loaded is loaded)
        ]
        self._batcher.add_jobs([job for job in ready_jobs if job.pending_steps])  # A later step may have failed one.
        return True

    def _is_matrix_admissible(self, job: Job, frame: Frame) -> bool:
        """Return whether the job's block may run every step of `frame`. Otherwise each is checked by itself."""
        try:
            self._node.trust.require(job.loaded.manifest)
        except ShardexError:
            return False
        return has_whole_rows(frame, job.row_size_bytes) and job.loaded.block.is_admissible(frame.rows)

    def _accept_step(self, job: Job, step: Step, is_admissible: bool) -> bool:
        """Return whether the job may run."""
        reason = None
        try:
            if not is_admissible:
                self._node.trust.require(job.loaded.manifest)
            job.accept_step(step, is_admissible)
        except InvalidInputError as error:
            reason = str(error)
        except ShardexError as error:
            job.fail(FailureCause.NO_LEASE if isinstance(error, LeaseExpiredError) else FailureCause.BUSY, str(error))
            return False
        if self._behavior:
            reason = self._behavior.alter_refusal(job, reason)
        if reason:
            job.fail(FailureCause.INPUT, reason)
        return not (reason or job.is_restoring)

    async def _handle_start(self, gateway: Connection, request: StartJob) -> None:
        if request.ticket_id not in self.jobs:
            self._start_job(gateway, request.block_index, request.ticket_id, request.ticket)

    def _start_job(self, sender: Connection, block_index: int, ticket_id: bytes, sealed: SealedTicket) -> Job | None:
        session = self._sessions.get(sealed.gateway_id)
        if session is None or ticket_id in self._cancelled_ids:
            return None
        try:
            ticket, job_key = session.verifier.verify_ticket(sealed, block_index)
            if ticket.ticket_id != ticket_id:
                raise VerificationError(f"the ticket is not that of ticket_id={ticket_id.hex()}")
            self._check_route(ticket, sealed.gateway_id, sender, block_index)
            session.verifier.consume_sequence(ticket.sequences[block_index])
        except VerificationError as error:
            logger.debug("ignored a step from peer_id=%s: %s", sender.peer_id, error)
            return None
        if sealed.gateway_id != self.scheduler_id:
            session.connection.send(JobFailed(ticket_id, FailureCause.BUSY, "the member has another scheduler"))
            return None
        loaded = self._blocks.get((ticket.manifest_id, block_index))
        if loaded is None:
            session.connection.send(JobFailed(ticket_id, FailureCause.BUSY, "the block is not loaded"))
            return None
        arguments = ticket, job_key, loaded, session.connection, self._remove_job
        job = SpeculativeJob(*arguments, self._spool, self.jobs) if ticket.max_rejected_count else Job(*arguments)
        try:
            if not ticket.relayed_edges[block_index]:
                job.source = self._links.connections[ticket.member_ids[block_index - 1]]
                if ticket.is_resumed:  # A replacement fetches its output edge from the next member.
                    self._links.prepare_sending(job.source)
            if not ticket.relayed_edges[block_index + 1]:
                job.destination = self._links.connections[ticket.member_ids[block_index + 1]]
                self._links.prepare_sending(job.destination)
        except KeyError as error:
            job.fail(FailureCause.LINK, f"there is no link to member_id={error}")
            return None
        if ticket.is_resumed and (failed_job := self.jobs.get(ticket.prefix_ticket_id)):
            failed_job.end(may_be_resumed=True)  # This step overtook its EndJob.
        prefix_cache = self.prefixes.get_cache(job) if job.is_restoring else None
        if job.is_restoring and prefix_cache is None and not ticket.is_resumed:
            job.fail(FailureCause.NO_PREFIX, "the prefix was evicted")
            return None
        try:
            self._reserve_resources(job)
        except OverloadedError as error:
            job.fail(FailureCause.FULL, str(error))
            return None
        self.jobs[ticket_id] = job
        if self._behavior:
            job.block = self._behavior.start_job(job)
        job.cache = job.block.create_cache(ticket.max_token_count)
        if prefix_cache is not None:
            job.cache.share_prefix(prefix_cache, min(prefix_cache.token_count, ticket.cached_token_count))
            self.prefixes.share_memory(job)
        if job.is_restoring:
            start_task(self._restore_prefix(job, sealed))
        self.job_count += 1
        return job

    async def _restore_prefix(self, job: Job, sealed: SealedTicket) -> None:
        job.computed_count = job.cache.token_count if job.cache else 0
        try:
            await self.prefixes.copy_edges(job)
            await rebuild_cache(job, self.prefixes, self._batcher.add_jobs, sealed)
            job.verify_prefix()
        except ShardexError as error:
            if job.is_running:
                job.fail(FailureCause.NO_PREFIX, str(error))
        job.end_restoring()
        self.prefixes.make_room(self.get_memory_limit_bytes() - self.reserved_bytes, 0)
        if job.pending_steps and job.is_running:
            self._batcher.add_jobs([job])

    async def _prepare_prefix(self, gateway: Connection, request: PreparePrefix) -> None:
        """Run a job that has only cached positions. It is retained like any other, and commits to nothing."""
        ticket, session = request.ticket, self._sessions.get(gateway.peer_id)
        loaded = self._blocks.get((ticket.manifest_id, request.block_index))
        if loaded is None or session is None or ticket.ticket_id in self.jobs:
            raise UnavailableError(f"this member cannot take over block_index={request.block_index}")
        self._node.trust.require(loaded.manifest)
        job = Job(ticket, b"", loaded, gateway, self._remove_job)
        self._reserve_resources(job)
        self.jobs[ticket.ticket_id] = job
        job.cache, job.computed_count = job.block.create_cache(ticket.max_token_count), 0
        try:
            await rebuild_cache(job, self.prefixes, self._batcher.add_jobs)
        finally:
            job.end()
            session.unreleased_ids.discard(ticket.ticket_id)
            self.prefixes.release_ticket(ticket.ticket_id)

    def get_memory_limit_bytes(self) -> int:
        return self._node.config.get_job_memory_limit_bytes(self.weight_bytes)

    @contextlib.contextmanager
    def reserve_screen_memory(self, size_bytes: int) -> Iterator[None]:
        """Raise TooLargeError if the running jobs leave too little, so that the gateway asks a replica instead."""
        try:
            self._make_room(size_bytes, 0)
        except OverloadedError as error:
            raise TooLargeError(str(error)) from None
        self.reserved_bytes += size_bytes
        try:
            yield
        finally:
            self.reserved_bytes -= size_bytes

    def _check_route(self, ticket: Ticket, gateway_id: str, sender: Connection, index: int) -> None:
        sender_id = sender.peer_id
        if ticket.member_ids[index : index + 1] != [self._node.identity.node_id]:
            raise VerificationError(f"the ticket does not give block_index={index} to this member")
        if sender_id != gateway_id and (ticket.relayed_edges[index] or sender_id != ticket.member_ids[index - 1]):
            raise VerificationError(f"the ticket does not give edge_index={index} to the sender")
        if sender_id != gateway_id and self._links.connections.get(sender_id, sender) is not sender:
            raise VerificationError(f"the step on edge_index={index} did not arrive on the sender's link")

    def _reserve_resources(self, job: Job) -> None:
        """Reserve all that the job can need until the gateway extends it."""
        size_bytes, spool_size_bytes = job.compute_size(job.reserved_count)
        self._make_room(size_bytes, spool_size_bytes, job.ticket.prefix_ticket_id)
        if not self._spool.has_room(spool_size_bytes):
            spool_size_bytes -= job.stop_drafts() if isinstance(job, SpeculativeJob) else 0
            self._reclaim_draft_space(spool_size_bytes)
        self._spool.reserve(job.ticket.ticket_id, spool_size_bytes)
        self.reserved_bytes += size_bytes
        job.reserved_bytes = size_bytes

    async def _extend_job(self, gateway: Connection, request: ExtendJob) -> None:
        job, token_count = self.jobs.get(request.ticket_id), request.token_count
        if job is None or job.gateway is not gateway:
            raise UnavailableError(f"no job with ticket_id={request.ticket_id.hex()} runs for this gateway")
        if not job.reserved_count <= token_count <= job.max_token_count:
            raise InvalidInputError(
                f"token_count={token_count} is not in [{job.reserved_count}, {job.max_token_count}]"
            )
        size_bytes, spool_size_bytes = map(
            operator.sub, job.compute_size(token_count), job.compute_size(job.reserved_count)
        )
        try:
            self._make_room(size_bytes, spool_size_bytes)
            self._reclaim_draft_space(spool_size_bytes)
            self._spool.extend_reservation(request.ticket_id, spool_size_bytes)
        except OverloadedError as error:
            job.fail(FailureCause.FULL, str(error))
            raise
        self.reserved_bytes += size_bytes
        job.reserved_bytes += size_bytes
        job.reserved_count = token_count

    def _make_room(self, size_bytes: int, spool_size_bytes: int, kept_ticket_id: bytes = b"") -> None:
        """Evict prefixes for a reservation, or raise OverloadedError if the running jobs leave it too little memory."""
        limit_bytes = self.get_memory_limit_bytes()
        if (free_bytes := limit_bytes - self.reserved_bytes - size_bytes) < 0:
            raise OverloadedError(
                f"the job needs {size_bytes} more bytes, "
                f"and {self.reserved_bytes} of max_job_memory_bytes={limit_bytes} are reserved"
            )
        if self.prefixes.size_bytes:
            self.prefixes.make_room(free_bytes, spool_size_bytes, kept_ticket_id)

    def _remove_job(self, job: Job, cache: KvCache) -> None:
        ticket_id = job.ticket.ticket_id
        del self.jobs[ticket_id]
        self._batcher.remove_job(job)
        self.reserved_bytes -= job.reserved_bytes
        self._spool.end_ticket(ticket_id)
        self.prefixes.end_job(job, cache)
        if session := self._sessions.get(job.gateway.peer_id):
            session.unreleased_ids.add(ticket_id)

    def _fail_batch(self, jobs: list[Job]) -> None:
        for job in jobs:
            job.fail(FailureCause.BUSY, "the computation failed; see the member's log")

    def _handle_end(self, _: Connection, message: EndJob) -> None:
        if job := self.jobs.get(message.ticket_id):
            job.end(message.may_be_resumed)
        else:
            self._cancelled_ids[message.ticket_id] = None
            if len(self._cancelled_ids) > _MAX_CANCELLED_COUNT:
                self._cancelled_ids.popitem(last=False)

    def _handle_release(self, _: Connection, message: ReleaseJobs) -> None:
        for ticket_id in message.ticket_ids:
            if job := self.jobs.get(ticket_id):
                job.end()
            self.prefixes.release_ticket(ticket_id)
        for session in self._sessions.values():
            session.unreleased_ids.difference_update(message.ticket_ids)

    async def _report_progress(self, _: Connection, request: QueryProgress) -> JobProgress:
        if job := self.jobs.get(request.ticket_id):
            counts = job.received_count, min(job.computed_count, job.received_count)
            is_current = job.branch == request.branch
            return JobProgress(*counts, False, self._batcher.activity_count) if is_current else JobProgress()
        has_ended = any(request.ticket_id in each.unreleased_ids for each in self._sessions.values())
        return JobProgress(has_ended=has_ended, activity_count=self._batcher.activity_count)


def _is_regular(jobs: list[Job], frame: Frame) -> bool:
    loaded, destination, row_size_bytes = jobs[0].loaded, jobs[0].destination, jobs[0].row_size_bytes
    if len(set(jobs)) != len(frame.positions) or loaded.layout.has_experts:
        return False
    for job, position, size_bytes in zip(jobs, frame.positions, frame.sizes_bytes, strict=True):
        is_token = size_bytes == row_size_bytes and job.prompt_token_count <= position < job.reserved_count
        if not (
            (is_token or (position == 0 and size_bytes == job.prompt_token_count * row_size_bytes))
            and position == job.received_count == job.computed_count
            and job.loaded is loaded
            and job.destination is destination
            and not (job.is_speculative or job.is_restoring)
        ):
            return False
    return True
