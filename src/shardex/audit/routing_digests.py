"""Judges the jobs of evidence format version 1, in which a mixture of experts has routing digests in place of choices.

A row has 8 bytes per layer: the XOR of a hash of every (position, expert) so far, or in a block's last layer only of
the row's own. A last edge starts with the digests of every eighth position, for the block's other layers. Such rows
never have the size of today's, so the signed receipt determines the format, and a file's version is not trusted. Only
a last edge, whose trace differs too, can have both sizes. With the first edge as its input, it is read both ways.
"""

from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from shardex.audit.evidence import has_forged_prefix
from shardex.audit.routing import MAX_TIE_GAP
from shardex.audit.verdict import Verdict
from shardex.ledger.receipt import Receipt, compute_digest
from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_job_admissible
from shardex.model.arrays import REFERENCE_DTYPE, Array
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router, insert_choices, select_largest
from shardex.model.job import (
    TOKEN_SIZE_BYTES,
    JobInput,
    get_routing_size_bytes,
    get_state_size_bytes,
    get_trace_size_bytes,
    list_row_sizes_bytes,
)
from shardex.model.row_tiles import iterate_tiles

_DIGEST_DTYPE = np.dtype("<u8")
_TRACE_STRIDE = 8
_MAX_SWAP_COUNT = 48  # Candidates per digest.


class DigestEdge:
    """The layout, in format version 1, of an edge of the ticket of `receipt`. The model must have experts."""

    def __init__(self, manifest: Manifest, receipt: Receipt, edge_index: int) -> None:
        self._hidden_size, is_last = manifest.architecture.hidden_size, edge_index == len(manifest.blocks)
        self._state_size_bytes, self._choices_size_bytes, layers = TOKEN_SIZE_BYTES, 0, range(0)
        if edge_index:
            self._state_size_bytes = get_state_size_bytes(manifest, edge_index)
            self._choices_size_bytes = get_routing_size_bytes(manifest, edge_index - 1)
            layers = manifest.blocks[edge_index - 1].layers
        self._suffix_size_bytes = TOKEN_SIZE_BYTES * is_last
        self._digest_columns = slice(self._state_size_bytes, self._state_size_bytes + 8 * layers.stop)
        self._row_size_bytes = self._digest_columns.stop + self._suffix_size_bytes
        self._positions = range(max(0, receipt.prompt_token_count - 1) * is_last, receipt.token_count)
        self._trace_positions = range(_TRACE_STRIDE - 1, self._positions.start, _TRACE_STRIDE)
        self._trace_size_bytes = 8 * len(self._trace_positions) * (len(layers) - 1)
        self._layers = layers
        self.size_bytes = self._trace_size_bytes + len(self._positions) * self._row_size_bytes

    def has_size(self, edge: bytes) -> bool:
        """A last edge may lack its trace."""
        return bool(self._positions) and self.size_bytes - len(edge) in (0, self._trace_size_bytes)

    def has_forged_prefix(self, job: JobInput) -> bool:
        return has_forged_prefix(job, self._row_size_bytes)

    def convert_rows(self, edge: bytes, has_choices: bool = True) -> Iterator[bytes]:
        """Yield the rows without digests, with zeros as their choices if `has_choices`. `edge` may be a FileBuffer."""
        for tile in iterate_tiles(edge, self._row_size_bytes, len(self._positions), self._hidden_size):
            rows = np.delete(np.frombuffer(tile, np.uint8).reshape(-1, self._row_size_bytes), self._digest_columns, 1)
            choices = bytes(len(rows) * self._choices_size_bytes * has_choices)
            yield insert_choices(rows.tobytes(), len(rows), choices, self._suffix_size_bytes)

    def read_digests(self, edge: bytes) -> list[tuple[Array, Array]]:
        """Return, for each layer of the sending block, the positions that have a digest, and their digests."""
        offset, positions = len(edge) - len(self._positions) * self._row_size_bytes, np.array(self._positions)
        rows = np.frombuffer(edge[offset:], np.uint8).reshape(-1, self._row_size_bytes)
        digests = rows[:, self._digest_columns].copy().view(_DIGEST_DTYPE)[:, self._layers.start :]
        layers, traced_count = [(positions, column) for column in digests.T], len(self._layers) - 1
        for index in range(traced_count if offset else 0):
            traced_digests = np.frombuffer(edge[:offset], _DIGEST_DTYPE)[index::traced_count]
            layers[index] = np.append(self._trace_positions, positions), np.append(traced_digests, digests[:, index])
        return layers


def find_digest_edges(
    manifest: Manifest, receipt: Receipt, stop_index: int, input: bytes, output: bytes
) -> tuple[DigestEdge, DigestEdge] | None:
    """Return the layouts of edges `receipt.block_index` and `stop_index`, if both have the sizes of version 1."""
    if not manifest.architecture.experts:
        return None
    input_edge, output_edge = (DigestEdge(manifest, receipt, index) for index in (receipt.block_index, stop_index))
    return (input_edge, output_edge) if input_edge.has_size(input) and output_edge.has_size(output) else None


def has_both_formats(manifest: Manifest, receipt: Receipt, stop_index: int, output: bytes) -> bool:
    """Return whether the edges that `find_digest_edges` found also have today's sizes."""
    if receipt.block_index or stop_index < len(manifest.blocks):
        return False
    rows_size_bytes = (receipt.token_count - receipt.prompt_token_count + 1) * list_row_sizes_bytes(manifest)[-1]
    return len(output) == get_trace_size_bytes(manifest, receipt.prompt_token_count) + rows_size_bytes


def select_verdict(mismatch: Verdict | None, converted: Verdict, are_choices_known: bool) -> Verdict:
    """Return the verdict on a job whose conversion got `converted`.

    `mismatch` is the verdict on the unconverted edges, if they have both formats. Then neither reading proves a pass.
    """
    if mismatch and (converted.is_mismatch or converted.has_unverified_token):
        return mismatch
    if mismatch or (converted.is_mismatch and not are_choices_known):
        return Verdict(False, True, converted.score, "the edges of format version 1 do not identify the job's experts")
    return converted


def judge_any_format(
    block: Block,
    receipt: Receipt,
    claim: tuple[JobInput, bytes],
    judge_claims: Callable[[Block, list[tuple[JobInput, bytes]]], list[Verdict]],
    is_conviction_final: bool = False,
) -> Verdict:
    """Return the verdict of `judge_claims` on a job and its output edge, which are converted if they have digests.

    Several choices can have one digest, so a mismatch is undecided unless the digests leave no other choice.
    With `is_conviction_final`, the search decides as it did when it convicted the member.
    """
    (job, edge), manifest, mismatch = claim, block.manifest, None
    if not (layouts := find_digest_edges(manifest, receipt, block.block_index + 1, job.payload, edge)):
        return judge_claims(block, [claim])[0]
    if has_both_formats(manifest, receipt, block.block_index + 1, edge):
        (mismatch,) = judge_claims(block, [claim])
        if not mismatch.is_mismatch:
            return mismatch
    (input_edge, output_edge), layout = layouts, block.layout
    is_resumed = job.prefix_commitment and not input_edge.has_forged_prefix(job)
    job = replace(job, payload=b"".join(input_edge.convert_rows(job.payload)))
    if is_resumed:
        inherited_rows = job.payload[: (job.prompt_token_count - 1) * layout.input_row_size_bytes]
        job = replace(job, prefix_commitment=compute_digest(inherited_rows))
    router = _DigestRouter(output_edge.read_digests(edge))
    if is_job_admissible(manifest, block.block_index, job):  # Otherwise its verdict does not depend on the output.
        block.compute_routed_states(job, router, REFERENCE_DTYPE)
        choices = router.encode_choices(layout.read_input_choices(job.payload))
        rows = layout.add_output_choices(b"".join(output_edge.convert_rows(edge, has_choices=False)), choices)
        edge = layout.create_trace(choices, job.prompt_token_count) + rows
    return select_verdict(mismatch, judge_claims(block, [(job, edge)])[0], is_conviction_final or router.is_unique)


class _DigestRouter(Router):
    """Swaps near-tied experts where that explains a digest. `layers` has each layer's positions and their digests."""

    def __init__(self, layers: list[tuple[Array, Array]]) -> None:
        super().__init__()
        self.is_unique = True  # No other choice among near ties has these digests, and this one does.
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
        for start, position, difference in zip(starts.tolist(), positions.tolist(), differences.tolist(), strict=True):
            rows = slice(start, position + 1)  # A difference of 0 may also be a sum of swaps.
            self.is_unique &= _apply_swaps(logits[rows], choices[rows], start, difference)
        return choices


def _hash_choices(positions: Array, expert_indices: Array) -> Array:
    """Return SplitMix64 of each pair."""
    values = (((positions << 16) + expert_indices + 1).astype(_DIGEST_DTYPE)) * np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> 27)) * np.uint64(0x94D049BB133111EB)
    hashes: Array = values ^ (values >> 31)
    return hashes


def _apply_swaps(logits: Array, choices: Array, first_position: int, difference: int) -> bool:
    """Change the digest of `choices` by `difference`, if swaps of near ties do that. Return whether one set does."""
    active_count, descending, is_active = choices.shape[1], -np.sort(-logits), np.zeros(logits.shape, bool)
    np.put_along_axis(is_active, choices, True, 1)
    # The distance of each expert from the nearest one on the other side of the selection.
    gaps = np.abs(logits - np.where(is_active, descending[:, [active_count]], descending[:, [active_count - 1]]))
    # A swap toggles a candidate and the last active expert, so any choice among candidates is a sum of swaps.
    anchors = choices[:, -1]
    gaps[np.arange(len(gaps)), anchors] = np.inf
    candidates = np.flatnonzero(gaps < MAX_TIE_GAP)
    if not len(candidates):
        return not difference
    is_complete = len(candidates) <= _MAX_SWAP_COUNT
    candidates = candidates[np.argsort(gaps.flat[candidates], kind="stable")[:_MAX_SWAP_COUNT]]
    rows, experts = np.unravel_index(candidates, gaps.shape)
    vectors = _hash_choices(rows + first_position, experts) ^ _hash_choices(rows + first_position, anchors[rows])
    indices, is_unique = _solve_xor(vectors.tolist(), difference)
    for index in indices:
        is_active[rows[index], [experts[index], anchors[rows[index]]]] ^= True
    if is_valid := bool((is_active.sum(1) == active_count).all()):
        choices[:] = np.nonzero(is_active)[1].reshape(choices.shape)
    return is_valid and is_unique and is_complete


def _solve_xor(vectors: list[int], target: int) -> tuple[list[int], bool]:
    """Return the indices of vectors whose XOR is `target`, or none, and whether they are the only solution."""
    basis: list[
        tuple[int, int]
    ] = []  # Of a Gaussian elimination: a vector, and the bit mask of the vectors that sum to it.

    def reduce_vector(vector: int, mask: int) -> tuple[int, int]:
        for basis_vector, basis_mask in basis:
            if vector ^ basis_vector < vector:
                vector, mask = vector ^ basis_vector, mask ^ basis_mask
        return vector, mask

    for index, vector in enumerate(vectors):
        basis.append(reduce_vector(vector, 1 << index))
    remainder, mask = reduce_vector(target, 0)
    if remainder:
        return [], False
    return [index for index in range(len(vectors)) if mask >> index & 1], all(vector for vector, _ in basis)
