"""Whether a member's silence may count against it."""

import asyncio
import random
from collections.abc import Collection

from shardex.chain.messages import Ping
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.routing.directory import Directory, MemberState
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.trust.revocation import Revocation, RevocationKind

PINGED_MEMBER_COUNT = 8
PING_TIMEOUT_S = 2.0


async def can_blame_members(node: Node, manifest: VerifiedManifest) -> bool:
    """Return False if the co-op may be the cause: members stop for a revoked model, and for a revoked gateway."""
    if not node.trust.has_lease or node.trust.is_revoked(manifest):
        return False
    try:
        # Members may learn of this gateway's revocation before it does, so the store is asked.
        return await node.registry.revocations.get(Revocation(RevocationKind.SERVICE, node.node_id).key) is None
    except UnavailableError:
        return False


async def can_reach_members(node: Node, directory: Directory, route_ids: Collection[str]) -> bool:
    """Return whether any of `route_ids` or of a random sample of the cell answers. If not, this gateway is cut off."""
    member_ids = [
        member_id
        for member_id, record in node.registry.members.rows.items()
        if record.cell == node.config.cell
        and record.is_online
        and member_id not in route_ids
        and not node.trust.is_convicted(member_id)
    ]
    sample = [*route_ids, *random.sample(member_ids, min(PINGED_MEMBER_COUNT, len(member_ids)))]
    for ping in asyncio.as_completed([start_task(_ping_member(directory.get_member(each))) for each in sample]):
        if await ping:
            return True
    return False


async def _ping_member(member: MemberState) -> bool:
    """Return whether `member` answers; an error response counts as an answer."""
    try:
        await member.call(Ping(), PING_TIMEOUT_S)
    except ShardexError as error:
        return not isinstance(error, UnavailableError)
    return True
