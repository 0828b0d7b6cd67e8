"""Runs a node's transfers: routes the messages of their links, and reacts to progress and faults."""

import asyncio
import functools
import logging
from collections.abc import Callable

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, UnavailableError, VerificationError
from shardex.swarm.downloader import Downloader
from shardex.swarm.limits import TransferLimits
from shardex.swarm.messages import Answer, Bitmap, Chunk, FileId, LinkMessage, Offer, ReportTampering, Update
from shardex.swarm.peers import PeerManager
from shardex.swarm.resources import Resources
from shardex.swarm.transfer import Link, Transfer
from shardex.swarm.trigger import Trigger
from shardex.swarm.uploader import Uploader
from shardex.tasks import start_task
from shardex.transport.endpoint import Endpoint
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)

TICK_INTERVAL_S = 0.25
IDLE_TIMEOUT_S = 180.0
DISK_RETRY_DELAY_S = 5.0
ORIGIN_RESET_DELAY_S = 1.0


class Exchange:
    """Calls `on_settled` whenever a transfer becomes durable or fails."""

    def __init__(
        self,
        node_id: str,
        endpoint: Endpoint,
        trust: TrustState,
        resources: Resources,
        limits: TransferLimits,
        is_origin: bool,
        on_settled: Callable[[], None],
    ) -> None:
        self.transfers: dict[FileId, Transfer] = {}
        self.peers = PeerManager(node_id, endpoint, trust, resources.buffers, self.transfers, is_origin, self._add_link)
        self.uploader = Uploader(trust, resources, limits.upload_bytes_per_s, is_origin, self._handle_corruption)
        self._downloader = Downloader(trust, resources, limits.download_bytes_per_s, self)
        self._resources = resources
        self._on_settled = on_settled
        self._active_transfers: set[Transfer] = set()  # An idle node sets no timer.
        self._tick_trigger = Trigger(self._run_tick)

    def add_transfer(self, transfer: Transfer) -> None:
        self.transfers[transfer.file_id] = transfer
        self.refresh_transfer(transfer)

    def remove_transfer(self, transfer: Transfer) -> None:
        del self.transfers[transfer.file_id]
        transfer.is_closed = True
        transfer.close_links("the file is no longer served")
        if transfer.search_task:
            transfer.search_task.cancel()
        self._active_transfers.discard(transfer)
        self.peers.tracker.withdraw_file(transfer.file_id)

    def refresh_transfer(self, transfer: Transfer) -> None:
        """Compare `transfer` with the cache, and download whatever is missing."""
        if transfer.is_closed:
            return
        was_complete = transfer.is_complete
        transfer.refresh_held_mask()
        if was_complete and not transfer.is_complete:
            transfer.close_links("a shard was evicted")
        for shard in transfer.shards:
            self._downloader.commit_shard(transfer, shard)
        self.handle_progress(transfer)
        if not transfer.search_task and not transfer.is_durable:
            transfer.received_at_s = get_monotonic_s()
            transfer.search_task = start_task(self.peers.search_peers(transfer))
            self._activate_transfer(transfer)

    def handle_progress(self, transfer: Transfer) -> None:
        if transfer.is_closed:
            return
        self.uploader.reconsider(transfer)
        if self.peers.tracker.announce_file(transfer.file_id, transfer.is_complete) and transfer.is_complete:
            for link in list(transfer.links):
                link.send_bitmap()
                self._close_if_finished(link)
        if transfer.search_task and transfer.is_complete and transfer.is_durable:
            transfer.search_task.cancel()
            transfer.search_task = None
            self._on_settled()

    def handle_tampering(self, link: Link, chunk_index: int, error: VerificationError) -> None:
        if link.peer_id not in self.peers.banned_ids:
            logger.warning("banning source_id=%s: %s", link.peer_id, error)
            self.peers.ban_peer(link.peer_id)
            self.peers.tracker.broadcast(ReportTampering(link.transfer.file_id, link.peer_id, chunk_index))

    def handle_faulty_link(self, link: Link, error: ShardexError) -> None:
        self.peers.suspend_peer(link.peer_id)
        link.stream.close(error)

    def handle_disk_error(self, transfer: Transfer, error: ShardexError) -> None:
        if not transfer.disk_error and not transfer.is_closed:
            logger.warning("cannot store path=%s: %s", transfer.file_id.path, error)
            transfer.disk_error = error
            transfer.close_links(error)
            asyncio.get_running_loop().call_later(DISK_RETRY_DELAY_S, transfer.clear_disk_error)
            self._on_settled()

    def _handle_corruption(self, transfer: Transfer) -> None:
        transfer.close_links("a shard was evicted")
        self.refresh_transfer(transfer)

    def _add_link(self, link: Link, bitmap: Bitmap | None) -> None:
        link.stream.on_frame = functools.partial(self._handle_frame, link)
        link.stream.on_close = functools.partial(self._remove_link, link)
        self._activate_transfer(link.transfer)
        link.send_bitmap()
        if bitmap:
            self._handle_bitmap(link, bitmap)

    def _remove_link(self, link: Link) -> None:
        self.peers.remove_link(link)
        self.uploader.remove_link(link)
        self._downloader.remove_link(link)
        link.transfer.linked_at_s = get_monotonic_s()

    def _handle_frame(self, link: Link, message: LinkMessage, payload: memoryview) -> None:
        match message:
            case Chunk():
                self._downloader.handle_chunk(link, message, payload)
            case Offer():
                link.apply_toggles(message.toggles)
                self._downloader.handle_offer(link, message)
            case Answer():
                link.apply_toggles(message.toggles, message.chunk_index)
                self.uploader.handle_answer(link, message)
            case Update():
                link.apply_toggles(message.toggles)
            case Bitmap():
                self._handle_bitmap(link, message)
            case _:
                raise ProtocolError(f"unexpected {type(message).__name__}")

    def _handle_bitmap(self, link: Link, bitmap: Bitmap) -> None:
        link.apply_bitmap(bitmap)
        self._close_if_finished(link)
        self.uploader.reconsider(link.transfer)

    def _close_if_finished(self, link: Link) -> None:
        if link.is_peer_complete and link.transfer.is_complete:
            link.stream.close("both ends are complete")

    def _activate_transfer(self, transfer: Transfer) -> None:
        self._active_transfers.add(transfer)
        self._tick_trigger.schedule(TICK_INTERVAL_S)

    def _run_tick(self) -> None:
        now_s = get_monotonic_s()
        for transfer in list(self._active_transfers):
            self.refresh_transfer(transfer)
            self._downloader.expire_claims(transfer)
            for link in list(transfer.links):
                self._maintain_link(link, now_s)
            if not (transfer.links or transfer.search_task) and now_s - transfer.linked_at_s > ORIGIN_RESET_DELAY_S:
                transfer.seen_mask = 0
                self._active_transfers.remove(transfer)
        if self._active_transfers:
            self._tick_trigger.schedule(TICK_INTERVAL_S)
        else:
            self._resources.release_idle_resources()

    def _maintain_link(self, link: Link, now_s: float) -> None:
        if now_s - link.active_at_s > IDLE_TIMEOUT_S:
            self.handle_faulty_link(link, UnavailableError(f"no chunk was exchanged for {IDLE_TIMEOUT_S:g} s"))
        elif link.is_update_due(now_s):
            link.stream.send(Update(link.take_toggles()))
