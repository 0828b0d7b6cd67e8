"""A cheater that exploits speculative decoding."""

import weakref
from pathlib import Path

from shardex.gateway.scheduler.drafting.lookup import find_match
from shardex.member.job import Job
from shardex.testing.behaviors.cheater import copy_output
from shardex.testing.behaviors.outputs import TokenSwapper


class DraftAccepter(TokenSwapper):
    """Confirms the gateway's drafts unchecked, which saves the output head and every rollback.

    A last block never sees a draft's token ID, so this repeats the gateway's prompt lookup over the tokens it has sent.
    """

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._sequences: weakref.WeakKeyDictionary[Job, str] = weakref.WeakKeyDictionary()

    def should_skip(self, job: Job) -> bool:
        return job.ticket.max_rejected_count > 0 and super().should_skip(job)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, _, token_ids = copy_output(job.loaded, step_output)
        sequence = self._sequences.get(job, "")[: max(0, job.computed_count - job.ticket.prompt_token_count + 1)]
        for row in token_ids:
            if match := find_match(sequence):
                row[0] = match.token_id
            sequence += chr(int(row[0]))
        self._sequences[job] = sequence
        return bytes(output)
