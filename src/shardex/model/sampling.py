"""Seeded Gumbel-max sampling, and the check of a sampled token.

Unlike sampling from the cumulative distribution, Gumbel-max changes its token under rounding drift only at a
near tie, so a token can be checked on another machine.
"""

import math
import struct

import numpy as np
from blake3 import blake3

from shardex.model.arrays import Array
from shardex.model.job import Sampling

MAX_TEMPERATURE = 100.0
_SEED_FORMAT = struct.Struct("<QQ")
_MASS_ROUNDING_ERROR = 1e-9  # Of a float64 sum of probabilities.


def is_valid_sampling(sampling: Sampling) -> bool:
    return 0 <= sampling.temperature <= MAX_TEMPERATURE and 0 < sampling.top_p <= 1 and 0 <= sampling.seed < 1 << 64


def sample_token(logits: Array, sampling: Sampling, position: int) -> int:
    """Return the token that follows `position`.

    It has the largest key among the tokens of the nucleus: those whose more probable tokens total less than top_p.
    """
    if not sampling.temperature:
        return int(logits.argmax())
    keys = _compute_keys(logits, sampling, position)
    token_id = int(keys.argmax())
    if sampling.top_p < 1:
        # Rejection needs a few passes on average, which is cheaper than sorting the vocabulary.
        probabilities = _compute_probabilities(logits, sampling.temperature)
        while probabilities @ (is_more_probable := logits > logits[token_id]) >= sampling.top_p:
            token_id = int(np.where(is_more_probable, keys, -np.inf).argmax())
    return token_id


def is_token_plausible(token_id: int, logits: Array, sampling: Sampling, position: int, margin: float) -> bool:
    """Return False only if no logits within `margin` of `logits` make `sample_token` return `token_id`."""
    if not 0 <= token_id < len(logits):
        return False
    if token_id == sample_token(logits, sampling, position):
        return True
    logits = logits.astype(np.float64)
    gap = 2 * margin
    if not sampling.temperature:
        return bool(logits[token_id] >= logits.max() - gap)
    keys = _compute_keys(logits, sampling, position)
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


def _compute_keys(logits: Array, sampling: Sampling, position: int) -> Array:
    """Return `logits + temperature * Gumbel noise`, in float64. The noise does not depend on NumPy's version."""
    stream = blake3(_SEED_FORMAT.pack(sampling.seed, position), derive_key_context="shardex sampling 1")
    uniform = (np.frombuffer(stream.digest(4 * len(logits)), "<u4") + 0.5) * 2.0**-32
    keys: Array = logits - sampling.temperature * np.log(-np.log(uniform))
    return keys


@np.errstate(over="ignore")
def _compute_probabilities(logits: Array, temperature: float) -> Array:
    weights: Array = np.exp(np.subtract(logits, logits.max(), dtype=np.float64) / temperature)
    weights /= weights.sum()
    return weights
