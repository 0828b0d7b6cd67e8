"""Whether a member's silence may count against it."""

from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.trust.revocation import Revocation, RevocationKind


async def can_blame_members(node: Node, manifest: VerifiedManifest) -> bool:
    """Return False if the co-op may be the cause: members stop for a revoked model, and for a revoked gateway."""
    if not node.trust.has_lease or node.trust.is_revoked(manifest):
        return False
    try:
        # Members may learn of this gateway's revocation before it does, so the store is asked.
        return await node.registry.revocations.get(Revocation(RevocationKind.SERVICE, node.node_id).key) is None
    except UnavailableError:
        return False
