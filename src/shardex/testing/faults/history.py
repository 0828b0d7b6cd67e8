"""The history file: JSON Lines of what clients and observers saw. Times are Unix times."""

import collections
import contextlib
import enum
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec
from msgspec import Struct

from shardex.audit.rates import AuditRates
from shardex.errors import InvalidInputError
from shardex.ledger.views import JobView
from shardex.testing.workloads import Arrival
from shardex.trust.identity import Role


class FaultKind(enum.StrEnum):
    KILL = "kill"
    RESTART = "restart"
    PAUSE = "pause"
    PARTITION = "partition"
    EMPTY_DISK = "empty-disk"
    OLD_DISK = "old-disk"
    BIT_ROT = "bit-rot"
    FULL_DISK = "full-disk"
    KILL_IN_DOWNLOAD = "kill-in-download"
    POWER_CUT = "power-cut"
    SHARED_OUTAGE = "shared-outage"
    SLOW_CPU = "slow-cpu"
    SLOW_UPLINK = "slow-uplink"
    REVOKE = "revoke"
    REVOKE_IN_PARTITION = "revoke-in-partition"


class Event(Struct, tag_field="event", tag=True, omit_defaults=True):
    """One line of a history."""


class Header(Event):
    format_version: Literal[1]


class Model(Event):
    name: str
    manifest_id: str
    signer_id: str
    directory: str  # The Hugging Face directory of the reference model.
    vocabulary_size: int
    credit_per_token: int  # Of the whole chain.


class Misbehavior(Event):
    """A member that was configured to misbehave. All others are honest."""

    member_id: str
    behavior: str


class PaidJob(Struct, frozen=True):
    member_id: str
    block_index: int
    credit: int


class Request(Event):
    model_name: str
    arrival: Arrival
    temperature: float
    sent_at_s: float
    api_url: str = ""  # Empty if no gateway accepted a connection.
    status: int = 0  # The HTTP status; 0 if none arrived.
    request_id: str = ""
    token_ids: list[int] = []
    last_token_at_s: float = 0.0
    ended_at_s: float = 0.0
    jobs: list[PaidJob] | None = None  # From the final event, which acknowledges the request.
    error: str = ""
    has_error_response: bool = False  # The gateway reported `error`, so every token that it sent has arrived.
    is_streamed: bool = True
    cached_token_count: int = 0  # From the final event.


class Fault(Event):
    kind: FaultKind
    role: Role | None
    node_id: str
    started_at_s: float
    ended_at_s: float = 0.0  # When the node served again.
    is_leader: bool = False  # The node was the store's leader.
    api_url: str = ""  # Of a gateway.
    file_name: str = ""  # The shard that was corrupted.


class Incident(Event):
    """A node exited by itself, or the co-op did not recover."""

    time_s: float
    description: str


class HealthSample(Event):
    """A gateway's answer to GET /v1/status, which was sent at `time_s`."""

    api_url: str
    time_s: float
    state: str


class Revoked(Event):
    manifest_ids: list[str]
    acknowledged_at_s: float


class BlockProbe(Event):
    """A member was asked directly to run a block."""

    member_id: str
    manifest_id: str
    sent_at_s: float
    is_served: bool


class CacheScan(Event):
    node_id: str
    time_s: float
    process_started_at_s: float | None  # None while the node is down.
    verified_count: int
    invalid_names: list[str]


class Download(Event):
    """A new node fetched models from its peers."""

    manifest_ids: list[str]
    time_s: float
    is_complete: bool
    invalid_names: list[str]  # The files in its cache that do not verify.
    banned_ids: list[str]  # The sources that sent it a bad chunk.
    corrupted_chunk_count: int = 0  # Chunks that differ from the hash that their source sent with them.


class MemberAccount(Struct, frozen=True):
    id: str
    state: str
    job_count: int
    pending_credit: int
    settled_credit: int
    voided_credit: int
    is_disputed: bool = False


class LedgerSnapshot(Event):
    """The ledger before the first request, or after the last."""

    time_s: float
    members: list[MemberAccount]
    net_spent_credit: int  # By the recorder's account, less refunds.
    screen_count: int
    oldest_unresolved_s: float
    conservation_violations: list[str]


class Epoch(Event):
    """A gateway's audit modes, from `started_at_s` until its next epoch."""

    gateway_id: str
    started_at_s: float
    screen_mode_rates: AuditRates
    screened_blocks: dict[str, list[int]]  # Block indices by manifest ID.


class WitnessedMembers(Event):
    """The members that had a witness period, as every disputed member has. Only an operator can read these."""

    earliest_times_s: dict[str, float]  # By member ID: no such period began earlier.


class RequestLookup(Event):
    """The ledger's final record of a request."""

    request_id: str
    jobs: list[JobView] | None  # None if the ledger does not have it.
    is_tainted: bool = False
    error: str = ""
    fee: int = 0
    is_subsidized: bool = False

    @classmethod
    def from_response(cls, body: dict[str, Any]) -> Self:
        """`body` is that of GET /v1/requests/{id}."""
        jobs = msgspec.convert(body["jobs"], list[JobView])
        return cls(body["id"], jobs, body["tainted"], fee=body["fee"], is_subsidized=body["subsidized"])


EventT = TypeVar("EventT", bound=Event)
RecordEvent = Callable[[Event], None]

_decoder = msgspec.json.Decoder(
    Header
    | Model
    | Misbehavior
    | Request
    | Fault
    | Incident
    | HealthSample
    | Revoked
    | BlockProbe
    | CacheScan
    | Download
    | LedgerSnapshot
    | Epoch
    | WitnessedMembers
    | RequestLookup
)


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[type, list[Event]] = collections.defaultdict(list)
        for event in events:
            self._events[type(event)].append(event)

    def list_events(self, event_type: type[EventT]) -> list[EventT]:
        return self._events[event_type]  # type: ignore[return-value]

    def list_member_ids(self, has_behavior: Callable[[str], bool]) -> set[str]:
        """Return the misbehaving members whose behavior satisfies `has_behavior`."""
        return {event.member_id for event in self.list_events(Misbehavior) if has_behavior(event.behavior)}


@contextlib.contextmanager
def create_history(path: Path) -> Iterator[RecordEvent]:
    """Create `path`, which must not exist, and yield a function that appends an event to it."""
    with path.open("xb", buffering=0) as file:

        def record_event(event: Event) -> None:
            file.write(msgspec.json.encode(event) + b"\n")

        record_event(Header(1))
        yield record_event


def read_history(paths: Iterable[Path]) -> History:
    """Merge history files. An unterminated last line, left by a crash of the recorder, is ignored."""
    return History(event for path in paths for event in _read_events(path))


def _read_events(path: Path) -> Iterator[Event]:
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                if line.endswith(b"\n"):
                    yield _decoder.decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise InvalidInputError(f"history {path} line {line_number}: {error}") from None
