"""Taking over the open checks of a dead or paused writer; `ring` says who does that, and when."""

import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.appender import LogAppender, Update
from shardex.accounting.log import replay_open_checks
from shardex.accounting.log_index import LogIndexBuilder
from shardex.ledger.batch import Batch, OpenCheck, get_job_check_id
from shardex.ledger.encoding import encode_value
from shardex.store.interface import MAX_TRANSACTION_SIZE_BYTES, Store

ADOPTION_TIMEOUT_S = 4.0
MAX_CHECKS_SIZE_BYTES = MAX_TRANSACTION_SIZE_BYTES // 4  # Of the checks that one batch adopts or carries.

AdoptionHook = Callable[[list[OpenCheck]], Awaitable[None]]


class Suspect(NamedTuple):
    writer_id: str
    head: layout.Head
    head_revision: int
    lease_revision: int  # Of its expired lease; 0 if it has none.


class Adoption(NamedTuple):
    suspect: Suspect
    entries: list[tuple[int, OpenCheck]]  # All its open checks, each with the sequence of its batch.
    oldest_checks: list[OpenCheck]  # Those that fit in one batch.
    index_builder: LogIndexBuilder


def limit_checks(checks: Iterable[OpenCheck]) -> list[OpenCheck]:
    """Return the leading checks that fit in one batch. Each holds its whole route, which packing only shrinks."""
    selected_checks, size_bytes = [], 0
    for check in checks:
        size_bytes += len(encode_value(check))
        if size_bytes > MAX_CHECKS_SIZE_BYTES:
            break
        selected_checks.append(check)
    return selected_checks


async def acquire_lease(store: Store, suspect: Suspect) -> int | None:
    """Return the revision of the new lease; None if another watcher was first, or the head has changed."""
    lease_key = layout.ADOPTION_LEASE_PREFIX + suspect.writer_id
    conditions = {lease_key: suspect.lease_revision, layout.HEAD_PREFIX + suspect.writer_id: suspect.head_revision}
    return await store.transact(conditions, {lease_key: b""})


async def release_lease(store: Store, writer_id: str, lease_revision: int) -> None:
    lease_key = layout.ADOPTION_LEASE_PREFIX + writer_id
    await store.transact({lease_key: lease_revision}, {}, [lease_key])


async def read_adoption(store: Store, suspect: Suspect) -> Adoption:
    """Replay the log of `suspect`, which takes seconds on a busy gateway."""
    index = LogIndexBuilder()
    entries = list((await replay_open_checks(store, suspect.writer_id, suspect.head, index.add_batch)).entries.values())
    return Adoption(suspect, entries, limit_checks(check for _, check in entries), index)


async def append_adoption(appender: LogAppender, adoption: Adoption) -> list[OpenCheck] | None:
    """Fence the suspect, return its allowances, and move its oldest open checks to `appender`'s log, atomically.

    Return the checks moved, or None if the suspect wrote again or was adopted meanwhile.
    """
    suspect, entries, oldest_checks, index = adoption
    # A replay must not replace the adopter's final check of a job with the provisional one.
    checks = limit_checks(map(appender.open_checks.select_latest, oldest_checks))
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
    batch = Batch(closed_writer_id=suspect.writer_id, carried_checks=checks, fenced_at_s=int(time.time()))
    updates = {layout.HEAD_PREFIX + suspect.writer_id: Update(suspect.head_revision, head)}
    if suspect.head.is_active:
        buckets = index.build_buckets(suspect.writer_id, suspect.head.replay_sequence - 1, suspect.head.sequence)
        updates |= {key: Update(None, bucket) for key, bucket in buckets.items()}
    return checks if await appender.append_batch(batch, updates) else None
