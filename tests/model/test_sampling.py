"""The distribution of sampled tokens, and the margins of the token check."""

from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.model.job import Sampling
from shardex.model.sampling import is_token_plausible, sample_exact_token, sample_token

PROBABILITIES = np.array([0.05, 0.4, 0.15, 0.3, 0.1])
LOGITS = np.log(PROBABILITIES).astype(np.float32)


@pytest.mark.parametrize(
    ("temperature", "top_p", "weights"),
    [
        (1.0, 1.0, PROBABILITIES),
        (0.5, 1.0, PROBABILITIES**2),
        (1.0, 0.8, PROBABILITIES * [0, 1, 1, 1, 0]),
        (0.5, 0.8, PROBABILITIES**2 * [0, 1, 0, 1, 0]),
        (1.0, 1e-9, [0, 1, 0, 0, 0]),
        (5e-324, 0.5, [0, 1, 0, 0, 0]),
        (0.0, 1.0, [0, 1, 0, 0, 0]),
    ],
)
def test_distribution(temperature, top_p, weights):
    draws = [sample_token(LOGITS, Sampling(temperature, top_p, seed), at) for seed in range(80) for at in range(80)]
    frequencies = np.bincount(draws, minlength=5) / len(draws)
    np.testing.assert_allclose(frequencies, weights / np.sum(weights), atol=0.02)
    np.testing.assert_array_equal(frequencies == 0, np.equal(weights, 0))


def test_tokens_of_a_seed_are_part_of_the_protocol():
    logits = np.zeros(1000, np.float32)
    assert [sample_token(logits, Sampling(1.0, 1.0, 2**64 - 1), position) for position in range(4)] == [
        816,
        787,
        165,
        82,
    ]


@settings(derandomize=True, max_examples=1500, deadline=None)
@given(
    levels=st.lists(st.tuples(st.sampled_from([0, 1, 2, 3, 500, 1000]), st.floats(-1, 1)), min_size=2, max_size=8),
    temperature=st.sampled_from([0, 1e-9, 1e-4, 1e-2, 1, 100]),
    top_p=st.sampled_from([1e-9, 0.25, 1 / 3, 0.5, 0.75, 1 - 1e-12, 1]),
    seed=st.integers(0, 1000),
)
def test_token_from_logits_within_the_margin_is_plausible(levels, temperature, top_p, seed):
    """The logits are tied or nearly tied, and top_p falls on the boundaries of the nucleus."""
    margin = 1e-3
    logits, errors = np.array(levels).T * margin
    sampling = Sampling(temperature, top_p, seed)
    assert is_token_plausible(sample_token(logits + 0.999 * errors, sampling, 0), logits, sampling, 0, margin)


@pytest.mark.parametrize("sampling", [Sampling(), Sampling(1.0, 1.0, 1), Sampling(0.7, 0.6, 2), Sampling(2.0, 0.95, 3)])
def test_other_tokens_are_plausible_only_at_rare_ties(sampling):
    logits = np.random.default_rng(0).standard_normal((100, 40), np.float32)
    plausible_count = sum(
        is_token_plausible(token_id, row, sampling, position, 1e-4)
        for position, row in enumerate(logits)
        for token_id in range(-1, 41)
    )
    assert 100 <= plausible_count <= 101


@pytest.mark.parametrize("seed", range(48))
def test_cut_offs_depend_only_on_the_exact_logits(seed):
    generator = np.random.default_rng(seed)
    logits = generator.normal(size=60).round(1)  # With exact ties.
    top_k, min_p = int(generator.choice([0, 1, 5, 59, 60, 99])), [None, 0.05, 0.5, 1.0][seed % 4]
    sampling = Sampling(generator.uniform(0.3, 2), generator.choice([0.6, 1]), seed, top_k, min_p)
    kept_ids = np.argsort(-logits, kind="stable")[: top_k or None]
    kept_ids = kept_ids[np.exp((logits[kept_ids] - logits.max()) / sampling.temperature) >= (min_p or 0)]
    masked = np.where(np.isin(np.arange(60), kept_ids), logits, -np.inf)
    expected = sample_token(masked, Sampling(sampling.temperature, sampling.top_p, seed), 0)
    estimates = logits + generator.uniform(-0.2, 0.2, 60)
    assert sample_exact_token(estimates, 0.2, logits.__getitem__, sampling, 0) == expected
    assert sample_token(logits, sampling, 0) == expected


@pytest.mark.parametrize("top_p", [1, 0.95, 0.5, 1e-9])
@pytest.mark.parametrize("temperature", [0.01, 0.7, 100])
def test_token_from_estimates_equals_that_of_the_exact_logits(temperature, top_p):
    generator, exact_count = np.random.default_rng(0), 0
    for position in range(1000):
        logits = generator.standard_normal(300) * temperature * generator.choice([0.01, 1, 5, 50])
        margin = temperature * 10 ** generator.uniform(-4, -1)
        estimates = (logits + 0.7 * margin * generator.choice([-1, 1], len(logits))).astype(np.float32)
        sampling, compute_logits = Sampling(temperature, top_p, 1), mock.Mock(side_effect=logits.take)
        token_id = sample_exact_token(estimates, margin, compute_logits, sampling, position)
        assert token_id == sample_token(logits, sampling, position)
        exact_count += compute_logits.called
    assert 0 < exact_count < 500
