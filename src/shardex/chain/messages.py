"""The messages that run a request through a chain."""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from shardex.chain.commitments import DIGEST_SIZE_BYTES
from shardex.chain.layout import JobSize
from shardex.chain.ticket import SealedTicket, Ticket, TicketId
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.transport.messages import Message, NodeAddress, Request

MAX_LINK_COUNT = 24
NEAR_ROUND_TRIP_S = 0.06  # Above that of two home links in one country, and below that across an ocean.
MAX_LOADED_BLOCK_COUNT = 256

Count = Annotated[int, Meta(ge=0, le=1 << 31)]
HexId = Annotated[str, Meta(max_length=64)]

Commitments = Annotated[bytes, Meta(max_length=MAX_BLOCK_COUNT * DIGEST_SIZE_BYTES)]


class Step(Struct, gc=False):
    """Consecutive positions of one request on one edge; see chain.frames. On the last edge, it is one sampled row."""

    ticket_id: TicketId
    position: Count
    payload: bytes
    # The output digest and the tag of each earlier block, if the step leads to a token; see chain.commitments.
    digests: Commitments = b""
    tags: Commitments = b""
    ticket: SealedTicket | None = None  # With the job's first step.
    # Speculative jobs only; see chain.branches.
    branch: Count = 0
    rollback_tags: Commitments = b""  # With the first step of a branch.
    job_count: Count = 0  # The most running jobs at any earlier block's member, as they report it.
    stops_drafts: bool = False  # An earlier block's member has no spool space for further drafts of this job.


class FailureCause(enum.IntEnum):
    BUSY = 0  # The member lacks the block, or is stopping.
    LINK = 1  # A direct edge of the job broke.
    INPUT = 2  # The member refused its input.
    FULL = 3  # The member cannot reserve the memory or the spool space for a job's next positions.
    NO_PREFIX = 4  # The member no longer holds the prefix that the job extends.
    NO_LEASE = 5


class JobFailed(Message):
    """Member to gateway."""

    ticket_id: TicketId
    cause: FailureCause
    reason: Annotated[str, Meta(max_length=1000)]


class StartJob(Request[None]):
    """Gateway to member: reserve a job's resources before its first step. A JobFailed precedes the response."""

    ticket_id: TicketId
    block_index: Count
    ticket: SealedTicket


class ExtendJob(Request[None]):
    """Gateway to member: reserve and accept a job's first `token_count` positions. A JobFailed precedes a refusal."""

    ticket_id: TicketId
    token_count: Count


class EndJob(Message):
    """Gateway to member: stop a job before its ticket's last position. Its tensors remain evidence."""

    ticket_id: bytes
    may_be_resumed: bool = False  # The member then keeps the job's KV cache for the ticket that continues it.


class ReleaseJobs(Message):
    """Gateway to member: stop these jobs and discard their tensors."""

    ticket_ids: list[bytes]


class ExpireJobs(Message):
    """Gateway to member: discard the tensors of every job that ended over `max_age_s` ago, except `retained_ids`."""

    max_age_s: float
    retained_ids: list[bytes]  # Tickets with a suspension, which may last indefinitely.


class FetchPrefix(Request[bytes]):
    """Member to gateway: rows of an edge of the ticket that the job of `ticket_id` resumes. Each is supplied once."""

    ticket_id: TicketId
    edge_index: Count
    position: Count
    token_count: Count


class FetchNeighbourPrefix(Request[bytes]):
    """Member to member: like FetchPrefix, for a direct edge of the resumed `ticket`, which authorizes the request."""

    ticket: SealedTicket
    block_index: Count  # Of the member that is asked.
    edge_index: Count
    position: Count
    token_count: Count


class PreparePrefix(Request[None]):
    """Gateway to member: rebuild and retain the cached positions of `ticket`, which another member still runs."""

    ticket: Ticket
    block_index: int


class JobProgress(Struct, frozen=True, array_like=True, gc=False):
    """Position counts, as a member reports them."""

    received_count: Count = 0
    computed_count: Count = 0
    has_ended: bool = False
    activity_count: int = 0  # Grows while the member receives or computes any job.


class QueryProgress(Request[JobProgress]):
    """Gateway to member. The positions of another branch do not count."""

    ticket_id: bytes
    branch: int = 0


class Ping(Request[None]):
    """Gateway to member, or member to a silent gateway that has jobs on it."""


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
    max_job_size: JobSize
    has_other_scheduler: bool = False  # It then offers no block. The gateway may not know of the move yet.
    # Those of `linked_member_ids` whose shortest round trip is under NEAR_ROUND_TRIP_S.
    near_member_ids: Annotated[tuple[HexId, ...], Meta(max_length=MAX_LINK_COUNT)] = ()


class OpenLink(Message):
    """Gateway to member: dial this neighbour."""

    address: NodeAddress


class AcceptLink(Request[None]):
    """Member to member: use this connection for steps."""
