"""The double-entry rules, without I/O. Every method moves credit between accounts and creates none."""

import collections
import math
from collections.abc import Container, Iterable, Mapping

from shardex.ledger.accounts import Account, Member
from shardex.ledger.batch import Batch, CheckCounts, ClosedCheck
from shardex.ledger.payers import Payments
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Outcome, RequestRecord

# A job settles up to two settlement batches late. They grow with the member count, which bounds the checkpoint's size.
# etcd keeps its last 5,000 writes in memory, among them hundreds of checkpoints; see journal/memory.md.
MIN_SETTLEMENT_BATCH_JOB_COUNT = 10
MAX_SETTLEMENT_BATCH_JOB_COUNT = 250
MEMBERS_PER_SETTLEMENT_BATCH_JOB = 2


class LedgerState:
    """The result of applying all batches up to `revision`."""

    def __init__(self) -> None:
        self.revision = 0
        self.sequences: dict[str, int] = {}  # The last batch applied from each writer.
        self.check_counts = CheckCounts()
        self.accounts: dict[str, Account] = collections.defaultdict(Account)
        self.members: dict[str, Member] = collections.defaultdict(Member)
        self.payments: dict[str, Payments] = collections.defaultdict(list)  # By member ID, since the last checkpoint.
        self.payer_ids: list[str] = []
        self._is_recording_payments = False

    def start_recording_payments(self) -> None:
        """Maintain `payments` and `payer_ids`, which only the settler needs."""
        self._is_recording_payments = True
        payer_ids = {each.payer_number: key for key, each in self.accounts.items() if each.payer_number is not None}
        self.payer_ids = [payer_ids[index] for index in range(len(payer_ids))]

    def apply_batch(self, batch: Batch, writer_id: str, sequence: int, revision: int) -> None:
        """Apply a batch. The caller applies each batch once, in the order of `revision`."""
        self.revision = revision
        self.sequences[writer_id] = sequence
        if batch.closed_writer_id is not None:
            for account in self.accounts.values():
                account.returned_credit += account.allowances.pop(batch.closed_writer_id, 0)
        for account_id, credit in batch.withdrawals.items():
            self.accounts[account_id].add_allowance(writer_id, credit)
        max_job_count = len(self.members) // MEMBERS_PER_SETTLEMENT_BATCH_JOB
        max_job_count = min(max(max_job_count, MIN_SETTLEMENT_BATCH_JOB_COUNT), MAX_SETTLEMENT_BATCH_JOB_COUNT)
        for request in batch.requests:
            self._apply_request(request, writer_id, max_job_count)
        for account_id, credit in batch.returns.items():
            self.accounts[account_id].add_allowance(writer_id, -credit)
            self.accounts[account_id].returned_credit += credit
        for closed in batch.closed_checks:
            self._close_check(closed)
        resolutions = (closed.resolution for closed in batch.closed_checks)
        self.convict_members(each.member_id for each in resolutions if each.outcome is Outcome.CONVICTED)
        self.check_counts.add_counts(batch.check_counts)

    def convict_members(self, member_ids: Iterable[str]) -> None:
        """Void all pending credit of each member. `refund_voided_credit` passes it on to the requesters."""
        for member_id in member_ids:
            member = self.members[member_id]
            if member.voided_revision is None:
                member.voided_revision = self.revision
                member.voided_credit = member.unrefunded_credit = member.pending_credit
                member.settlement_batches = []

    def refund_voided_credit(self, member_id: str, refunds: Mapping[str, int]) -> None:
        """Pay `refunds`, by account, once. The treasury receives the credit of jobs whose history has expired."""
        member = self.members[member_id]
        if member.unrefunded_credit:
            for account_id, credit in refunds.items():
                self.accounts[account_id].refunded_credit += credit
            self.accounts[TREASURY_ACCOUNT_ID].refunded_credit += member.unrefunded_credit - sum(refunds.values())
            member.unrefunded_credit = 0

    def settle_members(self, now_s: float, suspended_member_ids: Container[str] = ()) -> None:
        """Settle the mature credit of every member that is not suspended."""
        for member_id, member in self.members.items():
            if member_id not in suspended_member_ids and (credit := member.settle_batches(now_s)):
                self.accounts[member_id].settled_credit += credit

    def _apply_request(self, request: RequestRecord, writer_id: str, max_job_count: int) -> None:
        ended_at_s = math.ceil(request.ended_at_s)
        requester = self.accounts[request.account_id]
        previously_spent_credit = requester.spent_credit
        for job_index, job in enumerate(request.jobs):
            member_id = job.signed_receipt.receipt.member_id
            member = self.members[member_id]
            is_first_record = job.prior_credit is None
            is_counted = is_first_record and not request.is_screen
            member.job_count += is_counted
            disposition, credit = job.disposition, job.added_credit
            if disposition and not disposition.is_paid:
                continue
            payer_id = request.get_payer_id(job_index) if request.subsidized_job_count else request.account_id
            payer = self.accounts[payer_id]
            payer.spent_credit += credit
            if member.voided_revision is not None:
                member.voided_credit += credit
                payer.refunded_credit += credit
                continue
            batch = member.get_open_settlement_batch(self.revision, ended_at_s, max_job_count)
            batch.job_count += is_counted
            batch.credit += credit
            if self._is_recording_payments:
                self.record_payment(member_id, self.revision, payer_id, credit)
            if disposition and job.has_new_draw and not job.is_running:
                batch.open_check_count += 1
        if request.fee:
            requester.spent_credit += request.fee
            self.accounts[TREASURY_ACCOUNT_ID].settled_credit += request.fee
        if request.account_id != TREASURY_ACCOUNT_ID:
            requester.add_allowance(writer_id, previously_spent_credit - requester.spent_credit)

    def record_payment(self, member_id: str, job_revision: int, payer_id: str, credit: int) -> None:
        payer = self.accounts[payer_id]
        if payer.payer_number is None:
            payer.payer_number = len(self.payer_ids)
            self.payer_ids.append(payer_id)
        self.payments[member_id].extend((job_revision, payer.payer_number, credit))

    def _close_check(self, closed: ClosedCheck) -> None:
        member = self.members[closed.resolution.member_id]
        if member.voided_revision is None and closed.job_revision:
            member.find_settlement_batch(closed.job_revision).open_check_count -= 1
            member.passed_check_count += closed.resolution.outcome is Outcome.PASSED
