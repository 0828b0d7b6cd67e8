"""Recovers a member's choices among near-tied experts from its routing digests; see journal/expert-routing.md."""

import numpy as np
from msgspec import Struct

from shardex.model.arrays import Array
from shardex.model.expert_routing import DIGEST_DTYPE, Router, hash_choices, hash_rows, select_largest
from shardex.model.job import TRACE_STRIDE, JobInput
from shardex.model.job_layout import BlockLayout
from shardex.model.row_tiles import iterate_tiles

MAX_TIE_GAP = 1e-2  # A member may swap two experts whose logits are this close.
MAX_SWAP_COUNT = 48  # Candidates per digest. Its remaining 16 bits make a false solution rare.


class RoutingClaim(Struct, frozen=True, array_like=True):
    """The routing digests in an output edge, whose rows start at `first_position`."""

    digests: bytes
    layer_count: int
    first_position: int
    trace: bytes = b""
    trace_start_layer: int = 0

    def read_layer(self, layer: int, position_count: int) -> tuple[Array, Array]:
        """Return those of the first `position_count` positions that have a digest of `layer`, and their digests."""
        digests = np.frombuffer(self.digests, DIGEST_DTYPE)[layer :: self.layer_count]
        positions = np.arange(self.first_position, position_count)
        if self.trace and self.trace_start_layer <= layer < self.layer_count - 1:
            trace = np.frombuffer(self.trace, DIGEST_DTYPE).reshape(-1, self.layer_count - 1 - self.trace_start_layer)
            digests = np.concatenate([trace[:, layer - self.trace_start_layer], digests])
            positions = np.concatenate([np.arange(TRACE_STRIDE - 1, self.first_position, TRACE_STRIDE), positions])
        return positions, digests[: len(positions)]


def read_routing_claim(layout: BlockLayout, job: JobInput, prefix: bytes, output: bytes) -> RoutingClaim:
    """`prefix` and `output` are the result of `layout.split_edge`. Without experts, the claim has no digests."""
    return read_edge_claim(layout, job, prefix + output, len(prefix))


def read_edge_claim(layout: BlockLayout, job: JobInput, edge: bytes, output_offset: int) -> RoutingClaim:
    """Like `read_routing_claim`, for a whole edge. It is only sliced, so it may be a FileBuffer."""
    layer_count, row_size_bytes = layout.routing_size_bytes // DIGEST_DTYPE.itemsize, layout.output_row_size_bytes
    trace = edge[:output_offset] if layout.is_last else b""
    tiles = iterate_tiles(edge, row_size_bytes, (len(edge) - len(trace)) // row_size_bytes, layout.hidden_size)
    digests = b"".join(layout.read_output_digests(tile).tobytes() for tile in tiles)
    if layout.is_last:
        return RoutingClaim(digests, layer_count, job.prompt_token_count - 1, trace, layout.start_layer)
    return RoutingClaim(digests, layer_count, 0)


class ClaimedRouter(Router):
    """Follows `claim` from `start_layer` on, wherever it differs from this router's own choices by near ties.

    The claim is that of this block or of a later one.
    """

    def __init__(self, claim: RoutingClaim, start_layer: int) -> None:
        super().__init__()
        self._claim = claim
        self._start_layer = start_layer
        # By layer: the (position, expert) pairs that lie under an unexplained digest and were not candidates.
        self._unsearched_pairs: dict[int, Array] = {}

    def select_experts(self, logits: Array, active_count: int) -> Array:
        choices, layer_index = select_largest(logits, active_count), len(self.choices)
        positions, digests = self._claim.read_layer(self._start_layer + layer_index, len(logits))
        if self._start_layer + layer_index < self._claim.layer_count - 1:  # The digests are cumulative.
            differences = digests ^ np.bitwise_xor.accumulate(hash_rows(choices))[positions]
            differences[1:] ^= differences[:-1].copy()
            starts = np.concatenate([[0], positions[:-1] + 1])
        else:
            differences, starts = digests ^ hash_rows(choices)[positions], positions
        for row in np.flatnonzero(differences).tolist():
            rows = slice(starts[row], positions[row] + 1)
            is_searched = _apply_swaps(logits[rows], choices[rows], rows.start, int(differences[row]))
            if is_searched is not None:
                if layer_index not in self._unsearched_pairs:
                    self._unsearched_pairs[layer_index] = np.zeros(logits.shape, bool)
                self._unsearched_pairs[layer_index][rows] = ~is_searched
        return choices

    def count_decided_positions(self, noisy: Router, noise_factor: float) -> int:
        """Return how many positions precede the first unexplained digest that an honest flip could explain.

        A flip counts as honest if `noise_factor` times the error of the logits of `noisy` causes it.
        """
        position_count = len(self.logits[0])
        for layer_index, is_unsearched in self._unsearched_pairs.items():
            logits, choices = self.logits[layer_index], self.choices[layer_index]
            amplified = logits + noise_factor * (noisy.logits[layer_index] - logits)
            is_flipped = _create_mask(select_largest(amplified, choices.shape[1]), logits) != _create_mask(
                choices, logits
            )
            if len(positions := np.flatnonzero((is_flipped & is_unsearched).any(1))):
                position_count = min(position_count, int(positions[0]))
        return position_count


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
