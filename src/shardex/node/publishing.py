"""Publishing: hash a model directory, upload it to the replicas, then register its name.

The name is registered last, so an interrupted run changes nothing that clients see. The same directory, name and
key give the same manifest, so a second run resumes the upload.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal, TypeVar

from shardex.audit.auditability import select_auditable_contract
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, OverloadedError, RevokedError, UnavailableError, VerificationError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.checkpoints.checkpoint import open_checkpoint
from shardex.model.checkpoints.packing import (
    PackedModel,
    PackingOptions,
    has_same_weights,
    list_metadata_paths,
    pack_model,
)
from shardex.node.messages import GetModelCommandId, ListReplicas, PublishManifest
from shardex.node.replication import ReplicateModel, ReplicationStatus
from shardex.node.runtime import Node
from shardex.registry.commands import Command
from shardex.registry.machines import Machine, is_redundant
from shardex.registry.replicas import REPLICAS_PER_BLOCK
from shardex.transport.connection import Connection
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity, Role
from shardex.trust.manifest_signing import sign_manifest
from shardex.trust.revocation import RevocationKind

logger = logging.getLogger(__name__)

T = TypeVar("T")

STALL_TIMEOUT_S = 120.0
UNREACHABLE_REPLICA_TIMEOUT_S = 60.0  # Then the other replicas take its share.
_CALL_TIMEOUT_S = 10.0
_RETRY_DELAY_S = 0.25

# Receives the phase, the completed bytes and the total bytes.
PublishingCallback = Callable[[Literal["hashing", "uploading"], int, int], None]


async def publish_model(
    node: Node,
    directory: Path,
    name: str,
    options: PackingOptions = PackingOptions(),  # noqa: B008
    on_progress: PublishingCallback = lambda phase, completed_bytes, total_bytes: None,
    is_immediate: bool = False,
    allows_revoked_weights: bool = False,
) -> VerifiedManifest:
    """Return once the replicas hold the model durably and `name` refers to it. `node` must be a publisher."""
    modification_times = _read_modification_times(directory)
    packed = await _hash_in_thread(partial(_pack_auditable_model, directory, name, node.identity, options), on_progress)
    manifest = packed.manifest
    node.trust.require(manifest)
    if not allows_revoked_weights:
        await _refuse_revoked_weights(node, directory, manifest, on_progress)

    def report_upload(verified_bytes: int, total_bytes: int) -> None:
        # The swarm refuses to serve a changed chunk, which would otherwise only show as a stalled upload.
        if _read_modification_times(directory) != modification_times:
            raise VerificationError(f"a file in {directory} changed while it was being published")
        on_progress("uploading", verified_bytes, total_bytes)

    for file in manifest.content.files:
        node.swarm.seed(manifest, file, packed.leaves, packed.files[file.path].read_into)
    try:
        with contextlib.closing(_Upload(node, manifest)) as upload:
            await upload.wait_until_durable(report_upload)
    finally:
        node.swarm.release(manifest.manifest_id, manifest.content.files)
    command = Command(await node.call_coordinator(GetModelCommandId(name)))
    if previous_id := await node.call_coordinator(PublishManifest(manifest.signed, command, is_immediate)):
        logger.warning(
            "manifest_id=%s answers for %r until spare members hold every new block; --immediate retires it at once",
            previous_id,
            name,
        )
    return manifest


def _pack_auditable_model(
    directory: Path, name: str, identity: Identity, options: PackingOptions, on_progress: Callable[[int, int], None]
) -> PackedModel:
    packed = pack_model(directory, name, identity, options, on_progress)
    content, previous = packed.manifest.content, options.previous
    if previous and (previous.blocks, previous.contract) == (content.blocks, content.contract):
        return packed  # Another contract would change the ID of a model that is being served.
    size_bytes = sum(file.size_bytes for file in packed.files.values())
    content = select_auditable_contract(
        open_checkpoint(directory), content, lambda: on_progress(size_bytes, size_bytes)
    )
    return packed._replace(manifest=sign_manifest(content, identity))


async def _refuse_revoked_weights(
    node: Node, directory: Path, manifest: VerifiedManifest, on_progress: PublishingCallback
) -> None:
    """Raise RevokedError if `manifest` would return a revoked manifest's weights to service under the same name.

    A manifest's ID does not identify a model: it changes with any option, and with the files that a release includes.
    """

    async def is_same_model(other: VerifiedManifest) -> bool:
        return other.content.name == manifest.content.name and await _hash_in_thread(
            partial(has_same_weights, directory, manifest.content, other.content), on_progress
        )

    async def find_revoked_manifest_id() -> str | None:
        for revocation in list(node.trust.revocations):
            with contextlib.suppress(NotFoundError):  # `revoke --force` accepts any ID.
                if revocation.kind == RevocationKind.MANIFEST and await is_same_model(
                    await node.get_manifest(revocation.subject_id)
                ):
                    return revocation.subject_id
        return None

    if not (revoked_id := await find_revoked_manifest_id()):
        return
    with contextlib.suppress(NotFoundError):
        current = await node.resolve_model(manifest.content.name)
        if not node.trust.is_revoked(current) and await is_same_model(current):
            return  # Revocation is also how an operator deletes an earlier version from the replicas.
    raise RevokedError(
        f"manifest_id={revoked_id}, with the same name and weights, is revoked; "
        "if its fault was in another file or an option, run `shardex publish --allow-revoked-weights`"
    )


async def _hash_in_thread(function: Callable[[Callable[[int, int], None]], T], on_progress: PublishingCallback) -> T:
    """Call `function` with a progress callback, which raises CancelledError once this task is cancelled."""
    loop = asyncio.get_running_loop()
    is_cancelled = threading.Event()

    def report_progress(hashed_bytes: int, total_bytes: int) -> None:
        if is_cancelled.is_set():
            raise asyncio.CancelledError
        loop.call_soon_threadsafe(on_progress, "hashing", hashed_bytes, total_bytes)

    try:
        return await asyncio.to_thread(function, report_progress)
    finally:
        is_cancelled.set()


def _read_modification_times(directory: Path) -> dict[Path, int]:
    paths = [*directory.glob("*.safetensors"), *directory.glob("*.gguf"), *list_metadata_paths(directory)]
    return {path: path.stat().st_mtime_ns for path in paths if path.exists()}


class _Upload:
    """Polls the replicas while they fetch one model through the swarm."""

    def __init__(self, node: Node, manifest: VerifiedManifest) -> None:
        self._node = node
        self._manifest = manifest
        self._connections: dict[NodeAddress, Connection] = {}
        self._machines: dict[str, Machine] = {}  # Of the registered replicas.
        self._unreachable_ids: frozenset[str] = frozenset()

    async def wait_until_durable(self, on_progress: Callable[[int, int], None]) -> None:
        """Wait until each reachable replica holds its share, and each file has every copy that the co-op can hold."""
        max_verified_bytes, progressed_at_s = 0, get_monotonic_s()
        is_wait_logged = False
        while True:
            statuses, errors = await self._poll_replicas()
            verified_bytes = sum(status.verified_bytes for status in statuses.values())
            on_progress(verified_bytes, sum(status.total_bytes for status in statuses.values()))
            if verified_bytes > max_verified_bytes:
                max_verified_bytes, progressed_at_s = verified_bytes, get_monotonic_s()
            stalled_s = get_monotonic_s() - progressed_at_s
            missing_paths = self._list_missing_paths(statuses)
            is_complete = all(status.is_complete for status in statuses.values())
            if is_complete and not missing_paths:
                return
            if is_complete and statuses and errors and not is_wait_logged:
                logger.warning(
                    "waiting up to %g s for an unreachable replica (%s); if it is lost, run `shardex service remove`",
                    UNREACHABLE_REPLICA_TIMEOUT_S,
                    "; ".join(errors),
                )
                is_wait_logged = True
            if statuses and stalled_s > UNREACHABLE_REPLICA_TIMEOUT_S:
                self._unreachable_ids |= self._machines.keys() - statuses.keys()
            if stalled_s > STALL_TIMEOUT_S:
                errors += [reason for status in statuses.values() for reason in set(status.refusals.values())]
                raise UnavailableError(
                    f"the upload made no progress for {STALL_TIMEOUT_S:g} s: reachable_replica_count={len(statuses)} "
                    f"of {len(self._machines)}, files that lack a copy={missing_paths}, errors={errors}"
                )
            await asyncio.sleep(_RETRY_DELAY_S)

    def _list_missing_paths(self, statuses: dict[str, ReplicationStatus]) -> list[str]:
        """Return the files that lack a copy. Raise OverloadedError if too many replicas have no space for one."""
        missing_paths = []
        for path in (file.path for file in self._manifest.content.files):
            refusals = {key: status.refusals[path] for key, status in statuses.items() if path in status.refusals}
            if refusals and not is_redundant(self._machines.keys() - refusals, self._machines, REPLICAS_PER_BLOCK):
                replica_id, reason = refusals.popitem()
                raise OverloadedError(f"replica_id={replica_id} cannot store the model: {reason}")
            holder_ids = [key for key, status in statuses.items() if path in status.durable_paths]
            if not is_redundant(holder_ids, self._machines, REPLICAS_PER_BLOCK):
                missing_paths.append(path)
        return missing_paths

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    async def _poll_replicas(self) -> tuple[dict[str, ReplicationStatus], list[str]]:
        """Return the statuses by replica ID, and the errors of the unreachable replicas."""
        try:
            addresses = await self._node.call_coordinator(ListReplicas())
        except UnavailableError as error:
            return {}, [str(error)]
        self._machines = {address.node_id: Machine(host=address.host.lower()) for address in addresses}
        statuses, errors = {}, []
        results = await asyncio.gather(*map(self._poll_replica, addresses), return_exceptions=True)
        for address, result in zip(addresses, results, strict=True):
            if isinstance(result, ReplicationStatus):
                statuses[address.node_id] = result
            elif isinstance(result, UnavailableError) and not isinstance(result, OverloadedError):
                errors.append(str(result))
            else:
                raise result
        return statuses, errors

    async def _poll_replica(self, address: NodeAddress) -> ReplicationStatus:
        connection = self._connections.get(address)
        if connection is None or connection.is_closed:
            connection = await self._node.endpoint.connect(address.host, address.port, Role.REPLICA, address.node_id)
            self._connections[address] = connection
        return await connection.call(ReplicateModel(self._manifest.signed, self._unreachable_ids), _CALL_TIMEOUT_S)
