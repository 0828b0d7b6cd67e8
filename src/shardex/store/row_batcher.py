"""Combines concurrent calls on single rows of a table into one read and one transaction."""

import asyncio
import collections
from collections.abc import Callable
from typing import Generic, NamedTuple

from shardex.errors import OverloadedError, UnavailableError
from shardex.store.table import MAX_UPDATE_ATTEMPT_COUNT, RowT, Table, Transaction
from shardex.tasks import start_task

BATCH_ROW_COUNT = 128
MAX_PENDING_COUNT = 4096


class _Update(NamedTuple, Generic[RowT]):
    key: str
    function: Callable[[RowT | None], RowT | None]
    result: asyncio.Future[RowT | None]


class RowBatcher(Generic[RowT]):
    """It has one store call in progress at most, so a burst of callers cannot starve the store's other users."""

    def __init__(self, table: Table[RowT]) -> None:
        self._table = table
        self._pending: collections.deque[_Update[RowT]] = collections.deque()
        self._task: asyncio.Task[None] | None = None

    async def get(self, key: str) -> RowT | None:
        """Like `Table.get`."""
        return await self.update(key, lambda _: None)

    async def update(self, key: str, function: Callable[[RowT | None], RowT | None]) -> RowT | None:
        """Like `Table.update`. An exception of `function` fails only this call."""
        if len(self._pending) >= MAX_PENDING_COUNT:
            raise OverloadedError(f"table={self._table.name} has {MAX_PENDING_COUNT} pending updates")
        self._pending.append(update := _Update(key, function, asyncio.get_running_loop().create_future()))
        if self._task is None or self._task.done():
            self._task = start_task(self._run_batches())
        return await update.result

    async def _run_batches(self) -> None:
        while self._pending:
            batch = [self._pending.popleft() for _ in range(min(len(self._pending), BATCH_ROW_COUNT))]
            try:
                outcomes = await self._commit_batch(batch)
            except Exception as error:  # The callers receive it.
                outcomes = [error] * len(batch)
            for update, outcome in zip(batch, outcomes, strict=True):
                if update.result.cancelled():
                    continue
                if isinstance(outcome, Exception):
                    update.result.set_exception(outcome)
                else:
                    update.result.set_result(outcome)

    async def _commit_batch(self, batch: list[_Update[RowT]]) -> list[RowT | Exception | None]:
        table = self._table
        for _ in range(MAX_UPDATE_ATTEMPT_COUNT):
            stored = await table.get_many(sorted({update.key for update in batch}))
            rows = {key: row for key, (row, _) in stored.items()}
            transaction, outcomes = Transaction(table.store), list[RowT | Exception | None]()
            for key, function, _result in batch:
                try:
                    row = function(rows.get(key))
                except Exception as error:
                    outcomes.append(error)
                    continue
                if row is not None:
                    rows[key] = row
                    table.add_condition(transaction, key, stored[key][1] if key in stored else 0)
                    table.add_put(transaction, key, row)
                outcomes.append(rows.get(key))
            if not transaction.puts or await transaction.commit() is not None:
                return outcomes
        raise UnavailableError(f"table={table.name}: {MAX_UPDATE_ATTEMPT_COUNT} conflicting batches of updates")
