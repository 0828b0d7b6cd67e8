"""The trusted fetch that turns a tampering report into a conviction, or into nothing."""

import asyncio
import contextlib
import functools
import logging
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from shardex.errors import NotFoundError, UnavailableError, VerificationError
from shardex.node.runtime import Node
from shardex.swarm.buffers import BufferPool
from shardex.swarm.connector import HANDSHAKE_TIMEOUT_S, Connector
from shardex.swarm.messages import AuditSource, ReportTampering, RequestIntroduction
from shardex.swarm.sampling import sample_source
from shardex.swarm.stream import FrameStream
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

_INTRODUCTION_INTERVAL_S = 0.25


class ChunkAuditor:
    """Each audit uses a new member identity, so a source cannot learn which downloader to be honest with."""

    def __init__(self, node: Node) -> None:
        self.audit_count = 0
        self._node = node
        self._audited_reports: list[ReportTampering] = []  # Every coordinator relays the same report.
        node.endpoint.on_request(AuditSource, self._handle_request, Role.COORDINATOR)
        node.metrics.add("chunk_audits_total", "Sources checked after a tampering report.", lambda: self.audit_count)

    async def _handle_request(self, tracker: Connection, request: AuditSource) -> None:
        source_id = request.report.source_id
        if request.report in self._audited_reports or self._node.trust.is_convicted(source_id):
            return
        self._audited_reports.append(request.report)
        try:
            if cause := await self._find_tampering(tracker, request):
                logger.warning("convicting member_id=%s: %s", source_id, cause)
                await self._node.registry.convict(source_id, cause, b"")
            self.audit_count += 1
        finally:
            self._audited_reports.remove(request.report)

    async def _find_tampering(self, tracker: Connection, request: AuditSource) -> str | None:
        file_id = request.report.file_id
        manifest = await self._node.get_manifest(file_id.manifest_id)
        self._node.trust.require(manifest)
        if not (file := next((file for file in manifest.content.files if file.path == file_id.path), None)):
            raise NotFoundError(f"manifest_id={file_id.manifest_id} has no path={file_id.path}")
        async with _open_audit_client(self._node, request.report, tracker) as client:
            open_stream = functools.partial(client.open_stream, request.address)
            try:
                await sample_source(open_stream, manifest, file, request.report.chunk_index)
            except VerificationError as error:
                return f"served a tampered chunk of {file.path} of manifest_id={manifest.manifest_id}: {error}"
        return None


class _AuditClient:
    """The network side of one temporary member."""

    def __init__(
        self, node: Node, member_id: str, credentials: Credentials, report: ReportTampering, tracker: Connection
    ) -> None:
        self._node = node
        self._member_id = member_id
        self._report = report
        self._tracker = tracker
        self._endpoint = Endpoint(credentials)
        self._connector = Connector(member_id, self._endpoint, BufferPool(), lambda stream, _: self._accept(stream))
        self._address: NodeAddress | None = None
        self._inbound_stream: asyncio.Future[FrameStream] | None = None

    async def open_stream(self, source_address: NodeAddress | None) -> FrameStream:
        """Dial the source or, if it is outbound-only, have the tracker introduce this client to it."""
        if source_address:
            return await self._connector.dial(source_address)
        self._address = self._address or await self._listen()
        inbound_stream: asyncio.Future[FrameStream] = asyncio.get_running_loop().create_future()
        self._inbound_stream = inbound_stream
        # The source ignores an introduction until it has noticed that the previous link is closed.
        for _ in range(int(HANDSHAKE_TIMEOUT_S / _INTRODUCTION_INTERVAL_S)):
            self._tracker.send(RequestIntroduction(self._report.file_id, self._report.source_id, self._address))
            await asyncio.wait([inbound_stream], timeout=_INTRODUCTION_INTERVAL_S)
            if inbound_stream.done():
                return inbound_stream.result()
        raise UnavailableError(f"source_id={self._report.source_id} did not dial")

    def close(self) -> None:
        self._connector.close()
        self._endpoint.close()

    async def _listen(self) -> NodeAddress:
        config = self._node.config
        await self._connector.listen(config.listen_host, 0)
        port = await self._endpoint.listen(config.listen_host, 0)
        return NodeAddress(self._member_id, config.get_advertised_host(), port)

    def _accept(self, stream: FrameStream) -> None:
        if stream.peer_id == self._report.source_id and self._inbound_stream and not self._inbound_stream.done():
            self._inbound_stream.set_result(stream)
        else:
            stream.close("not the audited source")


@contextlib.asynccontextmanager
async def _open_audit_client(node: Node, report: ReportTampering, tracker: Connection) -> AsyncIterator[_AuditClient]:
    member_id, credentials = await node.create_audit_credentials()
    with tempfile.TemporaryDirectory() as directory:
        # The next audit overwrites the original file.
        certificate_path = Path(shutil.copy(str(credentials.certificate_path), directory))
        credentials = credentials._replace(certificate_path=certificate_path)
        with contextlib.closing(_AuditClient(node, member_id, credentials, report, tracker)) as client:
            yield client
