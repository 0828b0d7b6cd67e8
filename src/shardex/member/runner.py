"""Runs a member's jobs: accepts steps, computes them, forwards the outputs and signs receipts."""

import collections
import logging
from typing import NamedTuple

from shardex.chain.checks import FetchTensors, JobTensors
from shardex.chain.layout import BlockKey
from shardex.chain.messages import Commitment, EndJob, FailureCause, JobFailed, QueryProgress, ReleaseJobs, Step
from shardex.chain.ticket import SealedTicket, Ticket, TicketVerifier
from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, NotFoundError, OverloadedError, ShardexError, VerificationError
from shardex.ledger.receipt import compute_digest, sign_receipt
from shardex.member.batcher import Batcher
from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.member.links import Links
from shardex.node.runtime import Node
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

# A job that no gateway releases, because its gateway died, is discarded after this time without a step.
JOB_RETENTION_S = 600.0
# New jobs are refused earlier than the steps of running jobs, so that those can finish.
_NEW_JOB_MEMORY_SHARE = 0.75
_JOB_OVERHEAD_BYTES = 4096
_MAX_CANCELLED_COUNT = 256


class GatewaySession(NamedTuple):
    connection: Connection
    verifier: TicketVerifier


class JobRunner:
    def __init__(
        self,
        node: Node,
        behavior: Behavior,
        blocks: dict[BlockKey, LoadedBlock],
        sessions: dict[str, GatewaySession],
        links: Links,
    ) -> None:
        self.jobs: dict[bytes, Job] = {}
        self.job_count = 0
        self.charged_bytes = 0  # KV caches and evidence.
        self._node = node
        self._behavior = behavior
        self._blocks = blocks
        self._sessions = sessions
        self._links = links
        self._batcher = Batcher(self._forward_outputs, self._fail_batch)
        # Jobs that were released before their first step arrived.
        self._cancelled_ids: collections.deque[bytes] = collections.deque(maxlen=_MAX_CANCELLED_COUNT)
        node.endpoint.on_message(Step, self._handle_step, Role.GATEWAY, Role.MEMBER)
        node.endpoint.on_message(ReleaseJobs, self._handle_release, Role.GATEWAY)
        node.endpoint.on_request(EndJob, self._handle_end, Role.GATEWAY)
        node.endpoint.on_request(QueryProgress, self._report_progress, Role.GATEWAY)
        node.endpoint.on_request(FetchTensors, self._report_tensors, Role.GATEWAY)

    def fail_broken_jobs(self) -> None:
        """End the running jobs that have lost a connection."""
        for job in self.jobs.values():
            if job.is_running and (job.gateway.is_closed or job.source.is_closed or job.destination.is_closed):
                self._fail_job(job, FailureCause.LINK, "a connection of the job closed")

    def fail_running_jobs(self) -> None:
        """End the running jobs. Their gateways collect receipts for the completed positions, and fail over."""
        for job in self.jobs.values():
            if job.is_running:
                self._fail_job(job, FailureCause.BUSY, "the member is stopping")

    def discard_abandoned_jobs(self) -> None:
        now_s = get_monotonic_s()
        for ticket_id, job in list(self.jobs.items()):
            if now_s > job.active_at_s + JOB_RETENTION_S + job.estimate_prefill_wait_s():
                if job.is_running:
                    self._fail_job(job, FailureCause.BUSY, "the job was idle for too long")
                self._discard_job(ticket_id)

    def _handle_step(self, connection: Connection, step: Step) -> bool:
        """Return whether a running job expected the step."""
        job = self.jobs.get(step.ticket_id)
        if job is None and step.ticket is not None and step.ticket_id not in self._cancelled_ids:
            job = self._start_job(connection, step, step.ticket)
        if job is None or not job.is_running or connection is not job.source:
            return False
        reason = None
        try:
            self._node.trust.require(job.loaded.manifest)
            position_size_bytes = job.loaded.layout.position_sizes_bytes[job.loaded.block_index]
            self._charge_memory(job, job.accept_step(step) * position_size_bytes, 1.0)
        except InvalidInputError as error:
            reason = str(error)
        except ShardexError as error:
            self._fail_job(job, FailureCause.BUSY, str(error))
            return True
        if reason := self._behavior.alter_refusal(job, reason):
            self._fail_job(job, FailureCause.INPUT, reason)
        else:
            self._batcher.add_job(job)
        return True

    def _start_job(self, connection: Connection, step: Step, sealed: SealedTicket) -> Job | None:
        session = self._sessions.get(sealed.gateway_id)
        if session is None:
            return None
        block_index = step.edge_index
        try:
            ticket, custody_marks = session.verifier.verify_ticket(sealed, block_index)
            self._check_route(ticket, sealed.gateway_id, connection.peer_id, step)
            session.verifier.consume_sequence(ticket.sequences[block_index])
        except VerificationError as error:
            logger.debug("ignored a step from peer_id=%s: %s", connection.peer_id, error)
            return None
        loaded = self._blocks.get((ticket.manifest_id, block_index))
        if loaded is None:
            session.connection.send(JobFailed(ticket.ticket_id, FailureCause.BUSY, "the block is not loaded"))
            return None
        self.jobs[ticket.ticket_id] = job = Job(sealed, ticket, custody_marks, loaded, session.connection)
        job.source = connection
        if not ticket.relayed_edges[block_index + 1]:
            destination = self._links.connections.get(ticket.member_ids[block_index + 1])
            if destination is None:
                self._fail_job(job, FailureCause.LINK, "there is no link to the next member")
                return None
            job.destination = destination
        try:
            self._charge_memory(job, _JOB_OVERHEAD_BYTES, _NEW_JOB_MEMORY_SHARE)
        except OverloadedError as error:
            self._fail_job(job, FailureCause.BUSY, str(error))
            return None
        job.block = self._behavior.start_job(job)
        job.cache = job.block.create_cache(ticket.max_token_count)
        self.job_count += 1
        return job

    def _check_route(self, ticket: Ticket, gateway_id: str, sender_id: str, step: Step) -> None:
        index = step.edge_index
        if ticket.ticket_id != step.ticket_id or ticket.member_ids[index : index + 1] != [self._node.identity.node_id]:
            raise VerificationError(f"the ticket does not give block_index={index} to this member")
        if sender_id != (gateway_id if ticket.relayed_edges[index] else ticket.member_ids[index - 1]):
            raise VerificationError(f"the ticket does not give edge_index={index} to the sender")

    def _charge_memory(self, job: Job, size_bytes: int, limit_share: float) -> None:
        limit_bytes = self._node.config.get_job_memory_limit_bytes()
        if self.charged_bytes + size_bytes > limit_share * limit_bytes:
            raise OverloadedError(f"jobs use {self.charged_bytes} bytes of max_job_memory_bytes={limit_bytes}")
        self.charged_bytes += size_bytes
        job.charged_bytes += size_bytes

    def _forward_outputs(self, jobs: list[Job], outputs: list[bytes]) -> None:
        for job, output in zip(jobs, outputs, strict=True):
            if job.is_running:  # It may have ended while a thread computed the batch.
                self._forward_output(job, output)
        for job in jobs:
            job.destination.flush()

    def _forward_output(self, job: Job, computed_output: bytes) -> None:
        output = self._behavior.alter_output(job, job.pending_steps[0].step.payload, computed_output)
        if output is None:
            job.end()
            return
        step = job.complete_step(output)
        custody_mark = step.custody_mark ^ job.ticket.get_mark(job.custody_marks, job.computed_count)
        result = Step(step.ticket_id, job.loaded.block_index + 1, step.position, output, custody_mark)
        if job.loaded.is_last:
            result.position = job.computed_count - 1
        if step.position == 0 and job.destination is not job.gateway:
            result.ticket = job.sealed_ticket
        if job.computed_count == job.ticket.max_token_count:
            job.end()
            result.commitments = (*step.commitments[: job.loaded.block_index], self._sign_job(job, job.computed_count))
        if output:
            job.destination.send(result)

    def _sign_job(self, job: Job, token_count: int) -> Commitment | None:
        tensors = self._behavior.alter_signed_tensors(job, job.get_tensors(token_count))
        if tensors is None:
            return None
        digests = compute_digest(tensors.input), compute_digest(tensors.output)
        receipt = job.ticket.create_receipt(job.loaded.block_index, token_count, *digests)
        signature = sign_receipt(receipt, self._node.identity).signature
        return self._behavior.alter_commitment(job, Commitment(*digests, signature))

    def _fail_job(self, job: Job, cause: FailureCause, reason: str) -> None:
        job.end()
        job.gateway.send(JobFailed(job.ticket.ticket_id, cause, reason))

    def _fail_batch(self, jobs: list[Job]) -> None:
        for job in jobs:
            self._fail_job(job, FailureCause.BUSY, "the computation failed; see the member's log")

    def _discard_job(self, ticket_id: bytes) -> None:
        if job := self.jobs.pop(ticket_id, None):
            job.end()
            self.charged_bytes -= job.charged_bytes

    def _get_job(self, ticket_id: bytes) -> Job:
        if ticket_id not in self.jobs:
            raise NotFoundError(f"the member holds no job with ticket_id={ticket_id.hex()}")
        return self.jobs[ticket_id]

    def _handle_release(self, _: Connection, message: ReleaseJobs) -> None:
        for ticket_id in message.ticket_ids:
            if ticket_id not in self.jobs:
                self._cancelled_ids.append(ticket_id)
            self._discard_job(ticket_id)

    async def _handle_end(self, _: Connection, request: EndJob) -> Commitment:
        job = self._get_job(request.ticket_id)
        job.end()
        commitment = self._sign_job(job, request.token_count)
        if commitment is None:
            raise NotFoundError("the receipt was withheld")
        return commitment

    async def _report_progress(self, _: Connection, request: QueryProgress) -> int:
        job = self.jobs.get(request.ticket_id)
        return job.computed_count if job else 0

    async def _report_tensors(self, connection: Connection, request: FetchTensors) -> JobTensors:
        job = self._get_job(request.ticket_id)
        tensors = self._behavior.alter_evidence(job, job.get_tensors(request.token_count))
        if tensors is None:
            raise NotFoundError("the tensors were withheld")
        return tensors
