"""The rows of the registry. Times are Unix times."""

import enum
import sys
from typing import Annotated

from msgspec import Meta, Struct

from shardex.ledger.accounts import DisputedJob
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import NodeId, Role
from shardex.trust.revocation import Revocation


class BlockId(Struct, frozen=True, array_like=True, order=True, gc=False):
    manifest_id: NodeId
    block_index: Annotated[int, Meta(ge=0)]


class Capacity(Struct, frozen=True, gc=False):
    """What a member offers. The member states it, so it affects only placement and the listed context lengths."""

    memory_bytes: Annotated[int, Meta(ge=0)]
    disk_bytes: Annotated[int, Meta(ge=0)]
    core_count: Annotated[int, Meta(ge=1, le=1024)] = 1
    is_outbound_only: bool = False
    max_job_memory_bytes: Annotated[int, Meta(ge=1)] | None = None
    max_spool_bytes: Annotated[int, Meta(ge=0)] = sys.maxsize
    needs_listening_peer: bool = False  # Its router defeats a rendezvous, so it links only by dialling.


class MemberRecord(Struct, frozen=True, gc=False):
    capacity: Capacity
    partition_id: str = ""  # Empty until the first placement.
    block: BlockId | None = None  # The block that the member runs in chains.
    screen_blocks: tuple[BlockId, ...] = ()  # Blocks that it loads as a screener or a standby.
    admitted_blocks: tuple[BlockId, ...] = ()  # Those of `assigned_blocks` whose probe it has passed.
    is_online: bool = True  # Connected to a coordinator, and able to run jobs; lags by several seconds.
    # An offer, current or former, that fits under half of all blocks. With it, the member has selected its own block.
    selective_capacity: Capacity | None = None

    @property
    def may_screen(self) -> bool:
        return self.selective_capacity is None

    @property
    def is_admitted(self) -> bool:
        """Whether the member may run its chain block."""
        return self.block in self.admitted_blocks

    @property
    def assigned_blocks(self) -> tuple[BlockId, ...]:
        return (self.block, *self.screen_blocks) if self.block else self.screen_blocks


class PartitionRecord(Struct, frozen=True, gc=False):
    """A group of one model's members, and the gateway that gives them jobs."""

    manifest_id: str
    scheduler_id: str


class CoverageRecord(Struct, frozen=True, array_like=True, gc=False):
    """What a partition's online members offer, by block index. Convicted members are left out."""

    holder_counts: tuple[int, ...]  # Of those that are admitted, and not suspended.
    max_token_counts: tuple[int, ...]  # Of the longest request that one of them can hold; 0 without a member.
    uses_standbys: bool = False  # Standbys at its scheduler serve every block whose holders are all absent or loading.


class Epoch(Struct, frozen=True, array_like=True, gc=False):
    """Orders the assignments of one member to schedulers, and determines the scheduler's address."""

    store_id: bytes = b""  # Changes whenever the store uses revisions again.
    # Of the member's row, its partition's and its scheduler's; 0 if one is not mirrored. Each row names the next, and
    # their mirrors advance separately, so only the first revision that differs says which assignment is later.
    revisions: tuple[int, int, int] = (0, 0, 0)

    def is_before(self, other: "Epoch") -> bool:
        return self.store_id == other.store_id and self.revisions < other.revisions


class OutageCause(enum.StrEnum):
    STOPPED = enum.auto()  # It may still be finishing its requests.
    SILENT = enum.auto()
    UNREADY = enum.auto()
    UNREACHABLE = enum.auto()  # For most of its members.
    NO_REPLICA = enum.auto()  # None answers it, although one answers another gateway.


class OutageRecord(Struct, frozen=True):
    """Placement gives a gateway no partition while it has this row."""

    cause: OutageCause


class FailureRecord(Struct, frozen=True):
    """The manifests that a scheduler has partitions of, but does not serve."""

    unservable_ids: frozenset[str] = frozenset()
    relinquished_ids: frozenset[str] = frozenset()  # Their members seem to work, so another scheduler should try.


class ModelRecord(Struct, frozen=True):
    """The manifest that a model name currently refers to; it may be revoked."""

    manifest_id: str
    signer_id: str
    published_at_s: float
    previous_manifest_id: str = ""  # Of the same signer. It answers requests until `manifest_id` is servable.


class ServiceRecord(Struct, frozen=True):
    """A gateway, replica or coordinator. The row stays while the service is down."""

    role: Role
    address: NodeAddress
    api_url: str = ""  # Gateways only. Several may share one, behind a load balancer.
    site: str = ""

    def get_site(self) -> str:
        """Return the name of what fails together with this service. By default, that is its machine."""
        return self.site or self.address.host.lower()


class DeclinedBlocksRecord(Struct, frozen=True):
    """The blocks of a replica's share that do not fit its disk."""

    blocks: frozenset[tuple[str, int]] = frozenset()  # Manifest ID and block index.


class ApiKeyRecord(Struct, frozen=True):
    account_id: str
    is_admin: bool = False
    created_at_s: float = 0.0
    expires_at_s: float | None = None
    # A key with a spending cap has an account of its own, which holds that much of `owner_id`'s credit.
    owner_id: str | None = None
    max_credit: int | None = None


class PublisherRecord(Struct, frozen=True):
    enrolled_at_s: float


class InvitationRecord(Struct, frozen=True):
    role: Role
    expires_at_s: float
    node_id: str | None = None  # The identity that used the invitation.
    label: str = ""
    credit: int = 0


class StartingCreditRecord(Struct, frozen=True):
    invitation_digest: str
    credit: int


class RevocationRecord(Struct, frozen=True):
    revocation: Revocation
    revoked_at_s: float


class ConvictionRecord(Struct, frozen=True):
    reason: str
    convicted_at_s: float
    evidence_blob_id: str = ""  # Empty if there is no evidence; see Registry.read_evidence.
    evidence_replica_id: str = ""  # If not empty, that replica holds the evidence instead of the store.


class SuspensionRecord(Struct, frozen=True):
    suspended_at_s: float
    check_keys: frozenset[str]  # "TICKET_ID/BLOCK_INDEX[/final]" of each check whose mismatched span has the member.


class DisputeRecord(Struct, frozen=True):
    """What remains of a member's suspensions that ended without a verdict. It works again, and is witnessed."""

    readmitted_at_s: float  # The latest time.
    jobs: dict[str, DisputedJob]  # By check key, as in `SuspensionRecord`.

    def get_jobs_by_ticket(self) -> dict[str, DisputedJob]:
        return {check_key.partition("/")[0]: job for check_key, job in self.jobs.items()}


class UndecidedJobRecord(Struct, frozen=True, array_like=True, gc=False):
    """A job on whose input the judge could not tell a wrong output from rounding."""

    block: BlockId
    recorded_at_s: float
    job: DisputedJob


class LiftRecord(Struct, frozen=True):
    """The checks in which an operator has lifted a member. Its conviction still clears their other members."""

    check_keys: frozenset[str]  # As in `SuspensionRecord`.


class WitnessRecord(Struct, frozen=True):
    """Gateways relay the member's edges until `ends_at_s`."""

    duration_s: float
    ends_at_s: float
    needs_jobs: bool = False  # No gateway has witnessed WITNESSED_JOB_COUNT jobs since the period began.


class DemandRecord(Struct, frozen=True):
    """One gateway's recent load, refused requests included."""

    reported_at_s: float
    tokens_per_s: dict[str, float]  # By manifest ID.
    failing_member_ids: tuple[str, ...] = ()  # Holders that do not serve the gateway.


class Settings(Struct, frozen=True):
    replica_budget: float = 0.08  # The fraction of jobs that the replicas can check.
