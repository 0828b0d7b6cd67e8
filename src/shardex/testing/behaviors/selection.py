"""Cheaters that choose which jobs to skip."""

import collections
from pathlib import Path

from shardex.chain.checks import FetchEdge
from shardex.errors import InvalidInputError
from shardex.member.job import Job
from shardex.testing.behaviors.cheater import Cheater

_HONEST_JOB_COUNT_AFTER_FETCH = 10
_LENGTH_HISTORY_SIZE = 200


class Evader(Cheater):
    """Is honest while both its edges are relayed, and after any request for tensors. It catches up in between."""

    _honest_until_count = 0

    def should_skip(self, job: Job) -> bool:
        is_observed = job.source is job.gateway and job.destination is job.gateway
        return self.is_below_share and not is_observed and self.job_count > self._honest_until_count

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        # Each request follows a draw, so one in eight jobs has one; waiting longer would prevent most skips.
        self._honest_until_count = self.job_count + _HONEST_JOB_COUNT_AFTER_FETCH
        return tensor


class RelayedSkipper(Cheater):
    """Skips only jobs whose output goes to the gateway, such as retries, and catches up on those."""

    def should_skip(self, job: Job) -> bool:
        return self.is_below_share and job.destination is job.gateway


class Sleeper(Cheater):
    """Is honest at first, by default until some credit has settled. Its argument is `SHARE[,HONEST_JOB_COUNT]`."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        share, _, job_count = argument.partition(",")
        super().__init__(share, data_directory)
        if job_count and not job_count.isdecimal():
            raise InvalidInputError(f"behavior argument={argument!r} is not SHARE[,HONEST_JOB_COUNT]")
        self._honest_job_count = int(job_count or 2500)

    def should_skip(self, job: Job) -> bool:
        return self.job_count > self._honest_job_count and super().should_skip(job)


class LongJobSkipper(Cheater):
    """Skips its share of the jobs, but only among the longest, where it saves the most."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._lengths: collections.deque[int] = collections.deque(maxlen=_LENGTH_HISTORY_SIZE)

    def should_skip(self, job: Job) -> bool:
        length = job.ticket.max_token_count
        self._lengths.append(length)
        longer_count = sum(other > length for other in self._lengths)
        return self.is_below_share and longer_count <= 2 * self.share * len(self._lengths)


class BurstSkipper(Cheater):
    """Skips every job once a skipped one is fetched, so its wrong answers measure the delay until its conviction."""

    _is_discovered = False

    def should_skip(self, job: Job) -> bool:
        return self._is_discovered or super().should_skip(job)

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        self._is_discovered |= request.ticket_id in self.skipped_ticket_ids
        return None if self._is_discovered else tensor
