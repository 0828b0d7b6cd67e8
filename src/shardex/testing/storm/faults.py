"""Ways for a source to misbehave."""

import asyncio
import random

from shardex.swarm.service import Swarm


def start_tampering(swarm: Swarm, probability: float) -> None:
    """Flip one bit in that share of the uploaded chunks."""

    def alter_chunk(chunk: bytes) -> bytes:
        return bytes([chunk[0] ^ 1]) + chunk[1:] if random.random() < probability else chunk

    swarm.alter_chunk = alter_chunk


def start_stalling(swarm: Swarm) -> None:
    """Keep downloading and offering, but never send an accepted chunk."""

    async def withhold_chunks(*_: object) -> None:
        await asyncio.Future()

    swarm.exchange.uploader.upload_chunks = withhold_chunks  # type: ignore[assignment]
