"""Schedules of requests from a phase: WORKLOAD:RATE:DURATION_S, optionally followed by :surge.

RATE and DURATION_S may list consecutive segments, as in short:2000+6000+2000:10+30+10.
The WORKLOAD `mixed` is `full`, with 8,000 tokens in every tenth prompt.
"""

import collections
import random
import secrets
from typing import NamedTuple

from msgspec.structs import replace

from shardex.testing.workloads import Arrival, generate_arrivals

CONTEXT_LENGTH = 8192
LONG_PROMPT_TOKEN_COUNT = 8000
LONG_PROMPT_STRIDE = 10
SURGE_SHARE = 0.5
SURGE_REPORT_INTERVAL_S = 10


class Surge(NamedTuple):
    model_index: int
    start_s: int


class Schedule(NamedTuple):
    arrivals: list[Arrival]
    duration_s: float
    surge: Surge | None


def generate_segment(workload: str, rate: float, duration_s: float, model_count: int, seed: int) -> list[Arrival]:
    is_mixed = workload == "mixed"
    arrivals = generate_arrivals("full" if is_mixed else workload, rate, duration_s, model_count, CONTEXT_LENGTH, seed)
    for index in range(0, len(arrivals), LONG_PROMPT_STRIDE) if is_mixed else ():
        output_count = min(arrivals[index].output_tokens, CONTEXT_LENGTH - LONG_PROMPT_TOKEN_COUNT)
        arrivals[index] = replace(arrivals[index], prompt_tokens=LONG_PROMPT_TOKEN_COUNT, output_tokens=output_count)
    return arrivals


def create_schedule(phase: str, model_count: int, seed: int | None = None) -> Schedule:
    """A surge starts halfway, and gives SURGE_SHARE of the requests to the model that had the fewest until then."""
    workload, rates, durations_s, *events = phase.split(":")
    seed = secrets.randbits(32) if seed is None else seed
    arrivals, end_s = [], 0.0
    for rate, duration_s in zip(map(float, rates.split("+")), map(float, durations_s.split("+")), strict=True):
        segment = generate_segment(workload, rate, duration_s, model_count, seed)
        arrivals += [replace(arrival, arrival_s=end_s + arrival.arrival_s) for arrival in segment]
        seed, end_s = seed + 1, end_s + duration_s
    if "surge" not in events:
        return Schedule(arrivals, end_s, None)
    start_s, generator = int(end_s / 2), random.Random(seed)
    request_counts = collections.Counter(arrival.model_index for arrival in arrivals if arrival.arrival_s < start_s)
    surge = Surge(min(range(model_count), key=request_counts.__getitem__), start_s)
    for index, arrival in enumerate(arrivals):
        if arrival.arrival_s >= start_s and generator.random() < SURGE_SHARE:
            arrivals[index] = replace(arrival, model_index=surge.model_index)
    return Schedule(arrivals, end_s, surge)


def format_surge(schedule: Schedule, miss_counts_by_second: list[dict]) -> str:
    """Return the on-time shares from the start of the surge: of its model by interval, and of all other models."""
    model_index, start_s = schedule.surge

    def get_group(index: int, time_s: float) -> int | None:
        return int(time_s - start_s) // SURGE_REPORT_INTERVAL_S if index == model_index else None

    offered_counts = collections.Counter(
        get_group(each.model_index, each.arrival_s) for each in schedule.arrivals if each.arrival_s >= start_s
    )
    missed_counts = collections.Counter()
    for second, miss_counts in enumerate(miss_counts_by_second[start_s:], start_s):
        for index, count in miss_counts.items():
            missed_counts[get_group(int(index), second)] += count
    shares = {group: 1 - missed_counts[group] / count for group, count in offered_counts.items()}
    return (
        f"other models {shares.pop(None):.2%} on time, surging model per {SURGE_REPORT_INTERVAL_S} s "
        f"{' '.join(f'{share:.0%}' for share in shares.values())}, "
    )
