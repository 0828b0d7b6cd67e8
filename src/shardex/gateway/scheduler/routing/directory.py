"""The members that are connected to this gateway, and the blocks that each may be given."""

import bisect
import collections
import os
import sys
import time
from collections.abc import Callable

from shardex.audit.lag import LagWindow
from shardex.audit.probation import StakeWindow
from shardex.chain.layout import BlockKey, JobSize
from shardex.chain.messages import MemberStatus, OpenSession, Ping, RequestSession
from shardex.chain.ticket import SESSION_KEY_SIZE_BYTES
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, UnavailableError
from shardex.gateway.scheduler.routing.failures import FailureHistory
from shardex.gateway.scheduler.routing.speed import StepTimes
from shardex.registry.records import BlockId, DisputeRecord, SuspensionRecord, WitnessRecord
from shardex.registry.registry import Registry
from shardex.transport.addresses import restrict_address
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message, NodeAddress, Request, ResponseT
from shardex.trust.identity import Role
from shardex.trust.state import TrustState

RELAYED_JOB_COUNT = 100
WITNESSED_JOB_COUNT = 200  # They include a skipped one with probability 0.99996 if the member skips 5%.
DELAY_MEMORY_S = 120.0
MAX_BACKOFF_S = 64.0
MAX_RESTART_S = 300.0  # A member that is absent for longer keeps its block, but may never return.


class MemberState:
    """What this gateway knows of one member. It outlives the member's connections."""

    def __init__(self, member_id: str) -> None:
        self.member_id = member_id
        self.connection: Connection | None = None
        self.absent_since_s = get_monotonic_s()  # Only meaningful without `connection`.
        self.session_key = b""
        self.round_trip_s = 0.0  # Of the network alone.
        self.last_sequence = 0
        self.address: NodeAddress | None = None
        self.loaded_blocks: list[BlockKey] = []  # As the member reports them.
        self.max_job_size = JobSize(sys.maxsize, sys.maxsize)  # As it last reported.
        self.usable_blocks: set[BlockKey] = set()  # Loaded and admitted.
        self.chain_block: BlockKey | None = None  # The usable block that placement gave it for chains.
        self.ring_position = 0
        self.linked_ids: frozenset[str] = frozenset()
        self.link_requested_at_s = 0.0
        self.context_token_count = 0  # In the prompts of this gateway's running jobs.
        self.failures = FailureHistory()
        self.lag = LagWindow()
        self.stake = StakeWindow()
        self.step_times = collections.defaultdict[BlockKey, StepTimes](StepTimes)
        self.is_convicted = False
        self.witnessed_until_s = 0.0  # Unix time.
        self.witnessed_job_count = 0  # The number of coming jobs that this gateway witnesses, and draws more often.
        self.is_disputed = False
        self.is_unresponsive = False
        self.backoff_until_s = 0.0
        self.backed_off_at_s = 0.0  # The latest cause, which may not have extended the backoff.
        self.relayed_job_count = 0  # The number of coming jobs whose edges are relayed.
        self.waiting_prompts: dict[bytes, int] = {}  # The token counts of attempts without a token, by ticket ID.
        self._backoff_s = 0.0
        self._delay_job_count = 0
        self._delayed_at_s = 0.0

    @property
    def is_witnessed(self) -> bool:
        """Whether the gateway must relay, hash and keep the member's edges."""
        return self.is_disputed or self.witnessed_job_count > 0 or time.time() < self.witnessed_until_s

    def send(self, message: Message) -> None:
        if self.connection:
            self.connection.send(message)

    async def call(self, request: Request[ResponseT], timeout_s: float, max_response_size_bytes: int = 0) -> ResponseT:
        if self.connection is None:
            raise UnavailableError(f"member_id={self.member_id} is not connected")
        return await self.connection.call(request, timeout_s, max_response_size_bytes)

    def start_job(self) -> None:
        self.last_sequence += 1
        self.lag.start_job()
        if self.relayed_job_count:
            self.relayed_job_count -= 1
        if self.witnessed_job_count:
            self.witnessed_job_count -= 1

    def back_off(self) -> None:
        """Prefer other members for a time that doubles with each recent repetition."""
        self.backed_off_at_s = now_s = get_monotonic_s()
        if now_s >= self.backoff_until_s:
            is_repeated = now_s < self.backoff_until_s + MAX_BACKOFF_S / 4 + self._backoff_s
            self._backoff_s = min(MAX_BACKOFF_S, max(1.0, 2 * self._backoff_s)) if is_repeated else 1.0
            self.backoff_until_s = now_s + self._backoff_s

    def relay_edges(self, job_count: int = RELAYED_JOB_COUNT) -> None:
        """Relay the member's edges for `job_count` jobs, so that the gateway sees who causes the next failure."""
        self.relayed_job_count = max(self.relayed_job_count, job_count)

    def relay_after_delay(self) -> None:
        """Relay one job, or twice as many as the last time if that was recent. Most delays do not recur."""
        now_s = get_monotonic_s()
        if not self.relayed_job_count:
            previous_count = self._delay_job_count if now_s < self._delayed_at_s + DELAY_MEMORY_S else 0
            self.relayed_job_count = self._delay_job_count = min(RELAYED_JOB_COUNT, 2 * previous_count or 1)
        self._delayed_at_s = now_s


def get_ring_position(member: MemberState) -> tuple[bool, int, str]:
    """Put outbound-only members first in even blocks and last in odd ones, so that two are rarely adjacent."""
    assert member.chain_block
    return bool(member.address) != bool(member.chain_block[1] % 2), member.ring_position, member.member_id


class Directory:
    def __init__(self, endpoint: Endpoint, registry: Registry, trust: TrustState, cell: int) -> None:
        self.members: dict[str, MemberState] = {}
        self.holders: dict[BlockKey, list[MemberState]] = collections.defaultdict(list)  # By `chain_block`.
        self.loaders: dict[BlockKey, list[MemberState]] = collections.defaultdict(list)  # By `usable_blocks`.
        self.handle_loss: Callable[[MemberState], None] = lambda _: None  # On disconnection, suspension, conviction.
        self._registry = registry
        self._trust = trust
        self._cell = cell
        endpoint.on_message(MemberStatus, self._handle_status, Role.MEMBER)
        endpoint.on_message(RequestSession, self._open_session, Role.MEMBER)
        endpoint.on_request(Ping, self._answer_ping, Role.MEMBER)
        registry.members.add_listener(lambda member_id, _: self._index_member(self.get_member(member_id)))
        registry.convictions.add_listener(lambda member_id, _: self.mark_convicted(member_id))
        registry.suspensions.add_listener(self._apply_suspension)
        registry.disputes.add_listener(self._apply_dispute)
        registry.witness_periods.add_listener(self._apply_witness_period)
        trust.add_listener(self._apply_convictions)

    def get_member(self, member_id: str) -> MemberState:
        if member_id not in self.members:
            self.members[member_id] = member = MemberState(member_id)
            member.is_convicted = self._trust.is_convicted(member_id) or member_id in self._registry.convictions.rows
            member.is_disputed = member_id in self._registry.disputes.rows
            self._apply_witness_period(member_id, self._registry.witness_periods.rows.get(member_id))
        return self.members[member_id]

    def is_oversized(self, key: BlockKey, job_size: JobSize) -> bool:
        """Return whether the block has members, and none could hold the job even when idle. Restarting ones count."""
        loaders = self.loaders[key]
        if not loaders or any(job_size.is_within(member.max_job_size) for member in loaders):
            return False
        block, oldest_s = BlockId(*key), get_monotonic_s() - MAX_RESTART_S
        return not any(
            record.cell == self._cell and block in record.admitted_blocks
            for member in self.members.values()
            if job_size.is_within(member.max_job_size)
            and (member.connection or member.absent_since_s > oldest_s)
            and not member.is_convicted
            and (record := self._registry.members.rows.get(member.member_id))
        )

    def find_failing_holders(self) -> list[str]:
        """Return the cell's holders that do not serve this gateway. If most do not, the gateway itself is at fault."""
        now_s, holder_count, failing_ids = get_monotonic_s(), 0, []
        for member_id, record in self._registry.members.rows.items():
            member = self.get_member(member_id)
            is_holder = record.cell == self._cell and record.is_online and record.is_admitted
            is_usable = member.chain_block is not None and not member.is_unresponsive
            member.failures.record_usability(is_usable or not is_holder, now_s)
            holder_count += is_holder
            if is_holder and member.failures.is_failing(now_s):
                failing_ids.append(member_id)
        return failing_ids if 2 * len(failing_ids) <= holder_count else []

    def mark_convicted(self, member_id: str) -> None:
        member = self.get_member(member_id)
        member.is_convicted = True
        self._index_member(member)
        self.handle_loss(member)

    def _apply_suspension(self, member_id: str, suspension: SuspensionRecord | None) -> None:
        member = self.get_member(member_id)
        self._index_member(member)
        if suspension:
            self.handle_loss(member)

    def _apply_dispute(self, member_id: str, dispute: DisputeRecord | None) -> None:
        self.get_member(member_id).is_disputed = dispute is not None

    def _apply_witness_period(self, member_id: str, period: WitnessRecord | None) -> None:
        member = self.get_member(member_id)
        if period and period.needs_jobs and period.ends_at_s != member.witnessed_until_s:
            member.witnessed_job_count = WITNESSED_JOB_COUNT  # The period may hold too few jobs for P4.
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
        member.linked_ids = frozenset(status.linked_member_ids)
        member.max_job_size = status.max_job_size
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
        record = self._registry.members.rows.get(member.member_id)
        # A member that moved to another cell stays connected only to finish its jobs, so it must get no more.
        if record is None or record.cell != self._cell or member.is_convicted:
            return
        if member.member_id in self._registry.suspensions.rows:
            return
        for block in record.admitted_blocks:
            key = (block.manifest_id, block.block_index)
            if key in member.loaded_blocks and key not in member.usable_blocks:
                member.usable_blocks.add(key)
                self.loaders[key].append(member)
                if block == record.block:
                    member.chain_block, member.ring_position = key, record.ring_position
                    bisect.insort(self.holders[key], member, key=get_ring_position)
