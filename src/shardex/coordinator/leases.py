"""Grants trust leases, and pushes revocations to connected nodes."""

import asyncio
import itertools
import logging
import time
from collections.abc import Iterable
from typing import NoReturn

from shardex.clock import get_monotonic_s, get_tick_delay_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.node.messages import LeaseGrant, PushRevocations, RenewLease, RestoreRevocations
from shardex.registry.access import expire_uncertain_access
from shardex.registry.registry import Registry
from shardex.store.table import refresh_tables
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust import signed_lease
from shardex.trust.identity import ENROLLED_ROLES, Identity, Role
from shardex.trust.revocation import (
    EMPTY_SET_DIGEST,
    Revocation,
    RevocationKind,
    SignedRevocation,
    extend_set_digest,
    sign_revocation,
    verify_revocation,
)

logger = logging.getLogger(__name__)

READ_INTERVAL_S = 0.2
_SIGNED_LEASES = object()  # They share one waiter, so calls that time out leave nothing behind.
_RESTORED_REASON = "convicted before the store was restored from a backup or an older disk, which lacks the evidence"


class RevocationLog:
    """An append-only list in which a set digest identifies the prefix that a node already has."""

    def __init__(self, authority: Identity) -> None:
        self.entries: list[SignedRevocation] = []
        self._authority = authority
        self._revocations: set[Revocation] = set()
        self._set_digest = EMPTY_SET_DIGEST
        self._prefix_lengths = {EMPTY_SET_DIGEST: 0}

    def extend(self, revocations: Iterable[Revocation]) -> list[SignedRevocation]:
        """Append the new ones among `revocations`, and return them."""
        previous_length = len(self.entries)
        for revocation in revocations:
            if revocation not in self._revocations:
                self._revocations.add(revocation)
                self.entries.append(sign_revocation(revocation, self._authority))
                self._set_digest = extend_set_digest(self._set_digest, revocation)
                self._prefix_lengths[self._set_digest] = len(self.entries)
        return self.entries[previous_length:]

    def get_missing(self, set_digest: bytes) -> list[SignedRevocation] | None:
        """Return the entries after the prefix with `set_digest`, or None if there is no such prefix."""
        length = self._prefix_lengths.get(set_digest)
        return None if length is None else self.entries[length:]


class LeaseService:
    """One loop reads the store. Each lease request waits for the next read, which all requests share."""

    def __init__(self, endpoint: Endpoint, registry: Registry, authority: Identity) -> None:
        self.granted_count = 0
        self.requested_at_s: dict[Connection, float] = {}  # Each open connection's latest lease request.
        self._endpoint = endpoint
        self._registry = registry
        self._authority = authority
        self._log = RevocationLog(authority)
        self._logged_state = (0, 0)
        self._waiters: dict[object, asyncio.Future[UnavailableError | None]] = {}
        self._has_waiters = asyncio.Event()
        self._restore_lock = asyncio.Lock()
        registry.revocations.add_listener(self._push_new_revocations)
        registry.convictions.add_listener(self._push_new_revocations)
        endpoint.on_request(RenewLease, self._renew_lease, *ENROLLED_ROLES)
        endpoint.on_request(RestoreRevocations, self._handle_restore, *ENROLLED_ROLES)
        endpoint.on_plain_call(self._grant_signed_lease)

    async def run(self, saved_revocations: list[SignedRevocation]) -> NoReturn:
        """`saved_revocations`, from this coordinator's disk, are in the store before the first lease is granted."""
        # They are not verified: the authority that signed them may have been rotated since.
        known_revocations = [signed.revocation for signed in saved_revocations]
        handled_rollback_revision = 0
        while True:
            self._has_waiters.clear()
            waiters, self._waiters = self._waiters, {}
            failure = None
            try:
                await self._refresh_revocations()
                rollback_revision = self._registry.revocations.rollback_revision
                if rollback_revision != handled_rollback_revision:
                    await self._expire_access()
                    known_revocations = [*known_revocations, *(signed.revocation for signed in self._log.entries)]
                await self._restore_revocations(known_revocations)
                known_revocations, handled_rollback_revision = [], rollback_revision
                self._push_new_revocations()
            except UnavailableError as error:
                logger.warning("cannot read revocations, so no lease is granted: %s", error)
                failure = error
            for waiter in waiters.values():
                waiter.set_result(failure)
            await asyncio.sleep(get_tick_delay_s(READ_INTERVAL_S, time.time()))
            await self._has_waiters.wait()

    async def _grant_signed_lease(self, request: bytes) -> bytes:
        """Answer a node that waits for its handshake. Anyone may ask; see docs/threat-model.md."""
        set_digest = signed_lease.decode_set_digest(request)
        await self._wait_for_read(_SIGNED_LEASES)
        missing = self._log.get_missing(set_digest)
        if missing is None or len(missing) > signed_lease.MAX_REVOCATION_COUNT:
            raise UnavailableError("the node's revocations differ too much for a signed lease")
        return signed_lease.sign_lease(request, missing, self._authority)

    async def _expire_access(self) -> None:
        if any(counts := await expire_uncertain_access(self._registry)):
            logger.warning("the store lost writes, so %d API keys and %d invitations expired; reissue them", *counts)

    async def _refresh_revocations(self) -> None:
        await refresh_tables(self._registry.store, [self._registry.revocations, self._registry.convictions])

    async def _renew_lease(self, connection: Connection, request: RenewLease) -> LeaseGrant:
        if connection not in self.requested_at_s:
            connection.on_close(self._forget_connection)
        self.requested_at_s[connection] = get_monotonic_s()
        if connection in self._waiters:
            raise OverloadedError("this connection already has a lease request pending")
        await self._wait_for_read(connection)
        self.granted_count += 1
        missing = self._log.get_missing(request.set_digest)
        coordinators = [service.address for service in self._registry.list_services(Role.COORDINATOR)]
        return LeaseGrant(self._log.entries if missing is None else missing, missing is None, coordinators)

    async def _wait_for_read(self, caller: object) -> None:
        waiter = self._waiters.setdefault(caller, asyncio.get_running_loop().create_future())
        self._has_waiters.set()
        if failure := await asyncio.shield(waiter):
            raise UnavailableError(f"the coordinator cannot read the store: {failure}")

    def _forget_connection(self, connection: Connection) -> None:
        self.requested_at_s.pop(connection, None)

    def _push_new_revocations(self, *_: object) -> None:
        revocations, convictions = self._registry.revocations, self._registry.convictions
        # These tables only grow, until the store loses writes.
        row_count = len(revocations.rows) + len(convictions.rows)
        state = row_count, revocations.rollback_revision + convictions.rollback_revision
        if state == self._logged_state:
            return
        self._logged_state = state
        # Revision order makes the logs of all coordinators agree, so each recognises the others' prefixes.
        by_revision = sorted(
            itertools.chain(
                ((revocations.revisions[key], row.revocation) for key, row in revocations.rows.items()),
                ((revision, Revocation(RevocationKind.MEMBER, key)) for key, revision in convictions.revisions.items()),
            ),
            key=lambda entry: entry[0],
        )
        if entries := self._log.extend(revocation for _, revocation in by_revision):
            push = PushRevocations(entries)
            # Gateways and replicas first: one gateway stops more requests than any member can.
            for connection in sorted(self._endpoint.connections, key=lambda peer: peer.peer_role == Role.MEMBER):
                if connection.peer_role != Role.ANONYMOUS:
                    connection.send(push)

    async def _handle_restore(self, connection: Connection, request: RestoreRevocations) -> None:
        if self._restore_lock.locked():
            raise OverloadedError("another node's revocations are being restored")
        async with self._restore_lock:
            missing = {signed for signed in request.revocations if not self._registry.has_revocation(signed.revocation)}
            for signed in missing:
                verify_revocation(signed, self._authority.node_id)
            await self._restore_revocations([signed.revocation for signed in missing])

    async def _restore_revocations(self, revocations: list[Revocation]) -> None:
        missing = {revocation for revocation in revocations if not self._registry.has_revocation(revocation)}
        for revocation in missing:
            logger.warning("the store lacks revocation %s, which a node has seen; restoring it", revocation.key)
            if revocation.kind == RevocationKind.SERVICE:  # First, so that a retry repeats it.
                await self._registry.services.delete(revocation.subject_id)
            await self._registry.revoke(revocation, _RESTORED_REASON)
        if missing:
            await self._refresh_revocations()
