"""The messages of a token stream, which is one choice of a request. See docs/protocol.md#token-streams.

A front end dials the connection. Messages arrive in order, and those in flight are lost with their connection.
"""

import enum
import math
import typing
from typing import Protocol

from msgspec import Struct, field

from shardex.chain.ticket import Ticket
from shardex.gateway.request import Continuation
from shardex.ledger.records import RequestRecord
from shardex.model.job import Sampling
from shardex.model.selection import SelectedToken, SelectorOptions
from shardex.transport.messages import Failure, Message

HEARTBEAT_INTERVAL_S = 0.5
# A front end writes tokens only this long after it sent a message that the scheduler answered.
RELEASE_LEASE_S = 2.0


class Channel(Protocol):
    """A `Connection`, or its equivalent within one process."""

    @property
    def peer_id(self) -> str: ...

    @property
    def is_closed(self) -> bool: ...

    def send(self, message: Message) -> None: ...

    def close(self, reason: str = ...) -> None: ...


class StreamMessage(Message):
    stream_id: int  # Unique at its front end, also across restarts.


class HoldKey(Struct, frozen=True, array_like=True):
    hold_id: bytes  # It derives from the account and from a key that the client chose.
    request_digest: bytes
    choice_index: int
    owner_id: bytes = b""  # Random, for one response of one front end; see `ledger.ownership`.
    opening_count: int = 0  # It rises with each stream that the front end opens.
    first_request_id: str = ""  # It names the `Ownership`, if that is older than the request and its continuation.


class HeldPart(Struct, frozen=True, array_like=True):
    choice_index: int
    first_request_id: str  # It names the generation.
    request_id: str
    start_count: int  # The earlier parts pay for this many tokens.
    sent_count: int  # Of a buffered output: 1 once it is charged.
    attachment_count: int
    attached_duration_s: float | None  # Of the front end that has it now, if any.


class OpenStream(StreamMessage):
    """A validated request. The scheduler itself stops at `stop_token_ids`, which saves computing past them."""

    account_id: str
    manifest_id: str
    prompt_token_ids: list[int]
    max_tokens: int
    sampling: Sampling
    is_fully_verified: bool
    is_buffered: bool
    may_withhold_tokens: bool  # Those of a tool call.
    stop_token_ids: list[int]
    selector: SelectorOptions | None
    sizes: list[tuple[int, int]]  # In the first choice: the other prompts' lengths and `max_tokens`, which must fit.
    continuation: Continuation | None = None
    age_s: float = 0.0  # Since the request arrived at the front end.
    hold: HoldKey | None = None  # Set if the client may resume.
    earlier_tokens: dict[int, SelectedToken] = field(default_factory=dict)  # Of `continuation`, for the hold.
    prepaid_credit: int = 0  # What the account has paid honest members for an answer that this one replaces.
    batch_id: str = ""  # Shared by choices that are all sent or all unsent. No account ID has its first character.


class FindHolds(StreamMessage):
    """Its `stream_id` serves only to match `HoldsFound`."""

    hold_id: bytes
    request_digest: bytes


class AttachStream(StreamMessage):
    """It takes the place of `OpenStream`. The answer is `StreamAttached` or `FenceStream`."""

    hold: HoldKey
    request_id: str
    attachment_count: int  # As in `HeldPart`, so that a delayed attachment replaces no later one.


class ReleaseHolds(Message):
    """The client will not resume."""

    hold_id: bytes


class KeepEarlierRecord(Message):
    """For the hold of a continuation. `record` is durable, and has the jobs behind its first `paid_count` tokens."""

    hold: HoldKey
    paid_count: int
    record: RequestRecord


class KeepClosingRecord(Message):
    """The sender has written the final record of a held stream, which the hold's next front end reports."""

    hold: HoldKey
    record: RequestRecord


class StopStream(StreamMessage):
    """The text has reached a stop string. It is void if the scheduler has discarded tokens since."""

    discard_count: int


class EarlierPartsRecorded(StreamMessage):
    """The account's balance now includes what the parts before this continuation cost."""


class StreamProgress(StreamMessage):
    """Answers `QueryProgress`."""

    released_count: int
    can_discard_tokens: bool


class TokenMask(StreamMessage):
    """Answers `QueryMask`."""

    query_id: int
    mask: bytes


class OutputReady(StreamMessage):
    """A buffered output has `token_count` tokens, and would be sent as soon as it is charged."""

    token_count: int


class CloseStream(StreamMessage):
    """The front end writes no further token. It repeats this on new connections, and only the first copy counts."""

    sent_count: int
    is_delivered: bool  # The whole output was written. Otherwise the generation is cancelled.
    is_held: bool = False  # The client's connection was lost, so a generation with a hold continues.
    is_interrupted: bool = False  # The front end will continue the stream elsewhere, so a hold keeps the sent tokens.


class AcknowledgeTokens(Message):
    """Cumulative counts, by stream. `written_counts` includes the empty events of withheld tokens."""

    stream_ids: list[int]
    written_counts: list[int]
    sent_counts: list[int]
    released_counts: list[int]


class FrontendHeartbeat(Message):
    sequence: int


class StreamStarted(StreamMessage):
    """The request is funded, and its members have reserved its jobs."""

    request_id: str
    process_id: bytes


class AttemptStarted(StreamMessage):
    """It precedes the first token of each attempt, unless the output is buffered."""

    ticket: Ticket


class Tokens(Message):
    stream_ids: list[int]
    token_id_lists: list[list[int]]
    edge_digests: list[bytes]  # Of each stream's last token. With its ticket, they suffice to write its receipts.


class SelectedTokens(StreamMessage):
    """Log probabilities by position. They precede their tokens, or the end of a buffered output."""

    tokens: dict[int, SelectedToken]


class WithholdCalls(StreamMessage):
    """A convicted member has computed an unreleased token, so the following tokens must complete no tool call."""


class DiscardTokens(StreamMessage):
    kept_count: int


class QueryProgress(StreamMessage):
    is_complete: bool  # The front end first validates the tool calls.


class QueryMask(StreamMessage):
    query_id: int
    output_ids: list[int]


class EndOutput(StreamMessage):
    """No token follows. The front end answers with `CloseStream`, or `OutputReady`, once nothing waits."""

    is_complete: bool


class AbortStream(StreamMessage):
    """The tokens that wait for a slow client must be dropped."""

    failure: Failure


class FailureKind(enum.IntEnum):
    ORDINARY = 0
    TEMPORARY = 1  # The model's partitions are moving, or the scheduler is stopping.
    OVERSIZED = 2
    INTERNAL = 3


class StreamResult(StreamMessage):
    """The outcome. `record` is durable; after a failure, it is that of the sent tokens, if it is known."""

    request_id: str
    record: RequestRecord | None
    failure: Failure | None = None
    failure_kind: FailureKind = FailureKind.ORDINARY


class StreamRecorded(StreamMessage):
    """The final record is durable. It follows a result that preceded the record, as that of a cancellation does.

    An earlier front end of a held stream gets it in place of the result, without a record if that had none.
    """

    record: RequestRecord | None


class EarlierRecord(StreamMessage):
    """That of `KeepEarlierRecord`, for a front end that has attached. It may follow the result."""

    record: RequestRecord


class HoldsFound(StreamMessage):
    parts: list[HeldPart]


class FenceStream(StreamMessage):
    """Another front end has the stream, or nobody may attach to it. This one must still close it."""

    is_reversed: bool = False  # The buffered output was not sent and is not charged, so it may be generated again.


class LoggedTokens(StreamMessage):
    token_ids: list[int]
    edge_digests: bytes


ReplayedMessage = (StreamStarted | AttemptStarted | LoggedTokens | SelectedTokens | WithholdCalls | DiscardTokens) | (
    QueryProgress | QueryMask | EndOutput | StreamResult
)


class StreamAttached(StreamMessage):
    """All that the earlier front ends were sent. It is one message, so that a checkpoint covers all that they wrote."""

    prompt_token_ids: list[int]  # A chat template may give other ones later, as with the date.
    max_tokens: int
    sampling: Sampling
    continuation: Continuation | None
    earlier_tokens: dict[int, SelectedToken]
    sent_count: int
    messages: list[ReplayedMessage]
    may_be_sent: bool = False  # An earlier front end may have sent the buffered output, whose charge then stands.


class HeartbeatReply(Message):
    sequence: int
    is_accepting: bool
    # By manifest ID: how much of their deadlines a step and a prompt take together, on each model's best chain in use.
    step_shares: dict[str, float] = field(default_factory=dict)
    refusal_shares: dict[str, float] = field(default_factory=dict)  # Of each model's recent requests.
    lag_s: float = 0.0  # Of the gateway's event loop.
    # The earliest `ended_at_s` of a provisional charge whose answer is reported as sent, and not yet durably so.
    unconfirmed_at_s: float = math.inf


FrontendMessage = (
    OpenStream | StopStream | StreamProgress | TokenMask | OutputReady | CloseStream | AcknowledgeTokens
) | (
    FindHolds
    | AttachStream
    | ReleaseHolds
    | KeepEarlierRecord
    | KeepClosingRecord
    | EarlierPartsRecorded
    | FrontendHeartbeat
)
SchedulerMessage = (
    StreamStarted | Tokens | SelectedTokens | WithholdCalls | DiscardTokens | QueryProgress | QueryMask | EndOutput
) | (
    AttemptStarted
    | AbortStream
    | StreamResult
    | StreamRecorded
    | EarlierRecord
    | HoldsFound
    | FenceStream
    | StreamAttached
    | HeartbeatReply
)
FRONTEND_MESSAGE_TYPES: tuple[type[Message], ...] = typing.get_args(FrontendMessage)
SCHEDULER_MESSAGE_TYPES: tuple[type[Message], ...] = typing.get_args(SchedulerMessage)
