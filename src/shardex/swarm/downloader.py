"""Accepts offers, and verifies and stores the chunks that arrive."""

import collections
import statistics
from typing import Protocol

from shardex.cache.stored_shard import StoredShard
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, UnavailableError, VerificationError
from shardex.swarm.limits import MAX_BATCH_CHUNK_COUNT, SHARED_WINDOW_COUNT, RateLimiter, is_window_open
from shardex.swarm.messages import MAX_WINDOW_COUNT, Answer, Chunk, Offer
from shardex.swarm.received_batch import ReceivedBatch, TamperingError
from shardex.swarm.resources import Resources
from shardex.swarm.transfer import Link, Transfer
from shardex.swarm.trigger import Trigger
from shardex.tasks import start_task
from shardex.trust.state import TrustState

# A chunk is overdue, and is accepted from another source, after this multiple of the median delivery time.
OVERDUE_FACTOR = 4
MIN_OVERDUE_TIMEOUT_S = 1.0
MAX_BATCH_DELAY_S = 0.02  # How long a received chunk may wait for the rest of its batch.
_DELIVERY_SAMPLE_COUNT = 16


class DownloadObserver(Protocol):
    def handle_progress(self, transfer: Transfer) -> None: ...

    def handle_tampering(self, link: Link, chunk_index: int, error: VerificationError) -> None: ...

    def handle_faulty_link(self, link: Link, error: ShardexError) -> None: ...

    def handle_disk_error(self, transfer: Transfer, error: ShardexError) -> None: ...


class Downloader:
    def __init__(
        self, trust: TrustState, resources: Resources, bytes_per_s: int | None, observer: DownloadObserver
    ) -> None:
        self._trust = trust
        self._resources = resources
        self._limiter = RateLimiter(bytes_per_s)
        self._observer = observer
        self._offering_links: dict[Link, None] = {}  # Those with unanswered offers, longest waiting first.
        self._accepted_count = 0
        self._storing_count = 0
        self._delivery_times_s = collections.deque([0.0], _DELIVERY_SAMPLE_COUNT)
        self._trigger = Trigger(self._answer_offers)
        self._open_batches: dict[Link, ReceivedBatch] = {}
        self._batch_trigger = Trigger(self._close_batches)

    def handle_offer(self, link: Link, offer: Offer) -> None:
        if len(link.received_offers) + len(link.accepted_at_s) >= MAX_WINDOW_COUNT:
            raise ProtocolError(f"more than {MAX_WINDOW_COUNT} outstanding offers")
        link.transfer.chunk_map.check_index(max(offer.candidates))
        link.received_offers.append(offer)
        self._offering_links[link] = None
        self._answer_offers()

    def handle_chunk(self, link: Link, message: Chunk, payload: memoryview) -> None:
        self._trust.require(link.transfer.manifest)
        if message.chunk_index not in link.accepted_at_s:
            raise ProtocolError(f"chunk_index={message.chunk_index} was not accepted")
        link.active_at_s = get_monotonic_s()
        self._delivery_times_s.append(link.active_at_s - link.accepted_at_s.pop(message.chunk_index))
        link.is_overdue = link.is_overdue and bool(link.accepted_at_s)
        # The claim now lasts until the chunk is stored, even if the link closes.
        link.claimed_mask &= ~(1 << message.chunk_index)
        self._accepted_count -= 1
        self._storing_count += 1
        self._add_to_batch(link, message, payload)

    def expire_claims(self, transfer: Transfer) -> None:
        """Let other sources supply the chunks of each link that has fallen behind."""
        timeout_s = max(MIN_OVERDUE_TIMEOUT_S, OVERDUE_FACTOR * statistics.median(self._delivery_times_s))
        deadline_s = get_monotonic_s() - timeout_s
        for link in transfer.links:
            if link.claimed_mask and min(link.accepted_at_s.values()) < deadline_s:
                link.is_overdue = True
                self._release_claims(link)

    def remove_link(self, link: Link) -> None:
        self._release_claims(link)
        self._accepted_count -= len(link.accepted_at_s)
        link.accepted_at_s.clear()
        link.received_offers.clear()
        self._offering_links.pop(link, None)
        self._trigger.schedule()

    def commit_shard(self, transfer: Transfer, shard: StoredShard) -> None:
        """Start moving `shard` to the cache, if it has all its chunks."""
        if shard.has_all_chunks and not shard.is_complete and shard not in transfer.committing_shards:
            transfer.committing_shards.add(shard)
            start_task(self._run_commit(transfer, shard))

    def _release_claims(self, link: Link) -> None:
        link.transfer.claimed_mask &= ~link.claimed_mask
        link.transfer.contested_mask |= link.claimed_mask
        link.claimed_mask = 0

    def _answer_offers(self) -> None:
        """Answer while there is capacity. An unanswered offer is what applies backpressure to its source."""
        while self._storing_count < SHARED_WINDOW_COUNT and (link := self._select_link()):
            if delay_s := self._limiter.get_delay_s():
                self._trigger.schedule(delay_s)
                return
            del self._offering_links[link]
            if len(link.received_offers) > 1:
                self._offering_links[link] = None
            self._answer_offer(link, link.received_offers.popleft())

    def _select_link(self) -> Link | None:
        for link in self._offering_links:
            if not link.is_overdue and is_window_open(len(link.accepted_at_s), self._accepted_count):
                return link
        return None

    def _answer_offer(self, link: Link, offer: Offer) -> None:
        transfer = link.transfer
        unneeded_mask = link.unneeded_mask
        chunk_index = next((index for index in offer.candidates if not unneeded_mask >> index & 1), None)
        needs_leaves = False
        if chunk_index is not None:
            link.accepted_at_s[chunk_index] = get_monotonic_s()
            link.accepted_mask |= 1 << chunk_index
            link.claimed_mask |= 1 << chunk_index & ~transfer.contested_mask
            transfer.claimed_mask |= link.claimed_mask
            self._accepted_count += 1
            self._limiter.charge(transfer.get_chunk_size(chunk_index))
            needs_leaves = not transfer.locate_chunk(chunk_index)[0].leaves
        link.stream.send(Answer(link.take_toggles(), chunk_index, needs_leaves))

    def _add_to_batch(self, link: Link, message: Chunk, payload: memoryview) -> None:
        """Collect the chunks that arrive in quick succession. A batch never waits for a chunk that was not accepted."""
        shard, index_in_shard = link.transfer.locate_chunk(message.chunk_index)
        batch = self._open_batches.get(link)
        if batch and batch.shard is not shard:
            self._close_batch(link, batch)
        batch = self._open_batches.setdefault(link, ReceivedBatch(shard))
        batch.add_chunk(index_in_shard, message, payload)
        if batch.chunk_mask.bit_count() == MAX_BATCH_CHUNK_COUNT or not link.accepted_at_s:
            self._close_batch(link, batch)
        else:
            self._batch_trigger.schedule(MAX_BATCH_DELAY_S)

    def _close_batches(self) -> None:
        for link, batch in list(self._open_batches.items()):
            self._close_batch(link, batch)

    def _close_batch(self, link: Link, batch: ReceivedBatch) -> None:
        del self._open_batches[link]
        start_task(self._store_batch(link, batch))

    async def _store_batch(self, link: Link, batch: ReceivedBatch) -> None:
        transfer, payloads = link.transfer, batch.payloads
        try:
            await self._resources.chunk_workers.run(batch.store_chunks)
        except TamperingError as error:
            self._observer.handle_tampering(link, error.chunk_index, error)
        except ProtocolError as error:
            self._resources.counters.corrupted_chunk_count += 1
            self._observer.handle_faulty_link(link, error)
        except UnavailableError as error:
            self._observer.handle_disk_error(transfer, error)
        else:
            transfer.held_mask |= batch.chunk_mask
            transfer.received_at_s = get_monotonic_s()
            transfer.source_ids.add(link.peer_id)
            self._resources.counters.downloaded_bytes += sum(map(len, payloads))
            self.commit_shard(transfer, batch.shard)
            self._observer.handle_progress(transfer)
        finally:
            transfer.claimed_mask &= ~batch.chunk_mask
            link.accepted_mask &= ~batch.chunk_mask
            self._storing_count -= len(payloads)
        self._resources.buffers.release(payloads)
        self._answer_offers()

    async def _run_commit(self, transfer: Transfer, shard: StoredShard) -> None:
        try:
            await self._resources.run_file_operation(shard.commit)
        except UnavailableError as error:
            self._observer.handle_disk_error(transfer, error)
        else:
            self._observer.handle_progress(transfer)
        finally:
            transfer.committing_shards.remove(shard)
