"""Evidence files that are too large for the store. They stay on the disk of the replica that convicted."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator

from blake3 import blake3

from shardex.errors import NotFoundError, UnavailableError
from shardex.files import sync_directory, write_atomically
from shardex.node.runtime import Node
from shardex.store.blob import MAX_BLOB_SIZE_BYTES
from shardex.transport.connection import Connection
from shardex.transport.messages import Request
from shardex.trust.identity import Role

CHUNK_SIZE_BYTES = 1 << 20
_DIRECTORY_NAME = "evidence"
_CALL_TIMEOUT_S = 60.0


class ReadEvidence(Request[bytes]):
    """Gateway to replica: one chunk of an evidence file; empty after its end."""

    digest: bytes
    chunk_index: int


async def convict_with_evidence(node: Node, member_id: str, reason: str, content: bytes) -> None:
    """Return once the conviction and the evidence file `content` are durable."""
    if len(content) <= MAX_BLOB_SIZE_BYTES:
        await node.registry.convict(member_id, reason, content)
        return
    directory = node.data_directory / _DIRECTORY_NAME

    def write_file() -> str:
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(node.data_directory)
        write_atomically(directory / (blob_id := blake3(content).hexdigest()), content)
        return blob_id

    try:
        blob_id = await asyncio.to_thread(write_file)
    except OSError as error:
        raise UnavailableError(f"cannot write size_bytes={len(content)} to {directory}: {error}") from None
    await node.registry.record_conviction(member_id, reason, blob_id, node.node_id)


async def answer_read(node: Node, connection: Connection, request: ReadEvidence) -> bytes:
    def read_chunk() -> bytes:
        with (node.data_directory / _DIRECTORY_NAME / request.digest.hex()).open("rb") as file:
            file.seek(request.chunk_index * CHUNK_SIZE_BYTES)
            return file.read(CHUNK_SIZE_BYTES)

    try:
        return await asyncio.to_thread(read_chunk)
    except OSError as error:
        raise NotFoundError(f"replica_id={node.node_id} cannot read the evidence: {error.strerror}") from None


async def stream_evidence(node: Node, member_id: str) -> AsyncGenerator[bytes, None]:
    """Yield a conviction's evidence file. If it is damaged, raise NotFoundError, at the latest after the last chunk."""
    conviction = await node.registry.convictions.get(member_id)
    if conviction is None or not conviction.evidence_replica_id:
        yield await node.registry.read_evidence(member_id)
        return
    if not (service := await node.registry.services.get(conviction.evidence_replica_id)):
        raise NotFoundError(f"the evidence is on replica_id={conviction.evidence_replica_id}, which was removed")
    address, digest, hasher = service.address, bytes.fromhex(conviction.evidence_blob_id), blake3()
    connection = await node.endpoint.connect(address.host, address.port, Role.REPLICA, address.node_id)
    with contextlib.closing(connection):
        for chunk_index in itertools.count():
            if not (chunk := await connection.call(ReadEvidence(digest, chunk_index), _CALL_TIMEOUT_S)):
                break
            hasher.update(chunk)
            yield chunk
    if hasher.digest() != digest:
        raise NotFoundError(f"the evidence on replica_id={address.node_id} is damaged")
