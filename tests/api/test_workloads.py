from collections import Counter

import numpy as np
import pytest

from shardex.errors import InvalidInputError
from shardex.testing.workloads import WORKLOADS, Arrival, create_prompt, create_warm_up, generate_arrivals, read_trace

LINE = '{"arrival_s": 1.5, "model_index": 1, "prompt_tokens": 3, "output_tokens": 2, "seed": 7}'


@pytest.mark.parametrize("name", WORKLOADS)
def test_lengths_have_stated_means_and_heavy_tails(name):
    arrivals = generate_arrivals(name, 1000, 30, 4, 8192, seed=1)
    lengths = np.array([(arrival.prompt_tokens, arrival.output_tokens) for arrival in arrivals])
    assert len(arrivals) == 30_000
    assert lengths.mean(axis=0) == pytest.approx(WORKLOADS[name], rel=0.02)
    assert (np.percentile(lengths, 99, axis=0) > 3 * lengths.mean(axis=0)).all()
    assert lengths.min() >= 1
    assert lengths.sum(axis=1).max() <= 8192


def test_arrivals_are_bursty_and_popularity_shifts():
    arrivals = generate_arrivals("short", 1000, 60, 40, 8192, seed=2)
    counts, _ = np.histogram([arrival.arrival_s for arrival in arrivals], 60, (0, 60))
    assert counts.var() > 10 * counts.mean()  # A Poisson process has equal variance and mean.
    popularity = [
        Counter(arrival.model_index for arrival in arrivals if arrival.arrival_s // 30 == period) for period in (0, 1)
    ]
    (first_index, first_count), (_, second_count) = popularity[0].most_common(2)
    assert first_count / second_count == pytest.approx(2, rel=0.1)
    assert popularity[1].most_common(1)[0][0] != first_index


def test_seed_determines_schedule_and_prompts_are_fresh():
    arrivals = generate_arrivals("medium", 10, 40, 1, 8192, seed=3)
    assert arrivals == generate_arrivals("medium", 10, 40, 1, 8192, seed=3)
    assert len({tuple(create_prompt(arrival, 1024)) for arrival in arrivals}) == len(arrivals)


def test_trace_is_sorted_and_accepts_windows_text_and_whole_floats(tmp_path):
    path = tmp_path / "trace.jsonl"
    path.write_bytes(f"\ufeff{LINE}\r\n\r\n{LINE.replace('1.5', '0').replace('3', '3.0')}".encode())
    assert read_trace(path, 2) == [Arrival(0, 1, 3, 2, 7), Arrival(1.5, 1, 3, 2, 7)]


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("1.5", "-1", "arrival_s"),
        ('x": 1', 'x": 2', "model_index=2"),
        ("1.5", '"nan"', "arrival_s"),
        ("3", "0", "prompt_tokens"),
        ("3", "3.5", "prompt_tokens"),
        ("output_tokens", "output", "output_tokens"),
        ("7", str(1 << 64), "seed"),
        ("}", "", "truncated"),
    ],
)
def test_bad_trace_line_is_named(tmp_path, old, new, expected_message):
    path = tmp_path / "trace.jsonl"
    path.write_text(f"{LINE}\n{LINE.replace(old, new)}")
    with pytest.raises(InvalidInputError, match=f"line 2: .*{expected_message}"):
        read_trace(path, 2)


@pytest.mark.parametrize("duration_s", [10, 300])
def test_warm_up_leaves_the_streams_of_a_long_run_open(duration_s):
    interval_s, rate_per_s = 0.13, 200
    warm_up = create_warm_up(generate_arrivals("full", rate_per_s, duration_s, 1, 8192, 4), duration_s, [interval_s], 5)
    long_run = generate_arrivals("full", rate_per_s, 600, 1, 8192, seed=6)

    def list_positions(arrivals, time_s):
        generated_counts = [(time_s - each.arrival_s) / interval_s for each in arrivals]
        pairs = zip(arrivals, generated_counts, strict=True)
        return [each.prompt_tokens + count for each, count in pairs if 0 < count < each.output_tokens]

    positions, expected_positions = list_positions(warm_up, 0), list_positions(long_run, 600)
    assert len(positions) == len(warm_up) == pytest.approx(len(expected_positions), rel=0.1)
    assert np.mean(positions) == pytest.approx(np.mean(expected_positions), rel=0.05)
    assert -40 <= warm_up[0].arrival_s <= warm_up[-1].arrival_s < 0
    assert len({each.seed for each in warm_up}) == len(warm_up)
