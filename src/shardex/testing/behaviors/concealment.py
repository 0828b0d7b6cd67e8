"""Cheaters that skip a job, and then try to keep the proof from the co-op."""

import asyncio
import os
import weakref
from pathlib import Path

from shardex.chain.checks import JobTensors
from shardex.cluster.description import read_cluster_file
from shardex.member.job import Job
from shardex.testing.behaviors.cheater import Cheater

_RESTART_DELAY_S = 0.02  # Lets the receipt leave first.


class Equivocator(Cheater):
    """Sends garbage, but signs the right output and presents that as evidence."""

    saved_share = 0.0

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._correct_outputs: weakref.WeakKeyDictionary[Job, bytes] = weakref.WeakKeyDictionary()

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        self._correct_outputs[job] = self._correct_outputs.get(job, b"") + step_output
        return super().fake_output(job, step_input, step_output)

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors:
        return JobTensors(tensors.input, self._correct_outputs.get(job, tensors.output)[: len(tensors.output)])

    alter_evidence = alter_signed_tensors


class DirectEquivocator(Equivocator):
    """Equivocates only on a direct edge, where the gateway cannot tell which end lies."""

    def should_skip(self, job: Job) -> bool:
        return job.destination is not job.gateway and super().should_skip(job)


class EvidenceWithholder(Cheater):
    """Signs a skipped job, and refuses to hand over its tensors."""

    def alter_evidence(self, job: Job, tensors: JobTensors) -> JobTensors | None:
        return None if job in self.skipped_jobs else tensors


class ReceiptWithholder(EvidenceWithholder):
    """Finishes a skipped job, and signs nothing."""

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors | None:
        return None if job in self.skipped_jobs else tensors


class Aborter(ReceiptWithholder):
    """Fakes the prompt of a skipped job, then refuses its next step, and signs nothing."""

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        is_aborted = job in self.skipped_jobs and job.computed_count >= job.ticket.prompt_token_count
        return "the job was aborted" if is_aborted else reason


class Staller(ReceiptWithholder):
    """Fakes the prompt of a skipped job, then stays silent about it."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        is_stalled = job.computed_count >= job.ticket.prompt_token_count
        return None if is_stalled else super().fake_output(job, step_input, step_output)


class Restarter(EvidenceWithholder):
    """Signs a skipped job, then restarts its process, which loses the tensors of all its jobs.

    It takes its command from cluster.json, so it works only under `shardex up`.
    """

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors:
        if job in self.skipped_jobs:
            asyncio.get_running_loop().call_later(_RESTART_DELAY_S, self._restart_process)
        return tensors

    def _restart_process(self) -> None:
        nodes = read_cluster_file(self.data_directory.parents[1]).nodes
        command = next(node.command for node in nodes if node.id == self.node.node_id)
        os.execv(command[0], command)
