"""Cheaters that misuse a rollback, which truncates the next member's cache and evidence."""

import asyncio
import weakref
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from shardex.chain.frames import create_frame
from shardex.chain.messages import Step
from shardex.member.job import Job
from shardex.testing.behaviors.cheater import Cheater, compute_row_rms, copy_output
from shardex.testing.behaviors.concealment import EvidenceWithholder
from shardex.testing.behaviors.reports import Liar

_ROLLBACK_DELAY_S = 0.01  # Lets the next member compute the inserted row before it is discarded.


class DirectSpeculationCheater(Cheater):
    """Deviates only in speculative jobs with a direct output edge, of which the gateway has no copy."""

    def should_skip(self, job: Job) -> bool:
        return job.ticket.max_rejected_count > 0 and job.destination is not job.gateway and super().should_skip(job)


class EvidenceRollbackCheater(DirectSpeculationCheater, EvidenceWithholder):
    """Scales its outputs by 1.01, which is wrong but keeps drafts plausible, and withholds its own copy."""

    saved_share = 0.0

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, states, _ = copy_output(job.loaded, step_output)
        states *= 1.01
        return bytes(output)


class RollbackReplayer(EvidenceRollbackCheater):
    """Sends a rollback again after later tokens were released, so that the next member might discard their rows."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._rollbacks: weakref.WeakKeyDictionary[Job, Step] = weakref.WeakKeyDictionary()

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        if job not in self.skipped_jobs:
            return (step,)
        # The gateway starts a branch only after it has released the tokens before that position.
        previous = self._rollbacks.get(job) if step.rollback_tags else None
        if step.rollback_tags:
            self._rollbacks[job] = step
        return (previous, step) if previous else (step,)


class RollbackAborter(EvidenceRollbackCheater):
    """Forwards a rollback without its commitments, so that the last valid ones might cover discarded rows."""

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        return (replace(step, digests=b"", tags=b"") if step.branch and job in self.skipped_jobs else step,)


class DraftPoisoner(DirectSpeculationCheater, Liar):
    """Inserts an extreme row before each rollback. It leaves no evidence, but might remain in the next cache."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._previous_steps: weakref.WeakKeyDictionary[Job, Step] = weakref.WeakKeyDictionary()
        self._send_at_s = 0.0

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        previous = self._previous_steps.get(job)
        self._previous_steps[job] = step
        if job not in self.skipped_jobs or not step.branch or previous is None:
            return (step,)
        if step.rollback_tags:
            extreme_step = self._create_extreme_step(job, previous)
            if extreme_step.position < job.ticket.max_token_count:
                self._schedule_step(job, extreme_step, 0)
        self._schedule_step(job, step, _ROLLBACK_DELAY_S if step.rollback_tags else 0)
        return ()

    def _create_extreme_step(self, job: Job, previous: Step) -> Step:
        row_size_bytes = job.block.layout.output_row_size_bytes
        row, states, _ = copy_output(job.loaded, previous.payload[-row_size_bytes:])
        states *= 0.99 * job.block.manifest.contract.max_input_rms / compute_row_rms(states)
        position = previous.position + len(previous.payload) // row_size_bytes
        return replace(previous, position=position, payload=bytes(row), ticket=None, rollback_tags=b"")

    def _schedule_step(self, job: Job, step: Step, delay_s: float) -> None:
        """Send `step` at least `delay_s` after the previous scheduled one. Distinct times preserve the order."""
        loop = asyncio.get_running_loop()
        self._send_at_s = max(self._send_at_s, loop.time()) + delay_s + 1e-6
        loop.call_at(self._send_at_s, job.destination.send, create_frame(job.loaded.block_index + 1, [step]))
