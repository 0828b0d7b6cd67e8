"""Updates of members' suspensions and witness periods. Each is atomic."""

import time

from shardex.errors import NotFoundError
from shardex.registry.records import SuspensionRecord, WitnessRecord
from shardex.registry.registry import Registry

MIN_WITNESS_DURATION_S = 600.0
MAX_WITNESS_DURATION_S = 7 * 86400.0
WITNESS_HALF_LIFE_S = 6 * 3600.0


def create_check_key(ticket_id: bytes, block_index: int) -> str:
    return f"{ticket_id.hex()}/{block_index}"


def list_suspending_ticket_ids(registry: Registry) -> list[bytes]:
    check_keys = (key for row in registry.suspensions.rows.values() for key in row.check_keys)
    return sorted({bytes.fromhex(key.partition("/")[0]) for key in check_keys})


async def set_suspension(registry: Registry, member_id: str, check_key: str, is_suspended: bool) -> None:
    """Add or remove `check_key` as a cause of the member's suspension. The row exists while it has a cause."""
    table = registry.suspensions
    while True:
        row, revision = await table.get_with_revision(member_id)
        row = row or SuspensionRecord(time.time(), frozenset())
        if (check_key in row.check_keys) == is_suspended:
            return
        row = SuspensionRecord(row.suspended_at_s, row.check_keys ^ {check_key})
        puts, deletes = ({member_id: row}, []) if row.check_keys else ({}, [member_id])
        if await table.write(puts, deletes, {table.get_store_key(member_id): revision}):
            return


async def lift_suspension(registry: Registry, member_id: str) -> None:
    """Remove every cause of the member's suspension. Each check that caused it then excuses the member."""
    if await registry.suspensions.get(member_id) is None:
        raise NotFoundError(f"member_id={member_id} is not suspended")
    await registry.suspensions.delete(member_id)


def compute_witness_period(previous: WitnessRecord | None, now_s: float) -> WitnessRecord | None:
    """Return the period that follows a missing edge, or None during `previous`: one outage counts once."""
    duration_s = MIN_WITNESS_DURATION_S
    if previous:
        if now_s < previous.ends_at_s:
            return None
        decayed_s = previous.duration_s * 0.5 ** ((now_s - previous.ends_at_s) / WITNESS_HALF_LIFE_S)
        duration_s = min(MAX_WITNESS_DURATION_S, max(duration_s, 2 * decayed_s))
    return WitnessRecord(duration_s, now_s + duration_s)


async def start_witness_period(registry: Registry, member_id: str) -> None:
    await registry.witness_periods.update(member_id, lambda previous: compute_witness_period(previous, time.time()))
