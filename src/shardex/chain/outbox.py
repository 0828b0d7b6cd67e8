"""Groups steps into one message per connection, edge and priority."""

import asyncio

from shardex.chain.messages import MAX_MESSAGE_STEP_COUNT, Step, Steps
from shardex.transport.connection import Connection
from shardex.transport.messages import Priority

_MAX_MESSAGE_SIZE_BYTES = 1 << 20


class StepOutbox:
    def __init__(self) -> None:
        self._steps: dict[tuple[Connection, int, bool], list[Step]] = {}
        self._loop = asyncio.get_running_loop()

    def add_step(self, connection: Connection, edge_index: int, step: Step, is_prefill: bool) -> None:
        """Send `step` at the next `flush`, or else in the next event loop iteration."""
        if not self._steps:
            self._loop.call_soon(self.flush)
        self._steps.setdefault((connection, edge_index, is_prefill), []).append(step)

    def flush(self) -> None:
        groups, self._steps = self._steps, {}
        for (connection, edge_index, is_prefill), steps in groups.items():
            max_size_bytes = max([len(step.payload) for step in steps])
            count = min(MAX_MESSAGE_STEP_COUNT, _MAX_MESSAGE_SIZE_BYTES // (max_size_bytes + 1) + 1)
            for start in range(0, len(steps), count):
                message = Steps(edge_index, steps[start : start + count])
                connection.send(message, Priority.PREFILL if is_prefill else Priority.DECODE)
        for connection, _, _ in groups:
            connection.flush()
