import asyncio

from shardex.errors import UnavailableError
from shardex.gateway.scheduler.running.selection_batches import MAX_BATCH_SIZE_BYTES, SelectionBatches
from shardex.model.execution.head import MAX_BATCH_ROW_COUNT
from shardex.model.job import Sampling
from shardex.model.selection import SelectedToken, Selection


class Replica:
    """A state is one byte, and its token ID is that byte plus the position."""

    def __init__(self, error=None):
        self.row_counts, self._error = [], error

    async def select_tokens(self, _model, states, selections):
        self.row_counts.append(len(selections))
        await asyncio.sleep(0)
        if self._error:
            raise self._error
        return [SelectedToken(state + each.position) for state, each in zip(states, selections, strict=True)]


def start_selections(replica, model, row_counts, mask=b""):
    batches = SelectionBatches(replica.select_tokens)
    return [
        asyncio.create_task(
            batches.select_tokens(
                model, bytes([index] * count), [Selection(1000 * row, Sampling(), mask=mask) for row in range(count)]
            )
        )
        for index, count in enumerate(row_counts)
    ]


async def test_concurrent_selections_share_calls_and_get_their_own_tokens(model):
    row_counts = [1, 2, MAX_BATCH_ROW_COUNT - 3, 1, 1]
    results = await asyncio.gather(*start_selections(replica := Replica(), model, row_counts))
    assert replica.row_counts == [MAX_BATCH_ROW_COUNT, 2]
    for index, (count, tokens) in enumerate(zip(row_counts, results, strict=True)):
        assert [token.token_id for token in tokens] == [index + 1000 * row for row in range(count)]


async def test_large_selections_get_calls_of_their_own(model):
    await asyncio.gather(*start_selections(replica := Replica(), model, [1] * 3, bytes(MAX_BATCH_SIZE_BYTES // 2)))
    assert replica.row_counts == [1] * 3


async def test_cancelled_selection_leaves_the_others_running(model):
    first, second = start_selections(Replica(), model, [1, 1])
    await asyncio.sleep(0)
    first.cancel()
    assert await second == [SelectedToken(1)]


async def test_failed_call_fails_each_selection(model):
    error = UnavailableError("no replica")
    assert await asyncio.gather(*start_selections(Replica(error), model, [1, 1]), return_exceptions=True) == [error] * 2
