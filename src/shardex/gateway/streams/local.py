"""How a front end reaches the scheduler of its own process."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

from shardex.errors import UnavailableError
from shardex.gateway.heartbeat import LoopMeter
from shardex.gateway.prober import ServiceProber
from shardex.gateway.streams.checkpoint import Checkpoint
from shardex.gateway.streams.messages import Channel
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.transport.messages import Message

MessageHandler = Callable[[Channel, Any], None]


class MemoryChannel:
    """One direction of a channel that is never lost. Like a connection, it delivers in a later loop iteration."""

    is_closed = False

    def __init__(self, peer_id: str, handle_message: MessageHandler) -> None:
        self.peer_id = peer_id
        self.reverse = self
        self._handle_message = handle_message
        self._loop = asyncio.get_running_loop()

    def send(self, message: Message) -> None:
        self._loop.call_soon(self._handle_message, self.reverse, message)

    def close(self, reason: str = "") -> None:
        raise AssertionError(f"a gateway cannot lose the channel to itself: {reason}")


def connect_in_memory(node_id: str, frontend_handler: MessageHandler, scheduler_handler: MessageHandler) -> Channel:
    """Return the front end's channel."""
    to_scheduler, to_frontend = MemoryChannel(node_id, scheduler_handler), MemoryChannel(node_id, frontend_handler)
    to_scheduler.reverse, to_frontend.reverse = to_frontend, to_scheduler
    return to_scheduler


class LocalScheduler(Protocol):
    """Streams use only the first four methods. The rest reports the scheduler's state, or stops it."""

    loop_meter: LoopMeter  # The front end runs it.

    @property
    def open_count(self) -> int:
        """The streams of all front ends that are not yet both closed and recorded."""

    def handle_message(self, channel: Channel, message: Any) -> None: ...

    def create_request_id(self) -> str: ...

    async def close_stream(self, checkpoint: Checkpoint) -> RequestRecord | None:
        """Pay for another scheduler's stream, unless that does. Return the final record, or None after a timeout."""

    def confirm_charge(self, request_id: str) -> None:
        """Record that another scheduler's buffered answer was sent."""

    def is_ready(self) -> bool:
        """Return whether this gateway could serve a partition."""

    def is_servable(self, manifest_id: str) -> bool:
        """Return whether this scheduler has a chain."""

    def is_blocked(self, manifest: VerifiedManifest, needs_selection: bool) -> bool:
        """Return whether this gateway's state shows that requests fail, although the model has a chain."""

    def is_failing(self, manifest_id: str) -> bool:
        """Return whether every recent request of the model has failed at this scheduler."""

    def may_reuse_prefixes(self, manifest: VerifiedManifest) -> bool: ...

    def get_context_length(self, manifest: VerifiedManifest) -> int:
        """Return the most tokens that the co-op's members can hold, and its replicas can check."""

    def get_load_shares(self) -> tuple[dict[str, float], dict[str, float]]:
        """Return the `step_shares` and the `refusal_shares` of a `HeartbeatReply`."""

    def get_recovery_s(self) -> float:
        """Return for how much longer this process recovers from a pause."""

    def is_store_failing(self) -> bool: ...

    def get_replica_prober(self) -> ServiceProber[Any]: ...

    def require_capacity(self, manifest_id: str, account_id: str) -> None:
        """Raise OverloadedError if a request would be refused whatever its prompt."""

    def refuse_remote_streams(self) -> None: ...

    def abort_requests(self, error: UnavailableError) -> None: ...

    async def close(self) -> None:
        """Wait for the last closes, and fix the counts of the other streams."""
