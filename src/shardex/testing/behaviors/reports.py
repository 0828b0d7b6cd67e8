"""Members that compute correctly, and lie in their commitments or reports."""

import asyncio
import contextlib
from collections.abc import Iterable

from msgspec.structs import replace

from shardex.chain.checks import FetchEdge
from shardex.chain.commitments import TAG_SIZE_BYTES
from shardex.chain.frames import Frame, create_frame
from shardex.chain.hop_times import HopTimes
from shardex.chain.messages import FailureCause, JobFailed, Step
from shardex.errors import ShardexError
from shardex.member.job import Job
from shardex.model.execution.block import Block
from shardex.tasks import start_task
from shardex.testing.behaviors.cheater import Cheater
from shardex.transport.connection import Connection
from shardex.transport.messages import Priority
from shardex.trust.identity import Role

_DUPLICATE_DELAY_S = 0.01

_FALSE_REPORT_COUNT = 20
_JOBS_PER_DIRECTION = 50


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
    """Commits to an input other than the one that the previous member sent."""

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        return flip_first_bit(step_input) if job in self.skipped_jobs else step_input, step_output


class DirectMisquoter(InputMisquoter):
    """Misquotes only an input from a direct edge, where the gateway cannot tell which end lies."""

    def should_skip(self, job: Job) -> bool:
        return job.source is not job.gateway and super().should_skip(job)


class TagReplayer(Liar):
    """Sends the tag of its latest honest step."""

    _previous_tag = bytes(TAG_SIZE_BYTES)

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        if step.tags and job in self.skipped_jobs:
            return (replace(step, tags=step.tags[:-TAG_SIZE_BYTES] + self._previous_tag),)
        self._previous_tag = step.tags[-TAG_SIZE_BYTES:] or self._previous_tag
        return (step,)


class TagCorrupter(Liar):
    """Flips a bit in the tag of the first block's member, to blame that member."""

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        return (replace(step, tags=flip_first_bit(step.tags)) if step.tags and job in self.skipped_jobs else step,)


class StepDuplicator(Liar):
    """Sends each step twice, so that a position might be delivered or paid twice."""

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        return (step, step) if job in self.skipped_jobs else (step,)


class TicketDuplicator(Liar):
    """Sends the first step of a resumed job on a second connection, and then on the link."""

    def should_skip(self, job: Job) -> bool:
        return job.ticket.is_resumed and job.destination is not job.gateway and super().should_skip(job)

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        if not (step.ticket and job in self.skipped_jobs and job.destination.dialled_address):
            return (step,)
        start_task(self._send_twice(job.destination, create_frame(job.loaded.block_index + 1, [step])))
        return ()

    async def _send_twice(self, link: Connection, frame: Frame) -> None:
        assert link.dialled_address
        with contextlib.suppress(ShardexError):
            connection = await self.node.endpoint.connect(*link.dialled_address, Role.MEMBER, link.peer_id)
            connection.send(frame, Priority.DECODE)
            await asyncio.sleep(_DUPLICATE_DELAY_S)
            connection.close()
        link.send(frame, Priority.DECODE)


class Flooder(Liar):
    """Reports a broken link before the first token, then sends every remaining step to the last block's member.

    That member's replies would look like a flood to the gateway. Acts only in a second-to-last block.
    """

    def should_skip(self, job: Job) -> bool:
        is_second_to_last = job.loaded.block_index == job.loaded.layout.block_count - 2
        return is_second_to_last and job.destination is not job.gateway and super().should_skip(job)

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        if not step.tags or job not in self.skipped_jobs:
            return (step,)
        ticket, row = job.ticket, step.payload[-job.block.layout.output_row_size_bytes :]
        job.gateway.send(JobFailed(ticket.ticket_id, FailureCause.LINK, "the link was closed"))
        positions = range(ticket.prompt_token_count, ticket.max_token_count)
        return [step, *(replace(step, position=position, payload=row, ticket=None) for position in positions)]


class EdgeWithholder(Liar):
    """Supplies no edge of any job. Between two such members, only a span check is possible."""

    def should_skip(self, job: Job) -> bool:
        return True

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> None:
        return None


class TimeMisreporter(Liar):
    """Sends its scheduler a burst of reports with each such job, of a time that is far too long or far too short."""

    def select_block(self, job: Job) -> Block:
        compute_s = 1e9 if self.skipped_count // _JOBS_PER_DIRECTION % 2 == 0 else 1e-9
        for _ in range(_FALSE_REPORT_COUNT):
            job.gateway.send(HopTimes(pass_count=1, compute_s=compute_s, decode_row_count=1, prompt_row_count=1))
        return job.block


def flip_first_bit(content: bytes) -> bytes:
    return bytes([content[0] ^ 1]) + content[1:]
