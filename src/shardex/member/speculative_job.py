"""A job whose gateway sends draft tokens ahead of the committed ones, and rolls the rejected ones back."""

from collections.abc import Callable, Sequence, Sized

from shardex.chain.branches import MAX_UNCOMMITTED_COUNT, RollbackHasher, is_rollback_authentic
from shardex.chain.messages import Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket
from shardex.errors import InvalidInputError
from shardex.member.job import Job, LoadedBlock
from shardex.model.execution.block import BlockStep, KvCache
from shardex.transport.connection import Connection


class SpeculativeJob(Job):
    """Decode steps arrive and leave as single rows. Those that wait together are merged, and computed in one pass.

    `running_jobs` is the member's, and its size tells the gateway how much idle time there is for drafts.
    """

    is_speculative = True

    def __init__(
        self,
        ticket: Ticket,
        job_key: bytes,
        loaded: LoadedBlock,
        gateway: Connection,
        handle_end: Callable[[Job, KvCache], None],
        spool: Spool,
        running_jobs: Sized,
    ) -> None:
        super().__init__(ticket, job_key, loaded, gateway, handle_end)
        self._spool = spool
        self._running_jobs = running_jobs
        self._running_rows: list[Step] = []  # The decode steps that `running_step` joins.
        self._rollback_hashers: list[RollbackHasher] = []  # Once the prompt is computed.
        self._rejected_count = 0
        self._max_rejected_count = ticket.max_rejected_count
        self._stops_drafts = False
        self._discarded_count = 0  # Positions that have left the cache, but not yet the digests and the spool.

    def stop_drafts(self) -> int:
        """Ask the gateway for no further drafts, and return the spool bytes that the job then no longer needs.

        The request travels with the next output. One rollback may precede it, and that output may cause another.
        """
        has_output = self.computed_count >= self.prompt_token_count
        max_count = self._rejected_count + (2 * MAX_UNCOMMITTED_COUNT if has_output else 0)
        row_count = max(0, self._max_rejected_count - max_count)
        self._max_rejected_count -= row_count
        self._stops_drafts = True
        block_index = self.loaded.block_index
        return row_count * sum(self.loaded.layout.row_sizes_bytes[block_index : block_index + 2])

    def accept_step(self, step: Step, is_admissible: bool = False) -> None:
        if self.received_count < self.prompt_token_count:
            step.branch = 0
        elif step.branch != self.branch:
            self._start_branch(step)
        elif len(self.pending_steps) >= MAX_UNCOMMITTED_COUNT:
            raise InvalidInputError(f"more than {MAX_UNCOMMITTED_COUNT} decode steps are waiting")
        super().accept_step(step, is_admissible)

    def take_step(self) -> BlockStep:
        """Start all pending decode steps."""
        position = self.pending_steps[0].position
        if position < self.prompt_token_count:
            return super().take_step()
        assert self.cache is not None
        if position < self.computed_count:
            self.cache.truncate(position)
            self._discarded_count, self.computed_count = self.computed_count - position, position
        self._running_rows = rows = list(self.pending_steps)
        self.pending_steps.clear()
        self.running_step = Step(self.ticket.ticket_id, position, b"".join([row.payload for row in rows]))
        return BlockStep(self.cache, self.running_step.payload, self.ticket.sampling, len(rows))

    def complete_step(self, output: bytes, committed_input: bytes, committed_output: bytes) -> Sequence[Step]:
        """Return no steps if a rollback has arrived meanwhile."""
        if self.running_step.position < self.prompt_token_count:
            steps = super().complete_step(output, committed_input, committed_output)
            if self.computed_count == self.prompt_token_count:
                hashers = self._input_hasher, self._output_hasher
                self._rollback_hashers = [RollbackHasher(hasher, self.computed_count) for hasher in hashers]
                self._input_hasher, self._output_hasher = self._rollback_hashers
        else:
            if self._discarded_count:
                self._discard_evidence()
            steps, self._running_rows = self._running_rows, []
            tensors = [_split_rows(tensor, len(steps)) for tensor in (output, committed_input, committed_output)]
            for row, *parts in zip(steps, *tensors, strict=True):
                self.running_step = row
                super().complete_step(*parts)
            if steps[0].branch != self.branch:
                return ()
        for step in steps:
            step.job_count = max(step.job_count, len(self._running_jobs))
            step.stops_drafts |= self._stops_drafts
        return steps

    def _start_branch(self, step: Step) -> None:
        """Drop the waiting steps. The computed positions are discarded later, when no thread uses the cache."""
        position, rejected_count = step.position, self.received_count - step.position
        if not (
            step.branch == position > self.branch
            and position <= self.computed_count
            and rejected_count <= min(MAX_UNCOMMITTED_COUNT, self._max_rejected_count - self._rejected_count)
            and is_rollback_authentic(self.job_key, self.loaded.block_index, position, step.rollback_tags)
        ):
            raise InvalidInputError(
                f"invalid rollback to position={position} and branch={step.branch}, "
                f"after {self.received_count} positions of branch={self.branch}"
            )
        self.pending_steps.clear()
        self._rejected_count += rejected_count
        self.branch = self.received_count = position

    def _discard_evidence(self) -> None:
        for edge_index, hasher in enumerate(self._rollback_hashers, self.loaded.block_index):
            hasher.truncate(self.computed_count)
            size_bytes = self._discarded_count * self.loaded.layout.row_sizes_bytes[edge_index]
            self._spool.discard_tail(self.ticket.ticket_id, edge_index, size_bytes)
        self._discarded_count = 0


def _split_rows(tensor: bytes, row_count: int) -> list[bytes]:
    size_bytes = len(tensor) // row_count
    return [tensor[index * size_bytes : (index + 1) * size_bytes] for index in range(row_count)]
