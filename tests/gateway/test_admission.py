"""Admission, pacing and recomputation in a seeded simulation, and the bugs that earlier rules had."""

import copy
import itertools
import time

import pytest

from shardex.chain.hop_times import HopTimes
from shardex.chain.layout import compute_prompt_rank_s
from shardex.gateway.load_limit import BURST_LEVEL, LoadLimit
from shardex.gateway.scheduler.admission.costs import CostModel
from shardex.gateway.scheduler.admission.frame_queue import FrameQueue
from shardex.gateway.scheduler.admission.planner import MAX_IDLE_REQUEST_COUNT, MAX_LASTING_LOOP_DELAY_S
from shardex.gateway.scheduler.admission.route_load import FRAME_BUDGET_SHARE
from shardex.gateway.scheduler.routing.member_state import MemberLoad
from tests.gateway.scheduler_simulation import DEADLINES, Simulation, Step

CAPACITY_PER_S = 22  # Of one core, for the default lengths of `offer_load`.
SHORT = {"prompt_token_count": 24, "max_tokens": 4}


@pytest.fixture
def simulate(model, monkeypatch):
    def create_simulation(parameter_count=None, **options):
        layout = copy.copy(model.layout)
        if parameter_count:
            layout.parameter_counts = [parameter_count] * layout.block_count
        simulation = Simulation(layout, **options)
        monkeypatch.setattr(time, "clock_gettime", lambda _: simulation.now_s)
        return simulation

    return create_simulation


def compute_late_share(results):
    requests = list(filter(None, results))
    return sum(request.is_late or request.first_token_s > 100 for request in requests) / len(requests)


def compute_refused_share(results):
    return sum(not request for request in results) / len(results)


@pytest.mark.parametrize("long_share", [0.0, 0.1])
@pytest.mark.parametrize(("overload_factor", "slowdown", "seed"), [(3, 1.0, 0), (10, 1.5, 1)])
def test_overload_keeps_the_cores_busy_and_the_admitted_requests_on_time(
    simulate, overload_factor, slowdown, seed, long_share
):
    simulation = simulate(core_count=2.0, slowdown=slowdown, seed=seed)
    capacity_per_s = 2 * CAPACITY_PER_S / slowdown
    results = simulation.offer_load(overload_factor * capacity_per_s, 25, long_share=long_share)
    assert simulation.busy_s > 0.85 * 2 * 25
    simulation.offer_load(capacity_per_s / 3, 10)
    assert compute_late_share([each for each in results if each and each.arrived_at_s > 2]) <= 0.01
    assert compute_refused_share(simulation.offer_load(capacity_per_s / 3, 5)) == 0


def test_first_requests_of_a_sudden_overload_are_on_time_on_a_slow_core(simulate):
    simulation = simulate(slowdown=3.0)
    results = simulation.offer_load(10 * CAPACITY_PER_S, 2)
    simulation.advance_time(10)
    assert compute_late_share(results) == 0


def test_streams_that_are_ahead_yield_to_new_ones_when_shared_cores_slow_down(simulate):
    simulation = simulate(model_count=2, chain_count=1, core_count=2.0)
    old_requests = []
    for index in range(240):
        old_requests.append(simulation.offer_request(f"{index % 2}", f"{index}", 1000, 1000))
        simulation.advance_time(0.1)
    simulation.advance_time(10)
    new_requests = [simulation.offer_request(f"{index % 2}", "new", 24, 1000) for index in range(10)]
    simulation.advance_time(0.5)
    simulation.slowdown = 6.0
    simulation.advance_time(20)
    assert all(old_requests + new_requests)
    assert not any(request.is_late for request in old_requests + new_requests)


def test_sudden_overload_of_short_requests_is_on_time(simulate):
    simulation = simulate(slowdown=3.0)
    results = simulation.offer_load(2000, 8, **SHORT)
    simulation.advance_time(3)
    assert compute_refused_share(results) > 0.5
    assert compute_late_share(results) <= 0.01


@pytest.mark.parametrize("round_trip_s", [0, 0.04])
def test_new_scheduler_refuses_nothing_below_capacity(simulate, round_trip_s):
    results = simulate(round_trip_s=round_trip_s).offer_load(0.7 * CAPACITY_PER_S, 40)
    assert compute_refused_share(results) == 0
    assert not any(request.is_late for request in results)


def test_idle_scheduler_never_paces_and_a_busy_one_sends_few_frames(simulate):
    simulation = simulate(core_count=100)
    requests = [simulation.offer_request(f"{index % 6}") for index in range(MAX_IDLE_REQUEST_COUNT)]
    simulation.advance_time(100 * 0.005)
    assert all(request.is_done for request in requests)
    simulation.offer_load(2 * CAPACITY_PER_S, 20)
    pass_count = simulation.pass_count
    results = simulation.offer_load(2 * CAPACITY_PER_S, 10)
    assert (simulation.pass_count - pass_count) / len(results) < 25  # Alone, a request takes about 250.


def test_streams_of_a_single_chain_are_not_held_to_the_interval(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=100)
    requests = [simulation.offer_request() for _ in range(64)]
    simulation.advance_time(100 * 0.02)
    assert all(request.is_done for request in requests)


def test_token_budget_overlaps_frames_so_that_one_chain_uses_all_of_its_members(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=100)
    simulation.offer_load(20, 20, prompt_token_count=3000)
    busy_s = simulation.busy_s
    results = simulation.offer_load(20, 10, prompt_token_count=3000)
    assert (simulation.busy_s - busy_s) / 10 > 0.6 * simulation.layout.block_count
    assert not any(request.is_late for request in results if request)


def test_account_that_floods_all_models_does_not_lock_out_another(simulate):
    simulation = simulate()
    simulation.offer_load(10 * CAPACITY_PER_S, 15, account_id="flooder")
    for model_id in simulation.model_ids * 2:
        assert compute_refused_share(simulation.offer_load(10 * CAPACITY_PER_S, 1, account_id="flooder")) > 0.5
        assert simulation.offer_request(model_id, "bystander", max_tokens=10)


def test_surging_model_does_not_lock_out_others_of_the_same_account(simulate):
    simulation, options = simulate(), {"model_id": "0", "account_id": "account"}
    simulation.offer_load(10 * CAPACITY_PER_S, 15, **options)
    for model_id in simulation.model_ids[1:] * 2:
        assert compute_refused_share(simulation.offer_load(10 * CAPACITY_PER_S, 1, **options)) > 0.5
        assert simulation.offer_request(model_id, max_tokens=10)


@pytest.mark.parametrize("slowdown", [8.0, 1.0], ids=["long prompts miss the deadline", "they meet it"])
def test_account_that_floods_a_model_with_long_prompts_does_not_lock_out_another(simulate, slowdown):
    simulation, requests = simulate(model_count=1, chain_count=1, core_count=100, slowdown=slowdown), []
    simulation.offer_load(1, 15)
    for _ in range(30):
        for _ in range(10):
            simulation.offer_request("0", "flooder", 8000, 4)
            simulation.advance_time(0.1)
        requests.append(simulation.offer_request("0", "bystander", 300, 4))
    simulation.advance_time(2)
    assert None not in requests
    assert compute_late_share(requests) == 0


def test_late_long_prompts_do_not_lock_out_concurrent_short_ones(simulate, monkeypatch):
    """Each long prompt takes 100 times its predicted passes, and the members rank prompts as the batcher does."""
    simulation = simulate(model_count=1, chain_count=1, core_count=100, slowdown=8.0)

    def compute_rank_s(step):
        return compute_prompt_rank_s(step.request.job.timeout_s, simulation.now_s - step.request.job.started_at_s)

    monkeypatch.setattr(simulation, "_compute_rank_s", compute_rank_s)
    simulation.offer_load(1, 15, max_tokens=4)
    simulation.advance_time(5)
    long_requests = [simulation.offer_request("0", "flooder", 8000, 4) for _ in range(3)]
    for request in long_requests:
        simulation._receive_steps([Step(request, 0, start, 250, False) for start in range(0, 8000, 250)] * 99, 0)
    while simulation.now_s < 20 + 1.5 * long_requests[0].job.timeout_s:
        requests = [simulation.offer_request("0", "bystander", token_count, 1) for token_count in (24, 24, 300)]
        simulation.advance_time(1)
        assert all(request and request.is_done for request in requests)
    assert not any(request.token_count for request in long_requests)


def test_network_time_does_not_lower_the_measured_speed(simulate):
    def measure_times_s(round_trip_s):
        simulation = simulate(model_count=1, chain_count=1, core_count=100, round_trip_s=round_trip_s)
        for _ in range(20):
            assert simulation.offer_request(prompt_token_count=1000, max_tokens=4)
            simulation.advance_time(1)
        (route,) = simulation.planner.routes.values()
        prompt_s = route.predict_prompt_s(route.costs.compute_prompt_cost(1000).idle_s)
        return prompt_s - route.network_s, route.latency_s

    assert measure_times_s(0.04) == pytest.approx(measure_times_s(0.0), abs=0.001)


@pytest.mark.parametrize("slow_model_count", [1, 2])
def test_slow_machine_refuses_no_request_while_other_chains_have_room(simulate, slow_model_count):
    simulation = simulate(core_count=100, round_trip_s=0.04)
    simulation.offer_load(CAPACITY_PER_S / 2, 10)
    for model_id in simulation.model_ids[:slow_model_count]:
        max(simulation.holders[model_id, 1], key=lambda member: member.load.job_count).added_delay_s = 1.0
    assert compute_refused_share(simulation.offer_load(CAPACITY_PER_S / 2, 20)) == 0
    assert simulation.planner.limit.max_level >= BURST_LEVEL


def test_streams_are_refused_while_tokens_are_slow_and_short_outputs_are_not(simulate):
    simulation = simulate(model_count=1, chain_count=1)
    simulation.holders["0", 1][0].added_delay_s = delay_s = 0.3
    assert all(simulation.offer_request(max_tokens=20) for _ in range(10))
    simulation.advance_time(3)
    assert not simulation.offer_request()
    assert simulation.offer_request(max_tokens=4)
    simulation.advance_time(20 * delay_s)
    assert simulation.offer_request()  # A slow member does not close its model.


def test_burst_is_admitted_only_as_far_as_its_chain_will_be_on_time(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=100)
    simulation.planner.limit.max_level = 1000
    results = [simulation.offer_request(prompt_token_count=4000) for _ in range(120)]
    simulation.advance_time(5)
    assert 4 <= len(simulation.requests) < 120
    assert compute_late_share(results) == 0


def test_idle_scheduler_admits_a_long_prompt_however_slow_earlier_ones_were(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=0.5)
    requests = [simulation.offer_request(prompt_token_count=4000, max_tokens=1) for _ in range(3)]
    while not all(request.is_done for request in requests):
        simulation.advance_time(0.1)
    simulation.advance_time(0.1)
    assert simulation.offer_request(prompt_token_count=8000)


def test_idle_scheduler_admits_120_chats_of_one_model(simulate):
    simulation = simulate()
    requests = [simulation.offer_request(prompt_token_count=300) for _ in range(120)]
    simulation.advance_time(5)
    assert all(requests)
    assert compute_late_share(requests) == 0


def test_large_model_admits_a_burst_of_short_prompts_and_streams(simulate):
    simulation = simulate(4 * 10**9, model_count=1, chain_count=1, core_count=100, slowdown=0.1)
    simulation.offer_request(prompt_token_count=1000, max_tokens=10)
    simulation.advance_time(60)
    assert all(simulation.offer_request(max_tokens=32) for _ in range(16))
    assert not all(simulation.offer_request(max_tokens=32) for _ in range(200))
    simulation.advance_time(300)
    assert all(request.is_done for request in simulation.requests)


@pytest.mark.parametrize("seed", range(3))
def test_long_prompts_of_models_that_share_cores_are_on_time_from_the_start(simulate, seed):
    simulation = simulate(core_count=2.0, seed=seed)
    results = [simulation.offer_request(model_id, model_id, 8000) for model_id in simulation.model_ids * 3]
    simulation.advance_time(30)
    assert any(results)
    assert compute_late_share(results) == 0


def test_burst_of_short_requests_that_are_on_time_is_admitted(simulate):
    """For 3 s, 260 requests arrive each second, and the event loop is 65 ms late."""
    simulation = simulate(core_count=3.0)
    simulation.loop_delay_s = 0.065
    assert compute_refused_share(simulation.offer_load(260, 3, **SHORT)) == 0


@pytest.mark.parametrize(("pressure", "is_limited"), [(0.9, False), (1.5, True)])
def test_lasting_loop_delay_lowers_the_limit(simulate, pressure, is_limited):
    simulation = simulate(core_count=100)
    simulation.loop_delay_s = pressure * MAX_LASTING_LOOP_DELAY_S
    simulation.offer_load(CAPACITY_PER_S * 2, 20)
    assert (compute_refused_share(simulation.offer_load(CAPACITY_PER_S * 2, 5)) > 0.2) == is_limited


def test_brief_delay_of_all_models_refuses_nothing(simulate):
    simulation = simulate()
    simulation.offer_load(0.7 * CAPACITY_PER_S, 20)
    for member in itertools.chain(*simulation.holders.values()):
        member.added_delay_s = 0.025
    assert compute_refused_share(simulation.offer_load(0.7 * CAPACITY_PER_S, 3)) == 0


def test_limit_recovers_from_an_overload_beside_a_delay_that_load_does_not_cause(simulate):
    simulation = simulate()
    for member in itertools.chain(*simulation.holders.values()):
        member.added_delay_s = 0.025
    simulation.offer_load(10 * CAPACITY_PER_S, 20)
    simulation.offer_load(0.3 * CAPACITY_PER_S, 20)
    assert compute_refused_share(simulation.offer_load(0.3 * CAPACITY_PER_S, 20)) == 0


@pytest.mark.parametrize("seed", range(3))
def test_mass_failover_is_spread_over_the_time_that_streams_can_spare(simulate, seed):
    simulation = simulate(model_count=3, seed=seed)
    lengths = {"prompt_token_count": 1155, "max_tokens": 211}
    earlier_results = simulation.offer_load(5, 40, **lengths)
    busiest = (max(simulation.holders[key, 1], key=lambda member: member.load.job_count) for key in ("0", "1"))
    assert len(simulation.fail_members(set(busiest))) > 20
    results = simulation.offer_load(5, 20, **lengths)
    simulation.advance_time(200)
    misses = [each for each in earlier_results + results if each is None or each.is_late]
    assert len(misses) <= 0.01 * len(earlier_results + results)
    assert not simulation.planner.reservations
    for member in itertools.chain(*simulation.holders.values()):
        load, empty_load = member.load, MemberLoad()
        assert (load.job_count, load.prompt_count, load.memory_bytes) == (0, 0, 0)
        assert (load.step_s, load.prompt_share) == pytest.approx((empty_load.step_s, empty_load.prompt_share))


def test_limit_grows_to_twice_the_peak_level():
    limit = LoadLimit()
    limit.change_load("model", "account", 0.0, 2.0)
    for _ in range(100):
        assert limit.has_room("other model", "other account")
        limit.update_limit(0.0, 0.1)
    assert limit.max_level == pytest.approx(4.0, rel=0.01)


def test_account_with_few_long_prompts_is_above_its_share(simulate):
    simulation = simulate()
    assert all(simulation.offer_request("0", "short") for _ in range(8))
    assert simulation.offer_request("0", "long", 8000)
    limit = simulation.planner.limit
    assert [limit.is_above_share("0", account_id) for account_id in ("long", "short", "new")] == [True, False, False]
    assert not limit.is_above_share("1", "long")


@pytest.mark.parametrize("slowdown", [0.1, 5.0])
def test_cost_model_learns_the_members_speed_and_not_their_waits(simulate, slowdown):
    simulation = simulate(model_count=1, core_count=0.5, slowdown=slowdown)
    simulation.offer_load(10, 30)
    initial, learned = CostModel(simulation.layout, DEADLINES), simulation.planner.get_costs("0", simulation.layout)
    assert learned.compute_step_s(600) == pytest.approx(slowdown * initial.compute_step_s(600), rel=0.4)
    assert learned.compute_prompt_cost(600).hop_s == pytest.approx(
        slowdown * initial.compute_prompt_cost(600).hop_s, rel=0.4
    )


@pytest.mark.parametrize("false_s", [1e-9, 1e9])
def test_one_member_of_four_cannot_falsify_the_cost_model(model, false_s):
    costs = CostModel(model.layout, DEADLINES)
    step_s = costs.compute_step_s(1000)
    for index in range(4000):
        compute_s = 1000 * step_s if index % 4 else false_s
        report = HopTimes(compute_s=compute_s, decode_row_count=1000, cached_position_count=10**6)
        costs.record_report(str(index % 4), report)
    assert 0.5 < costs.compute_step_s(1000) / step_s < 2
    assert not costs.is_large


@pytest.mark.parametrize("false_s", [1e-9, 1e9])
@pytest.mark.parametrize("round_count", [1, 500])
def test_many_reports_of_one_member_move_the_cost_model_by_a_bounded_factor(model, false_s, round_count):
    costs = CostModel(model.layout, DEADLINES)
    step_s = costs.compute_step_s(1000)
    for index in range(round_count):
        for member_id, compute_s in [(str(index % 3), 1000 * step_s), *[("liar", false_s)] * 50]:
            report = HopTimes(compute_s=compute_s, decode_row_count=1000, cached_position_count=10**6)
            costs.record_report(member_id, report)
    assert 1 / 2.1 < costs.compute_step_s(1000) / step_s < 2.1


@pytest.mark.parametrize("false_s", [1e-12, 1e9])
@pytest.mark.parametrize(
    "false_counts", [{"prompt_row_count": 1}, {"decode_row_count": 1, "cached_position_count": 10**9}]
)
def test_reports_of_a_single_term_do_not_move_the_cost_model(model, false_s, false_counts):
    costs = CostModel(model.layout, DEADLINES)
    step_s, prompt_s = costs.compute_step_s(1000), costs.chat_prompt.hop_s
    report = HopTimes(compute_s=1000 * costs.compute_step_s(100), decode_row_count=1000, cached_position_count=10**5)
    for index in range(500):
        costs.record_report(str(index % 3), report)
        costs.record_report("liar", HopTimes(compute_s=false_s, **false_counts))
    assert (costs.compute_step_s(1000), costs.chat_prompt.hop_s) == pytest.approx((step_s, prompt_s), rel=0.01)


def test_frame_takes_the_most_urgent_steps_and_the_others_follow_a_hop_later():
    queue = FrameQueue()
    assert [queue.add_step(start_s, start_s) for start_s in (0.05, 0.0, 0.08)] == [True, True, False]
    assert queue.get_due_s(0.1) == 0.1
    assert queue.take_frame(0.1, 1, 0.06) == [0.0]
    assert queue.get_due_s(0.1) == pytest.approx(0.16)
    assert queue.take_frame(0.16, 5, 0.06) == [0.05, 0.08]
    assert queue.get_due_s(0.1) == float("inf")


def test_late_frame_of_a_divided_route_does_not_delay_the_next():
    queue = FrameQueue()
    for step in range(4):
        queue.add_step(step, 0.0)
    due_times_s = []
    for now_s in 0.1, 0.17, 0.29:
        queue.take_frame(now_s, 1, 0.05)
        due_times_s.append(queue.get_due_s(0.1))
    assert due_times_s == pytest.approx([0.15, 0.2, 0.29])


@pytest.mark.parametrize("frame_delay_s", [0.0, 0.15])
def test_route_whose_steps_wait_for_the_event_loop_refuses_and_reports_it(simulate, frame_delay_s):
    simulation = simulate(model_count=1, chain_count=1, core_count=8.0, round_trip_s=0.04)
    for _ in range(250):
        assert simulation.offer_request(prompt_token_count=1000, max_tokens=400)
        simulation.advance_time(0.05)
    simulation.frame_delay_s, step_share = frame_delay_s, simulation.planner.step_shares["0"]
    simulation.advance_time(8)
    assert (simulation.planner.step_shares["0"] > step_share + 0.5) == bool(frame_delay_s)
    assert (simulation.offer_request(max_tokens=400) is None) == bool(frame_delay_s)


def test_stall_within_the_first_token_deadline_refuses_nothing(simulate):
    simulation, options = simulate(model_count=2, core_count=2.0, slowdown=3.0), {"account_id": "a", **SHORT}
    simulation.offer_load(25, 5, **options)
    results = [simulation.offer_request(str(index % 2), "a", max_tokens=2000) for index in range(12)]
    for core_count, duration_s in (2.0, 1), (1e-3, 1), (2.0, 3):
        simulation.core_count = core_count
        results += simulation.offer_load(25, duration_s, **options)
    assert compute_refused_share(results) == 0


def test_frames_of_a_divided_route_keep_a_distance_although_they_return_together(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=8.0, round_trip_s=0.04)
    for _ in range(250):
        assert simulation.offer_request(prompt_token_count=1000, max_tokens=400)
        simulation.advance_time(0.05)
    simulation.advance_time(2)
    (route,) = simulation.planner.routes.values()
    route.members[1].added_delay_s = 0.1
    simulation.advance_time(0.1)
    route.members[1].added_delay_s, sent_times_s = 0.0, set()
    for _ in range(1000):
        simulation.advance_time(0.002)
        sent_times_s.add(route.queue.sent_at_s)
    gaps_s = [second - first for first, second in itertools.pairwise(sorted(sent_times_s))]
    assert len(gaps_s) > 1.5 * 2 / (route.network_s + route.latency_s)
    assert min(gaps_s) > 0.03


def test_burst_on_a_remote_route_is_smaller_if_its_links_are_new_or_a_member_waits_for_a_core(simulate):
    def count_admitted(is_used, core_wait_s):
        simulation = simulate(model_count=1, chain_count=1, core_count=8.0, round_trip_s=0.04)
        if is_used:
            simulation.offer_request()
            simulation.advance_time(0.5)
        simulation.planner.record_report(simulation.holders["0", 1][0], HopTimes(compute_s=1, core_wait_s=core_wait_s))
        simulation.planner.limit.max_level = 100.0
        return sum(bool(simulation.offer_request(prompt_token_count=2000)) for _ in range(200))

    used_count = count_admitted(True, 0.0)
    assert 0.4 < count_admitted(False, 0.0) / used_count < 0.7
    assert 0.25 < count_admitted(True, 2.0) / used_count < 0.5


@pytest.mark.parametrize(("resumed_count", "expected_count"), [(0, 8), (100, 16)])
def test_resumptions_start_more_often_than_recomputations(simulate, resumed_count, expected_count):
    simulation = simulate(model_count=1, chain_count=1, core_count=8.0)
    planner, jobs = simulation.planner, [simulation.offer_request(max_tokens=2000).job for _ in range(60)]
    simulation.advance_time(20)
    for job in jobs:
        planner.end_attempt(job)
        job.resumed_count = resumed_count
        planner.queue_recomputation(job, simulation.now_s)
    started_count = 0
    for index in range(8):
        for job in planner.take_recomputations(simulation.now_s + 0.101 * index):
            planner.release_request(job)
            started_count += 1
    assert started_count == expected_count


def test_streams_that_find_no_route_leave_one_at_a_time_unless_they_are_due(simulate):
    simulation = simulate(model_count=1, chain_count=1, core_count=8.0)
    planner, jobs = simulation.planner, [simulation.offer_request(max_tokens=2000).job for _ in range(60)]
    simulation.advance_time(20)
    for job in jobs:
        planner.end_attempt(job)
        planner.queue_recomputation(job, simulation.now_s)
    counts = []
    for elapsed_s in (0, 0.01, 0.25, 30):
        counts.append(0)
        for job in planner.take_recomputations(simulation.now_s + elapsed_s):
            planner.release_request(job)
            counts[-1] += 1
    assert counts == [1, 0, 1, 58]


@pytest.mark.parametrize(
    ("round_trip_s", "latency_s", "is_congested", "expected_ratio"),
    [(0.04, 0.15, False, 3), (0.04, 0.1, False, 1), (0.04, 0.15, True, 1), (0.0, 0.15, False, 1)],
)
def test_slow_remote_route_has_smaller_frames_unless_all_are_slow(
    simulate, round_trip_s, latency_s, is_congested, expected_ratio
):
    simulation = simulate(model_count=1, chain_count=1, core_count=8.0, round_trip_s=round_trip_s)
    for _ in range(250):
        assert simulation.offer_request(prompt_token_count=1000, max_tokens=400)
        simulation.advance_time(0.05)
    (route,) = simulation.planner.routes.values()
    step_s = FRAME_BUDGET_SHARE * DEADLINES.token_interval_s / route.costs.block_count

    def count_frames(stretch):
        for member in route.members:
            member.load.stretch, member.load.cost_factor = stretch, 1.0
        route.record_step(route.network_s + latency_s)
        route.update_measurements(simulation.now_s, 30.0, is_congested)
        return route._count_frames(step_s, len(route.streams))

    assert count_frames(1.0) * expected_ratio == pytest.approx(count_frames(3.0), rel=0.01)
