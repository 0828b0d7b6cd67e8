"""What running a request hands to auditing."""

from typing import NamedTuple, Protocol

from shardex.chain.layout import ChainLayout
from shardex.chain.ticket import Ticket
from shardex.gateway.edges import Edge
from shardex.ledger.receipt import Receipt
from shardex.manifest.schema import VerifiedManifest


class Model(NamedTuple):
    manifest: VerifiedManifest
    layout: ChainLayout


class EdgeReader(Protocol):
    async def __call__(self, edge_index: int, offset_bytes: int = 0) -> Edge | None:
        """Return the gateway's copy of the first, the last or a witnessed edge, and None for any other edge index."""


class CommittedAttempt(NamedTuple):
    """The positions of one ticket for which every member's commitment was verified."""

    model: Model
    ticket: Ticket
    token_count: int
    edge_digests: list[bytes]  # By edge index.
    read_edge: EdgeReader

    def create_receipt(self, block_index: int) -> Receipt:
        digests = self.edge_digests
        return self.ticket.create_receipt(block_index, self.token_count, digests[block_index], digests[block_index + 1])
