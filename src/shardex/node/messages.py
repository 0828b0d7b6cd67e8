"""Messages between a node and a coordinator."""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from shardex.ledger.views import MemberView
from shardex.manifest.schema import SignedManifest
from shardex.registry.commands import Command
from shardex.registry.records import BlockId, Capacity, Epoch
from shardex.transport.messages import Message, NodeAddress, Request
from shardex.trust.identity import NodeId
from shardex.trust.revocation import SignedRevocation

MAX_BLOCKS_PER_MEMBER = 64
HEARTBEAT_INTERVAL_S = 0.5
MAX_RESTORED_REVOCATION_COUNT = 1000
ENROLMENT_DOMAIN = b"shardex enrolment 1"


class IssuedCertificate(Struct, array_like=True):
    certificate_pem: str
    expires_at_s: float
    authority_pem: str  # The issuer, which differs from the invitation's after a rotation.


class Enrol(Request[IssuedCertificate]):
    secret: Annotated[str, Meta(max_length=256)]
    node_id: NodeId
    signature: bytes  # Of `secret` in ENROLMENT_DOMAIN; proves possession of the key.


class RenewCertificate(Request[IssuedCertificate]):
    """Return a new certificate for the caller's own identity and role."""


class IssueAuditCertificate(Request[IssuedCertificate]):
    """Replica to coordinator: return an ordinary member certificate for a new identity."""

    node_id: NodeId


class LeaseGrant(Struct, array_like=True):
    revocations: list[SignedRevocation]  # Those that the caller lacks, or all of them.
    is_complete: bool  # The coordinator did not recognise the caller's set, so `revocations` is its whole set.
    coordinators: list[NodeAddress]


class RenewLease(Request[LeaseGrant]):
    set_digest: bytes  # See TrustState.set_digest.


class PushRevocations(Message):
    revocations: list[SignedRevocation]


class RestoreRevocations(Request[None]):
    """Return revocations that the store lacks because it was restored from a backup."""

    revocations: Annotated[list[SignedRevocation], Meta(max_length=MAX_RESTORED_REVOCATION_COUNT)]


class GetManifest(Request[SignedManifest]):
    """NotFoundError unless an enrolled publisher has published the manifest."""

    manifest_id: NodeId


class ResolveModel(Request[str]):
    """Return the manifest ID that a model name refers to."""

    name: Annotated[str, Meta(max_length=256)]


class ListReplicas(Request[list[NodeAddress]]):
    """Publisher to coordinator: return the registered replicas, running or not."""


class GetModelCommandId(Request[str]):
    """Publisher to coordinator: return the ID of the last command that published or unpublished `name`."""

    name: Annotated[str, Meta(max_length=256)]


class PublishManifest(Request[str]):
    """Publisher to coordinator; see Registry.publish."""

    signed: SignedManifest
    command: Command
    is_immediate: bool = False


class UnpublishModel(Request[None]):
    """Publisher to coordinator; see Registry.unpublish."""

    name: Annotated[str, Meta(max_length=256)]
    command: Command


class SchedulerState(enum.IntEnum):
    READY = 1
    UNREADY = 2  # It has no trust lease, or the store refuses its writes.
    STOPPING = 3


class SchedulerHeartbeat(Message):
    """Gateway to every coordinator, every HEARTBEAT_INTERVAL_S while its API is open."""

    state: SchedulerState
    cpu_share: float = 0.0  # Of its event loop, over the last few seconds.
    lag_s: float = 0.0  # Likewise: the median lateness of a timer.
    has_replica: bool = True  # One has answered it within the last few seconds.


class SchedulerAssignment(Struct, array_like=True, frozen=True):
    address: NodeAddress | None = None
    epoch: Epoch = Epoch()


class SchedulerChanged(Message):
    """Each coordinator to a member. It needs no report, so a takeover does not wait for a failed coordinator."""

    scheduler: SchedulerAssignment


class Assignment(Struct, array_like=True, frozen=True):
    block: BlockId | None = None
    screen_blocks: tuple[BlockId, ...] = ()
    admitted_blocks: tuple[BlockId, ...] = ()
    scheduler: SchedulerAssignment = SchedulerAssignment()
    notice: str = ""  # Why the member is not assigned or not admitted; for the volunteer.
    is_suspended: bool = False
    warning: str = ""  # For the volunteer.


class MemberFaults(Struct, array_like=True, frozen=True):
    """What keeps a member from running jobs of its block."""

    is_local: bool = False  # The member's own: it has not loaded its admitted block, or its spool takes no job.
    unreachable_gateway_id: NodeId | None = None  # Its scheduler, if it has no session with that.

    def __bool__(self) -> bool:
        return self.is_local or bool(self.unreachable_gateway_id)


class ReportMember(Request[Assignment]):
    """Member to coordinator. The coordinator probes each loaded block that is not yet admitted."""

    capacity: Capacity
    loaded_blocks: Annotated[list[BlockId], Meta(max_length=MAX_BLOCKS_PER_MEMBER)]
    faults: MemberFaults = MemberFaults()


class AnnounceMember(Message):
    """Member to coordinator: this process runs jobs, unlike a command such as `fetch` that has the same identity."""


class AssignmentChanged(Message):
    """Coordinator to member: send a ReportMember."""


class GetMemberCredit(Request[MemberView]):
    """Member to coordinator: the caller's own jobs and credit, a few seconds old."""


class ApiLocation(Struct, array_like=True):
    urls: list[str]
    authority_pem: str = ""  # For the cluster file. Empty if no URL is HTTPS.
    constrained_authority_pem: str = ""  # For other clients; see trust.api_certificates.


class GetApiKeyCommandId(Request[str]):
    """Member to coordinator: return the ID of the caller's last ReplaceMemberApiKey."""


class ReplaceMemberApiKey(Request[ApiLocation]):
    """Member to coordinator: make this the only API key of the caller's account."""

    key_digest: NodeId  # Digests have the same form as node IDs.
    command: Command
