"""The double-entry rules, without I/O. Every method moves credit between accounts and creates none."""

import collections
import math
from collections.abc import Container, Iterable, Iterator, Mapping

from msgspec.structs import replace

from shardex.ledger.accounts import Account, DisputedJob, Member
from shardex.ledger.adopted_tickets import AdoptedTickets
from shardex.ledger.aging_clock import AgingClock
from shardex.ledger.batch import Batch, CheckCounts, ClosedCheck
from shardex.ledger.packing import (
    INTERIM_FLAG,
    PROVISIONAL_FLAG,
    REVERSAL_FLAG,
    SCREEN_FLAG,
    PackedAttempt,
    PackedBatch,
    PackedRequest,
    StoredBatch,
    Unpacker,
    pack_batch,
    unpack_id,
)
from shardex.ledger.payers import Payments
from shardex.ledger.pools import PoolTable
from shardex.ledger.provisional import ORPHAN_TIMEOUT_S, ProvisionalCharge, create_provisional_charge
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Outcome

# A job settles up to two settlement batches late. They grow with the member count, which bounds the checkpoint's size.
# etcd keeps its last 5,000 writes in memory, among them hundreds of checkpoints; see journal/memory.md.
MIN_SETTLEMENT_BATCH_JOB_COUNT = 10
MAX_SETTLEMENT_BATCH_JOB_COUNT = 250
MEMBERS_PER_SETTLEMENT_BATCH_JOB = 2


class LedgerState:
    """The result of applying all batches up to `revision`."""

    def __init__(self) -> None:
        self.revision = 0
        self.min_ended_at_s = 0.0  # The settler's clock, so that a gateway's slow clock does not age new jobs.
        self.aging_clock = AgingClock()
        self.sequences: dict[str, int] = {}  # The last batch applied from each writer.
        self.check_counts = CheckCounts()
        self.accounts: dict[str, Account] = collections.defaultdict(Account)
        self.members: dict[str, Member] = collections.defaultdict(Member)
        self.payments: dict[str, Payments] = collections.defaultdict(list)  # By member ID, since the last checkpoint.
        self.payer_ids: list[str] = []
        self.active_account_ids: set[str] = set()  # With a record or a withdrawal, since the settler cleared it.
        # By writer ID, then request ID.
        self.provisional_charges: dict[str, dict[str, ProvisionalCharge]] = collections.defaultdict(dict)
        self.adopted_tickets = AdoptedTickets()
        self.pool_table = PoolTable()
        self._is_recording_payments = False

    def start_recording_payments(self) -> None:
        """Maintain `payments` and `payer_ids`, which only the settler needs."""
        self._is_recording_payments = True
        payer_ids = {each.payer_number: key for key, each in self.accounts.items() if each.payer_number is not None}
        self.payer_ids = [payer_ids[index] for index in range(len(payer_ids))]

    def apply_batch(self, batch: Batch, writer_id: str, sequence: int, revision: int) -> None:
        self.apply_packed_batch(pack_batch(batch), writer_id, sequence, revision)

    def apply_stored_batch(self, stored: StoredBatch) -> None:
        self.apply_packed_batch(stored.decode_packed_batch(), stored.writer_id, stored.sequence, stored.revision)

    def apply_packed_batch(self, packed: PackedBatch, writer_id: str, sequence: int, revision: int) -> None:
        """The caller applies each batch once, in the order of `revision`. Most records are never unpacked."""
        unpacker = Unpacker(packed)
        batch = unpacker.unpack_batch([])
        self.revision = revision
        self.sequences[writer_id] = sequence
        if batch.closed_writer_id is not None:
            for account in self.accounts.values():
                account.return_allowance(batch.closed_writer_id, batch.fenced_at_s)
            for charge in self.provisional_charges[batch.closed_writer_id].values():
                charge.is_orphaned = True
        for account_id, credit in batch.withdrawals.items():
            self.accounts[account_id].add_allowance(writer_id, credit)
        for account_id, credit in batch.pool_withdrawals.items():
            self.accounts[account_id].pooled_credit += credit
            self.accounts[account_id].pool_credit += credit
        for account_id, credit in batch.pool_draws.items():
            self.accounts[account_id].pool_credit -= credit
            self.accounts[account_id].add_allowance(writer_id, credit)
        self.active_account_ids.update(batch.withdrawals)
        max_job_count = len(self.members) // MEMBERS_PER_SETTLEMENT_BATCH_JOB
        max_job_count = min(max(max_job_count, MIN_SETTLEMENT_BATCH_JOB_COUNT), MAX_SETTLEMENT_BATCH_JOB_COUNT)
        self.adopted_tickets.apply_checks(batch, writer_id)
        for request in packed.requests:
            if not request.flags & REVERSAL_FLAG:
                self._apply_request(request, unpacker, writer_id, max_job_count)
            elif reversed_charge := self._pop_charge(unpack_id(request.request_id)):
                self._reverse_charge(reversed_charge)
                self.adopted_tickets.finalize_charge(unpack_id(request.request_id), is_reversed=True)
        for request_id in batch.sent_request_ids:
            if self.provisional_charges[writer_id].pop(request_id, None) or self._pop_charge(request_id):
                self.adopted_tickets.finalize_charge(request_id, is_reversed=False)
        for request_id in self.provisional_charges[writer_id].keys() & batch.orphaned_request_ids:
            self.provisional_charges[writer_id][request_id].is_orphaned = True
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
                member.voided_credit = member.unrefunded_credit = member.pending_credit
                member.voided_revision = self.revision
                for job in member.held_jobs.values():  # The payer index has dropped them.
                    member.unrefunded_credit -= job.credit
                    self.accounts[job.payer_id].refunded_credit += job.credit
                member.settlement_batches = []

    def refund_voided_credit(self, member_id: str, refunds: Mapping[str, int]) -> None:
        """Pay `refunds`, by account, once. The treasury receives the credit of jobs whose history has expired."""
        member = self.members[member_id]
        if member.unrefunded_credit:
            for account_id, credit in refunds.items():
                self.accounts[account_id].refunded_credit += credit
            self.accounts[TREASURY_ACCOUNT_ID].refunded_credit += member.unrefunded_credit - sum(refunds.values())
            member.unrefunded_credit = 0

    def settle_members(
        self,
        now_s: float,
        suspended_member_ids: Container[str] = (),
        checked_until_s: float = math.inf,
        disputed_jobs: Mapping[str, Mapping[str, DisputedJob]] | None = None,
        unchecked_member_ids: Container[str] = (),
    ) -> None:
        """Settle the mature credit of every member that is not suspended, except its `disputed_jobs`.

        Every record from before the Unix time `checked_until_s` must be applied, and its provisional checks resolved,
        except those of `unchecked_member_ids`.
        """
        held_revisions: dict[str, float] = collections.defaultdict(lambda: math.inf)
        for charges in self.provisional_charges.values():
            for charge in charges.values():
                for member_id, _ in charge.payments:
                    held_revisions[member_id] = min(held_revisions[member_id], charge.revision)
        checked_until_s = min(now_s, checked_until_s)
        for member_id, member in self.members.items():
            if member_id in suspended_member_ids:
                continue
            previous_revision, jobs = member.settled_revision, (disputed_jobs or {}).get(member_id, {})
            until_s = 0.0 if member_id in unchecked_member_ids else checked_until_s
            credit = member.settle_batches(now_s, until_s, held_revisions[member_id])
            if jobs or member.held_jobs:
                jobs = {key: self.adopted_tickets.select_latest_job(key, job) for key, job in jobs.items()}
                credit = member.hold_disputed_jobs(jobs, credit, previous_revision)
            if credit:
                self.accounts[member_id].settled_credit += credit

    def subsidize_orphaned_charges(self, now_s: float) -> list[str]:
        """Make the treasury pay for the answers that may or may not have been sent. Return their request IDs."""
        request_ids = []
        for charges in self.provisional_charges.values():
            for request_id, charge in list(charges.items()):
                if charge.is_orphaned and now_s >= charge.ended_at_s + ORPHAN_TIMEOUT_S:
                    request_ids.append(request_id)
                    for member_id, credit in self._refund_charge(charges.pop(request_id)):
                        self.accounts[TREASURY_ACCOUNT_ID].spent_credit += credit
                        self.record_payment(member_id, charge.revision, TREASURY_ACCOUNT_ID, credit)
        return request_ids

    def _pop_charge(self, request_id: str) -> ProvisionalCharge | None:
        """Its own writer may confirm or reverse a charge, and so may its front end's. Only the first counts."""
        return next((each.pop(request_id) for each in self.provisional_charges.values() if request_id in each), None)

    def _reverse_charge(self, charge: ProvisionalCharge) -> None:
        for member_id, credit in self._refund_charge(charge):
            self.members[member_id].find_settlement_batch(charge.revision).credit -= credit

    def _refund_charge(self, charge: ProvisionalCharge) -> Iterator[tuple[str, int]]:
        """Refund the fee, and yield the member ID and credit of each job refunded. A conviction refunds the others."""
        self.accounts[charge.account_id].refunded_credit += charge.fee
        self.accounts[TREASURY_ACCOUNT_ID].spent_credit += charge.fee
        funded_count = len(charge.payments) - charge.subsidized_job_count
        for index, (member_id, credit) in enumerate(charge.payments):
            if credit and self.members[member_id].can_change_credit(charge.revision):
                payer_id = charge.account_id if index < funded_count else TREASURY_ACCOUNT_ID
                self.accounts[payer_id].refunded_credit += credit
                self.record_payment(member_id, charge.revision, payer_id, -credit)
                yield member_id, credit

    def _apply_request(self, request: PackedRequest, unpacker: Unpacker, writer_id: str, max_job_count: int) -> None:
        account_id = unpack_id(request.account_id)
        self.active_account_ids.add(account_id)
        requester, member_ids = self.accounts[account_id], unpacker.member_ids
        previously_spent_credit = requester.spent_credit
        later_job_count = (
            sum(len(each.member_indexes) for each in request.attempts) if request.subsidized_job_count else 0
        )
        for attempt in request.attempts:
            indexes = funded_indexes = range(len(attempt.member_indexes))
            if request.subsidized_job_count:  # The treasury pays for the last jobs.
                funded_indexes = indexes[: max(0, later_job_count - request.subsidized_job_count)]
                later_job_count -= len(indexes)
            self._apply_jobs(request, attempt, funded_indexes, member_ids, account_id, max_job_count)
            if indexes := indexes[len(funded_indexes) :]:
                self._apply_jobs(request, attempt, indexes, member_ids, TREASURY_ACCOUNT_ID, max_job_count)
        if request.fee:
            requester.spent_credit += request.fee
            self.accounts[TREASURY_ACCOUNT_ID].settled_credit += request.fee
        if account_id != TREASURY_ACCOUNT_ID:
            requester.borrowed_credit += request.loan_credit
            requester.add_allowance(writer_id, request.loan_credit + previously_spent_credit - requester.spent_credit)
        if request.flags & PROVISIONAL_FLAG:
            record = unpacker.unpack_request(request)
            self.provisional_charges[writer_id][record.request_id] = create_provisional_charge(record, self.revision)
        if (tickets := self.adopted_tickets.entries) and any(
            each.ticket_id.hex() in tickets for each in request.attempts
        ):
            self.adopted_tickets.apply_request(unpacker.unpack_request(request), writer_id, self.revision)

    def _apply_jobs(
        self,
        request: PackedRequest,
        attempt: PackedAttempt,
        job_indexes: range,
        member_ids: list[str],
        payer_id: str,
        max_job_count: int,
    ) -> None:
        """The loop is most of the settler's time, so what the jobs share is computed before it."""
        members, payments, revision, prior_revision = self.members, self.payments, self.revision, request.prior_revision
        is_interim, is_counted = request.flags & INTERIM_FLAG, not request.flags & SCREEN_FLAG
        is_first_record, credit = attempt.prior_credit is None, attempt.credit - (attempt.prior_credit or 0)
        has_final_draws = (is_first_record or attempt.was_running) and not attempt.is_running
        ended_at_s = math.ceil(max(request.ended_at_s, self.min_ended_at_s))
        payment = (revision, self._get_payer_number(payer_id), credit) if credit and self._is_recording_payments else ()
        payer, dispositions, paid_count = self.accounts[payer_id], attempt.dispositions, 0
        for job_index in job_indexes:
            member_id = member_ids[attempt.member_indexes[job_index]]
            member, disposition = members[member_id], dispositions[job_index] if dispositions else None
            if is_first_record and is_counted:
                member.job_count += 1
            if disposition and not disposition.is_paid:
                continue
            paid_count += 1
            if request.final_revision:
                self._raise_credit(member_id, attempt.ticket_id.hex(), request.final_revision, payer_id, credit)
                continue
            if member.voided_revision is not None:
                member.voided_credit += credit
                payer.refunded_credit += credit
                continue
            batch = member.get_open_settlement_batch(revision, ended_at_s, max_job_count)
            batch.credit += credit
            if payment:
                payments[member_id] += payment
            is_whole = is_first_record  # `batch` has all the job's credit, and has not counted the job.
            if not is_first_record and prior_revision > member.settled_revision:
                prior_batch, is_whole = member.find_settlement_batch(prior_revision), True
                prior_batch.interim_job_count -= 1
                prior_batch.interim_credit -= attempt.credit - credit
                if prior_batch is not batch:
                    self._move_prior_credit(request, attempt, job_index, member_id)
            elif not (is_first_record or prior_revision):  # After a rollback, any batch with a running job may have it.
                member.merge_interim_batches()
            if is_interim:
                batch.interim_job_count += 1
                batch.interim_credit += attempt.credit if is_first_record or prior_revision else credit
            elif is_counted and is_whole:  # Only a job with its final draw lets earlier ones settle.
                batch.job_count += 1
            if disposition and has_final_draws:
                batch.open_check_count += 1
        payer.spent_credit += paid_count * credit

    def _raise_credit(self, member_id: str, ticket_id: str, job_revision: int, payer_id: str, credit: int) -> None:
        """Add `credit` to that of a job with a final record, in whichever state that is."""
        member = self.members[member_id]
        if member.can_change_credit(job_revision):
            member.find_settlement_batch(job_revision).credit += credit
            self.record_payment(member_id, job_revision, payer_id, credit)
        elif job_revision <= member.settled_revision and ticket_id not in member.held_jobs:
            self.accounts[member_id].settled_credit += credit
        elif member.voided_revision is None:
            job = member.held_jobs[ticket_id]
            member.held_jobs[ticket_id] = replace(job, credit=job.credit + credit)
        else:
            member.voided_credit += credit
            self.accounts[payer_id].refunded_credit += credit

    def _move_prior_credit(
        self, request: PackedRequest, attempt: PackedAttempt, job_index: int, member_id: str
    ) -> None:
        """Keep all the credit of a job in its member's last batch, so that it settles or is voided as a whole."""
        member, prior_credit = self.members[member_id], attempt.prior_credit or 0
        member.find_settlement_batch(request.prior_revision).credit -= prior_credit
        member.settlement_batches[-1].credit += prior_credit
        subsidy = attempt.details[job_index].prior_subsidy if attempt.details else 0
        for payer_id, credit in (unpack_id(request.account_id), prior_credit - subsidy), (TREASURY_ACCOUNT_ID, subsidy):
            self.record_payment(member_id, request.prior_revision, payer_id, -credit)
            self.record_payment(member_id, self.revision, payer_id, credit)

    def record_payment(self, member_id: str, job_revision: int, payer_id: str, credit: int) -> None:
        if credit and self._is_recording_payments:
            self.payments[member_id] += job_revision, self._get_payer_number(payer_id), credit

    def _get_payer_number(self, payer_id: str) -> int:
        payer = self.accounts[payer_id]
        if payer.payer_number is None:
            payer.payer_number = len(self.payer_ids)
            self.payer_ids.append(payer_id)
        return payer.payer_number

    def _close_check(self, closed: ClosedCheck) -> None:
        member = self.members[closed.resolution.member_id]
        if member.voided_revision is None and closed.job_revision:
            member.find_settlement_batch(closed.job_revision).open_check_count -= 1
            member.passed_check_count += closed.resolution.outcome is Outcome.PASSED
