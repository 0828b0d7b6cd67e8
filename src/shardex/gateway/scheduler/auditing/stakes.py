"""Members' stakes. The ledger's standings are seconds old, so a cell's gateways tell each other of newer credit."""

import collections

from shardex.accounting.writer import LedgerWriter
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role


class RecordedCredit(Message):
    """Gateway to gateway: credit that became durable since the sender's previous report, by member ID."""

    credits: dict[str, int]


class Stakes:
    def __init__(
        self, endpoint: Endpoint, gateways: ConnectionPool, directory: Directory, writer: LedgerWriter
    ) -> None:
        self._gateways = gateways
        self._directory = directory
        self._writer = writer
        self._unreported_credits: dict[str, int] = collections.defaultdict(int)
        endpoint.on_message(RecordedCredit, self._handle_report, Role.GATEWAY)

    def get_credit(self, member: MemberState, now_s: float) -> int:
        """Return a lower bound of the member's stake."""
        return max(self._writer.get_standing(member.member_id).stake_credit, member.stake.get_credit(now_s))

    def add_job(self, member: MemberState, credit: int, now_s: float) -> None:
        """Count a durable job. It is reported only while the member's recent credit exceeds its standing."""
        member.stake.add_job(credit, now_s)
        if member.stake.get_credit(now_s) > self._writer.get_standing(member.member_id).stake_credit:
            self._unreported_credits[member.member_id] += credit

    async def send_report(self) -> None:
        if self._unreported_credits:
            report = RecordedCredit(dict(self._unreported_credits))
            self._unreported_credits.clear()
            for connection in self._gateways.connections.values():
                connection.send(report)

    def _handle_report(self, _: Connection, report: RecordedCredit) -> None:
        now_s = get_monotonic_s()
        for member_id, credit in report.credits.items():
            self._directory.get_member(member_id).stake.add_job(credit, now_s)
