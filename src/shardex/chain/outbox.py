"""Groups steps into one message per connection, edge and priority."""

import asyncio

from msgspec import Struct

from shardex.chain.messages import MAX_MESSAGE_STEP_COUNT, Step, Steps
from shardex.transport.connection import Connection
from shardex.transport.messages import Priority

_MAX_MESSAGE_SIZE_BYTES = 1 << 20
_PRIORITIES = Priority.DECODE, Priority.PREFILL  # By `is_prefill`.


class _Batch(Struct, gc=False):
    steps: list[Step]
    size_bytes: int  # Of their payloads.


class StepOutbox:
    def __init__(self) -> None:
        self._batches: dict[tuple[Connection, int, bool], _Batch] = {}
        self._is_flush_due = False
        self._loop = asyncio.get_running_loop()

    def begin_batch(self) -> None:
        """Declare that the caller will `flush` before it returns to the event loop, which saves an iteration."""
        self._is_flush_due = True

    def add_step(self, connection: Connection, edge_index: int, step: Step, is_prefill: bool) -> None:
        """Send `step` at the next `flush`, or else in the next event loop iteration."""
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_soon(self.flush)
        key = connection, edge_index, is_prefill
        batch = self._batches.get(key)
        if batch and batch.size_bytes < _MAX_MESSAGE_SIZE_BYTES and len(batch.steps) < MAX_MESSAGE_STEP_COUNT:
            batch.steps.append(step)
            batch.size_bytes += len(step.payload)
            return
        if batch:
            connection.send(Steps(edge_index, batch.steps), _PRIORITIES[is_prefill])
        self._batches[key] = _Batch([step], len(step.payload))

    def flush(self) -> None:
        batches, self._batches, self._is_flush_due = self._batches, {}, False
        for (connection, edge_index, is_prefill), batch in batches.items():
            connection.queue_message(Steps(edge_index, batch.steps), _PRIORITIES[is_prefill])
        for connection, _, _ in batches:
            connection.flush()
