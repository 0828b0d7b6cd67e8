"""The co-op's shared state, except the ledger. Only trusted roles and operators open it."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, NoReturn

from msgspec.structs import replace

from shardex.errors import NotFoundError, RevokedError, TooLargeError, UnauthorizedError
from shardex.manifest.schema import SignedManifest, VerifiedManifest
from shardex.registry.commands import Command, CommandOrder
from shardex.registry.holdings import Holdings
from shardex.registry.ownership import Ownership
from shardex.registry.records import (
    ApiKeyRecord,
    ConvictionRecord,
    CoverageRecord,
    DeclinedBlocksRecord,
    DemandRecord,
    DisputeRecord,
    FailureRecord,
    InvitationRecord,
    LiftRecord,
    MemberRecord,
    ModelRecord,
    OutageRecord,
    PartitionRecord,
    PublisherRecord,
    RevocationRecord,
    ServiceRecord,
    Settings,
    StartingCreditRecord,
    SuspensionRecord,
    WitnessRecord,
)
from shardex.registry.undecided_jobs import create_undecided_job_table
from shardex.store.blob import get_blob, put_blob
from shardex.store.interface import Store
from shardex.store.row_batcher import RowBatcher
from shardex.store.table import Table, Transaction, mirror_tables, refresh_tables
from shardex.tasks import retry_until_available
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import verify_manifest
from shardex.trust.revocation import Revocation, RevocationKind

MAX_REASON_LENGTH = 1000
MAX_SIGNER_MANIFEST_BYTES = 16 << 20  # About 1,000 manifests of 140 GiB models.
ROLLBACK_POLL_INTERVAL_S = 1.0
_SETTINGS_KEY = "current"
ROSTER_PREFIX = "rosters/"
# Most of a member's row is field names and repeated manifest IDs.
_MEMBER_DICTIONARY = (
    b"\xa8capacity\x87\xacmemory_bytes\xaadisk_bytes\xaacore_count\x01\xb0is_outbound_only\xc2"
    b"\xb4max_job_memory_bytes\xc0\xafmax_spool_bytes\xcf\x7f\xff\xff\xff\xff\xff\xff\xff\xb4needs_listening_peer\xc2"
    b"\xacpartition_id\xa5block\x92\xd9\x40\xadscreen_blocks\xafadmitted_blocks\xa9is_online\xc3"
)


def create_dispute_table(store: Store) -> Table[DisputeRecord]:
    """Its rows are by member ID. Refresh it after the suspensions, from which its jobs come."""
    return Table(store, "disputes", DisputeRecord)


def create_roster_table(store: Store, gateway_id: str) -> Table[MemberRecord]:
    """It has copies of the rows of the gateway's members; see `coordinator.placement.rosters`."""
    return Table(store, ROSTER_PREFIX + gateway_id, MemberRecord, 3, [2], zlib_dictionary=_MEMBER_DICTIONARY)


class Registry:
    """Methods named `get_*`, `list_*` and `is_*` read the mirrors, which `refresh` and `run` update.

    Members' rows have most of the registry's writes. So with a `gateway_id`, only that gateway's `roster` is mirrored,
    and `ownership` knows only its members. Otherwise `roster` is `members`. Unless it `has_members`, neither is
    mirrored, nor are the partitions.
    """

    def __init__(self, store: Store, has_members: bool = True, gateway_id: str = "") -> None:
        self.store = store
        self.manifests = Table(store, "manifests", SignedManifest)  # By manifest ID; never deleted.
        self.models = Table(store, "models", ModelRecord, dependencies=[self.manifests])  # By name.
        # By node ID. Version 1 had cells; placement gives its members partitions, and they keep their blocks.
        self.members = Table(store, "members", MemberRecord, 3, [1, 2], zlib_dictionary=_MEMBER_DICTIONARY)
        self.services = Table(store, "services", ServiceRecord, version=2, earlier_versions=[1])
        self.partitions = Table(store, "partitions", PartitionRecord)  # By a random partition ID.
        self.outages = Table(store, "outages", OutageRecord)  # By gateway ID.
        self.failures = Table(store, "failures", FailureRecord)  # By gateway ID.
        self.coverage = Table(store, "coverage", CoverageRecord)  # By partition ID.
        self.roster = create_roster_table(store, gateway_id) if gateway_id else self.members
        self.ownership = Ownership(self.roster, self.partitions, self.services)
        self.declined_blocks = Table(store, "declined_blocks", DeclinedBlocksRecord)  # By replica ID.
        self.holdings = Table(store, "holdings", Holdings, 2, [1], zlib_dictionary=b"")  # By replica ID.
        self.replica_heartbeats = Table(store, "replica_heartbeats", bool)  # By replica ID. No gateway mirrors it.
        self.api_keys = Table(store, "api_keys", ApiKeyRecord)  # By digest; see registry.access.
        self.publishers = Table(store, "publishers", PublisherRecord)  # By signer ID.
        self.revocations = Table(store, "revocations", RevocationRecord)  # By Revocation.key; without convictions.
        self.convictions = Table(store, "convictions", ConvictionRecord)  # By member ID.
        self.disputes = create_dispute_table(store)
        # By member ID. A conviction or dispute is written before the suspension that it replaces is deleted.
        self.suspensions = Table(store, "suspensions", SuspensionRecord, dependencies=[self.convictions, self.disputes])
        self.undecided_jobs = create_undecided_job_table(store)
        self.lifts = Table(store, "lifts", LiftRecord)  # By member ID. Only a check with suspensions refreshes it.
        self.witness_periods = Table(store, "witness_periods", WitnessRecord)  # By member ID.
        self.settings = Table(store, "settings", Settings)  # One row; see `get_settings`.
        self.demand = Table(store, "demand", DemandRecord)  # By gateway ID. Only placement refreshes it.
        self.invitations = Table(store, "invitations", InvitationRecord)  # By digest. Not mirrored.
        self.starting_credits = Table(store, "starting_credits", StartingCreditRecord)  # By member ID. Not mirrored.
        self.batched_invitations = RowBatcher(self.invitations)  # Thousands of members may join at once.
        self.batched_starting_credits = RowBatcher(self.starting_credits)
        self.model_commands = CommandOrder(store, "model_commands")  # By name.
        self.api_key_commands = CommandOrder(store, "api_key_commands")  # By member ID.
        member_tables: list[Table[Any]] = [self.partitions, self.roster, self.coverage, self.failures]
        self.mirrored_tables: list[Table[Any]] = [
            self.models,
            self.manifests,
            *(member_tables if has_members else ()),
            self.outages,
            self.services,
            self.declined_blocks,
            self.holdings,
            *(() if gateway_id else [self.replica_heartbeats]),
            self.api_keys,
            self.publishers,
            self.revocations,
            self.convictions,
            self.suspensions,
            self.disputes,
            self.undecided_jobs,
            self.witness_periods,
            self.settings,
        ]
        self._verified_manifests: dict[str, VerifiedManifest] = {}
        self._services_by_role: dict[Role, list[ServiceRecord]] = {}  # Each lease and each check lists some.
        self.services.add_listener(lambda *_: self._services_by_role.clear())

    async def refresh(self) -> None:
        """Bring every mirror up to date. This is one read if nothing changed."""
        await refresh_tables(self.store, self.mirrored_tables)

    async def run(self) -> None:
        await mirror_tables(self.store, self.mirrored_tables)

    def get_settings(self) -> Settings:
        return self.settings.rows.get(_SETTINGS_KEY) or Settings()

    async def save_settings(self, settings: Settings) -> None:
        await self.settings.put(_SETTINGS_KEY, settings)

    def get_scheduler_id(self, member: MemberRecord | None) -> str:
        """Return the scheduler of the member's partition, or "". Unlike `ownership`, it takes any member's row."""
        partition = self.partitions.rows.get(member.partition_id) if member else None
        return partition.scheduler_id if partition else ""

    def list_services(self, role: Role) -> list[ServiceRecord]:
        """Return the registered services of `role`, running or not, in order of node ID."""
        if role not in self._services_by_role:
            self._services_by_role[role] = [each for _, each in sorted(self.services.rows.items()) if each.role == role]
        return list(self._services_by_role[role])

    async def register_service(self, service: ServiceRecord) -> None:
        """Write the row of a service that is listening. It replaces the earlier ID of its role and address.

        That ID cannot answer any more, but would still be assigned copies, or partitions, and be waited for.
        """
        table, address = self.services, service.address
        if table.rows.get(address.node_id) != service:
            await table.put(address.node_id, service)
        for node_id, revision in list(table.revisions.items()):
            other, same_address = table.rows.get(node_id), replace(address, node_id=node_id)
            if other and node_id != address.node_id and (other.role, other.address) == (service.role, same_address):
                await table.write({}, [node_id], {table.get_store_key(node_id): revision})

    async def keep_service_registered(self, service: ServiceRecord) -> NoReturn:
        """Register `service` now, and after each rollback of the store, which may have lost its row.

        The rollback may precede the return of its revocation, so a revoked service deletes its row again.
        """
        revocation = Revocation(RevocationKind.SERVICE, node_id := service.address.node_id)
        while True:
            rollback_revision = self.services.rollback_revision
            if not self.has_revocation(revocation):
                await retry_until_available(lambda: self.register_service(service))
            while self.services.rollback_revision == rollback_revision:
                if node_id in self.services.rows and self.has_revocation(revocation):
                    await retry_until_available(lambda: self.services.delete(node_id))
                await asyncio.sleep(ROLLBACK_POLL_INTERVAL_S)

    def get_manifest(self, manifest_id: str) -> VerifiedManifest | None:
        """Return a published manifest, revoked or not."""
        if manifest_id not in self._verified_manifests and (signed := self.manifests.rows.get(manifest_id)):
            self._verified_manifests[manifest_id] = verify_manifest(signed)
        return self._verified_manifests.get(manifest_id)

    def get_model(self, name: str) -> VerifiedManifest | None:
        """Return the manifest that `name` refers to, revoked or not."""
        model = self.models.rows.get(name)
        return self.get_manifest(model.manifest_id) if model else None

    def get_previous_manifest(self, model: ModelRecord) -> VerifiedManifest | None:
        """Return the unrevoked manifest that still answers for the name of `model`, if any."""
        return self.get_unrevoked_manifest(model.previous_manifest_id)

    def get_unrevoked_manifest(self, manifest_id: str) -> VerifiedManifest | None:
        manifest = self.get_manifest(manifest_id)
        return (
            None
            if not manifest or self.is_revoked(ModelRecord(manifest_id, manifest.content.signer_id, 0))
            else manifest
        )

    def list_current_manifests(self) -> list[VerifiedManifest]:
        """Return the unrevoked manifests that a name refers to, oldest name first. A moving name has two."""
        models = sorted(self.models.rows.values(), key=lambda model: (model.published_at_s, model.manifest_id))
        return [
            manifest
            for model in models
            for manifest in (self.get_previous_manifest(model), self.get_unrevoked_manifest(model.manifest_id))
            if manifest
        ]

    def is_revoked(self, model: ModelRecord) -> bool:
        return self.has_revocation(Revocation(RevocationKind.MANIFEST, model.manifest_id)) or self.has_revocation(
            Revocation(RevocationKind.SIGNER, model.signer_id)
        )

    async def publish(
        self,
        manifest: VerifiedManifest,
        is_immediate: bool = False,
        is_servable: Callable[[VerifiedManifest], bool] = lambda _: False,
        command: Command | None = None,
    ) -> str:
        """Store `manifest` and make its name refer to it. A name belongs to its signer until that is revoked.

        Return the ID of the manifest that answers until this one is servable, or "". `is_immediate` keeps none.
        Of a moving name's two manifests, that is the later one if it `is_servable`.
        """
        name = manifest.content.name
        model = ModelRecord(manifest.manifest_id, manifest.content.signer_id, time.time())
        await asyncio.gather(self.publishers.refresh(), self.revocations.refresh(), self.manifests.refresh())
        if model.signer_id not in self.publishers.rows:
            raise UnauthorizedError(
                f"signer_id={model.signer_id} is not an enrolled publisher; enrol it with a new invitation"
            )
        if self.is_revoked(model):
            raise RevokedError(f"manifest_id={model.manifest_id} or signer_id={model.signer_id} is revoked")

        def replace_model(current: ModelRecord | None) -> ModelRecord | None:
            if current is None or self.has_revocation(Revocation(RevocationKind.SIGNER, current.signer_id)):
                return model
            if current.signer_id != model.signer_id:
                raise UnauthorizedError(f"model name={name!r} belongs to signer_id={current.signer_id}")
            if current.manifest_id == model.manifest_id:
                return replace(current, previous_manifest_id="") if is_immediate else None
            latest = self.get_unrevoked_manifest(current.manifest_id)
            previous = latest if latest and is_servable(latest) else self.get_previous_manifest(current) or latest
            if is_immediate or previous is None or previous.manifest_id == model.manifest_id:
                return model
            return replace(model, previous_manifest_id=previous.manifest_id)

        replace_model(await self.models.get(name))  # Refuses before the manifest is stored.
        await self._store_manifest(manifest)
        while transaction := await self.model_commands.begin_transaction(name, model.signer_id, command):
            current, revision = await self.models.get_with_revision(name)
            row = replace_model(current) or current or model
            self.models.add_condition(transaction, name, revision)
            if row != current:
                self.models.add_put(transaction, name, row)
            if await transaction.commit() is not None:
                return row.previous_manifest_id
        return (await self.models.get(name) or model).previous_manifest_id

    async def _store_manifest(self, manifest: VerifiedManifest) -> None:
        """Manifests are never deleted, and coordinators are exempt from the store's quota, so each signer has one."""
        signer_id = manifest.content.signer_id
        while manifest.manifest_id not in self.manifests.rows:
            stored = filter(None, map(self.get_unrevoked_manifest, self.manifests.rows))
            size_bytes = sum(len(each.signed.payload) for each in stored if each.content.signer_id == signer_id)
            if size_bytes + len(manifest.signed.payload) > MAX_SIGNER_MANIFEST_BYTES:
                raise TooLargeError(
                    f"signer_id={signer_id} has unrevoked manifests of size_bytes={size_bytes}, and may have "
                    f"{MAX_SIGNER_MANIFEST_BYTES}; ask the operator to revoke earlier ones"
                )
            transaction = Transaction(self.store)
            self.manifests.add_mirror_condition(transaction)
            self.manifests.add_put(transaction, manifest.manifest_id, manifest.signed)
            await transaction.commit()
            await self.manifests.refresh()

    async def unpublish(self, name: str, signer_id: str, command: Command | None = None) -> None:
        """Delete `name`. Its manifests stay valid, so running requests and pending checks finish."""
        while True:
            model, revision = await self.models.get_with_revision(name)
            is_refused = model is None or model.signer_id != signer_id
            if not (transaction := await self.model_commands.begin_transaction(name, signer_id, command, is_refused)):
                return
            self.models.add_condition(transaction, name, revision)
            if not is_refused:
                self.models.add_delete(transaction, name)
            if await transaction.commit() is not None:
                break
        if model is None:
            raise NotFoundError(f"model={name!r} is not published")
        if is_refused:
            raise UnauthorizedError(f"model name={name!r} belongs to signer_id={model.signer_id}")

    async def revoke(self, revocation: Revocation, reason: str = "") -> None:
        """Return once `revocation` is durable. That of a member is a conviction for `reason`, without evidence."""
        if revocation.kind == RevocationKind.MEMBER:
            await self.convict(revocation.subject_id, reason, b"")
        else:
            await self.revocations.insert(revocation.key, RevocationRecord(revocation, time.time()))

    def has_revocation(self, revocation: Revocation) -> bool:
        if revocation.kind == RevocationKind.MEMBER:
            return revocation.subject_id in self.convictions.rows
        return revocation.key in self.revocations.rows

    async def convict(self, member_id: str, reason: str, evidence: bytes) -> None:
        """Convict a member permanently. Return once that is durable. Only its first conviction is kept."""
        if await self.convictions.get(member_id) is None:
            await self.record_conviction(member_id, reason, await put_blob(self.store, evidence) if evidence else "")

    async def record_conviction(self, member_id: str, reason: str, blob_id: str, replica_id: str = "") -> None:
        """Like `convict`, for evidence that is already durable in the store or on `replica_id`."""
        record = ConvictionRecord(reason[:MAX_REASON_LENGTH], time.time(), blob_id, replica_id)
        await self.convictions.insert(member_id, record)

    def map_evidence_files(self) -> dict[str, str]:
        """Return the member of each evidence file that is on replicas instead of in the store, by blob ID."""
        return {row.evidence_blob_id: key for key, row in self.convictions.rows.items() if row.evidence_replica_id}

    async def read_evidence(self, member_id: str) -> bytes:
        conviction = await self.convictions.get(member_id)
        if conviction is None or not conviction.evidence_blob_id:
            raise NotFoundError(f"member_id={member_id} has no conviction with evidence")
        return await get_blob(self.store, conviction.evidence_blob_id)

    async def read_member_labels(self) -> dict[str, str]:
        """Return the label of each used invitation that has one, by node ID."""
        await self.invitations.refresh()
        return {each.node_id: each.label for each in self.invitations.rows.values() if each.node_id and each.label}

    async def report_demand(self, gateway_id: str, tokens_per_s: dict[str, float], failing_ids: list[str]) -> None:
        """Record a gateway's recent demand by manifest ID. Gateways call this every 5 s, and when a model surges."""
        await self.demand.put(gateway_id, DemandRecord(time.time(), tokens_per_s, tuple(failing_ids)))
