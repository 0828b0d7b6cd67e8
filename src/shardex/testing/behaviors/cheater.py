"""A member that deviates on a share of its jobs, and logs which. It is the base of the other strategies."""

import random
import time
import weakref
from pathlib import Path
from typing import cast

import numpy as np

from shardex.chain.checks import RunScreen
from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.job_layout import BlockLayout
from shardex.node.runtime import Node
from shardex.testing.behaviors import parse_share
from shardex.testing.behaviors.job_log import JobLogEntry, append_entry, read_entries


class Cheater(Behavior):
    """Returns plausible garbage on a random share of its jobs.

    A subclass chooses the jobs with `should_skip`, and their output with `select_block` and `fake_output`.
    """

    saved_share = 1.0

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self.share = parse_share(argument, 0.05)
        self.job_count = 0
        self.skipped_count = 0
        self.skipped_jobs: weakref.WeakSet[Job] = weakref.WeakSet()
        self.generator = np.random.default_rng()

    def attach(self, node: Node) -> None:
        self.node = node
        entries = read_entries(self.data_directory)  # Evidence outlives a restart.
        self.skipped_ticket_ids = {bytes.fromhex(entry.ticket_id) for entry in entries if entry.is_skipped}

    @property
    def is_below_share(self) -> bool:
        """Whether a strategy that passes over some jobs has to skip more to reach its share."""
        return self.skipped_count + 1 <= self.share * self.job_count

    def should_skip(self, job: Job) -> bool:
        return random.random() < self.share

    def select_block(self, job: Job) -> Block:
        """Return the block that computes a skipped job."""
        return job.block

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        """Return the output of a step of a skipped job."""
        return self.create_garbage(job.loaded, step_output)

    def get_saved_share(self, job: Job) -> float:
        return self.saved_share

    def fake_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        """Return the output of a screen. Anything but `output` itself is logged as a skip."""
        return output

    def start_job(self, job: Job) -> Block:
        self.job_count += 1
        if is_skipped := self.should_skip(job):
            self.skipped_count += 1
            self.skipped_jobs.add(job)
            self.skipped_ticket_ids.add(job.ticket.ticket_id)
        self.log_job(job, is_skipped, self.get_saved_share(job) if is_skipped else 0.0)
        return self.select_block(job) if is_skipped else job.block

    def log_job(self, job: Job, is_skipped: bool, saved_share: float) -> None:
        ticket = job.ticket
        entry = JobLogEntry(
            time.time(), ticket.ticket_id.hex(), ticket.max_token_count, is_skipped, seed=ticket.sampling.seed
        )
        if saved_share:  # The encoder omits only the default object, not an equal float.
            entry.saved_share = saved_share
        append_entry(self.data_directory, entry)

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        # The last block has no output before the end of the prompt.
        is_faked = step_output and job in self.skipped_jobs
        return self.fake_output(job, step_input, step_output) if is_faked else step_output

    def alter_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        result = self.fake_screen(loaded, request, output)
        is_skipped = result is not output
        token_count = loaded.block.layout.count_positions(request.job.payload)
        entry = JobLogEntry(
            time.time(), request.ticket_id.hex(), token_count, is_skipped, is_skipped * self.saved_share, True
        )
        append_entry(self.data_directory, entry)
        return result

    def create_garbage(self, loaded: LoadedBlock, output: bytes) -> bytes:
        """Return noise with the size and the per-position magnitude of `output`, and random tokens."""
        garbage, states, token_ids = copy_output(loaded, output)
        states[:] = self.generator.standard_normal(states.shape) * compute_row_rms(states)
        vocabulary_size = loaded.manifest.content.architecture.vocabulary_size
        token_ids[:] = self.generator.integers(vocabulary_size, size=token_ids.shape)
        return bytes(garbage)


class OutputCopy:
    """An output whose `states` and `token_ids` may be changed in place. `bytes` encodes it again."""

    def __init__(self, layout: BlockLayout, output: bytes) -> None:
        self._layout, self._content = layout, cast(bytes, bytearray(output))
        self.states, self.token_ids = layout.read_output_states(output).copy(), layout.view_output_tokens(self._content)

    def __bytes__(self) -> bytes:
        return self._layout.replace_output_states(self._content, self.states)


def copy_output(loaded: LoadedBlock, output: bytes) -> tuple[OutputCopy, Array, Array]:
    """Return a copy of `output`, and its writable states and token IDs."""
    copy = OutputCopy(loaded.block.layout, output)
    return copy, copy.states, copy.token_ids


def compute_row_rms(states: Array) -> Array:
    rms: Array = np.sqrt(np.square(states).mean(1, keepdims=True))
    return rms
