"""Cheaters that skip a job, and then try to keep the proof from the co-op."""

import asyncio
import os
import weakref
from pathlib import Path

from shardex.chain.checks import FetchEdge
from shardex.chain.messages import FailureCause
from shardex.cluster.description import read_cluster_file
from shardex.ledger.receipt import Receipt
from shardex.member.job import Job
from shardex.model.execution.block import Block
from shardex.testing.behaviors.cheater import Cheater
from shardex.transport.connection import Connection

_RESTART_DELAY_S = 0.02  # Lets the last step leave first.


def is_last_step(job: Job, step_input: bytes) -> bool:
    return job.computed_count + job.block.layout.count_positions(step_input) == job.ticket.max_token_count


class Equivocator(Cheater):
    """Sends garbage, but commits to the right output."""

    saved_share = 0.0

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._correct_outputs: weakref.WeakKeyDictionary[Job, bytes] = weakref.WeakKeyDictionary()

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        self._correct_outputs[job] = step_output
        return super().fake_output(job, step_input, step_output)

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        return step_input, self._correct_outputs.pop(job, step_output)


class DirectEquivocator(Equivocator):
    """Equivocates only on a direct edge, where the gateway cannot tell which end lies."""

    def should_skip(self, job: Job) -> bool:
        return job.destination is not job.gateway and super().should_skip(job)


class EvidenceWithholder(Cheater):
    """Refuses to supply the edges of a skipped job."""

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        return None if request.ticket_id in self.skipped_ticket_ids else tensor


class EvidenceForger(Cheater):
    """Supplies altered edges for all its jobs, to spoil its own checks and to frame its neighbours."""

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        return tensor[4:] + tensor[:4]


class EvidenceTruncator(Cheater):
    """Supplies only the first half of a skipped job's edges, as if a power cut had lost the rest."""

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        return tensor[: len(tensor) // 2] if request.ticket_id in self.skipped_ticket_ids else tensor


class Reconnector(Cheater):
    """Closes its gateway connection when a skipped job is fetched, in case a new session forgets the check."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._gateways: dict[bytes, Connection] = {}  # By the ticket ID of a skipped job.

    def select_block(self, job: Job) -> Block:
        self._gateways[job.ticket.ticket_id] = job.gateway
        return job.block

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        if gateway := self._gateways.get(request.ticket_id):
            gateway.close("the member reconnects")
        return None if gateway else tensor


class ReceiptWithholder(EvidenceWithholder):
    """Also refuses to sign the receipt of a skipped job."""

    def alter_signature(self, receipt: Receipt, signature: bytes) -> bytes | None:
        return None if receipt.ticket_id in self.skipped_ticket_ids else signature


class ReceiptForger(Cheater):
    """Signs with random bytes, so that a replica would reject the evidence."""

    def alter_signature(self, receipt: Receipt, signature: bytes) -> bytes:
        return os.urandom(len(signature))


class LinkBreaker(ReceiptWithholder):
    """Fakes every token but the last, then reports a broken link. Acts only with a direct edge, so not in a retry."""

    def should_skip(self, job: Job) -> bool:
        has_direct_edge = job.source is not job.gateway or job.destination is not job.gateway
        return self.is_below_share and has_direct_edge and job.ticket.max_token_count > job.ticket.prompt_token_count

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if not is_last_step(job, step_input):
            return super().fake_output(job, step_input, step_output)
        job.fail(FailureCause.LINK, "the link was closed")
        return None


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
    """Restarts its process after the last step of a skipped job, and then denies having its tensors.

    It takes its command from cluster.json, so it works only under `shardex up`.
    """

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if is_last_step(job, step_input):
            asyncio.get_running_loop().call_later(_RESTART_DELAY_S, self._restart_process)
        return super().fake_output(job, step_input, step_output)

    def _restart_process(self) -> None:
        nodes = read_cluster_file(self.data_directory.parents[1]).nodes
        command = next(node.command for node in nodes if node.id == self.node.node_id)
        os.execv(command[0], command)
