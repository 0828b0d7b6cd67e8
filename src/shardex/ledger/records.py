"""The records that a gateway commits to the ledger."""

import enum

from msgspec import Struct

from shardex.ledger.receipt import SignedReceipt

TREASURY_ACCOUNT_ID = "treasury"


class Disposition(enum.IntEnum):
    """The result of a job's draw. It is final once the job has ended."""

    UNDRAWN = 0  # Paid; no check.
    REPLICA = 1  # Paid; a random draw sent it to a replica. A Resolution follows.
    SCREEN = 2  # Paid; a random draw sent it to a screener. A Resolution follows.
    ESCALATION = 3  # Paid; a replica checks it for any other reason. A Resolution follows.
    UNPAID = 4  # Only in records of format version 1.

    @property
    def opens_check(self) -> bool:
        return Disposition.REPLICA <= self <= Disposition.ESCALATION

    @property
    def is_paid(self) -> bool:
        return self is not Disposition.UNPAID


class Outcome(enum.IntEnum):
    """How a check ended."""

    PASSED = 0
    CONVICTED = 1  # The job is wrong, and its member's conviction is already durable in the registry.
    EXCUSED = 3  # No verdict and no blame: the job is paid, unless a conviction voids it.
    SPAN_PASSED = 4  # A replay of several blocks matched. The job is paid, but does not count as a passed check.
    SUSPENDED = 5  # A replay of several blocks did not match. The member's suspension now holds the credit.
    # The judge could not tell a wrong output from rounding. The ledger stores SUSPENDED: the registry holds the credit.
    UNDECIDED = 6


class JobRecord(Struct, array_like=True, gc=False):
    signed_receipt: SignedReceipt
    credit: int  # The job's total so far.
    disposition: Disposition
    # None in the job's first record. Otherwise this is a continuation, and earlier records paid this much of `credit`.
    prior_credit: int | None = None
    # The draw of a running job is provisional: only an adopter acts on it, and the job's next record replaces it.
    is_running: bool = False
    was_running: bool = False  # In its previous record.
    prior_subsidy: int = 0  # The part of `prior_credit` that the treasury paid.

    @property
    def has_new_draw(self) -> bool:
        return self.prior_credit is None or self.was_running

    @property
    def added_credit(self) -> int:
        """The credit that this record pays."""
        return self.credit - (self.prior_credit or 0)


class RequestRecord(Struct, array_like=True):
    """The jobs of every attempt of one request so far, or the single job of a screen, which the treasury pays."""

    request_id: str
    account_id: str
    ended_at_s: float  # Unix time.
    jobs: list[JobRecord]
    is_screen: bool = False
    is_tainted: bool = False  # The gateway found that delivered output may be wrong.
    fee: int = 0  # The surcharge of full verification, paid to the treasury. Zero in an interim record.
    # Set by the writer: the treasury pays for this many final jobs, which the account's allowance did not cover.
    subsidized_job_count: int = 0
    is_interim: bool = False  # The request still runs, and a later record replaces this one.
    cached_token_count: int = 0  # Prompt positions that were reused from an earlier request.
    prior_revision: int = 0  # The ledger revision of the request's previous record; 0 if it has none, or is unknown.
    is_provisional: bool = False  # The output is not sent yet. A later batch confirms or reverses the charge.
    is_reversal: bool = False  # The output of the previous, provisional record was not sent.
    draw_age_s: int = 0  # How long before `ended_at_s` the oldest of its new draws was made.
    loan_credit: int = 0  # Set by a fenced writer: the account owes this much, which it could not withdraw.
    prior_fee: int = 0  # What the request's first final record charged, if this is a later one.
    final_revision: int = 0  # Of that record. This one only adds credit, which settles with that record's.
    first_request_id: str = ""  # The ID that the client has, if this request continues another scheduler's stream.

    @property
    def added_credit(self) -> int:
        """The credit that this record costs."""
        return sum(job.added_credit for job in self.jobs) + self.fee

    @property
    def client_request_id(self) -> str:
        return self.first_request_id or self.request_id

    def get_payer_id(self, job_index: int) -> str:
        return self.account_id if job_index < len(self.jobs) - self.subsidized_job_count else TREASURY_ACCOUNT_ID

    def get_check_payer_id(self) -> str:
        """Return the account to which a conviction refunds a disputed job of this record."""
        return TREASURY_ACCOUNT_ID if self.subsidized_job_count else self.account_id

    def create_reversal(self, revision: int) -> "RequestRecord":
        """Return the record that reverses this provisional one, which has `revision`."""
        jobs = [JobRecord(job.signed_receipt, job.credit, job.disposition, job.credit) for job in self.jobs]
        return RequestRecord(
            self.request_id, self.account_id, self.ended_at_s, jobs, prior_revision=revision, is_reversal=True
        )


class Resolution(Struct, frozen=True, array_like=True, gc=False):
    """The end of the check on job (`ticket_id`, `block_index`)."""

    ticket_id: bytes
    block_index: int
    member_id: str
    outcome: Outcome
