"""Members for benchmarks of the control plane; thousands fit in one process.

A simulated member is the real CoordinatorLink with its own certificate and TLS connections. It enrols, reports and
answers probes with blocks that its process shares. It downloads nothing and has no session with a gateway.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import random

import uvloop

from shardex.audit.probe import create_probe_input
from shardex.chain.checks import RunProbe
from shardex.errors import UnavailableError
from shardex.member.assignment import REPORT_INTERVAL_S, UNADMITTED_REPORT_INTERVAL_S
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.node.config import parse_address
from shardex.node.directory import NodeDirectory, load_key
from shardex.node.enrolment import CALL_TIMEOUT_S
from shardex.node.link import CoordinatorLink
from shardex.node.messages import (
    ENROLMENT_DOMAIN,
    AnnounceMember,
    AssignmentChanged,
    Enrol,
    PushRevocations,
    ReportMember,
    SchedulerChanged,
)
from shardex.registry.records import Capacity
from shardex.tasks import retry_until_available, wait_for_event
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role
from shardex.trust.state import TrustState

MAX_DIAL_COUNT = 32
COUNTER_NAMES = ("leased", "assigned", "admitted", "connections", "revoked", "lease_losses")


class PacedEndpoint(Endpoint):
    """Real members have their own processors, so thousands of handshakes must not stall this process's leases."""

    slots = asyncio.Semaphore(MAX_DIAL_COUNT)

    async def connect(self, *arguments):
        async with self.slots:
            return await super().connect(*arguments)


class SimulatedMember:
    def __init__(self, directory, authority, authority_pem, coordinators, blocks):
        self._identity = identity = Identity.generate()
        directory = NodeDirectory(directory / identity.node_id)
        directory.create()
        directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, Role.MEMBER))
        endpoint = PacedEndpoint(Credentials(authority_pem, directory.certificate_path))
        endpoint._create_connection(False, False)  # Builds the TLS context before the measurement.
        self._coordinators, self._blocks = coordinators, blocks
        self.trust = TrustState()
        self.link = CoordinatorLink(endpoint, self.trust, directory, coordinators, identity.node_id)
        self.lease_loss_count = 0
        self.is_assigned = self.was_admitted = False
        self._must_report = asyncio.Event()
        self.trust.add_listener(self._count_lease_loss)
        endpoint.on_request(RunProbe, self._run_probe, Role.COORDINATOR)
        endpoint.on_message(SchedulerChanged, lambda *_: None, Role.COORDINATOR)
        endpoint.on_message(AssignmentChanged, lambda *_: self._must_report.set(), Role.COORDINATOR)
        endpoint.on_connect(lambda connection: connection.send(AnnounceMember()))
        endpoint.on_connect(self._handle_connect)

    async def run(self, delay_s, anonymous_endpoint, secret):
        await asyncio.sleep(delay_s)
        await retry_until_available(functools.partial(self._enrol, anonymous_endpoint, secret), 2.0)
        await asyncio.gather(self.link.run(is_connected_to_all=False), self._keep_reporting())

    def get_counters(self):
        connection_count, is_revoked = len(self.link.pool.connections), bool(self.trust.revocations)
        is_leased = self.trust.has_lease
        return is_leased, self.is_assigned, self.was_admitted, connection_count, is_revoked, self.lease_loss_count

    def _handle_connect(self, connection):
        connection.on_close(lambda _: self._must_report.set())
        self._must_report.set()

    def _count_lease_loss(self):
        self.lease_loss_count += not self.trust.has_lease

    async def _enrol(self, endpoint, secret):
        """The member keeps its earlier certificate, whose TLS context is already built."""
        address = random.choice(self._coordinators)
        request = Enrol(secret, self._identity.node_id, self._identity.sign(ENROLMENT_DOMAIN, secret.encode()))
        with contextlib.closing(await endpoint.connect(address.host, address.port, Role.COORDINATOR)) as connection:
            await connection.call(request, CALL_TIMEOUT_S)

    async def _run_probe(self, _, request):
        manifest, block = self._blocks[request.manifest_id, request.block_index]
        return block.replay_with_trace(create_probe_input(manifest, request.block_index, request.seed))[1]

    async def _keep_reporting(self):
        await self.link.wait_for_lease()
        loaded_blocks = []
        while True:
            self._must_report.clear()
            try:
                assignment = await self.link.call(ReportMember(Capacity(1 << 30, 1 << 30), loaded_blocks))
            except UnavailableError:
                await asyncio.sleep(1)
                continue
            self.is_assigned = assignment.block is not None
            self.was_admitted |= assignment.block in assignment.admitted_blocks
            blocks = [each for each in (assignment.block, *assignment.screen_blocks) if each]
            has_new_block, loaded_blocks = not set(blocks) <= set(loaded_blocks), blocks
            if not has_new_block:
                is_admitted = blocks and set(blocks) <= set(assignment.admitted_blocks)
                interval_s = REPORT_INTERVAL_S if is_admitted else UNADMITTED_REPORT_INTERVAL_S
                await wait_for_event(self._must_report, interval_s * random.uniform(0.8, 1.0))


def run_members(operator_path, coordinators, block_files, secrets, ramp_s, counters, barrier):
    """`block_files` has each block's manifest and bytes, by manifest ID and index. Each secret enrols one member."""

    async def simulate():
        operator = NodeDirectory(operator_path)
        authority, authority_pem = Authority(load_key(operator.authority_key_path)), operator.authority_path.read_text()
        addresses = [parse_address(address) for address in coordinators]
        blocks = {
            key: (manifest, Block(manifest, key[1], read_tensors(memoryview(content))))
            for key, (manifest, content) in block_files.items()
        }
        directory = operator_path.parent / "simulated"
        members = [SimulatedMember(directory, authority, authority_pem, addresses, blocks) for _ in secrets]
        anonymous_endpoint = PacedEndpoint(Credentials(authority_pem, None))
        anonymous_endpoint.on_message(PushRevocations, lambda *_: None, Role.COORDINATOR)
        gc.freeze()
        gc.disable()
        barrier.wait()
        tasks = [
            asyncio.create_task(member.run(ramp_s * index / len(members), anonymous_endpoint, secret))
            for index, (member, secret) in enumerate(zip(members, secrets, strict=True))
        ]
        while not any(task.done() and task.result() for task in tasks):
            counters[:] = [sum(column) for column in zip(*(member.get_counters() for member in members), strict=True)]
            await asyncio.sleep(0.5)

    logging.disable(logging.WARNING)
    uvloop.run(simulate())
