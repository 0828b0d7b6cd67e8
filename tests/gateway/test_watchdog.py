import asyncio
import types
from unittest import mock

import pytest

from shardex.chain.messages import JobProgress, Ping
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.schedule import Deadlines
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.watchdog import Watchdog
from tests.virtual_time import run_in_virtual_time

BLOCK_COUNT = 6
PROMPT_TOKEN_COUNT = 8000


class FakeConnection:
    received_at_s = 0.0


class DelayedMember(MemberState):
    def __init__(self, round_trip_s, report_progress):
        super().__init__("member")
        self.connection = FakeConnection()
        self.round_trip_s = round_trip_s
        self.report_progress = report_progress

    async def call(self, request, timeout_s):
        await asyncio.sleep(self.round_trip_s)
        return None if isinstance(request, Ping) else self.report_progress()


class WaitingAttempt:
    """`report_progress` receives the elapsed time, and answers for every member."""

    ticket = types.SimpleNamespace(
        ticket_id=b"",
        manifest_id="model",
        prompt_token_count=PROMPT_TOKEN_COUNT,
        max_token_count=8100,
        batch_interval_s=0.0,
        relayed_edges=[False] * 100,
        first_token_timeout_s=10.0,
    )
    issued_count, committed_count, branch = PROMPT_TOKEN_COUNT, 0, 0

    def __init__(self, model, round_trips_s, report_progress):
        loop = asyncio.get_running_loop()
        self.model = model
        self.members = [
            DelayedMember(round_trip_s, lambda: report_progress(loop.time() - self.issued_at_s))
            for round_trip_s in round_trips_s
        ]
        self.issued_at_s = loop.time()
        self.ended = loop.create_future()
        self.end = self.ended.set_result
        self.avoid_suspects = mock.Mock()

    def fail_block(self, block_index, _reason):
        self.end(block_index)


def create_progress(positions_per_s, passes_per_s=0):
    def report_progress(elapsed_s):
        count = int(elapsed_s * positions_per_s)
        return JobProgress(count, count, False, int(elapsed_s * passes_per_s))

    return report_progress


STEADY_PROGRESS = create_progress(50)


@pytest.fixture
def paced_chain(monkeypatch):
    """Under load, its prompts fail over as soon as a ping expires."""
    monkeypatch.setattr(WaitingAttempt.ticket, "batch_interval_s", 0.06)
    monkeypatch.setattr(AdmissionControl, "is_idle", False)


@pytest.fixture(params=["paced-loaded", "paced-idle", "unpaced-loaded", "unpaced-idle"])
def margin_s(request, monkeypatch):
    """Run a test on each kind of chain. Return how much longer than the ping timeout an attempt waits."""
    monkeypatch.setattr(WaitingAttempt.ticket, "batch_interval_s", 0.06 * request.param.startswith("paced"))
    monkeypatch.setattr(AdmissionControl, "is_idle", request.param.endswith("idle"))
    return 0.0 if request.param == "paced-loaded" else 0.75


def measure_failover_delays(model, routes, report_progress=STEADY_PROGRESS, timeout_s=5, committed_count=0):
    """Run one attempt for up to `timeout_s` on each route, given as round trips. Return when each failed, or None."""
    delays_s = []

    @run_in_virtual_time
    async def run_attempts():
        attempts = []
        router = types.SimpleNamespace(has_alternative=lambda *_: True)
        watchdog = Watchdog(types.SimpleNamespace(members={}), router, AdmissionControl(Deadlines()), attempts)
        task = asyncio.create_task(watchdog.run())
        for round_trips_s in routes:
            await asyncio.sleep(20)
            attempts[:] = [attempt := WaitingAttempt(model, round_trips_s, report_progress)]
            attempt.committed_count = committed_count
            done, _ = await asyncio.wait([attempt.ended], timeout=timeout_s)
            delays_s.append(asyncio.get_running_loop().time() - attempt.issued_at_s if done else None)
            attempts.clear()
        assert not task.done()

    run_attempts()
    return delays_s


@pytest.mark.parametrize(
    ("report_progress", "committed_count", "expected_range_s"),
    [
        (create_progress(0), 0, (2, 5)),
        (create_progress(1), 0, (2, 5)),
        (create_progress(0, passes_per_s=10), 0, (20, 30)),
        (create_progress(0, passes_per_s=10), PROMPT_TOKEN_COUNT - 1, (2, 2.5)),
    ],
    ids=["stalled", "trickling", "claims other work", "withholds a token"],
)
def test_member_without_progress_holds_a_step_for_a_bounded_time(
    model, report_progress, committed_count, expected_range_s
):
    (delay_s,) = measure_failover_delays(model, [[0.001] * BLOCK_COUNT], report_progress, 100, committed_count)
    assert expected_range_s[0] < delay_s < expected_range_s[1]


def test_slow_prefill_that_progresses_does_not_fail_over(model):
    assert measure_failover_delays(model, [[0.001] * BLOCK_COUNT], timeout_s=150) == [None]


def test_attempt_fails_over_only_if_a_member_does_not_answer(model, margin_s):
    routes = [[0.001] * BLOCK_COUNT, [0.001] * (BLOCK_COUNT - 1) + [10.0]]
    healthy_delay_s, paused_delay_s = measure_failover_delays(model, routes)
    assert healthy_delay_s is None
    assert 0.4 <= paused_delay_s - margin_s < 0.55


@pytest.mark.usefixtures("margin_s")
def test_new_requests_avoid_a_silent_member_without_the_margin(model, monkeypatch):
    inspect_attempt, delays_s = Watchdog._inspect_attempt, []

    def record_delay(watchdog, attempt, now_s):
        if attempt.members[-1].is_unresponsive:
            delays_s.append(now_s - attempt.issued_at_s)
        inspect_attempt(watchdog, attempt, now_s)

    monkeypatch.setattr(Watchdog, "_inspect_attempt", record_delay)
    measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [10.0]])
    assert 0.4 <= delays_s[0] < 0.55


def test_member_whose_answer_follows_an_upload_does_not_fail_over(model, monkeypatch, margin_s):
    monkeypatch.setattr(FakeConnection, "received_at_s", property(lambda _: asyncio.get_running_loop().time() - 0.1))
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.9 + margin_s]]) == [None]


def test_ping_timeout_adapts_to_a_minority_of_slow_members(model, margin_s):
    routes = [[0.001] * (BLOCK_COUNT - 2) + [0.4] * 2] * 20
    delays_s = measure_failover_delays(model, routes)
    assert (delays_s[0] is None) == (margin_s > 0)
    assert delays_s[-1] is None


def test_fast_answers_shorten_the_timeout_of_a_ping_sent_after_congestion(model, margin_s):
    routes = [[0.5] * BLOCK_COUNT] * 5 + [[0.001] * 80 + [10.0]]
    assert measure_failover_delays(model, routes)[-1] < 0.6 + margin_s


def test_answers_after_an_outage_do_not_delay_the_next_failover(model, margin_s):
    delays_s = measure_failover_delays(model, [[10.0] * BLOCK_COUNT] * 5)
    assert max(delays_s) < 0.55 + margin_s


@pytest.mark.usefixtures("margin_s")
def test_ping_timeout_adapts_to_round_trips_of_seconds(model):
    assert measure_failover_delays(model, [[2.5] * BLOCK_COUNT] * 10)[-1] is None


def test_paced_stream_that_is_ahead_of_its_deadlines_outwaits_a_short_pause(model, monkeypatch):
    monkeypatch.setattr(WaitingAttempt.ticket, "prompt_token_count", PROMPT_TOKEN_COUNT - 100)
    monkeypatch.setattr(WaitingAttempt.ticket, "batch_interval_s", 0.12)
    routes = [[0.001] * (BLOCK_COUNT - 1) + [10.0]]
    (delay_s,) = measure_failover_delays(model, routes, committed_count=PROMPT_TOKEN_COUNT - 1)
    assert 1.5 <= delay_s < 2.6


@pytest.mark.parametrize(("is_idle", "expected_s"), [(False, [0.45, 1.25, 3.0]), (True, [1.2, 1.25, 3.0])])
def test_older_paced_streams_fail_over_later(model, monkeypatch, is_idle, expected_s):
    monkeypatch.setattr(AdmissionControl, "is_idle", is_idle)
    monkeypatch.setattr(WaitingAttempt.ticket, "batch_interval_s", 0.12)
    delays_s = []
    for token_count in (0, 50, 200):
        monkeypatch.setattr(WaitingAttempt, "issued_count", PROMPT_TOKEN_COUNT + token_count + 1)
        route = [0.001] * (BLOCK_COUNT - 1) + [100]
        delays_s += measure_failover_delays(model, [route], committed_count=PROMPT_TOKEN_COUNT + token_count)
    assert delays_s == pytest.approx(expected_s, abs=0.1)


@pytest.mark.parametrize(("batch_interval_s", "is_idle"), [(0.0, False), (0.06, True)], ids=["unpaced", "idle"])
def test_attempt_outwaits_a_member_on_a_busy_machine_but_not_a_paused_one(
    model, monkeypatch, batch_interval_s, is_idle
):
    monkeypatch.setattr(WaitingAttempt.ticket, "batch_interval_s", batch_interval_s)
    monkeypatch.setattr(AdmissionControl, "is_idle", is_idle)
    routes = [[0.001] * (BLOCK_COUNT - 1) + [delay_s] for delay_s in (10.0, 0.9)]
    paused_delay_s, busy_delay_s = measure_failover_delays(model, routes)
    assert 1.1 <= paused_delay_s < 1.3
    assert busy_delay_s is None


def test_sustained_silence_is_measured_from_the_ping_and_not_from_the_step(model, monkeypatch):
    async def call(member, request, _timeout_s):
        is_busy = member.round_trip_s > 0.001 and asyncio.get_running_loop().time() % 4 > 3
        await asyncio.sleep(0.9 if is_busy else 0.001)
        return None if isinstance(request, Ping) else member.report_progress()

    monkeypatch.setattr(DelayedMember, "call", call)
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.002]], timeout_s=20) == [None]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="busy-volunteer: under load, a paced chain's prompt fails over after one ping timeout",
)
@pytest.mark.usefixtures("paced_chain")
def test_paced_attempt_outwaits_a_member_on_a_busy_machine(model):
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.9]]) == [None]
