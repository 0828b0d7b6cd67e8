"""Answers a gateway's checks from the spool, also after a restart and without the block."""

from blake3 import blake3

from shardex.chain.checks import FetchEdge, SignReceipt
from shardex.chain.layout import ChainLayout
from shardex.chain.spool import Spool
from shardex.errors import NotFoundError
from shardex.ledger.receipt import sign_receipt
from shardex.member.behavior import Behavior
from shardex.node.runtime import Node
from shardex.transport.connection import Connection
from shardex.trust.identity import Role


class EvidenceServer:
    def __init__(self, node: Node, behavior: Behavior, spool: Spool) -> None:
        self._node = node
        self._behavior = behavior
        self._spool = spool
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
