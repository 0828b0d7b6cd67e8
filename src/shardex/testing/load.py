"""The inference benchmark: send a schedule of requests to a co-op, then check the answers."""

import math
import os
import random
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import ClusterDescription
from shardex.errors import InvalidInputError, NotFoundError
from shardex.testing.answers import find_wrong_answers
from shardex.testing.load_client import LoadTarget, TargetModel
from shardex.testing.load_monitor import collect_samples
from shardex.testing.load_processes import run_load
from shardex.testing.load_report import LoadReport, summarize_run
from shardex.testing.workloads import Arrival

# A request counts as its tokens and two more messages. More processes would each wake with cold caches.
MESSAGES_PER_S_PER_CLIENT = 14_000
ANSWERS_PER_CHECKER = 200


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


def run_benchmark(
    description: ClusterDescription,
    target: LoadTarget,
    arrivals: Sequence[Arrival],
    duration_s: float,
    client_count: int | None = None,
    check_fraction: float = 1.0,
) -> LoadReport:
    """Blocks. `duration_s` is the length of the schedule. A random `check_fraction` of the answers is checked."""
    directories = _find_model_directories(description, target) if check_fraction else []
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    client_count = client_count or min(core_count, _compute_client_count(arrivals))
    with collect_samples(description) as samples:
        run = run_load(target, arrivals, client_count, description.nodes)
    completed = [result for result in run.results if result.outcome == "completed"]
    checked = random.sample(completed, math.ceil(check_fraction * len(completed)))
    checker_count = min(core_count, 1 + len(checked) // ANSWERS_PER_CHECKER)
    wrong_results = find_wrong_answers(target, directories, checked, checker_count)
    return summarize_run(run, duration_s, len(checked), wrong_results, description.nodes, samples)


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
