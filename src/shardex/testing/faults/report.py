"""Summarizes a history: the checkers' results, and what each kind of fault cost the clients."""

import collections

from msgspec import Struct

from shardex.testing.faults.checkers import (
    CheckResult,
    iterate_uses_after_revocation,
    list_unrevoked_requests,
    run_checkers,
)
from shardex.testing.faults.history import Fault, History, Request

# A fault's effects are counted until this long after its node serves again.
AFTERMATH_S = 2.0
_SHOWN_VIOLATION_COUNT = 5


class FaultCost(Struct):
    """Totals over the requests that were open during faults of one kind. Overlapping faults share the blame."""

    fault_count: int = 0
    request_count: int = 0
    failed_count: int = 0
    failed_elsewhere_count: int = 0  # Of those, the requests that were not on the faulted gateway.
    longest_stall_s: float = 0.0  # The longest time with an open request and no completion.
    slowest_request_s: float = 0.0  # Of those that completed.


class HistoryReport(Struct):
    is_passed: bool
    checks: list[CheckResult]
    request_count: int  # Without those for revoked models.
    completed_count: int
    last_use_after_revocation_s: float | None
    fault_costs: dict[str, FaultCost]


def create_report(history: History) -> HistoryReport:
    checks, requests = run_checkers(history), list_unrevoked_requests(history)
    costs: dict[str, FaultCost] = collections.defaultdict(FaultCost)
    for fault in history.list_events(Fault):
        target = "store leader" if fault.is_leader else fault.role or ""
        _add_fault_cost(costs[f"{target} {fault.kind}".strip()], fault, requests)
    delays_s = [max(delay_s, 0.0) for delay_s, is_served, _ in iterate_uses_after_revocation(history) if is_served]
    return HistoryReport(
        not any(check.violations for check in checks),
        checks,
        len(requests),
        sum(request.jobs is not None for request in requests),
        max(delays_s, default=None),
        dict(sorted(costs.items())),
    )


def _add_fault_cost(cost: FaultCost, fault: Fault, requests: list[Request]) -> None:
    start_s, end_s = fault.started_at_s, fault.ended_at_s + AFTERMATH_S
    affected = [request for request in requests if request.sent_at_s < end_s and request.ended_at_s > start_s]
    failed = [request for request in affected if request.jobs is None]
    cost.fault_count += 1
    cost.request_count += len(affected)
    cost.failed_count += len(failed)
    cost.failed_elsewhere_count += sum(not fault.api_url or request.api_url != fault.api_url for request in failed)
    completed = sorted((each for each in affected if each.jobs is not None), key=lambda each: each.ended_at_s)
    cost.slowest_request_s = max([cost.slowest_request_s, *(each.ended_at_s - each.sent_at_s for each in completed)])
    previous_end_s = start_s
    for request in completed:
        stall_s = min(request.ended_at_s, end_s) - max(previous_end_s, request.sent_at_s)
        cost.longest_stall_s = max(cost.longest_stall_s, stall_s)
        previous_end_s = request.ended_at_s


def format_report(report: HistoryReport) -> str:
    lines = [f"{report.completed_count} of {report.request_count} requests completed."]
    if report.last_use_after_revocation_s is not None:
        lines.append(f"Latest use of a manifest after its revocation: {report.last_use_after_revocation_s:.1f} s.")
    if report.fault_costs:
        lines.append(f"\n{'Fault':34} Count  Requests  Failed  Elsewhere  Stall, s  Slowest, s")
    for name, cost in report.fault_costs.items():
        counts = f"{cost.fault_count:6}{cost.request_count:10}{cost.failed_count:8}{cost.failed_elsewhere_count:11}"
        lines.append(f"{name:34}{counts}{cost.longest_stall_s:10.1f}{cost.slowest_request_s:12.1f}")
    lines.append("")
    for check in report.checks:
        verdict = f"{len(check.violations)} VIOLATIONS" if check.violations else "held"
        summary = f"{verdict} in {check.observation_count} observations" if check.observation_count else "not tested"
        lines.append(f"{check.name:9}{summary}")
        lines += [f"  {violation}" for violation in check.violations[:_SHOWN_VIOLATION_COUNT]]
    return "\n".join(lines)
