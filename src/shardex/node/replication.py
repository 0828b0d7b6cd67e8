"""The call with which a publisher uploads a model to the replicas before it registers the model's name."""

from msgspec import Struct

from shardex.manifest.schema import SignedManifest
from shardex.transport.messages import Request


class ReplicationStatus(Struct, array_like=True):
    is_complete: bool
    durable_paths: list[str]
    verified_bytes: int
    total_bytes: int  # Of this replica's share of the files.


class ReplicateModel(Request[ReplicationStatus]):
    """Publisher to replica: fetch your share of the files. Replies when it is durable, or after about a second."""

    signed: SignedManifest
