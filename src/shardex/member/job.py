"""A member's state for one job."""

import collections
from typing import NamedTuple

from shardex.chain.checks import JobTensors
from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S, ChainLayout
from shardex.chain.messages import Step
from shardex.chain.ticket import SealedTicket, Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, NotFoundError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.admissibility import is_admissible
from shardex.model.block import Block, BlockStep, KvCache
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
    """A job runs until `end`, and holds its tensors as evidence until the gateway releases it."""

    def __init__(
        self,
        sealed_ticket: SealedTicket,
        ticket: Ticket,
        custody_marks: bytes,
        loaded: LoadedBlock,
        gateway: Connection,
    ) -> None:
        self.sealed_ticket = sealed_ticket
        self.ticket = ticket
        self.custody_marks = custody_marks
        self.loaded = loaded
        self.block = loaded.block
        self.gateway = gateway
        self.source = self.destination = gateway  # The connections of the input and output edges.
        self.cache: KvCache | None = None  # None once the job has ended.
        self.pending_steps: collections.deque[PendingStep] = collections.deque()
        self.computed_count = 0
        self.charged_bytes = 0
        self.active_at_s = get_monotonic_s()
        self._received_count = 0
        self._inputs: list[bytes] = []
        self._outputs: list[bytes] = []

    @property
    def is_running(self) -> bool:
        return self.cache is not None

    def accept_step(self, step: Step) -> int:
        """Queue `step` and return its token count. Raise InvalidInputError if it is not a valid continuation."""
        manifest, block_index, _, layout = self.loaded
        token_count = len(step.payload) // layout.row_sizes_bytes[block_index]
        remaining_prompt_count = self.ticket.prompt_token_count - self._received_count
        limit = min(max(1, remaining_prompt_count), self.ticket.max_token_count - self._received_count)
        if step.position != self._received_count or not 0 < token_count <= limit:
            raise InvalidInputError(
                f"step has position={step.position} and token_count={token_count}; "
                f"expected position={self._received_count} and 1 to {limit} tokens"
            )
        if not is_admissible(manifest.content, block_index, step.payload):
            raise InvalidInputError(f"the input at position={step.position} is outside the manifest's range")
        self._received_count += token_count
        self.pending_steps.append(PendingStep(step, token_count))
        self.active_at_s = get_monotonic_s()
        return token_count

    def create_block_step(self, cache: KvCache) -> BlockStep:
        """Describe the oldest pending step to the block."""
        step, token_count = self.pending_steps[0]
        is_sampled = step.position + token_count >= self.ticket.prompt_token_count
        return BlockStep(cache, step.payload, self.ticket.sampling if is_sampled else None)

    def complete_step(self, output: bytes) -> Step:
        """Record the output of the oldest pending step, and return that step."""
        step, token_count = self.pending_steps.popleft()
        self._inputs.append(step.payload)
        self._outputs.append(output)
        self.computed_count += token_count
        return step

    def estimate_prefill_wait_s(self) -> float:
        """Return how long the job may be idle because the slowest allowed chain still computes the prompt."""
        ticket = self.ticket
        has_decode_steps = ticket.max_token_count > ticket.prompt_token_count
        if self.gateway.is_closed or (has_decode_steps and not self.is_running):
            return 0.0
        return ticket.prompt_token_count * sum(self.loaded.layout.parameter_counts) / MIN_MULTIPLICATIONS_PER_S

    def end(self) -> None:
        self.active_at_s = get_monotonic_s()  # The last step may have arrived before a long prefill.
        self.cache = None
        self.pending_steps.clear()

    def get_tensors(self, token_count: int) -> JobTensors:
        """Return the inputs and outputs of the first `token_count` positions."""
        if token_count > self.computed_count:
            raise NotFoundError(f"token_count={token_count} exceeds the {self.computed_count} positions computed")
        _, block_index, _, layout = self.loaded
        prompt_token_count = self.ticket.prompt_token_count
        # Keeping the joined tensors frees the steps' buffers while they are in the cache, and saves a check the join.
        self._inputs, self._outputs = [b"".join(self._inputs)], [b"".join(self._outputs)]
        return JobTensors(
            self._inputs[0][: layout.get_edge_size_bytes(block_index, token_count, prompt_token_count)],
            self._outputs[0][: layout.get_edge_size_bytes(block_index + 1, token_count, prompt_token_count)],
        )
