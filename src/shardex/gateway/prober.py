"""Detects dead and paused services. The timeout of a large check cannot, because it allows for hours of work."""

import asyncio
import heapq
import math
from collections.abc import Iterable, Mapping
from typing import Generic, NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.registry.registry import Registry
from shardex.tasks import run_periodically, start_task
from shardex.transport.connection import Connection
from shardex.transport.messages import Request, ResponseT
from shardex.trust.identity import Role

PROBE_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 2.0
MAX_FAILED_PROBE_COUNT = 2  # A failure may be a delay of this process, or a connection that is being opened.
MAX_IDLE_PROBE_COUNT = 4  # Per interval, so that probes do not grow with gateways times replicas.
IDLE_AFTER_S = 10.0


class ServiceProber(Generic[ResponseT]):
    """Sends `request` to each registered service of `role`. `connections` is a pool's, by node ID.

    Services in use, and those that did not answer, are probed at every interval. The idle ones take turns.
    No probe waits for another service's.
    """

    def __init__(
        self, registry: Registry, role: Role, connections: Mapping[str, Connection], request: Request[ResponseT]
    ) -> None:
        self.responses: dict[str, ResponseT] = {}  # To the latest probe, by node ID.
        self.failure_counts: dict[str, int] = {}  # Of consecutive probes; never 0.
        self.unresponsive_ids: set[str] = set()
        self._answered_at_s = -math.inf  # By any service.
        self._registry = registry
        self._role = role
        self._connections = connections
        self._request = request
        self._tasks: dict[str, asyncio.Task[None]] = {}  # The latest probe of each service.
        self._used_at_s: dict[str, float] = {}
        self._probed_at_s: dict[str, float] = {}

    @property
    def have_all_responded(self) -> bool:
        return bool(self.responses) and self.responses.keys() == self._probed_at_s.keys()

    @property
    def has_any_responded(self) -> bool:
        """Whether a service has answered within the time of one probe and its timeout."""
        return get_monotonic_s() - self._answered_at_s < PROBE_INTERVAL_S + PROBE_TIMEOUT_S

    def record_use(self, node_ids: Iterable[str]) -> None:
        self._used_at_s.update(dict.fromkeys(node_ids, get_monotonic_s()))

    async def run(self) -> NoReturn:
        try:
            await run_periodically(self._start_probes, PROBE_INTERVAL_S)
        finally:
            for task in self._tasks.values():
                task.cancel()

    async def _start_probes(self) -> None:
        node_ids = [service.address.node_id for service in self._registry.list_services(self._role)]
        now_s = get_monotonic_s()
        for node_id in self._probed_at_s.keys() - node_ids:
            self._remove_service(node_id)
        self._used_at_s = {key: time_s for key, time_s in self._used_at_s.items() if time_s > now_s - IDLE_AFTER_S}
        self._probed_at_s = {each: self._probed_at_s.get(each, 0.0) for each in node_ids}
        idle_ids = {each for each in node_ids if each in self.responses and each not in self._used_at_s}
        idle_ids.difference_update(heapq.nsmallest(MAX_IDLE_PROBE_COUNT, idle_ids, self._probed_at_s.__getitem__))
        for node_id in node_ids:
            if node_id not in idle_ids and (node_id not in self._tasks or self._tasks[node_id].done()):
                self._probed_at_s[node_id], self._tasks[node_id] = now_s, start_task(self._probe_service(node_id))

    def _remove_service(self, node_id: str) -> None:
        self._tasks.pop(node_id).cancel()
        self.responses.pop(node_id, None)
        self.failure_counts.pop(node_id, None)
        self.unresponsive_ids.discard(node_id)

    async def _probe_service(self, node_id: str) -> None:
        if (response := await self._send_probe(node_id)) is not None:
            self.responses[node_id], self._answered_at_s = response, get_monotonic_s()
            self.failure_counts.pop(node_id, None)
            self.unresponsive_ids.discard(node_id)
            return
        self.responses.pop(node_id, None)
        self.failure_counts[node_id] = self.failure_counts.get(node_id, 0) + 1
        if self.failure_counts[node_id] > MAX_FAILED_PROBE_COUNT:
            self.unresponsive_ids.add(node_id)

    async def _send_probe(self, node_id: str) -> ResponseT | None:
        if node_id not in self._connections:
            return None
        try:
            return await self._connections[node_id].call(self._request, PROBE_TIMEOUT_S)
        except ShardexError:
            return None
