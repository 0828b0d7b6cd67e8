"""The members that this scheduler owns or is connected to, and the blocks that each may be given.

A member gets jobs only if the registry gives it to this scheduler, and it offers its blocks, which it does only to the
scheduler of its latest epoch. One that has moved away stays connected until its jobs have ended and been released.
"""

import collections
import math
import os
import time
from collections.abc import Callable

from shardex.audit.rates import FULLY_DRAWN_JOB_COUNT, MAX_FULLY_DRAWN_JOB_COUNT
from shardex.chain.layout import BlockKey, JobSize
from shardex.chain.messages import MemberStatus, OpenSession, Ping, RequestSession
from shardex.chain.ticket import SESSION_KEY_SIZE_BYTES
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError
from shardex.gateway.scheduler.routing.failures import FailureHistory
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT, MemberState
from shardex.manifest.schema import VerifiedManifest
from shardex.registry.coverage import Coverage
from shardex.registry.records import (
    BlockId,
    DisputeRecord,
    PartitionRecord,
    SuspensionRecord,
    UndecidedJobRecord,
    WitnessRecord,
)
from shardex.registry.registry import Registry
from shardex.registry.undecided_jobs import RECENT_UNDECIDED_AGE_S, split_job_key
from shardex.transport.addresses import restrict_address
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.introducer import Introducer
from shardex.transport.messages import NodeAddress
from shardex.transport.traversal_messages import Introduction
from shardex.trust.identity import Role
from shardex.trust.state import TrustState

MOVE_TIMEOUT_S = 8.0  # To connect, and for the previous scheduler's open checks to be adopted and to end.
MAX_RESTART_S = 300.0  # A member that is absent for longer keeps its block, but may never return.


class Directory:
    def __init__(self, endpoint: Endpoint, registry: Registry, trust: TrustState, node_id: str) -> None:
        self.members: dict[str, MemberState] = {}
        self.holders: dict[BlockKey, list[MemberState]] = collections.defaultdict(list)  # By `chain_block`.
        self.loaders: dict[BlockKey, list[MemberState]] = collections.defaultdict(list)  # By `usable_blocks`.
        self.handle_loss: Callable[[MemberState], None] = lambda _: None  # On disconnection, suspension, conviction.
        self.introducer = Introducer(endpoint)
        self._registry = registry
        self._coverage = Coverage(registry)
        self._trust = trust
        self._node_id = node_id
        self._moved_at_s: dict[BlockKey, float] = {}  # When a holder of each block last came or left.
        self._undecided_credits: dict[str, int] = {}  # By job key.
        endpoint.on_message(MemberStatus, self._handle_status, Role.MEMBER)
        endpoint.on_message(RequestSession, self._open_session, Role.MEMBER)
        endpoint.on_request(Ping, self._answer_ping, Role.MEMBER)
        registry.roster.add_listener(self._apply_record)
        registry.ownership.add_listener(self._apply_scheduler)
        registry.partitions.add_listener(self._apply_partition)
        registry.convictions.add_listener(lambda member_id, _: self.mark_convicted(member_id))
        registry.suspensions.add_listener(self._apply_suspension)
        registry.disputes.add_listener(self._apply_dispute)
        registry.witness_periods.add_listener(self._apply_witness_period)
        registry.undecided_jobs.add_listener(self._apply_undecided_job)
        trust.add_listener(self._apply_convictions)
        for key, row in registry.undecided_jobs.rows.items():
            self._apply_undecided_job(key, row)
        for member_id in registry.ownership.list_owned_ids(node_id):
            self._index_member(self.get_member(member_id))

    def get_member(self, member_id: str) -> MemberState:
        if member_id not in self.members:
            self.members[member_id] = member = MemberState(member_id)
            member.is_convicted = self._trust.is_convicted(member_id) or member_id in self._registry.convictions.rows
            member.is_disputed = member_id in self._registry.disputes.rows
            self._apply_witness_period(member_id, self._registry.witness_periods.rows.get(member_id))
        return self.members[member_id]

    def find_way(self, first: MemberState, second: MemberState) -> NodeAddress | Introduction | None:
        if not (first.connection and second.connection):
            return None
        return self.introducer.find_way(first.connection, first.address, second.connection, second.address)

    def has_other_scheduler(self, manifest: VerifiedManifest) -> bool:
        """Return whether another gateway has a whole chain of the model, which a front end would try next."""
        counts, outages = self._coverage.count_chains(manifest), self._registry.outages.rows
        return any(count and each != self._node_id and each not in outages for each, count in counts.items())

    def is_changing_owner(self, manifest_id: str, block_count: int) -> bool:
        """Return whether the model has left this scheduler, or some block's holders are moving and none has room."""
        if not self._registry.ownership.has_partition(manifest_id, self._node_id):
            return True
        oldest_s = get_monotonic_s() - MOVE_TIMEOUT_S
        return any(
            self._moved_at_s.get(key, -math.inf) > oldest_s
            and not any(each.lag.has_room() for each in self.loaders[key])
            for key in ((manifest_id, index) for index in range(block_count))
        )

    def is_oversized(self, key: BlockKey, job_size: JobSize, max_absence_s: float = MAX_RESTART_S) -> bool:
        """Return whether the block has members, and none that was here within `max_absence_s` could hold the job."""
        loaders = self.loaders[key]
        if not loaders or any(job_size.is_within(member.max_job_size) for member in loaders):
            return False
        block, oldest_s = BlockId(*key), get_monotonic_s() - max_absence_s
        return not any(
            member.partition_id and block in record.admitted_blocks
            for member in self.members.values()
            if job_size.is_within(member.max_job_size)
            and (member.connection or member.absent_since_s > oldest_s)
            and not member.is_convicted
            and (record := self._registry.roster.rows.get(member.member_id))
        )

    def find_failing_holders(self) -> list[str]:
        """Return the owned holders that do not serve this gateway. If most do not, the gateway itself is at fault."""
        now_s, holder_count, failing_ids = get_monotonic_s(), 0, []
        for member_id in self._registry.ownership.list_owned_ids(self._node_id):
            member, record = self.get_member(member_id), self._registry.roster.rows[member_id]
            is_holder = record.is_online and record.is_admitted
            is_usable = member.chain_block is not None and not member.is_unresponsive
            member.failures.record_usability(is_usable or not is_holder, now_s)
            holder_count += is_holder
            if is_holder and (member.is_suspected or member.failures.is_failing(now_s)):
                failing_ids.append(member_id)
        return failing_ids if 2 * len(failing_ids) <= holder_count else []

    def mark_convicted(self, member_id: str) -> None:
        member = self.get_member(member_id)
        member.is_convicted = True
        self._index_member(member)
        self.handle_loss(member)

    def _apply_record(self, member_id: str, _: object) -> None:
        if member := self.members.get(member_id):
            self._index_member(member)

    def _apply_scheduler(self, member_id: str, _: str) -> None:
        if self._registry.ownership.get_scheduler_id(member_id) == self._node_id:
            member = self.get_member(member_id)
            member.failures = FailureHistory()  # Its absence so far was no fault.
            if (record := self._registry.roster.rows.get(member_id)) and record.block and record.is_admitted:
                self._moved_at_s[record.block.manifest_id, record.block.block_index] = get_monotonic_s()
        self._apply_record(member_id, None)

    def _apply_partition(self, partition_id: str, partition: PartitionRecord | None) -> None:
        """The members of a partition that moves here reach the roster later."""
        if partition and partition.scheduler_id == self._node_id:
            coverage = self._registry.coverage.rows.get(partition_id)
            for block_index, holder_count in enumerate(coverage.holder_counts if coverage else ()):
                if holder_count:
                    self._moved_at_s[partition.manifest_id, block_index] = get_monotonic_s()

    def _apply_suspension(self, member_id: str, suspension: SuspensionRecord | None) -> None:
        member = self.get_member(member_id)
        self._index_member(member)
        if suspension:
            self.handle_loss(member)

    def _apply_dispute(self, member_id: str, dispute: DisputeRecord | None) -> None:
        self.get_member(member_id).is_disputed = dispute is not None

    def _apply_undecided_job(self, key: str, row: UndecidedJobRecord | None) -> None:
        member, is_new = self.get_member(split_job_key(key)[0]), key not in self._undecided_credits
        member.undecided_credit -= self._undecided_credits.pop(key, 0)
        if row:
            self._undecided_credits[key] = row.job.credit
            member.undecided_credit += row.job.credit
            if is_new and time.time() < row.recorded_at_s + RECENT_UNDECIDED_AGE_S:
                job_count = member.fully_drawn_job_count + FULLY_DRAWN_JOB_COUNT
                member.fully_drawn_job_count = min(job_count, MAX_FULLY_DRAWN_JOB_COUNT)
        elif not member.undecided_credit:
            member.fully_drawn_job_count = 0

    def _apply_witness_period(self, member_id: str, period: WitnessRecord | None) -> None:
        member = self.get_member(member_id)
        if period and period.needs_jobs and period.ends_at_s != member.witnessed_until_s:
            member.witnessed_job_count = WITNESSED_JOB_COUNT  # The period may hold too few jobs for P4.
        elif period and not period.needs_jobs and not member.partition_id:
            member.witnessed_job_count = 0  # Its scheduler has witnessed them.
        member.witnessed_until_s = period.ends_at_s if period else 0.0

    async def _answer_ping(self, _: Connection, __: Ping) -> None:
        return None

    def _open_session(self, connection: Connection, _: RequestSession) -> None:
        member = self.get_member(connection.peer_id)
        if member.connection is connection:
            raise ProtocolError("the connection already has a session")
        if previous := member.connection:
            previous.close("the member opened a new session")
            self._close_session(previous)
        member.connection = connection
        member.round_trip_s = connection.read_min_round_trip_s()
        member.session_key = os.urandom(SESSION_KEY_SIZE_BYTES)
        member.is_unresponsive = False
        connection.on_close(self._close_session)
        connection.send(OpenSession(member.session_key))

    def _close_session(self, connection: Connection) -> None:
        member = self.members[connection.peer_id]
        if member.connection is connection:
            member.connection, member.absent_since_s = None, get_monotonic_s()
            if member.lag.running_count:  # It may be back before its jobs fail over.
                member.back_off()
                member.failures.record_failure(member.absent_since_s)
            self._apply_status(member, MemberStatus(None, [], [], member.max_job_size))
            self.handle_loss(member)

    def _handle_status(self, connection: Connection, status: MemberStatus) -> None:
        member = self.get_member(connection.peer_id)
        if member.connection is connection:
            self._apply_status(member, status)

    def _apply_status(self, member: MemberState, status: MemberStatus) -> None:
        member.address = restrict_address(status.address, member.connection) if member.connection else None
        member.linked_ids, member.near_ids = frozenset(status.linked_member_ids), frozenset(status.near_member_ids)
        member.max_job_size = status.max_job_size
        if status.has_other_scheduler and member.chain_block:
            self._moved_at_s[member.chain_block] = get_monotonic_s()
        if member.loaded_blocks != status.loaded_blocks:
            member.loaded_blocks = status.loaded_blocks
            self._index_member(member)

    def _apply_convictions(self) -> None:
        for member_id, member in self.members.items():
            if not member.is_convicted and self._trust.is_convicted(member_id):
                self.mark_convicted(member_id)

    def _index_member(self, member: MemberState) -> None:
        for key in member.usable_blocks:
            self.loaders[key].remove(member)
        if member.chain_block:
            self.holders[member.chain_block].remove(member)
        member.usable_blocks, member.chain_block = set(), None
        record = self._registry.roster.rows.get(member.member_id)
        is_owned = self._registry.ownership.get_scheduler_id(member.member_id) == self._node_id
        member.partition_id = record.partition_id if record and is_owned else ""
        if record is None or not is_owned or member.is_convicted:
            return
        if member.member_id in self._registry.suspensions.rows:
            return
        for block in record.admitted_blocks:
            key = (block.manifest_id, block.block_index)
            if key in member.loaded_blocks and key not in member.usable_blocks:
                member.usable_blocks.add(key)
                self.loaders[key].append(member)
                if block == record.block:
                    member.chain_block = key
                    self.holders[key].append(member)
