"""The replica's answer to SelectTokens. A stream waits for each, so they bypass the queue of checks."""

import asyncio
import collections
from typing import NamedTuple

import numpy as np

from shardex.chain.checks import SelectTokens
from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.errors import InvalidInputError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.arrays import VALUE_DTYPE
from shardex.model.execution.head import MAX_BATCH_ROW_COUNT, Head
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.selection import SelectedToken, select_token
from shardex.node.runtime import Node
from shardex.replica.judge_queue import MAX_INLINE_MULTIPLICATION_COUNT, HoldBlock
from shardex.tasks import start_task
from shardex.transport.connection import Connection

_LOGIT_COPY_COUNT = 3
_MULTIPLICATIONS_PER_LOGIT = 512  # Adjusting and sampling one logit takes about as long.


class _Call(NamedTuple):
    request: SelectTokens
    result: asyncio.Future[list[SelectedToken]]


class TokenSelectionService:
    """Calls for one model that wait together share one pass over its output head."""

    def __init__(self, node: Node, hold_block: HoldBlock) -> None:
        self.selected_count = 0
        self._node = node
        self._hold_block = hold_block
        self._queues: dict[str, collections.deque[_Call]] = {}  # By manifest ID, while its task runs.

    async def answer_selections(self, connection: Connection, request: SelectTokens) -> list[SelectedToken]:
        node, row_count = self._node, len(request.selections)
        manifest = node.registry.get_manifest(request.manifest_id) or await node.get_manifest(request.manifest_id)
        size_bytes = row_count * VALUE_SIZE_BYTES * manifest.content.architecture.hidden_size
        if row_count > MAX_BATCH_ROW_COUNT or len(request.states) != size_bytes:
            raise InvalidInputError(f"{len(request.states)} bytes are not {row_count} of {MAX_BATCH_ROW_COUNT} states")
        if request.manifest_id not in self._queues:
            self._queues[request.manifest_id] = collections.deque()
            start_task(self._drain_queue(manifest))
        call = _Call(request, asyncio.get_running_loop().create_future())
        self._queues[request.manifest_id].append(call)
        return await call.result

    async def _drain_queue(self, manifest: VerifiedManifest) -> None:
        queue, content = self._queues[manifest.manifest_id], manifest.content
        working_bytes = (
            _LOGIT_COPY_COUNT * MAX_BATCH_ROW_COUNT * VALUE_SIZE_BYTES * content.architecture.vocabulary_size
        )
        while queue:
            calls = [queue.popleft() for _ in range(min(len(queue), MAX_BATCH_ROW_COUNT))]
            requests = [call.request for call in calls]
            try:
                async with self._hold_block(manifest, len(content.blocks) - 1, working_bytes) as block:
                    results = await _compute_selections(block.get_head(), requests)
            except Exception as error:  # The callers receive it.
                for call in calls:
                    if not call.result.done():
                        call.result.set_exception(error)
                continue
            for call, tokens in zip(calls, results, strict=True):
                self.selected_count += len(tokens)
                if not call.result.done():
                    call.result.set_result(tokens)
        del self._queues[manifest.manifest_id]


async def _compute_selections(head: Head, requests: list[SelectTokens]) -> list[list[SelectedToken]]:
    """A small head runs on the event loop, because a thread would wait for the GIL after each NumPy call."""
    row_count = max(ROWS_PER_MEMORY_READ, sum(len(request.selections) for request in requests))
    row_cost = head.matrix.output_size * (head.matrix.input_size + _MULTIPLICATIONS_PER_LOGIT)
    if row_count * row_cost <= MAX_INLINE_MULTIPLICATION_COUNT:
        return _select_tokens(head, requests)
    return await asyncio.to_thread(_select_tokens, head, requests)


@np.errstate(all="ignore")
def _select_tokens(head: Head, requests: list[SelectTokens]) -> list[list[SelectedToken]]:
    states = np.frombuffer(b"".join(request.states for request in requests), VALUE_DTYPE)
    logits = head.iterate_logits(states.reshape(-1, head.matrix.input_size))
    return [[select_token(next(logits), selection) for selection in request.selections] for request in requests]
