"""Offers chunks to peers, and sends the accepted ones."""

import asyncio
import random
from collections.abc import Callable

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, VerificationError
from shardex.manifest.merkle import hash_leaf
from shardex.swarm.limits import MAX_BATCH_CHUNK_COUNT, RateLimiter, is_window_open
from shardex.swarm.messages import Answer, Chunk, Offer
from shardex.swarm.resources import Resources
from shardex.swarm.scheduler import select_offer
from shardex.swarm.transfer import AcceptedOffer, Link, SentOffer, Transfer
from shardex.swarm.trigger import Trigger
from shardex.tasks import start_task
from shardex.trust.state import TrustState


def _read_chunks(transfer: Transfer, offers: list[AcceptedOffer], destinations: list[memoryview]) -> list[Chunk]:
    """Fill `destinations` with verified chunks, and return the message that precedes each."""
    messages = []
    for offer, destination in zip(offers, destinations, strict=True):
        shard, index_in_shard = transfer.locate_chunk(offer.chunk_index)
        leaf = shard.read_chunk(index_in_shard, destination)
        messages.append(Chunk(offer.chunk_index, leaf, shard.leaves if offer.needs_leaves else b""))
    return messages


class Uploader:
    """Calls `on_corruption` when a chunk fails verification on its way from the disk."""

    def __init__(
        self,
        trust: TrustState,
        resources: Resources,
        bytes_per_s: int | None,
        is_origin: bool,
        on_corruption: Callable[[Transfer], None],
    ) -> None:
        self.alter_chunk: Callable[[bytes], bytes] | None = None
        self._trust = trust
        self._resources = resources
        self._limiter = RateLimiter(bytes_per_s)
        self._is_origin = is_origin
        self._on_corruption = on_corruption
        self._changed_transfers: set[Transfer] = set()  # Those that may have something to offer.
        self._upload_count = 0
        self._trigger = Trigger(self._send_offers)

    def reconsider(self, transfer: Transfer) -> None:
        """Look for offers to make, because the chunks or the links of `transfer` have changed."""
        if not self._changed_transfers and not self._upload_count:
            self._limiter.discard_allowance()  # Idle time earns no burst.
        self._changed_transfers.add(transfer)
        self._trigger.schedule(self._limiter.get_delay_s())

    def handle_answer(self, link: Link, answer: Answer) -> None:
        if not link.sent_offers or answer.chunk_index not in (None, *link.sent_offers[0].candidates):
            raise ProtocolError(f"chunk_index={answer.chunk_index} was not offered")
        (first_index, *_), due_at_s = link.sent_offers.popleft()
        link.offered_mask &= ~(1 << first_index)
        self._limiter.charge(-link.transfer.get_chunk_size(first_index))
        if answer.chunk_index is None:
            self._finish_uploads(link, 1)
        else:
            self._limiter.charge(link.transfer.get_chunk_size(answer.chunk_index))
            if not link.accepted_offers:  # The answers that arrived together form batches.
                asyncio.get_running_loop().call_soon(self._start_uploads, link)
            link.accepted_offers.append(AcceptedOffer(answer.chunk_index, answer.needs_leaves, due_at_s))

    def remove_link(self, link: Link) -> None:
        self._upload_count -= len(link.sent_offers)
        link.sent_offers.clear()

    def _send_offers(self) -> None:
        # An offer reserves its chunk's bandwidth, so the answer and the disk read overlap the wait for the limit.
        while self._changed_transfers:
            if delay_s := self._limiter.get_delay_s():
                self._trigger.schedule(delay_s)
                return
            transfer = random.choice(list(self._changed_transfers))
            if not self._send_offer(transfer):
                self._changed_transfers.remove(transfer)

    def _send_offer(self, transfer: Transfer) -> bool:
        ready_links = [
            link
            for link in transfer.links
            if link.has_bitmap and not link.is_peer_complete and is_window_open(link.upload_count, self._upload_count)
        ]
        if not ready_links or not (offer := select_offer(transfer, ready_links, self._is_origin, get_monotonic_s())):
            return False
        link, candidates = offer
        link.offered_mask |= 1 << candidates[0]
        link.upload_count += 1
        self._upload_count += 1
        self._limiter.charge(transfer.get_chunk_size(candidates[0]))
        link.sent_offers.append(SentOffer(candidates, get_monotonic_s() + self._limiter.get_delay_s()))
        link.stream.send(Offer(link.take_toggles(), candidates))
        return True

    def _start_uploads(self, link: Link) -> None:
        while offers := link.accepted_offers[:MAX_BATCH_CHUNK_COUNT]:
            del link.accepted_offers[:MAX_BATCH_CHUNK_COUNT]
            start_task(self.upload_chunks(link, offers))

    async def upload_chunks(self, link: Link, offers: list[AcceptedOffer]) -> None:
        transfer, buffers = link.transfer, self._resources.buffers
        contents = [buffers.acquire(transfer.get_chunk_size(offer.chunk_index)) for offer in offers]
        try:
            messages = await self._resources.chunk_workers.run(_read_chunks, transfer, offers, contents)
            for offer, message, content in zip(offers, messages, contents, strict=True):
                if (delay_s := offer.due_at_s - get_monotonic_s()) > 0:
                    await asyncio.sleep(delay_s)
                self._send_chunk(link, message, content)
            await link.stream.drain()
            if not link.stream.is_closed:
                buffers.release(contents)
                self._resources.counters.uploaded_bytes += sum(map(len, contents))
                link.active_at_s = get_monotonic_s()
        except VerificationError:
            self._on_corruption(transfer)
        except ShardexError as error:
            link.stream.close(error)
        finally:
            self._finish_uploads(link, len(offers))

    def _send_chunk(self, link: Link, message: Chunk, content: memoryview) -> None:
        self._trust.require(link.transfer.manifest)
        if self.alter_chunk:
            content = memoryview(self.alter_chunk(bytes(content)))
            message = Chunk(message.chunk_index, hash_leaf(content), message.leaves)
        link.stream.send(message, content)

    def _finish_uploads(self, link: Link, chunk_count: int) -> None:
        link.upload_count -= chunk_count
        self._upload_count -= chunk_count
        self.reconsider(link.transfer)
