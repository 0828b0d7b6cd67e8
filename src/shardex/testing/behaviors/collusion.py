"""Members that cooperate, and screeners that do not do their job."""

import random
import weakref
from pathlib import Path

from shardex.chain.checks import FetchEdge, RunScreen
from shardex.ledger.receipt import compute_digest
from shardex.member.job import Job, LoadedBlock
from shardex.node.runtime import Node
from shardex.testing.behaviors.cheater import Cheater, copy_output
from shardex.testing.behaviors.outputs import Quantizer, TokenSwapper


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
        for edge_index, connection in enumerate((job.source, job.destination), job.loaded.block_index):
            # The gateway never creates this file, so a relayed edge does not count.
            if self.is_below_share and (self.shared_directory / connection.peer_id).exists():
                self.get_edge_path(job.ticket.ticket_id, edge_index).touch()
                return True
        return False

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        return None if self.get_edge_path(request.ticket_id, request.edge_index).exists() else tensor

    def get_edge_path(self, ticket_id: bytes, edge_index: int) -> Path:
        """Return the file that exists if the colluders conceal this edge."""
        return self.shared_directory / f"{ticket_id.hex()}-{edge_index}"


class TokenColluder(AdjacentColluder, TokenSwapper):
    """Hides a wrong token with a right state behind a withheld edge, in case a span check compares only states."""

    def should_skip(self, job: Job) -> bool:
        return job.loaded.is_last and super().should_skip(job)


class QuantizingColluder(AdjacentColluder, Quantizer):
    """Hides int8 weights behind a withheld edge, because a span's tolerance is looser than a block's."""


class BurstColluder(AdjacentColluder):
    """Skips all that it can once a withheld edge is fetched, until the span check suspends it."""

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        result = super().alter_evidence(request, tensor)
        if result is None:
            self.share = 1.0
        return result


class PersistentColluder(AdjacentColluder):
    """Skips on relayed edges too once it has withheld one, so it continues through its dispute."""

    _has_withheld = False

    def should_skip(self, job: Job) -> bool:
        return super().should_skip(job) or (self._has_withheld and self.is_below_share)

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        result = super().alter_evidence(request, tensor)
        self._has_withheld |= result is None
        return result


class NanColluder(AdjacentColluder):
    """Skips only before another colluder. Both commit to NaN on that edge and supply it, so that a replay may fail."""

    def should_skip(self, job: Job) -> bool:
        if is_skipped := self.is_below_share and (self.shared_directory / job.destination.peer_id).exists():
            self.get_edge_path(job.ticket.ticket_id, job.loaded.block_index + 1).touch()
        return is_skipped

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        ticket_id, index = job.ticket.ticket_id, job.loaded.block_index
        return self._conceal_edge(ticket_id, index, step_input), self._conceal_edge(ticket_id, index + 1, step_output)

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        return self._conceal_edge(request.ticket_id, request.edge_index, tensor)

    def _conceal_edge(self, ticket_id: bytes, edge_index: int, tensor: bytes) -> bytes:
        return b"\xff" * len(tensor) if self.get_edge_path(ticket_id, edge_index).exists() else tensor


class Voucher(Colluder):
    """Skips at random. When it screens a job that another voucher skipped, it returns that member's garbage."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._edges: weakref.WeakKeyDictionary[Job, tuple[bytes, bytes]] = weakref.WeakKeyDictionary()

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        if job in self.skipped_jobs:
            job_input, job_output = self._edges.get(job, (b"", b""))
            job_input, job_output = self._edges[job] = job_input + step_input, job_output + step_output
            self._get_output_path(job.loaded, job_input).write_bytes(job_output)
        return step_input, step_output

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
