"""The checker of P5. It compares what clients were told with the ledger at the end of the run."""

import collections
import heapq
from collections.abc import Iterator

from shardex.ledger.views import JobState
from shardex.testing.faults import history as events
from shardex.testing.faults.history import History, LedgerSnapshot, MemberAccount, PaidJob, Request, RequestLookup
from shardex.testing.faults.screen_fees import ScreenFees
from shardex.trust.identity import Role

MAX_UNRESOLVED_S = 30.0
MAX_CONFIRMATION_DELAY_S = 5.0
CACHED_POSITIONS_PER_PRICE = 10


def check_credit(history: History) -> Iterator[str | None]:
    """P5: acknowledged credit is kept unless its check fails, and nothing else is paid."""
    snapshots = history.list_events(LedgerSnapshot)
    if len(snapshots) != 2:
        yield f"the history has {len(snapshots)} ledger snapshots; expected one before and one after the load"
        return
    first, last = snapshots
    yield from (f"credit is not conserved: {violation}" for violation in last.conservation_violations)
    if last.oldest_unresolved_s > MAX_UNRESOLVED_S:
        yield f"a check is unresolved after {last.oldest_unresolved_s:.0f} s"
    convicted_ids = {member.id for member in last.members if member.state == "convicted"}
    lookups = {lookup.request_id: lookup for lookup in history.list_events(RequestLookup)}
    for request in history.list_events(Request):
        if request.jobs is not None:
            lookup = lookups.get(request.request_id) or RequestLookup(request.request_id, None, error="not looked up")
            violation = _find_request_violation(request, lookup, convicted_ids)
            yield violation and f"acknowledged {request.request_id} {violation}"
    yield from _check_prices(history, lookups)
    yield from _check_totals(history, first, last, lookups)


def _find_request_violation(request: Request, lookup: RequestLookup, convicted_ids: set[str]) -> str | None:
    if lookup.jobs is None:
        return f"is not in the ledger: {lookup.error}"
    acknowledged_jobs = collections.Counter(job for job in request.jobs or [] if job.credit)
    recorded_jobs = [job for job in lookup.jobs if job.credit]
    if (
        collections.Counter(PaidJob(job.member_id, job.block_index, job.credit) for job in recorded_jobs)
        != acknowledged_jobs
    ):
        return f"has jobs {recorded_jobs} in the ledger, but the client saw {request.jobs}"
    for job in recorded_jobs:
        is_convicted = job.member_id in convicted_ids
        if job.state == (JobState.PENDING if is_convicted else JobState.VOIDED):
            return f"has a {job.state} job of member {job.member_id[:12]}, with is_convicted={is_convicted}"
        if job.state == JobState.UNVERIFIABLE:
            return f"lost the credit of member {job.member_id[:12]}"
        if is_convicted and not lookup.is_tainted:
            return f"used convicted member {job.member_id[:12]}, but is not marked as tainted"
    return None


def _check_prices(history: History, lookups: dict[str, RequestLookup]) -> Iterator[str]:
    """Each delivered position is paid once. Only a broken connection leaves the delivered count unknown.

    Only a prompt with a repeated seed may have a discount. A failed request does not report whether it had one.
    """
    prices = {model.name: model.credit_per_token for model in history.list_events(events.Model)}
    screen_fees = ScreenFees(history)
    seed_counts = collections.Counter((each.model_name, each.arrival.seed) for each in history.list_events(Request))
    for request in history.list_events(Request):
        if lookup := lookups.get(request.request_id):
            if lookup.is_subsidized and not _may_be_subsidized(request, history):
                yield f"the treasury paid for {request.request_id}, although no fault could have lost its confirmation"
            is_exact = request.jobs is not None or (request.has_error_response and not lookup.is_subsidized)
            output_count = len(request.token_ids) if is_exact else request.arrival.output_tokens
            is_repeated = seed_counts[request.model_name, request.arrival.seed] > 1
            reusable_count = request.arrival.prompt_tokens - 1 if is_repeated else 0
            if request.cached_token_count > reusable_count:
                yield f"{request.request_id} has cached_token_count={request.cached_token_count}, over {reusable_count}"
            max_cached_count = reusable_count if request.jobs is None else request.cached_token_count
            price, min_price = (
                prices[request.model_name] * _count_billed_positions(request, output_count, cached_count)
                for cached_count in (request.cached_token_count, max_cached_count)
            )
            credit = sum(job.credit for job in lookup.jobs or [])
            if credit > price or (is_exact and credit < min_price):
                yield f"{request.request_id} has credit={credit}, expected {price}"
            ranges = screen_fees.list_ranges(request) if credit and not lookup.is_subsidized else [(0, 0)]
            if not any(min_fee <= lookup.fee <= max_fee for min_fee, max_fee in ranges):
                yield f"{request.request_id} has fee={lookup.fee}, expected one in the ranges {ranges}"


def _may_be_subsidized(request: Request, history: History) -> bool:
    return not request.is_streamed and any(
        fault.role not in (Role.MEMBER, Role.REPLICA, Role.COORDINATOR)
        and fault.started_at_s - MAX_CONFIRMATION_DELAY_S <= request.ended_at_s
        and request.sent_at_s <= fault.ended_at_s + MAX_CONFIRMATION_DELAY_S
        for fault in history.list_events(events.Fault)
    )


def _count_billed_positions(request: Request, output_count: int, cached_count: int) -> int:
    discount = cached_count - cached_count // CACHED_POSITIONS_PER_PRICE
    return output_count and request.arrival.prompt_tokens + output_count - 1 - discount


def _check_totals(
    history: History, first: LedgerSnapshot, last: LedgerSnapshot, lookups: dict[str, RequestLookup]
) -> Iterator[str | None]:
    """The balances must equal the sum over the requests, so that no receipt is lost or paid twice."""
    expected_credits: collections.Counter[str] = collections.Counter()
    for lookup in lookups.values():
        for job in lookup.jobs or []:
            if job.state in (JobState.PENDING, JobState.SETTLED):
                expected_credits[job.member_id] += job.credit
    job_count = sum(member.job_count for member in last.members) - sum(member.job_count for member in first.members)
    unknown_job_count = max(0, job_count - sum(len(lookup.jobs or []) for lookup in lookups.values()))
    unknown_credit = _bound_unknown_credit(history, unknown_job_count, last.screen_count > first.screen_count)
    initial_credits = {member.id: _get_credit(member) for member in first.members}
    earned_credits = {member.id: _get_credit(member) - initial_credits.get(member.id, 0) for member in last.members}
    convicted_ids = {member.id for member in last.members if member.state == "convicted"}
    for member in last.members:
        if member.id in convicted_ids and member.pending_credit:
            yield f"convicted member {member.id[:12]} has pending_credit={member.pending_credit}"
    for member_id in expected_credits.keys() - convicted_ids:
        earned, expected = earned_credits.get(member_id, 0), expected_credits[member_id]
        yield f"member {member_id[:12]} earned {earned}, expected {expected}" if earned < expected else None
    fee = sum(lookup.fee for lookup in lookups.values())
    subsidized_jobs = (job for lookup in lookups.values() if lookup.is_subsidized for job in lookup.jobs or [])
    subsidy = sum(job.credit for job in subsidized_jobs if job.state != JobState.VOIDED)
    totals = {"the requester spent": last.net_spent_credit - first.net_spent_credit - fee + subsidy}
    if last.screen_count == first.screen_count:  # Screens earn credit that no client sees.
        totals["the members earned"] = sum(earned_credits.values())
    for description, total in totals.items():
        is_excessive = total > expected_credits.total() + unknown_credit
        limit = f"{expected_credits.total()} plus at most {unknown_credit} for requests without an ID"
        yield f"{description} {total}, expected {limit}" if is_excessive else None


def _get_credit(member: MemberAccount) -> int:
    return member.pending_credit + member.settled_credit


def _bound_unknown_credit(history: History, job_count: int, has_fees: bool) -> int:
    """Bound the cost of the requests that a gateway received and then answered with neither an ID nor a refusal.

    Only as many were charged as `job_count`, the jobs that no lookup shows, can fill. A fee may double a cost.
    """
    prices = {model.name: model.credit_per_token for model in history.list_events(events.Model)}
    requests = history.list_events(Request)
    costs = (
        prices[request.model_name] * (request.arrival.prompt_tokens + request.arrival.output_tokens)
        for request in requests
        if request.api_url and not request.request_id and request.status in (0, 200)
    )
    block_count = min((len({job.block_index for job in each.jobs}) for each in requests if each.jobs), default=1)
    return sum(heapq.nlargest(job_count // block_count, costs)) * (2 if has_fees else 1)
