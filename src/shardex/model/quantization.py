"""GGUF's Q8_0 and Q4_0 weight formats: groups of 32 consecutive inputs of a row share one float16 scale.

In memory, a quantized matrix is an array of groups, of shape (row, group). In a safetensors file it is a U8
tensor of shape (row, group, byte). The group's size identifies the format.
"""

import numpy as np

from shardex.manifest.schema import Quantization
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.kernels.program import GROUP_SIZE
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME

Q8_DTYPE = np.dtype([("scale", "<f2"), ("codes", "i1", GROUP_SIZE)])
# Byte `i` of the codes holds input `i` in its low half and input `i + 16` in its high half, each offset by 8.
Q4_DTYPE = np.dtype([("scale", "<f2"), ("codes", "<u4", GROUP_SIZE // 8)])
GROUP_DTYPES_BY_SIZE = {dtype.itemsize: dtype for dtype in (Q8_DTYPE, Q4_DTYPE)}


def select_group_dtype(quantization: Quantization, name: str, shape: tuple[int, ...]) -> np.dtype[np.void] | None:
    """Return the format of tensor `name`, or None if it keeps its values, as norms and experts' routers do."""
    if len(shape) != 2 or shape[1] % GROUP_SIZE:
        return None
    if name in (EMBEDDING_NAME, OUTPUT_HEAD_NAME):
        return Q8_DTYPE  # With 4 bits, the output head loses far more accuracy than any other matrix.
    if name.endswith(".gate.weight"):
        return None
    return Q8_DTYPE if quantization == "q8" else Q4_DTYPE


def quantize_values(values: Array, group_dtype: np.dtype[np.void]) -> Array:
    """Return the groups of `values`, whose last axis is whole groups."""
    import gguf  # Only publishers need it.

    gguf_type = gguf.GGMLQuantizationType["Q8_0" if group_dtype == Q8_DTYPE else "Q4_0"]
    with np.errstate(all="ignore"):  # The caller refuses non-finite scales.
        return gguf.quantize(values.astype(VALUE_DTYPE), gguf_type).view(group_dtype)


def widen_values(tensor: Array) -> Array:
    """Return the float32 values that `tensor` represents, in any format. They are exact."""
    if tensor.dtype.names is None:
        return tensor.astype(VALUE_DTYPE, "C", copy=False)
    codes = np.ascontiguousarray(tensor["codes"]).view(np.int8)
    if tensor.dtype == Q4_DTYPE:
        codes = np.concatenate([codes & 15, codes >> 4 & 15], -1) - np.int8(8)
    values: Array = codes * tensor["scale"].astype(VALUE_DTYPE)[..., None]
    return values.reshape(get_value_shape(tensor))


def get_value_shape(tensor: Array) -> tuple[int, ...]:
    """Return the shape of `widen_values(tensor)`."""
    return tensor.shape if tensor.dtype.names is None else (*tensor.shape[:-1], tensor.shape[-1] * GROUP_SIZE)
