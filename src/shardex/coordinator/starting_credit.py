"""The credit of `invite --credit`. Enrolment records it, and the member's first admission grants it."""

from shardex.accounting.operations import grant_credit
from shardex.registry.registry import Registry


async def grant_starting_credit(registry: Registry, member_id: str) -> None:
    """The grant's ID is the invitation's, so a repeated call, or a repeated enrolment, grants nothing more."""
    if record := await registry.batched_starting_credits.get(member_id):
        await grant_credit(registry.store, member_id, record.credit, f"invitation-{record.invitation_digest}")
        await registry.starting_credits.delete(member_id)
