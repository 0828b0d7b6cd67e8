"""Makes a slow check limit its member's window at every gateway of its cell, not only at the one that owns it."""

import collections
from typing import NamedTuple

from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.ledger.batch import CheckId
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role

OVERDUE_CHECK_AGE_S = 0.5  # From the start of its batch.
REPORT_INTERVAL_S = 0.25
REPORT_LIFETIME_S = 3.0  # The adopter of a lost gateway's checks reports them again.
MAX_REPORTED_CHECK_COUNT = 2000


class OverdueChecks(Message):
    """Gateway to gateway. It replaces the sender's previous report."""

    checks: list[tuple[CheckId, float]]  # Each with the seconds since its job was recorded.


class _Report(NamedTuple):
    check_ids: set[CheckId]
    expires_at_s: float


class OverdueCheckSharing:
    def __init__(self, endpoint: Endpoint, gateways: ConnectionPool, directory: Directory, registry: Registry) -> None:
        self._directory = directory
        self._registry = registry
        self._gateways = gateways
        self._reports: dict[str, _Report] = {}  # By gateway ID; none is empty.
        self._informed_ids: set[str] = set()  # The gateways whose last report was not empty.
        endpoint.on_message(OverdueChecks, self._handle_report, Role.GATEWAY)

    def send_report(self, checks: list[tuple[CheckId, float]]) -> None:
        """`checks` are this gateway's overdue checks and their ages, oldest first."""
        checks_by_scheduler = collections.defaultdict[str, list[tuple[CheckId, float]]](list)
        for check_id, age_s in checks:
            checks_by_scheduler[self._registry.ownership.get_scheduler_id(check_id[-1])].append((check_id, age_s))
        previous_ids, self._informed_ids = self._informed_ids, set()
        for gateway_id, connection in self._gateways.connections.items():
            if reported_checks := checks_by_scheduler[gateway_id]:
                self._informed_ids.add(gateway_id)
            if reported_checks or gateway_id in previous_ids:
                connection.send(OverdueChecks(reported_checks[:MAX_REPORTED_CHECK_COUNT]))

    def expire_reports(self) -> None:
        for gateway_id, report in list(self._reports.items()):
            if get_monotonic_s() >= report.expires_at_s:
                self._apply_report(gateway_id, {})

    def _handle_report(self, connection: Connection, message: OverdueChecks) -> None:
        self._apply_report(connection.peer_id, dict(message.checks))

    def _apply_report(self, gateway_id: str, ages_s: dict[CheckId, float]) -> None:
        check_ids, now_s = set(ages_s), get_monotonic_s()
        previous_ids = self._reports.pop(gateway_id).check_ids if gateway_id in self._reports else set()
        for check_id in previous_ids - check_ids:
            self._directory.get_member(check_id[-1]).lag.resolve_check((gateway_id, check_id))
        for check_id in check_ids - previous_ids:
            self._directory.get_member(check_id[-1]).lag.add_remote_check(
                (gateway_id, check_id), now_s - ages_s[check_id]
            )
        if check_ids:
            self._reports[gateway_id] = _Report(check_ids, get_monotonic_s() + REPORT_LIFETIME_S)
