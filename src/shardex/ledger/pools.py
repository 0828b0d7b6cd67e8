"""Pools: credit of one account on which every gateway may draw without I/O. This module has no I/O either.

An account's requests are spread over all gateways. With hundreds of them, most requests would meet one that has no
allowance of that account yet, and wait for the store. So the first such gateway also withdraws a pool. The rules:

- The settler publishes a `PoolTable`, with each open pool's limit and the last batch that it has applied of each log.
- A writer's draws on a pool after that batch total at most the limit. It logs a draw with the record that spends it.
- A pool stays open only if it holds the limit for every running writer. A limit never changes while its pool is open.
- A writer that finds a pool closed logs its remaining draws, and then names the table's generation in its head.
- A closed pool returns to its account once every running writer has done so.

No pool is overdrawn, however old a writer's table is: its draws after the latest table's batch are a part of those
after its own table's. A new incarnation uses only a table that has applied its claim, and so has counted it.

For example, a pool of 4,000 for 20 writers has a limit of 100. It closes once they have spent more than 2,000, and the
next request that finds no credit withdraws a new one.
"""

import collections
import math
from collections.abc import Container, Mapping

from msgspec import Struct

from shardex.ledger.accounts import Account

LIMITS_PER_WRITER = 2  # In a new pool.
MAX_POOL_COUNT = 8192  # Open ones. Every gateway reads their limits.


class PoolTable(Struct, frozen=True, array_like=True):
    generation: int = 0
    sequences: dict[str, int] = {}  # By the ID of each running writer.
    limits: dict[str, int] = {}  # By account ID, as is the next field.
    closed_generations: dict[str, int] = {}  # Of the first table without the pool, until it has returned.

    def has_same_pools(self, other: "PoolTable") -> bool:
        """Return whether only the sequences of the same writers differ."""
        is_same = self.limits == other.limits and self.closed_generations == other.closed_generations
        return is_same and self.sequences.keys() == other.sequences.keys()


def update_pools(
    table: PoolTable,
    accounts: Mapping[str, Account],
    sequences: dict[str, int],
    acknowledged_generation: int,
    recalled_account_ids: Container[str],
) -> PoolTable:
    """Open, close and return the pools of `accounts`, and return the table that follows `table`.

    `accounts` must include every batch up to `sequences`, whose writers have all named `acknowledged_generation`.
    """
    next_table = PoolTable(table.generation + 1, sequences)
    free_count = MAX_POOL_COUNT - len(table.limits)
    for account_id, account in accounts.items():
        if account_id in table.closed_generations:
            if table.closed_generations[account_id] <= acknowledged_generation:
                account.return_pool()
            else:
                next_table.closed_generations[account_id] = table.closed_generations[account_id]
        elif account_id in table.limits:
            if account_id in recalled_account_ids or account.pool_credit < account.pool_limit * len(sequences):
                next_table.closed_generations[account_id] = next_table.generation
            else:
                next_table.limits[account_id] = account.pool_limit
        elif account.pool_credit:
            limit = account.pool_credit // (LIMITS_PER_WRITER * len(sequences)) if sequences else 0
            if limit and free_count and account_id not in recalled_account_ids:
                limit = 1 << (limit.bit_length() - 1)  # Equal limits compress well.
                next_table.limits[account_id] = account.pool_limit = limit
                free_count -= 1
            else:
                account.return_pool()
    return next_table


class PoolDraws:
    """The draws of one incarnation of a writer."""

    def __init__(self) -> None:
        self.generation = 0  # Of the latest table.
        self.claim_sequence = math.inf  # Of the incarnation's first batch, once that is durable.
        self.unlogged_credits: collections.Counter[str] = collections.Counter()  # By account ID, as are the next two.
        self._unsettled_credits: collections.Counter[str] = collections.Counter()  # These include the unlogged ones.
        self._limits: Mapping[str, int] = {}
        self._logged_draws: collections.deque[tuple[int, Mapping[str, int]]] = collections.deque()  # With sequences.

    def apply_table(self, table: PoolTable, writer_id: str) -> None:
        applied_sequence = table.sequences.get(writer_id, 0)
        self.generation = table.generation
        self._limits = table.limits if applied_sequence >= self.claim_sequence else {}
        while self._logged_draws and self._logged_draws[0][0] <= applied_sequence:
            for account_id, credit in self._logged_draws.popleft()[1].items():
                _subtract_credit(self._unsettled_credits, account_id, credit)

    def draw_credit(self, account_id: str, credit: int) -> bool:
        """Return whether the pool's limit allows it. `credit` must be positive."""
        if self._unsettled_credits[account_id] + credit > self._limits.get(account_id, 0):
            return False
        self._unsettled_credits[account_id] += credit
        self.unlogged_credits[account_id] += credit
        return True

    def undo_draws(self, account_id: str, free_credit: int) -> int:
        """Put back up to `free_credit` of the unlogged draws, and return how much that is."""
        if credit := min(free_credit, self.unlogged_credits[account_id]):
            _subtract_credit(self.unlogged_credits, account_id, credit)
            _subtract_credit(self._unsettled_credits, account_id, credit)
        return credit

    def take_due_credit(self, account_id: str, reserved_credit: int) -> int:
        """Return what the next batch must log. While the pool is open, that excludes `reserved_credit`."""
        credit = max(self.unlogged_credits[account_id] - reserved_credit * (account_id in self._limits), 0)
        if credit:
            _subtract_credit(self.unlogged_credits, account_id, credit)
        return credit

    def add_logged_draws(self, sequence: int, draws: Mapping[str, int]) -> None:
        if draws:
            self._logged_draws.append((sequence, draws))


def _subtract_credit(credits: collections.Counter[str], account_id: str, credit: int) -> None:
    credits[account_id] -= credit
    assert credits[account_id] >= 0
    if not credits[account_id]:
        del credits[account_id]
