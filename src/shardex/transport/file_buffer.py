"""Byte strings that are kept on disk, and calls that send them without loading them."""

import contextlib
import io
import os
import secrets
import tempfile
import weakref
from pathlib import Path
from typing import cast

import msgspec
from msgspec import Raw

MAX_TAIL_SIZE_BYTES = 256 << 10
_BIN32_TYPE = b"\xc6"  # MessagePack: a 4-byte size and the bytes follow.
_PLACEHOLDER = secrets.token_bytes(32)  # It is never sent, so no peer can put it into a message.


class FileBuffer:
    """Bytes in an unlinked file in `directory`, except for a tail in memory. If the disk fails, the tail grows."""

    def __init__(self, directory: Path | None) -> None:
        self.directory = directory
        self._file: io.FileIO | None = None
        self._file_size_bytes = 0
        self._tail = bytearray()

    def __len__(self) -> int:
        return self._file_size_bytes + len(self._tail)

    def __getitem__(self, key: slice) -> bytes:
        start, stop, _ = key.indices(len(self))
        file_size_bytes, head = self._file_size_bytes, b""
        if self._file and start < min(stop, file_size_bytes):
            head = os.pread(self._file.fileno(), min(stop, file_size_bytes) - start, start)
        tail = self._tail[max(0, start - file_size_bytes) : max(0, stop - file_size_bytes)]
        return head + tail if tail else head

    def append_bytes(self, content: bytes | memoryview) -> None:
        self._tail += content
        if len(self._tail) > MAX_TAIL_SIZE_BYTES:
            with contextlib.suppress(OSError):
                self._write_tail()

    def truncate(self, size_bytes: int) -> None:
        self._file_size_bytes = min(self._file_size_bytes, size_bytes)
        del self._tail[size_bytes - self._file_size_bytes :]

    def _write_tail(self) -> None:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self.directory)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        size_bytes = os.pwrite(self._file.fileno(), self._tail, self._file_size_bytes)
        self._file_size_bytes += size_bytes
        del self._tail[:size_bytes]


class SplicedContent:
    """An encoded message whose FileBuffers are read as their chunks are sent."""

    def __init__(self, pieces: list[bytes | FileBuffer]) -> None:
        self._pieces = pieces

    def __len__(self) -> int:
        return sum(map(len, self._pieces))

    def __getitem__(self, key: slice) -> bytes:
        start, stop, _ = key.indices(len(self))
        parts = []
        for piece in self._pieces:
            parts.append(piece[max(0, start) : max(0, stop)])
            start, stop = start - len(piece), stop - len(piece)
        return b"".join(parts)


class SplicingEncoder:
    """Encodes one request, with a placeholder for the content of each FileBuffer."""

    def __init__(self) -> None:
        self.buffers: list[FileBuffer] = []

    def encode_request(self, request: object) -> Raw:
        return Raw(msgspec.msgpack.encode(request, enc_hook=self._encode_buffer))

    def splice_buffers(self, content: bytes) -> bytes | SplicedContent:
        """`content` contains the result of `encode_request`."""
        if not self.buffers:
            return content
        first_part, *parts = content.split(_PLACEHOLDER)
        pieces: list[bytes | FileBuffer] = [first_part]
        for pair in zip(self.buffers, parts, strict=True):
            pieces += pair
        return SplicedContent(pieces)

    def _encode_buffer(self, value: object) -> Raw:
        if not isinstance(value, FileBuffer):
            raise TypeError(f"cannot encode an object of type={type(value).__name__}")
        self.buffers.append(value)
        return Raw(_BIN32_TYPE + len(value).to_bytes(4) + _PLACEHOLDER)


def cast_to_field(content: bytes | FileBuffer) -> bytes:
    """Return `content` for a bytes field of a request. The peer receives bytes; the sender may only slice it."""
    return cast(bytes, content)
