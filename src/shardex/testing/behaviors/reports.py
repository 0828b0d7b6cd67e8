"""Members that compute correctly, and lie in their receipts or reports."""

import os

from msgspec.structs import replace

from shardex.chain.checks import JobTensors
from shardex.chain.messages import Commitment
from shardex.member.job import Job
from shardex.testing.behaviors.cheater import Cheater


class Liar(Cheater):
    """Sends right outputs. The jobs that it logs as skipped are those on which it lies."""

    saved_share = 0.0

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        return step_output


class Accuser(Liar):
    """Refuses a valid input as inadmissible, to blame the previous member."""

    saved_share = 1.0

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        return "the input is outside the manifest's range" if job in self.skipped_jobs else reason


class InputMisquoter(Liar):
    """Signs, and presents as evidence, an input other than the one that the previous member sent."""

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors:
        if job not in self.skipped_jobs:
            return tensors
        return JobTensors(bytes([tensors.input[0] ^ 1]) + tensors.input[1:], tensors.output)

    alter_evidence = alter_signed_tensors


class DirectMisquoter(InputMisquoter):
    """Misquotes only an input from a direct edge, where the gateway cannot tell which end lies."""

    def should_skip(self, job: Job) -> bool:
        return job.source is not job.gateway and super().should_skip(job)


class ReceiptReplayer(Liar):
    """Sends the digests and signature of its latest honest job."""

    _previous_commitment: Commitment | None = None

    def should_skip(self, job: Job) -> bool:
        return self._previous_commitment is not None and super().should_skip(job)

    def alter_commitment(self, job: Job, commitment: Commitment) -> Commitment:
        if job in self.skipped_jobs and self._previous_commitment:
            return self._previous_commitment
        self._previous_commitment = commitment
        return commitment


class ReceiptForger(Liar):
    """Sends the right digests with an invalid signature, so that it could later deny the receipt."""

    def alter_commitment(self, job: Job, commitment: Commitment) -> Commitment:
        return replace(commitment, signature=os.urandom(64)) if job in self.skipped_jobs else commitment
