"""The swarm's wire messages. docs/shard-transfer.md describes the exchanges."""

from typing import Annotated

from msgspec import Meta, Struct

from shardex.transport.messages import Message, NodeAddress, Request
from shardex.transport.traversal_messages import Introduction
from shardex.trust.identity import NodeId

PROTOCOL_VERSION = 1
NONCE_SIZE_BYTES = 16
MAX_PEER_COUNT = 8
MAX_EXCLUDED_COUNT = 128
MAX_TOGGLE_COUNT = 256
MAX_CANDIDATE_COUNT = 4
MAX_WINDOW_COUNT = 8  # Chunks on one link and direction that are offered and not yet sent.

ChunkIndex = Annotated[int, Meta(ge=0)]  # Counted across all the shards of a file.
Nonce = Annotated[bytes, Meta(min_length=NONCE_SIZE_BYTES, max_length=NONCE_SIZE_BYTES)]
Toggles = Annotated[tuple[ChunkIndex, ...], Meta(max_length=MAX_TOGGLE_COUNT)]


class FileId(Struct, frozen=True, array_like=True):
    manifest_id: Annotated[str, Meta(max_length=64)]
    path: Annotated[str, Meta(max_length=256)]


# Over mutual TLS, between a node and a tracker.


class AnnounceFile(Message):
    file_id: FileId
    address: NodeAddress | None  # None for an outbound-only node.
    is_complete: bool


class WithdrawFile(Message):
    file_id: FileId


class PeerList(Struct, array_like=True):
    addresses: list[NodeAddress]
    introductions: list[Introduction]
    dialler_count: int  # Holders that were asked to dial the caller.


class FindPeers(Request[PeerList]):
    file_id: FileId
    peer_count: Annotated[int, Meta(ge=0, le=MAX_PEER_COUNT)]  # Of members; an origin is additional.
    excluded_ids: Annotated[frozenset[NodeId], Meta(max_length=MAX_EXCLUDED_COUNT)]
    needs_origin: bool


class IntroducePeer(Message):
    """Asks an outbound-only holder to dial a downloader."""

    file_id: FileId
    address: NodeAddress


class ReportTampering(Message):
    file_id: FileId
    source_id: NodeId
    chunk_index: ChunkIndex


class AuditSource(Request[None]):
    """Tracker to replica: fetch from the reported source."""

    report: ReportTampering
    address: NodeAddress | None


class RequestIntroduction(Message):
    """Replica to tracker: introduce `address` to the outbound-only `source_id`."""

    file_id: FileId
    source_id: NodeId
    address: NodeAddress


# Over mutual TLS, between two peers.


class LinkTicket(Struct, array_like=True):
    """Lets the caller open links to the issuer's plain TCP `port`."""

    port: Annotated[int, Meta(ge=1, le=65535)]
    expiry_s: int  # On the issuer's clock.
    key: Annotated[bytes, Meta(min_length=32, max_length=32)]


class GetLinkTicket(Request[LinkTicket]):
    pass


# Over plain TCP, on a link.


class Hello(Message):
    protocol_version: int
    node_id: NodeId
    ticket_expiry_s: int
    nonce: Nonce


class Welcome(Message):
    nonce: Nonce


class Bitmap(Message):
    """The chunks that the sender does not need: it holds them, or has accepted an offer of them."""

    file_id: FileId
    bits: bytes  # Little-endian.
    is_complete: bool


class Update(Message):
    toggles: Toggles  # Bits of the sender's bitmap that have changed since its last message.


class Offer(Update):
    """The sender can upload one of `candidates` now; it prefers the earlier ones."""

    candidates: Annotated[tuple[ChunkIndex, ...], Meta(min_length=1, max_length=MAX_CANDIDATE_COUNT)]


class Answer(Update):
    """Answers the oldest unanswered offer."""

    chunk_index: ChunkIndex | None  # None declines.
    needs_leaves: bool


class Chunk(Message):
    """Followed by the chunk's bytes, which `leaf` authenticates."""

    chunk_index: ChunkIndex
    leaf: bytes
    leaves: bytes  # All the leaves of the chunk's shard, if the answer asked for them.


LinkMessage = Hello | Welcome | Bitmap | Update | Offer | Answer | Chunk
