import pytest

from shardex.errors import OverloadedError
from shardex.gateway.admission import BURST_CONCURRENCY, INTERVAL_S, MIN_CONCURRENCY, AdmissionControl


def run_intervals(admission, count, latency_s, loop_delay_s=0.0):
    for _ in range(count):
        admission.record_step("model", 1, latency_s)
        admission.update_limit(INTERVAL_S + loop_delay_s)


@pytest.mark.parametrize(("latency_s", "loop_delay_s"), [(0.5, 0.0), (0.01, 0.2)], ids=["chains", "gateway"])
def test_lasting_congestion_lowers_the_limit_until_it_ends(latency_s, loop_delay_s):
    admission = AdmissionControl()
    run_intervals(admission, 1, 0.01)
    for _ in range(MIN_CONCURRENCY):
        admission.enter()
    run_intervals(admission, 30, latency_s, loop_delay_s)
    with pytest.raises(OverloadedError):
        admission.enter()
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
