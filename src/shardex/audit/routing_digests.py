"""Converts evidence of format version 1, in which a mixture of experts has routing digests in place of choices.

A row has 8 bytes per layer: the XOR of a hash of every (position, expert) so far, or in a block's last layer only of
the row's own. A last edge starts with the digests of every eighth position, for the block's other layers. Such rows
never have the size of today's, so the signed receipt determines the format, and the file's version is not trusted.
"""

import numpy as np
from msgspec.structs import replace

from shardex.audit.evidence import has_forged_prefix
from shardex.audit.routing import MAX_TIE_GAP
from shardex.ledger.receipt import compute_digest
from shardex.model.admissibility import is_job_admissible
from shardex.model.arrays import REFERENCE_DTYPE, Array
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router, insert_choices, select_largest
from shardex.model.job import TOKEN_SIZE_BYTES, JobInput, get_routing_size_bytes

_DIGEST_DTYPE = np.dtype("<u8")
_TRACE_STRIDE = 8
_MAX_SWAP_COUNT = 48  # Candidates per digest.


def convert_digests(block: Block, job: JobInput, edge: bytes, position_count: int) -> tuple[JobInput, bytes]:
    """Return a job and its output edge with the choices that their digests identify; unchanged if they have none."""
    layout, digest_size_bytes = block.layout, _DIGEST_DTYPE.itemsize
    state_size_bytes = TOKEN_SIZE_BYTES if layout.is_first else layout.input_state_size_bytes
    input_row_size_bytes = state_size_bytes + digest_size_bytes * layout.start_layer
    suffix_size_bytes, digests_size_bytes = TOKEN_SIZE_BYTES * layout.is_last, digest_size_bytes * layout.stop_layer
    row_size_bytes = layout.output_state_size_bytes + digests_size_bytes + suffix_size_bytes
    first_position = job.prompt_token_count - 1 if layout.is_last else 0
    rows_size_bytes, traced_count = (position_count - first_position) * row_size_bytes, len(layout.layers) - 1
    trace_positions = np.arange(_TRACE_STRIDE - 1, first_position, _TRACE_STRIDE)
    trace_size_bytes = len(edge) - rows_size_bytes
    if not (
        layout.routing_size_bytes
        and 0 <= first_position < position_count
        and len(job.payload) == position_count * input_row_size_bytes
        and trace_size_bytes in (0, len(trace_positions) * traced_count * digest_size_bytes)
    ):
        return job, edge

    payload = np.frombuffer(job.payload, np.uint8).reshape(position_count, -1)[:, :state_size_bytes].tobytes()
    if not layout.is_first:
        size_bytes = position_count * get_routing_size_bytes(block.manifest, block.block_index - 1)
        payload = insert_choices(payload, position_count, bytes(size_bytes), 0)
    is_resumed = job.prefix_commitment and not has_forged_prefix(job, input_row_size_bytes)
    job = replace(job, payload=payload)
    if is_resumed:
        inherited_rows = payload[: (job.prompt_token_count - 1) * layout.input_row_size_bytes]
        job = replace(job, prefix_commitment=compute_digest(inherited_rows))
    if not is_job_admissible(block.manifest, block.block_index, job):
        return job, edge  # Its verdict does not depend on the output.

    rows = np.frombuffer(edge[trace_size_bytes:], np.uint8).reshape(-1, row_size_bytes)
    digest_columns = slice(layout.output_state_size_bytes, row_size_bytes - suffix_size_bytes)
    digests = rows[:, digest_columns].copy().view(_DIGEST_DTYPE)[:, layout.start_layer :]
    positions = np.arange(first_position, position_count)
    layers = [(positions, column) for column in digests.T]
    for index in range(traced_count if trace_size_bytes else 0):
        traced_digests = np.frombuffer(edge[:trace_size_bytes], _DIGEST_DTYPE)[index::traced_count]
        layers[index] = np.append(trace_positions, positions), np.append(traced_digests, digests[:, index])
    block.compute_routed_states(job, router := _DigestRouter(layers), REFERENCE_DTYPE)
    choices = router.encode_choices(layout.read_input_choices(payload))
    output = layout.add_output_choices(np.delete(rows, digest_columns, 1).tobytes(), choices)
    return job, layout.create_trace(choices, job.prompt_token_count) + output


class _DigestRouter(Router):
    """Swaps near-tied experts where that explains a digest. `layers` has each layer's positions and their digests."""

    def __init__(self, layers: list[tuple[Array, Array]]) -> None:
        super().__init__()
        self._layers = layers

    def select_experts(self, logits: Array, active_count: int) -> Array:
        choices, (positions, digests) = select_largest(logits, active_count), self._layers[len(self.choices)]
        hashes = np.bitwise_xor.reduce(_hash_choices(np.arange(len(choices))[:, None], choices), 1)
        if len(self.choices) < len(self._layers) - 1:
            differences = digests ^ np.bitwise_xor.accumulate(hashes)[positions]
            differences[1:] ^= differences[:-1].copy()
            starts = np.concatenate([[0], positions[:-1] + 1])
        else:
            differences, starts = digests ^ hashes[positions], positions
        for row in np.flatnonzero(differences).tolist():
            rows = slice(starts[row], positions[row] + 1)
            _apply_swaps(logits[rows], choices[rows], rows.start, int(differences[row]))
        return choices


def _hash_choices(positions: Array, expert_indices: Array) -> Array:
    """Return SplitMix64 of each pair."""
    values = (((positions << 16) + expert_indices + 1).astype(_DIGEST_DTYPE)) * np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> 27)) * np.uint64(0x94D049BB133111EB)
    hashes: Array = values ^ (values >> 31)
    return hashes


def _apply_swaps(logits: Array, choices: Array, first_position: int, difference: int) -> None:
    """Change `choices` so that their digest changes by `difference`, if swaps of near ties do that."""
    active_count, descending, is_active = choices.shape[1], -np.sort(-logits), np.zeros(logits.shape, bool)
    np.put_along_axis(is_active, choices, True, 1)
    # The distance of each expert from the nearest one on the other side of the selection.
    gaps = np.abs(logits - np.where(is_active, descending[:, [active_count]], descending[:, [active_count - 1]]))
    # A swap toggles a candidate and the last active expert, so any choice among candidates is a sum of swaps.
    anchors = choices[:, -1]
    gaps[np.arange(len(gaps)), anchors] = np.inf
    candidates = np.flatnonzero(gaps < MAX_TIE_GAP)
    candidates = candidates[np.argsort(gaps.flat[candidates], kind="stable")[:_MAX_SWAP_COUNT]]
    rows, experts = np.unravel_index(candidates, gaps.shape)
    vectors = _hash_choices(rows + first_position, experts) ^ _hash_choices(rows + first_position, anchors[rows])
    for index in _solve_xor(vectors.tolist(), difference):
        is_active[rows[index], [experts[index], anchors[rows[index]]]] ^= True
    if (is_active.sum(1) == active_count).all():
        choices[:] = np.nonzero(is_active)[1].reshape(choices.shape)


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
