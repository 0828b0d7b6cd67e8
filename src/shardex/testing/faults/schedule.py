"""Seeded fault schedules."""

import itertools
import random
from collections.abc import Collection
from typing import NamedTuple

from shardex.errors import InvalidInputError
from shardex.testing.faults.history import FaultKind
from shardex.trust.identity import Role

# Covers P3's 30 s, so that the cut-off node is asked again after the deadline.
REVOCATION_PARTITION_S = 36.0
SLOWDOWN_DURATION_S = 15.0
# The first is below every timeout; the others exceed the ledger's adoption timeout and the trust lease.
_DURATION_RANGES_S = ((0.2, 3.0), (5.0, 9.0), (21.0, 26.0))
_DURATION_WEIGHTS = (6, 3, 1)

NODE_ROLES = (Role.MEMBER, Role.GATEWAY, Role.COORDINATOR, Role.REPLICA, Role.STORE)
_CACHE_ROLES = (Role.MEMBER, Role.REPLICA)
ROLES_BY_KIND: dict[FaultKind, tuple[Role | None, ...]] = {
    FaultKind.KILL: NODE_ROLES,
    FaultKind.RESTART: NODE_ROLES,
    FaultKind.PAUSE: NODE_ROLES,
    FaultKind.PARTITION: NODE_ROLES,
    FaultKind.EMPTY_DISK: NODE_ROLES,
    FaultKind.OLD_DISK: NODE_ROLES,
    FaultKind.BIT_ROT: (*_CACHE_ROLES, Role.GATEWAY),
    FaultKind.FULL_DISK: _CACHE_ROLES,
    FaultKind.KILL_IN_DOWNLOAD: _CACHE_ROLES,
    FaultKind.POWER_CUT: (Role.MEMBER,),
    FaultKind.SHARED_OUTAGE: (Role.MEMBER,),
    FaultKind.SLOW_CPU: (Role.MEMBER,),
    FaultKind.SLOW_UPLINK: (Role.MEMBER,),
    FaultKind.REVOKE: (None,),
    FaultKind.REVOKE_IN_PARTITION: (Role.MEMBER, Role.GATEWAY, Role.COORDINATOR),
}


class PlannedFault(NamedTuple):
    kind: FaultKind
    role: Role | None
    duration_s: float
    seed: int  # Selects the node, and the byte to corrupt.


def create_schedule(
    seed: int, fault_count: int, kinds: Collection[FaultKind], roles: Collection[Role]
) -> list[PlannedFault]:
    """Return faults in rounds, each of which has every applicable (kind, role) pair once, in random order."""
    generator = random.Random(seed)
    pairs = [
        (kind, role)
        for kind, kind_roles in ROLES_BY_KIND.items()
        for role in kind_roles
        if kind in kinds and role in (None, *roles)
    ]
    if not pairs:
        raise InvalidInputError(f"no fault of kinds={', '.join(kinds)} applies to roles={', '.join(roles)}")
    rounds = (generator.sample(pairs, len(pairs)) for _ in itertools.count())
    return [
        PlannedFault(kind, role, _draw_duration_s(generator, kind), generator.getrandbits(32))
        for kind, role in itertools.islice(itertools.chain.from_iterable(rounds), fault_count)
    ]


def _draw_duration_s(generator: random.Random, kind: FaultKind) -> float:
    if kind == FaultKind.REVOKE_IN_PARTITION:
        return REVOCATION_PARTITION_S
    if kind in (FaultKind.SLOW_CPU, FaultKind.SLOW_UPLINK):
        return SLOWDOWN_DURATION_S
    (duration_range_s,) = generator.choices(_DURATION_RANGES_S, _DURATION_WEIGHTS)
    return generator.uniform(*duration_range_s)
