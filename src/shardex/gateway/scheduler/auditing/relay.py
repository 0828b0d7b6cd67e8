"""Reaches any member through its scheduler, and the edges that any gateway has saved.

A check may belong to any gateway, and a screener to any partition, so epochs fence none of these calls. What matters
is whose fault a failure is. It is the member's only if its scheduler says so, and has had time to connect it.
Otherwise the member is between schedulers, and its check must wait. A member can gain nothing by staying there,
because the ends of a missing edge get no jobs.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import math
from collections.abc import Awaitable, Callable, Collection, Iterator
from typing import NoReturn

from blake3 import blake3

from shardex.chain.checks import FetchEdge, RunScreen, SignReceipt
from shardex.chain.messages import ReleaseJobs
from shardex.chain.spool import Spool
from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, ShardexError, TooLargeError, UnavailableError
from shardex.gateway.scheduler.auditing.gateway_connections import GatewayConnections
from shardex.gateway.scheduler.auditing.locations import MemberLocations
from shardex.gateway.scheduler.edges import Edge, collect_edge
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.records import MemberRecord
from shardex.registry.registry import Registry
from shardex.tasks import run_periodically, run_together
from shardex.transport.calls import DEADLINE_BYTES_PER_S
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message, Request
from shardex.trust.identity import Role

FETCH_TIMEOUT_S = 2.0
HEDGE_BYTES_PER_S = 2e6  # Below a home uplink.
POLL_INTERVAL_S = 0.5
POLL_TIMEOUT_S = 2.0
_POLLS_PER_PING = 4
_MAX_RELAY_DURATION_S = 3600.0  # Far above a member's deadline for its transfers.
# The time that a member has to connect, from the start of its scheduler or from its assignment.
MEMBER_REDIAL_TIMEOUT_S = 6.0
ONLINE_MEMBER_ARRIVAL_TIMEOUT_S = 30.0  # It learns of an assignment with its next trust lease, which lasts 20 s.

MemberRequest = FetchEdge | SignReceipt | RunScreen


class BetweenSchedulersError(UnavailableError):
    """A member has no scheduler that can say whether it is present. No peer can send this type."""


class ListSessions(Request[dict[str, bytes]]):
    """Gateway to scheduler: the session ID of each of `member_ids` that is connected to it."""

    member_ids: list[str]


class RelayCall(Request[bytes]):
    """Gateway to scheduler: a member's response to `request`. NoRouteError if the member is absent or silent."""

    member_id: str
    request: MemberRequest
    timeout_s: float
    response_size_bytes: int


class RelayRelease(Message):
    """Gateway to scheduler, for its member."""

    member_id: str
    message: ReleaseJobs


class BackOffMember(Message):
    """Gateway to scheduler: prefer other members for a while."""

    member_id: str


def compute_fetch_timeout_s(size_bytes: int) -> float:
    """The transport does not count the time in which the transfer progresses, up to the call's deadline."""
    return FETCH_TIMEOUT_S + size_bytes / HEDGE_BYTES_PER_S


async def _call_connected_member(
    member: MemberState, request: MemberRequest, timeout_s: float, response_size_bytes: int
) -> bytes:
    """A screen holds another member's check open, so its screener's unanswered calls must not extend its deadline."""
    if not isinstance(request, RunScreen):
        return await member.call(request, timeout_s, response_size_bytes)
    size_bytes = len(request.job.payload) + response_size_bytes
    try:
        async with asyncio.timeout(timeout_s + size_bytes / DEADLINE_BYTES_PER_S):
            return await member.call(request, timeout_s, response_size_bytes)
    except TimeoutError:
        raise TooLargeError(f"member_id={member.member_id} is too slow for a screen of {size_bytes=}") from None


def _is_online(member: MemberState, record: MemberRecord | None) -> bool:
    return record is not None and record.is_online and not member.is_convicted


class Relay:
    def __init__(
        self, endpoint: Endpoint, registry: Registry, directory: Directory, gateway_id: str, spool: Spool
    ) -> None:
        self.gateways = GatewayConnections(endpoint, registry)
        self.locations = MemberLocations(registry)
        self._registry = registry
        self._ownership = registry.ownership
        self._directory = directory
        self._gateway_id = gateway_id
        self._spool = spool
        self._started_at_s = math.inf
        self._acquired_at_s: dict[str, float] = {}  # By member ID, since the start.
        self._watch_counts: collections.Counter[str] = collections.Counter()  # By member ID; never zero.
        self._session_ids: dict[str, bytes] = {}  # By member ID, from the latest poll.
        self._absent_ids: set[str] = set()  # The gateways that have not answered since a request for a saved edge.
        self._ownership.add_listener(self._record_acquisition)
        endpoint.on_request(ListSessions, self._list_sessions, Role.GATEWAY)
        endpoint.on_request(RelayCall, self._relay_call, Role.GATEWAY)
        endpoint.on_request(FetchEdge, self._read_saved_edge, Role.GATEWAY)
        endpoint.on_message(RelayRelease, self._relay_release, Role.GATEWAY)
        endpoint.on_message(BackOffMember, self._apply_backoff, Role.GATEWAY)

    async def run(self) -> None:
        self._started_at_s = get_monotonic_s()
        await run_together(
            self.locations.run(),
            run_periodically(lambda: self.locations.update_cache(self._list_absent_ids()), POLL_INTERVAL_S),
            run_periodically(self._poll_gateways, POLL_INTERVAL_S),
        )

    @contextlib.contextmanager
    def watch_members(self, member_ids: Collection[str]) -> Iterator[None]:
        """Poll their schedulers meanwhile. Without that, the members of other schedulers count as absent."""
        self._watch_counts.update(member_ids)
        try:
            yield
        finally:
            self._watch_counts -= collections.Counter(member_ids)

    def has_absent_gateway(self) -> bool:
        """Return whether a registered gateway did not answer `fetch_saved_edge`, and has not returned."""
        return not self._absent_ids.isdisjoint(self._registry.services.rows)

    def get_session_id(self, member: MemberState) -> bytes | None:
        """Return a value that changes when `member` reconnects, or None if it is not connected to its scheduler."""
        return member.session_key if member.connection else self._session_ids.get(member.member_id)

    async def call_member(
        self, member: MemberState, request: MemberRequest, timeout_s: float, response_size_bytes: int = 0
    ) -> bytes:
        """Raise BetweenSchedulersError if no scheduler can ask `member`. Any other error is the member's fault."""
        if member.connection:  # One that has moved keeps its old session for a while.
            try:
                return await _call_connected_member(member, request, timeout_s, response_size_bytes)
            except UnavailableError:
                if self._is_owned(member, await self._read_record(member)):
                    raise
        record = await self._read_record(member)
        scheduler_id = self._registry.get_scheduler_id(record)
        if scheduler_id not in ("", self._gateway_id):
            call = RelayCall(member.member_id, request, timeout_s, response_size_bytes)
            return await self._call_scheduler(record, call)
        if self._is_arriving(member, record) if scheduler_id else _is_online(member, record):
            raise BetweenSchedulersError(f"member_id={member.member_id} has not connected to a scheduler yet")
        raise NoRouteError(f"member_id={member.member_id} is not connected")

    def release_jobs(self, member: MemberState, message: ReleaseJobs) -> bool:
        """Return False if `member` cannot be reached now."""
        if member.connection:
            member.send(message)
            return True
        return self._send_to_scheduler(member, RelayRelease(member.member_id, message))

    def back_off(self, member: MemberState) -> None:
        if not self._send_to_scheduler(member, BackOffMember(member.member_id)):
            member.back_off()

    async def fetch_saved_edge(self, ticket_id: bytes, edge_index: int, size_bytes: int) -> Edge | None:
        """Return the copy of the ticket's gateway, not yet verified. A check does not name it, so all are asked."""

        async def fetch_copy(fetch: Callable[[FetchEdge], Awaitable[bytes]]) -> Edge | None:
            try:
                return await collect_edge(
                    lambda *part: fetch(FetchEdge(ticket_id, edge_index, *part)), size_bytes, self._spool.directory
                )
            except ShardexError:
                return None

        if edge := await fetch_copy(functools.partial(self._read_saved_edge, None)):
            return edge
        gateway_ids = {service.address.node_id for service in self._registry.list_services(Role.GATEWAY)}
        other_ids = gateway_ids - self._absent_ids - {self._gateway_id}
        edges = await asyncio.gather(*(fetch_copy(functools.partial(self._fetch_copy, each)) for each in other_ids))
        return next(filter(None, edges), None)

    async def _fetch_copy(self, gateway_id: str, request: FetchEdge) -> bytes:
        size_bytes = request.size_bytes
        try:
            return await self.gateways.call(gateway_id, request, compute_fetch_timeout_s(size_bytes), size_bytes)
        except UnavailableError:
            self._absent_ids.add(gateway_id)
            raise

    async def _read_record(self, member: MemberState) -> MemberRecord | None:
        """A roster lags for seconds after the placement leader's loss, so it does not suffice to blame a member."""
        try:
            return await self.locations.read_record(member.member_id)
        except UnavailableError as error:
            raise BetweenSchedulersError(f"cannot read the row of member_id={member.member_id}: {error}") from None

    async def _call_scheduler(self, record: MemberRecord | None, call: RelayCall) -> bytes:
        """Only the scheduler knows the member's deadline, so this waits for as long as the scheduler answers."""
        scheduler_id = self._registry.get_scheduler_id(record)
        timeout_s = call.timeout_s + _MAX_RELAY_DURATION_S
        task = asyncio.create_task(self.gateways.call(scheduler_id, call, timeout_s, call.response_size_bytes))
        monitor = asyncio.create_task(self._monitor_scheduler(record, scheduler_id))
        try:
            await asyncio.wait([task, monitor], return_when=asyncio.FIRST_COMPLETED)
            return task.result() if task.done() else monitor.result()
        except NoRouteError:
            raise
        except UnavailableError as error:
            raise BetweenSchedulersError(
                f"scheduler_id={scheduler_id} of member_id={call.member_id}: {error}"
            ) from None
        finally:
            for each in (task, monitor):
                if not each.cancel() and not each.cancelled():
                    each.exception()  # Otherwise it is logged if this task was cancelled meanwhile.

    async def _monitor_scheduler(self, record: MemberRecord | None, scheduler_id: str) -> NoReturn:
        """Raise UnavailableError once the scheduler is replaced, or does not answer."""
        for poll_count in itertools.count(1):
            await asyncio.sleep(POLL_INTERVAL_S)
            if self._registry.get_scheduler_id(record) != scheduler_id:
                break
            if poll_count % _POLLS_PER_PING == 0:
                await self.gateways.call(scheduler_id, ListSessions([]), POLL_TIMEOUT_S)
        raise UnavailableError("the member's partition has moved")

    def _send_to_scheduler(self, member: MemberState, message: Message) -> bool:
        scheduler_id = self.locations.find_scheduler_id(member.member_id)
        return scheduler_id not in ("", self._gateway_id) and self.gateways.send(scheduler_id, message)

    def _record_acquisition(self, member_id: str, _: str) -> None:
        if self._ownership.get_scheduler_id(member_id) == self._gateway_id:
            self._acquired_at_s[member_id] = get_monotonic_s()
        else:
            self._acquired_at_s.pop(member_id, None)

    def _is_owned(self, member: MemberState, record: MemberRecord | None) -> bool:
        """Return whether both the roster and the member's own row give it to this gateway."""
        scheduler_ids = self._ownership.get_scheduler_id(member.member_id), self._registry.get_scheduler_id(record)
        return scheduler_ids == (self._gateway_id, self._gateway_id)

    def _is_arriving(self, member: MemberState, record: MemberRecord | None) -> bool:
        """Return whether a member may still be on its way to or from this gateway."""
        if not self._is_owned(member, record):
            return True
        timeout_s = ONLINE_MEMBER_ARRIVAL_TIMEOUT_S if _is_online(member, record) else MEMBER_REDIAL_TIMEOUT_S
        return get_monotonic_s() < max(self._started_at_s, self._acquired_at_s.get(member.member_id, 0.0)) + timeout_s

    def _list_absent_ids(self) -> list[str]:
        return [each for each in self._watch_counts if not self._directory.get_member(each).connection]

    async def _poll_gateways(self) -> None:
        self.gateways.close_idle()
        self._absent_ids.intersection_update(self._registry.services.rows)
        member_ids: dict[str, list[str]] = {each: [] for each in self._absent_ids if self._watch_counts}
        for member_id in self._list_absent_ids():
            if (scheduler_id := self.locations.find_scheduler_id(member_id)) not in ("", self._gateway_id):
                member_ids.setdefault(scheduler_id, []).append(member_id)
        session_ids = {}

        async def poll_gateway(gateway_id: str) -> None:
            with contextlib.suppress(ShardexError):
                request = ListSessions(member_ids[gateway_id])
                session_ids.update(await self.gateways.call(gateway_id, request, POLL_TIMEOUT_S))
                self._absent_ids.discard(gateway_id)

        await asyncio.gather(*map(poll_gateway, member_ids))
        self._session_ids = session_ids

    async def _list_sessions(self, _: Connection, request: ListSessions) -> dict[str, bytes]:
        members = filter(None, map(self._directory.members.get, request.member_ids))
        return {member.member_id: blake3(member.session_key).digest(8) for member in members if member.connection}

    async def _relay_call(self, _: Connection, call: RelayCall) -> bytes:
        member = self._directory.get_member(call.member_id)
        if not member.connection and self._is_arriving(member, await self._read_record(member)):
            raise UnavailableError(f"member_id={call.member_id} is moving to or from gateway_id={self._gateway_id}")
        if member.is_unresponsive and isinstance(call.request, RunScreen):
            raise NoRouteError(f"member_id={call.member_id} is unresponsive")
        try:
            return await _call_connected_member(member, call.request, call.timeout_s, call.response_size_bytes)
        except UnavailableError as error:
            if self._is_owned(member, await self._read_record(member)):
                raise NoRouteError(str(error)) from None
            raise UnavailableError(f"member_id={call.member_id} has left gateway_id={self._gateway_id}") from None

    def _relay_release(self, _: Connection, release: RelayRelease) -> None:
        self._directory.get_member(release.member_id).send(release.message)

    def _apply_backoff(self, _: Connection, message: BackOffMember) -> None:
        self._directory.get_member(message.member_id).back_off()

    async def _read_saved_edge(self, _: Connection | None, request: FetchEdge) -> bytes:
        return await self._spool.read_edge(
            request.ticket_id, request.edge_index, request.size_bytes, request.offset_bytes
        )
