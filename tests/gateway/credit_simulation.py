"""Real front ends, schedulers and ledger on a virtual clock, with seeded faults and resuming clients.

Members and the auditor are scripted. A token's ID names its generation and its position, so the clients' sockets show
what each account owes. To run many schedules:

    python -m tests.gateway.credit_simulation FIRST_SEED SEED_COUNT
"""

import asyncio
import collections
import contextlib
import contextvars
import dataclasses
import json
import logging
import random
import re
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
from aiohttp import HttpVersion10
from aiohttp.test_utils import make_mocked_request

from shardex.accounting.operations import grant_credit
from shardex.chain.ticket import Ticket
from shardex.errors import NoRouteError, NotFoundError, OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend import completions, connections, scheduler_links, streaming
from shardex.gateway.frontend.access import OPEN_REQUEST_KEY
from shardex.gateway.frontend.dispatch import Dispatcher
from shardex.gateway.frontend.errors import classify_error
from shardex.gateway.frontend.holds import HoldFinder
from shardex.gateway.frontend.responses import REQUEST_ID_KEY
from shardex.gateway.scheduler import engine
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.serving.server import StreamServer
from shardex.gateway.streams import messages
from shardex.ledger.provisional import ORPHAN_TIMEOUT_S
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition
from shardex.ledger.segment import RequestQuery
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer, _create_tokenizer
from shardex.proxy.events import EventJoiner
from shardex.registry.records import OutageCause
from shardex.tasks import run_together
from shardex.trust.state import TrustState
from tests.accounting.simulation import EPOCH_S, Cooperative, StoreClient, VirtualLoop
from tests.api.harness import MODEL_NAME, pack_standin

GATEWAY_IDS = [f"gateway{index}" for index in range(4)]
SCHEDULER_IDS = GATEWAY_IDS[:2]
CLIENT_COUNT = 24
FAULT_DURATION_S = 40
SETTLING_DURATION_S = 180  # It covers a hold, the takeover of a close and the subsidy of an orphaned charge.
PROMPT = [5, 6, 7]
MAX_TOKEN_COUNT = 60  # Per generation, so that 17 fit in the vocabulary.
STEP_TOKEN_COUNT = 16  # Of a reservation.
FIRST_LAST_MEMBER_INDEX = 100  # Each conviction replaces the last block's member with the next one.
DECODER = msgspec.msgpack.Decoder(messages.FrontendMessage | messages.SchedulerMessage)
TOKENS_PATTERN = re.compile(rb'"index":(\d+),.*?"token_ids":\[([\d,]*)\]')
PROCESS = contextvars.ContextVar("process", default=None)
_run_handle = asyncio.Handle._run


def run_unless_paused(handle):
    if (process := handle._context.get(PROCESS)) and process.deferred_handles is not None:
        process.deferred_handles.append(handle)
    else:
        _run_handle(handle)


class Stub:
    """Every other attribute is a stub too, and calling one does nothing. It is far faster than `mock.Mock`."""

    def __init__(self, **attributes):
        vars(self).update(attributes)

    def __getattr__(self, name):
        return vars(self).setdefault(name, Stub())

    def __call__(self, *_, **__):
        return None


async def do_nothing(*_, **__):
    await asyncio.sleep(0)


class Endpoint:
    """One end of a connection between two gateways. It sends in order, and nothing arrives while they are cut off."""

    def __init__(self, process, peer_process, handle_message):
        self.process, self.peer_id, self.handle_message = process, peer_process.node_id, handle_message
        self.is_closed, self.peer, self._callbacks, self._queue = False, None, [], asyncio.Queue()
        self._generator = random.Random(f"{process.simulation.seed} {process.node_id} {self.peer_id}")
        self._task = contextvars.Context().run(asyncio.create_task, self._deliver_messages())

    def on_close(self, callback):
        self._callbacks.append(callback)

    def send(self, message):
        if not self.is_closed:
            self._queue.put_nowait((time.time() + self._generator.expovariate(100), msgspec.msgpack.encode(message)))

    def close(self, reason=""):
        if not self.is_closed:
            self.is_closed = True
            self._queue.put_nowait((0, None))
            for callback in self._callbacks:
                self.process.call_soon(callback, self)

    async def _deliver_messages(self):
        while True:
            due_at_s, content = await self._queue.get()
            await asyncio.sleep(due_at_s - time.time())
            while self.process.simulation.is_cut(self.process.node_id, self.peer_id):
                await asyncio.sleep(0.1)
                content = None if self.is_closed else content
            if content is None:
                return self.peer.process.call_soon(self.peer.close)
            self.peer.process.call_soon(self.peer.receive_message, content)

    def receive_message(self, content):
        if not self.is_closed:
            self.handle_message(self, DECODER.decode(content))


class Attempt:
    def __init__(self, simulation, model, request, token_ids, handle_token):
        block_count, generator = model.layout.block_count, simulation.clients[request.account_id].generator
        self.ticket = Ticket(
            generator.randbytes(16),
            model.manifest.manifest_id,
            len(PROMPT) + len(token_ids),
            request.max_position_count,
            request.sampling,
            [f"{index:064x}" for index in (*range(block_count - 1), simulation.last_member_index)],
            [0] * block_count,
            [True] * (block_count + 1),
        )
        self.members, self.committed_count, self.issued_at_s, self.is_first_token = [], 0, 0.0, False
        self.edge_digests, self.ended = bytes(32 * (block_count + 1)), asyncio.get_running_loop().create_future()
        self._model, self._request, self._handle_token, self._generator = model, request, handle_token, generator
        self._first_token_id = simulation.clients[request.account_id].get_first_token_id(request)
        self._position, self._step_s = len(token_ids), generator.choice([0.05, 0.3, 0.6])
        self.schedule_token()

    def schedule_token(self):
        asyncio.get_running_loop().call_later(self._generator.expovariate(1 / self._step_s), self._emit_token)

    def _emit_token(self):
        if self.ended.done():
            return
        if self._generator.random() < 0.005:
            self.end(UnavailableError("a member has failed"))
            return
        self.committed_count = len(PROMPT) + self._position
        self.is_first_token = self.committed_count == self.ticket.prompt_token_count
        self._position += 1
        try:
            is_continued = self._handle_token(self, self._first_token_id + self._position - 1)
        except ShardexError as error:
            self.end(error)
            return
        if not is_continued or self._position == self._request.max_tokens:
            self.end(None)
        elif self._position == self._request.reserved_tokens:
            self.on_pause(self)
        else:
            self.schedule_token()

    def end(self, error):
        if not self.ended.done():
            self.ended.set_result(error)

    async def reserve_jobs(self):
        return True

    def get_committed(self):
        digests = [bytes(32)] * len(self.ticket.relayed_edges)
        return CommittedAttempt(self._model, self.ticket, self.committed_count, digests, None)


class Growth(Stub):
    def plan_first_step(self, _model, request, _is_buffered):
        return self._plan_step(request, len(request.continuation.token_ids) if request.continuation else 0)

    async def reserve_step(self, _model, request, billing, _is_buffered):
        return await billing.extend_reservation(self._plan_step(request, request.reserved_tokens))

    async def extend_attempt(self, attempt, *_):
        attempt.schedule_token()

    def _plan_step(self, request, generated_count):
        return min(request.max_tokens, (generated_count // STEP_TOKEN_COUNT + 1) * STEP_TOKEN_COUNT)


class Process:
    """One run of a gateway. A killed one is paused for good."""

    def __init__(self, simulation, node_id):
        self.simulation, self.node_id, self.is_killed, self.deferred_handles = simulation, node_id, False, None
        self.endpoints, self.routes, self.paused_at_s = {}, None, 0.0  # The first has those that it dialled, by peer.
        self.store = StoreClient(simulation.cooperative.memory, random.Random(f"{simulation.seed} {node_id}"))
        self._context = contextvars.Context()
        self._context.run(PROCESS.set, self)
        self.task = self.create_task(self._run_gateway())

    def create_task(self, coroutine):
        return asyncio.create_task(coroutine, context=self._context.copy())

    def call_soon(self, callback, *arguments):
        asyncio.get_running_loop().call_soon(callback, *arguments, context=self._context.copy())

    def pause(self):
        self.deferred_handles, self.paused_at_s = self.deferred_handles or [], time.time()

    def resume(self):
        if not self.is_killed and self.deferred_handles is not None:
            asyncio.get_running_loop()._ready.extend(self.deferred_handles)
            self.deferred_handles = None

    async def _run_gateway(self):
        simulation, trust = self.simulation, TrustState()
        trust.is_convicted = simulation.convicted_ids.__contains__
        services = [Stub(address=Stub(node_id=each)) for each in GATEWAY_IDS]
        registry = Stub(
            store=self.store,
            get_manifest=lambda _: simulation.manifest,
            list_services=lambda _: services,
            services=Stub(rows={}),
            outages=Stub(rows=simulation.outages),
        )
        node = Stub(node_id=self.node_id, store=self.store, registry=registry, trust=trust)
        self.engine = self._create_engine(node)
        self.server = StreamServer(node, self.engine)
        self.server.is_servable = self.server.may_reuse_prefixes = lambda _: False
        await self.engine.writer.start()
        coverage = Stub(count_chains=lambda _: dict.fromkeys(SCHEDULER_IDS, 1))
        self.links = scheduler_links.SchedulerLinks(node, self.server, coverage)
        models = Stub(wait_for_renewal=do_nothing, resolve_model=lambda _: simulation.manifest)
        models.use_reporter.hold_manifest = contextlib.nullcontext
        tokenizers = Stub(get_tokenizer=lambda _: asyncio.sleep(0, simulation.tokenizer))
        dispatcher, holds = Dispatcher(node, self.server, coverage, self.links), HoldFinder(node, coverage, self.links)
        self.routes = completions.CompletionRoutes(models, self.server, tokenizers, dispatcher, Stub(), trust, holds)
        await run_together(self.engine.writer.run(), self.engine._closes.run(), self._maintain_node(trust))

    def _create_engine(self, node):
        simulation = self.simulation

        async def start_attempt(model, request, token_ids, _members, _failure_count, handle_token, *_):
            if simulation.clients[request.account_id].generator.random() < 0.05:
                raise NoRouteError("a block has no holder")
            return Attempt(simulation, model, request, token_ids, handle_token)

        async def wait_for_admission(_):
            if simulation.generator.random() < 0.05:
                raise OverloadedError("the model is full")

        def draw_jobs(attempt, *_):
            simulation.record_draw(attempt.create_receipt(0))
            return [Disposition.UNDRAWN] * len(attempt.ticket.member_ids)

        job = Stub(prompt=None, compute_delivery_deadline_s=lambda _: 0.0, costs=Stub())
        admission = Stub(wait_for_admission=wait_for_admission, get_reservation=lambda _: job, running_count=0)
        admission.planner.step_shares, admission.wait_for_recomputation = {}, do_nothing
        chains = Stub(start_attempt=start_attempt, admission=admission, growth=Growth(), trust=node.trust)
        chains.failover_count, chains.resumption.get_predecessors = 0, lambda _: []
        auditor = Stub(charges_screens=False, draw_jobs=draw_jobs, claim_members=do_nothing)
        auditor.draw_lost_job = lambda receipt, _: simulation.record_draw(receipt) or (Disposition.UNDRAWN, 0.0)
        with mock.patch.multiple(
            engine,
            Chains=lambda *_: chains,
            Auditor=lambda *_: auditor,
            AdmissionControl=lambda *_: admission,
            Deadlines=Stub(),
            Directory=lambda *_: Stub(),
            Router=lambda *_: Stub(),
            create_archive_client=lambda *_: simulation.cooperative.create_archive_client(),
        ):
            return engine.Engine(node)

    async def _maintain_node(self, trust):
        while True:
            if not self.store.is_partitioned:
                trust.extend_lease(trust.get_time_s())
            trust.announce_lease_loss()
            await self.engine._fail_stalled_requests()
            self.engine._apply_outages()
            for peer in self.simulation.processes.values():
                is_connected = (endpoint := self.endpoints.get(peer.node_id)) and not endpoint.is_closed
                is_reachable = peer.routes and peer.deferred_handles is None
                if is_reachable and not (
                    peer is self or is_connected or self.simulation.is_cut(self.node_id, peer.node_id)
                ):
                    near = self.endpoints[peer.node_id] = Endpoint(self, peer, self.links._handle_message)
                    near.peer = Endpoint(peer, self, peer.server._handle_remote_message)
                    near.peer.peer = near
                    self.links._add_connection(near)
            await asyncio.sleep(0.5)


class Connection:
    """A client's connection, as both the transport and the writer of its request."""

    def __init__(self, client, process):
        self.client, self.process, self.content, self.is_closed = client, process, bytearray(), False
        self.is_lost = False  # No byte reaches the client, and no acknowledgement the gateway.
        self.ended, self.output_size, self.length = asyncio.Event(), 0, None
        self.status, self.request_id, self.received_at_s, self.task = None, "", time.time(), None

    def write(self, data, **_):
        self.client.record_write(self.process, data)
        if not self.is_lost:
            self.content += data
            self.received_at_s = time.time()

    def is_closing(self):
        return self.is_closed

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self.process.call_soon(self.task.cancel)
            self.ended.set()

    abort = close

    def get_write_buffer_size(self):
        return 0

    def get_extra_info(self, *_):
        return None

    async def serve_request(self, body, headers):
        async def write(data=b"", **_):
            if self.is_closed:
                raise ConnectionResetError
            self.write(data)

        writer = Stub(write=write, write_eof=write, write_headers=do_nothing, drain=do_nothing, output_size=0)
        protocol, application = Stub(transport=self, writer=writer, ssl_context=None), Stub(_debug=False)
        application.on_response_prepare.send = do_nothing
        request = make_mocked_request(
            "POST",
            "/v1/completions",
            headers,
            version=HttpVersion10,
            app=application,
            writer=writer,
            protocol=protocol,
            transport=self,
            payload=Stub(),
            loop=Stub(),
        )
        request[REQUEST_ID_KEY], request.simulated_body = "", body
        request[OPEN_REQUEST_KEY] = Stub(account_id=self.client.account_id)
        try:
            response = await self.process.routes.create_completion(request, Stub(account_id=self.client.account_id))
            if not (response.prepared or self.is_closed):
                self.write(response.body)
            status = 200
        except ShardexError as error:
            status = classify_error(error).status
        if not (self.is_lost or self.is_closed):
            self.status = status
            self.ended.set()


@dataclasses.dataclass
class Generation:
    written_count: int = 0
    counts_by_process: dict = dataclasses.field(default_factory=dict)


class Client:
    """It has an account of its own."""

    def __init__(self, simulation, index):
        self.simulation, self.account_id = simulation, f"account{index}"
        self.generator = generator = random.Random(f"{simulation.seed} {index}")
        self.is_streamed, self.is_held = generator.random() < 0.7, generator.random() < 0.8
        self.max_tokens = generator.randint(1, MAX_TOKEN_COUNT if self.is_streamed else 4)
        self.choice_count = generator.choice([1, 1, 2])
        self.is_limited = self.choice_count == 1 and self.max_tokens > STEP_TOKEN_COUNT + 8 and generator.random() < 0.6
        self.credit = simulation.compute_price(STEP_TOKEN_COUNT + 8) if self.is_limited else 10**6
        self.token_ids = collections.defaultdict(list)  # Those that it has accepted, by choice index.
        self.generations = collections.defaultdict(Generation)  # By choice index and first token ID.
        self._has_error, self.outcome, self._first_token_ids = False, "abandoned", {}

    def get_first_token_id(self, request):
        key = request.sampling.seed, request.first_request_id or request.request_id
        return self._first_token_ids.setdefault(key, 3 + len(self._first_token_ids) % 17 * MAX_TOKEN_COUNT)

    def record_write(self, process, data):
        for index, token_ids in TOKENS_PATTERN.findall(data):
            for token_id in map(int, filter(None, token_ids.split(b","))):
                first_token_id, position = divmod(token_id - 3, MAX_TOKEN_COUNT)
                generation = self.generations[int(index), first_token_id]
                generation.written_count = max(generation.written_count, position + 1)
                generation.counts_by_process[process] = max(generation.counts_by_process.get(process, 0), position + 1)

    async def run(self):
        generator, joiner = self.generator, EventJoiner(self.is_held)
        fields = {"max_tokens": self.max_tokens, "stream": self.is_streamed, "n": self.choice_count, "temperature": 1}
        body = json.dumps(
            {"model": MODEL_NAME, "prompt": PROMPT, "return_token_ids": True, "ignore_eos": True} | fields
        )
        await grant_credit(self.simulation.cooperative.store, self.account_id, self.credit)
        await asyncio.sleep(generator.uniform(0, FAULT_DURATION_S - 10))
        for _ in range(generator.randint(1, 12) if self.is_held else 1):
            process = generator.choice([each for each in self.simulation.processes.values() if each.routes])
            connection = Connection(self, process)
            connection.task = process.create_task(connection.serve_request(body.encode(), joiner.get_headers()))
            self.simulation.handlers.append(connection.task)
            await self._wait_for_response(connection)
            content = bytes(connection.content)
            if connection.status == 200 and (self.is_streamed or generator.random() < 0.7):
                self._accept_events(
                    [*joiner.add_bytes(content), *joiner.end_response()] if self.is_streamed else [content]
                )
                self.outcome = "failed" if self._has_error else "complete"
                return
            if connection.status not in (None, 200, 429, 503):
                self.outcome = f"status {connection.status}"
                return
            if self.is_streamed:  # It may not have read the latest events.
                self._accept_events(
                    joiner.add_bytes(content[: generator.choice([None, generator.randint(0, len(content))])])
                )
            joiner.interrupt_response()
            await asyncio.sleep(generator.uniform(0, generator.choice([0.1, 0.1, 3, 15])))

    async def _wait_for_response(self, connection):
        generator, loop = self.generator, asyncio.get_running_loop()
        leave_at_s = time.time() + generator.expovariate(generator.choice([0.02, 0.2, 0.2, 5]))
        silence_timeout_s = generator.choice([0.8, 13]) if self.is_held else 13
        while not connection.ended.is_set() and time.time() < min(
            leave_at_s, connection.received_at_s + silence_timeout_s
        ):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(0.2, leave_at_s - time.time()) + 0.001):
                    await connection.ended.wait()
        connection.is_lost = generator.random() < 0.6  # Otherwise it stays open, and is no longer read.
        delay_s = generator.choice([0, generator.uniform(0, 15)])
        loop.call_later(delay_s, connection.close)
        if self.is_held and not connection.ended.is_set() and generator.random() < 0.05:  # One fault may cause both.
            self.simulation.inject_fault(
                generator.choice(["cut"] * 4 + ["pause"]),
                generator.choice(SCHEDULER_IDS),
                connection.process.node_id,
                generator.uniform(0, 12),
            )

    def _accept_events(self, events):
        for event in events:
            self._has_error |= b'"error":{' in event
            for index, token_ids in TOKENS_PATTERN.findall(event):
                self.token_ids[int(index)] += map(int, filter(None, token_ids.split(b",")))


class Simulation:
    def __init__(self, directory, seed, manifest, tokenizer):
        self.seed, self.generator, self.manifest, self.tokenizer = seed, random.Random(seed), manifest, tokenizer
        self.cooperative, self.outages, self.handlers, self.faults = Cooperative(directory, seed), {}, [], []
        self.clients = {each.account_id: each for each in (Client(self, index) for index in range(CLIENT_COUNT))}
        self.processes, self.killed_processes, self.drawn_counts = {}, [], collections.Counter()
        self.last_member_index, self.convicted_ids = FIRST_LAST_MEMBER_INDEX, set()
        self._cut_until_s = collections.Counter()  # By pair of gateways.

    def compute_price(self, token_count):
        content = self.manifest.content
        return (len(PROMPT) + token_count - 1) * len(content.blocks) * content.credit_per_token if token_count else 0

    def record_draw(self, receipt):
        self.drawn_counts[receipt.ticket_id] = max(self.drawn_counts[receipt.ticket_id], receipt.token_count)

    def is_cut(self, *node_ids):
        return time.time() < self._cut_until_s[frozenset(node_ids)]

    async def run(self):
        self.cooperative.start_coordinator()
        self.processes = {each: Process(self, each) for each in GATEWAY_IDS}
        await asyncio.sleep(3)
        monitor = asyncio.create_task(self._report_outages())
        await asyncio.gather(self._inject_faults(), *(each.run() for each in self.clients.values()))
        await asyncio.sleep(SETTLING_DURATION_S if self.killed_processes else 60)
        while any(
            each.server.open_count or any(link._awaited_records for link in each.links.remote_links)
            for each in self.processes.values()
        ):
            await asyncio.sleep(10)
        await asyncio.sleep(2)
        monitor.cancel()
        for task in (*self.handlers, *(each.task for each in self.processes.values())):
            if task.done() and not task.cancelled():
                task.result()

    async def _report_outages(self):
        while True:
            for node_id, process in self.processes.items():
                self.outages.pop(node_id, None)
                if process.deferred_handles is not None and time.time() > process.paused_at_s + 1.5:
                    self.outages[node_id] = SimpleNamespace(cause=OutageCause.SILENT)
            await asyncio.sleep(0.5)

    async def _inject_faults(self):
        generator, end_s = self.generator, time.time() + FAULT_DURATION_S
        kill_count, mean_gap_s = generator.choice([0, 0, 1, 1, 3]), generator.choice([2, 6])
        while (delay_s := generator.expovariate(1 / mean_gap_s)) < end_s - time.time():
            await asyncio.sleep(delay_s)
            may_kill = len(self.killed_processes) < kill_count
            kind = generator.choice(["cut", "cut", "reset", "pause", "store", "conviction", *["kill"] * may_kill])
            duration_s = generator.choice([0.6, generator.uniform(0, 12), generator.uniform(0, 30)])
            self.inject_fault(kind, *generator.sample(GATEWAY_IDS, 2), duration_s)
        await asyncio.sleep(30)

    def inject_fault(self, kind, node_id, peer_id, duration_s):
        loop, process = asyncio.get_running_loop(), self.processes[node_id]
        self.faults.append((round(time.time() % 1000, 2), kind, node_id, peer_id, round(duration_s, 2)))
        if kind == "cut":
            self._cut_until_s[frozenset((node_id, peer_id))] = time.time() + duration_s
        elif kind == "reset" and (endpoint := process.endpoints.get(peer_id)):
            self.generator.choice([endpoint, endpoint.peer]).close()
        elif kind == "pause":
            process.pause()
            loop.call_later(duration_s, process.resume)
        elif kind == "store":
            process.store.is_partitioned = True
            loop.call_later(duration_s, setattr, process.store, "is_partitioned", False)
        elif kind == "conviction":
            self.convicted_ids.add(f"{self.last_member_index:064x}")
            self.last_member_index += 1
        elif kind == "kill" and not process.is_killed:
            self._kill_process(process, duration_s)

    def _kill_process(self, process, duration_s):
        process.pause()
        process.is_killed = True
        self.killed_processes.append(process)
        for other in self.processes.values():
            for endpoint in (each for near in other.endpoints.values() for each in (near, near.peer)):
                if endpoint.process is process:
                    endpoint.close()

        def restart_process():
            self.processes[process.node_id] = Process(self, process.node_id)

        asyncio.get_running_loop().call_later(duration_s, restart_process)

    async def list_violations(self):
        reader, violations, total_charge, total_subsidy = self.cooperative.reader, [], 0, 0
        violations += (await reader.check_conservation()).violations
        balances = {each.account_id: each for each in await reader.list_balances()}
        records = await self._read_records()
        for account_id, client in self.clients.items():
            charge = balances[account_id].spent_credit - balances[account_id].refunded_credit
            total_charge += charge
            latest_records = {each.request_id: each for each in reversed(records[account_id])}
            views = [await self._look_up(each) for each in {each.client_request_id for each in records[account_id]}]
            shown_credit = sum(job.credit for view in views if view and not view.is_subsidized for job in view.jobs)
            subsidy = sum(map(get_subsidy, latest_records.values()))
            total_subsidy += subsidy
            violations += (
                f"{account_id}: {each}" for each in self._check_client(client, charge, subsidy, shown_credit)
            )
            for job in (job for record in records[account_id] for job in record.jobs):
                receipt = job.signed_receipt.receipt
                if job.credit > self.drawn_counts[receipt.ticket_id] * self.manifest.content.credit_per_token:
                    violations.append(f"{account_id}: a position was paid without a draw")
        treasury = balances[TREASURY_ACCOUNT_ID]
        pay = sum(each.pending_credit + each.settled_credit for each in (await reader.list_members()).values())
        if pay != total_charge + treasury.spent_credit - treasury.refunded_credit:
            violations.append(f"the members have {pay=}, which differs from {total_charge=} and the subsidies")
        if treasury.spent_credit - treasury.refunded_credit > total_subsidy and not (
            self.killed_processes or self._has_long_fence()
        ):
            violations.append(f"the treasury has paid {treasury.spent_credit} without a crash")
        return violations

    def _has_long_fence(self):
        """Whether a gateway may have been fenced for so long that the treasury took over its provisional charges."""
        durations_s = collections.Counter()
        for _, kind, node_id, _, duration_s in self.faults:
            durations_s[node_id] += duration_s * (kind in ("pause", "store"))
        return max(durations_s.values(), default=0) > ORPHAN_TIMEOUT_S - 10

    def _check_client(self, client, charge, subsidy, shown_credit):
        for index, token_ids in client.token_ids.items():
            first_id = token_ids[0] - (token_ids[0] - 3) % MAX_TOKEN_COUNT if token_ids else 0
            if token_ids != list(range(first_id, first_id + len(token_ids))):
                yield f"choice {index} is no prefix of one generation: {token_ids}"
            if client.outcome == "complete" and len(token_ids) < client.max_tokens and not client.is_limited:
                yield f"choice {index} is complete with {len(token_ids)} of {client.max_tokens} tokens"
        max_charge = sum(self.compute_price(each.written_count) for each in client.generations.values())
        min_charge = 0
        for generation in client.generations.values():  # A crash takes its front end's last count with it.
            counts = [count for process, count in generation.counts_by_process.items() if not process.is_killed]
            may_lack_both_halves = len(self.killed_processes) > 1 and len(counts) < len(generation.counts_by_process)
            min_charge += 0 if may_lack_both_halves else self.compute_price(max(counts, default=0))
        if not min_charge - subsidy <= charge <= max_charge:
            yield f"{charge=} is outside {min_charge} to {max_charge}"
        if charge > client.credit and len(client.generations) == 1:
            yield f"{charge=} exceeds the limit of {client.credit}"
        if not charge <= shown_credit <= charge + subsidy:
            yield f"the lookups show {shown_credit}, and not {charge=}"

    async def _read_records(self):
        records = collections.defaultdict(list)
        async for logged in self.cooperative.reader._history.iterate_requests(RequestQuery(member_id=f"{0:064x}")):
            records[logged.record.account_id].append(logged.record)
        return records

    async def _look_up(self, request_id):
        with contextlib.suppress(NotFoundError):
            return await self.cooperative.reader.get_request(request_id)


def get_subsidy(record):
    """Return the part of a repeated answer that the treasury pays."""
    return sum(job.credit for job in record.jobs[len(record.jobs) - record.subsidized_job_count :])


def load_model(directory):
    """Return the manifest and the tokenizer of a stand-in."""
    manifest = pack_standin(directory).manifest
    files = {"tokenizer.json": (directory / "tokenizer.json").read_bytes()}
    return manifest, IsolatedTokenizer(None, *_create_tokenizer(files)[1])


async def wait_for_acknowledgement(request, _sent_at_s=0.0):
    await asyncio.sleep(0.01)
    if request.transport.is_lost:
        await asyncio.sleep(connections.CONFIRMATION_TIMEOUT_S)
        raise UnavailableError("the client has acknowledged nothing")


def run_schedule(seed, model):
    """Return the violations, and the simulation."""
    loop, errors, entropy = VirtualLoop(), [], random.Random(seed).randbytes
    loop.set_exception_handler(lambda _, context: errors.append(f"{context['message']}: {context.get('exception')!r}"))
    replacements = [
        (time, "clock_gettime", lambda _: loop.time()),
        (time, "time", lambda: EPOCH_S + loop.time()),
        (time, "thread_time", float),
        (random, "_urandom", entropy),
        (asyncio.Handle, "_run", run_unless_paused),
        (scheduler_links, "ConnectionPool", lambda *_: Stub()),
        (streaming.EventStream, "_poll_socket", lambda _: True),
        (streaming, "wait_for_acknowledgement", wait_for_acknowledgement),
        (connections, "read_acknowledgement_age_s", lambda request: 3.0 * request.transport.is_lost),
        (connections, "probe_client", wait_for_acknowledgement),
        (completions, "probe_client", wait_for_acknowledgement),
        (completions, "read_body", lambda request: asyncio.sleep(0, request.simulated_body)),
        (logging.getLogger("shardex.tasks"), "error", lambda *_, exc_info=None: errors.append(repr(exc_info))),
    ]

    async def simulate(simulation):
        async with asyncio.timeout(1000):
            await simulation.run()
        return await simulation.list_violations() + errors

    random.seed(seed)
    with contextlib.ExitStack() as resources:
        for replacement in replacements:
            resources.enter_context(mock.patch.object(*replacement))
        simulation = Simulation(Path(resources.enter_context(tempfile.TemporaryDirectory())), seed, *model)
        try:
            return loop.run_until_complete(simulate(simulation)), simulation
        finally:
            loop.set_exception_handler(lambda *_: None)
            for process in simulation.killed_processes:
                loop._ready.extend(process.deferred_handles)
                process.deferred_handles = None
            while tasks := asyncio.all_tasks(loop):
                for task in tasks:
                    task.cancel()
                loop.run_until_complete(asyncio.wait(tasks, timeout=1))
            loop.close()


def main():
    first_seed, seed_count = map(int, sys.argv[1:])
    logging.disable(logging.WARNING)
    failed_count, outcome_counts = 0, collections.Counter()
    with tempfile.TemporaryDirectory() as directory:
        model = load_model(Path(directory))
    for seed in range(first_seed, first_seed + seed_count):
        violations, simulation = run_schedule(seed, model)
        outcome_counts.update(each.outcome for each in simulation.clients.values())
        if violations:
            failed_count += 1
            print(f"{seed=} kill_count={len(simulation.killed_processes)}", *violations, sep="\n    ", flush=True)
    print(f"{failed_count} of {seed_count} schedules have a violation; the clients' outcomes: {dict(outcome_counts)}")
    sys.exit(failed_count > 0)


if __name__ == "__main__":
    main()
