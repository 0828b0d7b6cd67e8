"""What running a request hands to auditing."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from shardex.chain.layout import ChainLayout
from shardex.chain.ticket import Ticket
from shardex.gateway.edges import Edge
from shardex.ledger.receipt import Receipt
from shardex.manifest.schema import VerifiedManifest


class Model(NamedTuple):
    manifest: VerifiedManifest
    layout: ChainLayout


class CommittedAttempt(NamedTuple):
    """The positions of one ticket for which every member's commitment was verified."""

    model: Model
    ticket: Ticket
    token_count: int
    edge_digests: list[bytes]  # By edge index.
    # Returns the gateway's copy of the first, the last or a witnessed edge, and None for any other edge index.
    read_edge: Callable[[int], Awaitable[Edge | None]]

    def create_receipt(self, block_index: int) -> Receipt:
        digests = self.edge_digests
        return self.ticket.create_receipt(block_index, self.token_count, digests[block_index], digests[block_index + 1])
