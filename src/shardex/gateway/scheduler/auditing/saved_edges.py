"""A gateway's copies of the edges of drawn jobs, on disk so that they outlive its process.

An outer edge or a screen's edge has at most one other copy, whose holder is the member under check.
"""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

from shardex.chain.spool import Spool, list_parts
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.edges import Edge

logger = logging.getLogger(__name__)


class SavedEdges:
    def __init__(self, data_directory: Path, quota_bytes: int) -> None:
        self.spool = Spool(data_directory / "drawn-edges", quota_bytes)

    async def save_attempt(self, attempt: CommittedAttempt, previous_task: asyncio.Task[None] | None) -> None:
        """Add the rows that were committed since `previous_task`, which saved an earlier state of the attempt."""
        if previous_task and not previous_task.done():
            await asyncio.wait([previous_task])
        ticket_id = attempt.ticket.ticket_id
        for edge_index in range(len(attempt.edge_digests)):
            if edge := await attempt.read_edge(edge_index, self.spool.get_edge_size_bytes(ticket_id, edge_index)):
                await self.append_edge(ticket_id, edge_index, edge)

    async def append_edge(self, ticket_id: bytes, edge_index: int, edge: Edge) -> None:
        try:
            for size_bytes, offset_bytes in list_parts(len(edge)):
                if offset_bytes:
                    await asyncio.sleep(0)
                self.spool.extend_edge(ticket_id, edge_index, edge[offset_bytes : offset_bytes + size_bytes])
        except UnavailableError as error:  # The check still has the copy in this process.
            logger.warning("edge_index=%d of ticket_id=%s is not saved: %s", edge_index, ticket_id.hex(), error)

    def expire_tickets(self, max_age_s: float, retained_ids: Iterable[bytes]) -> None:
        self.spool.retained_ids = frozenset(retained_ids)
        for ticket_id in self.spool.list_expired_ids(max_age_s):
            self.spool.release_ticket(ticket_id)
        self.spool.close_segment()
