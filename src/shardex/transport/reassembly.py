"""Joins the chunks of one large message."""

import io
import os
import tempfile
import weakref
from pathlib import Path

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, UnavailableError
from shardex.transport.file_buffer import FileBuffer
from shardex.transport.flow_control import MIN_CHUNK_SIZE_BYTES
from shardex.transport.messages import MessageChunk

_BINARY_HEADER_SIZES_BYTES = {b"\xc4": 2, b"\xc5": 3, b"\xc6": 5}  # By MessagePack type.


class Reassembly:
    """Memory grows with the bytes received, not with the size that the first chunk announces."""

    def __init__(self, first_chunk: MessageChunk, buffer: FileBuffer | None = None) -> None:
        """If the message is a byte string, its bytes go to `buffer` instead of `content`."""
        self._header_size_bytes = _BINARY_HEADER_SIZES_BYTES.get(bytes(first_chunk.content[:1]), 0)
        self.buffer = buffer if self._header_size_bytes else None
        self.received_bytes = 0
        self.content = bytearray()  # The bytes that follow those in `_file`.
        self.started_at_s = get_monotonic_s()
        self._file: io.FileIO | None = None
        self._size_bytes = first_chunk.total_size_bytes

    def add_chunk(self, chunk: MessageChunk) -> bool:
        """Return whether the message is complete."""
        offset, size_bytes = self.received_bytes, len(chunk.content)
        missing_bytes = self._size_bytes - offset
        if chunk.offset != offset or not min(missing_bytes, MIN_CHUNK_SIZE_BYTES) <= size_bytes <= missing_bytes:
            raise ProtocolError(
                f"chunk with offset={chunk.offset} and size_bytes={size_bytes} does not continue "
                f"a message at byte {offset} of {self._size_bytes}"
            )
        if self.buffer is None:
            self.content += chunk.content
        else:
            self.buffer.append_bytes(chunk.content[0 if offset else self._header_size_bytes :])
        self.received_bytes += size_bytes
        return size_bytes == missing_bytes

    def spill_content(self, directory: Path | None) -> None:
        """Move `content` to an unlinked file in `directory`, as far as the disk takes it. Raise OSError."""
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=directory)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        self.content = self.content[self._file.write(self.content) :]

    def read_content(self) -> bytes | bytearray:
        if self._file is None:
            return self.content
        try:
            return os.pread(self._file.fileno(), self.received_bytes, 0) + self.content
        except OSError as error:
            raise UnavailableError(f"cannot read a message from the disk: {error.strerror}") from None
