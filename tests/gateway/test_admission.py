import contextlib
import types
import uuid

import pytest

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.admission import BURST_CONCURRENCY, INTERVAL_S, MIN_CONCURRENCY, AdmissionControl


def create_request(prompt_token_count=24, account_id="account", manifest_id="model"):
    return types.SimpleNamespace(
        request_id=uuid.uuid4().hex,
        account_id=account_id,
        manifest=types.SimpleNamespace(manifest_id=manifest_id),
        prompt_token_ids=[0] * prompt_token_count,
    )


def run_intervals(admission, count, latency_s, loop_delay_s=0.0):
    for _ in range(count):
        admission.record_step(create_request(), 1, latency_s, 1)
        admission.update_limit(INTERVAL_S + loop_delay_s)


@pytest.mark.parametrize(("latency_s", "loop_delay_s"), [(0.5, 0.0), (0.01, 0.2)], ids=["chains", "gateway"])
def test_lasting_congestion_lowers_the_limit_until_it_ends(latency_s, loop_delay_s):
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    for _ in range(MIN_CONCURRENCY):
        admission.enter(create_request())
    run_intervals(admission, 30, latency_s, loop_delay_s)
    with pytest.raises(OverloadedError):
        admission.enter(create_request())
    run_intervals(admission, 30, 0.01)
    assert admission.limit == BURST_CONCURRENCY


def test_burst_lowers_no_limit():
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    admission.running_count = MIN_CONCURRENCY
    run_intervals(admission, 3, 0.5)
    assert admission.limit == BURST_CONCURRENCY


def test_model_that_is_always_slow_is_not_congested():
    admission = AdmissionControl()
    admission.running_count = BURST_CONCURRENCY
    run_intervals(admission, 30, 2.0)
    assert admission.limit == 2 * BURST_CONCURRENCY


def test_limit_allows_a_backlog_of_one_second_of_requests():
    admission = AdmissionControl()
    requests_per_s = 1000
    for _ in range(50):
        for _ in range(round(requests_per_s * INTERVAL_S)):
            admission.enter(request := create_request())
            admission.leave(request)
        run_intervals(admission, 1, 0.01)
    assert 0.8 * requests_per_s < admission.limit < requests_per_s


@pytest.mark.parametrize(("offered_count", "is_overloaded"), [(0, False), (50, True)])
def test_shorter_loop_delay_is_enforced_only_while_many_requests_are_refused(offered_count, is_overloaded):
    admission = AdmissionControl()
    admission.running_count = BURST_CONCURRENCY
    for _ in range(10):
        for _ in range(offered_count):
            with contextlib.suppress(OverloadedError):
                admission.enter(create_request())
        run_intervals(admission, 1, 0.01, loop_delay_s=0.05)
    assert admission.is_overloaded == is_overloaded
    assert (admission.limit < BURST_CONCURRENCY) == is_overloaded
    run_intervals(admission, 100, 0.01)
    assert not admission.is_overloaded


def create_admission_with_streams(running_count, delayed_step_count, output_index):
    """Return an admission control whose last 200 steps included `delayed_step_count` slow ones."""
    admission = AdmissionControl()
    for _ in range(running_count):
        admission.enter(create_request())
    for index in reversed(range(200)):
        admission.record_step(create_request(), 1, 0.3 if index < delayed_step_count else 0.01, output_index)
    return admission


def test_model_is_refused_while_its_streams_are_delayed():
    admission = create_admission_with_streams(MIN_CONCURRENCY, delayed_step_count=60, output_index=20)
    with pytest.raises(OverloadedError, match="of this model are delayed"):
        admission.enter(create_request())
    admission.enter(create_request(manifest_id="other"))
    run_intervals(admission, 5, 0.01)
    admission.enter(create_request())
    assert admission.running_count == MIN_CONCURRENCY + 2


@pytest.mark.parametrize(
    ("running_count", "delayed_step_count", "output_index"),
    [(MIN_CONCURRENCY - 1, 199, 20), (MIN_CONCURRENCY, 40, 20), (MIN_CONCURRENCY, 199, 3)],
    ids=["few_requests", "few_delayed_steps", "short_outputs"],
)
def test_model_is_admitted_unless_many_long_streams_are_delayed(running_count, delayed_step_count, output_index):
    admission = create_admission_with_streams(running_count, delayed_step_count, output_index)
    admission.enter(create_request())
    assert admission.running_count == running_count + 1


def create_admission_with_waiting_prompts(prompt_count, waited_s):
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.1)  # The estimate for 1,600 tokens is then 10 s.
    requests = [create_request(1600) for _ in range(prompt_count)]
    for request in requests:
        admission.enter(request)
    admission.count_delayed_prompts(get_monotonic_s() + waited_s)
    return admission, requests


@pytest.mark.parametrize("changes", [{"account_id": "other"}, {"manifest_id": "other"}])
def test_long_prompt_is_refused_until_those_of_its_model_or_account_stop_queueing(changes):
    admission, requests = create_admission_with_waiting_prompts(2, waited_s=20)
    with pytest.raises(OverloadedError, match="queueing"):
        admission.enter(create_request(1600, **changes))
    admission.record_step(requests[0], 1600, 20, 0)
    admission.count_delayed_prompts(get_monotonic_s() + 20)
    admission.enter(create_request(1600, **changes))
    assert admission.running_count == 3


def test_queueing_prompts_do_not_affect_short_prompts_or_other_accounts_of_other_models():
    admission, _ = create_admission_with_waiting_prompts(3, waited_s=20)
    run_intervals(admission, 50, 0.1)
    admission.enter(create_request(24))
    admission.enter(create_request(1600, "other account", "other model"))
    assert (admission.running_count, admission.limit) == (5, BURST_CONCURRENCY)


@pytest.mark.parametrize(("prompt_count", "waited_s"), [(3, 2), (1, 20)], ids=["computing", "one_stalled"])
def test_long_prompt_is_admitted_without_a_queue(prompt_count, waited_s):
    admission, _ = create_admission_with_waiting_prompts(prompt_count, waited_s)
    admission.enter(create_request(1600))
    assert admission.running_count == prompt_count + 1


def test_late_event_loop_saturates_the_gateway_before_any_refusal():
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01, 0.04)
    assert not admission.is_saturated
    run_intervals(admission, 3, 0.01, 0.04)
    assert (admission.is_saturated, admission.limit) == (True, BURST_CONCURRENCY)
    run_intervals(admission, 3, 0.01)
    assert not admission.is_saturated
