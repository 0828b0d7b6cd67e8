"""Tells downloaders who holds a file, and passes tampering reports to a replica.

All state is in memory and tied to connections. A request costs a constant time, whatever the size of the swarm.
"""

import asyncio
import collections
import dataclasses
import itertools
import logging
import random

from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, NotFoundError, OverloadedError, ShardexError, UnauthorizedError
from shardex.swarm.limits import RateLimiter
from shardex.swarm.messages import (
    AnnounceFile,
    AuditSource,
    FileId,
    FindPeers,
    IntroducePeer,
    PeerList,
    ReportTampering,
    RequestIntroduction,
    WithdrawFile,
)
from shardex.tasks import start_task
from shardex.transport.addresses import restrict_address
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.introducer import Introducer
from shardex.transport.messages import NodeAddress
from shardex.transport.traversal_messages import Introduction
from shardex.trust.identity import ENROLLED_ROLES, ORIGIN_ROLES, Role
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)

MAX_FILES_PER_MEMBER = 1024
MAX_FILES_PER_PUBLISHER = 4096  # A replica takes 128 models at once, each of up to 25 files.
MAX_HOST_LENGTH = 255
MEMBER_SEARCHES_PER_S = 20
REPORTS_PER_S = 1 / 60  # Each may cost a replica a download of 256 chunks.
ORIGIN_REFERRALS_PER_S = 4  # Per file.
REFERRAL_WINDOW_S = 2.0
MAX_REFERRALS_PER_PEER = 2  # Per file and window.
MAX_CONCURRENT_AUDIT_COUNT = 16
AUDIT_TIMEOUT_S = 120.0
AUDIT_ATTEMPT_COUNT = 4
AUDIT_RETRY_DELAY_S = 5.0
_SAMPLE_COUNT = 32


@dataclasses.dataclass(eq=False, slots=True)
class _Holder:
    connection: Connection
    address: NodeAddress | None = None
    is_complete: bool = False
    list_index: int = 0


class _Client:
    def __init__(self, role: Role) -> None:
        self.holders: dict[FileId, _Holder] = {}
        self.search_limiter = RateLimiter(MEMBER_SEARCHES_PER_S if role == Role.MEMBER else None, burst_duration_s=10)


class _HolderList:
    """Supports insertion, removal and sampling in constant time."""

    def __init__(self) -> None:
        self.holders: list[_Holder] = []

    def add(self, holder: _Holder) -> None:
        holder.list_index = len(self.holders)
        self.holders.append(holder)

    def remove(self, holder: _Holder) -> None:
        last = self.holders.pop()
        if last is not holder:
            self.holders[holder.list_index], last.list_index = last, holder.list_index

    def sample(self) -> list[_Holder]:
        return random.sample(self.holders, min(_SAMPLE_COUNT, len(self.holders)))


class _FileHolders:
    def __init__(self) -> None:
        self.members = _HolderList()
        self.origins = _HolderList()
        self._origin_limiter = RateLimiter(ORIGIN_REFERRALS_PER_S, burst_duration_s=REFERRAL_WINDOW_S)
        self._referrals: list[tuple[str, float]] = []  # The peer ID and time of those in the window.

    def may_refer(self, peer_id: str) -> bool:
        """Return whether `peer_id` may be referred to an origin now."""
        start_s = get_monotonic_s() - REFERRAL_WINDOW_S
        self._referrals = [referral for referral in self._referrals if referral[1] > start_s]
        referral_count = sum(each == peer_id for each, _ in self._referrals)
        return referral_count < MAX_REFERRALS_PER_PEER and not self._origin_limiter.get_delay_s()

    def record_referral(self, peer_id: str) -> None:
        self._origin_limiter.charge(1)
        self._referrals.append((peer_id, get_monotonic_s()))

    def get_list(self, connection: Connection) -> _HolderList:
        return self.origins if connection.peer_role in ORIGIN_ROLES else self.members


class Tracker:
    def __init__(self, endpoint: Endpoint, trust: TrustState) -> None:
        self._trust = trust
        self._introducer = Introducer(endpoint)
        self._files: dict[FileId, _FileHolders] = {}
        self._clients: dict[Connection, _Client] = {}
        self._member_clients: dict[str, list[_Client]] = {}  # `shardex fetch` shares its member's identity.
        self._replica_connections: list[Connection] = []
        # By reporter ID, so that a new connection renews nothing.
        self._report_limiters: dict[str, RateLimiter] = collections.defaultdict(
            lambda: RateLimiter(REPORTS_PER_S, burst_duration_s=300)
        )
        self._pending_audits: dict[str, dict[str, AuditSource]] = {}  # By source ID, then reporter ID, oldest first.
        self._audit_slots = asyncio.Semaphore(MAX_CONCURRENT_AUDIT_COUNT)
        endpoint.on_connect(self._add_connection)
        for connection in endpoint.connections:
            self._add_connection(connection)
        endpoint.on_message(AnnounceFile, self._handle_announcement, *ENROLLED_ROLES)
        endpoint.on_message(WithdrawFile, self._handle_withdrawal, *ENROLLED_ROLES)
        endpoint.on_message(ReportTampering, self._handle_report, *ENROLLED_ROLES)
        endpoint.on_message(RequestIntroduction, self._handle_introduction_request, Role.REPLICA)
        endpoint.on_request(FindPeers, self._find_peers, *ENROLLED_ROLES)

    def _add_connection(self, connection: Connection) -> None:
        self._clients[connection] = client = _Client(connection.peer_role)
        if connection.peer_role == Role.MEMBER:
            self._member_clients.setdefault(connection.peer_id, []).append(client)
        if connection.peer_role == Role.REPLICA:
            self._replica_connections.append(connection)
        connection.on_close(self._remove_connection)

    def _remove_connection(self, connection: Connection) -> None:
        client = self._clients.pop(connection)
        for file_id, holder in client.holders.items():
            self._remove_holder(file_id, holder)
        if connection.peer_role == Role.MEMBER:
            self._member_clients[connection.peer_id].remove(client)
            if not self._member_clients[connection.peer_id]:
                del self._member_clients[connection.peer_id]
        if connection.peer_role == Role.REPLICA:
            self._replica_connections.remove(connection)

    def _handle_announcement(self, connection: Connection, message: AnnounceFile) -> None:
        address, client = message.address, self._clients[connection]
        if address and (address.node_id != connection.peer_id or len(address.host) > MAX_HOST_LENGTH):
            raise InvalidInputError(f"the announced address is not a valid address of node_id={connection.peer_id}")
        if message.file_id not in client.holders:
            max_counts = {Role.MEMBER: MAX_FILES_PER_MEMBER, Role.PUBLISHER: MAX_FILES_PER_PUBLISHER}
            if len(client.holders) == (max_count := max_counts.get(connection.peer_role)):
                raise OverloadedError(f"a {connection.peer_role} may announce at most {max_count} files")
            client.holders[message.file_id] = holder = _Holder(connection)
            self._files.setdefault(message.file_id, _FileHolders()).get_list(connection).add(holder)
        holder = client.holders[message.file_id]
        holder.address, holder.is_complete = restrict_address(address, connection), message.is_complete

    def _handle_withdrawal(self, connection: Connection, message: WithdrawFile) -> None:
        if holder := self._clients[connection].holders.pop(message.file_id, None):
            self._remove_holder(message.file_id, holder)

    def _remove_holder(self, file_id: FileId, holder: _Holder) -> None:
        file = self._files[file_id]
        file.get_list(holder.connection).remove(holder)
        if not file.members.holders and not file.origins.holders:
            del self._files[file_id]

    async def _find_peers(self, connection: Connection, request: FindPeers) -> PeerList:
        client = self._clients.get(connection)
        if not client or not (caller := client.holders.get(request.file_id)):
            raise NotFoundError(f"path={request.file_id.path} was not announced on this connection")
        if self._trust.is_convicted(connection.peer_id):
            raise UnauthorizedError(f"member_id={connection.peer_id} is convicted")
        if client.search_limiter.get_delay_s():
            raise OverloadedError(f"more than {MEMBER_SEARCHES_PER_S} peer searches per second")
        client.search_limiter.charge(1)
        peers = PeerList([], [], 0)
        for holder in self._select_holders(caller, request):
            way = self._find_way(caller, holder)
            if isinstance(way, Introduction):
                peers.introductions.append(way)
            elif way and way.node_id == connection.peer_id:
                holder.connection.send(IntroducePeer(request.file_id, way))
                peers.dialler_count += 1
            elif way:
                peers.addresses.append(way)
        return peers

    def _find_way(self, caller: _Holder, holder: _Holder) -> NodeAddress | Introduction | None:
        """Return the address of either, which the other can dial, or an introduction of `holder`."""
        return self._introducer.find_way(caller.connection, caller.address, holder.connection, holder.address)

    def _select_holders(self, caller: _Holder, request: FindPeers) -> list[_Holder]:
        """Select members uniformly, which makes the swarm an expander graph, and an origin as a last resort."""

        def is_usable(holder: _Holder) -> bool:
            node_id = holder.connection.peer_id
            is_excluded = node_id == caller.connection.peer_id or node_id in request.excluded_ids
            return not is_excluded and not self._trust.is_convicted(node_id) and bool(self._find_way(caller, holder))

        file = self._files[request.file_id]
        members = list(itertools.islice(filter(is_usable, file.members.sample()), request.peer_count))
        is_origin_useful = request.needs_origin or not any(holder.is_complete for holder in members)
        if not is_origin_useful or not file.may_refer(caller.connection.peer_id):
            return members
        origins = sorted(filter(is_usable, file.origins.sample()), key=lambda holder: not holder.is_complete)[:1]
        if origins:
            file.record_referral(caller.connection.peer_id)
        return origins + members

    def _get_member_holder(self, member_id: str, file_id: FileId) -> _Holder | None:
        clients = reversed(self._member_clients.get(member_id, []))
        return next((client.holders[file_id] for client in clients if file_id in client.holders), None)

    def _handle_report(self, connection: Connection, report: ReportTampering) -> None:
        """Queue one report per source and reporter, so that a false report cannot displace another node's."""
        source_id, reporter_id = report.source_id, connection.peer_id
        source, limiter = self._get_member_holder(source_id, report.file_id), self._report_limiters[reporter_id]
        pending = self._pending_audits.get(source_id, {})
        is_redundant = reporter_id in pending or any(request.report == report for request in pending.values())
        if not source or source_id == reporter_id or is_redundant or self._trust.is_convicted(source_id):
            return
        if not limiter.get_delay_s():
            limiter.charge(1)
            pending[reporter_id] = AuditSource(report, source.address)
            if source_id not in self._pending_audits:
                self._pending_audits[source_id] = pending
                start_task(self._audit_source(source_id))

    async def _audit_source(self, source_id: str) -> None:
        pending = self._pending_audits[source_id]
        try:
            while pending and not self._trust.is_convicted(source_id):
                reporter_id = next(iter(pending))
                await self._request_audit(pending[reporter_id])
                del pending[reporter_id]
        finally:
            del self._pending_audits[source_id]

    async def _request_audit(self, request: AuditSource) -> None:
        for _ in range(AUDIT_ATTEMPT_COUNT):
            if await self._try_audit(request):
                return
            await asyncio.sleep(AUDIT_RETRY_DELAY_S)

    async def _try_audit(self, request: AuditSource) -> bool:
        """Ask each replica in turn, and return whether one reached a conclusion."""
        async with self._audit_slots:
            for connection in random.sample(self._replica_connections, len(self._replica_connections)):
                source = self._get_member_holder(request.report.source_id, request.report.file_id)
                if source:  # One that has withdrawn the file since is dialled at its advertised port.
                    request.address = self._introducer.find_address(connection, source.connection, source.address)
                try:
                    await connection.call(request, AUDIT_TIMEOUT_S)
                    return True
                except ShardexError as error:
                    logger.warning("the audit of source_id=%s was inconclusive: %s", request.report.source_id, error)
        return False

    def _handle_introduction_request(self, _: Connection, request: RequestIntroduction) -> None:
        if source := self._get_member_holder(request.source_id, request.file_id):
            source.connection.send(IntroducePeer(request.file_id, request.address))
