"""Members of unequal speed. Each reads its kind from a file, because the kind depends on its block."""

import time

from shardex.chain.messages import FailureCause
from shardex.member.behavior import Behavior
from shardex.member.job import Job

KIND_FILE_NAME = "kind"
SLOW_STEP_DELAY_S = 0.04


class UnequalMember(Behavior):
    """All kinds but `fast` are slow. A `faker` is fast while it can be timed, and an `evader` refuses such jobs."""

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if self._read_kind() == "evader" and _is_timed(job):
            job.fail(FailureCause.BUSY, "a pretended failure")
            return None
        if self._read_kind() not in ("fast", "faker" if _is_timed(job) else ""):
            time.sleep(SLOW_STEP_DELAY_S)
        return step_output

    def _read_kind(self) -> str:
        return (self.data_directory / KIND_FILE_NAME).read_text()


def _is_timed(job: Job) -> bool:
    return all(job.ticket.relayed_edges[job.loaded.block_index :][:2])
