"""API keys and invitations. The registry holds only their digests."""

import secrets
import time
from typing import TypeVar

from blake3 import blake3
from msgspec.structs import replace

from shardex.errors import UnauthorizedError
from shardex.registry.records import ApiKeyRecord, InvitationRecord, StartingCreditRecord
from shardex.registry.registry import Registry
from shardex.store.table import Table, refresh_tables
from shardex.trust.identity import Role

_SECRET_SIZE_BYTES = 24
_MAX_CLOCK_OFFSET_S = 7 * 86400.0  # As for certificates. An expiry must also hold on a service whose clock is slow.
ExpiringRowT = TypeVar("ExpiringRowT", ApiKeyRecord, InvitationRecord)


def compute_secret_digest(secret: str) -> str:
    return blake3(secret.encode(errors="replace")).hexdigest()


def generate_api_key() -> str:
    return "sx-" + secrets.token_urlsafe(_SECRET_SIZE_BYTES)


async def add_api_key(registry: Registry, api_key: str, account_id: str, is_admin: bool = False) -> None:
    await registry.api_keys.insert(compute_secret_digest(api_key), ApiKeyRecord(account_id, is_admin, time.time()))


def find_api_key(registry: Registry, api_key: str) -> ApiKeyRecord | None:
    """Look `api_key` up in the mirror."""
    return registry.api_keys.rows.get(compute_secret_digest(api_key))


def is_api_key_uncertain(registry: Registry, api_key: str) -> bool:
    """Return whether the store lost writes after those of the mirrored `api_key`. They may have deleted it."""
    return _precedes_rollback(registry.api_keys, compute_secret_digest(api_key))


def _precedes_rollback(table: Table[ExpiringRowT], digest: str) -> bool:
    return table.revisions[digest] < table.rollback_revision


async def list_account_ids(registry: Registry) -> set[str]:
    """Return the members, and the accounts that have an API key."""
    await refresh_tables(registry.store, [registry.api_keys, registry.members])
    keys = registry.api_keys.rows.values()
    return {*registry.members.rows, *(key.account_id for key in keys), *(key.owner_id for key in keys if key.owner_id)}


async def create_invitation_secrets(
    registry: Registry, role: Role, count: int, validity_s: float, label: str = "", credit: int = 0
) -> list[str]:
    invitation_secrets = [secrets.token_hex(_SECRET_SIZE_BYTES) for _ in range(count)]
    record = InvitationRecord(role, time.time() + validity_s, label=label, credit=credit)
    await registry.invitations.write({compute_secret_digest(secret): record for secret in invitation_secrets})
    return invitation_secrets


async def redeem_invitation(registry: Registry, secret: str, node_id: str) -> Role:
    """Bind an invitation to `node_id` and return its role. The same node may redeem it again at any time."""
    role = Role.ANONYMOUS

    def bind_invitation(record: InvitationRecord | None) -> InvitationRecord | None:
        nonlocal role
        if record is None:
            raise UnauthorizedError("the invitation is unknown to this co-op, or was cancelled; ask for a new one")
        role = record.role
        if record.node_id == node_id:
            return None
        if record.node_id is not None:
            raise UnauthorizedError("the invitation has already been used")
        if record.expires_at_s < time.time():
            raise UnauthorizedError("the invitation has expired; ask for a new one")
        return replace(record, node_id=node_id)

    digest = compute_secret_digest(secret)
    if (record := await registry.batched_invitations.update(digest, bind_invitation)) and record.credit:
        starting_credit = StartingCreditRecord(digest, record.credit)
        await registry.batched_starting_credits.update(node_id, lambda _: starting_credit)
    return role


async def expire_uncertain_access(registry: Registry) -> tuple[int, int]:
    """Expire the API keys and unused invitations from before the store's last rollback, and return their counts.

    The lost writes may have deleted or used any of them. A key's row stays, because a capped key's names its owner.
    """
    return await _expire_rows(registry.api_keys), await _expire_rows(registry.invitations)


async def has_uncertain_access(registry: Registry) -> bool:
    """Return whether `expire_uncertain_access` would write."""
    return bool(await _read_uncertain_rows(registry.api_keys) or await _read_uncertain_rows(registry.invitations))


async def _read_uncertain_rows(table: Table[ExpiringRowT]) -> dict[str, ExpiringRowT]:
    await table.refresh()
    return {
        digest: row
        for digest, row in table.rows.items()
        if _precedes_rollback(table, digest) and not (isinstance(row, InvitationRecord) and row.node_id)
    }


async def _expire_rows(table: Table[ExpiringRowT]) -> int:
    expires_at_s = time.time() - _MAX_CLOCK_OFFSET_S
    while True:
        rows = await _read_uncertain_rows(table)
        if await table.replace_rows({digest: replace(row, expires_at_s=expires_at_s) for digest, row in rows.items()}):
            return len(rows)
