"""What the front end knows of one generation."""

import asyncio
import dataclasses
from collections.abc import Callable

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.gateway.request import Continuation
from shardex.gateway.streams.messages import HoldKey
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.model.job import Sampling
from shardex.model.selection import SelectedToken, SelectorOptions
from shardex.model.text.grammar import Constraint


@dataclasses.dataclass(slots=True)
class Choice:
    """It is validated: the token IDs are in the vocabulary, and the prompt and `max_tokens` fit the context."""

    account_id: str
    manifest: VerifiedManifest
    prompt_token_ids: list[int]
    max_tokens: int
    sampling: Sampling
    is_fully_verified: bool = False
    selector_options: SelectorOptions | None = None
    constraint: Constraint | None = None
    arrived_at_s: float = dataclasses.field(default_factory=get_monotonic_s)  # Its deadlines count from then.
    hold: HoldKey | None = None  # Set if the client may resume.
    is_attaching: bool = False  # A scheduler holds the stream, and has not yet sent its sampling and its tokens.
    resumed_request_id: str = ""  # If set, the client has tokens of that request, and no other may be attached to.
    request_id: str = ""  # The scheduler issues it, because it names the log that holds the records.
    continuation: Continuation | None = None  # For the next scheduler, once one was lost.
    result_record: RequestRecord | None = None  # From its latest stream's result, even if that is a failure.
    # The final records of its streams that sent tokens and then failed.
    part_records: list[asyncio.Future[RequestRecord | None]] = dataclasses.field(default_factory=list)
    # That of the parts before this front end attached, from the one that continued them. None if that one is lost.
    earlier_record: asyncio.Future[RequestRecord | None] | None = None
    selected_tokens: dict[int, SelectedToken] = dataclasses.field(default_factory=dict)  # By position.
    is_admitted: bool = False  # A scheduler has started a part of it.
    move_client: Callable[[], None] | None = None  # It closes the connection of a client that knows other gateways.

    def inherit_request_id(self, discarded: "Choice") -> None:
        """Repeat `discarded`, whose output was not sent. One request ID then finds the jobs of both."""
        if record := discarded.result_record:
            self.continuation = Continuation(discarded.request_id, [], 0, 0, [])
            self.earlier_record = asyncio.get_running_loop().create_future()
            unpaid_jobs = [replace(job, credit=0) for job in record.jobs]
            self.earlier_record.set_result(replace(record, jobs=unpaid_jobs, fee=0))
