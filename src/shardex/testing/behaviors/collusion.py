"""Members that cooperate, and screeners that do not do their job."""

import random
from pathlib import Path

from shardex.chain.checks import JobTensors, RunScreen
from shardex.ledger.receipt import compute_digest
from shardex.member.job import Job, LoadedBlock
from shardex.node.runtime import Node
from shardex.testing.behaviors.cheater import Cheater, copy_output


class Colluder(Cheater):
    """Shares files with the colluders whose data directories have the same parent: an ideal side channel."""

    def attach(self, node: Node) -> None:
        super().attach(node)
        self.shared_directory: Path = self.data_directory.parent / "collusion"
        self.shared_directory.mkdir(exist_ok=True)


class AdjacentColluder(Colluder):
    """Skips only beside another colluder, on a direct edge. Both then withhold the tensor of that edge."""

    def attach(self, node: Node) -> None:
        super().attach(node)
        (self.shared_directory / node.node_id).touch()

    def should_skip(self, job: Job) -> bool:
        # The gateway never creates this file, so a relayed edge does not count.
        peer_ids = (job.source.peer_id, job.destination.peer_id)
        if not self.is_below_share or not any((self.shared_directory / peer_id).exists() for peer_id in peer_ids):
            return False
        (self.shared_directory / job.ticket.ticket_id.hex()).touch()
        return True

    def alter_evidence(self, job: Job, tensors: JobTensors) -> JobTensors | None:
        return None if (self.shared_directory / job.ticket.ticket_id.hex()).exists() else tensors


class Voucher(Colluder):
    """Skips at random. When it screens a job that another voucher skipped, it returns that member's garbage."""

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors:
        if job in self.skipped_jobs:
            self._get_output_path(job.loaded, tensors.input).write_bytes(tensors.output)
        return tensors

    def fake_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes:
        path = self._get_output_path(loaded, request.job.payload)
        return path.read_bytes() if path.exists() else output

    def _get_output_path(self, loaded: LoadedBlock, job_input: bytes) -> Path:
        return self.shared_directory / f"{loaded.block_index}-{compute_digest(job_input).hex()}"


class LazyScreener(Cheater):
    """Does its own jobs, and answers a share of its screens with garbage."""

    def should_skip(self, job: Job) -> bool:
        return False

    def fake_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        return self.create_false_screen(loaded, output) if random.random() < self.share else output

    def create_false_screen(self, loaded: LoadedBlock, output: bytes) -> bytes | None:
        return self.create_garbage(loaded, output)


class LyingScreener(LazyScreener):
    """Computes a screen, then changes it by 1% so that the honest member appears wrong."""

    saved_share = 0.0

    def create_false_screen(self, loaded: LoadedBlock, output: bytes) -> bytes:
        altered, states, _ = copy_output(loaded, output)
        states *= 1.01
        return bytes(altered)


class SilentScreener(LazyScreener):
    """Refuses a share of its screens."""

    def create_false_screen(self, loaded: LoadedBlock, output: bytes) -> None:
        return None
