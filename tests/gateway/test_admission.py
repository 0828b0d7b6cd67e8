import asyncio
import contextlib
import types
import uuid

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.admission.control import BURST_CONCURRENCY, INTERVAL_S, MIN_CONCURRENCY, AdmissionControl
from shardex.gateway.admission.schedule import Deadlines
from tests.virtual_time import run_in_virtual_time


class LoadedAdmission(AdmissionControl):
    def __init__(self, model, running_count=1):
        super().__init__(Deadlines())
        self.model = model
        self.requests = [self.add_request() for _ in range(running_count)]

    def add_request(self):
        request = types.SimpleNamespace(request_id=uuid.uuid4().hex, account_id="a", prompt_token_ids=[0], max_tokens=4)
        self.admit_request(request, self.model, 1)
        self.record_token(request, True, 0.01, 0.0)
        return request


def run_intervals(admission, count, latency_s, loop_delay_s=0.0):
    for _ in range(count):
        admission.record_token(admission.requests[0], False, latency_s, 0.0)
        admission.update_limit(INTERVAL_S + loop_delay_s)


@pytest.mark.parametrize(("latency_s", "loop_delay_s"), [(0.5, 0.0), (0.01, 0.2)], ids=["chains", "gateway"])
def test_lasting_congestion_lowers_the_limit_until_it_ends(model, latency_s, loop_delay_s):
    admission = LoadedAdmission(model)
    run_intervals(admission, 1, 0.01)
    for _ in range(MIN_CONCURRENCY):
        admission.add_request()
    run_intervals(admission, 30, latency_s, loop_delay_s)
    with pytest.raises(OverloadedError):
        admission.add_request()
    run_intervals(admission, 30, 0.01)
    assert admission.limit == BURST_CONCURRENCY


def test_burst_lowers_no_limit(model):
    admission = LoadedAdmission(model, MIN_CONCURRENCY)
    run_intervals(admission, 1, 0.01)
    run_intervals(admission, 3, 0.5)
    assert admission.limit == BURST_CONCURRENCY


def test_model_that_is_always_slow_is_not_congested(model):
    admission = LoadedAdmission(model, BURST_CONCURRENCY)
    run_intervals(admission, 30, 2.0)
    assert admission.limit == 2 * BURST_CONCURRENCY


def test_limit_allows_a_backlog_of_one_second_of_requests(model):
    admission = LoadedAdmission(model)
    requests_per_s = 1000
    for _ in range(50):
        for _ in range(round(requests_per_s * INTERVAL_S)):
            admission.release_request(admission.add_request())
        run_intervals(admission, 1, 0.01)
    assert 0.8 * requests_per_s < admission.limit < requests_per_s


@pytest.mark.parametrize(("offered_count", "is_overloaded"), [(0, False), (50, True)])
def test_shorter_loop_delay_is_enforced_only_while_many_requests_are_refused(model, offered_count, is_overloaded):
    admission = LoadedAdmission(model, BURST_CONCURRENCY)
    for _ in range(10):
        for _ in range(offered_count):
            with contextlib.suppress(OverloadedError):
                admission.add_request()
        run_intervals(admission, 1, 0.01, loop_delay_s=0.05)
    assert admission.is_overloaded == is_overloaded
    assert (admission.limit < BURST_CONCURRENCY) == is_overloaded
    run_intervals(admission, 100, 0.01)
    assert not admission.is_overloaded


def test_late_event_loop_saturates_the_gateway_before_any_refusal(model):
    admission = LoadedAdmission(model)
    run_intervals(admission, 1, 0.01, 0.04)
    assert not admission.is_saturated
    run_intervals(admission, 3, 0.01, 0.04)
    assert (admission.is_saturated, admission.limit) == (True, BURST_CONCURRENCY)
    run_intervals(admission, 3, 0.01)
    assert not admission.is_saturated


@pytest.mark.parametrize("tokens_per_s", [500, 1500])
def test_streams_of_models_that_share_cores_are_limited_to_what_stays_on_time(model, tokens_per_s):
    """Each model's own streams are too few to be refused, and every step takes 120 ms until the cores are full."""
    admission, requests, stream_counts = AdmissionControl(Deadlines()), [], []
    models = [model._replace(manifest=types.SimpleNamespace(manifest_id=index)) for index in range(200)]
    for _ in range(100):
        for each in models:
            request = types.SimpleNamespace(request_id=object(), account_id="a", prompt_token_ids=[0], max_tokens=900)
            with contextlib.suppress(OverloadedError):
                admission.admit_request(request, each, 1)
                admission.record_token(request, True, 0.01, 0.12)
                requests.append(request)
        latency_s = max(0.12, len(requests) / tokens_per_s)
        for request in requests[: round(len(requests) * INTERVAL_S / latency_s)]:
            admission.record_token(request, False, 0.12, 0.12)
        admission.update_limit(INTERVAL_S)
        stream_counts.append(len(requests))
    assert 0.15 < max(stream_counts) / tokens_per_s <= Deadlines().token_interval_s


@run_in_virtual_time
async def test_long_prompts_of_many_models_are_refused_while_they_queue(model):
    admission = AdmissionControl(Deadlines())

    def admit_prompt(model_index, token_count):
        request = types.SimpleNamespace(
            request_id=object(), account_id="a", prompt_token_ids=[0] * token_count, max_tokens=1
        )
        admission.admit_request(request, model._replace(manifest=types.SimpleNamespace(manifest_id=model_index)), 1)
        return request

    requests = [admit_prompt(index, 1000) for index in range(20)]
    await asyncio.sleep(0.5)
    with pytest.raises(OverloadedError, match="20 prompts"):
        admit_prompt(20, 1000)
    admit_prompt(20, 24)
    for request in requests[5:]:
        admission.record_token(request, True, 0.5, 0.0)
    admit_prompt(20, 1000)
