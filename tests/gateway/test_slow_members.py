import asyncio
import itertools
import types
from unittest import mock

import pytest

from shardex.chain.messages import JobProgress
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.schedule import Deadlines
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.slow_members import SWEEP_INTERVAL_S, SlowMemberMonitor
from shardex.tasks import run_periodically
from tests.virtual_time import run_in_virtual_time

ROUND_TRIP_S = 0.04  # With four members, a token may take 0.3 s.
TOKEN_COUNT = 100


class DelayedMember(MemberState):
    def __init__(self, round_trip_s):
        super().__init__("member")
        self.round_trip_s, self.delay_s = round_trip_s, 0.0
        self.reports = itertools.repeat(JobProgress())

    async def call(self, request, timeout_s):
        await asyncio.sleep(self.round_trip_s + self.delay_s)
        return next(self.reports)


async def run_stream(
    model,
    delays_s,
    step_s,
    first_slow_index=0,
    prompt_delay_s=0,
    burst_token_count=0,
    has_alternative=True,
    free_slot_count=1,
    round_trip_s=ROUND_TRIP_S,
):
    """Return the indices of the avoided members, and the number of tokens before the attempt ended."""
    loop, members = asyncio.get_running_loop(), [DelayedMember(round_trip_s) for _ in delays_s]
    ticket = mock.Mock(
        prompt_token_count=1, max_token_count=TOKEN_COUNT, batch_interval_s=0.12, first_token_timeout_s=2
    )
    attempt = mock.Mock(model=model, ticket=ticket, members=members, committed_count=0, issued_at_s=loop.time())
    admission = AdmissionControl(Deadlines())
    admission.get_schedule(model).record_route([round_trip_s] * len(members))
    router = types.SimpleNamespace(count_preferred_members=lambda _: int(has_alternative))
    monitor = SlowMemberMonitor(router, admission, mock.Mock(count_free_slots=lambda: free_slot_count), [attempt])
    task = asyncio.create_task(run_periodically(monitor.inspect_streams, SWEEP_INTERVAL_S))
    members[1].reports = (JobProgress(count + 1000, count) for count in itertools.count(0, burst_token_count))
    await asyncio.sleep(prompt_delay_s)
    while attempt.committed_count < TOKEN_COUNT and not attempt.end.called:
        is_slow = attempt.committed_count >= first_slow_index
        for member, delay_s in zip(members, delays_s, strict=True):
            member.delay_s = delay_s * is_slow
        await asyncio.sleep(step_s if is_slow else 0.15)
        attempt.committed_count, attempt.issued_at_s = attempt.committed_count + 1, loop.time()
    assert not task.done()
    return [index for index, member in enumerate(members) if member.backoff_until_s], attempt.committed_count


@pytest.mark.parametrize(
    ("delays_s", "step_s", "options", "expected_indices", "expected_counts"),
    [
        pytest.param([0, 0, 0.1, 0], 0.5, {}, [2], range(8), id="busy machine"),
        pytest.param([0.2, 0, 0, 0], 0.5, {}, [0], range(8), id="busy first member"),
        pytest.param([0, 0, 100, 0], 0.5, {}, [2], range(12), id="withheld answers"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"first_slow_index": 40}, [2], range(60, 70), id="slack is used first"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"first_slow_index": 60}, [2], [TOKEN_COUNT], id="slack suffices"),
        pytest.param([0, 0, 0.1, 0], 0.28, {}, [2], [TOKEN_COUNT], id="slow but on time"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"has_alternative": False}, [2], [TOKEN_COUNT], id="only holder"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"free_slot_count": 0}, [2], [TOKEN_COUNT], id="mass failover"),
        pytest.param([0] * 4, 0.2, {"prompt_delay_s": 1.5}, [1], [TOKEN_COUNT], id="queued prompt"),
        pytest.param(
            [0] * 4,
            0.2,
            {"prompt_delay_s": 1.5, "burst_token_count": 1000},
            [],
            [TOKEN_COUNT],
            id="burst before each probe",
        ),
        pytest.param([0] * 4, 0.2, {"prompt_delay_s": 0.3}, [], [TOKEN_COUNT], id="briefly queued prompt"),
        pytest.param([0, 0, 0, 0], 0.5, {}, [], [TOKEN_COUNT], id="delayed steps implicate no neighbour"),
        pytest.param([0.07, 0, 0, 0], 0.5, {}, [], [TOKEN_COUNT], id="first member waits for a batch"),
        pytest.param([0.1] * 4, 0.5, {}, [], [TOKEN_COUNT], id="general overload"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"round_trip_s": 1e-4}, [], [TOKEN_COUNT], id="loopback"),
    ],
)
@run_in_virtual_time
async def test_only_a_slow_member_is_avoided_and_only_a_stream_at_risk_fails_over(
    model, delays_s, step_s, options, expected_indices, expected_counts
):
    avoided_indices, token_count = await run_stream(model, delays_s, step_s, **options)
    assert avoided_indices == expected_indices
    assert token_count in expected_counts
