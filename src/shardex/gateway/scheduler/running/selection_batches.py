"""Joins the token selections of one frame into few calls, because a call costs both ends more than its selection."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable

from shardex.gateway.scheduler.committed import Model
from shardex.model.execution.head import MAX_BATCH_ROW_COUNT
from shardex.model.selection import SelectedToken, Selection
from shardex.tasks import start_task
from shardex.transport.sender import MAX_SMALL_SIZE_BYTES

MAX_BATCH_SIZE_BYTES = MAX_SMALL_SIZE_BYTES * 3 // 4  # A larger call would share the link with the checks' edges.
_BIAS_SIZE_BYTES = 14  # In MessagePack, at most.

SelectTokens = Callable[[Model, bytes, list[Selection]], Awaitable[list[SelectedToken]]]


@dataclasses.dataclass(slots=True)
class _SelectionBatch:
    states: list[bytes] = dataclasses.field(default_factory=list)
    selections: list[Selection] = dataclasses.field(default_factory=list)
    results: list[tuple[asyncio.Future[list[SelectedToken]], slice]] = dataclasses.field(default_factory=list)
    size_bytes: int = 0


class SelectionBatches:
    def __init__(self, select_tokens: SelectTokens) -> None:
        self._select_tokens = select_tokens
        self._batches: dict[str, _SelectionBatch] = {}  # By manifest ID. Each is sent in the next event loop iteration.

    async def select_tokens(self, model: Model, states: bytes, selections: list[Selection]) -> list[SelectedToken]:
        size_bytes = len(states) + sum(map(_estimate_size_bytes, selections))
        batch = self._batches.get(model.manifest.manifest_id)
        if (
            batch is None
            or batch.size_bytes + size_bytes > MAX_BATCH_SIZE_BYTES
            or len(batch.selections) + len(selections) > MAX_BATCH_ROW_COUNT
        ):
            batch = self._batches[model.manifest.manifest_id] = _SelectionBatch()
            start_task(self._send_batch(model, batch))
        result: asyncio.Future[list[SelectedToken]] = asyncio.get_running_loop().create_future()
        batch.results.append((result, slice(len(batch.selections), len(batch.selections) + len(selections))))
        batch.states.append(states)
        batch.selections += selections
        batch.size_bytes += size_bytes
        return await result

    async def _send_batch(self, model: Model, batch: _SelectionBatch) -> None:
        if self._batches.get(model.manifest.manifest_id) is batch:
            del self._batches[model.manifest.manifest_id]
        try:
            tokens = await self._select_tokens(model, b"".join(batch.states), batch.selections)
        except Exception as error:  # The callers receive it.
            for result, _ in batch.results:
                if not result.done():
                    result.set_exception(error)
        else:
            for result, rows in batch.results:
                if not result.done():
                    result.set_result(tokens[rows])


def _estimate_size_bytes(selection: Selection) -> int:
    bias_size_bytes = _BIAS_SIZE_BYTES * len(selection.adjustments.biases)
    return len(selection.prompt_ids) + len(selection.output_ids) + len(selection.mask) + bias_size_bytes
