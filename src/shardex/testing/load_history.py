"""What one load machine's clients saw, in about 20 bytes per request. `benchmarks/machines/check.py` checks it.

Every request has a row. Tokens take too much space, so only a sample keeps them: all interrupted requests, and some of
those that failed, failed over or met no fault.
"""

import enum
import functools
import random
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardex.testing.load_client import LoadTarget, RequestResult
from shardex.testing.load_processes import LoadRun

MAX_INTERRUPTED_SAMPLE_COUNT = 10_000
FAULT_SAMPLE_COUNT = 1000  # Of the failed requests, and again of those with a failover or a continuation.
RANDOM_SAMPLE_COUNT = 300

Table = NDArray[np.void]
SummaryT = TypeVar("SummaryT")


class Ending(enum.IntEnum):
    COMPLETED = 0  # The last event listed the jobs.
    COMPLETED_WITHOUT_JOBS = 1
    ERROR_EVENT = 2  # Every token that was sent has arrived, on the only connection.
    CLOSED = 3  # By the client, at the end of a steady run.
    REFUSED = 4
    BROKEN = 5  # A connection was lost or timed out, and the stream did not complete.


REQUEST_DTYPE = np.dtype(
    [
        ("key", "u8"),  # 0 if no event arrived.
        ("account_index", "u4"),
        ("model_index", "u2"),
        ("prompt_token_count", "u4"),
        ("requested_token_count", "u4"),
        ("received_token_count", "u4"),
        ("jobs_digest", "u4"),
        ("ending", "u1"),
        ("interruption_count", "u1"),
        ("arrival_s", "i4"),
    ]
)


class HistoryOptions(NamedTuple):
    path: Path
    machine_index: int
    machine_count: int


class LoadSummary(Struct):
    machine_index: int
    machine_count: int
    started_at_s: float  # The Unix time of the schedule's time 0.
    first_sent_at_s: float
    last_ended_at_s: float
    target: LoadTarget  # Without its keys.
    sample: list[RequestResult]  # Without their jobs. Their times are 0, since a warm-up's are not valid in a trace.


def get_request_key(request_id: str) -> int:
    """Return the random part of `request_id`."""
    return int(request_id[-16:] or "0", 16)


@functools.cache
def _hash_job(member_id: str, block_index: int) -> int:
    return int.from_bytes(blake3(f"{member_id}/{block_index}".encode()).digest(4)) | 1


def compute_jobs_digest(jobs: Iterable[tuple[str, int, int]]) -> int:
    """`jobs` has member IDs, block indexes and credits. The digests of a request's records add up, modulo 2**32."""
    return sum(_hash_job(member_id, block_index) * credit for member_id, block_index, credit in jobs) % 2**32


def write_load_history(options: HistoryOptions, target: LoadTarget, run: LoadRun) -> None:
    results = [*run.warm_up_results, *run.results]
    summary = LoadSummary(
        options.machine_index,
        options.machine_count,
        run.started_at_s,
        run.started_at_s + results[0].arrival.arrival_s,
        run.started_at_s + max(result.arrival.arrival_s + result.ended_s for result in results),
        replace(target, api_key="", account_keys=()),
        [
            replace(each, arrival=replace(each.arrival, arrival_s=0), member_ids=(), block_indexes=(), job_credits=())
            for each in _select_sample([result for result in results if result.token_ids])
        ],
    )
    write_table(options.path, summary, np.array(list(map(_create_row, results)), REQUEST_DTYPE))


def write_table(path: Path, summary: Struct, table: Table) -> None:
    """Columns compress better than rows."""
    arrays: Mapping[str, Any] = {name: table[name] for name in table.dtype.names or ()}
    with path.open("wb") as file:
        np.savez_compressed(file, summary=np.frombuffer(msgspec.msgpack.encode(summary), np.uint8), **arrays)


def read_table(path: Path, summary_type: type[SummaryT], dtype: np.dtype[np.void]) -> tuple[SummaryT, Table]:
    with np.load(path) as arrays:
        table = np.empty(len(arrays["key"]), dtype)
        for name in dtype.names or ():
            table[name] = arrays[name]
        return msgspec.msgpack.decode(arrays["summary"].tobytes(), type=summary_type), table


def _get_ending(result: RequestResult) -> Ending:
    if result.outcome == "completed":
        return Ending.COMPLETED if result.member_ids else Ending.COMPLETED_WITHOUT_JOBS
    if result.interruption_count:
        return Ending.BROKEN
    if result.outcome == "failed":
        return Ending.ERROR_EVENT if result.error.startswith(("stream error", "HTTP")) else Ending.BROKEN
    return Ending.CLOSED if result.outcome == "open" else Ending.REFUSED


def _create_row(result: RequestResult) -> tuple[int, ...]:
    arrival = result.arrival
    return (
        get_request_key(result.request_id),
        result.account_index,
        arrival.model_index,
        arrival.prompt_tokens,
        arrival.output_tokens,
        len(result.token_ids),
        compute_jobs_digest(zip(result.member_ids, result.block_indexes, result.job_credits, strict=True)),
        _get_ending(result),
        result.interruption_count,
        int(arrival.arrival_s),
    )


def _select_sample(results: Sequence[RequestResult]) -> Iterable[RequestResult]:
    groups = (
        ([each for each in results if each.interruption_count], MAX_INTERRUPTED_SAMPLE_COUNT),
        ([each for each in results if each.outcome == "failed"], FAULT_SAMPLE_COUNT),
        ([each for each in results if each.block_indexes.count(0) > 1], FAULT_SAMPLE_COUNT),
        (results, RANDOM_SAMPLE_COUNT),
    )
    return {id(each): each for group, count in groups for each in random.sample(group, min(count, len(group)))}.values()
