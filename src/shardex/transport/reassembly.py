"""Joins the chunks of one large message."""

from shardex.errors import ProtocolError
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
        self._offset = 0
        self.content = bytearray()
        self._size_bytes = first_chunk.total_size_bytes

    def add_chunk(self, chunk: MessageChunk) -> bool:
        """Return whether the message is complete."""
        offset, size_bytes = self._offset, len(chunk.content)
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
        self._offset += size_bytes
        return size_bytes == missing_bytes
