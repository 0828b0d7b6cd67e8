"""A node's standing connections to coordinators, and the trust lease that it holds through them."""

import asyncio
import functools
import logging
import math
import random

from blake3 import blake3

from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError, VerificationError
from shardex.node.directory import NodeDirectory, SavedTrust
from shardex.node.messages import (
    MAX_RESTORED_REVOCATION_COUNT,
    LeaseGrant,
    PushRevocations,
    RenewLease,
    RestoreRevocations,
)
from shardex.tasks import run_in_thread_to_completion, run_together, start_task, wait_for_event
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress, Request, ResponseT
from shardex.transport.plain_calls import call_plainly
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role
from shardex.trust.revocation import EMPTY_SET_DIGEST
from shardex.trust.signed_lease import create_lease_request, verify_lease
from shardex.trust.state import LEASE_DURATION_S, TrustState

logger = logging.getLogger(__name__)

RENEWAL_INTERVAL_S = 4.0
# After this long without a grant, the next coordinator is asked too. A late grant still counts.
HEDGE_DELAY_S = 3.0
RENEWAL_TIMEOUT_S = 15.0
CALL_TIMEOUT_S = 5.0
RETRY_DELAY_S = 1.0
FAILURE_MEMORY_S = 60.0  # Afterwards a recovered coordinator gets its share of the load again.
MEMBER_CONNECTION_COUNT = 2
# Handshakes are expensive, so a member tries other coordinators no more often than this.
SELECTION_INTERVAL_S = 10.0
# After all coordinators restart, a member's second handshake must not delay another's first.
SECOND_CONNECTION_DELAY_S = LEASE_DURATION_S
# The handshakes of a large co-op can outlast a lease, and both connected coordinators may be silent. So a node
# that gets no grant asks for a signed lease.
SIGNED_LEASE_MARGIN_S = 12.0  # Of its remaining lease.
MAX_UNCONNECTED_S = 90.0  # A node whose certificate is refused must still lose its lease.


class CoordinatorLink:
    """Members and publishers keep two connections; trusted roles keep one to every coordinator."""

    def __init__(
        self, endpoint: Endpoint, trust: TrustState, directory: NodeDirectory, seeds: list[NodeAddress], node_id: str
    ) -> None:
        self.pool = ConnectionPool(endpoint, Role.COORDINATOR, self._handle_connect)
        self.last_error = ""  # Why the last renewal failed; empty if it succeeded.
        self._endpoint = endpoint
        self._trust = trust
        self._directory = directory
        self._seeds = seeds
        self._node_id = node_id
        self._candidates: list[NodeAddress] = []
        self._is_connected_to_all = True
        self._has_been_connected = False
        self._single_until_s = 0.0  # Until then, no second coordinator is dialled unless the first one fails.
        self._renewed_at_s = -math.inf  # Through a connection.
        self._failed_lease_address: NodeAddress | None = None  # The last that gave no signed lease.
        self._failed_at_s: dict[str, float] = {}
        self._unresponsive_ids: set[str] = set()
        self._renewing_connections: set[Connection] = set()
        self._has_connected = asyncio.Event()
        self._has_renewed = asyncio.Event()
        self._must_dial = asyncio.Event()
        self._is_trust_unsaved = asyncio.Event()
        saved = directory.load_trust()
        trust.add_revocations(saved.revocations)
        self._coordinators = saved.coordinators
        self._saved_state = (trust.set_digest, self._coordinators)
        self._has_current_signatures = True
        trust.add_listener(self._is_trust_unsaved.set)
        endpoint.on_message(PushRevocations, self._handle_push, Role.COORDINATOR)

    async def run(self, is_connected_to_all: bool) -> None:
        self._is_connected_to_all = is_connected_to_all
        try:
            await run_together(
                self._keep_connections(),
                self._keep_lease(),
                self._watch_lease(),
                self._keep_trust_saved(),
            )
        finally:
            self.pool.close()

    def refresh_signatures(self) -> None:
        """Ask for all revocations with the next lease, and save them: only the current authority's can be restored."""
        self._has_current_signatures = False

    async def wait_for_lease(self) -> None:
        while not self._trust.has_lease:
            self._has_renewed.clear()
            await self._has_renewed.wait()

    async def call(self, request: Request[ResponseT], timeout_s: float = CALL_TIMEOUT_S) -> ResponseT:
        """Return the first answer to an idempotent request. Each coordinator is given `timeout_s`."""
        error = self._create_unreachable_error()
        for connection in sorted(self.pool.connections.values(), key=self._get_preference):
            try:
                return await connection.call(request, timeout_s)
            except UnavailableError as call_error:
                self._failed_at_s[connection.peer_id] = get_monotonic_s()
                error = call_error
        raise error

    def _get_preference(self, connection: Connection) -> tuple[float, bytes]:
        failed_at_s = self._failed_at_s.get(connection.peer_id, -math.inf)
        is_recent = get_monotonic_s() - failed_at_s < FAILURE_MEMORY_S
        return failed_at_s if is_recent else -math.inf, self._compute_rank(connection.peer_id)

    def _compute_rank(self, coordinator: str) -> bytes:
        """Order coordinators differently on each node, which spreads the load."""
        return blake3(f"{self._node_id}:{coordinator}".encode()).digest()

    def _create_unreachable_error(self) -> UnavailableError:
        addresses = ", ".join(f"{address.host}:{address.port}" for address in self._candidates)
        return UnavailableError(f"no coordinator is reachable at {addresses}")

    def _handle_connect(self, connection: Connection) -> None:
        self._has_connected.set()  # Renew now: pushes may have been missed.
        if self._has_been_connected and len(self.pool.connections) == 1 and not self._is_connected_to_all:
            self._single_until_s = get_monotonic_s() + SECOND_CONNECTION_DELAY_S
            self.pool.cancel_dials()
            connection.on_close(lambda _: self._end_single_connection())
        self._has_been_connected = True

    def _handle_push(self, connection: Connection, push: PushRevocations) -> None:
        self._trust.add_revocations(push.revocations)

    async def _keep_connections(self) -> None:
        keeps_order = False
        while True:
            # The cancelled second candidate has not failed. But if it is down, a flapping first must not hide a third.
            keeps_order = bool(self._single_until_s) and not keeps_order
            if self._single_until_s:
                await wait_for_event(self._must_dial, self._single_until_s - get_monotonic_s())
                self._single_until_s = 0.0
            if not keeps_order:
                self._order_candidates()
            self.pool.set_addresses(self._candidates[: None if self._is_connected_to_all else MEMBER_CONNECTION_COUNT])
            self._must_dial.clear()
            await wait_for_event(self._must_dial, SELECTION_INTERVAL_S * random.uniform(0.8, 1.2))

    def _order_candidates(self) -> None:
        """Add new coordinators, and move to the end those that were dialled and do not answer."""
        node_ids = {NodeAddress("", known.host, known.port): known.node_id for known in self._coordinators}
        addresses = {*self._seeds, *node_ids}
        dialled = self._candidates[:MEMBER_CONNECTION_COUNT]
        working_ids = self.pool.connections.keys() - self._unresponsive_ids
        self._unresponsive_ids.clear()
        failed = [address for address in dialled if node_ids.get(address) not in working_ids]
        if not failed and (not self._trust.has_lease or get_monotonic_s() > self._renewed_at_s + LEASE_DURATION_S):
            failed = dialled[:1]  # Both may be cut off from the store, while a third is not.
        added = sorted(addresses - set(self._candidates), key=lambda address: self._compute_rank(repr(address)))
        ordered = [address for address in self._candidates if address not in failed] + added + failed
        self._candidates = [address for address in ordered if address in addresses]

    async def _keep_lease(self) -> None:
        while True:
            self._has_connected.clear()
            delay_s = RENEWAL_INTERVAL_S if await self._renew_with_any() else RETRY_DELAY_S
            await wait_for_event(self._has_connected, delay_s * random.uniform(0.8, 1.0))

    async def _renew_with_any(self) -> bool:
        if not self.pool.connections:
            self.last_error = str(self._create_unreachable_error())
        for connection in sorted(
            set(self.pool.connections.values()) - self._renewing_connections, key=self._get_preference
        ):
            renewal = start_task(self._try_renewal(connection))
            await asyncio.wait([renewal], timeout=HEDGE_DELAY_S)
            if renewal.done() and renewal.result():
                return True
            self._failed_at_s[connection.peer_id] = get_monotonic_s()
        self._end_single_connection()
        await self._try_signed_lease()
        return False

    async def _try_signed_lease(self) -> None:
        trust, is_recent = self._trust, get_monotonic_s() < self._renewed_at_s + MAX_UNCONNECTED_S
        known_addresses = self._coordinators or self._seeds  # A coordinator grants leases before it has registered.
        addresses = [each for each in known_addresses if not trust.is_service_revoked(each.node_id)]
        if not (addresses and is_recent and trust.lease_remaining_s < SIGNED_LEASE_MARGIN_S):
            return
        # A silent coordinator takes CALL_TIMEOUT_S, so the next attempt must go to another.
        addresses = [each for each in addresses if each.node_id not in self.pool.connections] or addresses
        address = random.choice([each for each in addresses if each != self._failed_lease_address] or addresses)
        request = create_lease_request(trust.set_digest)
        requested_at_s = trust.get_time_s()
        try:
            answer = await call_plainly(address.host, address.port, request, CALL_TIMEOUT_S)
            authority_id = (
                self._endpoint.credentials.decode_authority_id()
            )  # A rotation may have replaced it meanwhile.
            trust.add_revocations(verify_lease(request, answer, authority_id))
        except (UnavailableError, VerificationError) as error:
            logger.debug("no signed lease: %s", error)
            self._failed_lease_address = address
        else:
            trust.extend_lease(requested_at_s)
            self._has_renewed.set()

    def _end_single_connection(self) -> None:
        if self._single_until_s:
            self._must_dial.set()

    async def _try_renewal(self, connection: Connection) -> bool:
        self._renewing_connections.add(connection)
        requested_at_s = get_monotonic_s()
        try:
            await self._renew_lease(connection, self._trust.get_time_s())
        except UnavailableError as error:
            self.last_error = str(error)
            # The connection stays open: redialling an overloaded coordinator would add a handshake to its load.
            if get_monotonic_s() - requested_at_s >= RENEWAL_TIMEOUT_S:
                self._unresponsive_ids.add(connection.peer_id)
            return False
        finally:
            self._renewing_connections.discard(connection)
        self.last_error = ""
        return True

    async def _renew_lease(self, connection: Connection, requested_at_s: float) -> None:
        set_digest = self._trust.set_digest if self._has_current_signatures else EMPTY_SET_DIGEST
        grant = await connection.call(RenewLease(set_digest), RENEWAL_TIMEOUT_S)
        self._trust.add_revocations(grant.revocations)
        if set_digest == EMPTY_SET_DIGEST and not self._has_current_signatures:
            self._has_current_signatures, self._saved_state = True, (b"", [])
            self._is_trust_unsaved.set()
        self._trust.extend_lease(requested_at_s)
        self._renewed_at_s = get_monotonic_s()
        self._has_renewed.set()
        if grant.coordinators != self._coordinators:
            self._coordinators = grant.coordinators
            self._is_trust_unsaved.set()
        if grant.is_complete:
            await self._restore_revocations(connection, grant)

    async def _restore_revocations(self, connection: Connection, grant: LeaseGrant) -> None:
        """Return the revocations that only this node knows. A later renewal returns any beyond the limit."""
        granted = {signed.revocation for signed in grant.revocations}
        missing = [signed for revocation, signed in self._trust.revocations.items() if revocation not in granted]
        if missing:
            try:
                await connection.call(RestoreRevocations(missing[:MAX_RESTORED_REVOCATION_COUNT]), CALL_TIMEOUT_S)
            except ShardexError as error:
                logger.warning("cannot return %d revocations to the store: %s", len(missing), error)

    async def _watch_lease(self) -> None:
        while True:
            while not self._trust.has_lease:
                self._has_renewed.clear()
                await wait_for_event(self._has_renewed, SELECTION_INTERVAL_S)
                if not self._has_renewed.is_set():
                    logger.warning("waiting for a trust lease: %s", self.last_error)
            logger.info("trust lease acquired")
            while self._trust.has_lease:
                await asyncio.sleep(self._trust.lease_remaining_s)
            logger.warning("trust lease expired; refusing all work: %s", self.last_error)
            self._trust.announce_lease_loss()

    async def _keep_trust_saved(self) -> None:
        while True:
            await self._is_trust_unsaved.wait()
            self._is_trust_unsaved.clear()
            state = (self._trust.set_digest, self._coordinators)
            if state == self._saved_state:
                continue
            saved = SavedTrust(revocations=list(self._trust.revocations.values()), coordinators=self._coordinators)
            try:
                await run_in_thread_to_completion(functools.partial(self._directory.save_trust, saved))
                self._saved_state = state
            except OSError as error:
                logger.warning("cannot save %s: %s", self._directory.trust_path, error)
                await asyncio.sleep(RENEWAL_INTERVAL_S)
                self._is_trust_unsaved.set()
