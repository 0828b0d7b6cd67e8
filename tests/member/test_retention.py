from unittest import mock

import pytest

from shardex.chain.speeds import MIN_MULTIPLICATIONS_PER_S
from shardex.member.job import Job
from shardex.member.runner import JOB_RETENTION_S, JobRunner

PREFILL_DURATION_S = 8000


@pytest.mark.parametrize(
    ("is_gateway_closed", "extra_idle_s", "is_discarded"),
    [
        (True, -100, False),
        (True, 1, True),
        (False, PREFILL_DURATION_S - 100, False),
        (False, PREFILL_DURATION_S + 1, True),
    ],
)
async def test_idle_job_outlasts_the_slowest_prefill_of_its_chain(is_gateway_closed, extra_idle_s, is_discarded):
    runner = JobRunner(mock.Mock(), mock.Mock(), {}, {}, None)
    loaded, gateway = mock.Mock(), mock.Mock(is_closed=is_gateway_closed)
    loaded.layout.parameter_counts = [MIN_MULTIPLICATIONS_PER_S]
    runner.jobs[b"ticket"] = job = Job(None, mock.Mock(prompt_token_count=PREFILL_DURATION_S), b"", loaded, gateway)
    job.cache = object()
    job.active_at_s -= JOB_RETENTION_S + extra_idle_s
    runner.discard_abandoned_jobs()
    assert (not runner.jobs) == is_discarded == gateway.send.called
