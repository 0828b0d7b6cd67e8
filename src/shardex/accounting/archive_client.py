"""Calls to the nodes that hold segments."""

import asyncio
import collections
import logging
import math
import random
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, TypeVar

from shardex.accounting.archive_host import ArchiveHost, WriteSegment
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError
from shardex.registry.machines import Machine, Machines, map_machines, rate_spread
from shardex.registry.records import ServiceRecord
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Request

logger = logging.getLogger(__name__)
ResponseT = TypeVar("ResponseT")

CALL_TIMEOUT_S = 10.0
MIN_COPY_COUNT = 2  # Before batches leave the store.
TARGET_COPY_COUNT = 3  # A second disk may be lost before the first one's segments are copied.


class SegmentLostError(UnavailableError):
    """No host has the segment; only an operator's copy can bring it back."""


class ArchiveClient:
    """Connects on first use. `local_hosts` are the hosts in this process, by node ID."""

    def __init__(
        self,
        endpoint: Endpoint,
        get_services: Callable[[], Mapping[str, ServiceRecord]],
        local_hosts: Mapping[str, ArchiveHost],
    ) -> None:
        self._endpoint = endpoint
        self._get_services = get_services
        self._local_hosts = local_hosts
        self._connections: dict[str, Connection] = {}
        self._connect_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._unreachable_since_s: dict[str, float] = {}
        self._slow_calls: dict[asyncio.Task[Any], str] = {}  # The host of each call that no caller awaits any more.

    def list_host_ids(self) -> list[str]:
        return sorted({*self._local_hosts, *self._get_services()})

    def get_machines(self) -> Machines:
        return dict.fromkeys(self._local_hosts, Machine()) | map_machines(self._get_services().values())

    def is_reachable(self, host_id: str) -> bool:
        """Return False if the last call to the host failed."""
        return host_id not in self._unreachable_since_s

    def get_outage_s(self, host_id: str) -> float:
        if host_id not in self.list_host_ids():
            return math.inf
        now_s = get_monotonic_s()
        return now_s - self._unreachable_since_s.get(host_id, now_s)

    async def call_host(
        self, host_id: str, request: Request[ResponseT], timeout_s: float = CALL_TIMEOUT_S
    ) -> ResponseT:
        response: ResponseT
        try:
            if host_id in self._local_hosts:
                response = await self._local_hosts[host_id].execute_request(request)
            else:
                response = await self._call_remote_host(host_id, request, timeout_s)
        except UnavailableError:
            self._unreachable_since_s.setdefault(host_id, get_monotonic_s())
            raise
        self._unreachable_since_s.pop(host_id, None)
        return response

    async def call_any_host(
        self, holder_ids: Collection[str], request: Request[ResponseT], hedge_delay_s: float | None = None
    ) -> ResponseT:
        """Return the first response of a segment's holders or, since a repair may have moved it, of another host.

        The next host is also asked after `hedge_delay_s`, and later calls prefer it until the slower call has ended.
        Raise SegmentLostError only if every holder that is still registered answers that it lacks the segment.
        """
        host_ids, errors = self.list_host_ids(), []
        host_ids = [each for each in host_ids if each in holder_ids or self.is_reachable(each)]
        random.shuffle(host_ids)
        host_ids.sort(
            key=lambda each: (each not in holder_ids, not self.is_reachable(each), each in self._slow_calls.values())
        )
        calls: dict[asyncio.Task[ResponseT], str] = {}
        try:
            while host_ids or calls:
                if host_ids:
                    host_id = host_ids.pop(0)
                    calls[asyncio.create_task(self.call_host(host_id, request))] = host_id
                for call in (await asyncio.wait(calls, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                    host_id = calls.pop(call)
                    try:
                        return call.result()
                    except NotFoundError:
                        continue
                    except UnavailableError as error:
                        if host_id in holder_ids:
                            errors.append(f"node_id={host_id}: {error}")
        finally:
            self._slow_calls.update(calls)
            for call in calls:
                call.add_done_callback(self._end_slow_call)
        if errors:
            raise UnavailableError(f"no holder of an archive segment answered: {'; '.join(errors)}")
        raise SegmentLostError("every copy of an archive segment is lost")

    async def write_copies(
        self, name: str, content: bytes, host_ids: Sequence[str], copy_count: int, source_ids: Sequence[str] = ()
    ) -> list[str]:
        """Write a segment to `copy_count` random hosts of `host_ids`, if possible, and return those that have it.

        A site, or else a machine, is preferred if it has no copy yet, from this call or on one of `source_ids`.
        """
        candidate_ids, machines = random.sample(host_ids, len(host_ids)), self.get_machines()
        selected_ids: list[str] = []

        def rank_host(host_id: str) -> tuple[bool, tuple[int, int]]:
            return self.is_reachable(host_id), rate_spread([host_id, *source_ids, *selected_ids], machines)

        async def write_copy() -> None:
            while candidate_ids:
                candidate_ids.remove(host_id := max(candidate_ids, key=rank_host))
                selected_ids.append(host_id)
                try:
                    await self.call_host(host_id, WriteSegment(name, content))
                    return
                except UnavailableError as error:
                    logger.warning("node_id=%s did not store segment=%s: %s", host_id, name, error)
                    selected_ids.remove(host_id)

        await asyncio.gather(*(write_copy() for _ in range(copy_count)))
        return selected_ids

    def _end_slow_call(self, call: asyncio.Task[Any]) -> None:
        del self._slow_calls[call]
        if not call.cancelled():
            call.exception()  # Marks it as retrieved.

    async def _call_remote_host(self, host_id: str, request: Request[ResponseT], timeout_s: float) -> ResponseT:
        try:
            async with asyncio.timeout(timeout_s):
                connection = await self._get_connection(host_id)
        except TimeoutError:
            raise UnavailableError(f"node_id={host_id} accepted no connection within {timeout_s} s") from None
        try:
            return await connection.call(request, timeout_s)
        except UnavailableError:
            # The connection may be half open. A shorter timeout may only mean that a segment was ahead of this call.
            if timeout_s >= CALL_TIMEOUT_S or self.get_outage_s(host_id) >= CALL_TIMEOUT_S:
                connection.close()
            raise

    async def _get_connection(self, host_id: str) -> Connection:
        async with self._connect_locks[host_id]:
            connection = self._connections.get(host_id)
            if connection is None or connection.is_closed:
                if (service := self._get_services().get(host_id)) is None:
                    raise UnavailableError(f"node_id={host_id} is not a registered coordinator or replica")
                connection = await self._endpoint.connect(service.address.host, service.address.port, node_id=host_id)
                self._connections[host_id] = connection
            return connection
