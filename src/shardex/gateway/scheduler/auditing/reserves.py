"""Counts in the store how much of each member's reserve of jobs (see `audit.lag`) its schedulers have taken.

A scheduler adds a grant to the count before it starts any of those jobs, so no crash or move renews the reserve. It
sets the count to 0 only while its window knows the member's whole lag, and that is within the limit without a reserve.
"""

import asyncio
from collections.abc import Awaitable, Callable

from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.store.interface import Store
from shardex.store.table import Table

GRANTS_PER_RESERVE = 2  # A scheduler that is lost takes its unused grant with it.


class Reserves:
    """`is_claimed(member)` tells whether this gateway owns `member`, and mirrors every claim on it.

    The caller must write no claim during `update_counts`.
    """

    def __init__(
        self, store: Store, is_claimed: Callable[[MemberState], bool], refresh_claims: Callable[[], Awaitable[None]]
    ) -> None:
        self._counts = Table(store, "window-reserves", int)  # By member ID.
        self._is_claimed = is_claimed
        self._refresh_claims = refresh_claims
        self._requested: set[MemberState] = set()
        self._unrestored: set[MemberState] = set()  # Their counts may be above 0.

    def request_grant(self, member: MemberState) -> None:
        if member.lag.needs_grant():
            self._requested.add(member)

    def drop_grant(self, member: MemberState, is_owned: bool) -> None:
        """Call this when the gateway lacks its claim on `member`, because another one may then change the count."""
        member.lag.granted_job_count = 0
        (self._unrestored.add if is_owned else self._unrestored.discard)(member)

    async def update_counts(self) -> None:
        members = [*self._requested.union(each for each in self._unrestored if each.lag.can_restore_reserve())]
        self._requested.clear()
        if members:
            rows = await self._counts.get_many([member.member_id for member in members])
            await self._refresh_claims()  # The windows then have each check for which a count was raised.
            updates = (self._update_count(each, *rows.get(each.member_id, (0, 0))) for each in members)
            for error in filter(None, await asyncio.gather(*updates, return_exceptions=True)):
                raise error  # Only now, so that no update outlives this call.

    async def _update_count(self, member: MemberState, stored_count: int, revision: int) -> None:
        window = member.lag
        if not self._is_claimed(member):
            return
        taken_count = stored_count
        if window.can_restore_reserve():
            taken_count = window.granted_job_count = 0
        grant_count = window.needs_grant() * window.reserve_job_count // GRANTS_PER_RESERVE
        count = min(taken_count + grant_count, window.reserve_job_count)
        if count:
            self._unrestored.add(member)
        if count != stored_count and await self._counts.compare_and_swap(member.member_id, revision, count) is None:
            return
        if not count:
            self._unrestored.discard(member)
        elif self._is_claimed(member):
            window.granted_job_count += count - taken_count
