"""Tells members which tensors they may discard, in batches, because each message wakes a process."""

import collections
from collections.abc import Iterable

from shardex.chain.messages import ReleaseJobs
from shardex.clock import get_monotonic_s
from shardex.gateway.auditing.evidence import RouteEvidence
from shardex.gateway.routing.directory import MemberState

MAX_RELEASE_DELAY_S = 10.0
MAX_UNRELEASED_SIZE_BYTES = 2 << 20  # Per member.


class _Batch:
    def __init__(self) -> None:
        self.ticket_ids: list[bytes] = []
        self.size_bytes = 0
        self.due_at_s = get_monotonic_s() + MAX_RELEASE_DELAY_S


class Releases:
    def __init__(self) -> None:
        self._batches: dict[MemberState, _Batch] = collections.defaultdict(_Batch)

    def release_route(self, route: RouteEvidence) -> None:
        for index, member in route.members.items():
            batch = self._batches[member]
            batch.ticket_ids.append(route.receipts[index].ticket_id)
            batch.size_bytes += route.get_edge_size_bytes(index) + route.get_edge_size_bytes(index + 1)
            if batch.size_bytes > MAX_UNRELEASED_SIZE_BYTES:
                self._send_batch(member)

    def release_immediately(self, ticket_id: bytes, members: Iterable[MemberState]) -> None:
        for member in members:
            self._batches[member].ticket_ids.append(ticket_id)
            self._send_batch(member)

    async def send_due(self) -> None:
        """Send the batches that are old, and those of members that report no block because they are draining."""
        now_s = get_monotonic_s()
        for member, batch in list(self._batches.items()):
            if now_s >= batch.due_at_s or not member.loaded_blocks:
                self._send_batch(member)

    def send_all(self) -> None:
        for member in list(self._batches):
            self._send_batch(member)

    def _send_batch(self, member: MemberState) -> None:
        if member.connection or member.is_convicted:  # Otherwise the batch waits for a reconnection.
            member.send(ReleaseJobs(self._batches.pop(member).ticket_ids))
