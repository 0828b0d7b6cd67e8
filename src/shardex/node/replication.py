"""The calls that upload a model to the replicas before its name is registered, and that count copies."""

from msgspec import Struct

from shardex.manifest.schema import SignedManifest
from shardex.registry.holdings import Holdings
from shardex.transport.messages import Request
from shardex.trust.identity import NodeId


class ReplicationStatus(Struct, array_like=True):
    is_complete: bool  # Every file of the share is durable or refused.
    durable_paths: list[str]
    verified_bytes: int
    total_bytes: int  # Of this replica's share of the files.
    refusals: dict[str, str] = {}  # Why a file does not fit, by path.


class ReplicateModel(Request[ReplicationStatus]):
    """Publisher to replica: fetch your share of the files. Replies when it is durable, or after about a second."""

    signed: SignedManifest
    unreachable_ids: frozenset[NodeId] = frozenset()  # Also fetch your part of these replicas' shares.


class VerifiedHoldings(Struct, array_like=True):
    holdings: Holdings
    is_final: bool  # No file on the disk awaits its verification.


class GetHoldings(Request[VerifiedHoldings]):
    """Coordinator to replica."""


class Redundancy(Struct, array_like=True):
    """Data is lost if every service that could hold it has answered, and none does."""

    is_degraded: bool = False  # Some data lacks a verified copy, or that is unknown.
    lost_segment_count: int = 0
    lost_evidence_count: int = 0
    lost_manifests: list[tuple[str, str]] = []  # Name and ID.


class GetRedundancy(Request[Redundancy]):
    """Gateway to coordinator."""
