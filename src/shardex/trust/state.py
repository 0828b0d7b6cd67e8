"""What a node currently trusts. This module performs no I/O."""

import math
from collections.abc import Callable, Iterable

from shardex.clock import LeaseClock
from shardex.errors import LeaseExpiredError, RevokedError
from shardex.manifest.schema import VerifiedManifest
from shardex.trust.revocation import (
    EMPTY_SET_DIGEST,
    Revocation,
    RevocationKind,
    SignedRevocation,
    extend_set_digest,
)

LEASE_DURATION_S = 20.0
# A step of the wall clock shortens a lease by at most this, so a connected node renews it before it expires.
MAX_CLOCK_STEP_S = 12.0


class TrustState:
    """The revocations that a node knows, and the lease that bounds how stale that knowledge can be.

    A new instance has no lease, so it refuses every manifest until `extend_lease` is called.
    """

    def __init__(self, get_time_s: Callable[[], float] | None = None) -> None:
        self.revocations: dict[Revocation, SignedRevocation] = {}
        self.set_digest = EMPTY_SET_DIGEST
        self.get_time_s = get_time_s or LeaseClock(MAX_CLOCK_STEP_S).get_time_s
        self._lease_expiry_s = -math.inf
        self._is_lease_loss_announced = True
        self._revoked_ids: dict[RevocationKind, set[str]] = {kind: set() for kind in RevocationKind}
        self._revoked_manifest_ids = self._revoked_ids[RevocationKind.MANIFEST]
        self._revoked_signer_ids = self._revoked_ids[RevocationKind.SIGNER]
        self._convicted_ids = self._revoked_ids[RevocationKind.MEMBER]
        self._listeners: list[Callable[[], None]] = []

    def require(self, manifest: VerifiedManifest) -> None:
        """Raise RevokedError or LeaseExpiredError unless `manifest` may be used at this instant."""
        if manifest.manifest_id in self._revoked_manifest_ids:
            raise RevokedError(f"manifest_id={manifest.manifest_id} is revoked")
        if manifest.content.signer_id in self._revoked_signer_ids:
            raise RevokedError(f"signer_id={manifest.content.signer_id} is revoked")
        if self.get_time_s() >= self._lease_expiry_s:
            raise LeaseExpiredError(f"no coordinator has granted a trust lease in the last {LEASE_DURATION_S:g} s")

    def is_revoked(self, manifest: VerifiedManifest) -> bool:
        return (
            manifest.manifest_id in self._revoked_manifest_ids or manifest.content.signer_id in self._revoked_signer_ids
        )

    def is_convicted(self, node_id: str) -> bool:
        return node_id in self._convicted_ids

    def is_service_revoked(self, node_id: str) -> bool:
        return node_id in self._revoked_ids[RevocationKind.SERVICE]

    @property
    def lease_remaining_s(self) -> float:
        return max(0.0, self._lease_expiry_s - self.get_time_s())

    @property
    def has_lease(self) -> bool:
        return self.get_time_s() < self._lease_expiry_s

    def add_listener(self, callback: Callable[[], None]) -> None:
        """Call `callback()` after a new revocation, a new conviction or the loss of the lease."""
        self._listeners.append(callback)

    def add_revocations(self, revocations: Iterable[SignedRevocation]) -> None:
        """Apply revocations that came from a coordinator or from this node's own disk."""
        previous_count = len(self.revocations)
        for signed in revocations:
            is_new = signed.revocation not in self.revocations
            self.revocations[signed.revocation] = signed  # A rotated authority signs the known ones again.
            if is_new:
                self._revoked_ids[signed.revocation.kind].add(signed.revocation.subject_id)
                self.set_digest = extend_set_digest(self.set_digest, signed.revocation)
        if len(self.revocations) > previous_count:
            self._notify_listeners()

    def extend_lease(self, requested_at_s: float) -> None:
        """Record a lease whose request was sent at `requested_at_s`, by `get_time_s`. Apply its revocations first."""
        self._lease_expiry_s = max(self._lease_expiry_s, requested_at_s + LEASE_DURATION_S)
        if self.has_lease:
            self._is_lease_loss_announced = False

    def announce_lease_loss(self) -> None:
        """Notify the listeners, once per loss, if the lease has expired. `require` does not depend on this."""
        if not self.has_lease and not self._is_lease_loss_announced:
            self._is_lease_loss_announced = True
            self._notify_listeners()

    def _notify_listeners(self) -> None:
        for callback in self._listeners:
            callback()
