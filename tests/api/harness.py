"""The real HTTP server, registry and ledger reader around a scripted engine."""

import asyncio
import collections
import contextlib
import datetime
import ipaddress
import itertools
import math
import socket
import tempfile
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from shardex.accounting.service import create_reader
from shardex.clock import get_monotonic_s
from shardex.cluster.processes import PortAllocator
from shardex.gateway.frontend.server import Api, serve_api
from shardex.gateway.request import GenerationRequest, OutputSink
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.demand import DemandMeter
from shardex.gateway.scheduler.outcomes import OutcomeTracker
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.serving.server import StreamServer
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, RequestRecord
from shardex.model.checkpoints.packing import PackedModel, pack_model
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.node.directory import NodeDirectory
from shardex.node.metrics import NodeMetrics
from shardex.node.runtime import create_service_record
from shardex.registry.access import add_api_key
from shardex.registry.records import BlockId, Capacity, MemberRecord, PartitionRecord, PublisherRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.store.connect import open_store
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.api_certificates import ApiAuthority
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role
from shardex.trust.state import TrustState
from tests.support import publish_rosters, wait_until

MODEL_NAME = "standin-0"
MEMBER_ID = "ab" * 32
API_KEYS = {"alice": "alice-key", "bob": "bob-key", "admin": "admin-key"}
AUTHORITY = Authority.generate()
API_AUTHORITY = ApiAuthority(AUTHORITY.identity)
REQUEST_NUMBERS = itertools.count()  # Of all engines.
BLOCK = object()  # A script step that waits until the engine's `unblocked` is set.
DISCARD = object()  # A script step that discards the tokens so far.


class ScriptedEngine:
    """Each generation follows the next of `scripts`: token IDs, exceptions, BLOCK and DISCARD."""

    def __init__(self) -> None:
        self.scripts: list[list[object]] = []
        self.requests: list[GenerationRequest] = []
        self.checkpoints: list[object] = []
        self.unblocked = asyncio.Event()
        self.cancelled = asyncio.Event()
        self.has_chain = True
        self.is_moving = self.reuses_prefixes = False
        self.directory = SimpleNamespace(loaders=collections.defaultdict(lambda: [MemberState(MEMBER_ID)]))
        self.is_starting = False
        self.demand = DemandMeter()
        self.outcomes = OutcomeTracker()
        self.admission = AdmissionControl(Deadlines())
        self.step_duration_s = 0.0
        self.writer = SimpleNamespace(get_failure_duration_s=lambda: 0.0, process_id=b"")
        self.writer.get_pending_duration_s = lambda: 0.0
        self.writer.get_unconfirmed_time_s, self.writer.confirm_charge = lambda: math.inf, lambda _: None
        self.auditor = SimpleNamespace(replica_prober=SimpleNamespace(unresponsive_ids=set(), responses={}))
        self.auditor.judges = SimpleNamespace(
            status=SimpleNamespace(can_check=lambda _: True, find_oversized_check=lambda *_: None)
        )

    def is_servable(self, manifest_id: str) -> bool:
        return self.has_chain

    def is_generating(self, _: object) -> bool:
        return False

    def is_changing_owner(self, _: object) -> bool:
        return self.is_moving

    def may_reuse_prefixes(self, _: object) -> bool:
        return self.reuses_prefixes

    def require_member_capacity(self, *_: object) -> None:
        """Every request fits."""

    def abort_requests(self, error: Exception) -> None:
        """Only the streams of other schedulers outlast a test's drain."""

    def create_request_id(self) -> str:
        return f"request-{next(REQUEST_NUMBERS)}"

    async def close_stream(self, checkpoint: object) -> None:
        self.checkpoints.append(checkpoint)
        await asyncio.Event().wait()

    async def generate(self, request: GenerationRequest, sink: OutputSink) -> RequestRecord:
        self.requests.append(request)
        if request.confirm_owner:
            await request.confirm_owner()
        request.on_started()
        token_count = 0
        try:
            for step in self.scripts.pop(0) if self.scripts else itertools.repeat(500):
                await (self.unblocked.wait() if step is BLOCK else asyncio.sleep(self.step_duration_s))
                if isinstance(step, Exception):
                    raise step
                if step is DISCARD:
                    sink.discard_tokens()
                    token_count = 0
                if isinstance(step, int):
                    token_count += 1
                    if not sink.add_token(step) or token_count == request.max_tokens:
                        break
            await sink.end_output(lambda: False)
            await asyncio.sleep(self.step_duration_s)  # The commit of the receipts.
        except asyncio.CancelledError:
            self.cancelled.set()
            raise
        receipt = Receipt(b"", request.manifest.manifest_id, 0, MEMBER_ID, token_count, 1, request.sampling, b"", b"")
        job = JobRecord(SignedReceipt(receipt, b""), 7, Disposition.UNDRAWN)
        return RequestRecord(request.request_id, request.account_id, time.time(), [job])


@dataclass
class Gateway:
    url: str
    engine: ScriptedEngine
    node: SimpleNamespace
    api: Api


def pack_standin(directory: Path, name: str = MODEL_NAME) -> PackedModel:
    write_standin(directory, "tiny", 0)
    return pack_model(directory, name, Identity.generate())


@contextlib.asynccontextmanager
async def open_registry(directory: Path, model: PackedModel) -> AsyncIterator[Registry]:
    store = open_store(f"sqlite:///{directory}/store.sqlite")
    registry = Registry(store)
    await registry.publishers.insert(model.manifest.content.signer_id, PublisherRecord(0))
    await registry.publish(model.manifest)
    for account_id, api_key in API_KEYS.items():
        await add_api_key(registry, api_key, account_id, is_admin=account_id == "admin")
    await registry.refresh()
    try:
        yield registry
    finally:
        await store.close()


def create_certificate_pem():
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=gateway")
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False)
        .sign(key, hashes.SHA256())
    )
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return certificate.public_bytes(pem) + key_pem


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


async def register_partition(registry, manifest, scheduler_id, chain_count=1):
    await registry.partitions.put(scheduler_id, PartitionRecord(manifest.manifest_id, scheduler_id))
    for index in range(chain_count * len(manifest.content.blocks)):
        block = BlockId(manifest.manifest_id, index // chain_count)
        record = MemberRecord(Capacity(1 << 30, 1 << 30), scheduler_id, block, (), (block,))
        await registry.members.put(f"{scheduler_id}-{index}", record)
    await publish_rosters(registry)


async def register_absent_scheduler(registry, manifest, api_url):
    """Register a gateway whose node port is closed. Its ID is `api_url`."""
    address = NodeAddress(api_url, "127.0.0.1", find_free_port())
    await registry.services.put(api_url, ServiceRecord(Role.GATEWAY, address, api_url))
    await register_partition(registry, manifest, api_url)


async def register_gateway(gateway: Gateway) -> None:
    """Let other gateways connect to its endpoint."""
    node = gateway.node
    address = NodeAddress(node.node_id, "127.0.0.1", await node.endpoint.listen("127.0.0.1", 0))
    await node.registry.services.put(node.node_id, create_service_record(node.config, address))
    await node.registry.refresh()


async def wait_for_link(frontend: Gateway, scheduler: Gateway):
    link = frontend.api._links.get_link(scheduler.node.node_id)
    await wait_until(link.is_reachable)
    return link


async def register_scheduler(gateway: Gateway, manifest) -> None:
    await register_gateway(gateway)
    await register_partition(gateway.node.registry, manifest, gateway.node.node_id)


@contextlib.contextmanager
def open_endpoint(identity: Identity):
    with tempfile.TemporaryDirectory() as path:
        directory = NodeDirectory(Path(path))
        directory.save_certificate(identity, *AUTHORITY.issue_certificate(identity.node_id, Role.GATEWAY))
        with contextlib.closing(Endpoint(Credentials(AUTHORITY.create_root_pem(), directory.certificate_path))) as each:
            yield each


@contextlib.asynccontextmanager
async def start_gateway(
    registry: Registry, model: PackedModel, create_engine=lambda _: ScriptedEngine(), **settings: object
) -> AsyncIterator[Gateway]:
    identity, ports = Identity.generate(), PortAllocator()  # It reserves the port until the gateway has stopped.
    node = SimpleNamespace(
        identity=identity,
        node_id=identity.node_id,
        config=NodeConfig(role=Role.GATEWAY, api_port=ports.allocate_port(), **settings),
        registry=registry,
        store=registry.store,
        trust=TrustState(),
        metrics=NodeMetrics(),
        link=SimpleNamespace(pool=SimpleNamespace(connections={})),
        swarm=SimpleNamespace(fetch=lambda *_: asyncio.sleep(0), release=lambda *_: None),
        cache=SimpleNamespace(read_file=lambda _, file: model.files[file.path].read(0, file.size_bytes)),
    )
    node.trust.extend_lease(get_monotonic_s() + 3600)
    with open_endpoint(identity) as node.endpoint:
        engine = create_engine(node)
        async with serve_api(
            node, StreamServer(node, engine), create_reader(registry.store, registry, endpoint=None)
        ) as api:
            await api.refresh()
            yield Gateway(node.config.get_api_url(), engine, node, api)
