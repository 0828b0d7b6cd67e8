"""Recomputes a request's screen fee from the published epochs and the members' earlier jobs.

The result is one value, unless the history leaves an input of the gateway open: a changing mode, probation, a dispute,
a fault of a service, or the undelivered positions of a failed attempt.
"""

import bisect
import collections
import itertools
import math

from blake3 import blake3

from shardex.ledger.request_id import parse_request_id
from shardex.testing.faults.history import Epoch, Fault, History, LedgerSnapshot, Model, PaidJob, Request
from shardex.trust.identity import Role

MAX_DELAY_S = 5.0  # Until a gateway uses a new epoch, or has recovered from a fault.
MAX_STANDING_AGE_S = 15.0
MAX_DISPUTE_DURATION_S = 60.0  # After the last job of the member whose conviction ends the dispute.
MIN_EARLY_SCREEN_DELAY_S = 1.0  # A slower buffered answer may be screened before it is sent, at the actual pay.
MIN_PENDING_JOB_COUNT = 1000  # Half of the jobs that stay pending, since some requests are not acknowledged.
DISPUTED_RATE = 0.5
HONEST_SCREENER_SHARE = 2 / 3
_ROUNDING_ERROR = 1e-9


class ScreenFees:
    def __init__(self, history: History) -> None:
        self._models = {model.name: model for model in history.list_events(Model)}
        self._faults = [each for each in history.list_events(Fault) if each.role not in (Role.MEMBER, Role.REPLICA)]
        epochs = sorted(history.list_events(Epoch), key=lambda epoch: epoch.started_at_s)
        self._has_screens = any(epoch.screened_blocks for epoch in epochs)
        self._epochs: dict[str, list[Epoch]] = collections.defaultdict(list)  # By writer ID.
        for epoch in epochs:
            self._epochs[blake3(epoch.gateway_id.encode()).hexdigest(8)].append(epoch)
        members = history.list_events(LedgerSnapshot)[-1].members
        convicted_ids = {member.id for member in members if member.state == "convicted"}
        self._job_times_s: dict[str, list[float]] = collections.defaultdict(list)  # By member ID, as are the next two.
        self._total_credits: dict[str, list[int]] = collections.defaultdict(lambda: [0])  # Before each job.
        self._suspected_until_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)
        requests = sorted(history.list_events(Request), key=lambda request: request.ended_at_s)
        for request in requests:
            for job in request.jobs or []:
                self._job_times_s[job.member_id].append(request.ended_at_s)
                self._total_credits[job.member_id].append(self._total_credits[job.member_id][-1] + job.credit)
        for route_ids in {frozenset(job.member_id for job in request.jobs or []) for request in requests}:
            for convicted_id, member_id in itertools.product(route_ids & convicted_ids, route_ids):
                until_s = self._job_times_s[convicted_id][-1] + MAX_DISPUTE_DURATION_S
                self._suspected_until_s[member_id] = max(self._suspected_until_s[member_id], until_s)
        self._disputed_ids = {member.id for member in members if member.is_disputed}
        self._convicted_ids = convicted_ids

    def compute_range(self, request: Request) -> tuple[int, int]:
        """Return the lowest and highest valid fee of a paid request."""
        if not self._has_screens:
            return 0, 0
        model, jobs, epochs = self._models[request.model_name], request.jobs, self._list_possible_epochs(request)
        max_credit = model.credit_per_token * (request.arrival.prompt_tokens + request.arrival.output_tokens - 1)
        if epochs and not any(model.manifest_id in epoch.screened_blocks for epoch in epochs):
            return 0, 0
        is_slow = not request.is_streamed and request.ended_at_s >= request.sent_at_s + MIN_EARLY_SCREEN_DELAY_S
        if not (epochs and jobs) or len(jobs) > len({job.block_index for job in jobs}) or is_slow:
            return 0, max_credit
        position_count = request.arrival.prompt_tokens + len(request.token_ids) - 1
        screen_credit = position_count * model.credit_per_token // len(jobs)
        min_fee = max_fee = 0.0
        for job in jobs:
            if 10 * job.credit >= screen_credit:  # Otherwise a replica judges the job.
                min_fee += screen_credit * min(self._get_screen_rate(each, request, job, 0.0) for each in epochs)
                total_rate = self._bound_raised_rate(request, job)
                max_fee += screen_credit * max(self._get_screen_rate(each, request, job, total_rate) for each in epochs)
        return math.ceil(min_fee - _ROUNDING_ERROR), math.ceil(max_fee + _ROUNDING_ERROR * bool(max_fee))

    def _is_near_fault(self, start_s: float, end_s: float) -> bool:
        return any(
            fault.started_at_s - MAX_DELAY_S <= end_s and start_s <= fault.ended_at_s + MAX_DELAY_S
            for fault in self._faults
        )

    def _list_possible_epochs(self, request: Request) -> list[Epoch]:
        """Return the epochs that the request's ticket may have; none if they are unknown."""
        if self._is_near_fault(request.sent_at_s, request.ended_at_s):
            return []
        epochs = []
        for epoch in reversed(self._epochs[parse_request_id(request.request_id).writer_id]):
            if epoch.started_at_s <= request.ended_at_s + MAX_DELAY_S:
                epochs.append(epoch)
                # A gateway never uses an epoch whose write it did not see succeed.
                is_confirmed = not self._is_near_fault(epoch.started_at_s, epoch.started_at_s)
                if is_confirmed and epoch.started_at_s <= request.sent_at_s - MAX_DELAY_S:
                    return epochs
        return []

    def _get_screen_rate(self, epoch: Epoch, request: Request, job: PaidJob, min_total_rate: float) -> float:
        if job.block_index not in epoch.screened_blocks.get(self._models[request.model_name].manifest_id, ()):
            return 0.0
        return max(min_total_rate, epoch.screen_mode_rates.total_rate) - epoch.screen_mode_rates.replica_rate

    def _bound_raised_rate(self, request: Request, job: PaidJob) -> float:
        """Return an upper bound of the draw rate that probation or a dispute gives `job`."""
        times_s, total_credits = self._job_times_s[job.member_id], self._total_credits[job.member_id]
        start = max(bisect.bisect(times_s, request.ended_at_s) - MIN_PENDING_JOB_COUNT, 0)
        stop = max(bisect.bisect(times_s, request.sent_at_s - MAX_STANDING_AGE_S), start)
        stake_credit = 0 if job.member_id in self._convicted_ids else total_credits[stop] - total_credits[start]
        rate = min(1.0, job.credit / (job.credit + stake_credit) / HONEST_SCREENER_SHARE)
        is_disputed = job.member_id in self._disputed_ids or request.sent_at_s < self._suspected_until_s[job.member_id]
        return max(rate, DISPUTED_RATE * is_disputed)
