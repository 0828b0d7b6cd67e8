"""The range of a model's hidden states, which its numeric contract must admit."""

import math
from collections.abc import Iterator

import numpy as np

from shardex.manifest import limits
from shardex.manifest.schema import NumericContract
from shardex.model.arrays import Array
from shardex.model.checkpoint import Checkpoint, StoredTensor
from shardex.model.families import FAMILIES
from shardex.model.layout import EMBEDDING_NAME
from shardex.model.packed_file import Extent
from shardex.model.quantization import widen_values
from shardex.model.safetensors_format import VALUE_DTYPES

_MIN_EMBEDDING_FACTOR = 10  # A state may be this much smaller than its token's embedding.
_OUTPUT_NORM_SUFFIXES = (".post_attention_layernorm.weight", ".post_feedforward_layernorm.weight")
_MAX_TILE_VALUE_COUNT = 1 << 20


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
    while max_input_rms < min(1.01 * max_rms, limits.MAX_INPUT_RMS):  # Coarse, so that rounding changes no ID.
        max_input_rms *= 10
    return limits.MIN_INPUT_RMS if has_tiny_row else default.min_input_rms, max_input_rms


def _compute_rms(rows: Array) -> Array:
    rms: Array = np.sqrt(np.vecdot(rows, rows) / rows.shape[1])
    return rms


def _read_rows(tensor: StoredTensor) -> Iterator[Array]:
    """Yield the tensor's rows in tiles, as float64, in which no square underflows."""
    info, dtype = tensor.info, VALUE_DTYPES[tensor.info.dtype]
    extent = Extent(tensor.path, tensor.offset, info.size_bytes)
    tile_size_bytes = max(1, _MAX_TILE_VALUE_COUNT // info.shape[-1]) * info.shape[-1] * dtype.itemsize
    for offset in range(0, info.size_bytes, tile_size_bytes):
        content = bytearray(min(tile_size_bytes, info.size_bytes - offset))
        extent.read_into(memoryview(content), offset)
        yield widen_values(np.frombuffer(content, dtype).reshape(-1, info.shape[-1])).astype(np.float64)
