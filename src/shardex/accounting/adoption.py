"""Detecting dead or paused writers, and taking over their open checks."""

import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.appender import LogAppender, Update
from shardex.accounting.log import decode_heads, replay_open_checks
from shardex.ledger.batch import Batch, OpenCheck, get_job_check_id
from shardex.ledger.encoding import encode_value
from shardex.store.interface import MAX_TRANSACTION_SIZE_BYTES, Snapshot, Store

HEARTBEAT_INTERVAL_S = 1.0
ADOPTION_TIMEOUT_S = 4.0
FOREIGN_ADOPTION_TIMEOUT_S = 10.0  # Another cell's gateway cannot reach the members, so it is the last resort.
MAX_OBSERVATION_GAP_S = 2.5
MAX_CHECKS_SIZE_BYTES = MAX_TRANSACTION_SIZE_BYTES // 4  # Of the checks that one batch adopts or carries.


class Suspect(NamedTuple):
    writer_id: str
    head: layout.Head
    head_revision: int


class FailureDetector:
    """Suspects a writer whose head stays unchanged while the observer's own writes succeed. It has no I/O."""

    def __init__(self, writer_id: str, cell: int | str) -> None:
        self._writer_id = writer_id
        self._cell = cell
        self._changed_at_s: dict[tuple[str, int], float] = {}  # When each (writer, head revision) was first seen.
        self._own_write_at_s = float("-inf")

    def record_own_write(self, now_s: float) -> None:
        # After a store outage or a pause of this process, the others need time to show that they are alive.
        if now_s - self._own_write_at_s > MAX_OBSERVATION_GAP_S:
            self._changed_at_s.clear()
        self._own_write_at_s = now_s

    def find_suspects(self, snapshot: Snapshot, now_s: float) -> list[Suspect]:
        """Record the heads in `snapshot`, which was read at `now_s`, and return the writers to adopt."""
        candidates = [
            Suspect(writer_id, head, layout.get_revision(snapshot, layout.HEAD_PREFIX + writer_id))
            for writer_id, head in decode_heads(snapshot).items()
            if writer_id != self._writer_id and head.has_duties
        ]
        keys = [(candidate.writer_id, candidate.head_revision) for candidate in candidates]
        self._changed_at_s = {key: self._changed_at_s.get(key, now_s) for key in keys}
        return [
            candidate
            for candidate, key in zip(candidates, keys, strict=True)
            if max(self._own_write_at_s - self._changed_at_s[key], 0.0) >= self._get_timeout_s(candidate.head)
        ]

    def _get_timeout_s(self, head: layout.Head) -> float:
        if head.cell != self._cell:
            return FOREIGN_ADOPTION_TIMEOUT_S
        return ADOPTION_TIMEOUT_S if head.is_active else 0.0


def limit_checks(checks: Iterable[OpenCheck]) -> list[OpenCheck]:
    """Return the leading checks that fit in one batch. Each holds its whole route, so their sizes vary."""
    selected_checks, size_bytes = [], 0
    for check in checks:
        size_bytes += len(encode_value(check))
        if size_bytes > MAX_CHECKS_SIZE_BYTES:
            break
        selected_checks.append(check)
    return selected_checks


async def adopt_writer(
    store: Store,
    appender: LogAppender,
    suspect: Suspect,
    prepare_adoption: Callable[[list[OpenCheck]], Awaitable[None]],
) -> list[OpenCheck]:
    """Fence `suspect`, return its allowances, and move its oldest open checks to `appender`'s log, atomically.

    Return the checks moved: none if the suspect wrote again or another writer adopted it first.
    """
    entries = list((await replay_open_checks(store, suspect.writer_id, suspect.head)).entries.values())
    # A replay must not replace the adopter's final check of a job with the provisional one.
    checks = limit_checks(appender.open_checks.select_latest(check) for _, check in entries)
    head = replace(suspect.head, is_active=False, fenced_revision=suspect.head.fenced_revision or suspect.head_revision)
    if remaining_entries := entries[len(checks) :]:
        sequence, first_check = remaining_entries[0]
        oldest_at_s = min(check.opened_at_s for _, check in remaining_entries)
        first_check_id = get_job_check_id(first_check.job)
        head = replace(
            head, replay_sequence=sequence, first_check_id=first_check_id, oldest_check_opened_at_s=oldest_at_s
        )
    else:
        head = replace(head, replay_sequence=head.sequence + 1, first_check_id=None, oldest_check_opened_at_s=None)
    await prepare_adoption(checks)
    batch = Batch(closed_writer_id=suspect.writer_id, carried_checks=checks, fenced_at_s=int(time.time()))
    updates = {layout.HEAD_PREFIX + suspect.writer_id: Update(suspect.head_revision, head)}
    return checks if await appender.append_batch(batch, updates) else []
