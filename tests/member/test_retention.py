from unittest import mock

import pytest

from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S
from shardex.member.job import Job
from shardex.member.runner import JOB_RETENTION_S, JobRunner

PREFILL_DURATION_S = 8000


@pytest.mark.parametrize(
    ("state", "extra_idle_s", "is_discarded"),
    [
        ("disconnected", -100, False),
        ("disconnected", 1, True),
        ("ended", 1, True),
        ("just ended", 1, False),
        ("ended with its prompt", PREFILL_DURATION_S - 100, False),
        ("running", PREFILL_DURATION_S - 100, False),
        ("running", PREFILL_DURATION_S + 1, True),
    ],
)
async def test_idle_job_outlasts_the_slowest_prefill_of_its_chain(state, extra_idle_s, is_discarded):
    runner = JobRunner(mock.Mock(), mock.Mock(), {}, {}, None)
    loaded, gateway = mock.Mock(), mock.Mock(is_closed=state == "disconnected")
    loaded.layout.parameter_counts = [MIN_MULTIPLICATIONS_PER_S]
    decode_step_count = 0 if state == "ended with its prompt" else 1
    ticket = mock.Mock(prompt_token_count=PREFILL_DURATION_S, max_token_count=PREFILL_DURATION_S + decode_step_count)
    runner.jobs[b"ticket"] = job = Job(None, ticket, b"", loaded, gateway)
    job.cache = object() if state in ("running", "disconnected") else None
    was_running = job.is_running
    job.active_at_s -= JOB_RETENTION_S + extra_idle_s
    if state == "just ended":
        job.end()
    runner.discard_abandoned_jobs()
    assert (not runner.jobs) == is_discarded
    assert gateway.send.called == (is_discarded and was_running)
