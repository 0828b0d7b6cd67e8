"""A member's state for one running job."""

import asyncio
import collections
from collections.abc import Callable
from typing import NamedTuple

from blake3 import blake3

from shardex.chain.branches import Hasher
from shardex.chain.commitments import compute_tag
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import FailureCause, JobFailed, Step
from shardex.chain.ticket import Ticket
from shardex.errors import InvalidInputError, VerificationError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.execution.block import Block, BlockStep, KvCache
from shardex.transport.connection import Connection


class LoadedBlock(NamedTuple):
    manifest: VerifiedManifest
    block_index: int
    block: Block
    layout: ChainLayout

    @property
    def is_last(self) -> bool:
        return self.block_index == self.layout.block_count - 1


class PendingStep(NamedTuple):
    step: Step
    token_count: int


class Job:
    """A job runs from when it has a cache until `end`, which calls `handle_end` once. Its tensors are in the spool."""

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
        self.pending_steps: collections.deque[PendingStep] = collections.deque()
        self.branch = 0
        self.received_count = self.computed_count = ticket.cached_token_count
        self.is_restoring = ticket.cached_token_count > 0  # No step runs until the digests cover the cached positions.
        self.progress: asyncio.Event | None = None  # Set when a cached step is rebuilt, and when the job ends.
        self._input_hasher: Hasher = blake3(ticket.ticket_id)
        self._output_hasher: Hasher = blake3(ticket.ticket_id)
        self._prefix_hasher: blake3 | None = None
        self._inherited_digests = bytearray()  # The routing digests in a resumed job's cached output rows.
        self.needs_trace = loaded.layout.has_experts and loaded.is_last
        self._handle_end = handle_end

    @property
    def is_running(self) -> bool:
        return self.cache is not None

    def accept_step(self, step: Step) -> None:
        """Queue `step`. Raise InvalidInputError if it is not a valid continuation."""
        _, block_index, block, layout = self.loaded
        token_count = len(step.payload) // layout.row_sizes_bytes[block_index]
        remaining_prompt_count = self.ticket.prompt_token_count - self.received_count
        if remaining_prompt_count > 0:
            limit = min(remaining_prompt_count, layout.prefill_step_token_count)
        else:
            limit = 0 if self.is_restoring else min(1, self.ticket.max_token_count - self.received_count)
        if step.position != self.received_count or not 0 < token_count <= limit:
            raise InvalidInputError(
                f"step has position={step.position} and token_count={token_count}; "
                f"expected position={self.received_count} and 1 to {limit} tokens"
            )
        if not block.is_admissible(step.payload):
            raise InvalidInputError(f"the input at position={step.position} is outside the manifest's range")
        self.received_count += token_count
        self.pending_steps.append(PendingStep(step, token_count))

    def commit_prefix(self, edge_index: int, part: bytes, committed_part: bytes) -> None:
        """Add the next rows of the cached positions to an edge's digest."""
        (self._input_hasher if edge_index == self.loaded.block_index else self._output_hasher).update(committed_part)
        if self.ticket.is_resumed and edge_index == self.loaded.block_index:
            self._prefix_hasher = (self._prefix_hasher or blake3(self.ticket.prefix_ticket_id)).update(part)
        elif self.ticket.is_resumed and self.block.layout.routing_size_bytes:
            self._inherited_digests += self.block.layout.read_output_digests(part).tobytes()

    def verify_prefix(self) -> None:
        """Raise VerificationError unless a resumed job has the failed one's input and experts. Others convict."""
        digests, hasher = self.ticket.prefix_digests, self._prefix_hasher
        if digests and (hasher is None or hasher.digest() != digests[self.loaded.block_index]):
            raise VerificationError("the cached input is not the one that the failed ticket committed")
        if self.cache and not self.cache.routing_digests.startswith(self._inherited_digests):
            raise VerificationError("the cached positions ran other experts than the inherited rows claim")

    def take_trace(self, cache: KvCache) -> bytes:
        """Return the bytes that precede the first output row, if `needs_trace`."""
        self.needs_trace = False
        return self.block.layout.create_trace(cache.routing_digests, self.ticket.prompt_token_count)

    def complete_cached_step(self) -> None:
        """Drop the oldest pending step, which only rebuilt the cache."""
        self.computed_count += self.pending_steps.popleft().token_count
        if self.progress:
            self.progress.set()

    def create_block_step(self, cache: KvCache) -> BlockStep:
        """Describe the oldest pending step to the block."""
        step, token_count = self.pending_steps[0]
        is_sampled = step.position + token_count >= self.ticket.prompt_token_count
        return BlockStep(cache, step.payload, self.ticket.sampling if is_sampled else None, 1, self.is_restoring)

    def complete_step(self, output: bytes, committed_input: bytes, committed_output: bytes) -> list[Step]:
        """Add the oldest pending step to the digests, and return the steps for the next edge."""
        step, token_count = self.pending_steps.popleft()
        return [self._commit_step(step, token_count, output, committed_input, committed_output)]

    def _commit_step(
        self, step: Step, token_count: int, output: bytes, committed_input: bytes, committed_output: bytes
    ) -> Step:
        self.computed_count += token_count
        self._input_hasher.update(committed_input)
        self._output_hasher.update(committed_output)
        result = Step(step.ticket_id, step.position, output)
        if self.computed_count >= self.ticket.prompt_token_count:
            # The sizes are fixed here, so that an upstream member cannot make this member's message malformed.
            block_index, output_digest = self.loaded.block_index, self._output_hasher.digest()
            tag = compute_tag(
                self.job_key, self.computed_count, self._input_hasher.digest() + output_digest, self.branch
            )
            result.digests = step.digests[: block_index * len(output_digest)] + output_digest
            result.tags = step.tags[: block_index * len(tag)] + tag
        if self.destination is not self.gateway:
            result.ticket = step.ticket if step.position == self.ticket.cached_token_count else None
        elif self.loaded.is_last:
            result.position = self.computed_count - 1
        return result

    def fail(self, cause: FailureCause, reason: str) -> None:
        self.end()
        self.gateway.send(JobFailed(self.ticket.ticket_id, cause, reason))

    def end(self) -> None:
        if (cache := self.cache) is not None:
            self.cache = None
            self.pending_steps.clear()
            if self.progress:
                self.progress.set()
            self._handle_end(self, cache)
