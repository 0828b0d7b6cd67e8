"""The records that a gateway commits to the ledger."""

import enum

from msgspec import Struct

from shardex.ledger.receipt import SignedReceipt

TREASURY_ACCOUNT_ID = "treasury"


class Disposition(enum.IntEnum):
    """What the gateway decided about a job when its request ended."""

    UNDRAWN = 0  # Paid; no check.
    REPLICA = 1  # Paid; a random draw sent it to a replica. A Resolution follows.
    SCREEN = 2  # Paid; a random draw sent it to a screener. A Resolution follows.
    ESCALATION = 3  # Paid; a replica checks it for any other reason. A Resolution follows.
    UNVERIFIABLE = 4  # Unpaid, without blame: it has no receipt and was not drawn, or its input is disputed.
    FAULTED = 5  # Unpaid and unverifiable; the member becomes supervised.

    @property
    def opens_check(self) -> bool:
        return Disposition.REPLICA <= self <= Disposition.ESCALATION

    @property
    def is_paid(self) -> bool:
        return self <= Disposition.ESCALATION


class Outcome(enum.IntEnum):
    """How a check ended."""

    PASSED = 0
    CONVICTED = 1  # The conviction is already durable in the registry.
    UNVERIFIABLE = 2  # The member's fault: the job's credit is refunded, and the member is fined and supervised.
    EXCUSED = 3  # The co-op's fault: the job is paid.


class JobRecord(Struct, array_like=True, gc=False):
    signed_receipt: SignedReceipt
    credit: int
    disposition: Disposition
    # An earlier job of the attempt escaped its draw. This one is checked as usual, but its credit goes to the treasury.
    is_forfeited: bool = False


class RequestRecord(Struct, array_like=True):
    """The jobs of every attempt of one request, or the single job of a screen, which the treasury pays."""

    request_id: str
    account_id: str
    ended_at_s: float  # Unix time.
    jobs: list[JobRecord]
    is_screen: bool = False
    is_disputed: bool = False  # Adjacent digests disagreed, so the output is tainted.
    fee: int = 0  # Paid by the requester to the treasury.
    # Set by the writer: the treasury pays for this many final jobs, which the account's allowance did not cover.
    subsidized_job_count: int = 0

    def get_payer_id(self, job_index: int) -> str:
        return self.account_id if job_index < len(self.jobs) - self.subsidized_job_count else TREASURY_ACCOUNT_ID


class Resolution(Struct, frozen=True, array_like=True, gc=False):
    """The end of the check on job (`ticket_id`, `block_index`)."""

    ticket_id: bytes
    block_index: int
    member_id: str
    outcome: Outcome
