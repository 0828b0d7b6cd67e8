"""A file of a manifest, read from the model directory on demand so that publishing needs no second copy."""

import bisect
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from shardex.errors import InvalidInputError
from shardex.model.safetensors_format import are_values_finite


class Extent(NamedTuple):
    """A byte range of a source file. `tensor_name` and `dtype` are empty unless it holds a tensor."""

    path: Path
    offset: int
    size_bytes: int
    tensor_name: str = ""
    dtype: str = ""


class PackedFile:
    """`header`, followed by the bytes of `extents`. The methods block and are thread-safe."""

    def __init__(self, header: bytes, extents: Sequence[Extent]) -> None:
        self._header = header
        self._extents = extents
        self._offsets = list(itertools.accumulate((extent.size_bytes for extent in extents), initial=len(header)))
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
            try:
                with extent.path.open("rb") as file:  # Buffered: one system call reads less than 2 GiB.
                    file.seek(extent.offset + extent_offset)
                    read_size_bytes = file.readinto(view)
            except OSError as error:
                raise InvalidInputError(f"{extent.path}: {error.strerror}") from None
            if read_size_bytes != len(view):
                raise InvalidInputError(f"{extent.path} was truncated while it was being published")

    def check_values(self, buffer: memoryview, offset: int) -> None:
        """Refuse an infinity or a NaN in `buffer`, which was read at `offset`, a multiple of 4."""
        for extent, _, view in self._split_buffer(buffer, offset):
            if extent.dtype and not are_values_finite(view, extent.dtype):
                raise InvalidInputError(f"{extent.path}: tensor {extent.tensor_name} holds an infinity or a NaN")

    def _split_buffer(self, buffer: memoryview, offset: int) -> Iterator[tuple[Extent, int, memoryview]]:
        """Yield each extent that `buffer` overlaps, the offset within that extent, and the overlapping view."""
        first_index = max(bisect.bisect_right(self._offsets, offset) - 1, 0)
        for index in range(first_index, bisect.bisect_left(self._offsets, offset + len(buffer))):
            start = max(self._offsets[index], offset)
            view = buffer[start - offset : self._offsets[index + 1] - offset]
            yield self._extents[index], start - self._offsets[index], view
