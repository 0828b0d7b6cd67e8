"""Commits to a pass's outputs, and sends them on. Both edges are in the spool before any commitment leaves."""

import itertools
import logging
from collections.abc import Iterable

from shardex.chain.frames import Frame, FrameOutbox
from shardex.chain.messages import FailureCause, Step
from shardex.chain.spool import EdgePart, Spool
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.member.behavior import Behavior
from shardex.member.hop_meter import HopMeter
from shardex.member.job import Job
from shardex.node.memory import trim_heap
from shardex.transport.messages import Priority

logger = logging.getLogger(__name__)

_MAX_UNTRIMMED_BYTES = 16 << 20


class Forwarder:
    def __init__(self, spool: Spool, behavior: Behavior | None, meter: HopMeter) -> None:
        self.write_error = ""  # Of the latest write to the spool.
        self.write_failed_at_s = 0.0
        self._spool = spool
        self._behavior = behavior
        self._meter = meter
        self._outbox = FrameOutbox()
        self._untrimmed_bytes = 0  # Of the input rows that left a queue since the heap was last trimmed.

    def forward_frame(self, jobs: list[Job], frame: Frame, output_rows: bytes, started_at_s: float) -> None:
        """Turn a regular `frame`, whose steps are those of `jobs`, into the frame for the next edge."""
        first_job, input_rows, input_sizes = jobs[0], frame.rows, frame.sizes_bytes
        _, block_index, _, layout = first_job.loaded
        input_row_size, output_row_size = layout.row_sizes_bytes[block_index : block_index + 2]
        output_sizes = input_sizes
        if is_last := block_index == layout.block_count - 1:
            output_sizes = [output_row_size] * len(jobs)
        elif output_row_size != input_row_size:
            output_sizes = [size // input_row_size * output_row_size for size in input_sizes]
        commitments, ended_jobs, input_offset, output_offset = [], [], 0, 0
        columns = zip(jobs, input_sizes, output_sizes, frame.digests, frame.tags, strict=True)
        for job, input_size, output_size, digests, tags in columns:
            step_input = input_rows[input_offset : (input_offset := input_offset + input_size)]
            step_output = output_rows[output_offset : (output_offset := output_offset + output_size)]
            job.received_count += input_size // input_row_size
            commitments.append(job.commit_rows(job.received_count, step_input, step_output, digests, tags))
            if job.received_count == job.max_token_count:
                ended_jobs.append(job)
        extents = [
            *zip(frame.ticket_ids, itertools.repeat(block_index), input_sizes),
            *zip(frame.ticket_ids, itertools.repeat(block_index + 1), output_sizes),
        ]
        try:
            self._spool.append_record(extents, [input_rows, output_rows])
        except UnavailableError as error:
            self._fail_jobs(jobs, error)
            return
        self.write_error = ""
        frame.edge_index, frame.rows, frame.sizes_bytes = block_index + 1, output_rows, output_sizes
        frame.digests, frame.tags = zip(*commitments, strict=True)
        if any(frame.tickets):  # The gateway has them, and a neighbour needs them only with a first step.
            is_direct, pairs = (
                first_job.destination is not first_job.gateway,
                zip(frame.tickets, frame.positions, strict=True),
            )
            frame.tickets = [sealed if is_direct and not position else None for sealed, position in pairs]
        if is_last and len(input_rows) > len(jobs) * input_row_size:  # A prompt's output is its last position's.
            frame.positions = [job.computed_count - 1 for job in jobs]
        frame.sent_at_s = self._meter.record_spooling(started_at_s)
        first_job.destination.queue_message(frame, Priority.DECODE)
        first_job.destination.flush()
        for job in ended_jobs:
            job.end()

    def forward_steps(self, jobs: list[Job], outputs: list[bytes], is_prefill: bool) -> None:
        """Complete the running step of each job."""
        started_at_s, behavior, outbox = get_monotonic_s(), self._behavior, self._outbox
        parts: list[EdgePart] = []
        results = []
        for job, computed_output in zip(jobs, outputs, strict=True):
            if job.cache is None:  # It ended while a thread computed the batch.
                continue
            if job.is_restoring:
                job.complete_cached_step()
                continue
            committed_input, output, committed_output = job.running_step.payload, computed_output, computed_output
            if job.pending_steps:
                self._count_dequeued_input(len(committed_input))
            if behavior:
                altered_output = behavior.alter_output(job, committed_input, output)
                if altered_output is None or not job.is_running:
                    job.end()
                    continue
                output = altered_output
                committed_input, committed_output = behavior.alter_committed_tensors(job, committed_input, output)
            if job.needs_trace:
                trace, committed_trace = job.take_trace(job.cache)
                output, committed_output = trace + output, committed_trace + committed_output
            try:
                results.append((job, job.complete_step(output, committed_input, committed_output)))
            except UnavailableError as error:  # A rollback of drafts writes to the spool.
                self._fail_jobs([job], error)
                continue
            ticket_id, index = job.ticket.ticket_id, job.loaded.block_index
            parts += (ticket_id, index, committed_input), (ticket_id, index + 1, committed_output)
        try:
            self._spool.append_parts(parts)
        except UnavailableError as error:
            self._fail_jobs([job for job, _ in results], error)
            return
        if parts:
            self.write_error = ""
        self._meter.record_spooling(started_at_s)
        outbox.begin_batch()
        try:
            for job, steps in results:
                for step in _alter_steps(behavior, job, steps) if behavior else steps:
                    if step.payload:  # The last block has no output before the end of the prompt.
                        outbox.add_step(job.destination, job.loaded.block_index + 1, step, is_prefill)
        finally:
            outbox.flush()
        for job, _ in results:
            if job.computed_count == job.max_token_count and not job.is_speculative:
                job.end()

    def _fail_jobs(self, jobs: list[Job], error: UnavailableError) -> None:
        logger.error("%s", error)
        self.write_error, self.write_failed_at_s = str(error), get_monotonic_s()
        for job in jobs:
            job.fail(FailureCause.BUSY, str(error))

    def _count_dequeued_input(self, size_bytes: int) -> None:
        """The cache takes over the reservation of computed rows, but is not on the heap, where they stay resident."""
        self._untrimmed_bytes += size_bytes
        if self._untrimmed_bytes >= _MAX_UNTRIMMED_BYTES:
            self._untrimmed_bytes = 0
            trim_heap()


def _alter_steps(behavior: Behavior, job: Job, steps: Iterable[Step]) -> list[Step]:
    return [altered for step in steps if step.payload for altered in behavior.alter_steps(job, step)]
