"""Finds the positions at which noisy runs stop being a sample of honest error.

The tolerance assumes that an output depends almost linearly on rounding errors. An input can break that: if a state
or a head nearly cancels, its norm magnifies the error, and each machine gives that position other keys. A later query
can then attend to the member's keys and to those of no noisy run. So neither that position nor a later one can convict.
See journal/int16-kv-cache.md.
"""

import functools

import numpy as np

from shardex.model.arrays import Array
from shardex.model.execution.drift import Drift
from shardex.model.execution.layer import NormObserver

MAX_NORM_ERROR = 0.02  # Natural inputs of SmolLM2 reach a tenth of this. Crafted ones convicted only near 1.
SKETCH_SIZE = 8


class NormSketches:
    """Random projections of the results of all norms in a reference run, with which other runs are compared."""

    def __init__(self, seed: bytes, position_count: int) -> None:
        self.errors = np.zeros(position_count)  # The largest so far, relative to the length of a typical result.
        self._sketches: list[Array] = []
        drift = Drift(0, b"sketch" + seed)
        self._get_directions = functools.cache(lambda size: drift.draw_signs((size, SKETCH_SIZE)).astype(np.float32))

    def record_reference(self, rows: Array, gains: Array, _positions: slice) -> None:
        self._sketches.append(self._compute_sketch(rows, gains))

    def create_observer(self) -> NormObserver:
        """Return the observer for one more run of the same positions, which raises `errors`."""
        sketches = iter(self._sketches)

        def compare_rows(rows: Array, gains: Array, positions: slice) -> None:
            differences = self._compute_sketch(rows, gains) - next(sketches)
            errors = np.sqrt(np.vecdot(differences, differences) / SKETCH_SIZE).reshape(-1, rows.shape[-2]).max(0)
            self.errors[positions] = np.fmax(self.errors[positions], errors)

        return compare_rows

    def count_stable_positions(self) -> int:
        """Return how many positions precede the first whose error exceeds MAX_NORM_ERROR."""
        return int(np.append(self.errors > MAX_NORM_ERROR, True).argmax())

    def _compute_sketch(self, rows: Array, gains: Array) -> Array:
        sketch: Array = (rows @ self._get_directions(len(gains)) / np.linalg.norm(gains)).astype(np.float32)
        return sketch
