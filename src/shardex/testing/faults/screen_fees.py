"""Recomputes a request's screen fee from the published epochs and the members' earlier jobs.

A job has one rate, and may instead have DISPUTED_RATE while its member may be witnessed. Each gives one value, unless
the history leaves an input open: a changing mode, probation, a gateway's fault, or a failed attempt's positions.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator
from operator import attrgetter

from blake3 import blake3

from shardex.ledger.request_id import parse_request_id
from shardex.testing.faults.history import (
    Epoch,
    Fault,
    FaultKind,
    History,
    LedgerSnapshot,
    Model,
    PaidJob,
    Request,
    WitnessedMembers,
)
from shardex.trust.identity import Role

MAX_DELAY_S = 5.0  # Until a gateway uses a new epoch, or has recovered from a fault.
MAX_STANDING_AGE_S = 15.0
MIN_EARLY_SCREEN_DELAY_S = 1.0  # An answer that waits longer may be screened before it is sent, at the actual pay.
MIN_PENDING_JOB_COUNT = 1000  # Half of the jobs that stay pending, since some requests are not acknowledged.
DISPUTED_RATE = 0.5
WITNESSED_JOB_COUNT = 200  # Per gateway.
MIN_SUSPENSION_GAP_S = 30.0 - MAX_DELAY_S  # A suspension, without jobs, precedes every dispute.
HONEST_SCREENER_SHARE = 2 / 3
_ROUNDING_ERROR = 1e-9
_ADMISSIBLE_BEHAVIORS = ("skip", "tamper")  # Their outputs stay within the manifest's range.
_STALLS = (FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.REVOKE_IN_PARTITION)


class ScreenFees:
    def __init__(self, history: History) -> None:
        self._models = {model.name: model for model in history.list_events(Model)}
        self._faults = [each for each in history.list_events(Fault) if each.role in (Role.GATEWAY, Role.STORE)]
        epochs = sorted(history.list_events(Epoch), key=lambda epoch: epoch.started_at_s)
        self._has_screens = any(epoch.screened_blocks for epoch in epochs)
        self._epochs: dict[str, list[Epoch]] = collections.defaultdict(list)  # By writer ID.
        for epoch in epochs:
            self._epochs[blake3(epoch.gateway_id.encode()).hexdigest(8)].append(epoch)
        self._witnessed_members = history.list_events(WitnessedMembers)
        if history.list_member_ids(lambda behavior: behavior.partition("=")[0] not in _ADMISSIBLE_BEHAVIORS):
            self._witnessed_members = []  # A gateway that rejects an output witnesses its sender without a record.
        self._requests: dict[str, list[Request]] = collections.defaultdict(list)  # By member ID, as is the next.
        self._dispute_times_s: dict[str, float] = {}
        members = history.list_events(LedgerSnapshot)[-1].members
        self._convicted_ids = {member.id for member in members if member.state == "convicted"}
        self._job_times_s: dict[str, list[float]] = collections.defaultdict(list)  # By member ID, as is the next.
        self._total_credits: dict[str, list[int]] = collections.defaultdict(lambda: [0])  # Before each job.
        requests = sorted(history.list_events(Request), key=lambda request: request.ended_at_s)
        for request in requests:
            for job in request.jobs or []:
                self._job_times_s[job.member_id].append(request.ended_at_s)
                self._total_credits[job.member_id].append(self._total_credits[job.member_id][-1] + job.credit)
        for request in sorted(requests, key=lambda request: request.sent_at_s):
            for member_id in {job.member_id for job in request.jobs or []}:
                self._requests[member_id].append(request)

    def list_ranges(self, request: Request) -> list[tuple[int, int]]:
        """Return the inclusive ranges of the valid fees of a paid request."""
        if not self._has_screens:
            return [(0, 0)]
        model, jobs, epochs = self._models[request.model_name], request.jobs, self._list_possible_epochs(request)
        max_credit = model.credit_per_token * (request.arrival.prompt_tokens + request.arrival.output_tokens - 1)
        if epochs and not any(model.manifest_id in epoch.screened_blocks for epoch in epochs):
            return [(0, 0)]
        period_s = request.sent_at_s, request.ended_at_s
        may_wait = not request.is_streamed or self._list_faults(*period_s)
        is_slow = may_wait and request.ended_at_s >= request.sent_at_s + MIN_EARLY_SCREEN_DELAY_S
        if not (epochs and jobs) or len(jobs) > len({job.block_index for job in jobs}) or is_slow:
            return [(0, max_credit)]
        position_count = request.arrival.prompt_tokens + len(request.token_ids) - 1
        screen_credit = position_count * model.credit_per_token // len(jobs)
        has_standings = all(each.role == Role.STORE for each in self._list_faults(*period_s, epochs[0].gateway_id))
        fees = {(0.0, 0.0)}
        for job in jobs:
            if 10 * job.credit >= screen_credit:  # Otherwise a replica judges the job.
                probation_rate = self._bound_probation_rate(request, job) if has_standings else 1.0
                rates = [
                    (
                        min(self._get_screen_rate(each, request, job, rate) for each in epochs),
                        max(self._get_screen_rate(each, request, job, max(rate, probation_rate)) for each in epochs),
                    )
                    for rate in ((0.0, DISPUTED_RATE) if self._may_be_witnessed(request, job) else (0.0,))
                ]
                fees = {
                    (low + screen_credit * min_rate, high + screen_credit * max_rate)
                    for low, high in fees
                    for min_rate, max_rate in rates
                }
        return sorted(
            {(math.ceil(low - _ROUNDING_ERROR), math.ceil(high + _ROUNDING_ERROR * bool(high))) for low, high in fees}
        )

    def _may_be_witnessed(self, request: Request, job: PaidJob) -> bool:
        """Return True too if the history does not say which members were witnessed."""
        times_s = [each.earliest_times_s.get(job.member_id, math.inf) for each in self._witnessed_members]
        started_at_s = min(times_s, default=0.0)
        if not started_at_s:  # The start of the member's latest period is unknown.
            return True
        if started_at_s > request.ended_at_s + MAX_DELAY_S:
            return False
        if job.member_id not in self._dispute_times_s:
            self._dispute_times_s[job.member_id] = self._bound_dispute_time_s(job.member_id, started_at_s)
        may_be_disputed = self._dispute_times_s[job.member_id] <= request.ended_at_s
        return may_be_disputed or not self._has_run_witnessed_jobs(request, job.member_id, started_at_s)

    def _has_run_witnessed_jobs(self, request: Request, member_id: str, started_at_s: float) -> bool:
        """Return whether the request's gateway had already given the member WITNESSED_JOB_COUNT jobs in its period.

        After a fault, a gateway may learn of the period late, or restart its count.
        """
        gateway_id = self._get_gateway_id(request)
        faults = self._list_faults(started_at_s, request.ended_at_s, gateway_id)
        counted_from_s = max([started_at_s, *(fault.ended_at_s for fault in faults)]) + MAX_DELAY_S
        earlier_requests = (
            each
            for each in self._iterate_requests(member_id, counted_from_s, request.sent_at_s)
            if each.ended_at_s < request.sent_at_s and self._get_gateway_id(each) == gateway_id
        )
        return any(itertools.islice(earlier_requests, WITNESSED_JOB_COUNT - 1, None))

    def _bound_dispute_time_s(self, member_id: str, started_at_s: float) -> float:
        """Return a lower bound of the start of a dispute, which the history does not record: the first gap's end."""
        last_job_at_s = started_at_s
        for request in self._iterate_requests(member_id, started_at_s, math.inf):
            # A gateway may miss a suspension during a fault.
            faults = self._list_faults(request.sent_at_s, request.ended_at_s, self._get_gateway_id(request))
            if not faults and request.ended_at_s < last_job_at_s + MIN_SUSPENSION_GAP_S:
                last_job_at_s = request.sent_at_s
        return last_job_at_s + MIN_SUSPENSION_GAP_S

    def _iterate_requests(self, member_id: str, start_s: float, end_s: float) -> Iterator[Request]:
        """Yield the member's acknowledged requests that were sent in that period, in the order of sending."""
        requests = self._requests[member_id]
        start, stop = (bisect.bisect(requests, each, key=attrgetter("sent_at_s")) for each in (start_s, end_s))
        return map(requests.__getitem__, range(start, stop))

    def _get_gateway_id(self, request: Request) -> str | None:
        epochs = self._epochs[parse_request_id(request.request_id).writer_id]
        return epochs[0].gateway_id if epochs else None

    def _list_faults(self, start_s: float, end_s: float, gateway_id: str | None = None) -> list[Fault]:
        """Return the faults near that period of the store, and of `gateway_id` or else of any gateway."""
        return [
            fault
            for fault in self._faults
            if fault.started_at_s - MAX_DELAY_S <= end_s and start_s <= fault.ended_at_s + MAX_DELAY_S
            if fault.role == Role.STORE or gateway_id in (None, fault.node_id)
        ]

    def _list_possible_epochs(self, request: Request) -> list[Epoch]:
        """Return the epochs that the request's ticket may have; none if they are unknown."""
        epochs = []
        for epoch in reversed(self._epochs[parse_request_id(request.request_id).writer_id]):
            if epoch.started_at_s <= request.ended_at_s + MAX_DELAY_S:
                epochs.append(epoch)
                # A gateway never uses an epoch whose write it did not see succeed.
                faults = self._list_faults(epoch.started_at_s, epoch.started_at_s, epoch.gateway_id)
                may_be_unused = any(each.role == Role.STORE or each.kind in _STALLS for each in faults)
                if not may_be_unused and epoch.started_at_s <= request.sent_at_s - MAX_DELAY_S:
                    return epochs
        return []

    def _get_screen_rate(self, epoch: Epoch, request: Request, job: PaidJob, min_total_rate: float) -> float:
        if job.block_index not in epoch.screened_blocks.get(self._models[request.model_name].manifest_id, ()):
            return 0.0
        return max(min_total_rate, epoch.screen_mode_rates.total_rate) - epoch.screen_mode_rates.replica_rate

    def _bound_probation_rate(self, request: Request, job: PaidJob) -> float:
        """Return an upper bound of the draw rate that probation gives `job`, whose own credit may not count."""
        times_s, total_credits = self._job_times_s[job.member_id], self._total_credits[job.member_id]
        start = max(bisect.bisect(times_s, request.ended_at_s) - MIN_PENDING_JOB_COUNT, 0)
        stop = max(bisect.bisect(times_s, request.sent_at_s - MAX_STANDING_AGE_S), start)
        stake_credit = 0 if job.member_id in self._convicted_ids else total_credits[stop] - total_credits[start]
        return min(1.0, job.credit / max(job.credit, stake_credit) / HONEST_SCREENER_SHARE)
