"""Schedules of requests for the load generator: synthetic workloads and recorded traces."""

import itertools
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Meta, Struct
from numpy.typing import NDArray

from shardex.errors import InvalidInputError

MAX_ARRIVAL_COUNT = 20_000_000
MAX_DURATION_S = 86_400.0
MAX_TOKEN_COUNT = 1 << 17
LENGTH_SIGMA = 0.7  # Of the logarithm; the 99th percentile is four times the mean.
BURST_VARIATION = 0.5  # Coefficient of variation of the rate from one burst interval to the next.
MIN_BURST_INTERVAL_S = 0.1
MIN_BURST_ARRIVAL_COUNT = 10
POPULARITY_INTERVAL_S = 30.0
WARM_UP_DURATION_S = 40.0  # About a mean `full` stream, so that its prompts arrive no faster than those of the run.


class Workload(NamedTuple):
    mean_prompt_tokens: int
    mean_output_tokens: int


WORKLOADS = {"short": Workload(24, 4), "medium": Workload(128, 64), "full": Workload(1155, 211)}


class Arrival(Struct, frozen=True, gc=False):
    """One scheduled request, and one line of a trace."""

    arrival_s: Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]  # From the start of the run; a warm-up precedes it.
    model_index: Annotated[int, Meta(ge=0)]
    prompt_tokens: Annotated[int, Meta(ge=1, le=MAX_TOKEN_COUNT)]
    output_tokens: Annotated[int, Meta(ge=1, le=MAX_TOKEN_COUNT)]
    seed: Annotated[int, Meta(ge=0)]

    def __post_init__(self) -> None:
        if self.seed >= 1 << 64:
            raise ValueError(f"seed={self.seed} exceeds 64 bits")


def create_prompt(arrival: Arrival, vocabulary_size: int) -> list[int]:
    """Return uniformly random token IDs that depend only on the arrival's seed and prompt length."""
    random_bytes = blake3(arrival.seed.to_bytes(8, "little")).digest(4 * arrival.prompt_tokens)
    token_ids: list[int] = (np.frombuffer(random_bytes, "<u4") % vocabulary_size).tolist()
    return token_ids


def create_request_body(
    arrival: Arrival, model_name: str, vocabulary_size: int, temperature: float
) -> dict[str, object]:
    """Return a body for /v1/completions that yields exactly the arrival's tokens, reproducibly."""
    return {
        "model": model_name,
        "prompt": create_prompt(arrival, vocabulary_size),
        "max_tokens": arrival.output_tokens,
        "temperature": temperature,
        "seed": arrival.seed,
        "stream": True,
        "ignore_eos": True,
        "return_token_ids": True,
    }


def generate_arrivals(
    workload_name: str, rate_per_s: float, duration_s: float, model_count: int, context_length: int, seed: int
) -> list[Arrival]:
    """Return `rate_per_s * duration_s` arrivals in time order, each of which fits in `context_length`."""
    if workload_name not in WORKLOADS:
        raise InvalidInputError(f"workload={workload_name!r} is not one of {', '.join(WORKLOADS)}")
    if not (0 < duration_s <= MAX_DURATION_S and 1 <= rate_per_s * duration_s <= MAX_ARRIVAL_COUNT):
        raise InvalidInputError(
            f"rate={rate_per_s} and duration_s={duration_s} must give 1 to {MAX_ARRIVAL_COUNT} requests"
            f" in at most {MAX_DURATION_S:.0f} s"
        )
    workload = WORKLOADS[workload_name]
    generator = np.random.default_rng(seed)
    count = round(rate_per_s * duration_s)
    times_s = _draw_times(generator, count, duration_s)
    output_lengths = _draw_lengths(generator, count, workload.mean_output_tokens).clip(1, context_length // 2)
    prompt_lengths = _draw_lengths(generator, count, workload.mean_prompt_tokens)
    columns = (
        times_s,
        _draw_model_indexes(generator, times_s, model_count),
        prompt_lengths.clip(1, context_length - output_lengths),
        output_lengths,
        generator.integers(1 << 63, size=count),
    )
    return list(map(Arrival, *(column.tolist() for column in columns)))


def create_warm_up(
    arrivals: Sequence[Arrival], duration_s: float, token_intervals_s: Sequence[float], seed: int
) -> list[Arrival]:
    """Return the streams that would be open at time 0 if `arrivals`, mirrored and repeated, had preceded it.

    Their times are negative. A stream that would be older than WARM_UP_DURATION_S starts within that time instead, with
    its earlier output as part of its prompt. `token_intervals_s` is the expected time per token, by model index.
    """
    generator, streams = np.random.default_rng(seed), []
    for arrival in arrivals:
        interval_s = token_intervals_s[arrival.model_index]
        for age_s in itertools.count(arrival.arrival_s + 0.001, duration_s):
            if age_s >= arrival.output_tokens * interval_s:
                break
            lead_s = age_s
            if age_s > WARM_UP_DURATION_S:  # Few of the early arrivals are still open, so these replace them.
                lead_s = generator.triangular(0.001, WARM_UP_DURATION_S, WARM_UP_DURATION_S)
            generated_count = int((age_s - lead_s) / interval_s)
            token_counts = arrival.prompt_tokens + generated_count, arrival.output_tokens - generated_count
            streams.append(Arrival(-lead_s, arrival.model_index, *token_counts, int(generator.integers(1 << 63))))
    return sorted(streams, key=lambda stream: stream.arrival_s)


def _draw_times(generator: np.random.Generator, count: int, duration_s: float) -> NDArray[np.float64]:
    """Draw from a Poisson process whose rate is redrawn from a gamma distribution in every burst interval."""
    interval_count = max(1, min(int(duration_s / MIN_BURST_INTERVAL_S), count // MIN_BURST_ARRIVAL_COUNT))
    weights = generator.gamma(BURST_VARIATION**-2, size=interval_count)
    interval_indexes = generator.choice(interval_count, count, p=weights / weights.sum())
    return np.sort((interval_indexes + generator.random(count)) * (duration_s / interval_count))


def _draw_lengths(generator: np.random.Generator, count: int, mean: int) -> NDArray[np.int64]:
    return generator.lognormal(np.log(mean) - LENGTH_SIGMA**2 / 2, LENGTH_SIGMA, count).round().astype(np.int64)


def _draw_model_indexes(
    generator: np.random.Generator, times_s: NDArray[np.float64], model_count: int
) -> NDArray[np.int64]:
    """Draw by Zipf's law with exponent 1. In each popularity interval, a random other model moves to rank 1."""
    weights = 1 / np.arange(1, model_count + 1)
    ranks = generator.choice(model_count, len(times_s), p=weights / weights.sum())
    interval_indexes = (times_s // POPULARITY_INTERVAL_S).astype(np.int64)
    rankings = [generator.permutation(model_count).tolist()]
    for _ in range(interval_indexes[-1]):
        ranking = list(rankings[-1])
        ranking.insert(0, ranking.pop(generator.integers(min(1, model_count - 1), model_count)))
        rankings.append(ranking)
    model_indexes: NDArray[np.int64] = np.array(rankings)[interval_indexes, ranks]
    return model_indexes


def read_trace(path: Path, model_count: int) -> list[Arrival]:
    """Return the arrivals of a JSON Lines trace in time order. Blank lines and extra fields are skipped."""
    decoder = msgspec.json.Decoder(Arrival, strict=False)  # Accepts 3.0 and "3", which data-frame libraries write.
    arrivals = []
    try:
        with path.open(encoding="utf-8-sig") as file:
            for line_number, line in enumerate(file, 1):
                if line.strip():
                    arrivals.append(_parse_trace_line(decoder, line, model_count, f"{path} line {line_number}"))
                if len(arrivals) > MAX_ARRIVAL_COUNT:
                    raise InvalidInputError(f"trace {path} has more than {MAX_ARRIVAL_COUNT} requests")
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read trace {path} as UTF-8 text: {error}") from None
    if not arrivals:
        raise InvalidInputError(f"trace {path} has no requests")
    return sorted(arrivals, key=lambda arrival: arrival.arrival_s)


def _parse_trace_line(decoder: msgspec.json.Decoder[Arrival], line: str, model_count: int, location: str) -> Arrival:
    try:
        arrival = decoder.decode(line)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{location}: {error} (a trace has one JSON object per line)") from None
    if arrival.model_index >= model_count:
        raise InvalidInputError(f"{location}: model_index={arrival.model_index}, but there are {model_count} models")
    return arrival
