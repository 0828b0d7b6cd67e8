"""Saves the outer edges of a drawn attempt whose own scheduler is lost, as that scheduler would have."""

import asyncio
import functools
from pathlib import Path

from shardex.audit.policy import MIN_RETRY_DELAY_S, OUTER_EDGE_ROUND_COUNT, OUTER_EDGE_TIMEOUT_S
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.auditing.byte_budget import EvidenceBudgets
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.relay import BetweenSchedulersError, Relay
from shardex.gateway.scheduler.auditing.saved_edges import SavedEdges
from shardex.gateway.scheduler.committed import CommittedAttempt, Model
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.ledger.receipt import Receipt
from shardex.registry.registry import Registry
from shardex.registry.suspensions import start_witness_period
from shardex.tasks import retry_until_available


class LostEdges:
    def __init__(
        self, registry: Registry, directory: Directory, relay: Relay, saved_edges: SavedEdges, budgets: EvidenceBudgets
    ) -> None:
        self._registry = registry
        self._directory = directory
        self._relay = relay
        self._saved_edges = saved_edges
        self._budget = budgets.suspension_checks

    async def save_first_edge(self, attempt: CommittedAttempt) -> None:
        await self._saved_edges.save_attempt(attempt, None)

    async def save_last_edge(self, model: Model, receipts: list[Receipt], deadline_s: float) -> bool:
        """Return whether the last member supplied it. If that is the member's fault, it is witnessed."""
        route, last = RouteEvidence(self._directory, self._relay, model, receipts), receipts[-1]
        waited_s, denial_count = 0.0, 0
        while waited_s < OUTER_EDGE_TIMEOUT_S and denial_count < OUTER_EDGE_ROUND_COUNT:
            if get_monotonic_s() >= deadline_s:
                return False
            try:
                if await self._fetch_edge(route, last, self._saved_edges.spool.directory):
                    return True
            except BetweenSchedulersError:
                pass  # No timeout advances.
            else:
                waited_s += MIN_RETRY_DELAY_S
                denial_count += not route.unresponsive_indices
            await asyncio.sleep(MIN_RETRY_DELAY_S)
        await retry_until_available(functools.partial(start_witness_period, self._registry, last.member_id))
        return False

    async def _fetch_edge(self, route: RouteEvidence, last: Receipt, temporary_directory: Path) -> bool:
        edge_index = last.block_index + 1
        async with self._budget.reserve_bytes(last.manifest_id, route.get_edge_size_bytes(edge_index)):
            if edge := await route.load_edge(edge_index, last.block_index, temporary_directory):
                await self._saved_edges.append_edge(last.ticket_id, edge_index, edge)
            return edge is not None
