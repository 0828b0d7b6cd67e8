"""Admission control, against simulated cores that all models share and whose speed it does not know."""

import collections
import contextlib
import copy
import random
import types

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.scheduler.admission.control import (
    INTERVAL_S,
    MAX_LOOP_DELAY_S,
    MIN_LOOP_DELAYING_COUNT,
    AdmissionControl,
)
from shardex.gateway.scheduler.admission.limit import BURST_LEVEL, LoadLimit
from shardex.gateway.scheduler.admission.schedule import INITIAL_COST_PER_S, Deadlines
from shardex.gateway.scheduler.running.chains import MAX_STREAM_BATCH_INTERVAL_S

DEADLINES = Deadlines()
MODEL_COUNT = 20
OUTPUT_TOKEN_COUNT = 100
TOKENS_PER_S = 1000
CAPACITY_PER_S = TOKENS_PER_S / OUTPUT_TOKEN_COUNT


class SimulatedGateway:
    """Chains are paced, and have 4 to 8 blocks. Once the cores are full, each block delays a step equally."""

    def __init__(self, layout):
        self.admission = AdmissionControl(DEADLINES)
        self.layout = layout
        self.now_s = self.round_trip_s = self.loop_delay_s = 0.0
        self.added_latencies_s = collections.defaultdict(float)  # By model index.
        self.running, self.ended = [], []
        self.generator = random.Random(1)

    def offer_request(self, model_index, account_id="account", prompt_token_count=24):
        request = types.SimpleNamespace(request_id=object(), account_id=account_id, admitted_at_s=self.now_s)
        request.manifest = types.SimpleNamespace(manifest_id=model_index)
        request.prompt_token_ids = [0] * prompt_token_count
        request.max_tokens = self.generator.randint(OUTPUT_TOKEN_COUNT // 2, OUTPUT_TOKEN_COUNT * 3 // 2)
        request.issued_at_s, request.token_count, request.is_late = self.now_s, 0, False
        request.block_count = 4 + model_index % 5
        with contextlib.suppress(OverloadedError):
            model = types.SimpleNamespace(manifest=request.manifest, layout=self.layout)
            self.admission.admit_request(request, model)
            member = types.SimpleNamespace(round_trip_s=self.round_trip_s)
            self.admission.record_route(request, [member] * request.block_count)
            self.running.append(request)
            return True
        return False

    def offer_load(self, rate_per_s, duration_s, model_count=MODEL_COUNT):
        """Return the share of the requests that was admitted."""
        results = []
        for _ in range(round(duration_s / INTERVAL_S)):
            count = int(rate_per_s * INTERVAL_S + self.generator.random())
            results += [self.offer_request(self.generator.randrange(model_count)) for _ in range(count)]
            self.now_s += INTERVAL_S
            for request in list(self.running):
                self.deliver_token(request)
            self.admission.update_limit(INTERVAL_S + self.loop_delay_s)
        return sum(results) / len(results)

    def deliver_token(self, request):
        network_s = (request.block_count + 1) * self.round_trip_s / 2
        compute_s = len(self.running) / TOKENS_PER_S * request.block_count / 6
        latency_s = max(MAX_STREAM_BATCH_INTERVAL_S, network_s + compute_s)
        latency_s += self.added_latencies_s[request.manifest.manifest_id]
        if request.issued_at_s + latency_s > self.now_s:
            return
        request.issued_at_s += latency_s
        self.admission.record_token(request, not request.token_count, latency_s, MAX_STREAM_BATCH_INTERVAL_S)
        timeout_s = DEADLINES.first_token_s + request.token_count * (DEADLINES.token_interval_s + network_s)
        request.is_late |= request.issued_at_s > request.admitted_at_s + timeout_s
        request.token_count += 1
        if request.token_count == request.max_tokens:
            self.admission.release_request(request)
            self.running.remove(request)
            self.ended.append(request)


@pytest.fixture
def gateway(model, monkeypatch):
    gateway = SimulatedGateway(copy.copy(model.layout))
    monkeypatch.setattr("shardex.gateway.scheduler.admission.control.get_monotonic_s", lambda: gateway.now_s)
    return gateway


@pytest.mark.parametrize("overload_factor", [3, 10])
def test_lasting_overload_keeps_the_cores_busy_and_the_longest_chains_on_time(gateway, overload_factor):
    gateway.offer_load(overload_factor * CAPACITY_PER_S, 30)
    gateway.ended.clear()
    gateway.offer_load(overload_factor * CAPACITY_PER_S, 60)
    assert len(gateway.ended) > 0.9 * CAPACITY_PER_S * 60
    assert sum(request.is_late for request in gateway.ended) <= 0.01 * len(gateway.ended)
    assert gateway.admission.is_saturated
    gateway.offer_load(CAPACITY_PER_S / 2, 5)
    assert gateway.offer_load(CAPACITY_PER_S / 2, 10) == 1
    assert not gateway.admission.is_saturated


@pytest.mark.parametrize("round_trip_s", [0, 0.04])
def test_new_gateway_refuses_nothing_below_capacity(gateway, round_trip_s):
    gateway.round_trip_s = round_trip_s
    assert gateway.offer_load((0.35 if round_trip_s else 0.8) * CAPACITY_PER_S, 60) == 1


def test_account_that_floods_all_models_does_not_lock_out_another(gateway):
    gateway.offer_load(10 * CAPACITY_PER_S, 20)
    for index in range(MODEL_COUNT):
        assert gateway.offer_load(10 * CAPACITY_PER_S, 1) < 0.5
        assert gateway.offer_request(index, "bystander")


def test_surging_model_does_not_lock_out_others_of_the_same_account(gateway):
    gateway.offer_load(10 * CAPACITY_PER_S, 20, model_count=1)
    for index in range(1, MODEL_COUNT):
        assert gateway.offer_load(10 * CAPACITY_PER_S, 1, model_count=1) < 0.5
        assert gateway.offer_request(index)


@pytest.mark.parametrize(("parameter_count", "slow_model_count"), [(200_000, 1), (300_000_000, MODEL_COUNT)])
def test_one_slow_model_or_large_ones_do_not_lower_the_limit(gateway, parameter_count, slow_model_count):
    gateway.layout.parameter_counts = [parameter_count] * gateway.layout.block_count
    gateway.offer_load(CAPACITY_PER_S / 2, 10, model_count=3)
    gateway.added_latencies_s.update(dict.fromkeys(range(slow_model_count), 1.0))
    gateway.offer_load(CAPACITY_PER_S / 2, 10, model_count=3)
    assert gateway.admission.limit.max_level == BURST_LEVEL


@pytest.mark.parametrize(
    ("round_trip_s", "slow_share", "is_limited"), [(0.0, 0.4, True), (0.04, 0.4, False), (0.04, 0.9, True)]
)
def test_remote_chains_lower_the_limit_only_if_most_are_slow(gateway, round_trip_s, slow_share, is_limited):
    admission = gateway.admission
    assert all(map(gateway.offer_request, range(MODEL_COUNT)))
    for index, request in enumerate(gateway.running):
        admission.get_reservation(request).schedule.record_route([round_trip_s] * 4)
        admission.record_token(request, True, 1.8 if index < slow_share * MODEL_COUNT else 0.2, 0.0)
    admission.update_limit(INTERVAL_S)
    assert (admission.limit.max_level < BURST_LEVEL) == is_limited


def test_idle_gateway_admits_a_burst_that_its_schedules_have_time_for(gateway):
    """Each prompt takes 38 ms on an idle chain, so 30 per model are on time."""
    for index in range(400):
        assert gateway.offer_request(index % 2, prompt_token_count=300)
        gateway.now_s += 0.038
        gateway.admission.record_token(gateway.running[0], True, 0.038, 0.0)
        gateway.admission.release_request(gateway.running.pop())
    assert sum(gateway.offer_request(index % 2, prompt_token_count=300) for index in range(60)) == 60


def test_long_prompts_fill_the_limit_until_their_first_tokens(gateway):
    admitted_count = sum(gateway.offer_request(index, prompt_token_count=8000) for index in range(MODEL_COUNT))
    assert 2 <= admitted_count <= 6
    gateway.offer_load(CAPACITY_PER_S, 0.5)
    assert gateway.offer_request(0, prompt_token_count=8000)


@pytest.mark.parametrize(("pressure", "is_limited"), [(0.9, False), (1.5, True)])
def test_lasting_loop_delay_lowers_the_limit(gateway, pressure, is_limited):
    gateway.loop_delay_s = pressure * MAX_LOOP_DELAY_S
    gateway.offer_load(500, 40)
    assert gateway.admission.is_saturated
    assert (len(gateway.running) < 1.25 * MIN_LOOP_DELAYING_COUNT) == is_limited


def test_brief_delay_of_all_models_refuses_nothing(gateway):
    gateway.offer_load(0.7 * CAPACITY_PER_S, 30)
    gateway.added_latencies_s.update(dict.fromkeys(range(MODEL_COUNT), 0.05))
    assert gateway.offer_load(0.7 * CAPACITY_PER_S, 3) == 1
    assert gateway.admission.limit.max_level < BURST_LEVEL


def test_limit_recovers_from_an_overload_beside_a_delay_that_load_does_not_cause(gateway):
    gateway.added_latencies_s.update(dict.fromkeys(range(MODEL_COUNT), 0.1))
    gateway.offer_load(10 * CAPACITY_PER_S, 20)
    gateway.offer_load(0.3 * CAPACITY_PER_S, 20)
    assert gateway.offer_load(0.3 * CAPACITY_PER_S, 20) == 1


def test_idle_gateway_admits_120_chats_of_one_model(gateway):
    assert all(gateway.offer_request(0, prompt_token_count=300) for _ in range(120))


def test_limit_grows_to_twice_the_peak_level():
    limit = LoadLimit()
    for _ in range(100):
        with contextlib.suppress(OverloadedError):
            while limit.model_loads["model"] < BURST_LEVEL:
                limit.require_room("model", "account")
                limit.add_load("model", "account", 1)
        limit.add_load("model", "account", -1)
        limit.update_limit(0.0, INTERVAL_S)
    assert limit.max_level == pytest.approx(2 * 3 * BURST_LEVEL, rel=0.01)


def test_account_with_few_long_prompts_is_above_its_share(gateway):
    for _ in range(8):
        assert gateway.offer_request(0, "short")
    assert gateway.offer_request(0, "long", prompt_token_count=8000)
    limit = gateway.admission.limit
    assert [limit.is_above_share(0, account_id) for account_id in ("long", "short", "new")] == [True, False, False]
    assert not limit.is_above_share(1, "long")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="admission-refuses-short-bursts: a delayed event loop lowers the limit while first tokens are early",
)
def test_burst_of_short_requests_that_are_on_time_is_admitted(gateway):
    """For 3 s, 130 requests run at a time, each for 0.5 s, and the event loop is 65 ms late."""
    results = []
    for _ in range(30):
        results += [gateway.offer_request(index % 7) for index in range(26)]
        gateway.now_s += INTERVAL_S
        while gateway.running and gateway.running[0].admitted_at_s < gateway.now_s - 0.45:
            gateway.admission.record_token(gateway.running[0], True, 0.3, 0.0)
            gateway.admission.release_request(gateway.running.pop(0))
        gateway.admission.update_limit(INTERVAL_S + 0.065)
    assert all(results)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="admitted-requests-are-late: each model's schedule assumes that no other model uses its members' cores",
)
def test_long_prompts_of_models_that_share_a_core_are_on_time(gateway):
    """Other work takes half of the core, which the schedules have not measured yet."""
    for index in range(MODEL_COUNT):
        gateway.offer_request(index, prompt_token_count=8000)
    reservations = [gateway.admission.get_reservation(request) for request in gateway.running]
    duration_s = sum(each.prompt_cost for each in reservations) / (INITIAL_COST_PER_S / 2)
    assert duration_s <= max(each.timeout_s for each in reservations)
