"""Recovers a member's choices among near-tied experts from its routing digests; see journal/expert-routing.md."""

import numpy as np
from msgspec import Struct

from shardex.model.arrays import Array
from shardex.model.routing import DIGEST_DTYPE, Router, hash_choices, hash_rows, select_largest

MAX_TIE_GAP = 1e-2  # A member may swap two experts whose logits are this close.
MAX_SWAP_COUNT = 48  # Candidates per digest. Its remaining 16 bits make a false solution rare.


class RoutingClaim(Struct, frozen=True, array_like=True):
    """The routing digests in the output of a span's last block."""

    digests: bytes
    layer_count: int
    first_position: int

    def create_router(self, start_layer: int) -> "ClaimedRouter":
        digests = np.frombuffer(self.digests, DIGEST_DTYPE).reshape(-1, self.layer_count)
        return ClaimedRouter(digests, self.first_position, start_layer)


class ClaimedRouter(Router):
    """Follows `digests` from `start_layer` on, wherever they differ from its own choices by near ties.

    `digests` has the shape (row, layer). Its rows are this block's or a later block's, from `first_position` on.
    """

    def __init__(self, digests: Array, first_position: int, start_layer: int) -> None:
        super().__init__()
        self._digests = digests[:, start_layer:]
        self._first_position = first_position
        # By layer: the (position, expert) pairs that lie under an unexplained digest and were not candidates.
        self._unsearched_pairs: dict[int, Array] = {}

    def select_experts(self, logits: Array, active_count: int) -> Array:
        choices = select_largest(logits, active_count)
        layer_index, first_position = len(self.choices), self._first_position
        hashes = hash_rows(choices)
        is_cumulative = layer_index < self._digests.shape[1] - 1
        if is_cumulative:
            differences = self._digests[:, layer_index] ^ np.bitwise_xor.accumulate(hashes)[first_position:]
            differences[1:] ^= differences[:-1].copy()
        else:
            differences = self._digests[:, layer_index] ^ hashes[first_position:]
        for row in np.flatnonzero(differences).tolist():
            rows = slice(0 if is_cumulative and not row else first_position + row, first_position + row + 1)
            is_searched = _apply_swaps(logits[rows], choices[rows], rows.start, int(differences[row]))
            if is_searched is not None:
                if layer_index not in self._unsearched_pairs:
                    self._unsearched_pairs[layer_index] = np.zeros(logits.shape, bool)
                self._unsearched_pairs[layer_index][rows] = ~is_searched
        return choices

    def count_decided_rows(self, noisy: Router, noise_factor: float) -> int:
        """Return how many output rows precede the first unexplained digest that an honest flip could explain.

        A flip counts as honest if `noise_factor` times the error of the logits of `noisy` causes it.
        """
        row_count = len(self._digests)
        for layer_index, is_unsearched in self._unsearched_pairs.items():
            logits, choices = self.logits[layer_index], self.choices[layer_index]
            amplified = logits + noise_factor * (noisy.logits[layer_index] - logits)
            is_flipped = _create_mask(select_largest(amplified, choices.shape[1]), logits) != _create_mask(
                choices, logits
            )
            if len(positions := np.flatnonzero((is_flipped & is_unsearched).any(1))):
                row_count = min(row_count, max(int(positions[0]) - self._first_position, 0))
        return row_count


class PinnedRouter(Router):
    """Repeats the choices of `reference`, so that a noisy run measures rounding error alone."""

    def __init__(self, reference: Router) -> None:
        super().__init__()
        self._reference = reference

    def select_experts(self, logits: Array, active_count: int) -> Array:
        return self._reference.choices[len(self.choices)]


def _create_mask(choices: Array, logits: Array) -> Array:
    is_active = np.zeros(logits.shape, bool)
    np.put_along_axis(is_active, choices, True, 1)
    return is_active


def _apply_swaps(logits: Array, choices: Array, first_position: int, difference: int) -> Array | None:
    """Change `choices` so that their digest changes by `difference`. On failure, return the mask of the candidates."""
    active_count, descending, is_active = choices.shape[1], -np.sort(-logits), _create_mask(choices, logits)
    # The distance of each expert from the nearest one on the other side of the selection.
    gaps = np.abs(logits - np.where(is_active, descending[:, [active_count]], descending[:, [active_count - 1]]))
    # A swap toggles a candidate and the last active expert, so any choice among candidates is a sum of swaps.
    anchors = choices[:, -1]
    gaps[np.arange(len(gaps)), anchors] = np.inf
    candidates = np.flatnonzero(gaps < MAX_TIE_GAP)
    candidates = candidates[np.argsort(gaps.flat[candidates], kind="stable")[:MAX_SWAP_COUNT]]
    rows, experts = np.unravel_index(candidates, gaps.shape)
    vectors = hash_choices(rows + first_position, experts) ^ hash_choices(rows + first_position, anchors[rows])
    swap_indices = _solve_xor(vectors.tolist(), difference)
    for index in swap_indices:
        is_active[rows[index], [experts[index], anchors[rows[index]]]] ^= True
    if swap_indices and (is_active.sum(1) == active_count).all():
        choices[:] = np.nonzero(is_active)[1].reshape(choices.shape)
        return None
    is_searched = _create_mask(choices[:, -1:], logits)
    is_searched[rows, experts] = True
    return is_searched


def _solve_xor(vectors: list[int], target: int) -> list[int]:
    """Return the indices of vectors whose XOR is `target`, or none, by Gaussian elimination over GF(2)."""
    basis: list[tuple[int, int]] = []  # A reduced vector, and the bit mask of the vectors that sum to it.

    def reduce_vector(vector: int, mask: int) -> tuple[int, int]:
        for basis_vector, basis_mask in basis:
            if vector ^ basis_vector < vector:
                vector, mask = vector ^ basis_vector, mask ^ basis_mask
        return vector, mask

    for index, vector in enumerate(vectors):
        basis.append(reduce_vector(vector, 1 << index))
    remainder, mask = reduce_vector(target, 0)
    return [] if remainder else [index for index in range(len(vectors)) if mask >> index & 1]
