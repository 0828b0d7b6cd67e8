"""Cheating on reused prefixes."""

from collections.abc import Sequence
from pathlib import Path

from shardex.chain.checks import FetchEdge
from shardex.member.behavior import Behavior
from shardex.member.job import Job
from shardex.model.execution.block import Block, BlockStep
from shardex.testing.behaviors.cheater import Cheater
from shardex.testing.behaviors.concealment import EvidenceWithholder
from shardex.testing.behaviors.reports import Liar

_DECODE_COUNT_PER_FAILOVER = 4


class StalePrefixUser(Cheater):
    """Extends the KV cache of another conversation, which would save it the memory of this one."""

    def should_skip(self, job: Job) -> bool:
        return job.ticket.cached_token_count > 0 and super().should_skip(job)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        row_size_bytes = job.loaded.layout.row_sizes_bytes[job.loaded.block_index]
        cache = job.block.create_cache(job.ticket.max_token_count)
        row_count = len(step_output) // job.block.layout.output_row_size_bytes
        other_conversation = step_input[:row_size_bytes] * job.computed_count
        job.block.run_steps([BlockStep(cache, other_conversation, None)])
        return job.block.run_steps([BlockStep(cache, step_input, job.ticket.sampling, row_count)])[0]


class PrefixForger(Behavior):
    """After a failover, supplies a replacement with a forged prefix of their shared edge, and commits to the same.

    The argument is the index of that edge. The forgery is far too small for a score to reveal it.
    """

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._ticket_ids: set[bytes] = set()  # Of the jobs whose output is that edge.

    def start_job(self, job: Job) -> Block:
        if job.loaded.block_index + 1 == int(self.argument):
            self._ticket_ids.add(job.ticket.ticket_id)
        return job.block

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        is_forged = request.ticket_id in self._ticket_ids and request.edge_index == int(self.argument)
        return _flip_bit(tensor, -request.offset_bytes) if is_forged else tensor

    def alter_prefix(self, job: Job, edge_index: int, part: bytes) -> bytes:
        """Assumes that the prefix is one part."""
        is_forged = job.ticket.is_resumed and edge_index == job.loaded.block_index + 1 == int(self.argument)
        return _flip_bit(part, 0) if is_forged else part


class PrefixColluder(Behavior):
    """Both ends of the edge whose index is the argument force failovers, and then commit to one forged prefix."""

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        is_due = job.received_count > job.ticket.prompt_token_count + _DECODE_COUNT_PER_FAILOVER
        return "a pretended failure" if is_due and job.loaded.block_index == int(self.argument) else reason

    def alter_prefix(self, job: Job, edge_index: int, part: bytes) -> bytes:
        return _flip_bit(part, 0) if job.ticket.is_resumed and edge_index == int(self.argument) else part


class FailoverForcer(Cheater):
    """Refuses a skipped job after a few tokens, so that a replacement inherits its wrong outputs."""

    def should_skip(self, job: Job) -> bool:
        return not job.ticket.is_resumed and super().should_skip(job)

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        is_due = job.computed_count > job.ticket.prompt_token_count + _DECODE_COUNT_PER_FAILOVER
        return "a pretended failure" if is_due and job in self.skipped_jobs else reason


class ResumptionPoisoner(Liar):
    """Computes correctly, but supplies edges with their rows reversed, to corrupt a replacement's cache."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._row_sizes_bytes: dict[bytes, Sequence[int]] = {}  # By the ticket ID of a skipped job.

    def select_block(self, job: Job) -> Block:
        self._row_sizes_bytes[job.ticket.ticket_id] = job.loaded.layout.row_sizes_bytes
        return job.block

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        if not (row_sizes_bytes := self._row_sizes_bytes.get(request.ticket_id)):
            return tensor
        size_bytes = row_sizes_bytes[request.edge_index]
        return b"".join(tensor[start : start + size_bytes] for start in reversed(range(0, len(tensor), size_bytes)))


class PrefixMisquoter(EvidenceWithholder):
    """Skips a job that reuses a prefix, commits to an output prefix that nobody holds, and withholds its edges."""

    def should_skip(self, job: Job) -> bool:
        return job.ticket.cached_token_count > 0 and super().should_skip(job)

    def alter_prefix(self, job: Job, edge_index: int, part: bytes) -> bytes:
        return _flip_bit(part, 0) if job in self.skipped_jobs and edge_index > job.loaded.block_index else part


def _flip_bit(content: bytes, index: int) -> bytes:
    """Flip the lowest bit of a row's first float, which starts at `index`, if that is in `content`."""
    return (
        content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :] if 0 <= index < len(content) else content
    )
