import asyncio
import time
import types

from shardex.gateway.admission import AdmissionControl
from shardex.gateway.routing.directory import MemberState
from shardex.gateway.running.watchdog import Watchdog
from tests.accounting.simulation import VirtualLoop

BLOCK_COUNT = 6


class DelayedMember(MemberState):
    def __init__(self, round_trip_s):
        super().__init__("member")
        self.connection = object()
        self.round_trip_s = round_trip_s

    async def call(self, request, timeout_s):
        await asyncio.sleep(self.round_trip_s)


class StalledAttempt:
    """A prefill that is too long for its step to time out."""

    ticket = types.SimpleNamespace(manifest_id="model")
    issued_count, completed_count, is_reported_slow = 8000, 0, False

    def __init__(self, model, round_trips_s):
        self.model = model
        self.members = [DelayedMember(round_trip_s) for round_trip_s in round_trips_s]
        self.issued_at_s = asyncio.get_running_loop().time()
        self.ended = asyncio.get_running_loop().create_future()
        self.end = self.ended.set_result


def measure_failover_delays(model, monkeypatch, routes):
    """Stall one attempt for up to 5 s on each route, given as round trips. Return when each failed over, or None."""

    async def run_attempts():
        attempts, delays_s = [], []
        router = types.SimpleNamespace(has_alternative=lambda *_: True)
        watchdog = Watchdog(types.SimpleNamespace(members={}), router, AdmissionControl(), attempts)
        task = asyncio.create_task(watchdog.run())
        for round_trips_s in routes:
            await asyncio.sleep(20)
            attempts[:] = [attempt := StalledAttempt(model, round_trips_s)]
            done, _ = await asyncio.wait([attempt.ended], timeout=5)
            delays_s.append(asyncio.get_running_loop().time() - attempt.issued_at_s if done else None)
            attempts.clear()
        assert not task.done()
        return delays_s

    with asyncio.Runner(loop_factory=VirtualLoop) as runner, monkeypatch.context() as patch:
        patch.setattr(time, "clock_gettime", lambda _: runner.get_loop().time())
        return runner.run(run_attempts())


def test_attempt_fails_over_only_if_a_member_does_not_answer(model, monkeypatch):
    routes = [[0.001] * BLOCK_COUNT, [0.001] * (BLOCK_COUNT - 1) + [10.0]]
    healthy_delay_s, paused_delay_s = measure_failover_delays(model, monkeypatch, routes)
    assert healthy_delay_s is None
    assert 0.4 <= paused_delay_s < 0.55


def test_ping_timeout_adapts_to_a_minority_of_slow_members(model, monkeypatch):
    routes = [[0.001] * (BLOCK_COUNT - 2) + [0.4] * 2] * 20
    delays_s = measure_failover_delays(model, monkeypatch, routes)
    assert delays_s[0] is not None
    assert delays_s[-1] is None


def test_fast_answers_shorten_the_timeout_of_a_ping_sent_after_congestion(model, monkeypatch):
    routes = [[0.5] * BLOCK_COUNT] * 5 + [[0.001] * 80 + [10.0]]
    assert measure_failover_delays(model, monkeypatch, routes)[-1] < 0.6


def test_answers_after_an_outage_do_not_delay_the_next_failover(model, monkeypatch):
    delays_s = measure_failover_delays(model, monkeypatch, [[10.0] * BLOCK_COUNT] * 5)
    assert max(delays_s) < 0.55


def test_ping_timeout_adapts_to_round_trips_of_seconds(model, monkeypatch):
    assert measure_failover_delays(model, monkeypatch, [[2.5] * BLOCK_COUNT] * 10)[-1] is None
