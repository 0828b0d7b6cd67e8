"""A model's schedule, against a simulated chain whose speed it does not know."""

import contextlib
import copy
import random

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.scheduler.admission.schedule import Deadlines, ModelSchedule

DEADLINES = Deadlines()
TICK_S = 0.01


class SimulatedChain:
    """Computes prompts in order of deadline, at `cost_per_s`."""

    def __init__(self, model, cost_per_s):
        self.schedule = ModelSchedule(model.layout, DEADLINES)
        self.cost_per_s = cost_per_s
        self.now_s = self.busy_s = 0.0
        self.remaining_costs = {}
        self.latencies_s = {}

    def offer_prompt(self, token_count, account_id="account"):
        with contextlib.suppress(OverloadedError):
            reservation = self.schedule.reserve_request(account_id, token_count, 4, self.now_s)
            self.remaining_costs[reservation] = reservation.prompt_cost
            return reservation
        return None

    def advance_time(self, duration_s):
        for _ in range(round(duration_s / TICK_S)):
            self.now_s += TICK_S
            budget = TICK_S * self.cost_per_s
            for prompt in sorted(self.remaining_costs, key=lambda prompt: prompt.compute_rank_s(self.now_s)):
                cost = min(budget, self.remaining_costs[prompt])
                budget -= cost
                self.busy_s += cost / self.cost_per_s
                self.remaining_costs[prompt] -= cost
                if not self.remaining_costs[prompt]:
                    del self.remaining_costs[prompt]
                    self.latencies_s[prompt] = latency_s = self.now_s - prompt.admitted_at_s
                    self.schedule.record_first_token(prompt, latency_s, self.now_s)
                    self.schedule.release_request(prompt)


def test_large_model_admits_a_burst_of_short_prompts_and_streams(model):
    layout = copy.copy(model.layout)
    layout.parameter_counts = [4 * 10**9] * layout.block_count
    chain = SimulatedChain(model._replace(layout=layout), 4e11)
    chain.offer_prompt(1000)
    chain.advance_time(60)
    assert all(chain.offer_prompt(24) for _ in range(8))
    assert not all(chain.offer_prompt(24) for _ in range(100))
    chain.advance_time(60)
    chain.schedule.record_step(0.3, 0.0)
    chain.advance_time(10)
    for _ in range(16):
        chain.schedule.reserve_request("account", 8, 32, chain.now_s)
    assert chain.schedule.stream_count == 16


def test_burst_is_admitted_only_as_far_as_it_will_be_on_time(model):
    chain = SimulatedChain(model, 3e10)
    admitted_count = sum(chain.offer_prompt(4000) is not None for _ in range(120))
    chain.advance_time(5)
    assert 4 <= admitted_count == len(chain.latencies_s)
    assert max(chain.latencies_s.values()) < DEADLINES.first_token_s


def test_network_time_does_not_lower_the_measured_speed(model):
    speeds = []
    for round_trip_s in (0.0, 0.04):
        schedule = ModelSchedule(model.layout, DEADLINES)
        schedule.record_route([round_trip_s] * 4)
        latency_s = 0.2 + 5 * round_trip_s / 2
        schedule.record_first_token(schedule.reserve_request("account", 1000, 4, 0.0), latency_s, latency_s)
        speeds.append(schedule.cost_per_s)
    assert speeds[1] == pytest.approx(speeds[0])


@pytest.mark.parametrize("overload_factor", [3, 10])
@pytest.mark.parametrize("cost_per_s", [5e9, 5e10])
def test_overload_keeps_the_chain_busy_and_on_time(model, cost_per_s, overload_factor):
    chain, generator = SimulatedChain(model, cost_per_s), random.Random(overload_factor)
    while chain.now_s < 30:
        chain.advance_time(TICK_S)
        for _ in range(20):
            if generator.random() < overload_factor * cost_per_s / 8e8 * TICK_S / 20:
                chain.offer_prompt(min(8000, int(generator.lognormvariate(6.8, 0.7))))
    prompts = [prompt for prompt in chain.latencies_s if prompt.admitted_at_s > 5]
    assert sum(chain.latencies_s[prompt] > prompt.timeout_s for prompt in prompts) <= 0.01 * len(prompts)
    assert chain.busy_s > 0.9 * chain.now_s


@pytest.mark.parametrize("cost_per_s", [1e9, 5e10], ids=["long prompts miss the deadline", "they meet it"])
def test_account_that_floods_a_model_does_not_lock_out_another(model, cost_per_s):
    chain, prompts = SimulatedChain(model, cost_per_s), []
    chain.offer_prompt(2000)
    chain.advance_time(5)
    for _ in range(40):
        for _ in range(10):
            chain.offer_prompt(8000, "flooder")
            chain.advance_time(0.1)
        prompts.append(chain.offer_prompt(300, "bystander"))
    chain.advance_time(2)
    assert all(chain.latencies_s[prompt] < DEADLINES.first_token_s for prompt in prompts)


def test_late_long_prompts_do_not_lock_out_concurrent_short_ones(model):
    chain = SimulatedChain(model, 1e9)
    chain.offer_prompt(2000)
    chain.advance_time(5)
    long_prompts = [chain.offer_prompt(8000, "flooder") for _ in range(3)]
    for prompt in long_prompts:
        chain.remaining_costs[prompt] *= 100
    while chain.now_s < 1.5 * long_prompts[0].timeout_s:
        prompts = [chain.offer_prompt(token_count, "bystander") for token_count in (24, 24, 300)]
        chain.advance_time(1)
        assert all(prompt in chain.latencies_s for prompt in prompts)


def test_streams_are_refused_while_tokens_are_slow_and_short_outputs_are_not(model):
    schedule = ModelSchedule(model.layout, DEADLINES)
    for _ in range(10):
        schedule.record_first_token(schedule.reserve_request("account", 24, 100, 0.0), 0.01, 0.0)
    for latency_s in [0.01] + [0.3] * 100:
        schedule.record_step(latency_s, 0.0)
    with pytest.raises(OverloadedError, match="10 streams"):
        schedule.reserve_request("account", 24, 100, 2.0)
    schedule.reserve_request("account", 24, 4, 2.0)
    for _ in range(100):
        schedule.record_step(0.05, 0.0)
    schedule.reserve_request("account", 24, 100, 6.0)


def test_burst_of_streams_reserves_decode_time_before_any_is_slow(model):
    schedule = ModelSchedule(model.layout, DEADLINES)
    with pytest.raises(OverloadedError, match="streams"):
        for _ in range(1000):
            schedule.record_first_token(schedule.reserve_request("account", 24, 4000, 0.0), 0.01, 0.0)
    assert 50 < schedule.stream_count < 200


def test_prompts_that_one_slow_route_holds_do_not_close_the_model(model):
    chain = SimulatedChain(model, 5e10)
    held_prompts = [chain.schedule.reserve_request("account", 24, 4, 0.0) for _ in range(20)]
    for index in range(30):
        chain.advance_time(0.1)
        if index == 18:
            for prompt in held_prompts:
                chain.schedule.record_first_token(prompt, chain.now_s, chain.now_s)
        assert chain.offer_prompt(24)


def test_frequent_requests_do_not_slow_the_estimate_of_batched_steps(model):
    schedule = ModelSchedule(model.layout, DEADLINES)
    schedule.record_step(0.01, 0.0)
    for index in range(300):
        if index % 30 == 29:
            schedule.record_step(0.3, 0.0)
        schedule.release_request(schedule.reserve_request("account", 24, 4, index * TICK_S))
    assert schedule.mean_latency_s > 0.25


def test_failover_of_a_stream_that_is_ahead_gets_a_longer_timeout(model):
    schedule = ModelSchedule(model.layout, DEADLINES)
    reservation = schedule.reserve_request("account", 24, 1000, 0.0)
    timeouts_s = [schedule.compute_timeout_s(reservation, token_index, 10.0) for token_index in (0, 60, 900)]
    assert timeouts_s == pytest.approx([2, 4, 6])


@pytest.mark.parametrize(("healthy_chain_count", "prompt_token_count", "expected_count"), [(1, 8000, 0), (4, 8000, 3)])
def test_slow_route_refuses_no_cheap_prompt_while_other_chains_are_free(
    model, healthy_chain_count, prompt_token_count, expected_count
):
    schedule = ModelSchedule(model.layout, DEADLINES)
    for reservation in [schedule.reserve_request("account", 10, 100, 0.0) for _ in range(4)]:
        schedule.record_first_token(reservation, 3.0, 3.0)
    for latency_s in 0.1, 1.0, 1.0:
        schedule.record_step(latency_s, 0.0)
    for _ in range(10):
        with contextlib.suppress(OverloadedError):
            schedule.reserve_request("account", prompt_token_count, 100, 3.0, 0, healthy_chain_count)
    assert schedule.stream_count == 4 + expected_count
