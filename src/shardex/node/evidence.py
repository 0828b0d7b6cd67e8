"""Evidence files that are too large for the store. The replica that convicts writes one, and others copy it."""

import asyncio
import contextlib
import logging
import random
from collections.abc import AsyncGenerator
from pathlib import Path

from blake3 import blake3

from shardex.errors import NotFoundError, UnavailableError
from shardex.files import sync_directory, write_atomically
from shardex.node.runtime import Node
from shardex.registry.holdings import Holdings
from shardex.store.blob import MAX_BLOB_SIZE_BYTES
from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress, Request
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

# Evidence is never deleted. Even that of 6,000 convictions must leave most of the store's quota of 8 GiB free.
MAX_STORED_SIZE_BYTES = 256 << 10
CHUNK_SIZE_BYTES = 1 << 20
_DIRECTORY_NAME = "evidence"
_CALL_TIMEOUT_S = 60.0


class ReadEvidence(Request[bytes]):
    """Gateway or replica to replica: one chunk of an evidence file; empty after its end."""

    digest: bytes
    chunk_index: int


def get_evidence_directory(node: Node) -> Path:
    return node.data_directory / _DIRECTORY_NAME


def create_evidence_directory(node: Node) -> Path:
    (directory := get_evidence_directory(node)).mkdir(mode=0o700, exist_ok=True)
    sync_directory(node.data_directory)
    return directory


async def convict_with_evidence(node: Node, member_id: str, reason: str, content: bytes) -> None:
    """Return once the conviction and the evidence file `content` are durable."""
    if len(content) <= MAX_STORED_SIZE_BYTES:
        await node.registry.convict(member_id, reason, content)
        return
    directory = get_evidence_directory(node)

    def write_file() -> str:
        create_evidence_directory(node)
        write_atomically(directory / (blob_id := blake3(content).hexdigest()), content)
        return blob_id

    try:
        blob_id = await asyncio.to_thread(write_file)
    except OSError as error:
        message = f"cannot write size_bytes={len(content)} to {directory}: {error}"
        if len(content) > MAX_BLOB_SIZE_BYTES:
            raise UnavailableError(message) from None
        logger.error("%s; writing the evidence to the store, where it counts toward the quota", message)
        await node.registry.convict(member_id, reason, content)  # A full disk must not protect a cheater.
    else:
        await node.registry.record_conviction(member_id, reason, blob_id, node.node_id)


async def answer_read(node: Node, connection: Connection, request: ReadEvidence) -> bytes:
    def read_chunk() -> bytes:
        with (get_evidence_directory(node) / request.digest.hex()).open("rb") as file:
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
    digest, hasher, chunk_index = bytes.fromhex(conviction.evidence_blob_id), blake3(), 0
    errors: list[NotFoundError | UnavailableError] = []
    for address in await _list_sources(node, conviction.evidence_blob_id):
        try:
            connection = await node.endpoint.connect(address.host, address.port, Role.REPLICA, address.node_id)
            with contextlib.closing(connection):
                while chunk := await connection.call(ReadEvidence(digest, chunk_index), _CALL_TIMEOUT_S):
                    hasher.update(chunk)
                    chunk_index += 1
                    yield chunk
        except (NotFoundError, UnavailableError) as error:
            errors.append(error)
            continue
        if hasher.digest() != digest:
            raise NotFoundError(f"the evidence on replica_id={address.node_id} is damaged")
        return
    error_type = NotFoundError if all(isinstance(error, NotFoundError) for error in errors) else UnavailableError
    raise error_type(f"no replica supplied the evidence of {member_id=}: {'; '.join(map(str, errors))}")


async def _list_sources(node: Node, blob_id: str) -> list[NodeAddress]:
    """Return the other replicas, holders first. The order is random, so that a retry can avoid a damaged copy."""
    registry = node.registry
    await registry.services.refresh()
    addresses = [each.address for each in registry.list_services(Role.REPLICA) if each.address.node_id != node.node_id]
    random.shuffle(addresses)
    return sorted(
        addresses,
        key=lambda each: blob_id not in registry.holdings.rows.get(each.node_id, Holdings()).evidence_blob_ids,
    )
