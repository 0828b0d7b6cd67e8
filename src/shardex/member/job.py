"""A member's state for one running job.

A step passes through three calls, and a job has at most one step between the last two:

    accept_step    checks that it continues the job, and queues it in `pending_steps`
    take_step      makes the oldest rows the `running_step`, dividing or joining the prompt's steps as asked
    complete_step  adds that step to the digests, and turns it into the step for the next edge

The steps of a regular frame are never queued, and need only `commit_rows`; see `runner.py`.
"""

import asyncio
import collections
import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from shardex.chain.branches import Hasher
from shardex.chain.commitments import DIGEST_SIZE_BYTES, TAG_SIZE_BYTES, compute_tag
from shardex.chain.layout import ChainLayout, JobSize
from shardex.chain.messages import FailureCause, JobFailed, Step
from shardex.chain.ticket import Ticket
from shardex.errors import InvalidInputError, VerificationError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.execution.block import Block, BlockStep, KvCache
from shardex.model.job import TRACE_PART_SIZE_BYTES, get_trace_size_bytes
from shardex.transport.connection import Connection

_NO_STEP = Step(b"", 0, b"")


class LoadedBlock(NamedTuple):
    manifest: VerifiedManifest
    block_index: int
    block: Block
    layout: ChainLayout

    @property
    def is_last(self) -> bool:
        return self.block_index == self.layout.block_count - 1


class Job:
    """A job runs from when it has a cache until `end`, which calls `handle_end` once. Its tensors are in the spool."""

    is_speculative = False

    def __init__(
        self,
        ticket: Ticket,
        job_key: bytes,
        loaded: LoadedBlock,
        gateway: Connection,
        handle_end: Callable[["Job", KvCache], None],
    ) -> None:
        self.ticket = ticket
        self.job_key = job_key
        self.loaded = loaded
        self.block = loaded.block
        self.gateway = gateway
        self.source = self.destination = gateway  # The connections of the input and output edges.
        self.cache: KvCache | None = None  # None once the job has ended.
        self.pending_steps: collections.deque[Step] = collections.deque()
        self.running_step = _NO_STEP
        self.row_size_bytes = loaded.layout.row_sizes_bytes[loaded.block_index]  # Of the input.
        self.prompt_token_count, self.max_token_count = ticket.prompt_token_count, ticket.max_token_count
        self.reserved_count = ticket.reserved_token_count  # No later position is accepted.
        self.reserved_bytes = 0  # Of memory, for those positions.
        self.branch = 0
        self.received_count = self.computed_count = ticket.cached_token_count
        self.is_restoring = ticket.cached_token_count > 0  # No step runs until the digests cover the cached positions.
        self._held_steps: list[Step] = []  # Those that arrive meanwhile.
        self.may_be_resumed = False  # It has failed, here or at another member.
        self.progress: asyncio.Event | None = None  # Set when cached positions are rebuilt, and when the job ends.
        # The sizes of the earlier blocks' commitments.
        self._digest_size_bytes = loaded.block_index * DIGEST_SIZE_BYTES
        self._tag_size_bytes = loaded.block_index * TAG_SIZE_BYTES
        self._input_hasher: Hasher = blake3(ticket.ticket_id)
        self._output_hasher: Hasher = blake3(ticket.ticket_id)
        self._prefix_hashers: dict[int, blake3] = {}  # Of a resumed job, by edge index, with the failed job's salt.
        self._inherited_choices = bytearray()  # The experts in a resumed job's cached output rows.
        self.needs_trace = loaded.layout.has_experts and loaded.is_last
        self._trace_offset = 0  # Of the first byte of the trace that has not been committed.
        self._replaces_trace = False  # The gateway's copy may have other choices than this job's rebuilt cache.
        self._handle_end = handle_end

    @property
    def is_running(self) -> bool:
        return self.cache is not None

    def compute_size(self, token_count: int) -> JobSize:
        ticket, (_, block_index, _, layout) = self.ticket, self.loaded
        return layout.compute_job_size(block_index, token_count, ticket.prompt_token_count, ticket.max_rejected_count)

    def accept_step(self, step: Step, is_admissible: bool = False) -> None:
        """Queue `step`, or raise InvalidInputError. `is_admissible` says that its rows have passed that check."""
        position = self.received_count
        token_count = len(step.payload) // self.row_size_bytes
        limit = self.prompt_token_count - position
        if limit <= 0:
            limit = position < self.reserved_count and not self.is_restoring
        if step.position != position or not 0 < token_count <= limit:
            raise InvalidInputError(
                f"step has position={step.position} and token_count={token_count}; "
                f"expected position={position} and 1 to {limit:d} tokens"
            )
        if not (is_admissible or self.loaded.block.is_admissible(step.payload)):
            raise InvalidInputError(f"the input at position={position} is outside the manifest's range")
        self.received_count = position + token_count
        (self._held_steps if self.is_restoring else self.pending_steps).append(step)

    def end_restoring(self) -> None:
        self.is_restoring = False
        self.pending_steps += self._held_steps
        self._held_steps.clear()

    def commit_prefix(self, edge_index: int, part: bytes, committed_part: bytes) -> None:
        """Add the next rows of the cached positions to an edge's digest."""
        (self._input_hasher if edge_index == self.loaded.block_index else self._output_hasher).update(committed_part)
        if self.ticket.is_resumed:
            self._prefix_hashers.setdefault(edge_index, blake3(self.ticket.prefix_ticket_id)).update(part)
            if edge_index > self.loaded.block_index and self.block.layout.routing_size_bytes:
                layout, size_bytes = self.block.layout, self.block.layout.output_row_size_bytes
                for offset in range(0, len(part), size_bytes):
                    self._inherited_choices += part[offset + layout.output_state_size_bytes : offset + size_bytes]

    def verify_prefix(self) -> None:
        """Raise VerificationError unless a resumed job has the failed one's edges and experts.

        Another input would convict this member, and another output would make its commitment invalid.
        """
        for edge_index, hasher in self._prefix_hashers.items():
            if hasher.digest() != self.ticket.prefix_digests[edge_index]:
                raise VerificationError(f"edge_index={edge_index} is not the one that the failed ticket committed")
        if self.cache and not self.cache.expert_choices.startswith(self._inherited_choices):
            raise VerificationError("the cached positions ran other experts than the inherited rows claim")

    def take_trace(self, cache: KvCache) -> tuple[bytes, bytes]:
        """Return the whole parts of the trace that `cache` has completed, or at the end of the prompt all the rest.

        The first result is to be sent, and omits the gateway's copy. The second is to be committed.
        """
        start, stop = self._trace_offset, get_trace_size_bytes(self.block.manifest, self.prompt_token_count)
        self.needs_trace = cache.token_count < self.prompt_token_count
        if self.needs_trace:
            stop = min(stop, len(cache.expert_choices)) // TRACE_PART_SIZE_BYTES * TRACE_PART_SIZE_BYTES
        self._trace_offset = stop
        trace = bytes(cache.expert_choices[start:stop])
        return trace if start or self._replaces_trace else trace[self.ticket.copied_trace_size_bytes :], trace

    def count_pending_prompt_rows(self) -> int:
        last = self.pending_steps[-1]
        stop_position = last.position + len(last.payload) // self.row_size_bytes
        return min(stop_position, self.prompt_token_count) - self.pending_steps[0].position

    def take_step(self) -> BlockStep:
        """Start the oldest pending step, which must reach the end of the prompt."""
        assert self.cache is not None
        self.running_step = step = self.pending_steps.popleft()
        return BlockStep(self.cache, step.payload, self.ticket.sampling)

    def take_prompt_step(self, token_count: int) -> BlockStep:
        """Start the oldest `token_count` of `count_pending_prompt_rows`, as one step."""
        assert self.cache is not None
        pending_steps, missing_bytes = self.pending_steps, token_count * self.row_size_bytes
        first_step, payloads = pending_steps[0], []
        while missing_bytes:
            last_step = pending_steps[0]
            payloads.append(last_step.payload[:missing_bytes])
            missing_bytes -= len(payloads[-1])
            if remainder := last_step.payload[len(payloads[-1]) :]:
                position = first_step.position + token_count
                pending_steps[0] = replace(last_step, position=position, payload=remainder, ticket=None)
            else:
                pending_steps.popleft()
        payload, position = b"".join(payloads), first_step.position
        self.running_step = replace(last_step, position=position, payload=payload, ticket=first_step.ticket)
        sampling = self.ticket.sampling if position + token_count == self.prompt_token_count else None
        return BlockStep(self.cache, payload, sampling, 1, self.is_restoring)

    def complete_cached_step(self) -> None:
        """Drop the running step, which only rebuilt the cache."""
        if self.needs_trace and (copied_size_bytes := self.ticket.copied_trace_size_bytes):
            shared_size_bytes = get_trace_size_bytes(self.block.manifest, self.computed_count + 1)
            self._replaces_trace |= shared_size_bytes < copied_size_bytes
        self.computed_count += len(self.running_step.payload) // self.row_size_bytes
        self.running_step = _NO_STEP
        if self.progress:
            self.progress.set()

    def complete_step(self, output: bytes, committed_input: bytes, committed_output: bytes) -> Sequence[Step]:
        """Add the running step to the digests, and return the steps for the next edge."""
        step, self.running_step = self.running_step, _NO_STEP
        token_count = self.computed_count + len(step.payload) // self.row_size_bytes
        step.payload = output
        step.digests, step.tags = self.commit_rows(
            token_count, committed_input, committed_output, step.digests, step.tags
        )
        if step.ticket and (self.destination is self.gateway or step.position != self.ticket.cached_token_count):
            step.ticket = None
        if token_count == self.prompt_token_count and self.loaded.is_last:
            step.position = token_count - 1
        if len(output) >= TRACE_PART_SIZE_BYTES and self.loaded.is_last and token_count <= self.prompt_token_count:
            return self._divide_trace(step)
        return (step,)

    def _divide_trace(self, step: Step) -> list[Step]:
        """Give each whole part of the trace in `step` a step of its own."""
        row_size_bytes = 0 if self.needs_trace else self.loaded.layout.row_sizes_bytes[-1]
        offsets = range(0, len(step.payload) - row_size_bytes + 1, TRACE_PART_SIZE_BYTES)
        parts = [step.payload[start:stop] for start, stop in itertools.pairwise([*offsets, len(step.payload)])]
        steps = [replace(step, payload=part) for part in parts]
        if self._replaces_trace:
            steps[0].position, self._replaces_trace = 0, False
        return steps

    def commit_rows(
        self, token_count: int, input_rows: bytes, output_rows: bytes, digests: bytes, tags: bytes
    ) -> tuple[bytes, bytes]:
        """Extend the edges to `token_count` positions. Return the earlier blocks' commitments and this one's."""
        self.computed_count = token_count
        self._input_hasher.update(input_rows)
        self._output_hasher.update(output_rows)
        if token_count < self.prompt_token_count:
            return b"", b""
        output_digest = self._output_hasher.digest()
        tag = compute_tag(self.job_key, token_count, self._input_hasher.digest() + output_digest, self.branch)
        # The sizes are fixed here, so that an upstream member cannot make this member's frame malformed.
        return digests[: self._digest_size_bytes] + output_digest, tags[: self._tag_size_bytes] + tag

    def fail(self, cause: FailureCause, reason: str) -> None:
        self.end(may_be_resumed=not self.gateway.is_closed)
        self.gateway.send(JobFailed(self.ticket.ticket_id, cause, reason))

    def end(self, may_be_resumed: bool = False) -> None:
        if (cache := self.cache) is not None:
            self.cache, self.may_be_resumed = None, may_be_resumed
            self.pending_steps.clear()
            if self.progress:
                self.progress.set()
            self._handle_end(self, cache)
