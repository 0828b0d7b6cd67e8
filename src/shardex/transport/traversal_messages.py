"""Messages between a node that may be behind NAT and a service that introduces it. See docs/networks.md."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from shardex.transport.messages import Message, Request
from shardex.transport.observation import Observation

TOKEN_SIZE_BYTES = 16
KEY_SIZE_BYTES = 32

Port = Annotated[int, Meta(ge=0, le=65535)]
Token = Annotated[bytes, Meta(max_length=TOKEN_SIZE_BYTES)]


class ReportRoute(Request[None]):
    """Node to service: how it is reachable over the IP version of `observation`."""

    observation: Observation
    is_traversable: bool  # Its router gives a local port the same public port for every destination.
    listen_port: Port  # 0 unless a coordinator has dialled it.


class WithdrawRoute(Request[None]):
    ip_version: int


class VerifyPorts(Request[None]):
    """Node to coordinator: dial these ports at the observed host."""

    observation: Observation
    listen_port: Port
    swarm_port: Port


class Introduction(Struct, frozen=True, array_like=True):
    """Lets its holder ask the service that issued it for a rendezvous with `node_id`."""

    node_id: str
    ip_version: Literal[4, 6]
    token: Token


class Rendezvous(Struct, frozen=True, array_like=True):
    """The peer to dial now."""

    node_id: str
    host: str
    port: Port
    key: bytes  # Known only to the two peers and the service.


class RequestRendezvous(Request[Rendezvous]):
    token: Token
    observation: Observation  # Of the port from which the caller will dial.


class OfferRendezvous(Request[Observation]):
    """Service to the introduced node, which answers with the observation of the port from which it dials."""

    rendezvous: Rendezvous


class OpenIntroducedLink(Message):
    """Gateway to member: link with this chain neighbour."""

    introduction: Introduction
