"""Ledger queries. Each sees every commit and conviction that was acknowledged before it began."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_members, decode_state
from shardex.accounting.funding import decode_fundings
from shardex.accounting.history import History
from shardex.accounting.log import HEADS_SELECTOR, decode_heads, get_last_sequences, iterate_logs, retry_on_truncation
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger import views
from shardex.ledger.accounts import Account, Funding, Member, add_debts, compute_treasury_funding
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.conservation import check_conservation
from shardex.ledger.records import TREASURY_ACCOUNT_ID, JobRecord, RequestRecord
from shardex.ledger.request_id import parse_request_id
from shardex.ledger.segment import RequestQuery
from shardex.ledger.state import LedgerState
from shardex.registry.registry import create_dispute_table
from shardex.store.interface import Selector, Store
from shardex.store.table import Table
from shardex.tasks import ConcurrencyLimiter

MAX_UNSETTLED_BATCH_COUNT = 20_000
IDLE_TIME_RATIO = 3.0  # Loading the state takes at most a quarter of the process's time.
BATCHES_PER_YIELD = 16
# Lookups search segments on the coordinators, where too many would starve settlement.
CONCURRENT_LOOKUP_COUNT = 4
MAX_WAITING_LOOKUP_COUNT = 1024


class _LoadedLedger(NamedTuple):
    state: LedgerState
    fundings: dict[str, Funding]
    oldest_check_opened_at_s: float | None
    revision: int
    load_index: int


class LedgerReader:
    def __init__(self, store: Store, convictions: Table[Any], suspensions: Table[Any], history: History) -> None:
        self._store = store
        self._convictions = convictions
        self._suspensions = suspensions
        self._disputes = create_dispute_table(store)
        self._history = history
        self._load_lock = asyncio.Lock()
        self._load_count = 0
        self._lookup_limiter = ConcurrencyLimiter(CONCURRENT_LOOKUP_COUNT, MAX_WAITING_LOOKUP_COUNT, "request lookups")
        self._next_load_at_s = 0.0
        self._state: _LoadedLedger | None = None

    async def get_request(self, request_id: str) -> views.RequestView:
        """Describe the newest record. Raise NotFoundError if the request has none yet, or has expired."""
        async with self._lookup_limiter.hold_slot():
            return await self._look_up_request(request_id)

    async def _look_up_request(self, request_id: str) -> views.RequestView:
        logged = await self._history.find_request(request_id)
        record = logged.record
        await self._refresh_member_states()
        member_ids = {job.signed_receipt.receipt.member_id for job in record.jobs}
        convicted_ids = member_ids & self._convictions.rows.keys()
        keys = {layout.get_partition_key(layout.MEMBERS_PREFIX, member_id) for member_id in member_ids}
        keys |= {layout.get_unverifiable_key(get_job_check_id(job)) for job in record.jobs if job.disposition}
        subsidized_prefix = layout.get_subsidized_prefix(record.request_id)
        snapshot = await self._store.read(*map(Selector, keys), Selector(subsidized_prefix, is_prefix=True))
        subsidized_groups = layout.decode_entries(snapshot, subsidized_prefix, list[str]).values()
        is_subsidized = any(record.request_id in group for group in subsidized_groups)
        is_reversed = record.is_reversal and not is_subsidized  # A reversal after the subsidy has no effect.
        revision = (record.is_reversal and record.prior_revision) or logged.revision
        members = decode_members(snapshot, member_ids)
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
        fee = 0 if is_subsidized else record.fee
        return views.RequestView(
            record.request_id, record.account_id, jobs, is_tainted, fee, is_subsidized, record.is_interim
        )

    async def list_tainted_requests(
        self, member_id: str, limit: int = 1000, on_lost_segment: Callable[[str], None] = lambda _: None
    ) -> list[views.TaintedRequest]:
        """Return the latest retained requests that a member taints, newest first."""
        await self._refresh_member_states()
        requests: dict[str, views.TaintedRequest] = {}
        if any(member_id in table.rows for table in (self._convictions, self._suspensions, self._disputes)):
            async for logged in self._history.iterate_requests(RequestQuery(member_id=member_id), on_lost_segment):
                record = logged.record
                if not record.is_screen and self._is_suspect(member_id, record):
                    request = views.TaintedRequest(record.request_id, record.account_id, record.ended_at_s)
                    requests.setdefault(record.request_id, request)
                if len(requests) >= limit:
                    break
        return list(requests.values())

    async def list_members(self) -> dict[str, views.MemberView]:
        """Return the members that have a job or a conviction, by ID."""
        state = (await self._get_state()).state
        no_account = Account()
        return {
            member_id: _create_member_view(member, state.accounts.get(member_id, no_account))
            for member_id, member in state.members.items()
        }

    async def get_audit_totals(self) -> views.AuditView:
        ledger = await self._get_state()
        counts, opened_at_s = ledger.state.check_counts, ledger.oldest_check_opened_at_s
        return views.AuditView(
            sum(member.job_count for member in ledger.state.members.values()),
            counts.replica_check_count,
            counts.escalation_count,
            counts.screen_count,
            0.0 if opened_at_s is None else max(time.time() - opened_at_s, 0.0),
        )

    async def get_balance(self, account_id: str) -> views.BalanceView:
        return _create_balance_view(await self._get_state(), account_id)

    async def list_balances(self) -> list[views.BalanceView]:
        ledger = await self._get_state()
        account_ids = {TREASURY_ACCOUNT_ID, *ledger.fundings, *ledger.state.accounts, *ledger.state.members}
        return [_create_balance_view(ledger, account_id) for account_id in sorted(account_ids)]

    async def check_conservation(self) -> views.ConservationReport:
        """Check one snapshot of the ledger, which need not be idle."""
        partitions_selector = Selector(layout.WITHDRAWALS_PREFIX, is_prefix=True)
        async with self._load_lock:
            ledger = await retry_on_truncation(lambda: self._load_state(partitions_selector))
        return check_conservation(ledger.state, ledger.fundings, ledger.revision)

    def _is_suspect(self, member_id: str, record: RequestRecord) -> bool:
        """A dispute does not taint the requests that began after it, because their edges were witnessed."""
        if member_id in self._convictions.rows or member_id in self._suspensions.rows:
            return True
        dispute = self._disputes.rows.get(member_id)
        return bool(dispute and parse_request_id(record.request_id).created_at_ms <= 1000 * dispute.readmitted_at_s)

    async def _refresh_member_states(self) -> None:
        await self._suspensions.refresh()  # First, so that a suspension that becomes a conviction is seen as either.
        await self._disputes.refresh()
        await self._convictions.refresh()

    async def _get_state(self) -> _LoadedLedger:
        """Return a state whose load began after this call. Concurrent callers share it, and must not change it."""
        earlier_load_count = self._load_count
        async with self._load_lock:
            if self._state is None or self._state.load_index <= earlier_load_count:
                self._state = await retry_on_truncation(self._load_state)
            return self._state

    async def _load_state(self, *extra_selectors: Selector) -> _LoadedLedger:
        """Load the checkpoint, and apply the batches that the settler has not reached."""
        await asyncio.sleep(self._next_load_at_s - get_monotonic_s())
        self._load_count += 1
        await self._convictions.refresh()
        convicted_ids = list(self._convictions.rows)
        granted_selector = Selector(layout.GRANTED_PREFIX, is_prefix=True)
        snapshot = await self._store.read(HEADS_SELECTOR, granted_selector, *CHECKPOINT_SELECTORS, *extra_selectors)
        started_at_s = time.thread_time()
        state, last_sequences = decode_state(snapshot), get_last_sequences(snapshot)
        fundings = decode_fundings(snapshot)
        busy_s = time.thread_time() - started_at_s
        batch_count = sum(last_sequences.values()) - sum(state.sequences.values())
        if batch_count > MAX_UNSETTLED_BATCH_COUNT:
            raise UnavailableError(f"settlement is {batch_count} batches behind; is a coordinator running?")
        async for stored in iterate_logs(self._store, dict(state.sequences), last_sequences):
            started_at_s = time.thread_time()
            state.apply_batch(stored.decode_batch(), stored.writer_id, stored.sequence, stored.revision)
            busy_s += time.thread_time() - started_at_s
            if stored.sequence % BATCHES_PER_YIELD == 0:
                await asyncio.sleep(0)
        state.convict_members(convicted_ids)
        add_debts(state.accounts, fundings)
        self._next_load_at_s = get_monotonic_s() + IDLE_TIME_RATIO * busy_s
        times_s = [head.oldest_check_opened_at_s for head in decode_heads(snapshot).values()]
        oldest_at_s = min((time_s for time_s in times_s if time_s is not None), default=None)
        return _LoadedLedger(state, fundings, oldest_at_s, snapshot.revision, self._load_count)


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
