"""What running a request hands to auditing."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from shardex.chain.layout import ChainLayout
from shardex.chain.ticket import Ticket
from shardex.gateway.scheduler.edges import Edge
from shardex.ledger.receipt import Receipt
from shardex.manifest.schema import VerifiedManifest


class Model(NamedTuple):
    manifest: VerifiedManifest
    layout: ChainLayout


class EdgeReader(Protocol):
    async def __call__(self, edge_index: int, offset_bytes: int = 0) -> Edge | None:
        """Return the gateway's copy of the first, the last or a witnessed edge, and None for any other edge index."""


class ExpectedPayment:
    """The credit of each job of an attempt that is checked before any output is delivered."""

    def __init__(self, credit: int) -> None:
        self.credit = credit
        self.is_made: bool | None = None
        self._callbacks: list[Callable[[], None]] = []

    def add_callback(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the payment is made, if ever."""
        if self.is_made:
            callback()
        else:
            self._callbacks.append(callback)

    def resolve_payment(self, is_made: bool) -> None:
        self.is_made = is_made
        while is_made and self._callbacks:
            self._callbacks.pop()()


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
