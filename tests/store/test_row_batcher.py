import asyncio
from unittest import mock

from shardex.errors import UnauthorizedError, UnavailableError
from shardex.store.row_batcher import RowBatcher
from shardex.store.table import Table


def bind_row(value):
    def bind(row):
        if row is not None:
            raise UnauthorizedError(f"row={row} is bound")
        return value

    return bind


async def test_concurrent_updates_share_one_transaction(store):
    table = Table(store, "table", int)
    batcher = RowBatcher(table)
    calls = [batcher.update(str(index % 100), bind_row(index)) for index in range(101)]
    *rows, error, read_row = await asyncio.gather(*calls, batcher.get("7"), return_exceptions=True)
    assert (rows, type(error), read_row) == (list(range(100)), UnauthorizedError, 7)
    await table.refresh()
    assert table.rows == {str(index): index for index in range(100)} and len(set(table.revisions.values())) == 1


async def test_two_batchers_bind_each_row_once(store):
    batchers = [RowBatcher(Table(store, "table", int)) for _ in range(2)]
    calls = [each.update(str(key), bind_row(index)) for key in range(300) for index, each in enumerate(batchers)]
    results = await asyncio.gather(*calls, return_exceptions=True)
    for key in range(300):
        (row,) = [each for each in results[2 * key : 2 * key + 2] if not isinstance(each, UnauthorizedError)]
        assert await batchers[0].get(str(key)) == row


async def test_store_failure_reaches_every_caller_and_ends_with_its_batch(sqlite_store):
    batcher = RowBatcher(Table(sqlite_store, "table", int))
    with mock.patch.object(sqlite_store, "read", side_effect=UnavailableError("no quorum")):
        results = await asyncio.gather(batcher.get("a"), batcher.get("b"), return_exceptions=True)
    assert [type(each) for each in results] == [UnavailableError] * 2
    assert await batcher.update("a", bind_row(1)) == 1
