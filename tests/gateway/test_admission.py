import pytest

from shardex.errors import OverloadedError
from shardex.gateway.admission import BURST_CONCURRENCY, INTERVAL_S, LIGHT_LOAD_REQUEST_COUNT, AdmissionControl


def run_intervals(admission, count, latency_s, loop_delay_s=0.0):
    for _ in range(count):
        admission.record_step("model", 1, latency_s)
        admission.update_limit(INTERVAL_S + loop_delay_s)


@pytest.mark.parametrize(("latency_s", "loop_delay_s"), [(0.5, 0.0), (0.01, 0.2)], ids=["chains", "gateway"])
def test_lasting_congestion_lowers_the_limit_until_it_ends(latency_s, loop_delay_s):
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    for _ in range(LIGHT_LOAD_REQUEST_COUNT):
        admission.enter(24)
    run_intervals(admission, 30, latency_s, loop_delay_s)
    with pytest.raises(OverloadedError):
        admission.enter(24)
    run_intervals(admission, 30, 0.01)
    assert admission.limit == BURST_CONCURRENCY


def test_burst_lowers_no_limit():
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    admission.running_count = LIGHT_LOAD_REQUEST_COUNT
    run_intervals(admission, 3, 0.5)
    assert admission.limit == BURST_CONCURRENCY


def test_model_that_is_always_slow_is_not_congested():
    admission = AdmissionControl()
    admission.running_count = BURST_CONCURRENCY
    run_intervals(admission, 30, 2.0)
    assert admission.limit == 2 * BURST_CONCURRENCY


@pytest.mark.parametrize(
    ("prompt_token_count", "waited_s", "delayed_count", "is_refused"),
    [(2000, 3.0, 3, True), (2000, 1.0, 3, False), (4000, 9.0, 1, False), (20, 3.0, 3, False)],
    ids=["queueing", "computing", "one_stalled_request", "short_prompts"],
)
def test_queueing_prompts_are_congestion_although_decode_steps_are_fast(
    prompt_token_count, waited_s, delayed_count, is_refused
):
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    for _ in range(10):
        admission.enter(2000)
    admission.record_waiting_prompts([("model", prompt_token_count, waited_s)] * delayed_count)
    run_intervals(admission, 5, 0.01)
    assert (admission.limit <= admission.running_count) == is_refused


def test_congestion_with_a_light_load_lowers_no_limit():
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    for _ in range(LIGHT_LOAD_REQUEST_COUNT - 1):
        admission.enter(24)
    run_intervals(admission, 30, 0.5)
    assert admission.limit == BURST_CONCURRENCY
