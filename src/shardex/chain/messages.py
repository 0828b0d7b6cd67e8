"""The messages that run a request through a chain."""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from shardex.chain.ticket import SealedTicket, TicketId
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.transport.messages import Message, NodeAddress, Request

MAX_LINK_COUNT = 24
MAX_LOADED_BLOCK_COUNT = 256

Count = Annotated[int, Meta(ge=0, le=1 << 31)]
HexId = Annotated[str, Meta(max_length=64)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]


class Commitment(Struct, frozen=True, array_like=True, gc=False):
    """The part of a signed receipt that the gateway cannot derive from the ticket; not yet verified."""

    input_digest: Digest
    output_digest: Digest
    signature: Annotated[bytes, Meta(max_length=64)]


class Step(Message, gc=False):
    """Consecutive positions of one request on one edge. The step on the last edge holds one sampled row."""

    ticket_id: TicketId
    edge_index: Count
    position: Count
    payload: bytes
    custody_mark: Annotated[int, Meta(ge=0)] = 0  # The XOR of the earlier blocks' marks; see chain.ticket.
    ticket: SealedTicket | None = None  # With position 0.
    # With the ticket's last position: those of the earlier blocks, which saves a round trip to each member.
    commitments: Annotated[tuple[Commitment | None, ...], Meta(max_length=MAX_BLOCK_COUNT)] = ()


class FailureCause(enum.IntEnum):
    BUSY = 0  # The member lacks the memory, the block or a trust lease.
    LINK = 1  # A direct edge of the job broke.
    INPUT = 2  # The member refused its input.


class JobFailed(Message):
    """Member to gateway."""

    ticket_id: TicketId
    cause: FailureCause
    reason: Annotated[str, Meta(max_length=1000)]


class EndJob(Request[Commitment]):
    """Gateway to member: stop the job, and sign for its first `token_count` positions."""

    ticket_id: bytes
    token_count: int


class ReleaseJobs(Message):
    """Gateway to member: stop these jobs and discard their tensors."""

    ticket_ids: list[bytes]


class QueryProgress(Request[Count]):
    """Gateway to member: the number of positions of the job that it has computed."""

    ticket_id: bytes


class Ping(Request[None]):
    """Gateway to member."""


class RequestSession(Message):
    """Member to gateway: the first message on the connection that carries its jobs."""


class OpenSession(Message):
    """Gateway to member: the key that authenticates tickets while this connection lasts."""

    session_key: bytes


class MemberStatus(Message):
    """Member to gateway, after OpenSession and on every change."""

    address: NodeAddress | None  # None if the member accepts no inbound connection.
    loaded_blocks: Annotated[list[tuple[HexId, int]], Meta(max_length=MAX_LOADED_BLOCK_COUNT)]
    linked_member_ids: Annotated[list[HexId], Meta(max_length=MAX_LINK_COUNT)]


class OpenLink(Message):
    """Gateway to member: dial this neighbour."""

    address: NodeAddress


class AcceptLink(Request[None]):
    """Member to member: use this connection for steps."""
