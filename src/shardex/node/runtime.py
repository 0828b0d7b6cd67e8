"""What every role has: an identity, an endpoint, a trust lease, a shard cache and the swarm."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Any

from shardex.cache.shard_cache import ShardCache
from shardex.errors import InvalidInputError, ShardexError, UnauthorizedError, UnavailableError, VerificationError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.config import NodeConfig, parse_address
from shardex.node.directory import NodeDirectory, hold_lock
from shardex.node.enrolment import enrol_node, ensure_certificate
from shardex.node.link import CALL_TIMEOUT_S, CoordinatorLink
from shardex.node.messages import GetManifest, IssueAuditCertificate, RenewCertificate, ResolveModel
from shardex.node.metrics import NodeMetrics
from shardex.node.reachability import Ports, Reachability
from shardex.node.resources import measure_peak_memory_bytes
from shardex.registry.records import ServiceRecord
from shardex.swarm.limits import TransferLimits
from shardex.swarm.service import Swarm
from shardex.tasks import retry_until_available, run_periodically, run_together, start_task, wait_for_event
from shardex.transport.allowance import MAX_REVOKED_INCOMPLETE_BYTES
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.handshake_pool import HandshakePool
from shardex.transport.messages import NodeAddress, Request, ResponseT
from shardex.trust.identity import ORIGIN_ROLES, SERVICE_ROLES, Identity, Role
from shardex.trust.manifest_signing import verify_manifest
from shardex.trust.revocation import Revocation, RevocationKind
from shardex.trust.state import TrustState

if TYPE_CHECKING:
    from shardex.registry.registry import Registry
    from shardex.store.interface import Store

logger = logging.getLogger(__name__)

CERTIFICATE_CHECK_INTERVAL_S = 3600.0
ROTATION_RETRY_DELAY_S = 10.0
RENEW_CERTIFICATE_BEFORE_S = 60 * 86400.0
# By a peer's role: what revokes it, and who accepts it afterwards. Coordinators tell it why; gateways fetch its edges.
_REVOKED_PEER_ACCESS = {
    Role.MEMBER: (RevocationKind.MEMBER, (Role.COORDINATOR, Role.GATEWAY)),
    Role.PUBLISHER: (RevocationKind.SIGNER, (Role.COORDINATOR,)),
}


class Node:
    """Created by `open_node`."""

    # Only gateways, coordinators and replicas have these. The mirrors are loaded and kept fresh.
    store: "Store"
    registry: "Registry"

    def __init__(self, config: NodeConfig, directory: NodeDirectory) -> None:
        self.config = config
        self.directory = directory
        self.data_directory = directory.path
        self.identity = directory.load_or_create_identity()
        self.node_id = self.identity.node_id
        self.address: NodeAddress | None = None  # None if the node is outbound-only.
        self.endpoint = Endpoint(directory.load_credentials())
        self.endpoint.incomplete_messages.directory = directory.path
        self.trust = TrustState()
        self.endpoint.on_connect(self._restrict_revoked_peer)
        self._is_authority_rotated = asyncio.Event()
        self.endpoint.on_connect(self._detect_rotation)
        self.trust.add_listener(self._restrict_revoked_peers)
        is_member = config.role == Role.MEMBER
        quota_bytes = config.measure_member_disk_bytes(directory.path) if is_member else config.max_disk_bytes
        self.cache = ShardCache(directory.path, quota_bytes)
        limits = TransferLimits(config.max_upload_bytes_per_s, config.max_download_bytes_per_s)
        is_origin = config.role in ORIGIN_ROLES
        self.swarm = Swarm(self.node_id, self.endpoint, self.trust, self.cache, limits, is_origin)
        self.traversal = self.swarm.traversal
        self.reachability = Reachability(self.endpoint)
        seeds = [parse_address(coordinator) for coordinator in config.coordinators]
        self.link = CoordinatorLink(self.endpoint, self.trust, directory, seeds, self.node_id)
        self.metrics = NodeMetrics()
        self._manifests: dict[str, VerifiedManifest] = {}
        self._tasks: list[asyncio.Task[object]] = []
        self._add_metrics()

    async def call_coordinator(self, request: Request[ResponseT], timeout_s: float = CALL_TIMEOUT_S) -> ResponseT:
        """Send an idempotent request to each connected coordinator in turn, until one answers."""
        return await self.link.call(request, timeout_s)

    async def get_manifest(self, manifest_id: str) -> VerifiedManifest:
        """Return a manifest of an enrolled publisher. It may be revoked: call `trust.require` at each use."""
        if manifest_id not in self._manifests:
            manifest = verify_manifest(await self.call_coordinator(GetManifest(manifest_id)))
            if manifest.manifest_id != manifest_id:
                raise VerificationError(f"received manifest_id={manifest.manifest_id}, expected {manifest_id}")
            self._manifests[manifest_id] = manifest
        return self._manifests[manifest_id]

    async def resolve_model(self, name: str) -> VerifiedManifest:
        """Return the manifest of a model name or manifest ID."""
        return await self.get_manifest(await self.call_coordinator(ResolveModel(name)))

    async def create_audit_credentials(self) -> tuple[str, Credentials]:
        """Return the ID and credentials of a new, ordinary member identity. Only replicas may call this."""
        identity = Identity.generate()
        issued = await self.call_coordinator(IssueAuditCertificate(identity.node_id))
        directory = NodeDirectory(self.data_directory / "audit-identity")
        directory.create()
        directory.save_certificate(identity, issued.certificate_pem, issued.expires_at_s)
        return identity.node_id, Credentials(self.directory.authority_path.read_text(), directory.certificate_path)

    async def listen_unadvertised(self, host: str, ports: Ports) -> None:
        """Make an outbound-only node listen. Peers learn of `ports` only through `reachability`."""
        await self.endpoint.listen(host, ports.listen_port)
        await self.swarm.listen(host, None, ports.swarm_port)

    async def wait_for_failure(self) -> None:
        """Raise the exception of the first background task that fails."""
        finished_tasks, _ = await asyncio.wait(self._tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in finished_tasks:
            task.result()

    def _restrict_revoked_peer(self, connection: Connection) -> None:
        peer_id, role = connection.peer_id, connection.peer_role
        if self.trust.is_service_revoked(peer_id):
            raise UnauthorizedError(f"service peer_id={peer_id} is revoked")
        kind, accepting_roles = _REVOKED_PEER_ACCESS.get(role, (None, ()))
        if kind and connection.allowance and Revocation(kind, peer_id) in self.trust.revocations:
            connection.allowance.max_incomplete_bytes = MAX_REVOKED_INCOMPLETE_BYTES
            if self.config.role not in accepting_roles:
                raise UnauthorizedError(f"{role} peer_id={peer_id} is revoked")

    def _detect_rotation(self, connection: Connection) -> None:
        if connection.peer_role == Role.COORDINATOR and connection.has_successor_authority():
            self._is_authority_rotated.set()

    async def _follow_rotations(self) -> None:
        """Enrol again if the certificate is not valid now, or under a new authority, which replaces the earlier."""
        while True:
            await wait_for_event(self._is_authority_rotated, ROTATION_RETRY_DELAY_S)
            may_be_valid = False
            if self._is_authority_rotated.is_set():
                cause = "the authority was rotated"
            elif self._has_certificate_expired():
                cause = "the certificate has expired"
            elif not self.trust.has_lease and self.directory.read_certificate_start_s() > time.time():
                cause, may_be_valid = "the certificate is not valid yet: its issuer's or this clock is wrong", True
            else:
                continue
            try:
                if not self.directory.invitation_path.exists():
                    raise InvalidInputError("this node has no invitation; run `shardex provision` on its directory")
                await enrol_node(self.directory, self.config)
            except (ShardexError, OSError) as error:
                if isinstance(error, UnauthorizedError) and not may_be_valid:  # As at a start: no retry can succeed.
                    raise UnauthorizedError(f"{cause}, and enrolment was refused: {error}") from None
                logger.warning("%s, and enrolment failed: %s", cause, error)
            else:
                logger.warning("the authority is now %s", self.directory.compute_authority_fingerprint())
                self.endpoint.set_credentials(self.directory.load_credentials())
                self.link.refresh_signatures()
                for connection in list(self.endpoint.connections):
                    connection.close(cause)
            await asyncio.sleep(ROTATION_RETRY_DELAY_S * random.uniform(0.5, 1.0))
            self._is_authority_rotated.clear()

    def _has_certificate_expired(self) -> bool:
        """The file is read only without a lease: an open connection, which renews both, outlives a certificate."""
        return not self.trust.has_lease and self.directory.read_certificate_expiry_s() <= time.time()

    def _restrict_revoked_peers(self) -> None:
        for connection in list(self.endpoint.connections):
            try:
                self._restrict_revoked_peer(connection)
            except UnauthorizedError as error:
                connection.close(str(error))

    def _add_metrics(self) -> None:
        add = self.metrics.add
        add("lease_remaining_seconds", "Time left on the trust lease.", lambda: self.trust.lease_remaining_s)
        add("peak_memory_bytes", "Peak resident memory.", measure_peak_memory_bytes)
        add("revocations", "Known revocations and convictions.", lambda: len(self.trust.revocations))
        add("connections", "Open TLS connections.", lambda: len(self.endpoint.connections))
        add("certificate_expiry_seconds", "Unix time of expiry.", self.directory.read_certificate_expiry_s)
        add("traversals_total", "Simultaneous opens begun.", lambda: self.traversal.attempt_count)
        add("traversal_successes_total", "Simultaneous opens that connected.", lambda: self.traversal.success_count)
        add("uploaded_bytes_total", "Shard bytes sent.", lambda: self.swarm.counters.uploaded_bytes)
        add("downloaded_bytes_total", "Shard bytes received.", lambda: self.swarm.counters.downloaded_bytes)

    def _start_task(self, coroutine: Coroutine[Any, Any, object]) -> None:
        self._tasks.append(start_task(coroutine))

    async def _start(self, resources: contextlib.AsyncExitStack) -> None:
        config = self.config
        resources.callback(self.endpoint.close)
        resources.callback(self.swarm.close)
        if config.metrics_port is not None:
            resources.callback(self.metrics.serve(config.metrics_host, config.metrics_port))
        if config.role in SERVICE_ROLES:
            await self._open_registry(resources)
        resources.push_async_callback(self._cancel_tasks)
        self._start_task(self.link.run(is_connected_to_all=config.role != Role.MEMBER))
        self._start_task(self._keep_certificate_valid())
        self._start_task(self._follow_rotations())
        self._start_task(self._scrub_cache())
        # A coordinator must answer before it can hold a lease, since it may be the only one.
        if config.role != Role.COORDINATOR:
            await run_together(self.link.wait_for_lease(), self.wait_for_failure())
        if not config.outbound_only:
            await self._listen()
        if config.nat_traversal and config.role not in SERVICE_ROLES:
            self._start_task(self.reachability.run())

    async def _open_registry(self, resources: contextlib.AsyncExitStack) -> None:
        from shardex.node.store_access import open_node_store  # Members never load a store client.
        from shardex.registry.registry import Registry
        from shardex.store import traffic
        from shardex.store.backup import require_complete_restore
        from shardex.store.versions import upgrade_store

        if self.config.outbound_only:
            raise InvalidInputError(f"role={self.config.role} cannot be outbound_only")
        self.store = open_node_store(self.config, self.data_directory)
        resources.push_async_callback(self.store.close)
        for name, description, counts in (
            ("store_messages_total", "Responses and watch messages from etcd's nodes.", traffic.message_counts),
            ("store_keys_total", "Their ranges, written keys or events.", traffic.key_counts),
            ("store_received_bytes_total", "Their size.", traffic.received_bytes),
        ):
            self.metrics.add_labelled_counter(name, description, ("operation", "prefix"), counts)
        await retry_until_available(lambda: require_complete_restore(self.store))
        await retry_until_available(lambda: upgrade_store(self.store))
        role = self.config.role
        self.registry = Registry(self.store, role != Role.REPLICA, self.node_id if role == Role.GATEWAY else "")
        await retry_until_available(self.registry.refresh)
        self._start_task(self.registry.run())

    async def _listen(self) -> None:
        config = self.config
        is_coordinator = config.role == Role.COORDINATOR
        host = config.get_advertised_host()
        pool = HandshakePool(config.get_core_count()) if is_coordinator else None
        port = await self.endpoint.listen(config.listen_host, config.listen_port, is_coordinator, pool)
        self.address = NodeAddress(self.node_id, host, port)
        if not is_coordinator:
            swarm_port = await self.swarm.listen(config.listen_host, self.address, config.swarm_port)
            self.reachability.set_ports(Ports(port, swarm_port))
        service = create_service_record(config, self.address)
        if config.role in SERVICE_ROLES:
            self._start_task(self.registry.keep_service_registered(service))

    async def _scrub_cache(self) -> None:
        """Return the intact shards to cache/, and evict those that have rotted, before something needs them."""
        for key in self.cache.list_keys():
            try:
                await asyncio.to_thread(self.cache.scrub_shard, key)
            except UnavailableError as error:
                logger.warning("cannot scrub root=%s: %s", key.root, error)

    async def _keep_certificate_valid(self) -> None:
        await self.link.wait_for_lease()
        await run_periodically(self._renew_certificate, CERTIFICATE_CHECK_INTERVAL_S)

    async def _renew_certificate(self) -> None:
        """Replace the certificate if it is due. Open connections are unaffected."""
        if self.trust.is_convicted(self.node_id):
            return  # It would be refused.
        if self.directory.read_certificate_expiry_s() - time.time() < RENEW_CERTIFICATE_BEFORE_S:
            issued = await self.call_coordinator(RenewCertificate())
            try:
                self.directory.save_certificate(self.identity, issued.certificate_pem, issued.expires_at_s)
            except OSError as error:
                raise UnavailableError(f"cannot save {self.directory.certificate_path}: {error}") from None
            self.endpoint.set_credentials(self.directory.load_credentials())
            logger.info("certificate renewed")

    async def _cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)


def create_service_record(config: NodeConfig, address: NodeAddress) -> ServiceRecord:
    api_url = config.get_api_url() if config.role == Role.GATEWAY else ""
    return ServiceRecord(config.role, address, api_url, config.site)


@contextlib.asynccontextmanager
async def open_node(config: NodeConfig, data_directory: Path) -> AsyncIterator[Node]:
    """Start a node, enrolling it if necessary. Unless it is a coordinator, wait for its first trust lease."""
    directory = NodeDirectory(data_directory)
    async with contextlib.AsyncExitStack() as resources:
        resources.enter_context(hold_lock(directory.lock_path))
        directory.status_path.unlink(missing_ok=True)
        await ensure_certificate(directory, config)
        node = Node(config, directory)
        await node._start(resources)
        yield node
