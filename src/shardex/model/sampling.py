"""Seeded Gumbel-max sampling, and the check of a sampled token.

Unlike sampling from the cumulative distribution, Gumbel-max changes its token under rounding drift only at a
near tie, so a token can be checked on another machine.
"""

import math
import struct
from collections.abc import Callable

import numpy as np
from blake3 import blake3

from shardex.model.arrays import FLOAT32_ROUNDOFF, Array
from shardex.model.job import Sampling

MAX_TEMPERATURE = 100.0
_MAX_MARGIN = 1e30  # Above this, a float32 estimate may have overflowed.
_SEED_FORMAT = struct.Struct("<QQ")
_REFINED_TOKEN_COUNTS = (8, 128, 2048)
_WEIGHT_ROUNDING_ERROR = 1e-4  # Relative, of a float32 weight or a pairwise sum of them.
_MIN_FLOAT32_TEMPERATURE = 1e-6
_MIN_EXPONENT = -50.0  # Such a weight can never win, and its quotients are not subnormal.
_MASS_ROUNDING_ERROR = 1e-9  # Of a float64 sum of probabilities.


def is_valid_sampling(sampling: Sampling) -> bool:
    return (
        0 <= sampling.temperature <= MAX_TEMPERATURE
        and 0 < sampling.top_p <= 1
        and 0 <= sampling.seed < 1 << 64
        and sampling.top_k >= 0
        and (sampling.min_p is None or 0 < sampling.min_p <= 1)
    )


def sample_token(logits: Array, sampling: Sampling, position: int) -> int:
    """Return the token that follows `position`.

    It has the largest key among the tokens of the nucleus: those whose more probable tokens total less than top_p.
    A key is a logit plus noise, and ties go to the lower ID. `top_k` and `min_p` are applied before `top_p`.
    """
    if not sampling.temperature:
        return int(logits.argmax())
    keys = logits + draw_noise(len(logits), sampling, position)
    if sampling.top_k or sampling.min_p:
        token_ids = _find_candidates(logits.astype(np.float64), 0, lambda ids: logits[ids].astype(np.float64), sampling)
        return int(token_ids[_select_token(logits[token_ids], keys[token_ids], sampling)])
    return _select_token(logits, keys, sampling)


def sample_exact_token(
    estimates: Array, margin: float, compute_logits: Callable[[Array], Array], sampling: Sampling, position: int
) -> int:
    """Return `sample_token` of the logits that `compute_logits(token_ids)` gives, and compute few of them.

    Each of `estimates` is within `margin` of its logit.
    """
    if not margin < _MAX_MARGIN:
        return sample_token(compute_logits(np.arange(len(estimates))), sampling, position)
    if not sampling.temperature:
        return _select_exact_token(estimates, margin, compute_logits, None, sampling)
    integers = _draw_integers(len(estimates), sampling, position)
    if sampling.top_k or sampling.min_p:
        token_ids = _find_candidates(estimates.astype(np.float64), margin, compute_logits, sampling)
        noise = _compute_noise(integers[token_ids], sampling)
        index = _select_exact_token(
            estimates[token_ids], margin, lambda indices: compute_logits(token_ids[indices]), noise, sampling
        )
        return int(token_ids[index])
    token_id = _select_clear_token(estimates, margin, integers, sampling)
    if token_id is None:
        return _select_exact_token(estimates, margin, compute_logits, _compute_noise(integers, sampling), sampling)
    return token_id


def _select_clear_token(estimates: Array, margin: float, integers: Array, sampling: Sampling) -> int | None:
    """Return the token, or None near a tie or the edge of the nucleus. Only a few tokens need their noise.

    Keys are ordered as `weight / -log(u)` is, for a token's uniform number `u`, and that is at most `weight / (1 - u)`.
    """
    temperature = sampling.temperature
    if temperature < max(2 * margin, _MIN_FLOAT32_TEMPERATURE):
        return None
    weights = estimates - estimates.max()
    weights /= temperature
    np.exp(np.maximum(weights, _MIN_EXPONENT, out=weights), out=weights)
    bounds = (~integers).astype(weights.dtype)
    bounds += 0.5
    np.divide(weights, bounds, out=bounds)
    error_factor = math.exp(2 * margin / temperature) * (1 + _WEIGHT_ROUNDING_ERROR)  # Of a ratio of weights.
    nucleus_mass = sampling.top_p * float(weights.sum()) if sampling.top_p < 1 else math.inf
    while True:
        leader = bounds.argmax()
        ratio = weights.item(leader) / -math.log((integers.item(leader) + 0.5) * 2.0**-32)
        (token_ids,) = (bounds >= ratio * 2.0**-32 / error_factor).nonzero()
        keys = estimates[token_ids] + _compute_noise(integers[token_ids], sampling)
        if np.count_nonzero(keys >= keys.max() - 2 * margin) != 1:
            return None
        token_id = int(token_ids[keys.argmax()])
        if sampling.top_p == 1:
            return token_id
        logit = estimates.item(token_id)
        gap = 2 * margin + 8 * FLOAT32_ROUNDOFF * abs(logit)
        may_precede = estimates >= logit - gap
        may_precede[token_id] = False
        if float((weights * may_precede).sum()) * error_factor < nucleus_mass:
            return token_id
        if not float((weights * (estimates > logit + gap)).sum()) > nucleus_mass * error_factor:
            return None
        bounds *= estimates > logit  # This token is outside the nucleus, and so is every less probable one.


def _find_candidates(
    estimates: Array, margin: float, compute_logits: Callable[[Array], Array], sampling: Sampling
) -> Array:
    """Return the sorted IDs that `top_k` and `min_p` keep. Only logits near a cut-off are computed."""
    is_kept = np.ones(len(estimates), bool)
    if np.isnan(estimates).any():
        return np.flatnonzero(is_kept)
    if 0 < sampling.top_k < len(estimates):
        cutoff = np.partition(estimates, -sampling.top_k)[-sampling.top_k]
        is_kept = estimates > cutoff + 2 * margin
        near_ids = np.flatnonzero((estimates >= cutoff - 2 * margin) & ~is_kept)
        order = np.argsort(-compute_logits(near_ids), kind="stable")
        is_kept[near_ids[order[: sampling.top_k - np.count_nonzero(is_kept)]]] = True
    if sampling.min_p:
        max_logit = compute_logits(np.flatnonzero(estimates >= estimates.max() - 2 * margin)).max()
        cutoff = max_logit + sampling.temperature * math.log(sampling.min_p)
        is_kept &= estimates >= cutoff - margin
        if len(near_ids := np.flatnonzero(is_kept & (estimates < cutoff + margin))):
            is_kept[near_ids] = compute_logits(near_ids) >= cutoff
    return np.flatnonzero(is_kept)


def _select_exact_token(
    estimates: Array, margin: float, compute_logits: Callable[[Array], Array], noise: Array | None, sampling: Sampling
) -> int:
    if noise is None or sampling.top_p == 1:
        keys = estimates if noise is None else estimates + noise
        (token_ids,) = (keys >= keys.item(keys.argmax()) - 2 * margin).nonzero()
        if len(token_ids) == 1:
            return int(token_ids[0])
        return int(token_ids[(compute_logits(token_ids) + (0 if noise is None else noise[token_ids])).argmax()])
    logits, margins = estimates.astype(np.float64), np.full(len(estimates), margin)
    for count in (*_REFINED_TOKEN_COUNTS, len(logits)):
        keys = logits + noise
        token_id = _select_token(logits, keys, sampling)
        if _is_selection_certain(token_id, logits - margins, logits + margins, noise, sampling):
            return token_id
        start = max(len(logits) - count, 0)
        token_ids = np.union1d(logits.argpartition(start)[start:], keys.argpartition(start)[start:])
        logits[token_ids], margins[token_ids] = compute_logits(token_ids), 0
    return _select_token(logits, logits + noise, sampling)


def _is_selection_certain(token_id: int, lower: Array, upper: Array, noise: Array, sampling: Sampling) -> bool:
    """Return True only if all logits between `lower` and `upper` select `token_id`."""
    min_weights, max_weights = (np.exp((bounds - upper.max()) / sampling.temperature) for bounds in (lower, upper))
    may_precede = upper > lower[token_id]
    may_precede[token_id] = False
    max_mass = max_weights @ may_precede
    if not max_mass < (sampling.top_p - _MASS_ROUNDING_ERROR * sampling.top_p) * (
        max_mass + min_weights @ ~may_precede
    ):
        return False
    is_rival = upper + noise >= lower[token_id] + noise[token_id]
    is_rival[token_id] = False
    if not is_rival.any():
        return True
    # Every token that may have a larger key must be outside the nucleus. The most probable one decides.
    must_precede = lower > upper[is_rival].max()
    min_mass = min_weights @ must_precede
    return bool(min_mass > (sampling.top_p + _MASS_ROUNDING_ERROR) * (min_mass + max_weights @ ~must_precede))


def _select_token(logits: Array, keys: Array, sampling: Sampling) -> int:
    token_id = int(keys.argmax())
    if sampling.top_p < 1:
        # Rejection needs a few passes on average, which is cheaper than sorting the vocabulary.
        probabilities = _compute_probabilities(logits, sampling.temperature)
        while probabilities @ (is_more_probable := logits > logits[token_id]) >= sampling.top_p:
            token_id = int(np.where(is_more_probable, keys, -np.inf).argmax())
    return token_id


def is_token_plausible(token_id: int, logits: Array, sampling: Sampling, position: int, margin: float) -> bool:
    """Return False only if no logits within `margin` of `logits` make `sample_token` return `token_id`.

    With `top_k` or `min_p`, which version 1 receipts do not have, the margin is not applied to those cut-offs.
    """
    if not 0 <= token_id < len(logits):
        return False
    if token_id == sample_token(logits, sampling, position):
        return True
    logits = logits.astype(np.float64)
    gap = 2 * margin
    if not sampling.temperature:
        return bool(logits[token_id] >= logits.max() - gap)
    keys = logits + draw_noise(len(logits), sampling, position)
    rival_ids = np.flatnonzero(keys > keys[token_id] + gap)
    if sampling.top_p == 1:
        return not len(rival_ids)
    probabilities = _compute_probabilities(logits, sampling.temperature)
    # The margin changes a sum of probabilities by at most this factor.
    mass_factor = math.exp(min(gap / sampling.temperature, 700))
    min_mass = float(probabilities @ (logits > logits[token_id] + gap)) / mass_factor - _MASS_ROUNDING_ERROR
    if min_mass >= sampling.top_p:
        return False
    if not len(rival_ids):
        return True
    # Every token with a larger key must be able to fall outside the nucleus. The most probable one decides.
    rival_id = rival_ids[logits[rival_ids].argmax()]
    if logits[rival_id] > logits[token_id] + gap:
        return False
    may_precede = logits >= logits[rival_id] - gap
    may_precede[rival_id] = False
    # A probability that underflowed to 0 may be positive within the margin.
    max_mass = float((probabilities + np.finfo(np.float64).tiny) @ may_precede) * mass_factor
    return max_mass + _MASS_ROUNDING_ERROR >= sampling.top_p


def draw_noise(token_count: int, sampling: Sampling, position: int) -> Array:
    """Return `temperature * Gumbel noise`, in float64. The noise does not depend on NumPy's version."""
    return _compute_noise(_draw_integers(token_count, sampling, position), sampling)


def _draw_integers(token_count: int, sampling: Sampling, position: int) -> Array:
    stream = blake3(_SEED_FORMAT.pack(sampling.seed, position), derive_key_context="shardex sampling 1")
    return np.frombuffer(stream.digest(4 * token_count), "<u4")


def _compute_noise(integers: Array, sampling: Sampling) -> Array:
    uniform = (integers + 0.5) * 2.0**-32
    noise: Array = -sampling.temperature * np.log(-np.log(uniform))
    return noise


@np.errstate(over="ignore")
def _compute_probabilities(logits: Array, temperature: float) -> Array:
    weights: Array = np.exp(np.subtract(logits, logits.max(), dtype=np.float64) / temperature)
    weights /= weights.sum()
    return weights
