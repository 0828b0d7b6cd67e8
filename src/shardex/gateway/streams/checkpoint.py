"""What a front end keeps of a stream, so that its own gateway can close it if the scheduler does not."""

import dataclasses
from collections.abc import Sequence

from msgspec.structs import replace

from shardex.chain.ticket import Ticket
from shardex.gateway.request import Continuation
from shardex.gateway.streams.messages import HoldKey
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest


@dataclasses.dataclass(slots=True)
class AttemptCheckpoint:
    ticket: Ticket
    token_ids: list[int] = dataclasses.field(default_factory=list)  # Those of this attempt that were received.
    edge_digests: bytes = b""  # Concatenated. Every member committed to them when the last token was released.

    @property
    def position_count(self) -> int:
        return self.ticket.prompt_token_count + len(self.token_ids) - 1


@dataclasses.dataclass(frozen=True, slots=True)
class Checkpoint:
    request_id: str
    process_id: bytes  # Of the scheduler's ledger writer.
    account_id: str
    manifest: VerifiedManifest
    prompt_token_ids: list[int]
    max_tokens: int
    attempts: list[AttemptCheckpoint]  # Each has a token. A buffered output, which was not sent, has none.
    sent_count: int  # It is final, and includes the tokens of `continuation`.
    continuation: Continuation | None = None
    hold: HoldKey | None = None  # Set if another front end may attach to the stream.
    is_connected: bool = False  # Its scheduler answers, and so will confirm its record.

    @property
    def max_credit(self) -> int:
        """The price of the sent tokens, without a fee."""
        content = self.manifest.content
        return (len(self.prompt_token_ids) + self.sent_count - 1) * len(content.blocks) * content.credit_per_token

    def list_inputs(self) -> list[list[int]]:
        """Return the token IDs on each attempt's first edge. An attempt may discard tokens of those before it."""
        token_ids, inputs = self.prompt_token_ids + (self.continuation.token_ids if self.continuation else []), []
        for attempt in self.attempts:
            token_ids = token_ids[: attempt.ticket.prompt_token_count] + attempt.token_ids
            inputs.append(token_ids[:-1])
        return inputs


def get_first_request_id(hold: HoldKey, continuation: Continuation | None, request_id: str) -> str:
    """Return the ID that names the `Ownership` of a held request."""
    return hold.first_request_id or (continuation.first_request_id if continuation else request_id)


def merge_part_records(records: Sequence[RequestRecord]) -> RequestRecord:
    """Return what a response reports of a continued stream, whose parts have `records` as their final ones."""
    jobs = [job for record in records for job in record.jobs]
    return replace(records[0], jobs=jobs, fee=sum(record.prior_fee + record.fee for record in records), prior_fee=0)
