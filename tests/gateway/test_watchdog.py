import asyncio
import contextlib
import types
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.chain.layout import ChainLayout
from shardex.chain.messages import JobProgress, Ping
from shardex.errors import OverloadedError
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.watchdog import MIN_BYTES_PER_S, Watchdog
from shardex.manifest.schema import Experts
from shardex.model.job import get_trace_size_bytes
from tests.virtual_time import run_in_virtual_time

BLOCK_COUNT = 6
TIMEOUT_S = 10.0
LOOPBACK = {"round_trip_s": 1e-4}
TOKEN_COUNT = 100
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
        relayed_edges=[False] * 100,
        first_token_timeout_s=TIMEOUT_S,
    )
    issued_count, committed_count, branch = PROMPT_TOKEN_COUNT, 0, 0
    _copied_size_bytes = 0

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

    count_trace_bytes = Attempt.count_trace_bytes


def create_progress(positions_per_s, passes_per_s=0):
    def report_progress(elapsed_s):
        count = int(elapsed_s * positions_per_s)
        return JobProgress(count, count, False, int(elapsed_s * passes_per_s))

    return report_progress


STEADY_PROGRESS = create_progress(50)


@pytest.fixture(params=["loaded", "idle"])
def margin_s(request, monkeypatch):
    """Run a test on paced and unpaced routes. Return how much longer than the ping timeout an attempt waits."""
    monkeypatch.setattr(Planner, "is_idle", request.param == "idle")
    return 0.75


def measure_failover_delays(
    model,
    routes,
    report_progress=STEADY_PROGRESS,
    timeout_s=5,
    committed_count=0,
    slack_s=TIMEOUT_S,
    prompt_delay_s=0.0,
):
    """Run one attempt for up to `timeout_s` on each route, given as round trips. Return when each failed, or None.

    Its next token is due in `slack_s`, and recent prompts have taken `prompt_delay_s`.
    """
    delays_s = []

    @run_in_virtual_time
    async def run_attempts():
        jobs, planner, loop = {}, Planner(Deadlines()), asyncio.get_running_loop()
        router = types.SimpleNamespace(has_alternative=lambda *_: True)
        task = asyncio.create_task(Watchdog(types.SimpleNamespace(members={}), router, planner, jobs).run())
        for round_trips_s in routes:
            await asyncio.sleep(20)
            attempt = WaitingAttempt(model, round_trips_s, report_progress)
            jobs[attempt] = job = planner.create_reservation("model", model.layout, "account", 24, 0, 1000, loop.time())
            job.route = mock.Mock(predict_prompt_s=lambda compute_s: prompt_delay_s + compute_s, compute_frame_s=float)
            attempt.committed_count, job.token_count = committed_count, min(1, committed_count)
            job.admitted_at_s += loop.time() + slack_s - job.get_deadline_s()
            done, _ = await asyncio.wait([attempt.ended], timeout=timeout_s)
            delays_s.append(loop.time() - attempt.issued_at_s if done else None)
            jobs.clear()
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


@pytest.mark.parametrize(("share", "min_delay_s", "max_delay_s"), [(0, 2, 12), (0.5, 2, 25), (1, 30, 70)])
def test_trace_of_a_reused_prefix_may_take_as_long_as_on_the_slowest_link(
    model, monkeypatch, share, min_delay_s, max_delay_s
):
    """The trace arrives at `share` of MIN_BYTES_PER_S, and no token follows. Progress restarts the wait once."""
    architecture = replace(model.manifest.content.architecture, experts=Experts(256, 2, True))
    content = replace(model.manifest.content, architecture=architecture)
    expert_model = types.SimpleNamespace(manifest=mock.Mock(content=content), layout=ChainLayout(content))
    prompt_token_count = int(30 * MIN_BYTES_PER_S / get_trace_size_bytes(content, 2))  # An upload of 30 s.

    def get_last_edge(attempt):
        return range(int(share * MIN_BYTES_PER_S * (asyncio.get_running_loop().time() - attempt.issued_at_s)))

    monkeypatch.setattr(WaitingAttempt.ticket, "prompt_token_count", prompt_token_count)
    monkeypatch.setattr(WaitingAttempt, "_last_edge", property(get_last_edge), raising=False)
    progress = JobProgress(PROMPT_TOKEN_COUNT, PROMPT_TOKEN_COUNT)
    (delay_s,) = measure_failover_delays(expert_model, [[0.001] * BLOCK_COUNT], lambda _: progress, 100)
    assert min_delay_s < delay_s < max_delay_s


def test_slow_prefill_that_progresses_does_not_fail_over(model):
    assert measure_failover_delays(model, [[0.001] * BLOCK_COUNT], timeout_s=150) == [None]


@pytest.mark.usefixtures("margin_s")
@pytest.mark.parametrize("committed_count", [0, PROMPT_TOKEN_COUNT - 1])
def test_attempt_without_slack_fails_over_as_soon_as_its_ping_expires(model, committed_count):
    paused_route = [0.001] * (BLOCK_COUNT - 1) + [10.0]
    delays_s = measure_failover_delays(model, [paused_route] * 3, committed_count=committed_count, slack_s=0.6)
    assert 0.4 <= min(delays_s) <= max(delays_s) < 0.55


def test_attempt_fails_over_only_if_a_member_does_not_answer(model, margin_s):
    routes = [[0.001] * BLOCK_COUNT, [0.001] * (BLOCK_COUNT - 1) + [10.0]]
    healthy_delay_s, paused_delay_s = measure_failover_delays(model, routes)
    assert healthy_delay_s is None
    assert 0.4 <= paused_delay_s - margin_s < 0.55


@pytest.mark.usefixtures("margin_s")
def test_new_requests_avoid_a_silent_member_without_the_margin(model, monkeypatch):
    inspect_attempt, delays_s = Watchdog._inspect_attempt, []

    def record_delay(watchdog, attempt, job, now_s):
        if attempt.members[-1].is_unresponsive:
            delays_s.append(now_s - attempt.issued_at_s)
        inspect_attempt(watchdog, attempt, job, now_s)

    monkeypatch.setattr(Watchdog, "_inspect_attempt", record_delay)
    measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [10.0]])
    assert 0.4 <= delays_s[0] < 0.55


def test_member_whose_answer_follows_an_upload_does_not_fail_over(model, monkeypatch, margin_s):
    monkeypatch.setattr(FakeConnection, "received_at_s", property(lambda _: asyncio.get_running_loop().time() - 0.1))
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.9 + margin_s]]) == [None]


@pytest.mark.usefixtures("margin_s")
def test_ping_timeout_adapts_to_a_minority_of_slow_members(model):
    routes = [[0.001] * (BLOCK_COUNT - 2) + [0.4] * 2] * 20
    delays_s = measure_failover_delays(model, routes, slack_s=0.7)
    assert delays_s[0] is not None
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


@pytest.mark.parametrize(("is_idle", "expected_s"), [(False, [0.45, 1.2, 2.95]), (True, [0.45, 1.2, 1.2])])
def test_stream_outwaits_a_pause_as_far_as_it_is_ahead(model, monkeypatch, is_idle, expected_s):
    monkeypatch.setattr(Planner, "is_idle", is_idle)
    monkeypatch.setattr(WaitingAttempt, "issued_count", PROMPT_TOKEN_COUNT + 1)
    routes, delays_s = [[0.001] * (BLOCK_COUNT - 1) + [100]], []
    for slack_s in (0.6, 2, 20):
        delays_s += measure_failover_delays(model, routes, committed_count=PROMPT_TOKEN_COUNT, slack_s=slack_s)
    assert delays_s == pytest.approx(expected_s, abs=0.1)


def test_paced_stream_that_no_move_would_keep_on_time_outwaits_a_stall(model, monkeypatch):
    monkeypatch.setattr(Planner, "is_idle", False)
    monkeypatch.setattr(WaitingAttempt, "issued_count", PROMPT_TOKEN_COUNT + 1)
    paused_route, stalled_route = ([0.001] * (BLOCK_COUNT - 1) + [delay_s] for delay_s in (100, 1.6))
    options = {"committed_count": PROMPT_TOKEN_COUNT, "slack_s": 2, "prompt_delay_s": 2.0}
    assert measure_failover_delays(model, [paused_route], **options) == pytest.approx([2.95], abs=0.1)
    assert measure_failover_delays(model, [stalled_route], timeout_s=1.9, **options) == [None]


@run_in_virtual_time
async def test_only_as_many_streams_leave_a_silent_member_early_as_its_replacement_can_compute_on_time(
    model, monkeypatch
):
    monkeypatch.setattr(Planner, "is_idle", False)
    jobs, planner, loop = {}, Planner(Deadlines()), asyncio.get_running_loop()
    router = types.SimpleNamespace(has_alternative=lambda *_: True)
    task = asyncio.create_task(Watchdog(types.SimpleNamespace(members={}), router, planner, jobs).run())
    await asyncio.sleep(20)
    attempts = [WaitingAttempt(model, [0.001] * (BLOCK_COUNT - 1) + [100], STEADY_PROGRESS) for _ in range(300)]
    for attempt in attempts:
        jobs[attempt] = job = planner.create_reservation("model", model.layout, "account", 2000, 0, 1000, loop.time())
        attempt.members, attempt.committed_count, job.token_count = attempts[0].members, 2000, 1
        job.admitted_at_s += loop.time() + 2 - job.get_deadline_s()
    await asyncio.sleep(2)
    moved_count = sum(attempt.ended.done() for attempt in attempts)
    assert 0.2 < moved_count * job.prompt.hop_s < 0.8
    await asyncio.sleep(1.1)
    assert all(attempt.ended.done() for attempt in attempts)
    assert not task.done()


@pytest.mark.usefixtures("margin_s")
@pytest.mark.parametrize("prompt_delay_s", [0.0, 0.2])
def test_prompt_outwaits_a_member_on_a_busy_machine_but_not_a_paused_one(model, prompt_delay_s):
    routes = [[0.001] * (BLOCK_COUNT - 1) + [delay_s] for delay_s in (10.0, 0.9)]
    paused_s, busy_s = measure_failover_delays(model, routes, timeout_s=1.3, slack_s=2, prompt_delay_s=prompt_delay_s)
    assert 1.05 <= paused_s < 1.3
    assert busy_s is None


@pytest.mark.usefixtures("margin_s")
def test_prompt_leaves_a_silent_member_early_if_only_that_keeps_it_on_time(model):
    routes = [[0.001] * (BLOCK_COUNT - 1) + [10.0]]
    assert measure_failover_delays(model, routes, slack_s=2, prompt_delay_s=1.3)[0] < 0.6


def test_sustained_silence_is_measured_from_the_ping_and_not_from_the_step(model, monkeypatch):
    async def call(member, request, _timeout_s):
        is_busy = member.round_trip_s > 0.001 and asyncio.get_running_loop().time() % 4 > 3
        await asyncio.sleep(0.9 if is_busy else 0.001)
        return None if isinstance(request, Ping) else member.report_progress()

    monkeypatch.setattr(DelayedMember, "call", call)
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.002]], timeout_s=20, slack_s=100) == [None]


@pytest.mark.usefixtures("margin_s")
def test_prompt_on_a_busy_machine_does_not_leave_for_a_move_that_would_take_as_long(model, monkeypatch):
    async def call(member, request, _timeout_s):
        is_busy = member.round_trip_s > 0.001 and 0.9 < asyncio.get_running_loop().time() % 20 < 1.2
        await asyncio.sleep(0.8 if is_busy else 0.001)
        return None if isinstance(request, Ping) else member.report_progress()

    monkeypatch.setattr(DelayedMember, "call", call)
    assert measure_failover_delays(model, [[0.001] * (BLOCK_COUNT - 1) + [0.002]], slack_s=2) == [None]


class SlowMember(MemberState):
    def __init__(self, round_trip_s):
        super().__init__("member")
        self.connection, self.round_trip_s, self.delay_s = FakeConnection(), round_trip_s, 0.0

    async def call(self, request, timeout_s):
        await asyncio.sleep(self.round_trip_s + self.delay_s)
        return None if isinstance(request, Ping) else JobProgress()


async def run_stream(
    model,
    delays_s,
    step_s,
    first_slow_index=0,
    has_alternative=True,
    is_overloaded=False,
    round_trip_s=0.04,
    standby_count=0,
):
    """Return the indices of the avoided members, and the number of tokens before the attempt ended.

    With four members and the default round trip, a token may take 0.3 s.
    """
    loop, members = asyncio.get_running_loop(), [SlowMember(round_trip_s) for _ in delays_s]
    admission = AdmissionControl(Deadlines())
    job = admission.planner.create_reservation("model", model.layout, "account", 1, 0, TOKEN_COUNT, loop.time())
    admission.planner.admit_request(job, None, loop.time())
    admission.planner.start_attempt(job, members, loop.time())
    admission.limit.has_room = lambda *_: not is_overloaded
    attempt = mock.Mock(model=model, members=members, issued_count=1, committed_count=0, ended=loop.create_future())
    attempt.issued_at_s, attempt.end = loop.time(), attempt.ended.set_result
    standbys = [[SlowMember(round_trip_s) for _ in range(standby_count)] for _ in members]
    router = mock.Mock(count_preferred_members=lambda _: int(has_alternative), get_loaders=lambda key: standbys[key[1]])
    watchdog = Watchdog(types.SimpleNamespace(members={}), router, admission.planner, {attempt: job})
    tasks = asyncio.gather(watchdog.run(), admission.run())
    while job.token_count < TOKEN_COUNT and not attempt.ended.done():
        is_slow = job.token_count >= first_slow_index
        for member, delay_s in zip(members, delays_s, strict=True):
            member.delay_s = delay_s * is_slow
        with contextlib.suppress(OverloadedError):
            admission.require_capacity("model", "other")
        await asyncio.sleep(step_s if is_slow else 0.15)
        admission.record_token(job, attempt.issued_at_s)
        attempt.issued_at_s = loop.time()
    assert not tasks.done()
    return [index for index, member in enumerate(members) if member.slow_until_s], job.token_count


@pytest.mark.parametrize(
    ("delays_s", "step_s", "options", "expected_indices", "expected_counts"),
    [
        pytest.param([0, 0, 0.1, 0], 0.5, {}, [2], range(8), id="busy machine"),
        pytest.param([0.2, 0, 0, 0], 0.5, {}, [0], range(8), id="busy first member"),
        pytest.param([0, 0, 0.2, 0], 0.4, LOOPBACK, [2], range(12), id="loopback"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"first_slow_index": 40}, [2], range(60, 70), id="slack is used first"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"first_slow_index": 60}, [2], [TOKEN_COUNT], id="slack suffices"),
        pytest.param([0, 0, 0.1, 0], 0.28, {}, [2], [TOKEN_COUNT], id="slow but on time"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"has_alternative": False}, [2], [TOKEN_COUNT], id="only holder"),
        pytest.param([0, 0, 0.1, 0], 0.5, {"is_overloaded": True}, [2], [TOKEN_COUNT], id="no room elsewhere"),
        pytest.param([0, 0, 0, 0], 0.5, {}, [], [TOKEN_COUNT], id="delayed steps implicate no neighbour"),
        pytest.param([0.1] * 4, 0.5, {}, [], [TOKEN_COUNT], id="general overload"),
        pytest.param([0.03] * 4, 0.5, {"standby_count": 1}, [], [TOKEN_COUNT], id="surge beside idle standbys"),
        pytest.param([0.02, 0.03, 0.12, 0.02], 0.5, LOOPBACK, [], [TOKEN_COUNT], id="shared busy cores"),
        pytest.param([0.02, 0.03, 0.12, 0.02], 0.5, {}, [2], range(8), id="separate busy machines"),
        pytest.param([0.02, 0.03, 0.045, 0.02], 0.5, {}, [], [TOKEN_COUNT], id="just within the remote limit"),
        pytest.param([0.02, 0.03, 0.055, 0.02], 0.5, {}, [2], range(8), id="just over the remote limit"),
        pytest.param([0.02, 0.03, 0.16, 0.02], 0.5, LOOPBACK, [], [TOKEN_COUNT], id="just within the local limit"),
        pytest.param([0.02, 0.03, 0.18, 0.02], 0.5, LOOPBACK, [2], range(12), id="just over the local limit"),
        pytest.param([0, 0.1, 0.1, 0], 0.5, {}, [1, 2], range(8), id="half of the machines are busy"),
    ],
)
@run_in_virtual_time
async def test_only_a_slow_member_is_avoided_and_only_a_stream_at_risk_fails_over(
    model, delays_s, step_s, options, expected_indices, expected_counts
):
    avoided_indices, token_count = await run_stream(model, delays_s, step_s, **options)
    assert avoided_indices == expected_indices
    assert token_count in expected_counts
