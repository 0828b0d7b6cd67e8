"""Rotary position embeddings, as a cosine and a sine per position and frequency."""

import functools
import math

import numpy as np
from msgspec.structs import replace

from shardex.manifest.schema import Architecture, RopeScaling, SlidingWindow
from shardex.model.arrays import Array, FloatDtype

_MIN_TABLE_LENGTH = 256


def compute_frequencies(architecture: Architecture) -> Array:
    """Return the `rotary_size / 2` angular frequencies, in radians per position."""
    size, divisors = architecture.rotary_size, np.array(architecture.rope_divisors or 1.0)
    frequencies: Array = architecture.rope_theta ** (-np.arange(0, size, 2) / size) / divisors
    scaling = architecture.rope_scaling
    if scaling is None:
        return frequencies
    if scaling.kind == "llama3":
        unscaled_weights = _compute_llama3_weights(frequencies, scaling)
    elif scaling.kind in ("yarn", "untruncated_yarn"):
        unscaled_weights = _compute_yarn_weights(architecture, scaling)
    else:
        unscaled_weights = np.zeros_like(frequencies)
    scaled: Array = frequencies * (unscaled_weights + (1 - unscaled_weights) / scaling.factor)
    return scaled


def _compute_llama3_weights(frequencies: Array, scaling: RopeScaling) -> Array:
    turn_counts = frequencies * scaling.original_context_length / (2 * math.pi)
    weights: Array = np.interp(turn_counts, [scaling.low_frequency_factor, scaling.high_frequency_factor], [0, 1])
    return weights


def _compute_yarn_weights(architecture: Architecture, scaling: RopeScaling) -> Array:
    def find_index(turn_count: float) -> float:
        wavelength = scaling.original_context_length / (2 * math.pi * turn_count)
        return architecture.rotary_size * math.log(wavelength) / (2 * math.log(architecture.rope_theta))

    low_index, high_index = find_index(scaling.beta_fast), find_index(scaling.beta_slow)
    if scaling.kind == "yarn":
        low_index, high_index = math.floor(low_index), math.ceil(high_index)
    low_index, high_index = max(low_index, 0), min(high_index, architecture.rotary_size - 1)
    ramp = (np.arange(architecture.rotary_size // 2) - low_index) / (high_index - low_index or 0.001)
    weights: Array = 1 - np.clip(ramp, 0, 1)
    return weights


class RotationTable:
    """Rotations by position. It grows on demand, because a whole context can take tens of MiB."""

    def __init__(self, architecture: Architecture, dtype: FloatDtype) -> None:
        self._frequencies = compute_frequencies(architecture)
        self._amplitude = architecture.rope_scaling.attention_factor if architecture.rope_scaling else 1.0
        self._rotations: Array = np.empty(0, dtype)

    def get_rotations(self, stop_position: int) -> Array:
        """Return an array of shape (position, 2, frequency) that covers the positions below `stop_position`."""
        rotations = self._rotations
        if stop_position > len(rotations):
            # Angles are float64: in float32 their error grows with the position and differs among machines.
            positions = np.arange(max(_MIN_TABLE_LENGTH, 1 << (stop_position - 1).bit_length()))
            angles = positions[:, None, None] * self._frequencies
            factors = self._amplitude * np.concatenate([np.cos(angles), np.sin(angles)], 1)
            rotations = self._rotations = factors.astype(rotations.dtype)
        return rotations


_get_cached_table = functools.lru_cache(maxsize=64)(RotationTable)


def get_rotation_table(architecture: Architecture, dtype: FloatDtype, window: SlidingWindow | None) -> RotationTable:
    """Return the table of the layers that have `window`."""
    if window and window.rope_theta:
        architecture = replace(architecture, rope_theta=window.rope_theta, rope_scaling=None)
    return _get_cached_table(architecture, dtype)
