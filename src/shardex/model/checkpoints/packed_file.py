"""A file of a manifest, read from the model directory on demand so that publishing needs no second copy."""

import bisect
import itertools
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import ml_dtypes
import numpy as np

from shardex.errors import InvalidInputError
from shardex.model.arrays import BFLOAT16_DTYPE, VALUE_DTYPE, Array
from shardex.model.checkpoints.safetensors_format import ITEM_SIZES_BYTES, VALUE_DTYPES, are_values_finite
from shardex.model.kernels.program import GROUP_SIZE
from shardex.model.quantization import MAX_MXFP4_SCALE, quantize_values

_FP8_VALUES = np.arange(256, dtype=np.uint8).view(ml_dtypes.float8_e4m3fn).astype(VALUE_DTYPE)  # By code.


class Fp8Scales(NamedTuple):
    """One factor for each block of an FP8 matrix. The blocks at its edges may be incomplete."""

    extent: "Extent"
    block_shape: tuple[int, int]
    column_count: int  # Of the matrix.


class RowReader(NamedTuple):
    """A tensor whose rows are not one range of a file."""

    row_size_bytes: int
    read_rows: Callable[[Array], Array]  # Takes their indices.

    def read_into(self, view: memoryview, offset: int) -> None:
        first_row, remainder = divmod(offset, self.row_size_bytes)
        rows = self.read_rows(np.arange(first_row, -(-(offset + len(view)) // self.row_size_bytes)))
        view[:] = rows.tobytes()[remainder : remainder + len(view)]


class Extent(NamedTuple):
    """A byte range of a source file. `tensor_name` and `dtype` are empty unless it holds a tensor."""

    path: Path
    offset: int
    size_bytes: int
    tensor_name: str = ""
    dtype: str = ""
    group_dtype: np.dtype[np.void] | None = None  # If set, the tensor is quantized as it is read.
    # If set, the source holds FP8 codes, which are read as the bfloat16 values that `size_bytes` and `dtype` describe.
    scales: Fp8Scales | None = None
    values: RowReader | None = None  # If set, it replaces the byte range.
    groups: RowReader | None = None  # If set, it supplies the same values in `group_dtype`.

    def replace_group_dtype(self, group_dtype: np.dtype[np.void] | None) -> "Extent":
        return self if group_dtype is self.group_dtype else self._replace(group_dtype=group_dtype, groups=None)

    @property
    def packed_size_bytes(self) -> int:
        if self.group_dtype is None:
            return self.size_bytes
        return self.size_bytes // (GROUP_SIZE * ITEM_SIZES_BYTES[self.dtype]) * self.group_dtype.itemsize

    def read_into(self, view: memoryview, offset: int) -> None:
        """Fill `view` with the packed bytes at `offset`."""
        if self.group_dtype is None:
            self._read_source(view, offset)
            return
        first_group, remainder = divmod(offset, self.group_dtype.itemsize)
        group_count = -(-(remainder + len(view)) // self.group_dtype.itemsize)
        if self.groups:
            groups = np.empty(group_count, self.group_dtype)
            self.groups.read_into(groups.view(np.uint8).data, first_group * groups.itemsize)
        else:
            values = np.empty((group_count, GROUP_SIZE), VALUE_DTYPES[self.dtype])
            self._read_source(values.reshape(-1).view(np.uint8).data, first_group * values.strides[0])
            groups = quantize_values(values.reshape(1, -1), self.group_dtype)  # gguf loops over every 16 rows.
        if not np.isfinite(groups["scale"]).all():
            raise InvalidInputError(
                f"{self.path}: tensor {self.tensor_name} holds a NaN or a value too large to quantize"
            )
        view[:] = groups.tobytes()[remainder : remainder + len(view)]

    def _read_source(self, view: memoryview, offset: int) -> None:
        if self.values:
            self.values.read_into(view, offset)
        elif self.scales is None:
            self._read_file(view, offset)
        else:
            self._read_dequantized(self.scales, view, offset)

    @np.errstate(all="ignore")  # Packing refuses a non-finite weight.
    def _read_dequantized(self, scales: Fp8Scales, view: memoryview, offset: int) -> None:
        """Like transformers without a GPU, multiply in float32 and round to bfloat16."""
        (block_height, block_width), column_count = scales.block_shape, scales.column_count
        row_size_bytes = column_count * BFLOAT16_DTYPE.itemsize
        first_row, remainder = divmod(offset, row_size_bytes)
        codes = np.empty((-(-(remainder + len(view)) // row_size_bytes), column_count), np.uint8)
        self._read_file(codes.reshape(-1).data, first_row * column_count)
        first_block, stop_block = first_row // block_height, -(-(first_row + len(codes)) // block_height)
        factors = np.empty(
            (stop_block - first_block, -(-column_count // block_width)), VALUE_DTYPES[scales.extent.dtype]
        )
        scales.extent.read_into(factors.reshape(-1).view(np.uint8).data, first_block * factors.strides[0])
        column_factors = factors.astype(VALUE_DTYPE)[:, np.arange(column_count) // block_width]
        values = _FP8_VALUES.take(codes)
        values *= column_factors[(first_row + np.arange(len(codes))) // block_height - first_block]
        view[:] = values.astype(BFLOAT16_DTYPE).tobytes()[remainder : remainder + len(view)]

    def _read_file(self, view: memoryview, offset: int) -> None:
        try:
            with self.path.open("rb") as file:  # Buffered: one system call reads less than 2 GiB.
                file.seek(self.offset + offset)
                read_size_bytes = file.readinto(view)
        except OSError as error:
            raise InvalidInputError(f"{self.path}: {error.strerror}") from None
        if read_size_bytes != len(view):
            raise InvalidInputError(f"{self.path} was truncated while it was being published")


class StoredTensor(NamedTuple):
    extent: Extent  # Its `tensor_name` is that in the file, which may differ from the name in a block.
    shape: tuple[int, ...]


class PackedFile:
    """`header`, followed by the bytes of `extents`. The methods block and are thread-safe."""

    def __init__(self, header: bytes, extents: Sequence[Extent]) -> None:
        self._header = header
        self._extents = extents
        self._offsets = list(
            itertools.accumulate((extent.packed_size_bytes for extent in extents), initial=len(header))
        )
        self.size_bytes = self._offsets[-1]

    def read(self, offset: int, size_bytes: int) -> bytes:
        buffer = memoryview(bytearray(size_bytes))
        self.read_into(buffer, offset)
        return bytes(buffer)

    def read_into(self, buffer: memoryview, offset: int) -> None:
        """Fill `buffer` with the bytes at `offset`, which must all lie inside the file."""
        header = self._header[offset : offset + len(buffer)]
        buffer[: len(header)] = header
        for extent, extent_offset, view in self._split_buffer(buffer, offset):
            extent.read_into(view, extent_offset)

    def check_values(self, buffer: memoryview, offset: int) -> None:
        """Refuse an infinity or a NaN in `buffer`, which was read at `offset`, a multiple of 4."""
        for extent, _, view in self._split_buffer(buffer, offset):
            is_finite = True
            if extent.tensor_name.endswith("_proj_scales"):
                is_finite = bool(np.frombuffer(view, np.uint8).max() <= MAX_MXFP4_SCALE)
            elif extent.dtype in VALUE_DTYPES and extent.group_dtype is None:
                is_finite = are_values_finite(view, extent.dtype)
            if not is_finite:
                raise InvalidInputError(f"{extent.path}: tensor {extent.tensor_name} holds an infinity or a NaN")

    def _split_buffer(self, buffer: memoryview, offset: int) -> Iterator[tuple[Extent, int, memoryview]]:
        """Yield each extent that `buffer` overlaps, the offset within that extent, and the overlapping view."""
        first_index = max(bisect.bisect_right(self._offsets, offset) - 1, 0)
        for index in range(first_index, bisect.bisect_left(self._offsets, offset + len(buffer))):
            start = max(self._offsets[index], offset)
            view = buffer[start - offset : self._offsets[index + 1] - offset]
            yield self._extents[index], start - self._offsets[index], view
