"""Decides at which address a node is dialled.

An untrusted node is dialled only at a host from which a service has seen it connect, so it cannot direct connections
to a third party. Behind NAT, that host is its router. A private host means something else on another network, so it
is given only to nodes that the service sees on a private network too.
"""

import enum
import functools
import ipaddress

from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import SERVICE_ROLES

_PRIVATE_NETWORKS = [
    ipaddress.ip_network(network)
    for network in (
        "10.0.0.0/8",
        "100.64.0.0/10",
        "169.254.0.0/16",
        "172.16.0.0/12",
        "192.168.0.0/16",
        "fc00::/7",
        "fe80::/10",
    )
]


class Scope(enum.IntEnum):
    LOOPBACK = 0
    PRIVATE = 1
    PUBLIC = 2


@functools.lru_cache(maxsize=1 << 14)
def get_scope(host: str) -> Scope:
    """`host` is an IP address, or empty for a connection that was reset at once."""
    if not host or (address := ipaddress.ip_address(host)).is_loopback:
        return Scope.LOOPBACK
    return Scope.PRIVATE if any(address in network for network in _PRIVATE_NETWORKS) else Scope.PUBLIC


def get_ip_version(host: str) -> int:
    return 6 if ":" in host else 4


def may_dial(dialler_host: str, target_host: str) -> bool:
    """Both are addresses as one service sees them."""
    return get_scope(dialler_host) <= get_scope(target_host)


def restrict_address(advertised: NodeAddress | None, connection: Connection) -> NodeAddress | None:
    """Return the address of the peer of `connection`, which has advertised `advertised`."""
    if advertised is None or not connection.peer_host:
        return None
    # The node ID is the certificate's, so a node that dials the address accepts no other peer.
    host = advertised.host if connection.peer_role in SERVICE_ROLES else connection.peer_host
    return NodeAddress(connection.peer_id, host, advertised.port)
