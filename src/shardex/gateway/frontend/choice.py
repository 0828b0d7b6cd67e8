"""What the front end knows of one generation."""

import asyncio
import dataclasses
import itertools
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.gateway.request import Continuation
from shardex.gateway.streams.messages import HeldPart, HoldKey
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.model.job import Sampling
from shardex.model.selection import SelectedToken, SelectorOptions
from shardex.model.text.grammar import Constraint

_opening_counts = itertools.count(1)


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
    held_part: HeldPart | None = None  # A scheduler holds it, and has not yet sent its sampling and its tokens.
    request_id: str = ""  # The scheduler issues it, because it names the log that holds the records.
    continuation: Continuation | None = None  # For the next scheduler, once one was lost.
    result_record: RequestRecord | None = None  # From its latest stream's result, even if that is a failure.
    # The final records of its streams that sent tokens and then failed.
    part_records: list[asyncio.Future[RequestRecord | None]] = dataclasses.field(default_factory=list)
    # That of the parts before this front end attached, from the one that continued them. None if that one is lost.
    earlier_record: asyncio.Future[RequestRecord | None] | None = None
    # They are done once the interrupted streams that its latest continuation counted are recorded.
    other_records: Sequence[asyncio.Future[None]] = ()
    selected_tokens: dict[int, SelectedToken] = dataclasses.field(default_factory=dict)  # By position.
    is_admitted: bool = False  # A scheduler has started a part of it.
    may_be_sent: bool = False  # An earlier front end may have sent the buffered output, whose charge then stands.
    prepaid_credit: int = 0  # The treasury pays up to this much.
    batch_id: str = ""
    move_client: Callable[[], None] | None = None  # It closes the connection of a client that knows other gateways.

    @property
    def is_attaching(self) -> bool:
        return self.held_part is not None

    def list_part_records(self) -> list[asyncio.Future[RequestRecord | None]]:
        return list(filter(None, [self.earlier_record, *self.part_records]))

    def count_opening(self) -> None:
        """A repeat shares the owner of its discarded choice, so the count is that of the whole process."""
        if self.hold:
            self.hold = replace(self.hold, opening_count=next(_opening_counts))

    def repeat_choice(self, discarded: "Choice", is_convicted: Callable[[str], bool]) -> None:
        """If the output of `discarded` was never sent, one request ID finds the jobs of both.

        Otherwise its honest members keep their pay, and the account does not pay that again. Either way, a
        held repeat is the next part of the same `Ownership`, so only one front end can start it.
        """
        self.hold, self.prepaid_credit = discarded.hold, discarded.prepaid_credit
        if (record := discarded.result_record) and discarded.may_be_sent:
            honest_jobs = (job for job in record.jobs if not is_convicted(job.signed_receipt.receipt.member_id))
            self.prepaid_credit = sum(job.credit for job in honest_jobs)
        elif discarded.request_id:
            self.continuation = Continuation(discarded.request_id, [], 0, 0, [])
        if record and self.continuation:
            self.earlier_record = asyncio.get_running_loop().create_future()
            unpaid_jobs = [replace(job, credit=0) for job in record.jobs]
            self.earlier_record.set_result(replace(record, jobs=unpaid_jobs, fee=0))
