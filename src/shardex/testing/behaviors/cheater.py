"""A member that skips a share of its jobs, and logs which."""

import json
import random
import time
import weakref
from pathlib import Path

import numpy as np

from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.model.block import Block
from shardex.node.runtime import Node
from shardex.testing.behaviors import parse_share

LOG_FILE_NAME = "behavior.jsonl"


class Cheater(Behavior):
    """Returns plausible garbage on a share of its jobs. It appends one line per job to LOG_FILE_NAME."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self.share = parse_share(argument, 0.05)
        self.skipped_jobs: weakref.WeakSet[Job] = weakref.WeakSet()
        self.generator = np.random.default_rng()

    def attach(self, node: Node) -> None:
        self._log_file = (self.data_directory / LOG_FILE_NAME).open("a", buffering=1)

    def start_job(self, job: Job) -> Block:
        is_skipped = self.should_skip(job)
        if is_skipped:
            self.skipped_jobs.add(job)
        entry = {"time_s": time.time(), "ticket_id": job.ticket.ticket_id.hex(), "is_skipped": is_skipped}
        self._log_file.write(json.dumps(entry) + "\n")
        return job.block

    def should_skip(self, job: Job) -> bool:
        return random.random() < self.share

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        return self.create_garbage(job.loaded, step_output) if job in self.skipped_jobs else step_output

    def create_garbage(self, loaded: LoadedBlock, output: bytes) -> bytes:
        """Return noise with the size and the per-position magnitude of `output`, and random tokens."""
        garbage = bytearray(output)
        layout = loaded.block.layout
        states, token_ids = layout.view_output_states(garbage), layout.view_output_tokens(garbage)  # type: ignore[arg-type]
        states[:] = self.generator.standard_normal(states.shape) * np.sqrt(np.square(states).mean(1, keepdims=True))
        token_ids[:] = self.generator.integers(
            loaded.manifest.content.architecture.vocabulary_size, size=token_ids.shape
        )
        return bytes(garbage)
