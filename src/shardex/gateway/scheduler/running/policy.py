"""A request's life cycle, as a state machine without I/O. `Generation` and the simulator drive it."""

import enum
from collections.abc import Mapping, Set
from typing import Generic, TypeVar

from shardex.accounting.writer import MAX_BATCH_JOB_COUNT
from shardex.errors import LeaseExpiredError, RevokedError, ShardexError
from shardex.manifest.limits import MAX_BLOCK_COUNT

# The ledger would refuse the record of more attempts, which would drop their checks and their charges.
MAX_ATTEMPT_COUNT = MAX_BATCH_JOB_COUNT // MAX_BLOCK_COUNT
MAX_FAILURE_COUNT = 8  # Attempts that fail without a token in between.
# A neighbour may report a broken link before the gateway sees the member go, so one retry may reach it again.
MAX_RESUMPTION_FAILURE_COUNT = 1
INTERIM_RECORD_INTERVAL_S = 25.0  # Bounds what the loss of both scheduler and front end leaves unpaid.
MIN_LOCAL_RECORD_INTERVAL_S = 1.0  # Of a stream whose front end is this process, so that one crash loses both.
LOCAL_RECORDS_PER_S = 20  # A gateway's budget for the shorter intervals. The archive keeps every record.
FAILOVER_RECORD_DELAY_S = 1.0  # A failed attempt's checks do not wait for a request that runs this much longer.

AttemptT = TypeVar("AttemptT")


def compute_local_record_interval_s(running_request_count: int) -> float:
    interval_s = running_request_count / LOCAL_RECORDS_PER_S
    return min(max(interval_s, MIN_LOCAL_RECORD_INTERVAL_S), INTERIM_RECORD_INTERVAL_S)


class RequestState(enum.Enum):
    """Each state names what the driver must do next."""

    READY = enum.auto()  # Call `start_attempt`, and run one.
    RUNNING = enum.auto()  # Call `end_attempt` once it has ended.
    REPLAYING = enum.auto()  # Have the replicas replay the output, and call `end_replay`.
    SUCCEEDED = enum.auto()
    FAILED = enum.auto()  # Report `error`.


_AFTER_RESULT = frozenset({RequestState.READY, RequestState.SUCCEEDED, RequestState.FAILED})
TRANSITIONS: Mapping[RequestState, Set[RequestState]] = {
    # It ends without an attempt if it is aborted, or its output is truncated.
    RequestState.READY: {RequestState.RUNNING, RequestState.SUCCEEDED, RequestState.FAILED},
    RequestState.RUNNING: {RequestState.REPLAYING, *_AFTER_RESULT},
    RequestState.REPLAYING: _AFTER_RESULT,
    RequestState.SUCCEEDED: {RequestState.READY, RequestState.FAILED},  # Its last tokens were discarded.
    RequestState.FAILED: set(),
}


class RequestPolicy(Generic[AttemptT]):
    """A buffered request's tokens reach the client only when it succeeds. A driver may stop in any state."""

    def __init__(self, is_buffered: bool, is_fully_verified: bool = False) -> None:
        self.state = RequestState.READY
        self.error: ShardexError | None = None  # Why the last attempt, or the request, failed.
        self.abort_error: ShardexError | None = None
        self.failure_count = 0  # Attempts since the last one with a token.
        self.source: AttemptT | None = None  # The attempt whose KV caches the next one may reuse.
        self._is_buffered = is_buffered
        self._is_fully_verified = is_fully_verified
        self._attempt_count = 0

    @property
    def is_output_delivered(self) -> bool:
        """Whether the client has the tokens so far, and so pays for them."""
        return self.state is RequestState.SUCCEEDED or not self._is_buffered

    @property
    def needs_replay(self) -> bool:
        return self._is_fully_verified and not self.abort_error

    def abort(self, error: ShardexError) -> None:
        self.abort_error = self.abort_error or error
        if self.state is RequestState.READY:
            self._set_state(RequestState.FAILED)
            self.error = error

    def start_attempt(self) -> None:
        assert self.state is RequestState.READY
        self._set_state(RequestState.RUNNING)
        self._attempt_count += 1

    def end_attempt(self, error: ShardexError | None, has_tokens: bool, resumable: AttemptT | None) -> None:
        """`resumable` is the attempt, if its members retain the caches of all the output."""
        assert self.state is RequestState.RUNNING
        self.failure_count = 0 if has_tokens else self.failure_count + 1
        if has_tokens or self.failure_count > MAX_RESUMPTION_FAILURE_COUNT:
            self.source = None if self._is_fully_verified else resumable
        if error is None and self.needs_replay:
            self._set_state(RequestState.REPLAYING)
        else:
            self._apply_result(error)

    def end_replay(self, error: ShardexError | None) -> None:
        assert self.state is RequestState.REPLAYING
        self._apply_result(error)

    def truncate_output(self) -> None:
        """Succeed with the tokens so far, because no further position can be reserved."""
        assert self.state is RequestState.READY
        self._apply_result(None)

    def reject_output(self, error: ShardexError) -> None:
        """Continue a request whose last tokens were discarded after it succeeded."""
        assert self.state is RequestState.SUCCEEDED
        self._apply_result(error)

    def _apply_result(self, error: ShardexError | None) -> None:
        if error is None and not (self.abort_error and self._is_buffered):
            self._set_state(RequestState.SUCCEEDED)
            self.error = None
            return
        self.error = self.abort_error or error
        is_exhausted = self.failure_count >= MAX_FAILURE_COUNT or self._attempt_count >= MAX_ATTEMPT_COUNT
        is_final = self.abort_error or is_exhausted or isinstance(error, RevokedError | LeaseExpiredError)
        self._set_state(RequestState.FAILED if is_final else RequestState.READY)

    def _set_state(self, state: RequestState) -> None:
        assert state in TRANSITIONS[self.state], f"a request cannot go from state={self.state.name} to {state.name}"
        self.state = state
