"""An attempt whose tokens are selected from the committed states; see `gateway/selector.py`."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from shardex.chain.frames import FrameOutbox
from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.attempt import Attempt, TokenHandler
from shardex.model.job import TOKEN_SIZE_BYTES
from shardex.tasks import start_task

# Takes a committed output row of the last block, and the time that the members took for it.
SelectToken = Callable[[Attempt, bytes, float], Awaitable[int]]


class SelectingAttempt(Attempt):
    def __init__(
        self,
        model: Model,
        ticket: Ticket,
        members: list[MemberState],
        outbox: FrameOutbox,
        handle_token: TokenHandler,
        select_token: SelectToken,
    ) -> None:
        super().__init__(model, ticket, members, outbox, handle_token)
        self._select_token = select_token
        self._selection: asyncio.Task[None] | None = None

    def end(self, error: ShardexError | None) -> None:
        super().end(error)
        if self._selection:
            self._selection.cancel()

    def _release_token(self, token_id: int, row: bytes) -> None:
        # The wait is not the members', so the watchdog and the measured latency must not see it.
        latency_s, self.issued_at_s = get_monotonic_s() - self.issued_at_s, math.inf
        self._selection = start_task(self._release_selected_token(row, latency_s))

    async def _release_selected_token(self, row: bytes, latency_s: float) -> None:
        try:
            token_id = await self._select_token(self, row, latency_s)
            if not self.ended.done():
                super()._release_token(token_id, token_id.to_bytes(TOKEN_SIZE_BYTES, "little"))
        except ShardexError as error:
            self.end(error)
