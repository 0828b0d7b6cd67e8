"""Chunks from one source that a worker verifies and writes in one call."""

from shardex.cache.stored_shard import HashedChunk, StoredShard, verify_chunk
from shardex.errors import ProtocolError, VerificationError
from shardex.swarm.messages import Chunk


class TamperingError(VerificationError):
    """The source provably sent wrong bytes, or wrong leaves, with `chunk_index`."""

    def __init__(self, chunk_index: int, cause: VerificationError) -> None:
        super().__init__(*cause.args)
        self.chunk_index = chunk_index


def authenticate_chunk(message: Chunk, payload: memoryview) -> HashedChunk:
    """Hash `payload`, and raise ProtocolError unless it is what the source sent.

    Only a chunk that passes this check can be held against its source.
    """
    chunk = HashedChunk(payload)
    if chunk.leaf != message.leaf:
        raise ProtocolError(f"chunk_index={message.chunk_index} was corrupted in transit")
    return chunk


class ReceivedBatch:
    """Unverified chunks of one shard."""

    def __init__(self, shard: StoredShard) -> None:
        self.shard = shard
        self.chunk_mask = 0  # By index in the file.
        self._frames: dict[int, tuple[Chunk, memoryview]] = {}  # By index in the shard.

    @property
    def payloads(self) -> list[memoryview]:
        return [payload for _, payload in self._frames.values()]

    def add_chunk(self, index_in_shard: int, message: Chunk, payload: memoryview) -> None:
        self.chunk_mask |= 1 << message.chunk_index
        self._frames[index_in_shard] = (message, payload)

    def store_chunks(self) -> None:
        """Write the chunks if all of them verify. Blocks. Raises TamperingError, ProtocolError or UnavailableError."""
        self.shard.write_chunks({index: self._verify_chunk(index, *frame) for index, frame in self._frames.items()})

    def _verify_chunk(self, index_in_shard: int, message: Chunk, payload: memoryview) -> HashedChunk:
        chunk = authenticate_chunk(message, payload)
        try:
            if not self.shard.leaves:
                self.shard.set_leaves(message.leaves)
            verify_chunk(self.shard.key, self.shard.leaves, index_in_shard, chunk)
        except VerificationError as error:
            raise TamperingError(message.chunk_index, error) from None
        return chunk
