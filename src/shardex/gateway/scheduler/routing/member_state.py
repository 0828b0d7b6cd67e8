"""What a scheduler knows of one member."""

import collections
import dataclasses
import sys
import time

from shardex.audit.lag import LagWindow
from shardex.audit.probation import StakeWindow
from shardex.chain.layout import BlockKey, JobSize
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.routing.delays import PingDelays
from shardex.gateway.scheduler.routing.failures import FailureHistory
from shardex.gateway.scheduler.routing.speed import StepTimes
from shardex.transport.connection import Connection
from shardex.transport.messages import Message, NodeAddress, Request, ResponseT

RELAYED_JOB_COUNT = 100
WITNESSED_JOB_COUNT = 200  # They include a skipped one with probability 0.99996 if the member skips 5%.
DELAY_MEMORY_S = 120.0
MAX_BACKOFF_S = 64.0


@dataclasses.dataclass(slots=True)
class MemberLoad:
    """What its scheduler has reserved on a member; see `admission/route_load.py`."""

    job_count: int = 0
    prompt_count: int = 0
    step_s: float = 0.0  # Of one decode step of every job.
    prompt_share: float = 0.0
    memory_bytes: int = 0
    spool_bytes: int = 0
    paused_count: int = 0  # The jobs that wait for a larger reservation; see `running/growth.py`.
    cost_factor: float = 1.0  # Its reported times, divided by those of its model's typical member.
    stretch: float = 1.0  # Its reported time computing and waiting for a core, divided by the first.
    manifest_ids: set[str] = dataclasses.field(default_factory=set)  # Of the jobs that its next report may cover.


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
        self.partition_id = ""  # Empty unless this scheduler owns the member.
        self.linked_ids: frozenset[str] = frozenset()
        self.near_ids: frozenset[str] = frozenset()  # Those of `linked_ids` that it reports as near.
        self.load = MemberLoad()
        self.delays = PingDelays()
        self.failures = FailureHistory()
        self.lag = LagWindow()
        self.stake = StakeWindow()
        self.step_times = collections.defaultdict[BlockKey, StepTimes](StepTimes)
        self.is_convicted = False
        self.is_suspected = False  # A replica is computing what will almost surely be its conviction.
        self.witnessed_until_s = 0.0  # Unix time.
        self.witnessed_job_count = 0  # The number of coming jobs that this gateway witnesses, and draws more often.
        self.is_disputed = False
        self.undecided_credit = 0  # Pending, but no stake: it never settles by itself.
        self.fully_drawn_job_count = 0  # The number of coming jobs that are all drawn.
        self.is_unresponsive = False
        self.slow_until_s = 0.0
        self.backoff_until_s = 0.0
        self.backed_off_at_s = 0.0  # The latest cause, which may not have extended the backoff.
        self.relayed_job_count = 0  # The number of coming jobs whose edges are relayed.
        self._backoff_s = 0.0
        self._delay_job_count = 0
        self._delayed_at_s = 0.0

    @property
    def is_witnessed(self) -> bool:
        """Whether the gateway must relay, hash and keep the member's edges."""
        return self.is_disputed or self.witnessed_job_count > 0 or time.time() < self.witnessed_until_s

    def is_healthy(self, now_s: float) -> bool:
        return not self.is_unresponsive and now_s >= self.backoff_until_s and now_s >= self.slow_until_s

    def can_reserve(self, size: JobSize) -> bool:
        (max_memory_bytes, max_spool_bytes), load = self.max_job_size, self.load
        has_memory = load.memory_bytes + size.memory_bytes <= max_memory_bytes
        return has_memory and load.spool_bytes + size.spool_bytes <= max_spool_bytes

    def has_room(self, size: JobSize) -> bool:
        """Return whether another job fits. Paused jobs precede it."""
        return not self.load.paused_count and self.can_reserve(size)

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

    def count_witnessed_job(self) -> None:
        """Call this at a job's first token, because a job without one gets no draw."""
        self.witnessed_job_count = max(0, self.witnessed_job_count - 1)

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
