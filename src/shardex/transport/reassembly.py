"""Joins the chunks of one large message."""

from shardex.errors import ProtocolError
from shardex.transport.flow_control import MIN_CHUNK_SIZE_BYTES
from shardex.transport.messages import MessageChunk


class Reassembly:
    """Memory grows with the bytes received, not with the size that the first chunk announces."""

    def __init__(self, first_chunk: MessageChunk) -> None:
        self.content = bytearray()
        self._size_bytes = first_chunk.total_size_bytes

    def add_chunk(self, chunk: MessageChunk) -> bool:
        """Return whether `content` is complete."""
        offset, size_bytes = len(self.content), len(chunk.content)
        missing_bytes = self._size_bytes - offset
        if chunk.offset != offset or not min(missing_bytes, MIN_CHUNK_SIZE_BYTES) <= size_bytes <= missing_bytes:
            raise ProtocolError(
                f"chunk with offset={chunk.offset} and size_bytes={size_bytes} does not continue "
                f"a message at byte {offset} of {self._size_bytes}"
            )
        self.content += chunk.content
        return size_bytes == missing_bytes
