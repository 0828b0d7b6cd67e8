"""The results of ledger queries."""

import enum

from msgspec import Struct


class JobState(enum.StrEnum):
    PENDING = "pending"
    SETTLED = "settled"
    VOIDED = "voided"
    UNVERIFIABLE = "unverifiable"


class JobView(Struct, frozen=True):
    member_id: str
    block_index: int
    credit: int
    state: JobState


class RequestView(Struct, frozen=True):
    request_id: str
    account_id: str
    jobs: list[JobView]
    tainted: bool  # A convicted member ran one of its jobs, or `RequestRecord.is_tainted` is set.
    fee: int  # What the requester paid to the treasury, besides the jobs' credit.


class TaintedRequest(Struct, frozen=True):
    request_id: str
    account_id: str
    ended_at_s: float


class MemberView(Struct, frozen=True):
    job_count: int = 0
    pending_credit: int = 0
    settled_credit: int = 0  # Cumulative; spending and fines do not reduce it.
    voided_credit: int = 0
    is_supervised: bool = False
    owed_credit: int = 0  # Fines not yet collected.
    fined_credit: int = 0  # Fines collected.


class AuditView(Struct, frozen=True):
    job_count: int
    replica_check_count: int
    escalation_count: int
    screen_count: int
    oldest_unresolved_s: float


class BalanceView(Struct, frozen=True):
    account_id: str
    balance: int  # What the account can spend: granted + settled + refunded - spent - fined.
    pending_credit: int
    granted_credit: int  # Negative for the treasury, which makes the grants.
    settled_credit: int
    spent_credit: int
    refunded_credit: int
    owed_credit: int  # Fines not yet collected.
    fined_credit: int  # Fines collected.


class ConservationReport(Struct, frozen=True):
    is_conserved: bool
    violations: list[str]
    totals: dict[str, int]  # The credit in each kind of account. The values sum to zero.
    revision: int  # The store revision that the report describes.
