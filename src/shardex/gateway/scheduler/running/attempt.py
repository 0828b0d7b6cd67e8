"""One attempt: a request running along one route, until it ends or a member fails.

- A token is released only after every member's commitment has verified against the previous member's output digest.
- A step counts only if it comes from the member of its edge, at the next position. Any other step of a member on the
  route ends the attempt, except one for rejected drafts.
- A wrong step after a direct edge may be the fault of either end. So the suspects' edges are relayed, and none is
  blamed.
- An attempt ends once, and ignores later messages. Its committed positions and edge copies remain, for the checks.
"""

import array
import asyncio
import contextlib
import functools
import itertools
import math
import weakref
from collections.abc import Callable

from blake3 import blake3

from shardex.chain.branches import Hasher
from shardex.chain.commitments import DIGEST_SIZE_BYTES, find_invalid_tag, split_digests
from shardex.chain.frames import MAX_MATRIX_SIZE_BYTES, Frame, FrameOutbox, has_whole_rows, is_cheap_prompt
from shardex.chain.messages import ExtendJob, FailureCause, JobFailed, StartJob, Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, seal_ticket
from shardex.clock import get_monotonic_s
from shardex.errors import (
    InadmissibleOutputError,
    NotFoundError,
    OutageError,
    OverloadedError,
    ProtocolError,
    ShardexError,
    UnavailableError,
)
from shardex.gateway.scheduler.committed import CommittedAttempt, Model
from shardex.gateway.scheduler.edges import Edge, collect_edge
from shardex.gateway.scheduler.routing.failures import MIN_FAILURE_DURATION_S, MIN_FULL_DURATION_S
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT, MemberState
from shardex.gateway.scheduler.routing.speed import StepTimer
from shardex.gateway.scheduler.running.traces import RetainedTraces, TraceCopy
from shardex.model.admissibility import is_admissible
from shardex.model.job import TOKEN_SIZE_BYTES, TRACE_PART_SIZE_BYTES, get_trace_size_bytes
from shardex.tasks import start_task
from shardex.transport.file_buffer import FileBuffer

_START_TIMEOUT_S = 5.0

TokenHandler = Callable[["Attempt", int], bool]


class EdgeCopies:
    """The gateway's evidence: the outer edges in buffers, and witnessed edges in the spool until this is dropped."""

    def __init__(self, model: Model, ticket: Ticket, spool: Spool, witnessed_indices: list[int]) -> None:
        self._layout, self._ticket, self._spool = model.layout, ticket, spool
        self._witnessed_indices = witnessed_indices
        self.first_edge, self.last_edge = FileBuffer(spool.directory), FileBuffer(spool.directory)
        self._buffers = {0: self.first_edge, model.layout.block_count: self.last_edge}
        if witnessed_indices:
            token_count = ticket.reserved_token_count + ticket.max_rejected_count
            sizes_bytes = (self._get_size_bytes(index, token_count) for index in witnessed_indices)
            spool.reserve(ticket.ticket_id, sum(sizes_bytes))
            loop = asyncio.get_running_loop()
            weakref.finalize(self, _release_ticket, loop, spool, ticket.ticket_id)

    def extend_reservation(self, row_count: int) -> None:
        if self._witnessed_indices:
            row_size_bytes = sum(self._layout.row_sizes_bytes[index] for index in self._witnessed_indices)
            self._spool.extend_reservation(self._ticket.ticket_id, row_count * row_size_bytes)

    def append_payload(self, edge_index: int, payload: bytes) -> None:
        """`edge_index` is that of an inner edge."""
        if edge_index in self._witnessed_indices:
            self._spool.append_parts([(self._ticket.ticket_id, edge_index, payload)])

    def discard_rows(self, edge_index: int, row_count: int) -> None:
        size_bytes = row_count * self._layout.row_sizes_bytes[edge_index]
        if buffer := self._buffers.get(edge_index):
            buffer.truncate(len(buffer) - size_bytes)
        elif edge_index in self._witnessed_indices:
            self._spool.discard_tail(self._ticket.ticket_id, edge_index, size_bytes)

    async def read_edge(self, token_count: int, edge_index: int, offset_bytes: int = 0) -> Edge | None:
        if edge_index not in self._buffers and edge_index not in self._witnessed_indices:
            return None
        size_bytes = self._get_size_bytes(edge_index, token_count) - offset_bytes
        read_part = functools.partial(self._read_part, edge_index, offset_bytes)
        with contextlib.suppress(NotFoundError):
            return await collect_edge(read_part, size_bytes, self._spool.directory)
        return None

    async def _read_part(self, edge_index: int, start_offset_bytes: int, size_bytes: int, offset_bytes: int) -> bytes:
        offset_bytes += start_offset_bytes
        if edge_index in self._buffers:
            return self._buffers[edge_index][offset_bytes : offset_bytes + size_bytes]
        return await self._spool.read_edge(self._ticket.ticket_id, edge_index, size_bytes, offset_bytes)

    def _get_size_bytes(self, edge_index: int, token_count: int) -> int:
        return self._layout.get_edge_size_bytes(edge_index, token_count, self._ticket.prompt_token_count)


def _release_ticket(loop: asyncio.AbstractEventLoop, spool: Spool, ticket_id: bytes) -> None:
    if not loop.is_closed():  # The garbage collector may call this in any thread, and inside any spool method.
        loop.call_soon_threadsafe(spool.release_ticket, ticket_id)


class Attempt:
    """`handle_token` receives each committed token and returns whether to continue, or raises a ShardexError."""

    def __init__(
        self,
        model: Model,
        ticket: Ticket,
        members: list[MemberState],
        outbox: FrameOutbox,
        handle_token: TokenHandler,
    ) -> None:
        self.model = model
        self.ticket = ticket
        self.members = members
        self.ended: asyncio.Future[ShardexError | None] = asyncio.get_running_loop().create_future()
        self.issued_count = ticket.cached_token_count  # Positions that the first block was sent, or has cached.
        self.committed_count = 0  # Positions that every member's commitment covers.
        self.relayed_counts = [ticket.cached_token_count] * len(members)  # Positions relayed, by inner edge index.
        self.issued_at_s = 0.0  # When the step that leads to the next token was sent; inf while it waits.
        # Called when steps for the first block are ready. A replacement may delay `send_steps`, to form a batch.
        self.on_ready: Callable[[Attempt], None] = Attempt.send_steps
        self.reserved_count = ticket.reserved_token_count  # Positions that the members have reserved.
        # Called once all of those are committed. The attempt then waits for `extend_jobs`, or for its end.
        self.on_pause: Callable[[Attempt], None] = lambda attempt: attempt.end(None)
        self.may_be_resumed = False  # It has failed, and its members should keep their KV caches.
        self.branch = 0
        self.edge_digests = b""  # Of the committed positions, concatenated.
        # A block whose inadmissible output ended the attempt, and the positions up to that output.
        self.rejected_job: tuple[int, CommittedAttempt] | None = None
        self._outbox = outbox
        self._handle_token = handle_token
        self._ready_steps: list[Step] = []
        self._copied_size_bytes = ticket.copied_trace_size_bytes  # 0 once the last member has replaced the copy.
        self._witnessed_members = [member for member in members if member.witnessed_job_count]
        self._last_edge_index, self._last_member_id = len(members), ticket.member_ids[-1]
        self._hashers: dict[int, Hasher] = {
            index: blake3(ticket.ticket_id) for index, is_relayed in enumerate(ticket.relayed_edges) if is_relayed
        }
        # The edges whose every byte passes through the gateway. Only the members hold a cached prefix.
        self._complete_edge_indices = [len(members)] if ticket.cached_token_count else list(self._hashers)[1:]
        self._timers: dict[int, StepTimer] = {}  # By block index.
        for index in self._hashers.keys() & {index - 1 for index in self._hashers}:
            self._timers[index] = StepTimer(members[index].step_times[ticket.manifest_id, index])

    @property
    def is_paused(self) -> bool:
        return self.issued_at_s == math.inf

    def start(self, gateway_id: str, token_ids: list[int], spool: Spool, trace: TraceCopy | None = None) -> None:
        """Issue the prompt as one step. The members divide it. `trace` has `ticket.copied_trace_size_bytes`."""
        members = self.members
        pairs = enumerate(itertools.pairwise(members), 1)
        witnessed_indices = [
            index for index, (sender, receiver) in pairs if sender.is_witnessed or receiver.is_witnessed
        ]
        try:
            self._copies = EdgeCopies(self.model, self.ticket, spool, witnessed_indices)
        except OverloadedError as error:
            self.end(error)
            return
        self._sealed_ticket, self._job_keys = seal_ticket(
            self.ticket, gateway_id, [each.session_key for each in members]
        )
        cached_payload = array.array("I", token_ids[: self.issued_count]).tobytes()
        self._hashers[0].update(cached_payload)
        self._first_edge, self._last_edge = self._copies.first_edge, self._copies.last_edge
        self._first_edge.append_bytes(cached_payload)
        payload = array.array("I", token_ids[self.issued_count :]).tobytes()
        if trace:
            self.issued_at_s = math.inf
            start_task(self._issue_after_trace(trace, payload))
        else:
            self._issue_tokens(payload)
            self.on_ready(self)

    async def _issue_after_trace(self, trace: TraceCopy, payload: bytes) -> None:
        try:
            for part in trace.iterate_parts(self.model):
                self._append_trace(part)
                await asyncio.sleep(0)  # A local read never yields.
                if self.ended.done():
                    return
        except OSError as error:
            self.end(UnavailableError(f"cannot read the trace of the cached positions: {error}"))
            return
        self._issue_tokens(payload)
        self.on_ready(self)

    def retain_trace(self, traces: RetainedTraces) -> None:
        """Add the last edge of this ended attempt, if its members may extend their caches."""
        if self.committed_count and self.model.layout.has_experts and (self.ticket.is_retained or self.may_be_resumed):
            traces.add_edge(self.model, self.ticket, self._last_edge, self.committed_count)

    def send_steps(self) -> None:
        """Put the steps that are ready in the outbox, unless the attempt has ended."""
        steps, self._ready_steps = self._ready_steps, []
        if not self.ended.done():
            for step in steps:
                self._send_step(0, step)
            self.issued_at_s = get_monotonic_s()

    async def reserve_jobs(self) -> bool:
        """Return whether every member has reserved its job. Otherwise each does so when the prompt reaches it."""
        if self.ended.done():
            return False
        calls = [
            member.call(StartJob(self.ticket.ticket_id, block_index, self._sealed_ticket), _START_TIMEOUT_S)
            for block_index, member in enumerate(self.members)
        ]
        return not any(await asyncio.gather(*calls, return_exceptions=True)) and not self.ended.done()

    async def extend_jobs(self, token_count: int) -> None:
        """Continue a paused attempt once every member has reserved `token_count` positions, or else end it."""
        try:
            self._copies.extend_reservation(token_count - self.reserved_count)
        except OverloadedError as error:
            self.end(error)
            return
        request = ExtendJob(self.ticket.ticket_id, token_count)
        await asyncio.gather(*(self._extend_job(index, request) for index in range(len(self.members))))
        if not self.ended.done():
            self.reserved_count = token_count
            self._continue_after(self._paused_token_bytes)

    async def _extend_job(self, block_index: int, request: ExtendJob) -> None:
        try:
            await self.members[block_index].call(request, _START_TIMEOUT_S)
        except ShardexError as error:
            failure = JobFailed(request.ticket_id, FailureCause.BUSY, str(error))
            self.handle_failure(self.ticket.member_ids[block_index], failure)

    @property
    def is_first_token(self) -> bool:
        return self.committed_count == self.ticket.prompt_token_count

    def count_trace_bytes(self) -> int:
        """Return how much of the trace has arrived or may be in the next frame; 0 once it is committed."""
        size_bytes = get_trace_size_bytes(self.model.manifest.content, self.ticket.prompt_token_count)
        size_bytes = min(size_bytes, len(self._last_edge) + MAX_MATRIX_SIZE_BYTES) - self._copied_size_bytes
        return 0 if self.committed_count else size_bytes

    def get_committed(self) -> CommittedAttempt:
        read_edge = functools.partial(self._copies.read_edge, self.committed_count)
        return CommittedAttempt(
            self.model, self.ticket, self.committed_count, split_digests(self.edge_digests), read_edge
        )

    def end(self, error: ShardexError | None) -> None:
        if not self.ended.done():
            self.ended.set_result(error)

    def is_matrix_admissible(self, frame: Frame) -> bool:
        """Return whether `frame` is on an inner edge of this model, and the rows of all its steps are in range."""
        edge_index, (manifest, layout) = frame.edge_index, self.model
        return (
            0 < edge_index < layout.block_count
            and has_whole_rows(frame, layout.row_sizes_bytes[edge_index])
            and is_admissible(manifest.content, edge_index, frame.rows)
        )

    def handle_step(self, member_id: str, edge_index: int, step: Step, is_checked: bool = False) -> bool:
        """Return whether the attempt was waiting for that member, as does `handle_failure`.

        `is_checked` says that the step's frame has passed `is_matrix_admissible` for this model.
        """
        is_token = edge_index == self._last_edge_index and member_id == self._last_member_id
        if self.ended.done() or not (is_token or member_id in self.ticket.member_ids):
            return False
        block_index = edge_index - 1 if is_token else self.ticket.member_ids.index(member_id)
        try:
            if not is_token and (edge_index != block_index + 1 or edge_index not in self._hashers):
                raise ProtocolError(f"edge_index={edge_index} is not a relayed edge of this member")
            self._accept_step(edge_index, step, is_checked)
        except ProtocolError as error:
            self.avoid_suspects(block_index)
            self.fail_block(block_index, str(error))
        except ShardexError as error:
            self.end(error)
        return True

    def handle_failure(self, member_id: str, failure: JobFailed) -> bool:
        if self.ended.done() or member_id not in self.ticket.member_ids:
            return False
        block_index = self.ticket.member_ids.index(member_id)
        member = self.members[block_index]
        if failure.cause == FailureCause.INPUT:
            self.avoid_suspects(block_index)
        elif failure.cause == FailureCause.LINK and not all(self.ticket.relayed_edges[block_index : block_index + 2]):
            member.relay_edges(1)
        elif failure.cause != FailureCause.NO_PREFIX or self.committed_count or not self.ticket.cached_token_count:
            member.back_off()
            min_duration_s = MIN_FULL_DURATION_S if failure.cause == FailureCause.FULL else MIN_FAILURE_DURATION_S
            member.failures.record_failure(get_monotonic_s(), min_duration_s)
        if failure.cause == FailureCause.FULL:
            self.end(OverloadedError(f"the member with block_index={block_index} is full: {failure.reason}"))
        elif failure.cause == FailureCause.NO_LEASE:  # If no holder has one, the stream pauses at its front end.
            self.end(OutageError(f"the member with block_index={block_index} refuses: {failure.reason}"))
        elif failure.cause == FailureCause.INPUT:  # It may have refused rightly, so the error does not name it.
            self.end(UnavailableError(f"the input of block_index={block_index} was refused: {failure.reason}"))
        else:
            self.fail_block(block_index, failure.reason)
        return True

    def avoid_suspects(self, block_index: int, has_failed: bool = True) -> None:
        """Avoid the member at `block_index` or, if its input edge was direct, relay all that could be the cause."""
        if self.ticket.is_resumed and not self.committed_count:
            return  # A replacement waits for both neighbours. If resuming keeps failing, a recomputation shows why.
        first_index = max(index for index in self._hashers if index <= block_index)
        for member in self.members[first_index : block_index + 1]:
            if has_failed:
                member.relay_edges()
            else:
                member.relay_after_delay()
        if first_index == block_index:
            self.members[block_index].back_off()
            if has_failed:
                self.members[block_index].failures.record_failure(get_monotonic_s())

    def fail_block(self, block_index: int, reason: str) -> None:
        member_id = self.ticket.member_ids[block_index]
        self.end(UnavailableError(f"member_id={member_id} failed at block_index={block_index}: {reason}"))

    def _accept_step(self, edge_index: int, step: Step, is_checked: bool) -> None:
        if self._timers and (timer := self._timers.get(edge_index - 1)):
            timer.record_output(step.position)
        if edge_index == self._last_edge_index:
            self._accept_token(step)
        else:
            self._relay_step(edge_index, step, is_checked)

    def _get_digest(self, edge_index: int, token_count: int) -> bytes:
        """Return the digest of a relayed edge's first `token_count` positions. Without drafts, it has no others."""
        return self._hashers[edge_index].digest()

    def _continue_after(self, token_bytes: bytes) -> None:
        self._issue_tokens(token_bytes)
        self.on_ready(self)

    def _issue_tokens(self, payload: bytes) -> None:
        self._hashers[0].update(payload)
        self._first_edge.append_bytes(payload)
        self._ready_steps.append(Step(self.ticket.ticket_id, self.issued_count, payload))
        self.issued_count += len(payload) // TOKEN_SIZE_BYTES
        self.issued_at_s = math.inf

    def _send_step(self, edge_index: int, step: Step) -> None:
        step.ticket = self._sealed_ticket if step.position == self.ticket.cached_token_count else None
        if (timer := self._timers.get(edge_index)) and step.position >= self.ticket.prompt_token_count:
            timer.record_input(step.position)
        if connection := self.members[edge_index].connection:
            is_prefill = step.position < self.ticket.prompt_token_count and not self._is_cheap_prompt(edge_index, step)
            self._outbox.add_step(connection, edge_index, step, is_prefill)

    def _is_cheap_prompt(self, edge_index: int, step: Step) -> bool:
        layout, position = self.model.layout, self.ticket.cached_token_count
        token_count = self.ticket.prompt_token_count - position
        is_whole = len(step.payload) == token_count * layout.row_sizes_bytes[edge_index]
        return is_whole and is_cheap_prompt(layout, edge_index, position, token_count)

    def _relay_step(self, edge_index: int, step: Step, is_checked: bool) -> None:
        layout, position = self.model.layout, self.relayed_counts[edge_index]
        token_count, remainder = divmod(len(step.payload), layout.row_sizes_bytes[edge_index])
        prompt_count = self.ticket.prompt_token_count
        limit = min(self.issued_count - position, max(1, prompt_count - position))
        if remainder or step.position != position or not 0 < token_count <= limit:
            raise ProtocolError(f"unexpected step with position={step.position} and {len(step.payload)} bytes")
        if not (is_checked or is_admissible(self.model.manifest.content, edge_index, step.payload)):
            for member in self.members[: edge_index - 1]:  # An input near the limit makes an honest output exceed it.
                member.back_off()
            self._reject_output(edge_index, step.payload, position + token_count)
            self.avoid_suspects(edge_index - 1)
            raise InadmissibleOutputError(  # The model itself may be the cause, so the error names no member.
                f"the output of block_index={edge_index - 1} at position={position} is outside the manifest's range"
            )
        self._hashers[edge_index].update(step.payload)
        self.relayed_counts[edge_index] += token_count
        if position + token_count >= prompt_count:
            self._verify_commitments(edge_index, step, position + token_count)
        self._copies.append_payload(edge_index, step.payload)
        self._send_step(edge_index, step)

    def _reject_output(self, edge_index: int, payload: bytes, token_count: int) -> None:
        """No draw covers this output. A replica can judge it only if its member was already witnessed."""
        self.members[edge_index - 1].witnessed_job_count = WITNESSED_JOB_COUNT
        if not self.ticket.cached_token_count:
            self._copies.append_payload(edge_index, payload)
            read_edge = functools.partial(self._copies.read_edge, token_count)
            self.rejected_job = edge_index - 1, CommittedAttempt(self.model, self.ticket, token_count, [], read_edge)

    def _verify_commitments(self, edge_index: int, step: Step, token_count: int) -> bytes:
        """Return the digests of the edges up to `edge_index`, for `token_count` positions, or raise ProtocolError."""
        digests = self._get_digest(0, token_count) + step.digests
        if len(step.digests) != edge_index * DIGEST_SIZE_BYTES:
            raise ProtocolError(f"the step on edge_index={edge_index} has {len(step.digests)} bytes of digests")
        for index in self._complete_edge_indices:
            offset = index * DIGEST_SIZE_BYTES
            if index <= edge_index and not digests.startswith(self._get_digest(index, token_count), offset):
                raise ProtocolError(f"the digest of edge_index={index} is not that of the bytes received")
        invalid_index = find_invalid_tag(self._job_keys[:edge_index], token_count, digests, step.tags, self.branch)
        if invalid_index is not None:
            raise ProtocolError(f"the step lacks a valid commitment of block_index={invalid_index}")
        return digests

    def _append_trace(self, part: bytes) -> None:
        self._hashers[self._last_edge_index].update(part)
        self._last_edge.append_bytes(part)

    def _accept_token(self, step: Step) -> None:
        row = payload = step.payload
        manifest, layout = self.model
        if self.committed_count:
            token_count = self.committed_count + 1
        else:
            token_count = self.ticket.prompt_token_count
            if token_count > self.issued_count:  # The trace is still being copied.
                raise ProtocolError(f"position={step.position} was not issued")
            if self._copied_size_bytes and step.position == 0:
                self._copied_size_bytes, self._hashers[self._last_edge_index] = 0, blake3(self.ticket.ticket_id)
                self._last_edge.truncate(0)
            missing_trace_bytes = get_trace_size_bytes(manifest.content, token_count) - len(self._last_edge)
            if len(payload) == TRACE_PART_SIZE_BYTES <= missing_trace_bytes:
                self._append_trace(payload)
                return
            row = payload[missing_trace_bytes:]
        if step.position != token_count - 1 or len(row) != layout.row_sizes_bytes[-1]:
            raise ProtocolError(f"unexpected token with position={step.position} and {len(payload)} bytes")
        if token_count > self.issued_count:
            raise ProtocolError(f"position={step.position} was not issued")
        token_id = int.from_bytes(row[-TOKEN_SIZE_BYTES:], "little")
        if token_id >= manifest.content.architecture.vocabulary_size:
            raise ProtocolError(f"token_id={token_id} is outside the vocabulary")
        self._hashers[self._last_edge_index].update(payload)
        self.edge_digests = self._verify_commitments(self._last_edge_index, step, token_count)
        self._last_edge.append_bytes(payload)
        if not self.committed_count:
            for member in self._witnessed_members:
                member.count_witnessed_job()
        self.committed_count = token_count
        self._release_token(token_id, row)

    def _release_token(self, token_id: int, row: bytes) -> None:
        """`row` ends in `token_id`."""
        is_continued = self._handle_token(self, token_id)
        if is_continued and self.committed_count < self.reserved_count:
            self._continue_after(row[-TOKEN_SIZE_BYTES:])
        elif is_continued and self.committed_count < self.ticket.max_token_count:
            self._paused_token_bytes, self.issued_at_s = row[-TOKEN_SIZE_BYTES:], math.inf
            self.on_pause(self)
        else:
            for member in self.members:
                member.failures.clear_failures()
            self.end(None)
