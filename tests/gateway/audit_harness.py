"""Production auditors, ledger writers and registries on a virtual clock, with scripted members and replicas.

The harness stands in for placement. The first gateway schedules every member, and a member is connected only to its
scheduler. When that is killed, another gateway takes its members over, unless it was started with is_successor=False.
"""

import asyncio
import collections
import functools
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting.closes import Closes
from shardex.accounting.history import History
from shardex.accounting.operations import grant_credit
from shardex.accounting.service import Settlement
from shardex.accounting.writer import LedgerWriter
from shardex.audit.verdict import Verdict
from shardex.chain.checks import FetchEdge
from shardex.chain.messages import ExpireJobs, ReleaseJobs
from shardex.chain.ticket import Ticket
from shardex.coordinator.placement.rosters import RosterPublisher
from shardex.errors import NotFoundError, RevokedError, ShardexError, UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.auditing import auditor, claims
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.running.billing import Billing
from shardex.gateway.scheduler.running.closer import Closer
from shardex.gateway.streams.checkpoint import AttemptCheckpoint, Checkpoint
from shardex.ledger.receipt import compute_digest, verify_receipt
from shardex.ledger.records import Disposition
from shardex.model.job import Sampling
from shardex.registry.records import Capacity, MemberRecord, PartitionRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.tasks import run_periodically, run_together
from shardex.transport.messages import NodeAddress, create_failure
from shardex.trust.identity import Identity, Role
from tests.accounting.simulation import run_simulation

MEMBER_IDS = ["a", "b", "c", "d"]
TAKEOVER_DELAY_S = 1.0


class Member:
    """Stands for the connection to a member."""

    def __init__(self):
        self.withheld_indices = set()
        self.is_wrong = False
        self.has_ill_conditioned_input = False
        self.reply_delay_s = 0.01
        self.transfer_duration_s = 0.0  # The transport does not count it toward the timeout.
        self.fetch_count = self.running_fetch_count = 0
        self.released_ids = []
        self.expiries = []

    def send(self, message):
        if isinstance(message, ReleaseJobs):
            self.released_ids += message.ticket_ids
        elif isinstance(message, ExpireJobs):
            self.expiries.append(message)


class Gateway:
    def __init__(self, harness, gateway_id, is_successor):
        self.harness, self.gateway_id, self.is_successor = harness, gateway_id, is_successor
        self.store = harness.cooperative.create_client()
        self.registry = Registry(self.store, gateway_id=gateway_id)
        self.registry.get_manifest = lambda _: harness.model.manifest
        trust = mock.Mock(is_convicted=lambda _: False, is_revoked=lambda _: harness.is_revoked)
        node = SimpleNamespace(
            registry=self.registry, trust=trust, endpoint=mock.Mock(), node_id=gateway_id, identity=Identity.generate()
        )
        node.data_directory = harness.directory / gateway_id
        node.data_directory.mkdir(exist_ok=True)
        node.config = SimpleNamespace(get_usable_memory_bytes=lambda: 0, max_spool_bytes=1 << 30)
        self.endpoint, self.is_paused = node.endpoint, False
        self.directory = Directory(node.endpoint, self.registry, trust, gateway_id)
        self.members = [self.directory.get_member(member_id) for member_id in MEMBER_IDS]
        self.writer = LedgerWriter(self.store, gateway_id, self._adopt_checks, self._drop_checks)
        with mock.patch.object(auditor, "Judges", return_value=harness.judges):
            self.auditor = auditor.Auditor(node, self.directory, self.writer)
        self.closes = Closes(self.store, self.writer, History(self.store, harness.cooperative.create_archive_client()))
        self.closer = Closer(self.closes, self.writer, self.auditor)
        self.pool = self.auditor._relay.gateways._pool
        self.pool.set_addresses = lambda _: None
        self.task = None

    def _adopt_checks(self, checks):
        self.auditor.adopt_checks(checks)

    def _drop_checks(self):
        self.auditor.drop_checks()

    def connect_gateway(self, other):
        calls = other.endpoint.on_message.call_args_list + other.endpoint.on_request.call_args_list
        handlers, peer = {call.args[0]: call.args[1] for call in calls}, SimpleNamespace(peer_id=self.gateway_id)

        async def call(request, timeout_s, *_):
            await asyncio.sleep(timeout_s if other.is_paused else 0.01)
            if other.task is None or other.task.cancelled() or other.is_paused:
                raise UnavailableError("the gateway is down")
            try:
                async with asyncio.timeout(timeout_s):
                    return await handlers[type(request)](peer, request)
            except TimeoutError:
                raise UnavailableError("no reply") from None
            except ShardexError as error:
                raise create_failure(1, error).create_error() from None

        self.pool.connections[other.gateway_id] = SimpleNamespace(
            send=lambda message: handlers[type(message)](peer, message), call=call
        )

    def connect_members(self, member_ids):
        for state, member in zip(self.members, self.harness.members, strict=True):
            if state.member_id in member_ids:
                for gateway in self.harness.gateways.values():
                    gateway.directory.get_member(state.member_id).connection = None
                call = functools.partial(self.harness.call_member, member)
                state.connection = SimpleNamespace(send=member.send, call=call)

    def kill(self):
        self.task.cancel()
        self.auditor.drop_checks()
        self.auditor._saved_edges.spool.close_segment()
        self.takeover_task = asyncio.create_task(self.harness.take_over_members(self))

    def list_paused_ids(self):
        return [member.member_id for member in self.members if not member.lag.has_room()]

    async def open_request(self, cached_token_count=0):
        request_id, manifest = self.writer.create_request_id(), self.harness.model.manifest
        request = GenerationRequest(request_id, "requester", manifest, [0], 1000, Sampling())
        billing = Billing(request, await self.writer.reserve("requester", 10**6), self.writer, self.auditor)
        ticket_id = self.auditor.open_attempt(self.members)
        for member in self.members:
            member.start_job()
        ticket = Ticket(ticket_id, manifest.manifest_id, 1, 1000, Sampling(), MEMBER_IDS, [], [])
        return Request(self, billing, replace(ticket, cached_token_count=cached_token_count))

    async def run_request(self, drawn_ids):
        request = await self.open_request()
        await request.commit_record(10, drawn_ids)
        return request


class Request:
    def __init__(self, gateway, billing, ticket):
        self.ticket = ticket
        self.request_id = billing._request.request_id
        self._gateway = gateway
        self.billing = billing

    def create_attempt(self, token_count):
        async def read_edge(index, offset_bytes=0):
            return harness.create_edge(index, token_count)[offset_bytes:] if index in (0, len(MEMBER_IDS)) else None

        harness, ticket_id = self._gateway.harness, self.ticket.ticket_id
        harness.token_counts[ticket_id].append(token_count)
        edges = [harness.create_edge(index, token_count) for index in range(len(MEMBER_IDS) + 1)]
        digests = [compute_digest(edge, ticket_id) for edge in edges]
        return CommittedAttempt(harness.model, self.ticket, token_count, digests, read_edge)

    async def commit_record(
        self,
        token_count,
        drawn_ids,
        is_running=False,
        disposition=Disposition.REPLICA,
        is_delivered=True,
        is_interim=False,
    ):
        attempt, ticket_id = self.create_attempt(token_count), self.ticket.ticket_id
        dispositions = [disposition if each in drawn_ids else Disposition.UNDRAWN for each in MEMBER_IDS]
        with mock.patch.object(auditor, "select_check", side_effect=dispositions) as select_check:
            self.billing.update_attempt(attempt, is_running)
        self.min_rates = [call.args[2] for call in select_check.call_args_list]
        if not is_running:
            self._gateway.auditor.end_attempt(ticket_id)
        return await self.billing.commit_record(token_count if is_delivered else 0, is_interim=is_running or is_interim)

    async def close_stream(self, frontend, token_count, sent_count, drawn_ids=(), **fields):
        """`frontend` has received `token_count` tokens, whose IDs are 0."""
        harness, digests = self._gateway.harness, b"".join(self.create_attempt(token_count).edge_digests)
        attempts = [AttemptCheckpoint(self.ticket, [0] * token_count, digests)]
        process_id, manifest = self._gateway.writer.process_id, harness.model.manifest
        checkpoint = Checkpoint(
            self.request_id, process_id, "requester", manifest, [0], 1000, attempts, sent_count, **fields
        )
        with (
            mock.patch.object(auditor, "compute_draw", lambda *job: job[-1] in drawn_ids),
            mock.patch.object(auditor, "select_check", lambda is_drawn, *_: Disposition(is_drawn)),
        ):
            return await frontend.closer.close_stream(harness.model, checkpoint)


class Harness:
    def __init__(self, cooperative, model, directory):
        self.cooperative, self.model, self.directory = cooperative, model, directory
        self.gateways = {}  # The latest process of each, by ID.
        self.members = [Member() for _ in MEMBER_IDS]
        self.scheduler_ids = dict.fromkeys(MEMBER_IDS, "gateway")
        self.arriving_ids = set()  # These members do not connect to a new scheduler by themselves.
        self.token_counts = collections.defaultdict(list)  # Of each record, by ticket ID.
        self.judged_jobs = []  # Member ID and token count.
        self.reused_prefix_count = 0
        self.is_revoked = False
        self.verdict_delay_s = 0.05
        self.judges = mock.AsyncMock(judge_job=self._judge_job, judge_span=self._judge_span)
        self.judges.prober.run = asyncio.Event().wait
        self.judges.status.run = lambda _: asyncio.Event().wait()
        self.registry = registry = Registry(cooperative.store)
        cooperative.reader._convictions, cooperative.reader._suspensions = registry.convictions, registry.suspensions
        archive = cooperative.create_archive_client()
        settlement = Settlement(cooperative.store, registry.convictions, registry.suspensions, archive, "node", 10**6)
        cooperative.nodes.append(SimpleNamespace(task=asyncio.create_task(settlement.run())))
        self.placement_registry = Registry(cooperative.store)
        self.rosters, self.placement_fence = RosterPublisher(self.placement_registry, lambda: self.placement_fence), {}
        placement = run_together(self.placement_registry.run(), self.rosters.run())
        cooperative.nodes.append(SimpleNamespace(task=asyncio.create_task(placement)))

    async def start_gateway(self, gateway_id="gateway", is_successor=True):
        if not self.gateways:
            await self.registry.members.write(
                {each: MemberRecord(Capacity(0, 0), partition_id=each) for each in MEMBER_IDS}
            )
            await self.registry.partitions.write(dict.fromkeys(MEMBER_IDS, PartitionRecord("", gateway_id)))
            await asyncio.sleep(1)  # Placement publishes the roster.
        gateway = self.gateways[gateway_id] = Gateway(self, gateway_id, is_successor)
        for other in self.gateways.values():
            if other is not gateway:
                gateway.connect_gateway(other)
                other.connect_gateway(gateway)
        gateway.connect_members(set(self.list_owned_ids(gateway)) - self.arriving_ids)
        await gateway.registry.refresh()
        await gateway.auditor.start()
        await gateway.writer.start()
        mirror = run_periodically(gateway.registry.refresh, 0.5)
        duties = gateway.writer.run(), gateway.auditor.run(), gateway.closes.run(), mirror
        gateway.task = asyncio.create_task(run_together(*duties))
        self.cooperative.nodes.append(gateway)
        await asyncio.sleep(claims.UPDATE_INTERVAL_S / 2)  # It claims its members.
        return gateway

    async def register_gateways(self):
        """A check waits for the saved edges of a registered gateway that is down."""
        for gateway_id in self.gateways:
            await self.registry.services.put(gateway_id, ServiceRecord(Role.GATEWAY, NodeAddress(gateway_id, "", 0)))

    def list_owned_ids(self, gateway):
        return [member_id for member_id, each in self.scheduler_ids.items() if each == gateway.gateway_id]

    async def move_members(self, gateway, member_ids=MEMBER_IDS):
        self.scheduler_ids |= dict.fromkeys(member_ids, gateway.gateway_id)
        await self.registry.partitions.write(dict.fromkeys(member_ids, PartitionRecord("", gateway.gateway_id)))
        gateway.connect_members(set(member_ids) - self.arriving_ids)

    async def take_over_members(self, lost):
        await asyncio.sleep(TAKEOVER_DELAY_S)
        successors = [each for each in self.gateways.values() if each.is_successor and not each.task.done()]
        if successors and self.gateways[lost.gateway_id] is lost:
            await self.move_members(successors[0], self.list_owned_ids(lost))

    def create_edge(self, edge_index, token_count):
        return bytes([edge_index]) * self.model.layout.get_edge_size_bytes(edge_index, token_count, 1)

    def withhold_edge(self, edge_index):
        for member in self.members:
            member.withheld_indices.add(edge_index)

    async def call_member(self, member, request, timeout_s, _):
        if not isinstance(request, FetchEdge):
            raise NotFoundError("the member signs nothing")
        member.fetch_count += 1
        member.running_fetch_count += 1
        try:
            await asyncio.sleep(min(member.reply_delay_s, timeout_s) + member.transfer_duration_s)
        finally:
            member.running_fetch_count -= 1
        is_lost = request.edge_index in member.withheld_indices or request.ticket_id in member.released_ids
        if member.reply_delay_s > timeout_s:
            raise UnavailableError("no reply")
        if is_lost:
            raise NotFoundError("no edge")
        token_count = next(
            count
            for count in self.token_counts[request.ticket_id]
            if self.model.layout.get_edge_size_bytes(request.edge_index, count, 1) == request.size_bytes
        )
        return self.create_edge(request.edge_index, token_count)

    async def list_ids(self, table_name):
        table = getattr(self.registry, table_name)
        await table.refresh()
        return sorted(table.rows)

    async def list_unresolved_ids(self):
        """Return the members that are suspended, or have a dispute."""
        return sorted({*await self.list_ids("suspensions"), *await self.list_ids("disputes")})

    async def count_held_checks(self):
        """Return the number of checks that keep each member's credit from settling."""
        members = (await self.cooperative.reader._get_state()).state.members
        return [sum(batch.open_check_count for batch in members[each].settlement_batches) for each in MEMBER_IDS]

    async def _judge_job(self, _, evidence, has_reused_prefix, is_urgent, age_s=0.0):
        receipt = evidence.signed_receipt.receipt
        assert (evidence.input[0], evidence.output[0]) == (receipt.block_index, receipt.block_index + 1)
        verdict = await self._judge_span(None, [receipt], evidence.input, evidence.output)
        if not evidence.signed_receipt.signature:
            self.reused_prefix_count += has_reused_prefix
            self.judged_jobs.append((receipt.member_id, receipt.token_count))
        elif verdict.is_mismatch:
            verify_receipt(evidence.signed_receipt)
            await self.registry.convict(receipt.member_id, "wrong", b"")
        return verdict

    async def _judge_span(self, _, receipts, *edges):
        await asyncio.sleep(self.verdict_delay_s)
        if self.is_revoked:
            raise RevokedError("revoked")
        members = [self.members[receipt.block_index] for receipt in receipts]
        is_unverified = any(member.has_ill_conditioned_input for member in members)
        return Verdict(not is_unverified and any(member.is_wrong for member in members), is_unverified, 0.0, "")


def simulate(test_function):
    """Turn `async def test(harness, gateway)` into a pytest test."""

    async def run_harness(model, directory, cooperative):
        await grant_credit(cooperative.store, "requester", 10**9)
        harness = Harness(cooperative, model, directory)
        await test_function(harness, await harness.start_gateway())
        for gateway in harness.gateways.values():
            gateway.auditor._saved_edges.spool.close_segment()

    def run_test(model, tmp_path, monkeypatch, caplog):
        run_simulation(functools.partial(run_harness, model, tmp_path), tmp_path, monkeypatch)
        if errors := [record for record in caplog.records if record.levelname == "ERROR"]:
            pytest.fail(f"a background task failed: {errors}")

    return run_test
