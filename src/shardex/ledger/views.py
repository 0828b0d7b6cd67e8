"""The results of ledger queries."""

import enum
from collections.abc import Collection

from msgspec import Struct


class JobState(enum.StrEnum):
    PENDING = "pending"
    SETTLED = "settled"
    VOIDED = "voided"
    UNVERIFIABLE = "unverifiable"  # Unpaid. Only jobs of format version 1 have this state.


class JobView(Struct, frozen=True):
    member_id: str
    block_index: int
    credit: int
    state: JobState


class RequestView(Struct, frozen=True):
    request_id: str
    account_id: str
    jobs: list[JobView]
    tainted: bool  # A convicted or suspended member ran one of its jobs, or `RequestRecord.is_tainted` is set.
    fee: int  # What the requester paid to the treasury, besides the jobs' credit.
    is_subsidized: bool  # The treasury paid instead of the requester, because the answer may not have been sent.
    is_interim: bool  # The request still runs, or its gateway crashed.


class TaintedRequest(Struct, frozen=True):
    request_id: str
    account_id: str
    ended_at_s: float


class MemberView(Struct, frozen=True):
    job_count: int = 0
    pending_credit: int = 0
    settled_credit: int = 0  # Cumulative; spending does not reduce it.
    voided_credit: int = 0


class CreditTotals(Struct, frozen=True):
    """Of all members."""

    pending_credit: int = 0
    settled_credit: int = 0
    voided_credit: int = 0


def sum_credit(members: Collection[MemberView]) -> CreditTotals:
    return CreditTotals(*(sum(getattr(each, name) for each in members) for name in CreditTotals.__struct_fields__))


class Standing(Struct, frozen=True, array_like=True, gc=False):
    """What a member's identity has at stake, and has proved, in the whole co-op."""

    stake_credit: int = 0  # Its pending credit, without that of running requests.
    passed_check_count: int = 0


class AuditView(Struct, frozen=True):
    job_count: int
    replica_check_count: int
    escalation_count: int
    screen_count: int
    oldest_unresolved_s: float


class BalanceView(Struct, frozen=True):
    account_id: str
    balance: int  # What the account can spend: granted + settled + refunded - spent.
    pending_credit: int
    granted_credit: int  # Grants, net transfers and debt. It can be negative, as it is for the treasury.
    settled_credit: int
    spent_credit: int
    refunded_credit: int


class ConservationReport(Struct, frozen=True):
    is_conserved: bool
    violations: list[str]
    totals: dict[str, int]  # The credit in each kind of account. The values sum to zero.
    revision: int  # The store revision that the report describes.
