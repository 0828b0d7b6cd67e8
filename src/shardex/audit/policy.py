"""The policy of one check: a state machine without I/O.

`CheckPolicy.run` is a generator. It yields an action, and its driver sends the action's result as the next event.
The gateway and the simulator are the two drivers. Edge `i` is the input of block `i`.
"""

import collections
import dataclasses
import enum
from collections.abc import Collection, Generator, Iterable, Set
from typing import Any, NamedTuple

from shardex.audit.verdict import Verdict
from shardex.ledger.records import Outcome

MIN_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 600.0
# These count the delays between rounds, not elapsed time, so a pause of the gateway does not consume them.
INNER_EDGE_TIMEOUT_S = 3.0
# For an outer edge that no gateway has saved:
WINDOW_TIMEOUT_S = 7.0  # Then the missing edges no longer keep their members from work.
OUTER_EDGE_TIMEOUT_S = 120.0  # For another member of the span, which may be restarting with the gateway.
CHECKED_MEMBER_TIMEOUT_S = 3600.0  # For the member whose job is checked.
OUTER_EDGE_ROUND_COUNT = 3  # Afterwards, or once all are connected.


class ExcuseCause(enum.Enum):
    """Why a job ends without a verdict."""

    LOST_EDGE = "lost_edge"  # No gateway and no member supplies it.
    REVOKED_MODEL = "revoked_model"
    CONVICTED_MEMBER = "convicted_member"  # The conviction has voided the job's credit.
    EXPLAINED_SPAN = (
        "explained_span"  # Another member of a mismatched span, or an undecided job's sender, is convicted.
    )
    LIFTED_SUSPENSION = "lifted_suspension"


class EdgeState(enum.Enum):
    LOADED = enum.auto()  # A holder supplied the committed bytes.
    MISSING = enum.auto()
    UNREACHABLE = enum.auto()  # A holder is between schedulers, and so could not be asked.


class _UnreachableEdgeError(Exception):
    """Ends a round, from which nothing about the remaining blocks may be concluded."""


@dataclasses.dataclass(frozen=True)
class LoadEdge:
    """Result: its EdgeState. The driver keeps the last two loaded edges.

    Until `ResolveJob` or `ReleaseWindows`, the gateway gives no job to the ends of an edge that is missing or overdue.
    """

    edge_index: int


@dataclasses.dataclass(frozen=True)
class JudgeBlocks:
    """Result: the Verdict on the last two loaded edges. A mismatch convicts only if there is one block."""

    block_indices: range


@dataclasses.dataclass(frozen=True)
class WitnessMembers:
    block_indices: range


@dataclasses.dataclass(frozen=True)
class SetSuspension:
    block_indices: Set[int]
    is_suspended: bool


@dataclasses.dataclass(frozen=True)
class SetUndecided:
    """An undecided job is tainted and does not settle, and its member's next jobs are all drawn."""

    block_index: int
    is_undecided: bool


@dataclasses.dataclass(frozen=True)
class ReadStatus:
    """Result: the current RouteStatus."""


@dataclasses.dataclass(frozen=True)
class ResolveJob:
    """The check no longer limits a window or holds credit. If `has_suspension_check`, its suspensions continue."""

    outcome: Outcome
    has_suspension_check: bool


@dataclasses.dataclass(frozen=True)
class ReleaseWindows:
    """The check stays open, but limits no window: it lacks an edge that a gateway has lost or cannot supply."""


@dataclasses.dataclass(frozen=True)
class ReleaseEdgeHolders:
    """Missing edges no longer keep their ends from work. The check still limits its own member's window."""


@dataclasses.dataclass(frozen=True)
class CountExcuse:
    cause: ExcuseCause


@dataclasses.dataclass(frozen=True)
class WaitForChange:
    """Wait until a member of the route reconnects or changes state, or for `timeout_s`. Result: the delay."""

    timeout_s: float


Action = (
    LoadEdge
    | JudgeBlocks
    | WitnessMembers
    | SetSuspension
    | SetUndecided
    | ReadStatus
    | ResolveJob
    | ReleaseWindows
    | ReleaseEdgeHolders
    | CountExcuse
    | WaitForChange
)


class RouteStatus(NamedTuple):
    convicted_indices: Set[int]
    suspended_indices: Set[int]  # By this check, including those that the driver has readmitted with a dispute.
    connected_indices: Set[int]  # To their schedulers, and not paused.
    has_absent_gateway: bool = False  # It may have saved an edge.
    inherited_indices: Set[int] = frozenset()  # Blocks whose output begins with rows of a convicted predecessor.
    lifted_indices: Set[int] = frozenset()  # This check had suspended them, until an operator lifted that.
    # The last edge is missing, and a gateway has the first. So the ticket's edges were not lost: it was closed.
    has_saved_first_edge: bool = False

    def can_explain(self, block_indices: Collection[int]) -> bool:
        """Return whether a conviction explains a span's mismatch. Its last block's inherited rows are not judged."""
        has_inherited_rows = not self.inherited_indices.isdisjoint(sorted(block_indices)[:-1])
        return has_inherited_rows or not self.convicted_indices.isdisjoint(block_indices)


def select_outcome(verdict: Verdict) -> Outcome:
    """Return the outcome of a job that was judged alone."""
    if verdict.is_mismatch:
        return Outcome.CONVICTED
    return Outcome.UNDECIDED if verdict.has_unverified_token else Outcome.PASSED


class CheckPolicy:
    def __init__(self, block_index: int | None, block_count: int, suspended_indices: Set[int] = frozenset()) -> None:
        """`suspended_indices` are those of an adopted check. `block_index` is None if its job is already resolved."""
        self._drawn_index = block_index  # Until `ResolveJob`.
        self._block_count = block_count
        self._suspended_indices = set(suspended_indices)
        self._pending_indices = set(suspended_indices)
        self._outcomes: dict[int, Outcome] = {}
        if block_index is None:  # The other members were cleared, perhaps by an operator.
            self._outcomes = dict.fromkeys(set(range(block_count)) - suspended_indices, Outcome.EXCUSED)
        else:
            self._pending_indices.add(block_index)
        self._mismatched_spans: set[range] = set()
        self._final_round_counts: collections.Counter[range] = collections.Counter()
        self._is_excuse_due = False  # In this round.
        self._total_delay_s = 0.0
        self._is_revoked = False

    def stop_judging(self) -> None:
        """The model is revoked, so no node may run it."""
        self._is_revoked = True

    def run(self) -> Generator[Action, Any, None]:
        """End once the drawn job is resolved and this check suspends no member. Call it again after `stop_judging`."""
        while self._pending_indices:
            first_index, self._is_excuse_due, is_complete = min(self._pending_indices), False, True
            if self._is_revoked:  # A job whose span has failed stays disputed.
                yield from self._excuse_jobs(self._pending_indices - self._suspended_indices, ExcuseCause.REVOKED_MODEL)
            else:
                try:
                    yield from self._judge_pending_blocks()
                except _UnreachableEdgeError:
                    is_complete = False
            yield from self._lift_suspensions()
            yield from self._excuse_undecided_jobs()
            if self._drawn_index is not None and self._pending_indices <= self._suspended_indices:
                outcome, self._drawn_index = self._outcomes.get(self._drawn_index, Outcome.SUSPENDED), None
                yield ResolveJob(outcome, bool(self._pending_indices))
            if self._pending_indices and not is_complete:  # No timeout advances.
                yield WaitForChange(MIN_RETRY_DELAY_S)
            elif self._pending_indices and min(self._pending_indices) >= first_index:
                delay_s = min(MAX_RETRY_DELAY_S, self._total_delay_s + MIN_RETRY_DELAY_S)
                self._total_delay_s += yield WaitForChange(MIN_RETRY_DELAY_S if self._is_excuse_due else delay_s)

    def _judge_pending_blocks(self) -> Generator[Action, Any, None]:
        """Split the pending blocks at each available edge, and judge each part."""
        index, start = -1, None
        while remaining_indices := [each for each in self._pending_indices if each > index]:
            previous_index, index = index, min(remaining_indices)
            if start != index:
                # Edges up to `previous_index` have been tried in this round.
                min_edge_index = previous_index + 1 if start is None else start + 1
                loaded_index = yield from _load_first_edge(range(index, min_edge_index - 1, -1))
                start = start if loaded_index is None else loaded_index
            if start is None:
                yield from self._excuse_if_lost(range(index + 1))
                continue
            stop = yield from _load_first_edge(range(index + 1, self._block_count + 1))
            if stop is None:
                yield from self._excuse_if_lost(range(start, self._block_count))
                return
            if self._should_judge(range(start, stop)):
                yield from self._judge_span(range(start, stop))
            index, start = stop - 1, stop

    def _excuse_if_lost(self, span: range) -> Generator[Action, Any, None]:
        """An outer edge of `span` is missing. Its gateway may have saved it, and its members may be restarting.

        Only a gateway's loss excuses a job. A member that fails to supply the only copy gets a dispute.
        """
        indices = self._pending_indices.intersection(span) - self._suspended_indices
        if not indices:
            return
        status: RouteStatus = yield ReadStatus()
        yield from self._excuse_jobs(indices & status.convicted_indices, ExcuseCause.CONVICTED_MEMBER)
        if self._total_delay_s >= WINDOW_TIMEOUT_S:
            yield ReleaseEdgeHolders() if status.has_saved_first_edge else ReleaseWindows()
        timeout_s = OUTER_EDGE_TIMEOUT_S if status.connected_indices >= indices else CHECKED_MEMBER_TIMEOUT_S
        is_due = status.connected_indices >= set(span) or self._total_delay_s >= timeout_s
        if (status.has_absent_gateway and not status.has_saved_first_edge) or not is_due:
            self._final_round_counts[span] = 0
            return
        # A holder may have connected since its fetch failed, so one such round proves nothing.
        self._final_round_counts[span] += 1
        self._is_excuse_due = True
        if self._final_round_counts[span] < OUTER_EDGE_ROUND_COUNT:
            return
        if not status.has_saved_first_edge:
            yield from self._excuse_jobs(indices, ExcuseCause.LOST_EDGE)
        elif indices := indices & self._pending_indices:
            yield WitnessMembers(span)
            self._suspended_indices |= indices
            yield SetSuspension(indices, True)

    def _should_judge(self, span: range) -> bool:
        if self._pending_indices.isdisjoint(span) or span in self._mismatched_spans:
            return False
        return len(span) == 1 or self._total_delay_s >= INNER_EDGE_TIMEOUT_S

    def _judge_span(self, span: range) -> Generator[Action, Any, None]:
        verdict: Verdict = yield JudgeBlocks(span)
        if len(span) == 1:
            if (outcome := select_outcome(verdict)) == Outcome.UNDECIDED:
                yield SetUndecided(span.start, True)
            self._set_outcome(span, outcome)
        else:
            yield WitnessMembers(span)
            is_suspected = not self._suspended_indices.isdisjoint(span)  # A longer span did not match.
            if verdict.is_mismatch or (verdict.has_unverified_token and is_suspected):
                yield from self._suspend_members(span)
            elif verdict.has_unverified_token:
                for index in sorted(set(span) - self._outcomes.keys()):
                    yield SetUndecided(index, True)
                    self._pending_indices.discard(index)
                    self._outcomes[index] = Outcome.UNDECIDED
            else:
                self._set_outcome(span, Outcome.SPAN_PASSED)
        if verdict.has_unverified_token and span.start and span.start - 1 not in self._outcomes:
            self._pending_indices.add(span.start - 1)

    def _suspend_members(self, span: range) -> Generator[Action, Any, None]:
        self._mismatched_spans.add(span)
        status: RouteStatus = yield ReadStatus()
        if status.can_explain(span):
            yield from self._excuse_jobs(status.convicted_indices & set(span), ExcuseCause.CONVICTED_MEMBER)
            yield from self._excuse_jobs(span, ExcuseCause.EXPLAINED_SPAN)
        elif indices := set(span) - self._outcomes.keys() - self._suspended_indices:
            self._pending_indices |= indices
            self._suspended_indices |= indices
            yield SetSuspension(indices, True)

    def _lift_suspensions(self) -> Generator[Action, Any, None]:
        """Lift each suspension that a verdict, a conviction within the span or an operator has ended."""
        if not self._suspended_indices:
            return
        status: RouteStatus = yield ReadStatus()
        yield from self._excuse_jobs(self._suspended_indices & status.convicted_indices, ExcuseCause.CONVICTED_MEMBER)
        # A member whose suspension an operator lifted is still a suspect.
        suspect_indices = self._suspended_indices.union(status.lifted_indices, *self._mismatched_spans)
        suspect_indices -= self._list_cleared_indices()
        if status.can_explain(suspect_indices):
            yield from self._excuse_jobs(self._suspended_indices, ExcuseCause.EXPLAINED_SPAN)
        yield from self._excuse_jobs(self._suspended_indices - status.suspended_indices, ExcuseCause.LIFTED_SUSPENSION)
        if indices := self._suspended_indices - self._pending_indices:
            self._suspended_indices -= indices
            yield SetSuspension(indices, False)

    def _excuse_undecided_jobs(self) -> Generator[Action, Any, None]:
        """A convicted member may have crafted their input, for which no later member must pay."""
        indices = sorted(index for index, outcome in self._outcomes.items() if outcome == Outcome.UNDECIDED)
        if not indices:
            return
        status: RouteStatus = yield ReadStatus()
        for index in indices:
            if index > min(status.convicted_indices, default=index):
                self._outcomes[index] = Outcome.EXCUSED
                yield SetUndecided(index, False)
                yield CountExcuse(ExcuseCause.EXPLAINED_SPAN)

    def _list_cleared_indices(self) -> set[int]:
        return {index for index, outcome in self._outcomes.items() if outcome in (Outcome.PASSED, Outcome.SPAN_PASSED)}

    def _excuse_jobs(self, block_indices: Iterable[int], cause: ExcuseCause) -> Generator[Action, Any, None]:
        for index in sorted(self._pending_indices.intersection(block_indices)):
            self._set_outcome([index], Outcome.EXCUSED)
            yield CountExcuse(cause)

    def _set_outcome(self, block_indices: Iterable[int], outcome: Outcome) -> None:
        for index in self._pending_indices.intersection(block_indices):
            self._pending_indices.remove(index)
            self._outcomes[index] = outcome


def _load_first_edge(edge_indices: range) -> Generator[Action, Any, int | None]:
    for edge_index in edge_indices:
        state: EdgeState = yield LoadEdge(edge_index)
        if state is EdgeState.UNREACHABLE:
            raise _UnreachableEdgeError
        if state is EdgeState.LOADED:
            return edge_index
    return None
