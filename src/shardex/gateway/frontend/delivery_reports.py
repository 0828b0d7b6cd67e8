"""A forwarding gateway reports how much of each response reached its client, which is what the serving one charges."""

import asyncio
import collections
import contextlib
import dataclasses
import logging
import secrets
from collections.abc import Callable, Iterator

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError, VerificationError
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, start_task
from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress, Request
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role, verify_signature

logger = logging.getLogger(__name__)

FORWARDED_HEADER = "Shardex-Forwarded"  # The gateway's ID, a delivery ID, and its signature.
MANIFEST_HEADER = "Shardex-Manifest"  # Of a forwarded answer, since two gateways may resolve a name differently.
REPORT_INTERVAL_S = 0.02  # The end of a forwarded stream waits for a report.
MAX_REPORT_RATE = 200.0  # Per second, to all gateways together, up to an interval of HEARTBEAT_INTERVAL_S.
REPORT_TIMEOUT_S = 2.0
SWEEP_INTERVAL_S = 1.0
HEARTBEAT_INTERVAL_S = 0.5
MAX_SILENT_SWEEP_COUNT = 20  # Counted and not timed, so that a pause of the receiver expires nothing.
LEASE_DURATION_S = 15.0  # From an acknowledged report. It must end before the receiver's last sweep.
PAUSE_TIMEOUT_S = 2.0  # From an acknowledged report to the last relayed event. A stopping receiver outlasts it.
MAX_UNREPORTED_COUNT = 50_000  # Per unreachable gateway; the oldest are dropped.
CLOSE_TIMEOUT_S = 1.0
LAST_REPORT_DELAY_S = 0.5
_SIGNATURE_DOMAIN = b"shardex forwarded request 2"

SentCallback = Callable[[bool | None], None]  # None: the forwarding gateway has stopped reporting.


class ReportDeliveries(Request[list[str]]):
    """Gateway to gateway. By delivery ID: the bytes of the body that were sent, and whether no more will be.

    The reply lists the IDs whose further events would be unpaid: the receiver is stopping, or does not know them.
    """

    progress: dict[str, tuple[int, bool]]


class RemoteDelivery:
    """What the serving gateway knows of one forwarded response."""

    def __init__(self) -> None:
        self.is_open = True  # Its handler still runs.
        self.is_lease_ended = False
        self.silent_sweep_count = 0
        self.callbacks: collections.deque[tuple[int, SentCallback]] = collections.deque()
        self._sent_size_bytes = 0
        self._is_ended = False

    def call_when_sent(self, offset_bytes: int, callback: SentCallback) -> None:
        """Call `callback` with whether the byte at `offset_bytes` is sent. Offsets must not decrease."""
        if not self.callbacks:
            self.silent_sweep_count = 0
        self.callbacks.append((offset_bytes, callback))
        self._run_callbacks()

    def apply_report(self, sent_size_bytes: int, is_ended: bool) -> None:
        self.silent_sweep_count = 0
        self._sent_size_bytes = max(self._sent_size_bytes, sent_size_bytes)
        self._is_ended |= is_ended
        self._run_callbacks()

    def expire_callbacks(self) -> None:
        while self.callbacks:
            self.callbacks.popleft()[1](None)

    def _run_callbacks(self) -> None:
        while self.callbacks and (self._is_ended or self.callbacks[0][0] < self._sent_size_bytes):
            offset_bytes, callback = self.callbacks.popleft()
            callback(offset_bytes < self._sent_size_bytes)


REMOTE_DELIVERY_KEY = web.RequestKey("remote_delivery", RemoteDelivery)


class DeliveryReceiver:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._deliveries: dict[tuple[str, str], RemoteDelivery] = {}  # By gateway ID and delivery ID.
        self._sweeper = start_task(run_periodically(self._sweep_deliveries, SWEEP_INTERVAL_S))
        node.endpoint.on_request(ReportDeliveries, self._handle_report, Role.GATEWAY)

    @contextlib.contextmanager
    def open_delivery(self, request: web.Request) -> Iterator[None]:
        """Set REMOTE_DELIVERY_KEY only if a gateway signed the header: a client would never report, and never pay."""
        delivery = RemoteDelivery()
        if key := self._verify_header(request.headers.get(FORWARDED_HEADER, "")):
            request[REMOTE_DELIVERY_KEY] = self._deliveries[key] = delivery
        try:
            yield
        finally:
            delivery.is_open = False

    async def close(self) -> None:
        self._sweeper.cancel()
        for delivery in self._deliveries.values():
            delivery.is_lease_ended = bool(delivery.callbacks)
        timeout_s = PAUSE_TIMEOUT_S + LAST_REPORT_DELAY_S
        await _wait_until_done(lambda: not any(each.callbacks for each in self._deliveries.values()), timeout_s)
        for delivery in self._deliveries.values():
            delivery.expire_callbacks()

    def _verify_header(self, header: str) -> tuple[str, str] | None:
        try:
            gateway_id, delivery_id, signature = header.split()
            signed = f"{self._node.node_id} {delivery_id}".encode()  # Reports go only to the intended gateway.
            verify_signature(gateway_id, _SIGNATURE_DOMAIN, signed, bytes.fromhex(signature))
        except (ValueError, VerificationError):
            return None
        if self._node.trust.is_service_revoked(gateway_id):  # It cannot report, so it would relay nothing.
            raise UnavailableError(f"the forwarding gateway node_id={gateway_id} is revoked")
        return (gateway_id, delivery_id) if self._is_gateway(gateway_id) else None

    def _is_gateway(self, node_id: str) -> bool:
        """The mirror may lack a new gateway, whose connection for reports has its role from a certificate."""
        if service := self._node.registry.services.rows.get(node_id):
            return service.role == Role.GATEWAY
        return any(
            (each.peer_id, each.peer_role) == (node_id, Role.GATEWAY) for each in self._node.endpoint.connections
        )

    async def _handle_report(self, connection: Connection, report: ReportDeliveries) -> list[str]:
        ended_ids = []
        for delivery_id, (sent_size_bytes, is_ended) in report.progress.items():
            if delivery := self._deliveries.get((connection.peer_id, delivery_id)):
                delivery.apply_report(sent_size_bytes, is_ended)
            # A heartbeat may precede its request. An unknown one with sent bytes was served before a restart.
            if delivery.is_lease_ended if delivery else sent_size_bytes:
                ended_ids.append(delivery_id)
        return ended_ids

    async def _sweep_deliveries(self) -> None:
        for key, delivery in list(self._deliveries.items()):
            delivery.silent_sweep_count += 1
            if delivery.silent_sweep_count >= MAX_SILENT_SWEEP_COUNT:
                delivery.expire_callbacks()
                if not delivery.is_open:
                    del self._deliveries[key]


@dataclasses.dataclass(slots=True, eq=False)
class ReportedDelivery:
    """One response at the forwarding gateway."""

    header: str
    on_change: Callable[["ReportedDelivery"], None]
    delivery_id: str
    lease_expiry_s: float
    sent_size_bytes: int = 0
    is_ended: bool = False
    is_server_stopping: bool = False

    def require_lease(self) -> None:
        """Raise UnavailableError if the serving gateway may no longer charge for the events that are relayed."""
        if self.is_server_stopping:
            raise UnavailableError("the serving gateway is stopping")
        if get_monotonic_s() >= self.lease_expiry_s:
            raise UnavailableError(
                f"the serving gateway has acknowledged no delivery report for {LEASE_DURATION_S:g} s"
            )

    def is_paused(self) -> bool:
        """Return whether events must wait for an acknowledged report, because the serving gateway may have stopped."""
        remaining_s = self.lease_expiry_s - get_monotonic_s()
        return not self.is_server_stopping and 0 < remaining_s <= LEASE_DURATION_S - PAUSE_TIMEOUT_S

    def add_sent_bytes(self, size_bytes: int) -> None:
        self.sent_size_bytes += size_bytes
        self.on_change(self)


class DeliveryReporter:
    def __init__(self, node: Node) -> None:
        self._gateways = ConnectionPool(node.endpoint, Role.GATEWAY)
        self._node = node
        self._open_deliveries: set[ReportedDelivery] = set()
        self._changes: dict[str, dict[ReportedDelivery, None]] = {}  # By the ID of each gateway that has a sender task.
        self._lease_expiries_s: dict[str, float] = {}  # From the latest acknowledgement, by gateway ID.
        self._heartbeats = start_task(run_periodically(self._repeat_reports, HEARTBEAT_INTERVAL_S))

    def set_gateways(self, addresses: list[NodeAddress]) -> None:
        if not self._heartbeats.cancelling():
            self._gateways.set_addresses(addresses)

    def is_connected(self, gateway_id: str) -> bool:
        return gateway_id in self._gateways.connections

    @contextlib.contextmanager
    def open_delivery(self, gateway_id: str) -> Iterator[ReportedDelivery]:
        """Promise reports to `gateway_id`. It must be connected, since nobody or the treasury pays without them."""
        node = self._node
        delivery_id = secrets.token_hex(16)
        signature = node.identity.sign(_SIGNATURE_DOMAIN, f"{gateway_id} {delivery_id}".encode())
        header = f"{node.node_id} {delivery_id} {signature.hex()}"
        # It is paused unless some report was just acknowledged, because the connection may have failed unnoticed.
        paused_expiry_s = get_monotonic_s() + LEASE_DURATION_S - PAUSE_TIMEOUT_S
        lease_expiry_s = max(paused_expiry_s, self._lease_expiries_s.get(gateway_id, 0.0))
        delivery = ReportedDelivery(
            header, lambda each: self._add_change(gateway_id, each), delivery_id, lease_expiry_s
        )
        self._open_deliveries.add(delivery)
        delivery.on_change(delivery)
        try:
            yield delivery
        finally:
            self._open_deliveries.remove(delivery)
            delivery.is_ended = True
            delivery.on_change(delivery)

    async def close(self) -> None:
        self._heartbeats.cancel()
        await _wait_until_done(lambda: not self._changes, CLOSE_TIMEOUT_S)
        for changes in self._changes.values():
            changes.clear()
        self._gateways.close()

    def _add_change(self, gateway_id: str, delivery: ReportedDelivery) -> None:
        if gateway_id not in self._changes:
            self._changes[gateway_id] = {}
            start_task(self._send_reports(gateway_id))
        changes = self._changes[gateway_id]
        changes[delivery] = None
        if len(changes) > MAX_UNREPORTED_COUNT:
            del changes[next(iter(changes))]

    async def _repeat_reports(self) -> None:
        for delivery in self._open_deliveries:
            delivery.on_change(delivery)

    async def _send_reports(self, gateway_id: str) -> None:
        changes = self._changes[gateway_id]
        while changes and gateway_id in self._node.registry.services.rows:
            if connection := self._gateways.connections.get(gateway_id):
                progress = {each: (each.sent_size_bytes, each.is_ended) for each in changes}
                lease_expiry_s = get_monotonic_s() + LEASE_DURATION_S
                try:
                    report = ReportDeliveries({each.delivery_id: value for each, value in progress.items()})
                    ended_ids = set(await connection.call(report, REPORT_TIMEOUT_S))
                except ShardexError as error:
                    logger.debug("cannot report deliveries to gateway_id=%s: %s", gateway_id, error)
                else:
                    self._lease_expiries_s[gateway_id] = lease_expiry_s
                    for each, value in progress.items():
                        each.is_server_stopping |= each.delivery_id in ended_ids
                        if get_monotonic_s() < each.lease_expiry_s:  # Otherwise its events may have expired meanwhile.
                            each.lease_expiry_s = lease_expiry_s
                        if value == (each.sent_size_bytes, each.is_ended):
                            changes.pop(each, None)
            interval_s = max(REPORT_INTERVAL_S, len(self._changes) / MAX_REPORT_RATE)
            await asyncio.sleep(min(interval_s, HEARTBEAT_INTERVAL_S))
        del self._changes[gateway_id]


async def _wait_until_done(is_done: Callable[[], bool], timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not is_done():
                await asyncio.sleep(REPORT_INTERVAL_S)
