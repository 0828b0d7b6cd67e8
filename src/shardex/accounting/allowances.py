"""A gateway's allowances: credit withdrawn from accounts in advance, so that admission needs no I/O.

A reservation takes the first of these that covers it: the allowance, a draw on the account's pool (`ledger.pools`), or
a withdrawal, which costs a read and the next batch.
"""

import asyncio
import collections
import itertools
import random
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.appender import Update
from shardex.accounting.funding import AccountFunds, read_funds
from shardex.clock import get_monotonic_s
from shardex.errors import FencedError, InsufficientCreditError, InvalidInputError, OverloadedError, UnavailableError
from shardex.ledger.pools import LIMITS_PER_WRITER, PoolDraws, PoolTable
from shardex.ledger.records import TREASURY_ACCOUNT_ID, RequestRecord
from shardex.ledger.withdrawals import WITHDRAWAL_PARTITION_COUNT
from shardex.store.interface import Store

# A withdrawal adds the cost of this many requests, but at most this share of what the account has left.
PREFETCH_REQUEST_COUNT = 4096
PREFETCH_DIVISOR = 64
PREFETCH_DIVISOR_PER_WRITER = 4  # With many writers it is larger, so that together they hold about a fifth.
IDLE_TIMEOUT_S = 30.0  # An allowance that is unused for this long returns to its account.
MIN_POOL_WRITER_COUNT = 8  # With fewer, an account soon has an allowance at each writer.
POOL_DIVISOR = 4  # A pool takes at most this share of what its account has left.
IDLE_SWEEP_INTERVAL_S = 2.0
WITHDRAWAL_RETRY_DELAY_S = 0.2
RESERVATION_TIMEOUT_S = 8.0  # Long enough for another gateway's allowance to return, or for it to be fenced.
SLOW_STORE_TIMEOUT_S = 32.0  # Replaces it while a withdrawal only waits for a store that works.
MAX_WAITER_COUNT = 4096  # Per account.
MAX_WITHDRAWAL_COUNT = 200  # Accounts, and partitions, per batch.


@dataclass(slots=True, eq=False)
class Reservation:
    """Credit set aside for one request."""

    account_id: str
    credit: int
    rollback_count: int = 0  # Of the writer's log, before the request's first record.
    expiry_count: int = 0  # Likewise: how often the writer was paused for so long that its seals may have expired.
    after_sequence: int = -1  # The request's latest record, or else its first, is in a later batch of that log.


@dataclass(slots=True)
class WithdrawalPlan:
    credits: dict[str, int] = field(default_factory=dict)  # By account ID, as is the next field.
    pool_credits: dict[str, int] = field(default_factory=dict)
    updates: dict[str, Update] = field(default_factory=dict)  # They withdraw both.


class _Waiter(NamedTuple):
    reservation: Reservation
    future: asyncio.Future[None]


@dataclass(slots=True)
class _Allowance:
    free_credit: int = 0
    reserved_credit: int = 0
    refill_threshold: int = 0
    request_credit: int = 0  # The size of the latest reservation.
    used_at_s: float = 0.0
    next_withdrawal_at_s: float = 0.0
    is_starved: bool = False
    waiters: collections.deque[_Waiter] = field(default_factory=collections.deque)


class Allowances:
    """The allowances of one incarnation of a writer. `on_demand` is called when a withdrawal is needed."""

    def __init__(self, store: Store, on_demand: Callable[[], None], is_store_failing: Callable[[], bool]) -> None:
        self.reservations: set[Reservation] = set()
        self.returns: dict[str, int] = {}  # By account ID; for the next batch.
        self.writer_count = 1  # Of the co-op.
        self.pool_draws = PoolDraws()
        self.pool_table_revision = 0
        self._store = store
        self._on_demand = on_demand
        self._is_store_failing = is_store_failing
        self._partition_index = random.randrange(WITHDRAWAL_PARTITION_COUNT)
        self._allowances: dict[str, _Allowance] = collections.defaultdict(_Allowance)
        self._idle_sweep_at_s = 0.0
        self._low_account_ids: dict[str, None] = {}  # An ordered set.

    @property
    def has_waiters(self) -> bool:
        return any(self._allowances[account_id].waiters for account_id in self._list_due_account_ids())

    @property
    def has_changes(self) -> bool:
        return bool(self._low_account_ids or self.returns)

    async def reserve(self, account_id: str, credit: int) -> Reservation:
        if credit < 0:
            raise InvalidInputError(f"credit={credit} is negative")
        reservation = Reservation(account_id, 0 if account_id == TREASURY_ACCOUNT_ID else credit)
        allowance = self._allowances[account_id]
        allowance.request_credit, allowance.used_at_s = credit, get_monotonic_s()
        if not self._cover_reservation(allowance, reservation):
            await self._wait_for_withdrawal(allowance, reservation)
        else:
            self._open_reservation(allowance, reservation)
            if allowance.free_credit < allowance.refill_threshold:
                self._low_account_ids[account_id] = None
        return reservation

    def release(self, reservation: Reservation) -> None:
        if reservation in self.reservations:
            self.reservations.remove(reservation)
            allowance = self._allowances[reservation.account_id]
            allowance.reserved_credit -= reservation.credit
            allowance.free_credit += reservation.credit

    def merge_reservation(self, addition: Reservation, reservation: Reservation) -> None:
        """Move the credit of `addition`. If a fence has taken `reservation`, its renewal reserves the sum."""
        reservation.credit += addition.credit
        if reservation in self.reservations:
            self.reservations.remove(addition)
        else:
            self.release(addition)

    def reopen_reservation(self, reservation: Reservation) -> None:
        """Open a reservation of an earlier incarnation, if the allowance covers it."""
        if reservation.credit <= (allowance := self._allowances[reservation.account_id]).free_credit:
            self._open_reservation(allowance, reservation)

    def reduce_reservation(self, reservation: Reservation, credit: int) -> None:
        """Free up to `credit` of `reservation`, which stays open."""
        credit = min(credit, reservation.credit)
        reservation.credit -= credit
        if reservation in self.reservations:
            allowance = self._allowances[reservation.account_id]
            allowance.reserved_credit -= credit
            allowance.free_credit += credit

    def charge_request(self, request: RequestRecord) -> None:
        """Deduct the cost of `request`, and record in it what the allowance does not cover.

        A provisional record may already name jobs that the treasury pays.
        """
        if request.account_id == TREASURY_ACCOUNT_ID:
            return
        allowance = self._allowances[request.account_id]
        allowance.free_credit += request.loan_credit
        request.subsidized_job_count = request.subsidized_job_count if request.is_provisional else 0
        for job_index, job in enumerate(request.jobs[: len(request.jobs) - request.subsidized_job_count]):
            if (credit := job.added_credit) > allowance.free_credit:
                request.subsidized_job_count = len(request.jobs) - job_index
                break
            allowance.free_credit -= credit
        request.fee = min(request.fee, allowance.free_credit)
        allowance.free_credit -= request.fee

    def refund_request(self, request: RequestRecord) -> None:
        """Undo `charge_request`."""
        if request.account_id != TREASURY_ACCOUNT_ID:
            paid_jobs = request.jobs[: len(request.jobs) - request.subsidized_job_count]
            paid_credit = request.fee + sum(job.added_credit for job in paid_jobs) - request.loan_credit
            self._allowances[request.account_id].free_credit += paid_credit

    def apply_pool_table(self, table: PoolTable, revision: int, writer_id: str) -> None:
        self.pool_draws.apply_table(table, writer_id)
        self.pool_table_revision = revision
        for account_id in [each for each in self._low_account_ids if self._allowances[each].waiters]:
            self._admit_waiters(account_id)

    def take_pool_draws(self) -> dict[str, int]:
        """Return the draws that the next batch must log, by account ID."""
        draws = {}
        for account_id in list(self.pool_draws.unlogged_credits):
            allowance = self._allowances[account_id]
            allowance.free_credit -= self.pool_draws.undo_draws(account_id, allowance.free_credit)
            if credit := self.pool_draws.take_due_credit(account_id, allowance.reserved_credit):
                draws[account_id] = credit
        return draws

    def is_starved(self, account_id: str) -> bool:
        return account_id in self._low_account_ids and self._allowances[account_id].is_starved

    def list_starved_account_ids(self) -> tuple[str, ...]:
        """Return the accounts whose waiters need credit that is in other writers' allowances."""
        account_ids = (each for each in self._low_account_ids if self.is_starved(each))
        return tuple(itertools.islice(account_ids, MAX_WITHDRAWAL_COUNT))

    def select_returns(self, recalled_account_ids: Collection[str]) -> None:
        """Return the unreserved credit of the idle accounts, and of the recalled ones."""
        for account_id in recalled_account_ids:
            if account_id in self._allowances:
                self._return_free_credit(account_id)
        if get_monotonic_s() >= self._idle_sweep_at_s:
            self._idle_sweep_at_s = get_monotonic_s() + IDLE_SWEEP_INTERVAL_S
            idle_since_s = get_monotonic_s() - IDLE_TIMEOUT_S
            for account_id in [key for key, each in self._allowances.items() if each.used_at_s <= idle_since_s]:
                self._return_free_credit(account_id)
                if not self._allowances[account_id].reserved_credit and account_id not in self._low_account_ids:
                    del self._allowances[account_id]

    async def plan_withdrawals(self) -> WithdrawalPlan:
        account_ids, plan = self._list_due_account_ids(), WithdrawalPlan()
        if not account_ids:
            return plan
        # Only a reservation that precedes the read may be refused by it: a grant may be more recent.
        earlier_waiters = {account_id: list(self._allowances[account_id].waiters) for account_id in account_ids}
        for account_id, funds in (await read_funds(self._store, account_ids)).items():
            self._refuse_waiters(account_id, earlier_waiters[account_id], funds.balance)
            if credit := self._size_withdrawal(account_id, funds.partitions.free_credit):
                plan.credits[account_id] = credit
                if pool_credit := self._size_pool(account_id, funds, credit):
                    plan.pool_credits[account_id] = pool_credit
                    plan.updates[layout.POOLED_PREFIX + account_id] = funds.create_pool_update(pool_credit)
                plan.updates |= funds.create_updates(credit + pool_credit, self._partition_index)
            if len(plan.updates) >= MAX_WITHDRAWAL_COUNT:
                break
        return plan

    def add_withdrawals(self, withdrawals: dict[str, int]) -> None:
        """Add durable withdrawals, and admit the requests that waited for them."""
        for account_id, credit in withdrawals.items():
            allowance = self._allowances[account_id]
            allowance.free_credit += credit
            self._admit_waiters(account_id)
            allowance.refill_threshold = allowance.free_credit // 2

    def change_partition(self) -> None:
        """Call after a conflict, so that gateways end up spread over the partitions."""
        self._partition_index = random.randrange(WITHDRAWAL_PARTITION_COUNT)

    def fail_waiters(self, error: FencedError) -> None:
        for allowance in self._allowances.values():
            for waiter in allowance.waiters:
                if not waiter.future.done():
                    waiter.future.set_exception(error)

    def _return_free_credit(self, account_id: str) -> None:
        allowance = self._allowances[account_id]
        allowance.free_credit -= self.pool_draws.undo_draws(account_id, allowance.free_credit)
        if allowance.free_credit:
            self.returns[account_id] = self.returns.get(account_id, 0) + allowance.free_credit
            allowance.free_credit = allowance.refill_threshold = 0

    def _cover_reservation(self, allowance: _Allowance, reservation: Reservation) -> bool:
        """Return whether `allowance` has the credit, after a draw on the pool if that is necessary."""
        missing_credit = reservation.credit - allowance.free_credit
        if missing_credit > 0 and self.pool_draws.draw_credit(reservation.account_id, missing_credit):
            allowance.free_credit, allowance.refill_threshold = reservation.credit, 0
        return reservation.credit <= allowance.free_credit

    def _open_reservation(self, allowance: _Allowance, reservation: Reservation) -> None:
        allowance.free_credit -= reservation.credit
        allowance.reserved_credit += reservation.credit
        self.reservations.add(reservation)

    async def _wait_for_withdrawal(self, allowance: _Allowance, reservation: Reservation) -> None:
        if len(allowance.waiters) >= MAX_WAITER_COUNT:
            raise OverloadedError(f"account_id={reservation.account_id} has {MAX_WAITER_COUNT} waiting requests")
        waiter = _Waiter(reservation, asyncio.get_running_loop().create_future())
        allowance.waiters.append(waiter)
        self._low_account_ids[reservation.account_id] = None
        self._on_demand()
        started_at_s = get_monotonic_s()
        try:
            while not (await asyncio.wait([waiter.future], timeout=RESERVATION_TIMEOUT_S))[0]:
                waited_s = get_monotonic_s() - started_at_s
                if allowance.is_starved or self._is_store_failing() or waited_s >= SLOW_STORE_TIMEOUT_S:
                    raise UnavailableError(
                        f"credit={reservation.credit} of account_id={reservation.account_id} could not be reserved "
                        f"within {waited_s:.0f} s: other requests hold it, or the store is unavailable"
                    )
            waiter.future.result()
        except BaseException:
            if not waiter.future.cancel():
                waiter.future.exception()  # Marks it as retrieved.
            self.release(reservation)  # It may have been admitted in the same iteration of the event loop.
            raise

    def _list_due_account_ids(self) -> list[str]:
        now_s = get_monotonic_s()
        due_ids = (each for each in self._low_account_ids if self._allowances[each].next_withdrawal_at_s <= now_s)
        return list(itertools.islice(due_ids, MAX_WITHDRAWAL_COUNT))

    def _refuse_waiters(self, account_id: str, waiters: list[_Waiter], balance: int) -> None:
        """Refuse the waiters that the account could not pay even if every other allowance returned."""
        unreserved_credit = balance - self._allowances[account_id].reserved_credit
        for reservation, future in waiters:
            if reservation.credit > unreserved_credit and not future.done():
                message = f"account_id={account_id} has {max(unreserved_credit, 0)} unreserved credit"
                future.set_exception(InsufficientCreditError(f"{message}; the request needs {reservation.credit}"))

    def _size_withdrawal(self, account_id: str, withdrawable_credit: int) -> int:
        allowance = self._allowances[account_id]
        self._admit_waiters(account_id)
        needed_credit, allowance.is_starved = 0, False
        for waiter in allowance.waiters:
            # Taking less than a whole request would let two gateways each hold half of the last one.
            if needed_credit + waiter.reservation.credit <= allowance.free_credit + withdrawable_credit:
                needed_credit += waiter.reservation.credit
            else:
                allowance.is_starved = True
        credit = max(needed_credit - allowance.free_credit, 0)
        divisor = max(PREFETCH_DIVISOR, PREFETCH_DIVISOR_PER_WRITER * self.writer_count)
        prefetch_credit = (withdrawable_credit - credit) // divisor
        is_low = allowance.free_credit <= allowance.refill_threshold
        if is_low and prefetch_credit >= allowance.request_credit and not allowance.is_starved:
            credit += min(prefetch_credit, PREFETCH_REQUEST_COUNT * allowance.request_credit)
        if not credit:
            allowance.refill_threshold = 0
            allowance.next_withdrawal_at_s = get_monotonic_s() + WITHDRAWAL_RETRY_DELAY_S
        return credit

    def _size_pool(self, account_id: str, funds: AccountFunds, withdrawn_credit: int) -> int:
        """Return 0 unless the account should get a pool, whose limit would cover its latest request."""
        allowance = self._allowances[account_id]
        if funds.has_pool or allowance.is_starved or self.writer_count < MIN_POOL_WRITER_COUNT:
            return 0
        min_credit = LIMITS_PER_WRITER * self.writer_count * allowance.request_credit
        credit = (funds.partitions.free_credit - withdrawn_credit) // POOL_DIVISOR
        return min(credit, PREFETCH_REQUEST_COUNT * min_credit) if credit >= min_credit else 0

    def _admit_waiters(self, account_id: str) -> None:
        allowance = self._allowances[account_id]
        for _ in range(len(allowance.waiters)):
            waiter = allowance.waiters.popleft()
            if waiter.future.done():
                continue
            if self._cover_reservation(allowance, waiter.reservation):
                self._open_reservation(allowance, waiter.reservation)
                waiter.future.set_result(None)
            else:
                allowance.waiters.append(waiter)
        if not allowance.waiters:
            self._low_account_ids.pop(account_id, None)
