"""Which peers a node is linked to: searching, dialling, accepting and banning."""

import asyncio
import collections
import functools
import itertools
import logging
import random
from collections.abc import Awaitable, Callable, Mapping

from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, OverloadedError, ShardexError, UnauthorizedError
from shardex.swarm.buffers import BufferPool
from shardex.swarm.connector import Connector
from shardex.swarm.messages import MAX_EXCLUDED_COUNT, Bitmap, FileId, FindPeers, IntroducePeer
from shardex.swarm.scheduler import STARVATION_TIMEOUT_S
from shardex.swarm.stream import FrameStream
from shardex.swarm.tracker_client import TrackerClient
from shardex.swarm.transfer import Link, Transfer
from shardex.tasks import start_task
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.traversal import Traversal
from shardex.transport.traversal_messages import Introduction
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)

TARGET_LINK_COUNT = 8  # Per file.
DOWNLOAD_LINK_COUNT = 24  # Divided among the files being downloaded; each gets at least one.
MAX_MEMBER_LINK_COUNT = 32  # At this, an inbound link or an introduction must replace another link.
MAX_ORIGIN_LINK_COUNT = 128
DIALS_PER_SEARCH = 4
MIN_SEARCH_INTERVAL_S = 0.05
MAX_SEARCH_INTERVAL_S = 4.0
REPLACEMENT_IDLE_TIME_S = 5.0
REPLACEMENT_STALL_TIME_S = 30.0  # For a link on which a chunk was accepted.
SUSPENSION_DURATION_S = 60.0


class PeerManager:
    """Calls `on_link` with each new link, and with the peer's bitmap if the peer dialled."""

    def __init__(
        self,
        node_id: str,
        endpoint: Endpoint,
        trust: TrustState,
        buffers: BufferPool,
        transfers: Mapping[FileId, Transfer],
        is_origin: bool,
        on_link: Callable[[Link, Bitmap | None], None],
    ) -> None:
        self.connector = Connector(node_id, endpoint, buffers, self._accept_stream)
        self.traversal = Traversal(endpoint)
        self.traversal.on_socket(Role.COORDINATOR, self.connector.accept_socket)
        self.tracker = TrackerClient(endpoint)
        self.links: set[Link] = set()
        self.banned_ids: set[str] = set()
        self._trust = trust
        self._transfers = transfers
        self._max_link_count = MAX_ORIGIN_LINK_COUNT if is_origin else MAX_MEMBER_LINK_COUNT
        self._on_link = on_link
        self._suspended_until_s: dict[str, float] = {}
        self._dialled_ids: collections.defaultdict[Transfer, set[str]] = collections.defaultdict(set)
        self._search_count = 0
        endpoint.on_message(IntroducePeer, self._handle_introduction, Role.COORDINATOR)

    def ban_peer(self, peer_id: str) -> None:
        """Refuse `peer_id` until this process ends."""
        self.banned_ids.add(peer_id)
        self.close_refused_links()

    def suspend_peer(self, peer_id: str) -> None:
        """Prefer other peers for a while. The fault may be the path's, so inbound links are still accepted."""
        self._suspended_until_s[peer_id] = get_monotonic_s() + SUSPENSION_DURATION_S

    def close_refused_links(self) -> None:
        for link in [link for link in self.links if self._is_refused(link.peer_id)]:
            link.stream.close("the peer is banned, convicted or revoked")

    async def search_peers(self, transfer: Transfer) -> None:
        """Keep `transfer` linked to enough sources, until cancelled."""
        self._search_count += 1
        interval_s = MIN_SEARCH_INTERVAL_S
        try:
            for attempt_index in itertools.count():
                if not transfer.is_complete and not transfer.disk_error:
                    await self._add_sources(transfer, is_first_attempt=not attempt_index)
                await asyncio.sleep(interval_s * random.uniform(0.5, 1.0))
                interval_s = min(2 * interval_s, MAX_SEARCH_INTERVAL_S if transfer.links else STARVATION_TIMEOUT_S)
        finally:
            self._search_count -= 1

    async def _add_sources(self, transfer: Transfer, is_first_attempt: bool) -> None:
        link_count = len(transfer.links) + len(self._dialled_ids.get(transfer, ()))
        is_starved = get_monotonic_s() - transfer.received_at_s > STARVATION_TIMEOUT_S
        needs_origin = is_starved or not (link_count or is_first_attempt)
        target_count = min(TARGET_LINK_COUNT, transfer.chunk_map.chunk_count)
        target_count = max(1, min(target_count, DOWNLOAD_LINK_COUNT // self._search_count))
        peer_count = min(DIALS_PER_SEARCH, target_count - link_count)
        if peer_count <= 0:
            if not is_starved:
                return
            # Members can keep every link inside a chunk, so the search for an origin needs no free link.
            peer_count = int(link_count < target_count + 2 or self._close_idlest_link(transfer))
        try:
            self._trust.require(transfer.manifest)
            request = FindPeers(transfer.file_id, peer_count, self._get_excluded_ids(transfer), needs_origin)
            tracker, peers = await self.tracker.find_peers(request)
        except ShardexError as error:
            logger.debug("cannot find peers for path=%s: %s", transfer.file_id.path, error)
            return
        if not (link_count or peers.addresses or peers.introductions or peers.dialler_count):
            self._suspended_until_s.clear()  # A suspended source is better than none.
        for address in peers.addresses:
            self._start_dial(transfer, address.node_id, functools.partial(self.connector.dial, address))
        for introduction in peers.introductions:
            self._start_dial(transfer, introduction.node_id, functools.partial(self._meet_peer, tracker, introduction))

    async def _meet_peer(self, tracker: Connection, introduction: Introduction) -> FrameStream:
        return await self.connector.dial_socket(*await self.traversal.dial_peer(tracker, introduction))

    def _close_idlest_link(self, transfer: Transfer) -> bool:
        now_s = get_monotonic_s()
        idle_links = [
            link
            for link in transfer.links
            if not link.stream.is_receiving_chunk
            and now_s - link.active_at_s > (REPLACEMENT_STALL_TIME_S if link.accepted_at_s else REPLACEMENT_IDLE_TIME_S)
        ]
        if idle_links:
            min(idle_links, key=lambda link: link.active_at_s).stream.close("replaced by another peer")
        return bool(idle_links)

    def _get_excluded_ids(self, transfer: Transfer) -> frozenset[str]:
        now_s = get_monotonic_s()
        self._suspended_until_s = {key: until_s for key, until_s in self._suspended_until_s.items() if until_s > now_s}
        linked_ids = (link.peer_id for link in transfer.links)
        ids = itertools.chain(linked_ids, self._dialled_ids.get(transfer, ()), self.banned_ids, self._suspended_until_s)
        return frozenset(itertools.islice(ids, MAX_EXCLUDED_COUNT))

    def _is_refused(self, peer_id: str) -> bool:
        kinds = RevocationKind.MEMBER, RevocationKind.SERVICE, RevocationKind.SIGNER
        return peer_id in self.banned_ids or any(Revocation(kind, peer_id) in self._trust.revocations for kind in kinds)

    def _is_full(self) -> bool:
        return len(self.links) + sum(map(len, self._dialled_ids.values())) >= self._max_link_count

    def _make_room(self, peer_id: str) -> bool:
        """Return whether `peer_id` may have another link. At the limit, close one that is idle or over its share."""
        if not self._is_full():
            return True
        counts, now_s = collections.Counter(link.peer_id for link in self.links), get_monotonic_s()
        links = [
            link
            for link in self.links
            if counts[link.peer_id] > counts[peer_id] + 1
            or (now_s - link.active_at_s > REPLACEMENT_STALL_TIME_S and not link.has_accepted_chunk)
        ]
        if not links or self._is_refused(peer_id):
            return False
        max(links, key=lambda link: (counts[link.peer_id], -link.active_at_s)).stream.close("replaced by another peer")
        return True

    def _handle_introduction(self, _: Connection, message: IntroducePeer) -> None:
        transfer, peer_id = self._transfers.get(message.file_id), message.address.node_id
        if transfer and not self._is_linked(transfer, peer_id) and self._make_room(peer_id):
            self._start_dial(transfer, peer_id, functools.partial(self.connector.dial, message.address))

    def _is_linked(self, transfer: Transfer, peer_id: str) -> bool:
        return any(link.peer_id == peer_id for link in transfer.links) or peer_id in self._dialled_ids.get(transfer, ())

    def _start_dial(self, transfer: Transfer, peer_id: str, dial: Callable[[], Awaitable[FrameStream]]) -> None:
        if not self._is_linked(transfer, peer_id):
            self._dialled_ids[transfer].add(peer_id)
            start_task(self._dial_peer(transfer, peer_id, dial))

    async def _dial_peer(self, transfer: Transfer, peer_id: str, dial: Callable[[], Awaitable[FrameStream]]) -> None:
        try:
            stream = await dial()
        except ShardexError as error:
            logger.debug("%s", error)
            self.suspend_peer(peer_id)
            return
        finally:
            self._dialled_ids[transfer].remove(peer_id)
            if not self._dialled_ids[transfer]:
                del self._dialled_ids[transfer]
        try:
            self._add_link(Link(stream, transfer, is_inbound=False), None)
        except ShardexError as error:
            stream.close(error)

    def _accept_stream(self, stream: FrameStream, bitmap: Bitmap) -> None:
        if not (transfer := self._transfers.get(bitmap.file_id)):
            raise NotFoundError(f"path={bitmap.file_id.path} is not served")
        for link in [link for link in transfer.links if link.is_inbound and link.peer_id == stream.peer_id]:
            link.stream.close("the peer has opened a new link")
        if not self._make_room(stream.peer_id):
            raise OverloadedError(f"this node has {self._max_link_count} links")
        self._add_link(Link(stream, transfer, is_inbound=True), bitmap)

    def _add_link(self, link: Link, bitmap: Bitmap | None) -> None:
        self._trust.require(link.transfer.manifest)
        if self._is_refused(link.peer_id):
            raise UnauthorizedError(f"peer_id={link.peer_id} is banned, convicted or revoked")
        if link.transfer.is_closed or link.transfer.disk_error or link.stream.is_closed:
            raise NotFoundError(f"path={link.transfer.file_id.path} is not served")
        self.links.add(link)
        link.transfer.links.append(link)
        self._on_link(link, bitmap)

    def remove_link(self, link: Link) -> None:
        self.links.remove(link)
        link.transfer.links.remove(link)
        if not link.has_bitmap:
            # The peer refused the link: it is full, or it has restarted and no longer accepts the ticket.
            self.connector.discard_ticket(link.peer_id)
