"""The messages between a storm's controller and its nodes."""

from typing import Literal

from msgspec import Struct

from shardex.manifest.schema import SignedManifest
from shardex.transport.messages import Message, Request

SETUP_TIMEOUT_S = 900.0
Behavior = Literal["honest", "tamper", "stall"]


class NodePlan(Struct):
    coordinators: tuple[str, ...]
    shard_count: int
    shard_size_bytes: int
    chunk_size_bytes: int
    upload_bytes_per_s: int | None
    behavior: Behavior
    is_outbound_only: bool
    serves_inference: bool


class JoinStorm(Request[NodePlan]):
    pass


class WaitForStart(Request[SignedManifest]):
    """Says that the node has a lease and is listening. The origin supplies the manifest."""

    manifest: SignedManifest | None


class StormStatus(Message):
    held_bits: bytes
    uploaded_bytes: int


class FetchFinished(Message):
    commit_s: float  # From the last verified chunk until the file was durable.


class CrashProcess(Message):
    pass


class NodeUsage(Struct):
    cpu_s: float  # Since the start of the storm.
    peak_rss_bytes: int
    uploaded_bytes: int
    downloaded_bytes: int


class GetUsage(Request[NodeUsage]):
    pass


class VerifyCache(Request[bool]):
    """Return whether every shard of the storm is in the cache, and everything there verifies."""
