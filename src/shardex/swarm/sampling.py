"""Downloads a sample of a source's chunks in order to judge the source, and stores nothing."""

import asyncio
import random
from collections.abc import Awaitable, Callable

from shardex.cache.layout import ShardKey, get_shard_keys
from shardex.cache.stored_shard import verify_chunk, verify_leaves
from shardex.errors import ProtocolError, UnavailableError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.swarm.bitmaps import encode_mask
from shardex.swarm.messages import Answer, Bitmap, Chunk, FileId, LinkMessage, Offer
from shardex.swarm.received_batch import authenticate_chunk
from shardex.swarm.stream import FrameStream
from shardex.swarm.transfer import ChunkMap

# A source that alters 5% of its chunks passes this many with probability 2e-6.
SAMPLE_CHUNK_COUNT = 256
MAX_ROUND_COUNT = 64  # A small file is fetched repeatedly.
SAMPLING_TIMEOUT_S = 90.0
OFFER_TIMEOUT_S = 15.0
_MAX_QUEUED_FRAME_COUNT = 64


async def sample_source(
    open_stream: Callable[[], Awaitable[FrameStream]], manifest: VerifiedManifest, file: FileEntry, reported_index: int
) -> None:
    """Raise VerificationError if the source provably sends wrong bytes.

    Silence and corruption in transit prove nothing: they raise UnavailableError and ProtocolError.
    """
    chunk_map = ChunkMap(get_shard_keys(manifest, file))
    chunk_map.check_index(reported_index)
    sample_count = min(SAMPLE_CHUNK_COUNT, chunk_map.chunk_count)
    try:
        async with asyncio.timeout(SAMPLING_TIMEOUT_S):
            for _ in range(min(MAX_ROUND_COUNT, SAMPLE_CHUNK_COUNT // sample_count)):
                indices = {reported_index, *random.sample(range(chunk_map.chunk_count), sample_count)}
                stream = await open_stream()
                try:
                    await _SamplingRound(stream, chunk_map, indices).run(FileId(manifest.manifest_id, file.path))
                finally:
                    stream.close("the sample is complete")
    except TimeoutError:
        raise UnavailableError(f"the source did not supply the sample of path={file.path} in time") from None


class _SamplingRound:
    """Behaves as a downloader that lacks exactly the chunks in `indices`."""

    def __init__(self, stream: FrameStream, chunk_map: ChunkMap, indices: set[int]) -> None:
        self._stream = stream
        self._chunk_map = chunk_map
        self._needed_indices = indices
        self._accepted_indices: set[int] = set()
        self._leaves: dict[ShardKey, bytes] = {}
        self._frames: asyncio.Queue[tuple[LinkMessage, memoryview] | None] = asyncio.Queue()
        stream.on_frame = self._queue_frame
        stream.on_close = lambda: self._frames.put_nowait(None)

    async def run(self, file_id: FileId) -> None:
        mask = self._chunk_map.full_mask ^ sum(1 << index for index in self._needed_indices)
        self._stream.send(Bitmap(file_id, encode_mask(mask), False))
        while self._needed_indices or self._accepted_indices:
            match await asyncio.wait_for(self._frames.get(), OFFER_TIMEOUT_S):
                case None:
                    raise UnavailableError("the source closed the link before the sample was complete")
                case (Offer() as offer, _):
                    self._answer_offer(offer)
                case (Chunk() as message, payload):
                    await self._verify_chunk(message, payload)

    def _queue_frame(self, message: LinkMessage, payload: memoryview) -> None:
        if self._frames.qsize() >= _MAX_QUEUED_FRAME_COUNT:
            raise ProtocolError(f"more than {_MAX_QUEUED_FRAME_COUNT} unprocessed frames")
        self._frames.put_nowait((message, payload))

    def _answer_offer(self, offer: Offer) -> None:
        chunk_index = next((index for index in offer.candidates if index in self._needed_indices), None)
        if chunk_index is None:
            self._stream.send(Answer((), None, False))
            return
        self._needed_indices.remove(chunk_index)
        self._accepted_indices.add(chunk_index)
        key = self._chunk_map.keys[self._chunk_map.locate_chunk(chunk_index)[0]]
        self._stream.send(Answer((chunk_index,), chunk_index, key not in self._leaves))

    async def _verify_chunk(self, message: Chunk, payload: memoryview) -> None:
        if message.chunk_index not in self._accepted_indices:
            raise ProtocolError(f"chunk_index={message.chunk_index} was not accepted")
        self._accepted_indices.remove(message.chunk_index)
        shard_index, index_in_shard = self._chunk_map.locate_chunk(message.chunk_index)
        key = self._chunk_map.keys[shard_index]
        chunk = await asyncio.to_thread(authenticate_chunk, message, payload)
        if key not in self._leaves:
            await asyncio.to_thread(verify_leaves, key, message.leaves)
            self._leaves[key] = message.leaves
        verify_chunk(key, self._leaves[key], index_in_shard, chunk)
