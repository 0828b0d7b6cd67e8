"""The state of one file in the swarm, and of each link over which it is exchanged."""

import asyncio
import bisect
import collections
import itertools
import random
from collections.abc import Sequence
from typing import NamedTuple

from shardex.cache.layout import ShardKey
from shardex.cache.stored_shard import StoredShard
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError
from shardex.manifest.schema import VerifiedManifest
from shardex.swarm.bitmaps import decode_mask, encode_mask, iterate_indices
from shardex.swarm.messages import MAX_TOGGLE_COUNT, Bitmap, FileId, Offer
from shardex.swarm.stream import FrameStream

UPDATE_INTERVAL_S = 0.7


class ChunkMap:
    """Numbers the chunks of a file consecutively across its shards."""

    def __init__(self, keys: Sequence[ShardKey]) -> None:
        self.keys = keys
        *self.start_indices, self.chunk_count = itertools.accumulate((key.chunk_count for key in keys), initial=0)
        self.full_mask = (1 << self.chunk_count) - 1

    def check_index(self, chunk_index: int) -> None:
        if chunk_index >= self.chunk_count:
            raise ProtocolError(f"{chunk_index=} exceeds chunk_count={self.chunk_count}")

    def locate_chunk(self, chunk_index: int) -> tuple[int, int]:
        """Return the index of the chunk's shard, and the chunk's index within that shard."""
        self.check_index(chunk_index)
        shard_index = bisect.bisect_right(self.start_indices, chunk_index) - 1
        return shard_index, chunk_index - self.start_indices[shard_index]


class Transfer:
    def __init__(self, file_id: FileId, manifest: VerifiedManifest, shards: Sequence[StoredShard]) -> None:
        self.file_id = file_id
        self.manifest = manifest
        self.shards = shards
        self.chunk_map = ChunkMap([shard.key for shard in shards])
        self.links: list[Link] = []
        self.held_mask = 0  # Verified and on disk.
        self.is_closed = False
        self.refresh_held_mask()

        # Uploading.
        self.start_index = random.randrange(self.chunk_map.chunk_count)  # Breaks ties differently on each node.
        self.seen_mask = 0  # For an origin: chunks that some peer has had since the transfer was last idle.
        self.linked_at_s = 0.0

        # Downloading.
        self.claimed_mask = 0  # Accepted from some peer, and neither stored nor overdue.
        self.contested_mask = 0  # Abandoned or overdue once, so never reserved for one source again.
        self.committing_shards: set[StoredShard] = set()
        self.received_at_s = get_monotonic_s()
        self.source_ids: set[str] = set()
        self.disk_error: ShardexError | None = None
        self.search_task: asyncio.Task[None] | None = None  # Runs until the file is durable.

    @property
    def is_complete(self) -> bool:
        return self.held_mask == self.chunk_map.full_mask

    @property
    def is_durable(self) -> bool:
        return all(shard.is_complete for shard in self.shards)

    def locate_chunk(self, chunk_index: int) -> tuple[StoredShard, int]:
        shard_index, index_in_shard = self.chunk_map.locate_chunk(chunk_index)
        return self.shards[shard_index], index_in_shard

    def get_chunk_size(self, chunk_index: int) -> int:
        shard, index_in_shard = self.locate_chunk(chunk_index)
        return shard.key.get_chunk_size(index_in_shard)

    def refresh_held_mask(self) -> None:
        """Adopt the changes made through the cache: evictions, and chunks of shards that other files share."""
        pairs = zip(self.shards, self.chunk_map.start_indices, strict=True)
        self.held_mask = sum(shard.chunk_mask << start_index for shard, start_index in pairs)

    def clear_disk_error(self) -> None:
        self.disk_error = None

    def close_links(self, reason: object) -> None:
        for link in list(self.links):
            link.stream.close(reason)


class SentOffer(NamedTuple):
    candidates: tuple[int, ...]
    due_at_s: float  # When the upload limit has paid for the chunk.


class AcceptedOffer(NamedTuple):
    chunk_index: int
    needs_leaves: bool
    due_at_s: float


class Link:
    """One peer's stream for one file. Both ends upload and download over it, whichever of them dialled."""

    def __init__(self, stream: FrameStream, transfer: Transfer, is_inbound: bool) -> None:
        self.stream = stream
        self.transfer = transfer
        self.is_inbound = is_inbound
        self.peer_id = stream.peer_id
        self.has_bitmap = False
        self.peer_mask = 0  # The peer's `unneeded_mask`, as last reported.
        self.is_peer_complete = False
        self.active_at_s = get_monotonic_s()  # When a chunk last passed in either direction.
        self._reported_mask = 0
        self._reported_at_s = self.active_at_s

        # Uploading.
        self.sent_offers: collections.deque[SentOffer] = collections.deque()
        self.accepted_offers: list[AcceptedOffer] = []  # Until the end of this iteration of the event loop.
        self.offered_mask = 0  # The first candidate of each unanswered offer.
        self.upload_count = 0  # Chunks offered and not yet written.
        self.supplied_at_s = self.active_at_s  # When the peer last reported a chunk from another source.
        self.has_repeat_allowance = False  # For an origin: the peer may be offered one seen chunk.
        self.repeat_count = 0  # Seen chunks offered since `supplied_at_s`.

        # Downloading.
        self.received_offers: collections.deque[Offer] = collections.deque()
        self.accepted_at_s: dict[int, float] = {}  # By chunk index, until the chunk arrives.
        self.accepted_mask = 0  # Accepted on this link, until stored.
        self.claimed_mask = 0  # This link's part of the transfer's `claimed_mask`.
        self.is_overdue = False

    @property
    def unneeded_mask(self) -> int:
        return self.transfer.held_mask | self.transfer.claimed_mask | self.accepted_mask

    @property
    def has_accepted_chunk(self) -> bool:
        """Whether a chunk is on its way in either direction. An unanswered offer does not count."""
        return bool(self.accepted_at_s) or self.upload_count > len(self.sent_offers)

    def is_update_due(self, now_s: float) -> bool:
        """Offers and answers carry most changes. Only a chunk that is needed again cannot wait for one."""
        changed_mask = self._reported_mask ^ self.unneeded_mask
        is_stale = now_s - self._reported_at_s > UPDATE_INTERVAL_S
        return bool(changed_mask if is_stale else changed_mask & self._reported_mask)

    def send_bitmap(self) -> None:
        self._reported_mask = self.unneeded_mask
        self.stream.send(Bitmap(self.transfer.file_id, encode_mask(self._reported_mask), self.transfer.is_complete))

    def take_toggles(self) -> tuple[int, ...]:
        """Return the unreported changes, which the caller must send. If they are too many, send a bitmap instead."""
        self._reported_at_s = get_monotonic_s()
        changed_mask = self._reported_mask ^ self.unneeded_mask
        if changed_mask.bit_count() > MAX_TOGGLE_COUNT:
            self.send_bitmap()
            return ()
        self._reported_mask ^= changed_mask
        return tuple(iterate_indices(changed_mask))

    def apply_bitmap(self, bitmap: Bitmap) -> None:
        mask = decode_mask(bitmap.bits)
        if bitmap.file_id != self.transfer.file_id or mask > self.transfer.chunk_map.full_mask:
            raise ProtocolError(f"the bitmap does not describe path={self.transfer.file_id.path}")
        self.peer_mask, self.is_peer_complete, self.has_bitmap = mask, bitmap.is_complete, True
        self.supplied_at_s = get_monotonic_s()

    def apply_toggles(self, toggles: tuple[int, ...], accepted_index: int | None = None) -> None:
        for chunk_index in toggles:
            self.transfer.chunk_map.check_index(chunk_index)
            self.peer_mask ^= 1 << chunk_index
        if toggles and toggles != (accepted_index,):
            self.supplied_at_s, self.repeat_count = get_monotonic_s(), 0
