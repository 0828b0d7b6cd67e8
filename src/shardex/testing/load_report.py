"""The figures of a load run."""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from shardex.cluster.description import NodeDescription
from shardex.testing.answers import can_alter_answers
from shardex.testing.load_client import LateCause, RequestResult
from shardex.testing.load_monitor import (
    MemoryReport,
    Sample,
    find_oldest_check_s,
    list_unsustained_reasons,
    summarize_memory,
)
from shardex.testing.load_processes import LoadRun

SERVED_OUTCOMES = ("completed", "open")
_PERCENTILES = {"p50": 50, "p90": 90, "p99": 99, "max": 100}


class SecondReport(Struct):
    """The requests that were scheduled in one second."""

    second: int
    offered_count: int
    on_time_count: int
    refused_count: int
    failed_count: int
    first_token_p99_ms: float | None
    miss_counts: dict[int, int]  # By model index.
    # Unlike the others, these are the run's late requests whose first missed deadline was in this second.
    late_counts: dict[LateCause, int]


class LoadReport(Struct, kw_only=True):
    """See docs/benchmarking.md."""

    started_at_s: float
    duration_s: float
    offered_count: int
    completed_count: int
    open_count: int
    on_time_count: int
    late_count: int
    refused_count: int
    failed_count: int
    failover_count: int
    late_failover_count: int
    retried_count: int
    interrupted_count: int
    resumed_count: int
    late_resumed_count: int
    warm_up_count: int
    warm_up_miss_count: int
    token_share: float
    checked_count: int
    wrong_cheating_chain_count: int
    wrong_honest_chain_count: int
    wrong_honest_request_ids: list[str]
    offered_per_s: float
    on_time_per_s: float
    on_time_share: float
    strict_on_time_share: float
    mean_prompt_tokens: float
    mean_output_tokens: float
    first_token_ms: dict[str, float]
    token_interval_ms: dict[str, float]
    latency_ms: dict[str, float]
    refusal_ms: dict[str, float]
    send_delay_ms: dict[str, float]
    cpu_ms_per_request: dict[str, float]
    client_cpu_ms_per_request: float
    unmeasured_node_count: int
    oldest_check_s: float | None
    memory: dict[str, MemoryReport]
    unsustained_reasons: list[str]
    error_counts: dict[str, int]
    series: list[SecondReport]


def summarize_run(
    run: LoadRun,
    duration_s: float,
    checked_count: int,
    wrong_results: Sequence[RequestResult],
    nodes: Sequence[NodeDescription],
    samples: Sequence[Sample] = (),
) -> LoadReport:
    results = run.results
    completed = [result for result in results if result.outcome == "completed"]
    served = [result for result in results if result.outcome in SERVED_OUTCOMES]
    token_count = sum(result.measured_token_count for result in (*results, *run.warm_up_results))
    failed_over = [result for result in completed if result.block_indexes.count(0) > 1]
    resumed = [result for result in served if result.interruption_count]
    cheater_ids = {node.id for node in nodes if can_alter_answers(node.behavior)}
    wrong_honest = [result for result in wrong_results if cheater_ids.isdisjoint(result.member_ids)]
    wrong_request_ids = {result.request_id for result in wrong_results}
    series = _summarize_seconds(results, duration_s, wrong_request_ids)
    on_time = [result for result in served if _is_on_time(result, wrong_request_ids)]
    cpu_s_by_role = {**run.cpu_s_by_role, "total": sum(run.cpu_s_by_role.values())}
    memory = summarize_memory(samples, run.started_at_s, duration_s)
    return LoadReport(
        started_at_s=run.started_at_s,
        duration_s=duration_s,
        offered_count=len(results),
        completed_count=len(completed),
        open_count=len(served) - len(completed),
        on_time_count=len(on_time),
        late_count=sum(result.is_late for result in served),
        refused_count=sum(second.refused_count for second in series),
        failed_count=sum(second.failed_count for second in series),
        failover_count=len(failed_over),
        late_failover_count=sum(result.is_late for result in failed_over),
        retried_count=sum(result.try_count > 1 + result.interruption_count for result in results),
        interrupted_count=sum(result.interruption_count > 0 for result in results),
        resumed_count=len(resumed),
        late_resumed_count=sum(result.is_late for result in resumed),
        warm_up_count=len(run.warm_up_results),
        warm_up_miss_count=sum(not _is_on_time(result, wrong_request_ids) for result in run.warm_up_results),
        token_share=token_count / (sum(result.arrival.output_tokens for result in served) or 1),
        checked_count=checked_count,
        wrong_cheating_chain_count=len(wrong_results) - len(wrong_honest),
        wrong_honest_chain_count=len(wrong_honest),
        wrong_honest_request_ids=[result.request_id for result in wrong_honest[:100]],
        offered_per_s=len(results) / duration_s,
        on_time_per_s=len(on_time) / duration_s,
        on_time_share=len(on_time) / len(results),
        strict_on_time_share=sum(not result.is_slow for result in on_time) / len(results),
        mean_prompt_tokens=sum(result.arrival.prompt_tokens for result in results) / len(results),
        mean_output_tokens=sum(result.arrival.output_tokens for result in results) / len(results),
        first_token_ms=_compute_percentiles_ms(_get_first_token_times(results)),
        token_interval_ms=_compute_percentiles_ms(_get_token_intervals(served)),
        latency_ms=_compute_percentiles_ms([result.ended_s for result in completed]),
        refusal_ms=_compute_percentiles_ms([result.ended_s for result in results if result.outcome == "refused"]),
        send_delay_ms=_compute_percentiles_ms([result.sent_s for result in results]),
        cpu_ms_per_request={
            role: 1000 * cpu_s / len(served) for role, cpu_s in cpu_s_by_role.items() if served and run.cpu_s_by_role
        },
        client_cpu_ms_per_request=1000 * run.client_cpu_s / (len(results) + len(run.warm_up_results)),
        unmeasured_node_count=run.unmeasured_node_count,
        oldest_check_s=find_oldest_check_s(samples),
        memory=memory,
        unsustained_reasons=list_unsustained_reasons(duration_s, len(on_time) / len(results), samples, memory),
        error_counts=dict(Counter(result.error for result in results if result.error).most_common()),
        series=series,
    )


def _is_on_time(result: RequestResult, wrong_request_ids: set[str]) -> bool:
    return result.outcome in SERVED_OUTCOMES and not result.is_late and result.request_id not in wrong_request_ids


def _summarize_seconds(
    results: Sequence[RequestResult], duration_s: float, wrong_request_ids: set[str]
) -> list[SecondReport]:
    groups: list[list[RequestResult]] = [[] for _ in range(math.ceil(duration_s))]
    late_counts = [Counter[LateCause]() for _ in groups]
    for result in results:
        groups[min(int(result.arrival.arrival_s), len(groups) - 1)].append(result)
        if result.late_cause and result.outcome in SERVED_OUTCOMES:
            second = int(result.arrival.arrival_s + result.missed_deadline_s)
            late_counts[min(second, len(groups) - 1)][result.late_cause] += 1
    return [
        SecondReport(
            second=second,
            offered_count=len(group),
            on_time_count=sum(_is_on_time(result, wrong_request_ids) for result in group),
            refused_count=sum(result.outcome == "refused" for result in group),
            failed_count=sum(result.outcome == "failed" for result in group),
            first_token_p99_ms=_compute_percentiles_ms(_get_first_token_times(group)).get("p99"),
            miss_counts=dict(
                Counter(result.arrival.model_index for result in group if not _is_on_time(result, wrong_request_ids))
            ),
            late_counts=dict(late_counts[second]),
        )
        for second, group in enumerate(groups)
    ]


def _get_first_token_times(results: Sequence[RequestResult]) -> list[float]:
    return [result.first_token_s for result in results if result.first_token_s is not None]


def _get_token_intervals(results: Sequence[RequestResult]) -> list[float]:
    """Return each request's mean time per token after the first, the commit of its receipts included."""
    return [
        (result.ended_s - result.first_token_s) / (len(result.token_ids) - 1)
        for result in results
        if result.first_token_s is not None and len(result.token_ids) > 1
    ]


def _compute_percentiles_ms(times_s: Sequence[float]) -> dict[str, float]:
    if not times_s:
        return {}
    values_s = np.percentile(times_s, list(_PERCENTILES.values()), method="higher")
    return {name: round(1000 * float(value_s), 2) for name, value_s in zip(_PERCENTILES, values_s, strict=True)}
