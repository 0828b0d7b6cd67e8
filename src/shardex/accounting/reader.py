"""Ledger queries. Except for those of totals, each sees every commit and conviction acknowledged before it began.

In a small co-op, a query loads the checkpoint and applies the later batches itself, so it needs no settler and does not
wait. In a large one that would stall a gateway's streams. There a query waits for the settler's next checkpoint, and
reads only its own rows.
"""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from shardex.accounting import layout
from shardex.accounting.checkpoint import (
    ACCOUNTS,
    CHECKPOINT_SELECTORS,
    MEMBERS,
    decode_members,
    decode_state,
    list_member_selectors,
)
from shardex.accounting.funding import decode_fundings
from shardex.accounting.history import History
from shardex.accounting.log import HEADS_SELECTOR, get_last_sequences, iterate_logs, retry_on_truncation
from shardex.accounting.overview import WriteTimes
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger import views
from shardex.ledger.accounts import (
    Account,
    Funding,
    Member,
    MissingSettlementBatchError,
    add_debts,
    compute_treasury_funding,
)
from shardex.ledger.batch import CheckCounts, get_job_check_id
from shardex.ledger.conservation import check_conservation
from shardex.ledger.records import TREASURY_ACCOUNT_ID, JobRecord, RequestRecord
from shardex.ledger.request_id import parse_request_id
from shardex.ledger.segment import LoggedRequest, RequestQuery
from shardex.ledger.state import LedgerState
from shardex.registry.registry import create_dispute_table
from shardex.registry.undecided_jobs import create_job_key, create_undecided_job_table, group_jobs_by_member
from shardex.shared_query import SharedQuery
from shardex.store.interface import Selector, Snapshot, Store
from shardex.store.table import Table
from shardex.tasks import ConcurrencyLimiter

MAX_UNSETTLED_BATCH_COUNT = 20_000
IDLE_TIME_RATIO = 3.0  # Loading the state takes at most a quarter of the process's time.
BATCHES_PER_YIELD = 16
MAX_LOADED_ROW_COUNT = 1000  # A co-op with more accounts and members is large.
CHECKPOINT_TIMEOUT_S = 15.0
CHECKPOINT_POLL_INTERVAL_S = 0.2
PARTITIONS_PER_READ = 4  # The event loop verifies and decodes a response in one step.
MAX_CREDIT_TOTALS_AGE_S = 10.0
# Lookups search segments on the coordinators, where too many would starve settlement.
CONCURRENT_LOOKUP_COUNT = 4
MAX_WAITING_LOOKUP_COUNT = 1024


class _LoadedLedger(NamedTuple):
    state: LedgerState
    fundings: dict[str, Funding]
    oldest_check_age_s: float
    revision: int
    load_index: int


class LedgerReader:
    def __init__(self, store: Store, convictions: Table[Any], suspensions: Table[Any], history: History) -> None:
        self._store = store
        self._convictions = convictions
        self._suspensions = suspensions
        self._disputes = create_dispute_table(store)
        self._undecided_jobs = create_undecided_job_table(store)
        self._history = history
        self._load_lock = asyncio.Lock()
        self._load_count = 0
        self._lookup_limiter = ConcurrencyLimiter(CONCURRENT_LOOKUP_COUNT, MAX_WAITING_LOOKUP_COUNT, "request lookups")
        self._next_load_at_s = 0.0
        self._state: _LoadedLedger | None = None
        self._summary_query = SharedQuery(self._read_summary)
        self._credit_totals, self._credit_totals_due_s = views.CreditTotals(), -math.inf
        self._heads_query = SharedQuery(self._read_heads)
        self._write_times = WriteTimes()

    async def get_request(self, request_id: str) -> views.RequestView:
        """Describe the newest record. Raise NotFoundError if the request has none yet, or has expired."""
        async with self._lookup_limiter.hold_slot():
            parts = [
                await self._describe_record(each) for each in await self._history.find_continued_request(request_id)
            ]
        return views.RequestView(
            parts[0].request_id,
            parts[0].account_id,
            [job for part in parts for job in part.jobs],
            any(part.tainted for part in parts),
            sum(part.fee for part in parts),
            any(part.is_subsidized for part in parts),
            parts[-1].is_interim or any(part.is_interim and job.credit for part in parts for job in part.jobs),
        )

    async def _describe_record(self, logged: LoggedRequest) -> views.RequestView:
        record = logged.record
        await self._refresh_member_states()
        member_ids = {job.signed_receipt.receipt.member_id for job in record.jobs}
        convicted_ids = member_ids & self._convictions.rows.keys()
        keys = {each.key for index in map(layout.get_partition, member_ids) for each in MEMBERS.list_selectors(index)}
        keys |= {layout.get_unverifiable_key(get_job_check_id(job)) for job in record.jobs if job.disposition}
        subsidized_prefix = layout.get_subsidized_prefix(record.request_id)
        snapshot = await self._store.read(*map(Selector, keys), Selector(subsidized_prefix, is_prefix=True))
        subsidized_groups = layout.decode_entries(snapshot, subsidized_prefix, list[str]).values()
        is_subsidized = any(record.request_id in group for group in subsidized_groups)
        is_reversed = record.is_reversal and not is_subsidized  # A reversal after the subsidy has no effect.
        revision = (record.is_reversal and record.prior_revision) or record.final_revision or logged.revision
        members = MEMBERS.decode_rows(snapshot, member_ids)
        convicted_ids |= {member_id for member_id in member_ids if members[member_id].voided_revision is not None}

        def create_job_view(job: JobRecord) -> views.JobView:
            receipt = job.signed_receipt.receipt
            member = members[receipt.member_id]
            is_refunded = layout.get_unverifiable_key(get_job_check_id(job)) in snapshot.entries
            if not job.disposition.is_paid or is_refunded:
                state = views.JobState.UNVERIFIABLE
            elif revision <= member.settled_revision and receipt.ticket_id.hex() not in member.held_jobs:
                state = views.JobState.SETTLED
            else:
                state = views.JobState.VOIDED if receipt.member_id in convicted_ids else views.JobState.PENDING
            return views.JobView(receipt.member_id, receipt.block_index, 0 if is_reversed else job.credit, state)

        jobs = [create_job_view(job) for job in record.jobs]
        is_tainted = (
            record.is_tainted or bool(convicted_ids) or any(self._is_suspect(each, record) for each in member_ids)
        )
        fee = 0 if is_subsidized else record.prior_fee + record.fee
        return views.RequestView(
            record.client_request_id, record.account_id, jobs, is_tainted, fee, is_subsidized, record.is_interim
        )

    async def list_tainted_requests(
        self, member_id: str, limit: int = 1000, on_lost_segment: Callable[[str], None] = lambda _: None
    ) -> list[views.TaintedRequest]:
        """Return the latest retained requests that a member taints, newest first."""
        await self._refresh_member_states()
        requests: dict[str, views.TaintedRequest] = {}
        tables = self._convictions, self._suspensions, self._disputes
        if any(member_id in each.rows for each in tables) or member_id in group_jobs_by_member(
            self._undecided_jobs.rows
        ):
            async for logged in self._history.iterate_requests(RequestQuery(member_id=member_id), on_lost_segment):
                record = logged.record
                if not record.is_screen and self._is_suspect(member_id, record):
                    request = views.TaintedRequest(record.client_request_id, record.account_id, record.ended_at_s)
                    requests.setdefault(request.request_id, request)
                if len(requests) >= limit:
                    break
        return list(requests.values())

    async def list_members(self) -> dict[str, views.MemberView]:
        """Return the members that have a job or a conviction, by ID."""
        if await self._wait_for_large_checkpoint():
            return await self._read_checkpointed_members()
        state = (await self._get_state()).state
        no_account = Account()
        return {
            member_id: _create_member_view(member, state.accounts.get(member_id, no_account))
            for member_id, member in state.members.items()
        }

    async def get_audit_totals(self) -> views.AuditView:
        """In a large co-op, the counts are those of the latest checkpoint, so a busy settler delays no answer."""
        if (summary := await self._summary_query.get_result()).row_count > MAX_LOADED_ROW_COUNT:
            return await self._describe_audits(summary)
        ledger = await self._get_state()
        job_count = sum(member.job_count for member in ledger.state.members.values())
        return _create_audit_view(job_count, ledger.state.check_counts, ledger.oldest_check_age_s)

    async def get_recent_totals(self) -> tuple[views.AuditView, views.CreditTotals]:
        """In a large co-op, these wait for no checkpoint, and the credit is up to MAX_CREDIT_TOTALS_AGE_S older."""
        if (summary := await self._summary_query.get_result()).row_count <= MAX_LOADED_ROW_COUNT:
            audits, members = await asyncio.gather(self.get_audit_totals(), self.list_members())
            return audits, views.sum_credit(members.values())
        if get_monotonic_s() >= self._credit_totals_due_s:
            self._credit_totals = views.sum_credit((await self._read_checkpointed_members()).values())
            self._credit_totals_due_s = get_monotonic_s() + MAX_CREDIT_TOTALS_AGE_S
        return await self._describe_audits(summary), self._credit_totals

    async def get_balance(self, account_id: str) -> views.BalanceView:
        if account_id == TREASURY_ACCOUNT_ID or not await self._wait_for_large_checkpoint():
            return _create_balance_view(await self._get_state(), account_id)
        partition = layout.get_partition(account_id)
        selectors = *ACCOUNTS.list_selectors(partition), *list_member_selectors(partition)
        snapshot = await self._store.read(Selector(layout.GRANTED_PREFIX + account_id), *selectors)
        state, fundings = LedgerState(), decode_fundings(snapshot)
        state.accounts.update(ACCOUNTS.decode_rows(snapshot, [account_id]))
        state.members.update(decode_members(snapshot, partition))
        add_debts(state.accounts, fundings)
        return _create_balance_view(_LoadedLedger(state, fundings, 0.0, snapshot.revision, 0), account_id)

    async def list_balances(self) -> list[views.BalanceView]:
        ledger = await self._get_state()
        account_ids = {TREASURY_ACCOUNT_ID, *ledger.fundings, *ledger.state.accounts, *ledger.state.members}
        return [_create_balance_view(ledger, account_id) for account_id in sorted(account_ids)]

    async def check_conservation(self) -> views.ConservationReport:
        """Check one snapshot of the ledger, which need not be idle."""
        try:
            async with self._load_lock:
                ledger = await retry_on_truncation(lambda: self._load_state(is_exact=True))
        except MissingSettlementBatchError as error:
            return views.ConservationReport(False, [str(error)], {}, 0)
        return check_conservation(ledger.state, ledger.fundings, ledger.revision)

    def _is_suspect(self, member_id: str, record: RequestRecord) -> bool:
        """A dispute does not taint the requests that began after it, because their edges were witnessed."""
        if member_id in self._convictions.rows or member_id in self._suspensions.rows:
            return True
        receipts = (job.signed_receipt.receipt for job in record.jobs)
        if any(each.member_id == member_id and create_job_key(each) in self._undecided_jobs.rows for each in receipts):
            return True
        dispute = self._disputes.rows.get(member_id)
        return bool(dispute and parse_request_id(record.request_id).created_at_ms <= 1000 * dispute.readmitted_at_s)

    async def _refresh_member_states(self) -> None:
        await self._suspensions.refresh()  # First, so that a suspension that becomes a conviction is seen as either.
        await asyncio.gather(self._disputes.refresh(), self._undecided_jobs.refresh())
        await self._convictions.refresh()

    async def _get_state(self) -> _LoadedLedger:
        """Return a state whose load began after this call. Concurrent callers share it, and must not change it."""
        earlier_load_count = self._load_count
        async with self._load_lock:
            if self._state is None or self._state.load_index <= earlier_load_count:
                self._state = await retry_on_truncation(self._load_state)
            return self._state

    async def _describe_audits(self, summary: layout.Summary) -> views.AuditView:
        age_s = self._write_times.measure_check_age_s(await self._heads_query.get_result())
        return _create_audit_view(summary.job_count, summary.check_counts, age_s)

    async def _read_checkpointed_members(self) -> dict[str, views.MemberView]:
        """Each member's figures are from one checkpoint, but different members' may be from different ones."""
        members, no_account = {}, Account()
        for start in range(0, layout.PARTITION_COUNT, PARTITIONS_PER_READ):
            partitions = range(start, start + PARTITIONS_PER_READ)
            groups = ((*ACCOUNTS.list_selectors(each), *list_member_selectors(each)) for each in partitions)
            snapshot = await self._store.read(*(selector for group in groups for selector in group))
            for partition in partitions:
                accounts = ACCOUNTS.decode_partition(snapshot, partition)
                for member_id, member in decode_members(snapshot, partition).items():
                    members[member_id] = _create_member_view(member, accounts.get(member_id, no_account))
        return members

    async def _read_summary(self) -> layout.Summary:
        snapshot = await self._store.read(Selector(layout.SUMMARY_KEY))
        return layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)

    async def _read_heads(self) -> Snapshot:
        return await self._store.read(HEADS_SELECTOR)

    async def _wait_for_large_checkpoint(self) -> layout.Summary | None:
        """Return the summary of a checkpoint with every earlier commit and conviction; None if the co-op is small."""
        if (summary := await self._summary_query.get_result()).row_count <= MAX_LOADED_ROW_COUNT:
            return None
        await self._convictions.refresh()
        conviction_count, deadline_s = len(self._convictions.rows), get_monotonic_s() + CHECKPOINT_TIMEOUT_S
        sequences = get_last_sequences(await self._heads_query.get_result())
        while summary.conviction_count < conviction_count or any(
            summary.sequences.get(writer_id, 0) < sequence for writer_id, sequence in sequences.items()
        ):
            if get_monotonic_s() > deadline_s:
                raise UnavailableError(
                    f"settlement is over {CHECKPOINT_TIMEOUT_S:g} s behind; is a coordinator running?"
                )
            await asyncio.sleep(CHECKPOINT_POLL_INTERVAL_S)
            summary = await self._summary_query.get_result()
        return summary

    async def _load_state(self, is_exact: bool = False) -> _LoadedLedger:
        """If `is_exact`, the result has the withdrawals, and describes the store at one revision."""
        await asyncio.sleep(self._next_load_at_s - get_monotonic_s())
        self._load_count += 1
        needs_later_batches = is_exact or not await self._wait_for_large_checkpoint()
        await self._convictions.refresh()
        convicted_ids = list(self._convictions.rows)
        prefixes = [layout.GRANTED_PREFIX, *[layout.WITHDRAWALS_PREFIX] * is_exact]
        selectors = [HEADS_SELECTOR, *CHECKPOINT_SELECTORS, *(Selector(prefix, is_prefix=True) for prefix in prefixes)]
        snapshot = await self._store.read(*selectors)
        check_age_s = self._write_times.measure_check_age_s(snapshot)
        is_large = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).row_count > MAX_LOADED_ROW_COUNT
        started_at_s = get_monotonic_s()
        state = await asyncio.to_thread(decode_state, snapshot) if is_large else decode_state(snapshot)
        fundings, busy_s = decode_fundings(snapshot), get_monotonic_s() - started_at_s
        last_sequences = get_last_sequences(snapshot) if needs_later_batches else state.sequences
        batch_count = sum(last_sequences.values()) - sum(state.sequences.values())
        if batch_count > MAX_UNSETTLED_BATCH_COUNT:
            raise UnavailableError(f"settlement is {batch_count} batches behind; is a coordinator running?")
        async for stored in iterate_logs(self._store, dict(state.sequences), last_sequences):
            started_at_s = time.thread_time()
            state.apply_stored_batch(stored)
            busy_s += time.thread_time() - started_at_s
            if stored.sequence % BATCHES_PER_YIELD == 0:
                await asyncio.sleep(0)
        state.convict_members(convicted_ids)
        add_debts(state.accounts, fundings)
        self._next_load_at_s = get_monotonic_s() + IDLE_TIME_RATIO * busy_s
        return _LoadedLedger(state, fundings, check_age_s, snapshot.revision, self._load_count)


def _create_audit_view(job_count: int, counts: CheckCounts, age_s: float) -> views.AuditView:
    return views.AuditView(job_count, counts.replica_check_count, counts.escalation_count, counts.screen_count, age_s)


def _create_member_view(member: Member, account: Account) -> views.MemberView:
    return views.MemberView(member.job_count, member.pending_credit, account.settled_credit, member.voided_credit)


def _create_balance_view(ledger: _LoadedLedger, account_id: str) -> views.BalanceView:
    account = ledger.state.accounts.get(account_id, Account())
    member = ledger.state.members.get(account_id, Member())
    funding = ledger.fundings.get(account_id, Funding())
    if account_id == TREASURY_ACCOUNT_ID:
        funding = compute_treasury_funding(ledger.fundings.values())
    return views.BalanceView(
        account_id,
        account.compute_balance(funding),
        member.pending_credit,
        funding.granted_credit,
        account.settled_credit,
        account.spent_credit,
        account.refunded_credit,
    )
