"""GGUF's Q8_0 and Q4_0 weight formats: groups of 32 consecutive inputs of a row share one float16 scale.

In memory, a quantized matrix is an array of groups, of shape (row, group). In a safetensors file it is a U8
tensor of shape (row, group, byte). The group's size identifies the format.

MXFP4 groups have an 8-bit exponent as their scale, and exist only in memory; see `layout.py` for their tensors.
"""

import numpy as np

from shardex.manifest.schema import Quantization
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.kernels.program import GROUP_SIZE, MXFP4_VALUES
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME, UNQUANTIZED_SUFFIXES

Q8_DTYPE = np.dtype([("scale", "<f2"), ("codes", "i1", GROUP_SIZE)])
# Byte `i` of the codes holds input `i` in its low half and input `i + 16` in its high half, each offset by 8.
Q4_DTYPE = np.dtype([("scale", "<f2"), ("codes", "<u4", GROUP_SIZE // 8)])
# Byte `i` of the codes holds input `2 i` in its low half and input `2 i + 1` in its high half.
MXFP4_DTYPE = np.dtype([("scale", "u1"), ("codes", "<u4", GROUP_SIZE // 8)])
MAX_MXFP4_SCALE = 252  # With a larger exponent, a value may overflow float32.
_MXFP4_PAIRS = np.array([(low, high) for high in MXFP4_VALUES for low in MXFP4_VALUES], VALUE_DTYPE)  # By byte.
GROUP_DTYPES_BY_SIZE = {dtype.itemsize: dtype for dtype in (Q8_DTYPE, Q4_DTYPE)}


def select_group_dtype(quantization: Quantization, name: str, shape: tuple[int, ...]) -> np.dtype[np.void] | None:
    """Return the format of tensor `name`, or None if it keeps its values, as norms and experts' routers do."""
    if len(shape) != 2 or shape[1] % GROUP_SIZE or not name.endswith(".weight"):
        return None
    if name in (EMBEDDING_NAME, OUTPUT_HEAD_NAME):
        return Q8_DTYPE  # With 4 bits, the output head loses far more accuracy than any other matrix.
    if name.endswith(UNQUANTIZED_SUFFIXES):
        return None
    return Q8_DTYPE if quantization == "q8" else Q4_DTYPE


def quantize_values(values: Array, group_dtype: np.dtype[np.void]) -> Array:
    """Return the groups of `values`, whose last axis is whole groups."""
    import gguf  # Only publishers need it.

    gguf_type = gguf.GGMLQuantizationType["Q8_0" if group_dtype == Q8_DTYPE else "Q4_0"]
    with np.errstate(all="ignore"):  # The caller refuses non-finite scales.
        return gguf.quantize(values.astype(VALUE_DTYPE), gguf_type).view(group_dtype)


def join_mxfp4_groups(blocks: Array, scales: Array) -> Array:
    """Return the groups of one expert's matrix."""
    groups = np.empty(scales.shape, MXFP4_DTYPE)
    groups["scale"], groups["codes"] = scales, blocks.view("<u4")
    return groups


def widen_values(tensor: Array) -> Array:
    """Return the float32 values that `tensor` represents, in any format. They are exact."""
    if tensor.dtype.names is None:
        return tensor.astype(VALUE_DTYPE, "C", copy=False)
    codes: Array = np.ascontiguousarray(tensor["codes"]).view(np.int8)
    scales = tensor["scale"][..., None]
    if tensor.dtype == Q4_DTYPE:
        codes = np.concatenate([codes & 15, codes >> 4 & 15], -1) - np.int8(8)
    elif tensor.dtype == MXFP4_DTYPE:  # The exponent 0 stands for 2**-127, which is subnormal and counts as 0.
        codes = _MXFP4_PAIRS.take(codes.view(np.uint8), 0).reshape(*tensor.shape, GROUP_SIZE)
        scales = (scales.astype("<u4") << 23).view(VALUE_DTYPE)
    values: Array = codes * scales.astype(VALUE_DTYPE)
    return values.reshape(get_value_shape(tensor))


def get_value_shape(tensor: Array) -> tuple[int, ...]:
    """Return the shape of `widen_values(tensor)`."""
    return tensor.shape if tensor.dtype.names is None else (*tensor.shape[:-1], tensor.shape[-1] * GROUP_SIZE)
