"""Tells members which tensors they may discard, in batches, because each message wakes a process."""

import collections
import math
from collections.abc import Iterable
from typing import NamedTuple

from shardex.accounting.overview import OverviewReader
from shardex.chain.messages import ExpireJobs, ReleaseJobs
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.relay import Relay
from shardex.gateway.scheduler.auditing.saved_edges import SavedEdges
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.registry import Registry
from shardex.registry.suspensions import list_suspending_ticket_ids, refresh_suspensions
from shardex.transport.connection import Connection

MAX_RELEASE_DELAY_S = 10.0
MAX_UNRELEASED_SIZE_BYTES = 2 << 20  # Per member.
# A lost machine's connection stays open for DEAD_PEER_TIMEOUT_S. A member that restarts also indexes the released
# tickets of its remaining shared segments again.
RESEND_WINDOW_S = 60.0
EXPIRY_INTERVAL_S = 60.0
EXPIRY_MARGIN_S = 900.0  # Far above the time from a job's end to its record or to its adoption.
_STARTUP_DURATION_S = 30.0  # The logs of stopped gateways are adopted meanwhile.


class _ReleaseBatch:
    def __init__(self) -> None:
        self.ticket_ids: list[bytes] = []
        self.size_bytes = 0
        self.due_at_s = get_monotonic_s() + MAX_RELEASE_DELAY_S


class _SentBatch(NamedTuple):
    connection: Connection
    sent_at_s: float
    ticket_ids: list[bytes]


class Releases:
    def __init__(self, directory: Directory, relay: Relay, registry: Registry, saved_edges: SavedEdges) -> None:
        self._relay = relay
        self._saved_edges = saved_edges
        self._directory = directory
        self._registry = registry
        self._overview = OverviewReader(registry.store)
        self._started_at_s = get_monotonic_s()
        self._expiry_due_s = get_monotonic_s() + EXPIRY_INTERVAL_S
        self._retained_ids: list[bytes] = []
        self._batches: dict[MemberState, _ReleaseBatch] = collections.defaultdict(_ReleaseBatch)
        self._sent_batches = collections.defaultdict[MemberState, list[_SentBatch]](list)

    def release_route(self, route: RouteEvidence) -> None:
        self._saved_edges.spool.release_ticket(route.receipts[0].ticket_id)
        for index, member in route.members.items():
            batch = self._batches[member]
            batch.ticket_ids.append(route.receipts[index].ticket_id)
            batch.size_bytes += route.get_edge_size_bytes(index) + route.get_edge_size_bytes(index + 1)
            if batch.size_bytes > MAX_UNRELEASED_SIZE_BYTES:
                self._send_batch(member)

    def release_immediately(self, ticket_id: bytes, members: Iterable[MemberState]) -> None:
        self._saved_edges.spool.release_ticket(ticket_id)
        for member in members:
            self._batches[member].ticket_ids.append(ticket_id)
            self._send_batch(member)

    async def send_due(self) -> None:
        """Send the batches that are old, and those of members that report no block because they are leaving."""
        now_s = get_monotonic_s()
        self._repeat_lost_batches(now_s)
        for member, batch in list(self._batches.items()):
            if now_s >= batch.due_at_s or not member.loaded_blocks:
                self._send_batch(member)

    async def send_expiry_when_due(self) -> None:
        """Release the tickets that were adopted, or whose ReleaseJobs was lost.

        A member's spool also serves the checks of its earlier schedulers, so the age is that of the co-op's oldest one.
        """
        if get_monotonic_s() < self._expiry_due_s and self._retained_ids == list_suspending_ticket_ids(self._registry):
            return
        age_s = (await self._overview.read_ages()).evidence_age_s
        if get_monotonic_s() - age_s < self._started_at_s + _STARTUP_DURATION_S:
            age_s = math.inf  # It may include a time without any gateway, which only a wall clock has measured.
        await refresh_suspensions(self._registry)  # Afterwards, because a check suspends before it is resolved.
        self._retained_ids = list_suspending_ticket_ids(self._registry)
        self._expiry_due_s = get_monotonic_s() + EXPIRY_INTERVAL_S
        message = ExpireJobs(age_s + EXPIRY_MARGIN_S, self._retained_ids)
        self._saved_edges.expire_tickets(message.max_age_s, message.retained_ids)
        for member in self._directory.members.values():
            member.send(message)

    def send_all(self) -> None:
        for member in list(self._batches):
            self._send_batch(member)

    def _send_batch(self, member: MemberState) -> None:
        """The batch of an unreachable member waits for its reconnection."""
        ticket_ids = self._batches[member].ticket_ids
        if self._relay.release_jobs(member, ReleaseJobs(ticket_ids)) or member.is_convicted:
            del self._batches[member]
            if member.connection:
                self._sent_batches[member].append(_SentBatch(member.connection, get_monotonic_s(), ticket_ids))

    def _repeat_lost_batches(self, now_s: float) -> None:
        """Queue the recent batches of each closed connection again, since ReleaseJobs has no acknowledgement."""
        for member, batches in list(self._sent_batches.items()):
            while batches and batches[0].connection is not member.connection:
                # A restarted member does not know yet which tickets it must retain.
                retained_ids = set(list_suspending_ticket_ids(self._registry))
                ticket_ids = batches.pop(0).ticket_ids
                self._batches[member].ticket_ids += [each for each in ticket_ids if each not in retained_ids]
            while batches and batches[0].sent_at_s < now_s - RESEND_WINDOW_S:
                del batches[0]
            if not batches:
                del self._sent_batches[member]
