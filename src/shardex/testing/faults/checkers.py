"""One checker per promise. Each is a function of a history alone, and of the reference models that it names."""

import bisect
import functools
import itertools
import math
from collections.abc import Callable, Iterator
from pathlib import Path

from msgspec import Struct

from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.testing.answers import can_alter_answers
from shardex.testing.faults import history as events
from shardex.testing.faults.credit_checker import check_credit
from shardex.testing.faults.history import FaultKind, History, Request
from shardex.testing.workloads import create_prompt

REVOCATION_DEADLINE_S = 30.0
CONVICTION_JOB_COUNT = 2000
MIN_SKIPPED_SHARE = 0.05
# A restarted node may take this long to evict a shard that was corrupted before it started.
EVICTION_TIMEOUT_S = 30.0
MIN_COMPLETED_COUNT = 100
MIN_COMPLETED_SHARE = 0.5
MAX_SILENCE_S = 100.0  # Of a request. It is below the recorder's timeout, and far above the longest scheduled fault.
HEALTH_DEADLINE_S = 10.0
MAX_FAILURE_GAP_S = 2.0  # Between the failures of a model that fails continuously.


class CheckResult(Struct):
    name: str
    observation_count: int  # What the checker could have failed on. Zero means that the promise was not tested.
    violations: list[str]


# A checker yields one item per observation: a violation, or None.
Findings = Iterator[str | None]


def check_verified_bytes(history: History) -> Findings:
    """P1: no running node caches a bad shard, and no honest node serves a bad chunk."""
    corruption_times_s = _get_corruption_times_s(history)
    for scan in history.list_events(events.CacheScan):
        if scan.process_started_at_s is not None:
            names = [name for name in scan.invalid_names if (scan.node_id, name) not in corruption_times_s]
            yield f"node {scan.node_id[:12]} cached {names} at {scan.time_s:.1f}" if names else None
    dishonest_ids = history.list_member_ids(bool)
    for download in history.list_events(events.Download):
        honest_ids = [node_id[:12] for node_id in download.banned_ids if node_id not in dishonest_ids]
        if honest_ids or download.invalid_names:
            yield f"download at {download.time_s:.1f}: bad chunks from {honest_ids}; cached {download.invalid_names}"
        elif download.corrupted_chunk_count:  # TCP checksums make the source a far likelier cause than the network.
            yield f"download at {download.time_s:.1f}: {download.corrupted_chunk_count} chunks had the wrong hash"
        elif download.is_complete:
            yield None


def check_crash_safety(history: History) -> Findings:
    """P2: a stopped node left no bad shard, and a restarted node has evicted those that were corrupted."""
    corruption_times_s = _get_corruption_times_s(history)
    corrupted_ids = {node_id for node_id, _ in corruption_times_s}
    for scan in history.list_events(events.CacheScan):
        times_s = {name: corruption_times_s.get((scan.node_id, name)) for name in scan.invalid_names}
        started_at_s = scan.process_started_at_s
        if started_at_s is None:
            names = [name for name, time_s in times_s.items() if time_s is None]
            yield f"stopped node {scan.node_id[:12]} left {names} at {scan.time_s:.1f}" if names else None
        elif scan.time_s > started_at_s + EVICTION_TIMEOUT_S and scan.node_id in corrupted_ids:
            names = [name for name, time_s in times_s.items() if time_s and time_s < started_at_s]
            yield f"restarted node {scan.node_id[:12]} still holds {names} at {scan.time_s:.1f}" if names else None


def check_revocation(history: History) -> Findings:
    """P3: from 30 s after a revocation, no member runs the manifest and no gateway streams from it."""
    for delay_s, is_served, description in iterate_uses_after_revocation(history):
        if delay_s > REVOCATION_DEADLINE_S:
            yield f"{description} served a manifest {delay_s:.1f} s after its revocation" if is_served else None


def iterate_uses_after_revocation(history: History) -> Iterator[tuple[float, bool, str]]:
    """Yield the delay since the revocation, whether the node served, and the node, for each attempt."""
    times_s = _get_revocation_times_s(history)
    manifest_ids = {model.name: model.manifest_id for model in history.list_events(events.Model)}
    for probe in history.list_events(events.BlockProbe):
        if probe.manifest_id in times_s:
            yield probe.sent_at_s - times_s[probe.manifest_id], probe.is_served, f"member {probe.member_id[:12]}"
    for request in history.list_events(Request):
        if request.api_url and (time_s := times_s.get(manifest_ids[request.model_name])):
            used_at_s = request.last_token_at_s or request.sent_at_s
            yield used_at_s - time_s, bool(request.token_ids), f"gateway {request.api_url}"


def check_convictions(history: History) -> Findings:
    """P4: no honest member ends convicted, suspended or disputed, and one that skips 5% is convicted in 2,000 jobs.

    A cheater with fewer jobs and no conviction is no observation.
    """
    dishonest_ids, skipper_ids = history.list_member_ids(bool), history.list_member_ids(_has_minimum_skip_share)
    for snapshot in history.list_events(events.LedgerSnapshot)[-1:]:
        for member in snapshot.members:
            if member.id not in dishonest_ids:
                state = "disputed" if member.is_disputed else member.state
                is_blamed = state in ("convicted", "suspended", "disputed")
                yield f"honest member {member.id[:12]} is {state}" if is_blamed else None
            elif member.id in skipper_ids and member.job_count > CONVICTION_JOB_COUNT:
                yield f"cheater {member.id[:12]} ran {member.job_count} jobs"
            elif member.id in skipper_ids and member.state == "convicted":
                yield None


def check_answers(history: History) -> Findings:
    """An honest chain's tokens are the reference model's, with none repeated or missing."""
    models = {model.name: model for model in history.list_events(events.Model)}
    lookups = {lookup.request_id: lookup for lookup in history.list_events(events.RequestLookup)}
    cheater_ids = history.list_member_ids(can_alter_answers)
    load_reference = functools.cache(lambda directory: ReferenceModel(Path(directory)))
    for request in history.list_events(Request):
        lookup = lookups.get(request.request_id)
        jobs = request.jobs or (lookup and lookup.jobs)
        member_ids = {job.member_id for job in jobs} if jobs else cheater_ids  # An unknown chain may have had one.
        if request.jobs is not None and len(request.token_ids) != request.arrival.output_tokens:
            yield f"{request.request_id} has {len(request.token_ids)} of {request.arrival.output_tokens} tokens"
        elif request.token_ids and not member_ids & cheater_ids:
            model, sampling = models[request.model_name], Sampling(request.temperature, seed=request.arrival.seed)
            prompt_ids = create_prompt(request.arrival, model.vocabulary_size)
            is_correct = load_reference(model.directory).check_tokens(prompt_ids, request.token_ids, sampling)
            yield None if is_correct else f"{request.request_id} has wrong tokens from an honest chain"


def check_recovery(history: History) -> Findings:
    """No node exits by itself or stays down, and the run had enough traffic to mean something."""
    yield from (f"{incident.description} at {incident.time_s:.1f}" for incident in history.list_events(events.Incident))
    yield from (None for _ in history.list_events(events.Fault))
    requests = list_unrevoked_requests(history)
    completed_count = sum(request.jobs is not None for request in requests)
    is_enough = completed_count >= max(MIN_COMPLETED_COUNT, MIN_COMPLETED_SHARE * len(requests))
    yield None if is_enough else f"too little traffic: {completed_count} of {len(requests)} requests completed"


def check_hangs(history: History) -> Findings:
    """Every request gets an answer, an error or a closed connection within MAX_SILENCE_S of its last token."""
    for request in history.list_events(Request):
        silence_s = request.ended_at_s - (request.last_token_at_s or request.sent_at_s)
        is_hung = request.jobs is None and not request.has_error_response and silence_s > MAX_SILENCE_S
        yield f"a request to {request.api_url} hung until {request.ended_at_s:.1f}" if is_hung else None


def check_health(history: History) -> Findings:
    """No gateway reports `ok` once a model has failed every request for HEALTH_DEADLINE_S."""
    requests = sorted(list_unrevoked_requests(history), key=lambda request: request.ended_at_s)
    samples = sorted(history.list_events(events.HealthSample), key=lambda sample: sample.time_s)
    times_s = [sample.time_s for sample in samples]
    failing_names: dict[int, str] = {}  # By index in `samples`.
    for name in {request.model_name for request in requests}:
        for start_s, end_s in _iterate_failure_periods([each for each in requests if each.model_name == name]):
            indices = range(bisect.bisect(times_s, start_s + HEALTH_DEADLINE_S), bisect.bisect(times_s, end_s))
            failing_names |= dict.fromkeys(indices, name)
    for index, sample in enumerate(samples):
        is_wrong = sample.state == "ok" and index in failing_names
        yield (
            f"{sample.api_url} was ok at {sample.time_s:.1f}, while {failing_names[index]} failed" if is_wrong else None
        )


def _iterate_failure_periods(requests: list[Request]) -> Iterator[tuple[float, float]]:
    """Yield the periods of continuous errors during which none of `requests`, sorted by their end, got a token."""
    served = [each for each in requests if each.token_ids]
    times_s = [each.ended_at_s for each in requests if each.has_error_response and not each.token_ids]
    token_times_s, start_s = sorted(each.last_token_at_s for each in served), None
    for time_s, next_s in itertools.pairwise([*times_s, math.inf]):
        start_s = time_s if start_s is None else start_s
        has_token = bisect.bisect(token_times_s, time_s) < bisect.bisect(token_times_s, next_s)
        if has_token or next_s > time_s + MAX_FAILURE_GAP_S:
            if time_s > start_s and not any(
                each.sent_at_s < start_s and time_s < each.last_token_at_s for each in served
            ):
                yield start_s, time_s
            start_s = None


def list_unrevoked_requests(history: History) -> list[Request]:
    """Return the requests that ended before their model was revoked, if it was."""
    times_s = _get_revocation_times_s(history)
    deadlines_s = {model.name: times_s.get(model.manifest_id) for model in history.list_events(events.Model)}
    return [
        request
        for request in history.list_events(Request)
        if request.status != 410 and request.ended_at_s < (deadlines_s[request.model_name] or float("inf")) - 1
    ]


CHECKERS: dict[str, Callable[[History], Findings]] = {
    "P1": check_verified_bytes,
    "P2": check_crash_safety,
    "P3": check_revocation,
    "P4": check_convictions,
    "P5": check_credit,
    "answers": check_answers,
    "recovery": check_recovery,
    "hangs": check_hangs,
    "health": check_health,
}


def run_checkers(history: History) -> list[CheckResult]:
    findings = {name: list(checker(history)) for name, checker in CHECKERS.items()}
    return [CheckResult(name, len(items), [item for item in items if item]) for name, items in findings.items()]


def _get_corruption_times_s(history: History) -> dict[tuple[str, str], float]:
    """Return when the harness last corrupted each (node ID, file name)."""
    faults = [fault for fault in history.list_events(events.Fault) if fault.kind == FaultKind.BIT_ROT]
    return {(fault.node_id, fault.file_name): fault.started_at_s for fault in faults}


def _get_revocation_times_s(history: History) -> dict[str, float]:
    revocations = reversed(history.list_events(events.Revoked))
    return {manifest_id: event.acknowledged_at_s for event in revocations for manifest_id in event.manifest_ids}


def _has_minimum_skip_share(behavior: str) -> bool:
    name, _, share = behavior.partition("=")
    return name == "skip" and float(share or MIN_SKIPPED_SHARE) >= MIN_SKIPPED_SHARE
