"""The final norm and output head of the last block."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import FLOAT32_ROUNDOFF, Array, Matmul
from shardex.model.job import TOKEN_SIZE_BYTES, JobInput, Sampling
from shardex.model.layer import normalize_rows
from shardex.model.sampling import is_token_plausible, sample_token
from shardex.model.weights import WeightLoader

_MAX_BATCH_ROW_COUNT = 64  # Bounds the memory of the logits.
_MARGIN_FACTOR = 8


class Head:
    def __init__(self, architecture: Architecture, loader: WeightLoader, matmul: Matmul) -> None:
        self._hidden_size = architecture.hidden_size
        self._epsilon = architecture.rms_norm_epsilon * architecture.hidden_size
        self._vocabulary_size = architecture.vocabulary_size
        self._panel_layout = loader.panel_layout
        self._matmul = matmul
        self._panels, self._max_logit = loader.load_head()

    def iterate_logits(self, states: Array) -> Iterator[Array]:
        """Yield the logits of each row of `states`."""
        for start in range(0, len(states), _MAX_BATCH_ROW_COUNT):
            rows = normalize_rows(states[start : start + _MAX_BATCH_ROW_COUNT], self._epsilon)
            logits, logit_panels = self._panel_layout.allocate_product(len(rows), self._vocabulary_size, rows.dtype)
            self._matmul(rows, self._panels, logit_panels)
            yield from logits

    def sample_rows(self, states: Array, samples: Sequence[tuple[Sampling, int]]) -> list[bytes]:
        """Return the last block's output row for each state and its (sampling, position)."""
        return [
            states[row].tobytes() + sample_token(logits, *samples[row]).to_bytes(TOKEN_SIZE_BYTES, "little")
            for row, logits in enumerate(self.iterate_logits(states))
        ]

    @np.errstate(all="ignore")
    def find_implausible_token(
        self, job: JobInput, states: Array, token_ids: Sequence[int], logit_margin: float
    ) -> int | None:
        """Return the first output row whose token does not follow from its state. Non-finite logits prove nothing."""
        for row, logits in enumerate(self.iterate_logits(states)):
            position = job.prompt_token_count - 1 + row
            is_plausible = is_token_plausible(token_ids[row], logits, job.sampling, position, logit_margin)
            if not is_plausible and np.isfinite(logits).all():
                return row
        return None

    def compute_logit_margin(self, drift_bound: float) -> float:
        """Return a bound on the difference between two honest logits of the same state.

        A normalized row has an L2 norm below 1, so the absolute summands of a logit total at most `_max_logit`.
        """
        return _MARGIN_FACTOR * (drift_bound + math.sqrt(self._hidden_size) * FLOAT32_ROUNDOFF) * self._max_logit
