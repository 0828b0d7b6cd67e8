"""The conditions under which the benchmark calls a rate sustained."""

import pytest

from shardex.testing.load_monitor import MemoryReport, Sample, list_unsustained_reasons, summarize_memory

STARTED_AT_S = 1000


def create_samples(growth_mib_per_s=0.0):
    """Return 600 s of samples. Memory rises for the first 100 s, and throughout by `growth_mib_per_s`."""
    return [
        Sample(STARTED_AT_S + elapsed_s, 1.0, {"gateway": [50, min(elapsed_s, 100) + growth_mib_per_s * elapsed_s]})
        for elapsed_s in range(0, 600, 2)
    ]


def list_reasons(samples, duration_s=600, on_time_share=0.99):
    memory = summarize_memory(samples, STARTED_AT_S, duration_s)
    return list_unsustained_reasons(duration_s, on_time_share, samples, memory)


def test_run_whose_memory_levels_off_is_sustained():
    assert summarize_memory(create_samples(), STARTED_AT_S, 600) == {"gateway": MemoryReport(100, 150, 0.0)}
    assert list_reasons(create_samples()) == []


@pytest.mark.parametrize(
    ("changes", "expected_reason"),
    [
        ({"duration_s": 599}, "duration_s=599"),
        ({"on_time_share": 0.98}, "on_time_share=0.98"),
        ({"samples": [Sample(STARTED_AT_S, 31.0, {}), *create_samples()]}, "oldest_check_s=31.0"),
        ({"samples": [Sample(STARTED_AT_S, None, {}), *create_samples()]}, "1 of 301 samples"),
        ({"samples": create_samples(growth_mib_per_s=0.1)}, "role=gateway grew"),
        ({"samples": create_samples()[:100]}, "not measured"),
        ({"samples": []}, "not measured"),
    ],
)
def test_each_failed_or_unmeasured_condition_is_reported(changes, expected_reason):
    (reason,) = list_reasons(**{"samples": create_samples(), **changes})
    assert expected_reason in reason
