"""Checks the answers of a load run against the unsplit reference model."""

import functools
import os
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

from shardex.model.reference import ReferenceModel
from shardex.testing.load_client import LoadTarget, RequestResult
from shardex.testing.process_pool import create_process_pool
from shardex.testing.workloads import create_prompt

_BATCH_SIZE = 64
_load_reference = functools.lru_cache(maxsize=1)(ReferenceModel)


def can_alter_answers(behavior: str | None) -> bool:
    """A member that tampers with chunks computes honestly, so it does not excuse a wrong answer."""
    return bool(behavior and behavior.partition("=")[0] != "tamper")


def find_wrong_answers(
    target: LoadTarget, model_directories: Sequence[Path], results: Sequence[RequestResult], process_count: int
) -> list[RequestResult]:
    """Return those of the completed or open `results` whose tokens the reference model would not have produced."""
    results_by_model = defaultdict(list)
    for result in results:
        results_by_model[result.arrival.model_index].append(result)
    batches = [
        model_results[start : start + _BATCH_SIZE]
        for model_results in results_by_model.values()
        for start in range(0, len(model_results), _BATCH_SIZE)
    ]
    check_batch = functools.partial(_check_batch, target, model_directories)
    # BLAS reads its thread count when a child process imports NumPy, before any initializer runs.
    with (
        mock.patch.dict(os.environ, OPENBLAS_NUM_THREADS="1"),
        create_process_pool(process_count) as executor,
    ):
        return [
            result
            for batch, verdicts in zip(batches, executor.map(check_batch, batches), strict=True)
            for result, is_correct in zip(batch, verdicts, strict=True)
            if not is_correct
        ]


def _has_expected_length(result: RequestResult) -> bool:
    missing_count = result.arrival.output_tokens - len(result.token_ids)
    return missing_count >= 0 if result.outcome == "open" else missing_count == 0


def _check_batch(target: LoadTarget, model_directories: Sequence[Path], batch: list[RequestResult]) -> list[bool]:
    model_index = batch[0].arrival.model_index
    reference = _load_reference(model_directories[model_index])
    vocabulary_size = target.models[model_index].vocabulary_size
    return [
        _has_expected_length(result)
        and reference.check_tokens(
            create_prompt(result.arrival, vocabulary_size), list(result.token_ids), target.get_sampling(result.arrival)
        )
        for result in batch
    ]
