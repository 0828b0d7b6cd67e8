"""An in-process co-op of swarm nodes on real sockets and disks."""

import asyncio
import random
from pathlib import Path

from shardex.cache.shard_cache import ShardCache
from shardex.clock import get_monotonic_s
from shardex.node.directory import NodeDirectory
from shardex.node.reachability import Reachability
from shardex.swarm.limits import TransferLimits
from shardex.swarm.messages import FileId
from shardex.swarm.service import Swarm
from shardex.swarm.tracker import Tracker
from shardex.testing.storm.content import create_manifest, hash_content
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role
from shardex.trust.revocation import Revocation, sign_revocation
from shardex.trust.state import TrustState
from tests.support import wait_until

HOST = "127.0.0.1"
CHUNK_SIZE_BYTES = 4096
TIMEOUT_S = 60


class Sample:
    """A file with its manifest. By default it has three shards, and ends in a short chunk."""

    def __init__(self, content=None, shard_size_bytes=8 * CHUNK_SIZE_BYTES, chunk_size_bytes=CHUNK_SIZE_BYTES):
        self.content = bytearray(content or random.Random(0).randbytes(20 * CHUNK_SIZE_BYTES + 100))
        self.file, self.leaves = hash_content(self.read_into, len(self.content), shard_size_bytes, chunk_size_bytes)
        self.manifest = create_manifest(self.file, chunk_size_bytes, Identity.generate())
        self.file_id = FileId(self.manifest.manifest_id, self.file.path)

    def read_into(self, buffer, offset):
        buffer[:] = self.content[offset : offset + len(buffer)]


class Peer:
    def __init__(self, authority: Authority, directory: Path, role: Role):
        self.directory = NodeDirectory(directory)
        self.directory.create()
        identity = self.directory.load_or_create_identity()
        self.directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, role))
        self.node_id = identity.node_id
        self.credentials = Credentials(authority.create_root_pem(), self.directory.certificate_path)
        self.endpoint = Endpoint(self.credentials)
        self.clock_offset_s = 0.0
        self.trust = TrustState(lambda: get_monotonic_s() + self.clock_offset_s)
        self.renew_lease()
        self.address = None
        self.cache = self.swarm = self.tracker_connection = self._survey_task = None
        self._authority = authority

    def renew_lease(self):
        self.trust.extend_lease(get_monotonic_s() + self.clock_offset_s + 1000)

    def expire_lease(self):
        self.clock_offset_s += 2000

    def revoke(self, kind, subject_id):
        self.trust.add_revocations([sign_revocation(Revocation(kind, subject_id), self._authority.identity)])

    def seed(self, sample):
        self.swarm.seed(sample.manifest, sample.file, sample.leaves, sample.read_into)

    async def fetch(self, sample, stall_timeout_s=TIMEOUT_S):
        """Fetch `sample`, check its content, and return the last progress report."""
        reports = []
        await self.swarm.fetch(sample.manifest, [sample.file], reports.append, stall_timeout_s)
        assert self.cache.read_file(sample.manifest, sample.file) == sample.content
        return reports[-1]

    async def start_traversal(self):
        reachability = Reachability(self.endpoint)
        self._survey_task = asyncio.create_task(reachability.run())
        await wait_until(reachability.has_surveyed.is_set)

    def close(self):
        if self._survey_task:
            self._survey_task.cancel()
        if self.swarm:
            self.swarm.close()
        self.endpoint.close()


class Network:
    def __init__(self, directory: Path):
        self.authority = Authority.generate()
        self.peers = []
        self.coordinator = None
        self._directory = directory

    def create_peer(self, role, name=None):
        self.peers.append(Peer(self.authority, self._directory / (name or str(len(self.peers))), role))
        return self.peers[-1]

    async def start_tracker(self):
        self.coordinator = peer = self.create_peer(Role.COORDINATOR)
        Tracker(peer.endpoint, peer.trust)
        peer.address = NodeAddress(peer.node_id, HOST, await peer.endpoint.listen(HOST, 0))

    async def add_peer(self, role=Role.MEMBER, name=None, is_listening=True, quota_bytes=None, **limits):
        peer = self.create_peer(role, name)
        peer.cache = ShardCache(peer.directory.path, quota_bytes)
        is_origin = role in (Role.REPLICA, Role.PUBLISHER)
        peer.swarm = Swarm(peer.node_id, peer.endpoint, peer.trust, peer.cache, TransferLimits(**limits), is_origin)
        if is_listening:
            peer.address = NodeAddress(peer.node_id, HOST, await peer.endpoint.listen(HOST, 0))
            await peer.swarm.listen(HOST, peer.address)
        await self.connect_to_tracker(peer)
        return peer

    async def add_source(self, sample, role=Role.MEMBER, **options):
        peer = await self.add_peer(role, **options)
        peer.seed(sample)
        return peer

    async def connect_to_tracker(self, peer):
        peer.tracker_connection = await peer.endpoint.connect(HOST, self.coordinator.address.port)

    def close(self):
        for peer in self.peers:
            peer.close()


def flip_first_bit(content):
    return bytes([content[0] ^ 1]) + content[1:]


def corrupt_file(path, offset=0):
    content = path.read_bytes()
    path.write_bytes(content[:offset] + flip_first_bit(content[offset:]))
