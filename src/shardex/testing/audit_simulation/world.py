"""The virtual clock, and the state of members, gateways and attempts."""

import collections
import dataclasses
import heapq
import itertools
import math
import random
from collections.abc import Generator
from typing import Protocol

from shardex.audit.draw import SEED_SIZE_BYTES
from shardex.audit.lag import LagWindow
from shardex.ledger.accounts import SETTLEMENT_AGE_S, SETTLEMENT_JOB_COUNT
from shardex.ledger.records import Disposition
from shardex.registry.records import WitnessRecord
from shardex.testing.audit_simulation.scenario import Result, Scenario

Process = Generator[float, None, None]  # Yields a delay, which `World.resume_process` may replace.
_ticket_numbers = itertools.count()


class Member:
    def __init__(self, member_id: str, gateway_count: int, is_slow: bool, has_slow_uplink: bool) -> None:
        self.member_id = member_id
        self.slowdown = 10 if is_slow else 1
        self.uplink_bytes_per_s = (5e6 if has_slow_uplink else 20e6) / 8
        self.uplink_free_at_s = 0.0
        self.scheduler_index = 0
        self.arrives_at_s = 0.0  # When it connects to its scheduler.
        self.windows = [LagWindow() for _ in range(gateway_count)]
        self.outage_count = 0  # Outages may overlap.
        self.power_cut_times_s: list[float] = []
        self.is_convicted = False
        self.suspending_checks: set[object] = set()
        self.disputing_checks: set[object] = set()  # Those of `suspending_checks` that have readmitted the member.
        self.witness_period: WitnessRecord | None = None
        self.witnessed_job_count = 0
        self.job_count = 0
        self.stake_credit = 0
        self.pending_jobs: collections.deque[tuple[float, int, bool]] = collections.deque()  # Time, credit, is_skipped.

    @property
    def is_routable(self) -> bool:
        return not (self.outage_count or self.is_convicted or self.suspending_checks - self.disputing_checks)

    @property
    def is_suspect(self) -> bool:
        """Whether its jobs are drawn at DISPUTED_MEMBER_RATE."""
        return bool(self.disputing_checks or self.witnessed_job_count)

    def add_pending_job(self, now_s: float, credit: int, is_skipped: bool) -> None:
        self.pending_jobs.append((now_s, credit, is_skipped))
        self.stake_credit += credit
        while len(self.pending_jobs) > SETTLEMENT_JOB_COUNT or self.pending_jobs[0][0] < now_s - SETTLEMENT_AGE_S:
            self.stake_credit -= self.pending_jobs.popleft()[1]


@dataclasses.dataclass(eq=False, slots=True)
class Attempt:
    gateway_index: int
    members: list[Member]
    relayed_indices: set[int]  # The edges that the gateway holds, until it loses its disk.
    started_at_s: float
    duration_s: float
    skipped_index: int | None
    prompt_count: int  # With the tokens of earlier attempts.
    output_count: int  # If it runs for all of `duration_s`.
    ticket_id: bytes = dataclasses.field(default_factory=lambda: next(_ticket_numbers).to_bytes(16))
    ended_at_s: float = math.inf
    token_count: int = 0  # Committed positions; each adds one to the modelled stake.
    recorded_token_count: int = 0  # In its last interim record.
    dispositions: list[Disposition] = dataclasses.field(default_factory=list)
    job_revision: int = 0  # Of the record with its final draw; 0 if its gateway crashed first.

    def count_generated_tokens(self, time_s: float) -> int:
        return max(0, int(self.output_count * (time_s - self.started_at_s + 1e-6) / self.duration_s))

    def count_committed_positions(self, time_s: float) -> int:
        generated_count = self.count_generated_tokens(time_s)
        return self.prompt_count + generated_count - 1 if generated_count else 0


class OpenCheck(Protocol):
    attempt: Attempt
    gateway_index: int
    is_resolved: bool

    def stop(self) -> None: ...
    def restart_at_adopter(self, gateway_index: int, has_saved_edges: bool) -> None: ...
    def has_lost_edge(self, block_index: int) -> bool: ...


class World:
    current_process: Process

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self.scenario = scenario
        self.result = Result()
        self.random = generator = random.Random(seed)
        self.request_random = random.Random(f"requests {seed}")  # For buffering, prefixes and aborts.
        self.gateway_random = random.Random(f"gateways {seed}")  # For moves, takeovers and adoptions.
        self.now_s = 0.0
        self.seeds = [generator.randbytes(SEED_SIZE_BYTES) for _ in range(scenario.gateway_count)]
        self.holders = [
            [
                Member(
                    f"{block_index}-{index}",
                    scenario.gateway_count,
                    generator.random() < scenario.slow_share,
                    generator.random() < scenario.slow_share,
                )
                for index in range(scenario.holder_count)
            ]
            for block_index in range(scenario.block_count)
        ]
        self.cheater: Member | None = None
        self.accomplice: Member | None = None
        if strategy := scenario.strategy:
            self.cheater = self.holders[strategy.block_index][0]
            self.accomplice = self.holders[strategy.block_index + 1][0] if strategy.has_accomplice else None
            if scenario.has_self_paid_stake:
                self.cheater.stake_credit = 10**12
                for window in self.cheater.windows:
                    window.passed_check_count = SETTLEMENT_JOB_COUNT
        self.running_attempts: dict[Attempt, Process] = {}
        self.waiting_checks: dict[Process, list[Member]] = {}  # Each waits for a change of these members.
        self.open_checks: dict[OpenCheck, None] = {}  # An ordered set.
        self._events: list[tuple[float, int, Process]] = []
        self._event_numbers = itertools.count()
        self._current_numbers: dict[Process, int] = {}  # An event with another number was superseded.

    def resume_process(self, process: Process, delay_s: float = 0.0) -> None:
        self._current_numbers[process] = number = next(self._event_numbers)
        heapq.heappush(self._events, (self.now_s + delay_s, number, process))

    def stop_process(self, process: Process) -> None:
        self._current_numbers.pop(process, None)
        self.waiting_checks.pop(process, None)

    def report_change(self, member: Member) -> None:
        """End the attempts that `member` can no longer run, and wake the checks that wait for it."""
        for attempt, process in self.running_attempts.items():
            if not member.is_routable and member in attempt.members:
                self.resume_process(process)
        for process, members in self.waiting_checks.items():
            if member in members:
                self.resume_process(process, 1.0)

    def run_until_finished(self, main_process: Process) -> None:
        self.resume_process(main_process)
        while main_process in self._current_numbers:
            time_s, number, process = heapq.heappop(self._events)
            if self._current_numbers.get(process) == number:
                self.now_s, self.current_process = time_s, process
                delay_s = next(process, None)
                if delay_s is None:
                    self.stop_process(process)
                else:
                    self.resume_process(process, delay_s)
