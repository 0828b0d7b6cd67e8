"""The records that a gateway commits to the ledger."""

import enum

from msgspec import Struct

from shardex.ledger.accounts import FINE_FACTOR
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
    CONVICTED = 1  # The job is wrong or unverifiable, and its member's conviction is already durable in the registry.
    UNVERIFIABLE = 2  # The member's fault: the job's credit is refunded, and the member is fined and supervised.
    EXCUSED = 3  # No verdict and no blame: the job is paid, unless a conviction voids it.

    @property
    def is_failure(self) -> bool:
        return self in (Outcome.CONVICTED, Outcome.UNVERIFIABLE)


class JobRecord(Struct, array_like=True, gc=False):
    signed_receipt: SignedReceipt
    credit: int
    disposition: Disposition
    # An earlier job of the attempt escaped its draw. This one is checked as usual, but its credit goes to the treasury.
    is_forfeited: bool = False
    has_extra_check: bool = False  # It is checked although its draw is above its rate, as under supervision.
    check_weight: int = FINE_FACTOR  # The number of jobs that its check stands for; fewer under probation.


class RequestRecord(Struct, array_like=True):
    """The jobs of every attempt of one request, or the single job of a screen, which the treasury pays."""

    request_id: str
    account_id: str
    ended_at_s: float  # Unix time.
    jobs: list[JobRecord]
    is_screen: bool = False
    is_tainted: bool = False  # Digests disagreed, or a job of the attempt that finished escaped its draw.
    fee: int = 0  # Paid by the requester to the treasury.
    # Set by the writer: the treasury pays for this many final jobs, which the account's allowance did not cover.
    subsidized_job_count: int = 0

    def get_payer_id(self, job_index: int) -> str:
        return self.account_id if job_index < len(self.jobs) - self.subsidized_job_count else TREASURY_ACCOUNT_ID

    def get_later_credits(self, job_index: int) -> dict[str, int]:
        """Return, by member ID, the credit of the attempt's later jobs, for which a failed check is liable.

        The ordinary draws already stand for all jobs, so an extra check is liable for none.
        """
        job = self.jobs[job_index]
        if job.has_extra_check:
            return {}
        return {
            later.signed_receipt.receipt.member_id: later.credit
            for later in self.jobs[job_index + 1 :]
            if later.credit and later.signed_receipt.receipt.ticket_id == job.signed_receipt.receipt.ticket_id
        }


class Resolution(Struct, frozen=True, array_like=True, gc=False):
    """The end of the check on job (`ticket_id`, `block_index`)."""

    ticket_id: bytes
    block_index: int
    member_id: str
    outcome: Outcome
