"""Collects the edges and signatures of a committed attempt. An edge counts only if it matches its commitment."""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path

from shardex.audit.routing_digests import DigestEdge
from shardex.chain.checks import FetchEdge, SignReceipt
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.scheduler.auditing.relay import (
    FETCH_TIMEOUT_S,
    HEDGE_BYTES_PER_S,
    BetweenSchedulersError,
    Relay,
    compute_fetch_timeout_s,
)
from shardex.gateway.scheduler.committed import EdgeReader, ExpectedPayment, Model
from shardex.gateway.scheduler.edges import Edge, collect_edge, compute_edge_digest
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.ledger.receipt import Receipt, SignedReceipt, sign_receipt, verify_receipt
from shardex.tasks import start_task
from shardex.trust.identity import Identity

SIGNATURE_TIMEOUT_S = 0.5
# The other end of an edge is also asked if the first is slower than this.
_HEDGE_DELAY_S = 0.25
_SLOW_UPLINK_BYTES_PER_S = 5e5


def compute_overdue_delay_s(size_bytes: int) -> float:
    return FETCH_TIMEOUT_S + size_bytes / _SLOW_UPLINK_BYTES_PER_S


def compute_hedge_delay_s(size_bytes: int) -> float:
    return _HEDGE_DELAY_S + size_bytes / HEDGE_BYTES_PER_S


def list_adopted_edge_sizes_bytes(model: Model, receipt: Receipt, edge_index: int) -> list[int]:
    """An adopted job may precede an upgrade from evidence format version 1. Only its digest shows which size it has."""
    sizes_bytes = [model.layout.get_edge_size_bytes(edge_index, receipt.token_count, receipt.prompt_token_count)]
    if model.layout.has_experts:
        sizes_bytes.append(DigestEdge(model.manifest.content, receipt, edge_index).size_bytes)
    return list(dict.fromkeys(sizes_bytes))


async def _wait_for_edge(fetches: list[asyncio.Task[Edge | None]], timeout_s: float | None) -> Edge | None:
    """Return the first edge that one of `fetches` supplies, or None once all have ended or `timeout_s` has passed."""
    with contextlib.suppress(TimeoutError):
        for fetch in asyncio.as_completed(fetches, timeout=timeout_s):
            if edge := await fetch:
                return edge
    return None


class RouteEvidence:
    def __init__(
        self,
        directory: Directory,
        relay: Relay,
        model: Model,
        receipts: Iterable[Receipt],
        read_edge: EdgeReader | None = None,
        has_reused_prefix: bool = False,
        payment: ExpectedPayment | None = None,
    ) -> None:
        """`read_edge` returns the gateway's own copies; an adopter asks for the saved ones instead."""
        self.relay = relay
        self.payment = payment
        self.model = model
        self.has_reused_prefix = has_reused_prefix
        self.receipts = {receipt.block_index: receipt for receipt in receipts}
        self.members = {index: directory.get_member(receipt.member_id) for index, receipt in self.receipts.items()}
        self.unresponsive_indices: set[int] = set()  # Their latest fetch got no answer, so they may hold the edge.
        self.has_saved_first_edge = False  # Only sought once the last edge is missing.
        self._read_edge = read_edge
        self._may_have_digests: bool | None = None  # None until the last edge has shown the ticket's format.

    def get_edge_size_bytes(self, edge_index: int) -> int:
        receipt = next(iter(self.receipts.values()))
        return self.model.layout.get_edge_size_bytes(edge_index, receipt.token_count, receipt.prompt_token_count)

    def estimate_memory_bytes(self) -> int:
        """Return the most that a check holds at once: one edge, and both ends' copies of the next."""
        return 3 * max(map(self.get_edge_size_bytes, range(self.model.layout.block_count + 1)))

    def list_holder_indices(self, edge_index: int) -> list[int]:
        return [index for index in (edge_index - 1, edge_index) if index in self.receipts]

    async def load_edge(self, edge_index: int, checked_index: int, temporary_directory: Path) -> Edge | None:
        """Return the gateway's copy or either end's. The end nearer to block `checked_index` is asked first.

        A saved copy is sought at every gateway, so that waits until the ends have failed or are overdue.
        Raise BetweenSchedulersError if no copy arrives, and one of the ends could not be asked.

        An inner edge of evidence format version 1 counts as missing if the ticket has today's format: two colluders can
        commit to any bytes, and false digests would leave their job undecided.
        """
        edge = await self._load_committed_edge(edge_index, checked_index, temporary_directory)
        if edge is None or len(edge) == self.get_edge_size_bytes(edge_index):
            return edge
        if edge_index == (last_index := self.model.layout.block_count):
            return edge
        # The gateway itself received and hashed the last edge, so no member has chosen its format.
        if self._may_have_digests is None and (
            last_edge := await self._load_committed_edge(last_index, checked_index, temporary_directory)
        ):
            layout = DigestEdge(self.model.manifest.content, self.receipts[last_index - 1], last_index)
            self._may_have_digests = len(last_edge) == layout.size_bytes
        return None if self._may_have_digests is False else edge

    async def _load_committed_edge(self, edge_index: int, checked_index: int, temporary_directory: Path) -> Edge | None:
        indices, errors = self.list_holder_indices(edge_index), list[BetweenSchedulersError]()

        async def fetch_copy(block_index: int) -> Edge | None:
            try:
                return await self._fetch_edge(block_index, edge_index, temporary_directory)
            except BetweenSchedulersError as error:
                errors.append(error)
                return None

        if self._read_edge and (edge := await self._verify_edge(edge_index, await self._read_edge(edge_index))):
            return edge
        size_bytes, fetches = self.get_edge_size_bytes(edge_index), []
        try:
            for index in sorted(indices, key=lambda index: abs(index - checked_index)):
                fetches.append(start_task(fetch_copy(index)))
                if edge := await _wait_for_edge(fetches, compute_hedge_delay_s(size_bytes)):
                    return edge
            if not self._read_edge:
                if edge := await _wait_for_edge(fetches, compute_overdue_delay_s(size_bytes)):
                    return edge
                if not errors:
                    fetches.append(start_task(self._load_saved_edge(edge_index)))
            if edge := await _wait_for_edge(fetches, None):
                return edge
        finally:
            for task in fetches:  # The slower copy must not outlive the check's memory reservation.
                task.cancel()
        if errors:
            raise errors[0]
        if edge_index not in self.receipts and not (self._read_edge or self.has_saved_first_edge):
            self.has_saved_first_edge = await self._load_saved_edge(0) is not None
        return None

    async def _load_saved_edge(self, edge_index: int) -> Edge | None:
        ticket_id = next(iter(self.receipts.values())).ticket_id
        for size_bytes in self._list_edge_sizes_bytes(edge_index):
            copy = await self.relay.fetch_saved_edge(ticket_id, edge_index, size_bytes)
            if edge := await self._verify_edge(edge_index, copy):
                return edge
        return None

    def _list_edge_sizes_bytes(self, edge_index: int) -> list[int]:
        if self._read_edge:
            return [self.get_edge_size_bytes(edge_index)]
        return list_adopted_edge_sizes_bytes(self.model, next(iter(self.receipts.values())), edge_index)

    async def _fetch_edge(self, block_index: int, edge_index: int, temporary_directory: Path) -> Edge | None:
        async def fetch_part(size_bytes: int, offset_bytes: int) -> bytes:
            request = FetchEdge(self.receipts[block_index].ticket_id, edge_index, size_bytes, offset_bytes)
            timeout_s = compute_fetch_timeout_s(size_bytes)
            return await self.relay.call_member(self.members[block_index], request, timeout_s, size_bytes)

        for edge_size_bytes in self._list_edge_sizes_bytes(edge_index):
            copy = None
            try:
                copy = await collect_edge(fetch_part, edge_size_bytes, temporary_directory)
            except BetweenSchedulersError:
                raise
            except UnavailableError:
                self.unresponsive_indices.add(block_index)
                return None
            except ShardexError:
                pass
            self.unresponsive_indices.discard(block_index)
            if edge := await self._verify_edge(edge_index, copy):
                return edge
        return None

    async def _verify_edge(self, edge_index: int, edge: Edge | None) -> Edge | None:
        if edge is None:
            return None
        receipt = self.receipts.get(edge_index) or self.receipts[edge_index - 1]
        expected_digest = receipt.input_digest if receipt.block_index == edge_index else receipt.output_digest
        return edge if await compute_edge_digest(edge, receipt.salt) == expected_digest else None


async def request_signature(relay: Relay, member: MemberState, receipt: Receipt, witness: Identity) -> SignedReceipt:
    """Return `receipt` signed by `member`, or else by `witness`, which attests to the member's verified tag."""
    with contextlib.suppress(ShardexError):
        signed = SignedReceipt(receipt, await relay.call_member(member, SignReceipt(receipt), SIGNATURE_TIMEOUT_S))
        verify_receipt(signed)
        return signed
    return sign_receipt(receipt, witness)
