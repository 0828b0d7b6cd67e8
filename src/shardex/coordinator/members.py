"""Records what members report, and tells them their assignments."""

import collections
import functools

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.coordinator.admission import AdmissionService
from shardex.coordinator.member_rows import MemberRowWriter
from shardex.node.messages import Assignment, AssignmentChanged, ReportMember
from shardex.registry.records import Capacity, MemberRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

# Otherwise a member could change its row often enough to fail every placement batch that includes it.
MIN_CAPACITY_CHANGE_INTERVAL_S = 10.0


class MemberService:
    def __init__(
        self, endpoint: Endpoint, registry: Registry, writer: MemberRowWriter, admission: AdmissionService
    ) -> None:
        self._connections: dict[str, Connection] = {}  # The connection on which each member last reported.
        self._registry = registry
        self._admission = admission
        self._writer = writer
        self._next_save_at_s: dict[str, float] = {}
        self._gateways_by_cell = self._group_gateways()
        endpoint.on_request(ReportMember, self._handle_report, Role.MEMBER)
        registry.members.add_listener(self._notify_member)
        registry.convictions.add_listener(self._notify_member)
        registry.services.add_listener(self._handle_service_change)

    def _add_connection(self, connection: Connection) -> None:
        if self._connections.get(connection.peer_id) is not connection and not connection.is_closed:
            self._connections[connection.peer_id] = connection
            connection.on_close(self._remove_connection)

    def _remove_connection(self, connection: Connection) -> None:
        if self._connections.get(connection.peer_id) is connection:
            del self._connections[connection.peer_id]

    def _notify_member(self, member_id: str, _: object = None) -> None:
        if connection := self._connections.get(member_id):
            connection.send(AssignmentChanged())

    def _group_gateways(self) -> dict[int | None, tuple[NodeAddress, ...]]:
        gateways_by_cell: dict[int | None, tuple[NodeAddress, ...]] = collections.defaultdict(tuple)
        for service in self._registry.list_services(Role.GATEWAY):
            gateways_by_cell[service.cell] += (service.address,)
        return gateways_by_cell

    def _handle_service_change(self, node_id: str, service: ServiceRecord | None) -> None:
        previous, self._gateways_by_cell = self._gateways_by_cell, self._group_gateways()
        for member_id, record in self._registry.members.rows.items():
            if previous[record.cell] != self._gateways_by_cell[record.cell]:
                self._notify_member(member_id)

    async def _handle_report(self, connection: Connection, report: ReportMember) -> Assignment:
        member_id, members = connection.peer_id, self._registry.members
        self._add_connection(connection)
        if conviction := self._registry.convictions.rows.get(member_id):
            return Assignment(notice=f"convicted: {conviction.reason}")
        record = members.rows.get(member_id)
        if record is None or record.capacity != report.capacity:
            self._save_capacity(member_id, report.capacity)  # The write then prompts another report.
        if record is None:
            return Assignment()
        unadmitted_blocks = [
            block
            for block in record.assigned_blocks
            if block in report.loaded_blocks and block not in record.admitted_blocks
        ]
        self._admission.request_admission(connection, unadmitted_blocks)
        return Assignment(
            record.block,
            record.screen_blocks,
            record.admitted_blocks,
            self._gateways_by_cell[record.cell],
            self._admission.notices.get(member_id, "") if record.block else self._explain_idleness(),
        )

    def _save_capacity(self, member_id: str, capacity: Capacity) -> None:
        if get_monotonic_s() >= self._next_save_at_s.get(member_id, 0.0):
            self._next_save_at_s[member_id] = get_monotonic_s() + MIN_CAPACITY_CHANGE_INTERVAL_S
            self._writer.submit_update(member_id, "capacity", functools.partial(_set_capacity, capacity))

    def _explain_idleness(self) -> str:
        if not self._registry.list_current_manifests():
            return "the co-op has no published model"
        if not self._registry.list_services(Role.GATEWAY):
            return "the co-op has no gateway"
        return "no block is assigned; if this lasts, none fits max_memory_bytes and max_disk_bytes"


def _set_capacity(capacity: Capacity, record: MemberRecord | None) -> MemberRecord:
    return replace(record, capacity=capacity) if record else MemberRecord(capacity)
