"""Copies of edges at a gateway. One that exceeds a part is on disk, so memory does not depend on a prompt's length."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from shardex.chain.spool import PART_SIZE_BYTES, list_parts
from shardex.errors import NotFoundError
from shardex.model.job import JobInput
from shardex.transport.file_buffer import FileBuffer, cast_to_field

Edge = bytes | FileBuffer


async def collect_edge(
    read_part: Callable[[int, int], Awaitable[bytes]], size_bytes: int, directory: Path | None
) -> Edge:
    """Join the results of `read_part(size_bytes, offset_bytes)`. Raise NotFoundError if one has another size."""
    edge = FileBuffer(directory)
    for part_size_bytes, offset_bytes in list_parts(size_bytes):
        part = await read_part(part_size_bytes, offset_bytes)
        if len(part) != part_size_bytes:
            raise NotFoundError(f"offset_bytes={offset_bytes} has {len(part)} bytes; expected {part_size_bytes}")
        if size_bytes <= PART_SIZE_BYTES:
            return part
        edge.append_bytes(part)
        await asyncio.sleep(0)  # A local read never yields.
    return edge


async def copy_edge_suffix(edge: Edge, start_offset: int, directory: Path | None) -> Edge:
    async def read_part(size_bytes: int, offset_bytes: int) -> bytes:
        return edge[start_offset + offset_bytes : start_offset + offset_bytes + size_bytes]

    return await collect_edge(read_part, len(edge) - start_offset, directory) if start_offset else edge


def prepare_job_input(job: JobInput, output_size_bytes: int, directory: Path | None) -> JobInput:
    """Return `job` for a call that answers with its output. A call with a FileBuffer receives its reply into one."""
    if output_size_bytes <= PART_SIZE_BYTES or not isinstance(job.payload, bytes):
        return job
    buffer = FileBuffer(directory)
    buffer.append_bytes(job.payload)
    return replace(job, payload=cast_to_field(buffer))


async def compute_edge_digest(edge: Edge, salt: bytes) -> bytes:
    hasher = blake3(salt)
    for size_bytes, offset_bytes in list_parts(len(edge)):
        if offset_bytes:
            await asyncio.sleep(0)
        hasher.update(edge[offset_bytes : offset_bytes + size_bytes])
    return hasher.digest()
