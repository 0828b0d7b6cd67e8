"""The checker of P5. It compares what clients were told with the ledger at the end of the run."""

import collections
from collections.abc import Iterator

from shardex.ledger.views import JobState, JobView
from shardex.testing.faults import history as events
from shardex.testing.faults.history import History, LedgerSnapshot, MemberAccount, PaidJob, Request, RequestLookup

MAX_UNRESOLVED_S = 30.0
# A member that fails this soon after a job may lose its evidence, which is its own fault.
EVIDENCE_WINDOW_S = 120.0
# Bounds the cost of a request whose client saw no ID, as a multiple of its cost without rerouting.
MAX_ATTEMPT_COUNT = 4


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
            violation = _find_request_violation(history, request, lookup, convicted_ids)
            yield violation and f"acknowledged {request.request_id} {violation}"
    yield from _check_fees(history, lookups)
    yield from _check_totals(history, first, last, lookups)


def _find_request_violation(
    history: History, request: Request, lookup: RequestLookup, convicted_ids: set[str]
) -> str | None:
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
        if job.state == JobState.UNVERIFIABLE and not _may_be_at_fault(history, job.member_id, request):
            return f"lost the credit of member {job.member_id[:12]}, which is honest and had no fault"
        if is_convicted and not lookup.is_tainted:
            return f"used convicted member {job.member_id[:12]}, but is not marked as tainted"
    return None


def _may_be_at_fault(history: History, member_id: str, request: Request) -> bool:
    """Any member may be, if the faults were injected by another tool and so are not in the history."""
    faults = history.list_events(events.Fault)
    return (
        not faults
        or member_id in history.list_member_ids(bool)
        or any(
            fault.started_at_s - EVIDENCE_WINDOW_S < request.ended_at_s and request.sent_at_s < fault.ended_at_s + 5
            for fault in faults
            if fault.node_id == member_id
        )
    )


def _check_fees(history: History, lookups: dict[str, RequestLookup]) -> Iterator[str]:
    """A fee is at most the unearned credit of the blocks that have a forfeited job."""
    prices = {model.name: model.credit_per_token for model in history.list_events(events.Model)}
    for request in history.list_events(Request):
        lookup = lookups.get(request.request_id)
        if lookup and lookup.fee:
            jobs = lookup.jobs or []
            price = prices[request.model_name] * (request.arrival.prompt_tokens + request.arrival.output_tokens - 1)
            if not 0 < lookup.fee <= _compute_max_fee(jobs, price):
                yield f"{request.request_id} has fee={lookup.fee} with price={price} and jobs {jobs}"


def _compute_max_fee(jobs: list[JobView], price: int) -> int:
    """An unpaid job can be forfeited only if an earlier job of its own attempt is unpaid too."""
    is_unpaid = [job.state == JobState.UNVERIFIABLE and not job.credit for job in jobs]
    block_indices = {
        job.block_index
        for index, job in enumerate(jobs)
        if is_unpaid[index] and any(is_unpaid[index - job.block_index : index])
    }
    block_price = price // (1 + max((job.block_index for job in jobs), default=0))
    return len(block_indices) * block_price - sum(job.credit for job in jobs if job.block_index in block_indices)


def _check_totals(
    history: History, first: LedgerSnapshot, last: LedgerSnapshot, lookups: dict[str, RequestLookup]
) -> Iterator[str | None]:
    """The balances must equal the sum over the requests, so that no receipt is lost or paid twice."""
    expected_credits: collections.Counter[str] = collections.Counter()
    for lookup in lookups.values():
        for job in lookup.jobs or []:
            if job.state in (JobState.PENDING, JobState.SETTLED):
                expected_credits[job.member_id] += job.credit
    unknown_credit = _bound_unknown_credit(history)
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
    totals = {"the requester spent": last.net_spent_credit - first.net_spent_credit - fee}
    if last.screen_count == first.screen_count:  # Screens earn credit that no client sees.
        totals["the members earned"] = sum(earned_credits.values())
    for description, total in totals.items():
        is_excessive = total > expected_credits.total() + unknown_credit
        limit = f"{expected_credits.total()} plus at most {unknown_credit} for requests without an ID"
        yield f"{description} {total}, expected {limit}" if is_excessive else None


def _get_credit(member: MemberAccount) -> int:
    return member.pending_credit + member.settled_credit


def _bound_unknown_credit(history: History) -> int:
    """Bound the cost of the requests that a gateway received and then answered with neither an ID nor a refusal."""
    prices = {model.name: model.credit_per_token for model in history.list_events(events.Model)}
    return MAX_ATTEMPT_COUNT * sum(
        prices[request.model_name] * (request.arrival.prompt_tokens + request.arrival.output_tokens)
        for request in history.list_events(Request)
        if request.api_url and not request.request_id and request.status in (0, 200)
    )
