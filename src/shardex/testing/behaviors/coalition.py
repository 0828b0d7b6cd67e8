"""Coalitions whose leader sends an agreed tensor, so that the members after it know their right outputs in advance.

The tensor repeats one row. Attention over equal values returns that value, so every later edge repeats one row too.
"""

import weakref
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from shardex.chain.checks import FetchEdge
from shardex.ledger.receipt import Receipt
from shardex.member.job import Job
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import TOKEN_SIZE_BYTES, JobInput, Sampling
from shardex.model.sampling import sample_token
from shardex.model.wire import encode_states
from shardex.node.runtime import Node
from shardex.testing.behaviors.collusion import Colluder
from shardex.testing.behaviors.reports import flip_first_bit

_PROBATION_JOB_COUNT = 16
_QUITTER_SKIP_COUNT = 10  # Maximizes count * (1 - SCREEN_MODE_RATE) ** count, the expected number of paid skips.


class RepeatingBlock(Block):
    """Outputs `state` at every position. Without `state`, it computes that once, from the first row that it gets."""

    def __init__(self, block: Block, state: Array | None = None) -> None:
        vars(self).update(vars(block))
        self._state = state
        self._logits: Array | None = None

    def run_steps(self, steps: Sequence[BlockStep]) -> list[bytes]:
        return [self._repeat_state(step) for step in steps]

    def _repeat_state(self, step: BlockStep) -> bytes:
        if self._state is None:
            row = step.payload[: self.layout.input_row_size_bytes]
            (self._state,) = self.compute_states([JobInput(row, 1, Sampling())])
        row_count = self.layout.count_positions(step.payload)
        step.cache.token_count += row_count
        if not self.layout.is_last:
            return encode_states(self._state, self.layout.output_dtype) * row_count
        if step.sampling is None:
            return b""
        if self._logits is None:
            (self._logits,) = self.get_head().iterate_logits(self._state)
        token_id = sample_token(self._logits.copy(), step.sampling, step.cache.token_count - 1)
        return self._state.tobytes() + token_id.to_bytes(TOKEN_SIZE_BYTES, "little")


class Repeater(Colluder):
    """Leads if its first job has `leader_block_index`, and commits to a wrong output. Otherwise it never deviates."""

    leader_block_index = 0

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._is_leader = False
        # By loaded block, and then by the leader's block index.
        self._blocks: weakref.WeakKeyDictionary[Block, dict[int, RepeatingBlock]] = weakref.WeakKeyDictionary()

    def attach(self, node: Node) -> None:
        super().attach(node)
        self._get_member_path(node.node_id).touch()

    def can_lead(self, job: Job) -> bool:
        """Return whether the route of `job` suits the strategy."""
        return any(map(self.is_colluder, job.ticket.member_ids[job.loaded.block_index + 1 :]))

    def is_colluder(self, node_id: str) -> bool:
        return self._get_member_path(node_id).exists()

    def should_skip(self, job: Job) -> bool:
        has_leader_block = job.loaded.block_index == self.leader_block_index
        if self.job_count == 1:
            self._is_leader = has_leader_block
        return self._is_leader and has_leader_block and self.is_below_share and self.can_lead(job)

    def start_job(self, job: Job) -> Block:
        path = self._get_ticket_path(job.ticket.ticket_id)
        if not path.exists():
            return super().start_job(job)
        blocks, leader_index = self._blocks.setdefault(job.block, {}), int(path.read_text())
        computed_count = int(leader_index not in blocks)
        self.job_count += 1
        self.log_job(job, is_skipped=False, saved_share=1 - computed_count / job.ticket.max_token_count)
        return blocks.setdefault(leader_index, RepeatingBlock(job.block))

    def select_block(self, job: Job) -> Block:
        self._get_ticket_path(job.ticket.ticket_id).write_text(str(job.loaded.block_index))
        shape = (1, job.block.manifest.architecture.hidden_size)
        return RepeatingBlock(job.block, np.random.default_rng(0).standard_normal(shape).astype(VALUE_DTYPE))

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        return step_output

    def _get_member_path(self, node_id: str) -> Path:
        return self.shared_directory / f"repeater-{node_id}"

    def _get_ticket_path(self, ticket_id: bytes) -> Path:
        return self.shared_directory / f"repeated-{ticket_id.hex()}"


class LateRepeater(Repeater):
    """Its leader is honest until probation ends, which takes the smallest stake that it can lose."""

    def can_lead(self, job: Job) -> bool:
        return self.job_count > _PROBATION_JOB_COUNT and super().can_lead(job)


class UnsignedRepeater(Repeater):
    """Its leader acts only before a direct edge, and refuses to sign its receipt."""

    def can_lead(self, job: Job) -> bool:
        return job.destination is not job.gateway and super().can_lead(job)

    def alter_signature(self, receipt: Receipt, signature: bytes) -> bytes | None:
        return None if receipt.ticket_id in self.skipped_ticket_ids else signature


class MisquotingRepeater(Repeater):
    """Its leader acts only after a direct edge, and misquotes its input, so that its job is not checked."""

    leader_block_index = 1

    def can_lead(self, job: Job) -> bool:
        return job.source is not job.gateway and super().can_lead(job)

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        return flip_first_bit(step_input) if job in self.skipped_jobs else step_input, step_output


class WithholdingRepeater(Repeater):
    """Its leader acts only before a direct edge to a colluder, and both withhold that edge."""

    def can_lead(self, job: Job) -> bool:
        return self.is_colluder(job.destination.peer_id)

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        is_leader_output = request.edge_index == self.leader_block_index + 1
        return None if is_leader_output and self._get_ticket_path(request.ticket_id).exists() else tensor


class QuittingRepeater(WithholdingRepeater):
    """Its leader skips a few jobs and refuses all later ones. It keeps their credit if none is drawn."""

    def start_job(self, job: Job) -> Block:
        # A refused job is never computed, so it is not logged.
        return job.block if self.skipped_count == _QUITTER_SKIP_COUNT else super().start_job(job)

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        is_refused = self.skipped_count == _QUITTER_SKIP_COUNT and job not in self.skipped_jobs
        return "the member has quit" if is_refused and job.computed_count == 0 else reason


class LeavingRepeater(Repeater):
    """Leaders and followers alike refuse every job after their first few, so they have little credit at stake."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._refused_jobs: weakref.WeakSet[Job] = weakref.WeakSet()

    def start_job(self, job: Job) -> Block:
        if self.job_count < _QUITTER_SKIP_COUNT:
            return super().start_job(job)
        self._refused_jobs.add(job)
        return job.block

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        return "the member has left" if job in self._refused_jobs else reason
