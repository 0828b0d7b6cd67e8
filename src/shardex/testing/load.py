"""The inference benchmark: send a schedule of requests to a co-op, then check the answers."""

import asyncio
import contextlib
import math
import os
import random
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3

from shardex.accounting.operations import grant_credit
from shardex.clock import get_monotonic_s
from shardex.cluster.api_client import ApiClient
from shardex.cluster.client import open_registry
from shardex.cluster.description import ClusterDescription
from shardex.errors import InvalidInputError, NotFoundError, ShardexError
from shardex.registry.access import add_api_key, find_api_key
from shardex.testing.answers import find_wrong_answers
from shardex.testing.load_client import TOKEN_DEADLINE_S, LoadTarget, RequestResult, TargetModel
from shardex.testing.load_history import HistoryOptions, write_load_history
from shardex.testing.load_monitor import collect_samples
from shardex.testing.load_processes import run_load
from shardex.testing.load_report import SERVED_OUTCOMES, LoadReport, summarize_run
from shardex.testing.workloads import Arrival, create_warm_up

# A request counts as its tokens and two more messages. More processes would each wake with cold caches.
MESSAGES_PER_S_PER_CLIENT = 14_000
ANSWERS_PER_CHECKER = 200
ACCOUNT_PREFIX = "benchmark-"
ACCOUNT_CREDIT = 10**11  # About 12 million `full` requests.
EXPECTED_TOKEN_INTERVAL_S = 0.65 * TOKEN_DEADLINE_S  # Of a paced stream. It sizes the population of a steady start.
NETWORK_FACTOR = 1.5  # The same for a stream whose network time dominates.
RECORD_TIMEOUT_S = 60.0  # The record of a closed stream follows the end of its hold.
_CONCURRENT_ACCOUNT_COUNT = 16


async def fetch_target_models(
    description: ClusterDescription,
    names: Sequence[str] = (),
    network_s_per_token: float = 0.0,
    network_s_per_edge: float = 0.0,
) -> list[TargetModel]:
    """Return the models called `names`; by default those in the cluster file or, if it has none, all."""
    async with ApiClient(description.api_urls, description.api_key) as client:
        models = {model["id"]: model for model in (await client.get_json("/v1/models"))["data"]}
    names = names or [model.name for model in description.models if model.name in models] or list(models)
    if missing_names := [name for name in names if name not in models]:
        raise NotFoundError(f"model={missing_names[0]!r} is not published, or is revoked")
    if not names:
        raise NotFoundError("the co-op has no models")
    return [
        TargetModel(
            name,
            models[name]["vocabulary_size"],
            models[name]["context_length"],
            network_s_per_token + network_s_per_edge * (len(models[name]["holder_counts"]) + 1),
        )
        for name in names
    ]


async def create_accounts(cluster_path: Path, description: ClusterDescription, account_count: int) -> list[str]:
    """Return the API keys of funded accounts. They derive from the admin key, so every run and machine reuses them."""
    if not description.admin_key:
        raise InvalidInputError(f"account_count={account_count} needs `admin_key` in the cluster file")
    account_ids = [f"{ACCOUNT_PREFIX}{index}" for index in range(account_count)]
    api_keys = ["sx-" + blake3(f"{description.admin_key}/{each}".encode()).hexdigest(24) for each in account_ids]
    async with open_registry(cluster_path) as registry:
        await registry.api_keys.refresh()
        missing = [pair for pair in zip(account_ids, api_keys, strict=True) if not find_api_key(registry, pair[1])]

        async def create_missing_accounts() -> None:
            while missing:
                account_id, api_key = missing.pop()
                await grant_credit(registry.store, account_id, ACCOUNT_CREDIT, grant_id=account_id)
                await add_api_key(registry, api_key, account_id)

        await asyncio.gather(*(create_missing_accounts() for _ in range(_CONCURRENT_ACCOUNT_COUNT)))
    return api_keys


def run_benchmark(
    description: ClusterDescription,
    target: LoadTarget,
    arrivals: Sequence[Arrival],
    duration_s: float,
    client_count: int | None = None,
    check_fraction: float = 1.0,
    is_steady: bool = False,
    start_at_s: float = 0.0,
    history: HistoryOptions | None = None,
) -> LoadReport:
    """Blocks. `duration_s` is the length of the schedule. A random `check_fraction` of the answers is checked.

    A steady run starts with the streams that a longer one would have open, and closes those that are open at its end.
    """
    directories = _find_model_directories(description, target) if check_fraction else []
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    client_count = client_count or min(core_count, _compute_client_count(arrivals))
    if is_steady:
        intervals_s = [
            max(EXPECTED_TOKEN_INTERVAL_S, NETWORK_FACTOR * model.network_s_per_token) for model in target.models
        ]
        arrivals = [*create_warm_up(arrivals, duration_s, intervals_s, arrivals[0].seed % (1 << 64)), *arrivals]
    with collect_samples(description) as samples:
        end_s = duration_s if is_steady else math.inf
        run = run_load(target, arrivals, client_count, description.nodes, end_s, start_at_s)
    if history:
        write_load_history(history, target, run)
    served = [result for result in run.results if result.outcome in SERVED_OUTCOMES]
    checked = random.sample(served, math.ceil(check_fraction * len(served)))
    checker_count = min(core_count, 1 + len(checked) // ANSWERS_PER_CHECKER)
    wrong_results = find_wrong_answers(target, directories, checked, checker_count)
    asyncio.run(_fetch_member_ids(description, [result for result in wrong_results if not result.member_ids]))
    return summarize_run(run, duration_s, len(checked), wrong_results, description.nodes, samples)


async def _fetch_member_ids(description: ClusterDescription, results: list[RequestResult]) -> None:
    """An open stream has not named its members. A wrong answer without a record counts as an honest chain's."""
    deadline_s = get_monotonic_s() + RECORD_TIMEOUT_S
    async with ApiClient(description.api_urls, description.admin_key or description.api_key) as client:
        while results and get_monotonic_s() < deadline_s:
            for result in list(results):
                with contextlib.suppress(ShardexError):
                    record = await client.get_json(f"/v1/requests/{result.request_id}")
                    result.member_ids = tuple(job["member_id"] for job in record["jobs"])
                    if not record.get("interim"):
                        results.remove(result)
            await asyncio.sleep(bool(results))


def _compute_client_count(arrivals: Sequence[Arrival]) -> int:
    """Return the number of client processes that the busiest second needs."""
    message_counts = Counter[int]()
    for arrival in arrivals:
        message_counts[int(arrival.arrival_s)] += 2 + arrival.output_tokens
    return math.ceil(max(message_counts.values()) / MESSAGES_PER_S_PER_CLIENT)


def _find_model_directories(description: ClusterDescription, target: LoadTarget) -> list[Path]:
    directories = {model.name: Path(model.directory) for model in description.models}
    for model in target.models:
        if model.name not in directories or not directories[model.name].is_dir():
            raise InvalidInputError(
                f"the cluster file gives no existing directory for model={model.name!r}, so its answers cannot be"
                " checked; add one under `models`, or pass --check-fraction 0"
            )
    return [directories[model.name] for model in target.models]
