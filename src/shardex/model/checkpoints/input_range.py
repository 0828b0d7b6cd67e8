"""The range of a model's hidden states, which its numeric contract must admit."""

import math
import os
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from shardex.errors import InvalidInputError
from shardex.manifest import limits
from shardex.manifest.schema import Manifest, NumericContract
from shardex.model.arrays import Array
from shardex.model.checkpoints.checkpoint import Checkpoint, map_tensors
from shardex.model.checkpoints.packed_file import StoredTensor
from shardex.model.checkpoints.safetensors_format import VALUE_DTYPES
from shardex.model.execution.layer import ReferenceRun, apply_layer
from shardex.model.execution.weights import LayerWeights, WeightLoader
from shardex.model.expert_routing import Router
from shardex.model.families import FAMILIES
from shardex.model.layout import EMBEDDING_NAME, get_tensor_shapes
from shardex.model.quantization import widen_values

_MIN_EMBEDDING_FACTOR = 10  # A state may be this much smaller than its token's embedding.
_OUTPUT_NORM_SUFFIXES = (".post_attention_layernorm.weight", ".post_feedforward_layernorm.weight")
_MAX_TILE_VALUE_COUNT = 1 << 20
_ROUNDING_FACTOR = 1.01
_SAMPLE_TOKEN_COUNT = 32


@np.errstate(all="ignore")  # Packing refuses a non-finite weight.
def select_input_range(checkpoint: Checkpoint) -> tuple[float, float]:
    """Return `min_input_rms` and `max_input_rms`.

    They are the defaults unless the weights need more, so that other models keep their manifest IDs.
    """
    architecture, default = checkpoint.config.architecture, NumericContract()
    family = FAMILIES[architecture.family]
    rms = np.concatenate([_compute_rms(rows) for rows in _read_rows(checkpoint.tensors[EMBEDDING_NAME])])
    if family.has_scaled_embedding:
        rms *= math.sqrt(architecture.hidden_size)
    # Weight decay leaves the embeddings of untrained tokens tiny, but not zero.
    has_tiny_row = ((rms > 0) & (rms < _MIN_EMBEDDING_FACTOR * default.min_input_rms)).any()
    max_rms = float(rms.max())
    if family.has_output_norms:  # An update is a vector with an RMS of at most 1, times the gains.
        tensors = (each for name, each in checkpoint.tensors.items() if name.endswith(_OUTPUT_NORM_SUFFIXES))
        max_rms += math.fsum(np.abs(rows + family.gain_offset).max() for each in tensors for rows in _read_rows(each))
    max_input_rms = default.max_input_rms
    while max_input_rms < min(
        _ROUNDING_FACTOR * max_rms, limits.MAX_INPUT_RMS
    ):  # Coarse, so that rounding changes no ID.
        max_input_rms *= 10
    return limits.MIN_INPUT_RMS if has_tiny_row else default.min_input_rms, max_input_rms


@np.errstate(all="ignore")
def fit_contract_to_sample(
    checkpoint: Checkpoint, manifest: Manifest, on_layer: Callable[[], object]
) -> NumericContract:
    """Return the manifest's contract, with the largest `max_input_rms` if it would refuse the states of a sample.

    Without output norms, the weights give no useful bound. Neither does a sample, so the range is as wide as it may be.
    Raise InvalidInputError if that is too narrow. An exception from `on_layer` stops the pass.
    """
    architecture, contract = manifest.architecture, manifest.contract
    states, run = embed_sample(checkpoint), ReferenceRun(architecture, False, np.matmul, Router())
    for block in manifest.blocks[:-1]:
        for layer_index in range(block.start_layer, block.stop_layer):
            on_layer()
            apply_layer(run, load_stored_layer(checkpoint, layer_index), states)
        rms = _compute_rms(states.astype(np.float64)).max()
        if not _ROUNDING_FACTOR * rms <= limits.MAX_INPUT_RMS:
            raise InvalidInputError(
                f"the model's hidden states reach an RMS of {rms:.3g} before layer {block.stop_layer}; "
                f"members accept at most {limits.MAX_INPUT_RMS:.3g}"
            )
        if _ROUNDING_FACTOR * rms > contract.max_input_rms:
            contract = replace(contract, max_input_rms=limits.MAX_INPUT_RMS)
    return contract


def embed_sample(checkpoint: Checkpoint) -> Array:
    """Return the first layer's input for tokens that are evenly spaced in the vocabulary."""
    architecture = checkpoint.config.architecture
    token_count = min(_SAMPLE_TOKEN_COUNT, architecture.context_length)
    token_ids = np.linspace(1, architecture.vocabulary_size, token_count, endpoint=False, dtype=int)
    states = widen_values(map_tensors(checkpoint, [EMBEDDING_NAME])[EMBEDDING_NAME][token_ids])
    if FAMILIES[architecture.family].has_scaled_embedding:
        states *= math.sqrt(architecture.hidden_size)
    return states


def load_stored_layer(checkpoint: Checkpoint, layer_index: int) -> LayerWeights:
    """Read only this layer's weights into memory."""
    architecture, layers = checkpoint.config.architecture, range(layer_index, layer_index + 1)
    tensors = map_tensors(checkpoint, get_tensor_shapes(architecture, layers))
    loader = WeightLoader(architecture, layers, tensors, 0.0, lambda _: None, os.cpu_count() or 1)
    return loader.load_layer(layer_index)


def _compute_rms(rows: Array) -> Array:
    rms: Array = np.sqrt(np.vecdot(rows, rows) / rows.shape[1])
    return rms


def _read_rows(tensor: StoredTensor) -> Iterator[Array]:
    """Yield the tensor's rows in tiles, as float64, in which no square underflows."""
    extent, column_count, dtype = (
        tensor.extent.replace_group_dtype(None),
        tensor.shape[-1],
        VALUE_DTYPES[tensor.extent.dtype],
    )
    tile_size_bytes = max(1, _MAX_TILE_VALUE_COUNT // column_count) * column_count * dtype.itemsize
    for offset in range(0, extent.size_bytes, tile_size_bytes):
        content = bytearray(min(tile_size_bytes, extent.size_bytes - offset))
        extent.read_into(memoryview(content), offset)
        yield widen_values(np.frombuffer(content, dtype).reshape(-1, column_count)).astype(np.float64)
