"""What a token stream asks of the engine."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Protocol

from msgspec import Struct

from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.gateway.selector import TokenSelector
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.model.job import Sampling
from shardex.model.text.tokenizer import ContextLengthError

MAX_FULLY_VERIFIED_TOKEN_COUNT = 2048  # Each replaced token costs a replay. A prompt that is only scored needs one.


class OversizedRequestError(ContextLengthError):
    """The request exceeds the limits of one scheduler's members, or of the replicas."""


class Continuation(Struct, frozen=True, array_like=True):
    """The output of a stream that another scheduler began. The new one computes it again, unpaid."""

    first_request_id: str
    token_ids: list[int]
    paid_count: int  # The earlier schedulers' records pay for this many tokens.
    released_count: int  # The later tokens begin a tool call, which a conviction of any of `member_ids` must fail.
    member_ids: list[str]
    is_overdue: bool = False  # It was refused for so long that it would soon fail, so load no longer refuses it.
    is_recorded: bool = True  # The earlier parts have their final records, and so have the streams of the next field.
    other_credit: int = 0  # What the account's interrupted streams at the front end have yet to pay, at most.


@dataclass(slots=True)
class GenerationRequest:
    """A validated request: the token IDs are in the vocabulary, and the prompt and `max_tokens` fit the context."""

    request_id: str
    account_id: str
    manifest: VerifiedManifest
    prompt_token_ids: list[int]
    max_tokens: int
    sampling: Sampling
    is_fully_verified: bool = False
    selector: TokenSelector | None = None
    on_started: Callable[[], None] | None = None  # Called once it is funded, and its members have reserved its jobs.
    continuation: Continuation | None = None
    arrived_at_s: float = field(default_factory=get_monotonic_s)  # At the front end, on this process's clock.
    reserved_tokens: int = 0  # The part of `max_tokens` that is funded so far, and by default all. Only this changes.
    # Of a continuation with a hold. It is awaited after admission, so that a refusal costs the store nothing.
    confirm_owner: Callable[[], Awaitable[None]] | None = None
    prepaid_credit: int = 0  # The treasury pays up to this much of a buffered output; see `OpenStream`.
    batch_id: str = ""  # As in `OpenStream`.
    earlier_records: asyncio.Event | None = None  # While it is clear, the balance may omit the earlier parts' cost.

    def __post_init__(self) -> None:
        self.reserved_tokens = self.reserved_tokens or self.max_tokens

    @property
    def first_request_id(self) -> str:
        return self.continuation.first_request_id if self.continuation else ""

    @property
    def is_overdue(self) -> bool:
        return bool(self.continuation and self.continuation.is_overdue)

    @property
    def reserved_position_count(self) -> int:
        return len(self.prompt_token_ids) + self.reserved_tokens - 1

    @property
    def max_position_count(self) -> int:
        """The positions that each block computes at most. The last token is sampled, but never computed."""
        return len(self.prompt_token_ids) + self.max_tokens - 1


class OutputSink(Protocol):
    """Receives a generation's tokens, and counts those that the front end wrote to the client's socket."""

    is_buffered: bool  # The output is sent whole, after its record is durable, so `sent_count` stays 0.
    is_local: bool  # The front end is in this process, so no other has the tokens that a crash leaves unrecorded.
    spare_s: float  # Set by the engine: how long before its deadline the next token is added.
    sent_count: int
    released_count: int  # The tokens whose text is written or queued, before the first of a tool call.
    output_count: int  # Of a buffered output, once `is_ready` is set. It omits the tokens after a stop string.
    # Set by the engine: whether a convicted member has computed a token after those. No call is then completed.
    has_convicted_tokens: Callable[[], bool] | None
    is_ready: asyncio.Event | None  # While it is clear, a buffered output waits for the front end.
    is_sent: asyncio.Future[bool | None]  # Whether a buffered output reached the client's connection; None if unknown.

    def start_attempt(self, ticket: Ticket) -> None:
        """The following tokens are those of `ticket`."""

    def add_token(self, token_id: int, edge_digests: bytes = b"") -> bool:
        """Return whether generation continues. `edge_digests` cover the token, unless a replica has replaced it."""

    def watch_sent_count(self) -> asyncio.Future[bool | None] | None:
        """Return a future that is done once `sent_count` is final, or None if it is already. No token follows."""

    async def update_progress(self) -> None:
        """Make `released_count` and `can_discard_tokens` cover all tokens so far."""

    def can_discard_tokens(self) -> bool:
        """Return False if events have carried the text, IDs or log probabilities of tokens after `released_count`."""

    def discard_tokens(self, kept_count: int = 0) -> None:
        """Forget the tokens after the first `kept_count`, which is at least `released_count`."""

    async def end_output(self, is_rejected: Callable[[], bool]) -> bool:
        """Mark the output as complete. Raise a ShardexError if it cannot be sent.

        Return False instead if a stream withholds tokens, and `is_rejected()` is true when they are ready to be sent.
        """

    def abort(self, error: ShardexError) -> None:
        """Ensure that no further token of a stream is sent."""

    def report_failure(self, record: RequestRecord | None) -> None:
        """Let the response name what the sent tokens of a failed output cost."""
