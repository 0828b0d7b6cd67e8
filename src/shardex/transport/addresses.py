"""Decides which address a peer may have other nodes dial."""

import functools
import ipaddress

from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import SERVICE_ROLES


def restrict_address(advertised: NodeAddress | None, connection: Connection) -> NodeAddress | None:
    """Return the address at which to dial the peer of `connection`, which has advertised `advertised`.

    An untrusted peer that connects from a public address is dialled only there, so it cannot direct connections to
    a third party. Behind NAT, that is the router that forwards its port. A peer that connects from a private address
    is on the operator's network, where only it knows how others reach it.
    """
    if advertised is None:
        return None
    is_restricted = connection.peer_role not in SERVICE_ROLES and _is_public(connection.peer_host)
    # The node ID is the certificate's, so a node that dials the address accepts no other peer.
    return NodeAddress(connection.peer_id, connection.peer_host if is_restricted else advertised.host, advertised.port)


@functools.lru_cache(maxsize=1 << 14)
def _is_public(host: str) -> bool:
    """An empty `host`, of a connection that was reset at once, counts as public."""
    return not host or ipaddress.ip_address(host).is_global
