"""Offers chunks to peers, and sends the accepted ones."""

import asyncio
import random
from collections.abc import Callable

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, VerificationError
from shardex.manifest.merkle import hash_leaf
from shardex.swarm.limits import RateLimiter
from shardex.swarm.messages import Answer, Chunk, Offer
from shardex.swarm.resources import Resources, Trigger, is_window_open
from shardex.swarm.scheduler import select_offer
from shardex.swarm.transfer import Link, SentOffer, Transfer
from shardex.tasks import start_task
from shardex.trust.state import TrustState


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
            self._finish_upload(link)
        else:
            self._limiter.charge(link.transfer.get_chunk_size(answer.chunk_index))
            start_task(self.upload_chunk(link, answer.chunk_index, answer.needs_leaves, due_at_s))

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

    async def upload_chunk(self, link: Link, chunk_index: int, needs_leaves: bool, due_at_s: float) -> None:
        shard, index_in_shard = link.transfer.locate_chunk(chunk_index)
        content = self._resources.buffers.acquire(shard.key.get_chunk_size(index_in_shard))
        try:
            leaf = await self._resources.chunk_workers.run(shard.read_chunk, index_in_shard, content)
            if (delay_s := due_at_s - get_monotonic_s()) > 0:
                await asyncio.sleep(delay_s)
            self._trust.require(link.transfer.manifest)
            if self.alter_chunk:
                content = memoryview(self.alter_chunk(bytes(content)))
                leaf = hash_leaf(content)
            link.stream.send(Chunk(chunk_index, leaf, shard.leaves if needs_leaves else b""), content)
            await link.stream.drain()
            if not link.stream.is_closed:
                self._resources.buffers.release(content)
                self._resources.counters.uploaded_bytes += len(content)
                link.active_at_s = get_monotonic_s()
        except VerificationError:
            self._on_corruption(link.transfer)
        except ShardexError as error:
            link.stream.close(error)
        finally:
            self._finish_upload(link)

    def _finish_upload(self, link: Link) -> None:
        link.upload_count -= 1
        self._upload_count -= 1
        self.reconsider(link.transfer)
