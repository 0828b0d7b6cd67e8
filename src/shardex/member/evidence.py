"""Answers checks from the spool, also after a restart and without the block, and supplies replacements' edges."""

import collections

from blake3 import blake3

from shardex.chain.checks import FetchEdge, SignReceipt
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import FetchNeighbourPrefix
from shardex.chain.spool import Spool
from shardex.errors import NotFoundError
from shardex.ledger.receipt import sign_receipt
from shardex.member.behavior import Behavior
from shardex.member.runner import GatewaySession
from shardex.node.runtime import Node
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

_MAX_SUPPLIED_EDGE_COUNT = 4096


class EvidenceServer:
    def __init__(self, node: Node, behavior: Behavior, spool: Spool, sessions: dict[str, GatewaySession]) -> None:
        self._node = node
        self._behavior = behavior
        self._spool = spool
        self._sessions = sessions
        # The positions that neighbours have read, by the resumed ticket's ID and the edge index; oldest first.
        self._supplied_counts = collections.OrderedDict[tuple[bytes, int], int]()
        node.endpoint.on_request(FetchNeighbourPrefix, self._supply_prefix, Role.MEMBER)
        node.endpoint.on_request(FetchEdge, self._read_edge, Role.GATEWAY)
        node.endpoint.on_request(SignReceipt, self._sign_receipt, Role.GATEWAY)

    async def _read_edge(self, _: Connection, request: FetchEdge) -> bytes:
        stored = await self._spool.read_edge(
            request.ticket_id, request.edge_index, request.size_bytes, request.offset_bytes
        )
        tensor = self._behavior.alter_evidence(request, stored)
        if tensor is None:
            raise NotFoundError(f"edge_index={request.edge_index} was withheld")
        return tensor

    async def _supply_prefix(self, connection: Connection, request: FetchNeighbourPrefix) -> bytes:
        """Let the other end of a resumed ticket's direct edge read each of its cached rows once."""
        if (session := self._sessions.get(request.ticket.gateway_id)) is None:
            raise NotFoundError(f"there is no session with gateway_id={request.ticket.gateway_id}")
        ticket, _ = session.verifier.verify_ticket(request.ticket, request.block_index)
        layout = ChainLayout((await self._node.get_manifest(ticket.manifest_id)).content)
        edge_index, stop_position = request.edge_index, request.position + request.token_count
        key, end_ids = (ticket.ticket_id, edge_index), {self._node.identity.node_id, connection.peer_id}
        if not (
            ticket.is_resumed
            and set(ticket.member_ids[edge_index - 1 : edge_index + 1]) == end_ids
            and not ticket.relayed_edges[edge_index]
            and 0 < request.token_count <= layout.fetch_token_count
            and self._supplied_counts.get(key, 0) <= request.position
            and stop_position <= ticket.cached_token_count
        ):
            raise NotFoundError(f"member_id={connection.peer_id} may not read these rows of edge_index={edge_index}")
        self._supplied_counts[key] = stop_position
        if len(self._supplied_counts) > _MAX_SUPPLIED_EDGE_COUNT:
            self._supplied_counts.popitem(last=False)
        row_size_bytes = layout.row_sizes_bytes[edge_index]
        size_bytes, offset_bytes = request.token_count * row_size_bytes, request.position * row_size_bytes
        return await self._read_edge(
            connection, FetchEdge(ticket.prefix_ticket_id, edge_index, size_bytes, offset_bytes)
        )

    async def _sign_receipt(self, _: Connection, request: SignReceipt) -> bytes:
        receipt = request.receipt
        if receipt.member_id != self._node.identity.node_id:
            raise NotFoundError(f"the receipt has another member_id={receipt.member_id}")
        layout = ChainLayout((await self._node.get_manifest(receipt.manifest_id)).content)
        for edge_index, digest in enumerate((receipt.input_digest, receipt.output_digest), receipt.block_index):
            size_bytes = layout.get_edge_size_bytes(edge_index, receipt.token_count, receipt.prompt_token_count)
            hasher = blake3(receipt.salt)
            async for part in self._spool.iterate_parts(receipt.ticket_id, edge_index, size_bytes):
                hasher.update(part)
            if hasher.digest() != digest:
                raise NotFoundError(f"the spool's copy of edge_index={edge_index} does not match the receipt")
        signature = self._behavior.alter_signature(receipt, sign_receipt(receipt, self._node.identity).signature)
        if signature is None:
            raise NotFoundError("the signature was withheld")
        return signature
