"""Members that keep a reply incomplete, while its chunks arrive fast enough to count as progress."""

import asyncio
from typing import NoReturn

from shardex.chain.checks import FetchEdge, RunScreen
from shardex.errors import UnavailableError
from shardex.member.job import Job, LoadedBlock
from shardex.model.execution.block import Block
from shardex.testing.behaviors.cheater import Cheater
from shardex.testing.behaviors.reports import Liar
from shardex.transport.connection import MAX_MESSAGE_SIZE_BYTES, Connection
from shardex.transport.flow_control import MIN_CHUNK_SIZE_BYTES, MIN_PROGRESS_BYTES_PER_S
from shardex.transport.messages import MessageChunk, Priority
from shardex.trust.identity import Role

_CHUNK_INTERVAL_S = MIN_CHUNK_SIZE_BYTES / MIN_PROGRESS_BYTES_PER_S / 2


async def _trickle_reply(connection: Connection, _: FetchEdge | RunScreen) -> NoReturn:
    """Send the newest call chunks of the largest message, until the caller cancels it. No handler is told its call."""
    call_id, call = max(connection._responder._calls.items(), key=lambda item: item[0])
    content = memoryview(bytes(MIN_CHUNK_SIZE_BYTES))
    for offset in range(0, MAX_MESSAGE_SIZE_BYTES - len(content), len(content)):
        if call.is_cancelled:
            break
        connection.send(MessageChunk(Priority.BULK, call_id, MAX_MESSAGE_SIZE_BYTES, offset, content))
        await asyncio.sleep(_CHUNK_INTERVAL_S)
    raise UnavailableError("the reply is incomplete")


class EvidenceTrickler(Cheater):
    """Skips a share of its jobs, and completes the fetch of no edge."""

    def start_job(self, job: Job) -> Block:
        self.node.endpoint.on_request(FetchEdge, _trickle_reply, Role.GATEWAY)
        return super().start_job(job)


class ScreenTrickler(Liar):
    """Computes its jobs. It refuses its first screen, and completes no later one."""

    def should_skip(self, job: Job) -> bool:
        return False

    def fake_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> None:
        self.node.endpoint.on_request(RunScreen, _trickle_reply, Role.GATEWAY)
