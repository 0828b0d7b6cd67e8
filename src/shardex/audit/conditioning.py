"""Finds the positions at which noisy runs stop being a sample of honest error.

The tolerance assumes that an output depends almost linearly on rounding errors. An input can break that in two ways.
If a state or a head nearly cancels, its norm magnifies the error, and each machine gives that position other keys. And
if errors move an attention score by about 1, the softmax is a threshold. A query can then attend to the member's keys
and to those of no noisy run. So neither such a position nor a later one can convict.
See journal/int16-kv-cache.md and journal/framing-searches.md.
"""

import functools

import numpy as np

from shardex.model.arrays import Array
from shardex.model.execution.drift import Drift
from shardex.model.execution.layer import RunObserver

MAX_NORM_ERROR = 0.02  # Natural inputs of SmolLM2 reach a tenth of this, and random tokens a third.
SCORE_ERROR_WEIGHT = 0.1  # So an attention score may move by 0.2. Natural inputs of SmolLM2 reach a tenth of that, too.
SKETCH_SIZE = 8
# A key is ignored if it stays this far below the query's best key, even at _SCORE_ERROR_FACTOR times its error.
_IGNORED_SCORE_GAP = 16
_SCORE_ERROR_FACTOR = 32
_QUERY_TILE_SIZE = 64


class ReferenceTrace(RunObserver):
    """A reference run's queries, keys and random projections of its norms, with which other runs are compared."""

    def __init__(self, seed: bytes, position_count: int) -> None:
        # The largest so far: of a norm, relative to the length of a typical result, or of a score, times its weight.
        self.errors = np.zeros(position_count)
        self.sketches: list[Array] = []
        self.queries: list[Array] = []
        self.keys: list[Array] = []  # By layer.
        drift = Drift(0, b"sketch" + seed)
        self._get_directions = functools.cache(lambda size: drift.draw_signs((size, SKETCH_SIZE)).astype(np.float32))

    def observe_norm(self, rows: Array, gains: Array, positions: slice) -> None:
        self.sketches.append(self.compute_sketch(rows, gains))

    def observe_attention(self, queries: Array, keys: Array, window_length: int, sinks: Array | None) -> None:
        self.queries.append(queries.astype(np.float32))
        if keys.shape[-1] == len(self.errors):  # The layer's last tile.
            self.keys.append(keys.astype(np.float32))

    def create_observer(self) -> RunObserver:
        """Return the observer for one more run of the same positions, which raises `errors`."""
        return _Comparison(self)

    def count_stable_positions(self) -> int:
        """Return how many positions precede the first whose error exceeds MAX_NORM_ERROR."""
        return int(np.append(self.errors > MAX_NORM_ERROR, True).argmax())

    def compute_sketch(self, rows: Array, gains: Array) -> Array:
        sketch: Array = (rows @ self._get_directions(len(gains)) / np.linalg.norm(gains)).astype(np.float32)
        return sketch

    def raise_errors(self, positions: slice, errors: Array) -> None:
        """The last axis of `errors` is `positions`."""
        self.errors[positions] = np.fmax(self.errors[positions], errors.reshape(-1, errors.shape[-1]).max(0))


class _Comparison(RunObserver):
    def __init__(self, trace: ReferenceTrace) -> None:
        self._trace, self._sketches, self._queries = trace, iter(trace.sketches), iter(trace.queries)
        self._layer_index = 0

    def observe_norm(self, rows: Array, gains: Array, positions: slice) -> None:
        differences = self._trace.compute_sketch(rows, gains) - next(self._sketches)
        self._trace.raise_errors(positions, np.sqrt(np.vecdot(differences, differences) / SKETCH_SIZE))

    def observe_attention(self, queries: Array, keys: Array, window_length: int, sinks: Array | None) -> None:
        reference_queries, reference_keys = next(self._queries), self._trace.keys[self._layer_index]
        first_position = keys.shape[-1] - queries.shape[2]
        for start in range(0, queries.shape[2], _QUERY_TILE_SIZE):
            tile = np.s_[:, :, start : start + _QUERY_TILE_SIZE]
            stop = min(first_position + start + _QUERY_TILE_SIZE, keys.shape[-1])
            visible = np.s_[..., max(first_position + start + 1 - window_length, 0) if window_length else 0 : stop]
            scores, reference = queries[tile] @ keys[visible], reference_queries[tile] @ reference_keys[visible]
            errors = _measure_score_errors(scores, reference, window_length, sinks)
            self._trace.raise_errors(slice(first_position + start, stop), SCORE_ERROR_WEIGHT * errors)
        self._layer_index += keys.shape[-1] == len(self._trace.errors)


def _measure_score_errors(scores: Array, reference: Array, window_length: int, sinks: Array | None) -> Array:
    """Return, per query, how far the score of any key that matters moved against that of the best key.

    The queries belong to the last positions of the keys. Both arrays are overwritten. A sink counts as a key
    without error, so a shift of all other scores is an error too.
    """
    query_count, key_count = scores.shape[-2:]
    scores -= reference
    reference[..., -query_count:] += np.triu(np.full((query_count, query_count), -np.inf, np.float32), 1)
    if 0 < window_length < key_count:
        reference[..., np.tri(query_count, key_count, key_count - query_count - window_length, bool)] = -np.inf
    if sinks is not None:
        column = np.broadcast_to(sinks, (*scores.shape[:-1], 1))
        scores, reference = np.append(scores, np.zeros_like(column), -1), np.append(reference, column, -1)
    best_indices = reference.argmax(-1, keepdims=True)
    scores -= np.take_along_axis(scores, best_indices, -1)
    errors = np.abs(scores, scores)
    limits = np.take_along_axis(reference, best_indices, -1) - _IGNORED_SCORE_GAP
    reference += _SCORE_ERROR_FACTOR * errors
    errors *= reference > limits
    largest: Array = errors.max(-1)
    return largest
