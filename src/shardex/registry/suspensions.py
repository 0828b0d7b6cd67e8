"""Updates of members' suspensions, disputes and witness periods."""

import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shardex.errors import NotFoundError
from shardex.ledger.accounts import DisputedJob
from shardex.registry.records import DisputeRecord, LiftRecord, SuspensionRecord, WitnessRecord
from shardex.registry.registry import Registry
from shardex.registry.undecided_jobs import split_job_key
from shardex.store.table import RowT, Table

# Long enough for a neighbour to restart and supply the edge, which convicts the cheater before its next job.
SUSPENSION_DURATION_S = 30.0
MIN_WITNESS_DURATION_S = 600.0
MAX_WITNESS_DURATION_S = 7 * 86400.0
WITNESS_HALF_LIFE_S = 6 * 3600.0

# Returns conditions that fail once the caller no longer owns its check. Its late write would undo the adopter's.
FenceReader = Callable[[], Awaitable[dict[str, int]]]


def create_check_keys(ticket_id: bytes, block_index: int, is_provisional: bool) -> list[str]:
    """Return the keys of the suspensions that a check may end. The first is that of the ones that it causes.

    A provisional check covers only a prefix of its job, so it must not end those of the final check.
    """
    check_key = f"{ticket_id.hex()}/{block_index}"
    return [check_key] if is_provisional else [f"{check_key}/final", check_key]


def list_check_keys(registry: Registry, member_id: str) -> set[str]:
    """Return the checks that suspend the member, or have left a dispute with it."""
    suspension, dispute = registry.suspensions.rows.get(member_id), registry.disputes.rows.get(member_id)
    return {*(suspension.check_keys if suspension else ()), *(dispute.jobs if dispute else ())}


def list_lifted_check_keys(registry: Registry, member_id: str) -> frozenset[str]:
    lift = registry.lifts.rows.get(member_id)
    return lift.check_keys if lift else frozenset()


def list_suspending_ticket_ids(registry: Registry) -> list[bytes]:
    member_ids = registry.suspensions.rows.keys() | registry.disputes.rows.keys()
    check_keys = (key for member_id in member_ids for key in list_check_keys(registry, member_id))
    return sorted({bytes.fromhex(key.partition("/")[0]) for key in check_keys})


async def refresh_suspensions(registry: Registry) -> None:
    await registry.suspensions.refresh()
    await registry.disputes.refresh()
    await registry.lifts.refresh()  # Last, because a lift is written first.


async def set_suspension(
    registry: Registry, member_id: str, check_key: str, is_suspended: bool, read_fence: FenceReader
) -> None:
    """Add `check_key` as a cause of the member's suspension, or remove it from its suspension and its dispute."""
    await _set_suspension_cause(registry, member_id, check_key, is_suspended, read_fence)
    while not is_suspended:
        row, revision = await registry.disputes.get_with_revision(member_id)
        if row is None or row.jobs.pop(check_key, None) is None:
            return
        if await _write_row(registry.disputes, member_id, row if row.jobs else None, revision, read_fence):
            return


async def readmit_member(
    registry: Registry,
    member_id: str,
    check_key: str,
    job: DisputedJob,
    read_fence: FenceReader,
    read_time_s: Callable[[], Awaitable[float]],
) -> None:
    """Replace the suspension or dispute that `check_key` causes, if any, with a dispute over `job`, written first.

    `read_time_s` must not lag any gateway's clock, because the result is compared with the times in request IDs.
    """
    while True:
        suspension, suspension_revision = await registry.suspensions.get_with_revision(member_id)
        row, revision = await registry.disputes.get_with_revision(member_id)
        if suspension and check_key in suspension.check_keys:
            # A clock may have stepped back since either row was written.
            time_s = max(await read_time_s(), suspension.suspended_at_s, row.readmitted_at_s if row else 0.0)
            row = DisputeRecord(time_s, row.jobs if row else {})
        elif row is None or row.jobs.get(check_key, job) == job:
            return
        row.jobs[check_key] = job
        conditions = {
            registry.suspensions.get_store_key(member_id): suspension_revision,
            registry.disputes.get_store_key(member_id): revision,
        }
        if await registry.disputes.write({member_id: row}, (), conditions | await read_fence()):
            await _set_suspension_cause(registry, member_id, check_key, False, read_fence)
            return


async def lift_suspension(registry: Registry, member_id: str) -> None:
    """Remove the member's undecided jobs, suspension and dispute. Each check that caused one then excuses it."""
    await refresh_suspensions(registry)
    await registry.undecided_jobs.refresh()
    job_keys = [key for key in registry.undecided_jobs.rows if split_job_key(key)[0] == member_id]
    await registry.undecided_jobs.write({}, job_keys)
    if not (check_keys := frozenset(list_check_keys(registry, member_id))):
        if job_keys:
            return
        raise NotFoundError(f"member_id={member_id} is not suspended, and has no disputed or undecided job")
    await registry.lifts.update(member_id, lambda row: LiftRecord(check_keys | row.check_keys if row else check_keys))
    await start_witness_period(registry, member_id)
    await registry.suspensions.delete(member_id)
    await registry.disputes.delete(member_id)


async def _set_suspension_cause(
    registry: Registry, member_id: str, check_key: str, is_suspended: bool, read_fence: FenceReader
) -> None:
    """The row exists while it has a cause."""
    while True:
        row, revision = await registry.suspensions.get_with_revision(member_id)
        row = row or SuspensionRecord(time.time(), frozenset())
        if (check_key in row.check_keys) == is_suspended:
            return
        row = SuspensionRecord(row.suspended_at_s, row.check_keys ^ {check_key})
        if await _write_row(registry.suspensions, member_id, row if row.check_keys else None, revision, read_fence):
            return


async def _write_row(
    table: Table[RowT], key: str, row: RowT | None, expected_revision: int, read_fence: FenceReader
) -> bool:
    puts, deletes = ({}, [key]) if row is None else ({key: row}, [])
    return await table.write(puts, deletes, {table.get_store_key(key): expected_revision} | await read_fence())


def compute_witness_period(previous: WitnessRecord | None, now_s: float) -> WitnessRecord | None:
    """Return the period that follows a missing edge, or None during `previous`: one outage counts once."""
    duration_s = MIN_WITNESS_DURATION_S
    if previous:
        if now_s < previous.ends_at_s:
            return None
        decayed_s = previous.duration_s * 0.5 ** ((now_s - previous.ends_at_s) / WITNESS_HALF_LIFE_S)
        duration_s = min(MAX_WITNESS_DURATION_S, max(duration_s, 2 * decayed_s))
    return WitnessRecord(duration_s, now_s + duration_s, needs_jobs=True)


async def start_witness_period(registry: Registry, member_id: str) -> None:
    await registry.witness_periods.update(member_id, lambda previous: compute_witness_period(previous, time.time()))


async def record_witnessed_jobs(registry: Registry, member_id: str, period: WitnessRecord) -> None:
    await registry.witness_periods.update(
        member_id, lambda row: replace(period, needs_jobs=False) if row == period else None
    )
