"""The bound that spares honest screens their scores must never change a decision."""

from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from shardex.audit import score
from shardex.audit.score import are_scores_within, compute_token_scores

TOLERANCE = 1e-4


def assert_same_decision(claimed, reference, inputs):
    expected = compute_token_scores(claimed, reference, inputs).max(initial=0) <= TOLERANCE
    with np.errstate(all="ignore"):
        assert are_scores_within(claimed, reference, inputs, TOLERANCE) == expected
    return expected


@settings(derandomize=True, max_examples=500, deadline=None)
@given(arrays(np.float32, (3, 2, 5), elements=st.floats(width=32)), st.booleans())
def test_arbitrary_values(values, is_copied):
    claimed, reference, inputs = values
    assert_same_decision(reference if is_copied else claimed, reference, inputs)


@pytest.mark.parametrize("magnitude", [1e-38, 1e-28, 1e-20, 1e-12, 1, 1e18, 1e36, 3e38])
@pytest.mark.parametrize("small_channel_count", [0, 63, 64, 65, 127])
@np.errstate(all="ignore")
def test_errors_around_the_tolerance(magnitude, small_channel_count):
    reference = np.full((3, 128), magnitude, np.float32)
    reference[1, :small_channel_count] *= np.float32(1e-6)
    decisions = set()
    for relative_error in np.geomspace(1e-14, 1, 200):
        claimed = reference.copy()
        claimed[1, 0] -= np.float32(relative_error * magnitude)
        decisions.add(assert_same_decision(claimed, reference, np.zeros_like(reference)))
    assert decisions == {True, False} or magnitude in (1e-38, 3e38)


def test_honest_drift_needs_no_scores(monkeypatch):
    monkeypatch.setattr(score, "compute_token_scores", mock.Mock(side_effect=AssertionError))
    inputs, updates, errors = np.random.default_rng(0).standard_normal((3, 50, 128), np.float32)
    assert are_scores_within(inputs + updates + 3e-6 * errors, inputs + updates, inputs, TOLERANCE)
    assert are_scores_within(inputs[:0], inputs[:0], inputs[:0], TOLERANCE)
