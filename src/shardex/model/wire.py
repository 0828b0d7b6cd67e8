"""The encodings of hidden states on a chain's edges. `kernels/edges.py` has the compiled equivalents.

An int16 row is groups of 32 channels: a float32 scale, then one code per channel. A value is the float32 product
of its code and its scale. A final group is padded, and the codes of its padding are ignored.
"""

import numpy as np

from shardex.manifest.schema import WireDtype
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.kernels.program import GROUP_SIZE, MAX_CODE, MIN_SCALE

_GROUP_DTYPE = np.dtype([("scale", VALUE_DTYPE), ("codes", "<i2", GROUP_SIZE)])
_MAX_ERROR_IN_SCALES = 0.51  # Half a step, and the float32 rounding of one division and one product.


@np.errstate(all="ignore")
def encode_states(states: Array, wire_dtype: WireDtype) -> bytes:
    """A group with a non-finite value gets a non-finite scale."""
    if wire_dtype == "float32":
        return states.astype(VALUE_DTYPE, copy=False).tobytes()
    values = _split_groups(states.astype(VALUE_DTYPE, copy=False))
    groups = np.empty(values.shape[:2], _GROUP_DTYPE)
    groups["scale"] = scales = _compute_scales(values)
    groups["codes"] = np.nan_to_num(np.rint(values / scales[..., None]))
    return groups.tobytes()


def decode_states(content: bytes, row_size_bytes: int, hidden_size: int, wire_dtype: WireDtype) -> Array:
    """Return the states that start each row of `content`. For float32, the result is a view."""
    row_count = len(content) // row_size_bytes
    if wire_dtype == "float32":
        return np.ndarray((row_count, hidden_size), VALUE_DTYPE, content, 0, (row_size_bytes, VALUE_DTYPE.itemsize))
    group_count = -(-hidden_size // GROUP_SIZE)
    groups = np.ndarray((row_count, group_count), _GROUP_DTYPE, content, 0, (row_size_bytes, _GROUP_DTYPE.itemsize))
    values: Array = groups["codes"].astype(VALUE_DTYPE)
    with np.errstate(all="ignore"):
        values *= groups["scale"].repeat(GROUP_SIZE).reshape(values.shape)  # Faster than broadcasting over short rows.
    return values.reshape(row_count, group_count * GROUP_SIZE)[:, :hidden_size]


def compute_rounding_bounds(states: Array) -> Array:
    """Return, for states that were decoded from int16, how far honest encoding can have moved each value.

    The bound comes from the values and not from their scales, which a sender could inflate.
    """
    bounds: Array = _MAX_ERROR_IN_SCALES * _compute_scales(_split_groups(states))
    return bounds.repeat(GROUP_SIZE, 1)[:, : states.shape[1]]


def _split_groups(states: Array) -> Array:
    if padding := -states.shape[1] % GROUP_SIZE:
        states = np.pad(states, ((0, 0), (0, padding)))
    return states.reshape(len(states), states.shape[1] // GROUP_SIZE, GROUP_SIZE)


def _compute_scales(groups: Array) -> Array:
    maxima = np.abs(groups).ravel()
    while len(maxima) * GROUP_SIZE > groups.size:  # Faster than `max` over short rows.
        maxima = np.maximum(maxima[::2], maxima[1::2])
    scales: Array = np.maximum(maxima.reshape(groups.shape[:2]) / MAX_CODE, MIN_SCALE)
    return scales
