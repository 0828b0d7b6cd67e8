"""Tells members which tensors they may discard, in batches, because each message wakes a process."""

from shardex.chain.messages import ReleaseJobs
from shardex.clock import get_monotonic_s
from shardex.gateway.routing.directory import MemberState
from shardex.gateway.running.attempt import Attempt

MAX_RELEASE_DELAY_S = 10.0
MAX_UNRELEASED_SIZE_BYTES = 2 << 20  # Per member.


class _Batch:
    def __init__(self) -> None:
        self.ticket_ids: list[bytes] = []
        self.size_bytes = 0
        self.due_at_s = get_monotonic_s() + MAX_RELEASE_DELAY_S


class Releases:
    def __init__(self) -> None:
        self._batches: dict[MemberState, _Batch] = {}

    def release_attempt(self, attempt: Attempt) -> None:
        sizes_bytes = attempt.model.layout.position_sizes_bytes
        for member, position_size_bytes in zip(attempt.members, sizes_bytes, strict=True):
            batch = self._batches.get(member) or self._batches.setdefault(member, _Batch())
            batch.ticket_ids.append(attempt.ticket.ticket_id)
            batch.size_bytes += attempt.issued_count * position_size_bytes
            # A failed attempt may still be computing.
            if batch.size_bytes > MAX_UNRELEASED_SIZE_BYTES or not attempt.completed_count:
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
        member.send(ReleaseJobs(self._batches.pop(member).ticket_ids))
