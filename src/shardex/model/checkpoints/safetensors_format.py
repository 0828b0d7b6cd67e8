"""The safetensors file format: an 8-byte header length, a JSON header, then the tensors' bytes.

The safetensors package is not used because it cannot stream, and copies a buffer; see journal/publishing.md.
"""

import math
from collections.abc import Mapping
from typing import Annotated

import msgspec
import numpy as np

from shardex.errors import InvalidInputError, TooLargeError
from shardex.model.arrays import BFLOAT16_DTYPE, VALUE_DTYPE, Array
from shardex.model.layout import MXFP4_SUFFIXES
from shardex.model.quantization import GROUP_DTYPES_BY_SIZE

LENGTH_SIZE_BYTES = 8
MAX_HEADER_SIZE_BYTES = 16 << 20
VALUE_DTYPES: dict[str, np.dtype[np.generic]] = {"F32": VALUE_DTYPE, "F16": np.dtype("<f2"), "BF16": BFLOAT16_DTYPE}
QUANTIZED_DTYPE_NAME = "U8"  # See `quantization.py`.
FP8_DTYPE_NAME = "F8_E4M3"  # Only in a publisher's checkpoint, never in a block.
ITEM_SIZES_BYTES = {name: dtype.itemsize for name, dtype in VALUE_DTYPES.items()}
ITEM_SIZES_BYTES |= {QUANTIZED_DTYPE_NAME: 1, FP8_DTYPE_NAME: 1}
_DATA_ALIGNMENT_BYTES = 64
_INFINITY_BITS = {"F32": 0x7F80_0000, "F16": 0x7C00, "BF16": 0x7F80}
_METADATA_KEY = "__metadata__"

Buffer = bytes | bytearray | memoryview
_Count = Annotated[int, msgspec.Meta(ge=0)]


class TensorInfo(msgspec.Struct, frozen=True):
    dtype: str
    shape: Annotated[tuple[_Count, ...], msgspec.Meta(max_length=8)]
    data_offsets: tuple[_Count, _Count]  # Relative to the end of the header.

    @property
    def size_bytes(self) -> int:
        return self.data_offsets[1] - self.data_offsets[0]


def get_data_offset(prefix: Buffer) -> int:
    """Return the offset of the first tensor, given at least the first 8 bytes of a file."""
    header_size_bytes = int.from_bytes(prefix[:LENGTH_SIZE_BYTES], "little")
    if header_size_bytes > MAX_HEADER_SIZE_BYTES:
        raise TooLargeError(f"not a safetensors file: header size {header_size_bytes} exceeds {MAX_HEADER_SIZE_BYTES}")
    return LENGTH_SIZE_BYTES + header_size_bytes


def parse_header(prefix: Buffer, file_size_bytes: int, allows_fp8: bool = False) -> dict[str, TensorInfo]:
    """Parse the header in `prefix`, and check that the tensors cover the rest of the file exactly."""
    data_offset = get_data_offset(prefix)
    if data_offset > file_size_bytes:
        raise InvalidInputError(f"truncated header: size_bytes={file_size_bytes}, expected at least {data_offset}")
    try:
        entries = msgspec.json.decode(prefix[LENGTH_SIZE_BYTES:data_offset], type=dict[str, msgspec.Raw])
        entries.pop(_METADATA_KEY, None)
        tensors = {name: msgspec.json.decode(entry, type=TensorInfo) for name, entry in entries.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"malformed safetensors header: {error}") from None
    offset = 0
    for name, tensor in sorted(tensors.items(), key=lambda item: item[1].data_offsets):
        _check_tensor(name, tensor, offset, allows_fp8)
        offset += tensor.size_bytes
    if data_offset + offset != file_size_bytes:
        raise InvalidInputError(f"size_bytes={file_size_bytes}, but the header describes {data_offset + offset} bytes")
    return tensors


def _check_tensor(name: str, tensor: TensorInfo, offset: int, allows_fp8: bool) -> None:
    is_fp8 = allows_fp8 and tensor.dtype == FP8_DTYPE_NAME
    is_quantized = len(tensor.shape) == 3 and tensor.shape[2] in GROUP_DTYPES_BY_SIZE
    if name.endswith(MXFP4_SUFFIXES):
        if tensor.dtype != QUANTIZED_DTYPE_NAME:
            raise InvalidInputError(f"tensor {name} has unsupported dtype={tensor.dtype}; expected U8")
    elif (
        tensor.dtype not in VALUE_DTYPES and not is_fp8 and not (tensor.dtype == QUANTIZED_DTYPE_NAME and is_quantized)
    ):
        raise InvalidInputError(f"tensor {name} has unsupported dtype={tensor.dtype}; expected F32, F16 or BF16")
    expected = (offset, offset + math.prod(tensor.shape) * ITEM_SIZES_BYTES[tensor.dtype])
    if tensor.data_offsets != expected:
        raise InvalidInputError(f"tensor {name} has data_offsets={tensor.data_offsets}; expected {expected}")


def encode_header(tensors: Mapping[str, tuple[str, tuple[int, ...]]]) -> bytes:
    """Return the length and header of a file that holds `tensors`, each a (dtype, shape), in the given order."""
    entries: dict[str, object] = {_METADATA_KEY: {"format": "pt"}}
    offset = 0
    for name, (dtype, shape) in tensors.items():
        stop_offset = offset + math.prod(shape) * ITEM_SIZES_BYTES[dtype]
        entries[name] = TensorInfo(dtype, shape, (offset, stop_offset))
        offset = stop_offset
    header = msgspec.json.encode(entries)
    header += b" " * (-(LENGTH_SIZE_BYTES + len(header)) % _DATA_ALIGNMENT_BYTES)
    return len(header).to_bytes(LENGTH_SIZE_BYTES, "little") + header


def are_values_finite(buffer: Buffer, dtype: str) -> bool:
    """Return whether `buffer` holds no infinity or NaN, without a temporary array."""
    item_size_bytes = ITEM_SIZES_BYTES[dtype]
    infinity, sign = _INFINITY_BITS[dtype], 1 << (8 * item_size_bytes - 1)
    # The signed maximum is the largest positive bit pattern; the unsigned maximum is the largest negative one.
    return (
        int(np.frombuffer(buffer, f"<i{item_size_bytes}").max()) < infinity
        and int(np.frombuffer(buffer, f"<u{item_size_bytes}").max()) < sign + infinity
    )


def read_tensors(buffer: Buffer) -> dict[str, Array]:
    """Return the tensors of a whole file in their stored dtypes, as views of `buffer`."""
    content = memoryview(buffer)
    tensors, data = parse_header(content, len(content)), content[get_data_offset(content) :]
    return {
        name: view_tensor(data[slice(*tensor.data_offsets)], name, tensor.dtype, tensor.shape)
        for name, tensor in tensors.items()
    }


def view_tensor(data: memoryview, name: str, dtype: str, shape: tuple[int, ...]) -> Array:
    if name.endswith(MXFP4_SUFFIXES):
        return np.frombuffer(data, np.uint8).reshape(shape)
    if dtype == QUANTIZED_DTYPE_NAME:
        return np.frombuffer(data, GROUP_DTYPES_BY_SIZE[shape[2]]).reshape(shape[:2])
    return np.frombuffer(data, VALUE_DTYPES[dtype]).reshape(shape)
