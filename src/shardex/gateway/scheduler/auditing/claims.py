"""Carries members' windows across a change of scheduler, through claims in the store (see `claim_rows`).

A gateway has a claim on each member that it owns, or still has running jobs or open checks of. The rules:

- A scheduler starts a job only while its mirror shows its own claim. The mirror then shows every earlier claim too,
  and the member's window counts those (see `audit.lag`).
- An adopter claims the members of a lost gateway's checks before it adopts them, as their guest.
- So a claim is void once its gateway's log has no duties. A scheduler that the claim hinders then removes it.

For example, gateway A crashes with one open check, of member M, and B takes over its members. A's claims keep them all
from work until C adopts A's log. B then removes those claims, and only M is limited to its reserve (see `reserves`),
until C has its verdict.

No claim is written periodically. A scheduler asks for the renewal of the others' claims on a member by rewriting its
own. So the writes follow the moved members' jobs, however long their old streams last.
"""

import asyncio
import collections
from collections.abc import Callable, Iterable

from shardex.accounting import layout
from shardex.accounting.log import decode_heads
from shardex.accounting.writer import LedgerWriter
from shardex.audit.lag import RENEWAL_JOB_COUNT, Claim
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.claim_rows import ClaimRows
from shardex.gateway.scheduler.auditing.reserves import Reserves
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.registry import Registry
from shardex.store.interface import Selector
from shardex.tasks import run_periodically, run_together

UPDATE_INTERVAL_S = 0.2
REQUEST_TIMEOUT_S = 4.0  # An unanswered request for a renewal is then repeated.
IDLE_POLL_INTERVAL_S = 2.0  # Of the log of a gateway whose claims only count running jobs.
_OWNER_CLAIM = Claim(is_exclusive=True)


class Claims:
    """`list_checked_members` returns the members whose windows this gateway's checks may fill."""

    def __init__(
        self,
        registry: Registry,
        directory: Directory,
        writer: LedgerWriter,
        gateway_id: str,
        list_checked_members: Callable[[], Iterable[MemberState]],
    ) -> None:
        self._store = registry.store
        self._rows = ClaimRows(registry.store, writer.writer_id, self._apply_claim)
        self.reserves = Reserves(registry.store, self._is_claimed, self._rows.refresh)
        self._ownership = registry.ownership
        self._directory = directory
        self._writer = writer
        self._gateway_id = gateway_id
        self._list_checked_members = list_checked_members
        self._owned_members: dict[str, MemberState] = {}
        self._departed_members: set[MemberState] = set()  # No longer owned, and still claimed.
        self._other_claims: dict[tuple[str, str], Claim] = {}  # On owned members, by member ID and writer ID.
        self._requested_ids: set[str] = set()  # The members whose claim another gateway has asked to renew.
        self._is_mirror_stale = True
        self._asked_at_s: dict[str, float] = {}  # Of this gateway's unanswered requests, by member ID.
        self._idle_poll_due_s = 0.0
        self._write_lock = asyncio.Lock()
        self._pending_claims: dict[object, dict[str, bool]] = {}  # Of each waiting `claim_members`, by member ID.
        self._ownership.add_listener(lambda member_id, _: self._apply_ownership(member_id))
        for member_id in self._ownership.list_owned_ids(gateway_id):
            self._apply_ownership(member_id)

    def is_owned(self, member: MemberState) -> bool:
        return member.member_id in self._owned_members

    async def run(self) -> None:
        """Call this after the writer has started, because the claims also cover the previous process's checks."""
        await run_together(
            self._rows.run(),
            run_periodically(self._update_own_claims, UPDATE_INTERVAL_S),
            run_periodically(self._update_windows, UPDATE_INTERVAL_S),
            run_periodically(self._remove_void_claims, UPDATE_INTERVAL_S),
        )

    def handle_fence(self) -> None:
        """Fill every window until the mirror shows the claims of the gateway that has adopted this one's checks."""
        self._is_mirror_stale = True
        self._apply_own_claims(self._owned_members.values())

    def has_claim(self, member_id: str) -> bool:
        """Return whether the mirror has this gateway's claim as the member's owner, and so every other claim too."""
        claim = self._rows.get_own_claim(member_id)
        if self._is_mirror_stale or claim is None:
            return False
        return claim.is_exclusive and not (claim.is_guest or claim.is_check_only)

    async def claim_members(self, member_ids: Iterable[str], is_exclusive: bool) -> None:
        """Durably claim the members of checks that the writer is about to adopt, or to open with a close.

        A close draws its checks now, so its claim need not be exclusive: the scheduler counts from its arrival.
        Concurrent calls share one write, because a lost machine leaves each front end dozens of closes.
        """
        if not (own_ids := dict.fromkeys(member_ids, is_exclusive)):
            return
        call_id = object()
        self._pending_claims[call_id] = own_ids
        try:
            async with self._write_lock:
                if call_id in self._pending_claims:
                    await self._write_pending_claims()
        finally:
            self._pending_claims.pop(call_id, None)

    async def _write_pending_claims(self) -> None:
        await self._rows.refresh()
        pending_claims = dict(self._pending_claims)
        claims: dict[str, Claim] = {}
        for member_id, is_exclusive in sorted(item for each in pending_claims.values() for item in each.items()):
            stored = self._rows.get_own_claim(member_id)
            is_owned = member_id in self._owned_members
            if is_exclusive or is_owned or stored is None:
                is_guest = not is_owned and (stored is None or stored.is_guest)
                running_count, is_check_only = stored.running_count if stored else 0, is_exclusive and not is_owned
                claims[member_id] = Claim(is_exclusive or is_owned, running_count, is_guest, is_check_only)
        await self._rows.write_claims(claims)
        await self._rows.include_own_writes()
        self._requested_ids -= claims.keys()  # Joining stores the earlier claims as exclusive, which is no request.
        for call_id in pending_claims:
            self._pending_claims.pop(call_id, None)

    def _create_own_claims(self) -> dict[str, Claim]:
        members = [each for each in {*self._departed_members, *self._list_checked_members()} if not self.is_owned(each)]
        claims = {
            member: claim
            for member in members
            if (claim := member.lag.create_claim(self._rows.get_own_claim(member.member_id)))
        }
        self._departed_members = set(claims)
        return dict.fromkeys(self._owned_members, _OWNER_CLAIM) | {key.member_id: each for key, each in claims.items()}

    async def _update_own_claims(self) -> None:
        async with self._write_lock:
            await self._rows.include_own_writes()
            if self._is_mirror_stale and self._writer.has_stable_checks:
                await self._rows.refresh()
                self._is_mirror_stale = not self._writer.has_stable_checks
                self._apply_own_claims(self._owned_members.values())
            if self._is_mirror_stale or not self._writer.has_stable_checks:
                return  # The windows lack checks that the log has, or is about to have.
            claims = self._create_own_claims()
            changes = {
                member_id: claims.get(member_id)
                for member_id in sorted(claims.keys() | self._rows.claims.keys())
                if member_id not in claims or claims[member_id] != self._rows.get_own_claim(member_id)
            }
            renewals = self._take_renewals()
            try:
                await self._rows.write_claims(changes | renewals | dict.fromkeys(self._take_requests(), _OWNER_CLAIM))
            except UnavailableError:
                self._requested_ids.update(renewals)
                raise
            await self._rows.include_own_writes()  # For `has_claim`.

    async def _update_windows(self) -> None:
        """Read the claims, because a watch may lag by any number of jobs. Then update the reserves."""
        async with self._write_lock:
            job_counts = {member: member.lag.count_unconfirmed_jobs() for member in self._owned_members.values()}
            if max(job_counts.values(), default=0) >= RENEWAL_JOB_COUNT:
                await self._rows.refresh()
                for member, job_count in job_counts.items():
                    if self._is_claimed(member):
                        member.lag.confirm_claims(job_count)
            await self.reserves.update_counts()

    def _is_claimed(self, member: MemberState) -> bool:
        return self.is_owned(member) and self.has_claim(member.member_id)

    def _take_renewals(self) -> dict[str, Claim]:
        """Return the answers to the requests that need not wait for a verdict."""
        members = [each for each in self._departed_members if each.member_id in self._requested_ids]
        renewals = {
            each.member_id: claim
            for each in members
            if (claim := each.lag.create_renewal(self._rows.get_own_claim(each.member_id)))
        }
        self._requested_ids = {each.member_id for each in members} - renewals.keys()
        return dict(sorted(renewals.items()))

    def _take_requests(self) -> list[str]:
        """Return the owned members for which to ask for renewals."""
        now_s = get_monotonic_s()
        self._asked_at_s = {
            key: time_s for key, time_s in self._asked_at_s.items() if time_s > now_s - REQUEST_TIMEOUT_S
        }
        unasked_ids = {member_id for member_id, _ in self._other_claims} - self._asked_at_s.keys()
        member_ids = sorted(each for each in unasked_ids if self._owned_members[each].lag.needs_renewal())
        self._asked_at_s.update(dict.fromkeys(member_ids, now_s))
        return member_ids

    async def _remove_void_claims(self) -> None:
        now_s, member_ids = get_monotonic_s(), collections.defaultdict[str, list[str]](list)  # By writer ID.
        if is_idle_poll_due := now_s >= self._idle_poll_due_s:
            self._idle_poll_due_s = now_s + IDLE_POLL_INTERVAL_S
        for (member_id, writer_id), claim in self._other_claims.items():
            if claim.is_exclusive or is_idle_poll_due:
                member_ids[writer_id].append(member_id)
        if not member_ids:
            return
        snapshot = await self._store.read(*(Selector(layout.HEAD_PREFIX + each) for each in member_ids))
        heads = decode_heads(snapshot)
        for writer_id in member_ids:
            if writer_id not in heads or not heads[writer_id].has_duties:
                head_key = layout.HEAD_PREFIX + writer_id
                conditions = {head_key: layout.get_revision(snapshot, head_key)}
                async with self._write_lock:
                    await self._rows.remove_claims(writer_id, member_ids[writer_id], conditions)
                    await self._rows.include_own_writes()

    def _apply_ownership(self, member_id: str) -> None:
        claims = self._rows.claims.get(member_id, {})
        other_claims = {key: claim for key, claim in claims.items() if key != self._writer.writer_id}
        if self._ownership.get_scheduler_id(member_id) == self._gateway_id:
            member = self._directory.get_member(member_id)
            if not self.is_owned(member):
                member.lag.share_with_successors()
            self._owned_members[member_id] = member
            member.lag.start_ownership()
            self.reserves.drop_grant(member, is_owned=True)
            self._apply_own_claims([member])
            for writer_id, claim in other_claims.items():
                self._apply_other_claim(member, writer_id, claim)
        elif departed := self._owned_members.pop(member_id, None):
            self._departed_members.add(departed)
            departed.lag.resolve_check(self)
            departed.lag.end_ownership()
            self.reserves.drop_grant(departed, is_owned=False)
            for writer_id in other_claims:
                self._apply_other_claim(departed, writer_id, None)

    def _apply_claim(self, member_id: str, writer_id: str, claim: Claim | None) -> None:
        member = self._owned_members.get(member_id)
        if member and writer_id == self._writer.writer_id:
            self._apply_own_claims([member])
        elif member:  # After a restart, the mirror first loads claims of any age.
            self._apply_other_claim(member, writer_id, claim, is_recent=self.has_claim(member_id))
        elif writer_id != self._writer.writer_id and claim == _OWNER_CLAIM and not self.has_claim(member_id):
            self._requested_ids.add(member_id)  # That writer has joined, or asks for a renewal.

    def _apply_other_claim(
        self, member: MemberState, writer_id: str, claim: Claim | None, is_recent: bool = False
    ) -> None:
        member.lag.apply_claim(writer_id, claim, is_recent)
        self._asked_at_s.pop(member.member_id, None)
        if claim is None:
            self._other_claims.pop((member.member_id, writer_id), None)
        else:
            self._other_claims[member.member_id, writer_id] = claim

    def _apply_own_claims(self, members: Iterable[MemberState]) -> None:
        for member in members:
            if self.has_claim(member.member_id):
                member.lag.resolve_check(self)
            else:
                member.lag.block_until_resolved(self)
                self.reserves.drop_grant(member, is_owned=True)
