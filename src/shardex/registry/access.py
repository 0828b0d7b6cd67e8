"""API keys and invitations. The registry holds only their digests."""

import secrets
import time

from blake3 import blake3
from msgspec.structs import replace

from shardex.errors import UnauthorizedError
from shardex.registry.records import ApiKeyRecord, InvitationRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Role

_SECRET_SIZE_BYTES = 24


def compute_secret_digest(secret: str) -> str:
    return blake3(secret.encode(errors="replace")).hexdigest()


def generate_api_key() -> str:
    return "sx-" + secrets.token_urlsafe(_SECRET_SIZE_BYTES)


async def add_api_key(registry: Registry, api_key: str, account_id: str, is_admin: bool = False) -> None:
    await registry.api_keys.insert(compute_secret_digest(api_key), ApiKeyRecord(account_id, is_admin, time.time()))


def find_api_key(registry: Registry, api_key: str) -> ApiKeyRecord | None:
    """Look `api_key` up in the mirror."""
    return registry.api_keys.rows.get(compute_secret_digest(api_key))


async def list_account_ids(registry: Registry) -> set[str]:
    """Return the members, and the accounts that have an API key."""
    await registry.api_keys.refresh()  # The key may have been created a moment ago.
    keys = registry.api_keys.rows.values()
    return {*registry.members.rows, *(key.account_id for key in keys), *(key.owner_id for key in keys if key.owner_id)}


async def create_invitation_secrets(
    registry: Registry, role: Role, count: int, validity_s: float, label: str = ""
) -> list[str]:
    invitation_secrets = [secrets.token_hex(_SECRET_SIZE_BYTES) for _ in range(count)]
    record = InvitationRecord(role, time.time() + validity_s, label=label)
    await registry.invitations.write({compute_secret_digest(secret): record for secret in invitation_secrets})
    return invitation_secrets


async def redeem_invitation(registry: Registry, secret: str, node_id: str) -> Role:
    """Bind an invitation to `node_id` and return its role. The same node may redeem it again at any time."""
    role = Role.ANONYMOUS

    def bind_invitation(record: InvitationRecord | None) -> InvitationRecord | None:
        nonlocal role
        if record is None:
            raise UnauthorizedError("the invitation is unknown to this co-op, or was cancelled")
        role = record.role
        if record.node_id == node_id:
            return None
        if record.node_id is not None:
            raise UnauthorizedError("the invitation has already been used")
        if record.expires_at_s < time.time():
            raise UnauthorizedError("the invitation has expired")
        return replace(record, node_id=node_id)

    await registry.invitations.update(compute_secret_digest(secret), bind_invitation)
    return role
