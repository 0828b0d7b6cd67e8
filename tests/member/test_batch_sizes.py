"""How a member divides the waiting steps into batches."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.member.batcher import Batcher
from shardex.member.job import LoadedBlock, PendingStep

BLOCK_COUNT = 6
SMALL_PARAMETER_COUNT, LARGE_PARAMETER_COUNT = 200_000, 2_000_000


@pytest.mark.parametrize(
    ("parameter_count", "job_count", "token_count", "expected_sizes"),
    [
        (SMALL_PARAMETER_COUNT, 36, 1, [36]),
        (SMALL_PARAMETER_COUNT, 5, 100, [2, 2, 1]),
        (LARGE_PARAMETER_COUNT, 36, 1, [6] * 6),
        (LARGE_PARAMETER_COUNT, 10, 1, [4, 4, 2]),
        (LARGE_PARAMETER_COUNT, 20, 8, [16, 4]),
        (LARGE_PARAMETER_COUNT, 10, 32, [4, 4, 2]),
    ],
)
async def test_batch_sizes(parameter_count, job_count, token_count, expected_sizes):
    block = SimpleNamespace(run_steps=lambda steps: [b""] * len(steps))
    layout = SimpleNamespace(block_count=BLOCK_COUNT, parameter_counts=[parameter_count] * BLOCK_COUNT)
    batches = asyncio.Queue()

    def complete_steps(jobs, _outputs):
        for job in jobs:
            job.pending_steps.pop()
        batches.put_nowait(jobs)

    batcher = Batcher(complete_steps, pytest.fail)
    loaded = LoadedBlock(None, 1, block, layout)
    for _ in range(job_count):
        batcher.add_job(mock.Mock(loaded=loaded, block=block, pending_steps=[PendingStep(None, token_count)]))
    sizes = []
    while sum(sizes) < job_count:
        sizes.append(len(await batches.get()))
    assert sizes == expected_sizes
