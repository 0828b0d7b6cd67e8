"""Records what members report, and tells them their assignments."""

import functools
import logging
import math
import weakref

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.coordinator.admission import AdmissionService
from shardex.coordinator.leases import LeaseService
from shardex.coordinator.member_rows import MemberRowWriter
from shardex.coordinator.placement.model import BlockCost, estimate_block_costs
from shardex.coordinator.placement.presence import OFFLINE_AFTER_S, GetPresentMembers, PresentMembers
from shardex.node.config import RUNTIME_MEMORY_BYTES
from shardex.node.link import RENEWAL_INTERVAL_S
from shardex.node.messages import (
    AnnounceMember,
    Assignment,
    AssignmentChanged,
    MemberFaults,
    ReportMember,
    SchedulerAssignment,
    SchedulerChanged,
)
from shardex.registry.records import Capacity, MemberRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

# Otherwise a member could change its row often enough to fail every placement batch that includes it.
MIN_CAPACITY_CHANGE_INTERVAL_S = 10.0


class MemberService:
    def __init__(
        self,
        endpoint: Endpoint,
        registry: Registry,
        writer: MemberRowWriter,
        admission: AdmissionService,
        leases: LeaseService,
    ) -> None:
        self._member_connections = weakref.WeakSet[Connection]()  # Those of processes that run jobs.
        self._connections: dict[str, list[Connection]] = {}  # Those on which each member has reported, oldest first.
        self._duplicated_ids: set[str] = set()
        self._registry = registry
        self._admission = admission
        self._writer = writer
        self._leases = leases
        self._next_save_at_s: dict[str, float] = {}
        self._faults: dict[str, tuple[MemberFaults, float]] = {}  # With the time of their report.
        self._minimal_costs: list[BlockCost] | None = None  # None after the published models have changed.
        self._announced_connections: dict[str, Connection] = {}  # The latest of each member.
        endpoint.on_message(AnnounceMember, lambda connection, _: self._announce_member(connection), Role.MEMBER)
        endpoint.on_request(ReportMember, self._handle_report, Role.MEMBER)
        endpoint.on_request(GetPresentMembers, self._get_present_members, Role.COORDINATOR)
        registry.members.add_listener(self._notify_member)
        registry.convictions.add_listener(self._notify_member)
        registry.suspensions.add_listener(self._notify_member)
        registry.ownership.add_listener(self._push_scheduler)
        registry.services.add_listener(self._handle_service_change)
        for table in (registry.models, registry.manifests, registry.revocations):
            table.add_listener(self._discard_costs)

    async def _get_present_members(self, connection: Connection, request: GetPresentMembers) -> PresentMembers:
        oldest_s = get_monotonic_s() - 1.5 * RENEWAL_INTERVAL_S
        member_ids = [
            peer.peer_id
            for peer, requested_at_s in self._leases.requested_at_s.items()
            if requested_at_s >= oldest_s and peer in self._member_connections
        ]
        return PresentMembers(member_ids, self._list_faults())

    def _list_faults(self) -> dict[str, MemberFaults]:
        """A member repeats its faults, so an old report is from before it moved to another coordinator."""
        oldest_s = get_monotonic_s() - OFFLINE_AFTER_S
        return {each: faults for each, (faults, time_s) in self._faults.items() if faults and time_s > oldest_s}

    def _record_report(self, connection: Connection) -> None:
        """A second connection may replace a dead one. If the older one reports again, two processes have the key."""
        member_id = connection.peer_id
        if connection.is_closed:
            return
        self._announce_member(connection)
        connections = self._connections.setdefault(member_id, [])
        if connection not in connections:
            self._notify_member(member_id)
            connections.append(connection)
            connection.on_close(self._remove_connection)
        elif connection is not connections[-1] and member_id not in self._duplicated_ids:
            logger.warning("member_id=%s is running in %d processes", member_id, len(connections))
            self._duplicated_ids.add(member_id)
            self._notify_member(member_id)

    def _remove_connection(self, connection: Connection) -> None:
        member_id = connection.peer_id
        self._connections[member_id].remove(connection)
        if not self._connections[member_id]:
            del self._connections[member_id]
            self._faults.pop(member_id, None)
        elif member_id in self._duplicated_ids:
            self._duplicated_ids.remove(member_id)
            self._notify_member(member_id)

    def _describe_duplicate(self, connection: Connection) -> str:
        if connection.peer_id not in self._duplicated_ids:
            return ""
        hosts = ", ".join(each.peer_host for each in self._connections[connection.peer_id] if each is not connection)
        return f"this identity.key is also running at {hosts}; stop one copy, since each process needs an invitation"

    def _notify_member(self, member_id: str, _: object = None) -> None:
        for connection in list(self._connections.get(member_id, ())):
            connection.send(AssignmentChanged())

    def _announce_member(self, connection: Connection) -> None:
        if connection not in self._member_connections and not connection.is_closed:
            self._member_connections.add(connection)
            self._announced_connections[connection.peer_id] = connection
            connection.on_close(self._forget_announcement)

    def _forget_announcement(self, connection: Connection) -> None:
        if self._announced_connections.get(connection.peer_id) is connection:
            del self._announced_connections[connection.peer_id]

    def _get_scheduler(self, member_id: str) -> SchedulerAssignment:
        ownership = self._registry.ownership
        address = None if member_id in self._registry.convictions.rows else ownership.get_scheduler_address(member_id)
        return SchedulerAssignment(address, ownership.get_epoch(member_id))

    def _push_scheduler(self, member_id: str, _: object = None) -> None:
        if connection := self._announced_connections.get(member_id):
            connection.send(SchedulerChanged(self._get_scheduler(member_id)))

    def _handle_service_change(self, node_id: str, service: ServiceRecord | None) -> None:
        for member_id in self._registry.ownership.list_owned_ids(node_id):
            self._push_scheduler(member_id)

    async def _handle_report(self, connection: Connection, report: ReportMember) -> Assignment:
        member_id, members = connection.peer_id, self._registry.members
        self._record_report(connection)
        if conviction := self._registry.convictions.rows.get(member_id):
            return Assignment(scheduler=self._get_scheduler(member_id), notice=f"convicted: {conviction.reason}")
        if member_id in self._connections:
            self._faults[member_id] = report.faults, get_monotonic_s()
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
        notice = self._admission.get_notice(member_id, record.assigned_blocks)
        return Assignment(
            record.block,
            record.screen_blocks,
            record.admitted_blocks,
            self._get_scheduler(member_id),
            notice if record.block else self._explain_idleness(report.capacity),
            member_id in self._registry.suspensions.rows,
            self._describe_duplicate(connection),
        )

    def _save_capacity(self, member_id: str, capacity: Capacity) -> None:
        if get_monotonic_s() >= self._next_save_at_s.get(member_id, 0.0):
            self._next_save_at_s[member_id] = get_monotonic_s() + MIN_CAPACITY_CHANGE_INTERVAL_S
            self._writer.submit_update(member_id, "capacity", functools.partial(_set_capacity, capacity))

    def _discard_costs(self, *_: object) -> None:
        self._minimal_costs = None

    def _get_minimal_costs(self) -> list[BlockCost]:
        """Return the costs of the blocks that no other block undercuts in both memory and disk, least memory first."""
        if self._minimal_costs is None:
            manifests = self._registry.list_current_manifests()
            self._minimal_costs = []
            for cost in sorted(cost for manifest in manifests for cost in estimate_block_costs(manifest)):
                if not self._minimal_costs or cost.disk_bytes < self._minimal_costs[-1].disk_bytes:
                    self._minimal_costs.append(cost)
        return self._minimal_costs

    def _explain_idleness(self, capacity: Capacity) -> str:
        if not (costs := self._get_minimal_costs()):
            return "the co-op has no published model"
        if not self._registry.list_services(Role.GATEWAY):
            return "the co-op has no gateway"
        if any(cost.memory_bytes <= capacity.memory_bytes and cost.disk_bytes <= capacity.disk_bytes for cost in costs):
            return "no block is assigned yet; if this lasts, the blocks that need members exceed --memory or --disk"
        memory_mib = math.ceil((min(costs).memory_bytes + RUNTIME_MEMORY_BYTES) / 2**20)
        disk_mib = math.ceil(min(costs).disk_bytes / 2**20)
        return f"no block fits; the smallest needs --memory {memory_mib}MiB and --disk {disk_mib}MiB"


def _set_capacity(capacity: Capacity, record: MemberRecord | None) -> MemberRecord:
    return replace(record, capacity=capacity) if record else MemberRecord(capacity)
