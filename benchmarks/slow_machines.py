"""Run schedulers' real admission, routing, pacing and watchdog on a virtual clock, with simulated remote members.

Example: python -m benchmarks.slow_machines calm tenants kill pause slow stall

Each seed is one model, with the `full` workload and 40 ms round trips. One scheduler has all of its
partitions under different names, and they are chosen as a front end chooses schedulers. A machine whose
other tenants take a share `s` of its time computes `1 - s` times as fast, and wakes a member after `2 ms + 0.2 s x s^2`
on average, which is fitted to journal/slow-machines.md.

| Scenario | |
|---|---|
| calm | No machine is slow. |
| tenants | Each machine's share is drawn again about every 15 s: 19% on average, and up to 55%. |
| kill, pause, slow | Halfway, a tenth of the members end, stop answering, or keep a third of their speed. |
| surge | Halfway, a second model with a sixth of the partitions gets --surge-rate more per chain, for 8 s. |
| stall | Halfway, all members stop for 1 s. |
| stutter | About every 5 s, one machine stops for 0.5 to 2 s. |
"""

import argparse
import asyncio
import collections
import contextlib
import heapq
import itertools
import math
import multiprocessing
import random
import statistics
import tempfile
import time
import types
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from shardex.audit.rates import REPLICA_MODE_RATE
from shardex.chain.hop_times import HopTimes
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import JobProgress, OpenLink, Ping
from shardex.errors import UnavailableError
from shardex.gateway.frontend.continuation import MAX_RETRY_DELAY_S, RETRY_DELAY_S
from shardex.gateway.frontend.dispatch import MAX_TRY_COUNT, rank_schedulers
from shardex.gateway.frontend.weights import SchedulerLoad, compute_weights
from shardex.gateway.request import Continuation, GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import HOP_OVERHEAD_S, CostModel, Deadlines
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import MAINTENANCE_INTERVAL_S, Router
from shardex.gateway.scheduler.running import chains
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.policy import FAILOVER_RECORD_DELAY_S
from shardex.model.checkpoints.packing import pack_model
from shardex.model.job import Sampling
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.tasks import run_periodically, start_task
from shardex.testing.workloads import generate_arrivals
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity, Role
from tests.accounting.simulation import VirtualLoop

DEADLINES = Deadlines()
MACHINE_COUNT = 13
MIN_BLOCK_COUNT = 4  # That of stand-in 0.
WARM_UP_S = 60.0
MEAN_BURST_DURATION_S = 15.0
MEAN_STALL_INTERVAL_S = 5.0
PROMPT_PASS_ROW_COUNT = 512
LINK_ROUND_TRIP_COUNT = 5
SURGE_DURATION_S = 8.0  # Until placement has added chains.
MESSAGE_S = 0.0006  # Of a member's time. The network is tunnelled on its cores.
TIME_SLICE_S = 0.01
FRAME_S = 0.0002  # Of the scheduler's time.
MEAN_TOKEN_COUNT = 1366
CHECK_LATENCY_S = 0.3  # Of its record, its edges and its verdict, without a queue.

Step = collections.namedtuple("Step", "attempt position row_count")


class Machine:
    def __init__(self, stolen_share):
        self.stolen_share, self.queueing_s = stolen_share, 0.0
        self.prompt_stretch = 1.0

    def draw_wait_s(self):
        return random.expovariate(1 / (0.002 + 0.2 * self.stolen_share**2 + self.queueing_s))


class SimulatedMember(MemberState):
    """Runs all waiting decode steps in one pass, and otherwise a part of the oldest prompt."""

    def __init__(self, world, member_id, key, machine):
        super().__init__(member_id)
        self.world, self.machine, self.round_trip_s = world, machine, world.options.round_trip_s
        self.chain_block, self.usable_blocks = key, {key}
        self.connection = types.SimpleNamespace(received_at_s=0.0, close=lambda _: None)
        self.address = NodeAddress(member_id, "host", 1)
        self.resumed_at_s, self.is_busy, self.message_count = 0.0, False, 0
        self.steps, self.prompt_steps, self.answers = [], collections.deque(), []
        self.report, self.report_at_s = HopTimes(), 0.0

    def send(self, message):
        if isinstance(message, OpenLink):
            delay_s = LINK_ROUND_TRIP_COUNT * (self.round_trip_s + self.machine.draw_wait_s())
            self.world.loop.call_later(delay_s, self._open_link, self.world.directory.members[message.address.node_id])

    async def call(self, request, timeout_s):
        result = None
        if not isinstance(request, Ping):
            attempt = self.world.chains.attempts.get(request.ticket_id)
            count = attempt.computed_counts[attempt.members.index(self)] if attempt else 0
            result = JobProgress(count, count, False, int(self.world.loop.time() * 100))
        self.world.counts["calls"] += 1
        answer = self.world.loop.create_future()
        self.world.schedule(self.world.loop.time() + self.round_trip_s / 2, self.receive, [], answer)
        await answer
        return result

    def receive(self, now_s, steps, answer=None):
        self.answers += [answer] if answer else []
        self.message_count += 1
        self.world.counts["frames"] += bool(steps)
        for step in steps:
            (self.steps if step.row_count == 1 else self.prompt_steps).append(step)
        if not self.is_busy:
            self.is_busy = True
            self.world.schedule(now_s + self.machine.draw_wait_s(), self._start_pass)

    def _open_link(self, other):
        if math.inf not in (self.resumed_at_s, other.resumed_at_s):
            self.linked_ids, other.linked_ids = self.linked_ids | {other.member_id}, other.linked_ids | {self.member_id}

    def _start_pass(self, now_s):
        world, report = self.world, self.report
        if now_s < self.resumed_at_s:
            world.schedule(self.resumed_at_s, self._start_pass)
            return
        while self.answers:
            world.send_to_scheduler(now_s, self, _resolve_future, self.answers.pop())
        steps, self.steps, costs = self.steps, [], world.costs
        if steps:
            position_count = sum([step.position for step in steps])
            compute_s = len(steps) * costs.compute_step_s(position_count // len(steps))
            report.decode_row_count += len(steps)
        elif self.prompt_steps:
            steps = [_, position_count, row_count] = self.prompt_steps.popleft()
            steps, compute_s = [steps], costs.compute_prompt_cost(position_count + row_count, position_count).hop_s
            report.prompt_row_count += row_count
        else:
            self.is_busy = False
            return
        compute_s = world.slowdown * (compute_s + costs.pass_s - HOP_OVERHEAD_S)
        stretch = 1 / (1 - self.machine.stolen_share) + self.machine.queueing_s / TIME_SLICE_S
        stretch *= self.machine.prompt_stretch if steps[0].row_count > 1 else 1.0
        overhead_s, self.message_count = self.message_count * MESSAGE_S, 0
        duration_s = (compute_s + overhead_s) * stretch
        report.pass_count += 1
        report.cached_position_count += position_count
        report.compute_s += compute_s
        report.core_wait_s += duration_s - compute_s - overhead_s
        world.counts["CPU s"] += compute_s + overhead_s
        world.schedule(now_s + duration_s, self._end_pass, steps)

    def _end_pass(self, now_s, steps):
        world, frames = self.world, collections.defaultdict(list)
        for step in steps:
            frames[step.attempt.next_hops[self]].append(step)
            step.attempt.computed_counts[step.attempt.members.index(self)] = step.position + step.row_count
        for (member, is_relayed), frame in frames.items():
            if is_relayed:
                world.send_to_scheduler(now_s, self, world.handle_frame, member, frame)
            else:
                world.schedule(now_s + self.round_trip_s / 2, member.receive, frame)
        if now_s >= self.report_at_s:
            world.send_to_scheduler(now_s, self, world.admission.planner.record_report, self, self.report)
            self.report, self.report_at_s = HopTimes(), now_s + 1
        self._start_pass(now_s)


def _resolve_future(future):
    if not future.done():
        future.set_result(None)


class SimulatedAttempt(Attempt):
    """It has no bytes and no commitments."""

    world = None

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.computed_counts = [0] * len(self.members)
        hops = zip([*self.members[1:], None], self.ticket.relayed_edges[1:], strict=True)
        self.next_hops = dict(zip(self.members, hops, strict=True))
        self.world.chains.auditor.attempts[self.ticket.ticket_id] = self

    def start(self, *_):
        self._issue_positions(self.ticket.prompt_token_count)

    def send_steps(self):
        if not self.ended.done():
            self.issued_at_s, stop = self.world.loop.time(), self.issued_count
            starts = range(self.committed_count, stop, PROMPT_PASS_ROW_COUNT)
            steps = [Step(self, start, min(PROMPT_PASS_ROW_COUNT, stop - start)) for start in starts]
            self.world.send_to_member(self.members[0], steps)

    def accept_token(self):
        self.committed_count = self.issued_count
        if self._handle_token(self, 0):
            self._issue_positions(1)
        else:
            self.end(None)

    def _issue_positions(self, count):
        self.issued_count, self.issued_at_s = self.issued_count + count, math.inf
        self.on_ready(self)


class SimulatedAuditor:
    """Keeps the members' real windows. The replicas are one queue, which other schedulers load as this one does."""

    def __init__(self, world):
        options = world.options
        rate_per_s = options.rate * options.chain_count * options.partition_count
        drawn_tokens_per_s = rate_per_s * world.costs.block_count * REPLICA_MODE_RATE * MEAN_TOKEN_COUNT
        self.world, self.token_s, self.idle_at_s = world, options.replica_utilization / drawn_tokens_per_s, 0.0
        self.replica_prober, self.judges = types.SimpleNamespace(unresponsive_ids=set()), mock.Mock()
        self.discard_attempt = self.expedite_checks = lambda _: None
        self.attempts = {}  # By ticket ID.

    def open_attempt(self, _):
        return random.randbytes(16)

    def end_attempt(self, ticket_id, *arguments):
        attempt = self.attempts.pop(ticket_id)
        for member in attempt.members:
            is_drawn = attempt.committed_count and random.random() < REPLICA_MODE_RATE
            member.lag.end_job(ticket_id if is_drawn else None, attempt.committed_count, *arguments)
            if is_drawn:
                delay_s = FAILOVER_RECORD_DELAY_S if attempt.ended.result() else 0.0
                self.world.loop.call_later(delay_s, self._queue_check, member, ticket_id, attempt.committed_count)

    def _queue_check(self, member, ticket_id, token_count):
        self.idle_at_s = max(self.idle_at_s, self.world.loop.time()) + token_count * self.token_s
        self.world.loop.call_at(self.idle_at_s + CHECK_LATENCY_S, member.lag.resolve_check, ticket_id)


class World:
    """Members run on the times of their own events, so that the scheduler's work can advance the loop's clock."""

    def __init__(self, layout, options, data_directory):
        self.options, self.loop, self.costs = options, asyncio.get_running_loop(), CostModel(layout, DEADLINES)
        hop_s = self.costs.compute_prompt_cost(1450).hop_s * 1155 / 1450 + 211 * self.costs.compute_step_s(1320)
        self.slowdown = options.kernel_s / (layout.block_count * hop_s)
        self.gateway_machine, *self.machines = (Machine(options.stolen_share) for _ in range(1 + MACHINE_COUNT))
        for machine in self.machines:  # A busy core runs a short pass at once, but a prompt only in turns.
            machine.prompt_stretch = random.uniform(1, options.max_prompt_stretch)
        self.models = [
            Model(types.SimpleNamespace(manifest_id=name), layout) for name in map(str, range(options.partition_count))
        ]
        self._partitions = [self.models]  # By the index of the model that clients name.
        self.directory = self._create_directory(layout.block_count)
        self.admission, self.router = (
            AdmissionControl(DEADLINES),
            Router(self.directory, random.Random(random.random())),
        )
        node = mock.Mock(data_directory=data_directory, config=NodeConfig(role=Role.GATEWAY, drafting="off"))
        node.trust.require = lambda _: None
        self.chains = chains.Chains(node, self.directory, self.router, SimulatedAuditor(self), self.admission)
        self.counts, self.token_intervals_s = collections.Counter(), []
        self._events, self._sequence, self._timer, self._outbox = [], itertools.count(), None, {}

    def _create_directory(self, block_count):
        keys = list(itertools.product([model.manifest.manifest_id for model in self.models], range(block_count)))
        holders = {
            key: [
                SimulatedMember(self, f"{key}{index}", key, random.choice(self.machines))
                for index in range(self.options.chain_count)
            ]
            for key in keys
        }
        members = {member.member_id: member for member in itertools.chain(*holders.values())}
        loaders = {key: list(each) for key, each in holders.items()}
        for key in keys:
            others = [each for each in members.values() if all(name != key[0] for name, _ in each.usable_blocks)]
            others.sort(key=lambda each: (len(each.usable_blocks), random.random()))
            for member in others[: int(self.options.standby_count + random.random())]:
                loaders[key].append(member)
                member.usable_blocks.add(key)
        return types.SimpleNamespace(
            members=members,
            holders=holders,
            loaders=loaders,
            get_member=members.get,
            has_other_scheduler=lambda _: len(self.models) > 1,
            is_changing_owner=lambda *_: False,
            find_way=lambda _, second: second.address,
            introducer=types.SimpleNamespace(revision=0),
        )

    def schedule(self, time_s, function, *arguments):
        heapq.heappush(self._events, (time_s, next(self._sequence), function, arguments))
        if self._timer is None or time_s < self._timer.when():
            self._set_timer()

    def send_to_scheduler(self, now_s, member, function, *arguments):
        def handle_message():
            if member.connection:
                member.connection.received_at_s = self.loop.time()
                function(*arguments)

        self.loop.call_at(now_s + member.round_trip_s / 2 + self.gateway_machine.draw_wait_s(), handle_message)

    def send_to_member(self, member, steps):
        if member not in self._outbox:
            self.loop.call_soon(self._flush_frame, member)
        self._outbox.setdefault(member, []).extend(steps)

    def handle_frame(self, next_member, steps):
        self._use_core(FRAME_S + len(steps) * self.options.token_s / (4 if next_member else 1))
        steps = [step for step in steps if not step.attempt.ended.done()]
        if next_member:
            for attempt, position, row_count in steps:
                attempt.relayed_counts[attempt.members.index(next_member)] = position + row_count
            self.send_to_member(next_member, steps)
            return
        for attempt, position, row_count in steps:
            if position + row_count == attempt.issued_count:
                attempt.accept_token()

    def _flush_frame(self, member):
        self._use_core(FRAME_S)
        self.schedule(self.loop.time() + member.round_trip_s / 2, member.receive, self._outbox.pop(member))

    def _use_core(self, duration_s):
        self.loop._selector.now_s += duration_s / (1 - self.gateway_machine.stolen_share)

    def _set_timer(self):
        if self._timer:
            self._timer.cancel()
        is_due = self._events and self._events[0][0] < math.inf
        self._timer = self.loop.call_at(self._events[0][0], self._run_events) if is_due else None

    def _run_events(self):
        while self._events and self._events[0][0] <= self.loop.time() + 1e-6:
            time_s, _, function, arguments = heapq.heappop(self._events)
            function(time_s, *arguments)
        self._set_timer()

    async def vary_tenants(self, machine, generator):
        while True:
            machine.stolen_share = min(0.55, generator.gammavariate(2, 0.1))
            await asyncio.sleep(generator.expovariate(1 / MEAN_BURST_DURATION_S))

    async def stall_machines(self, generator):
        while True:
            await asyncio.sleep(generator.expovariate(1 / MEAN_STALL_INTERVAL_S))
            machine, duration_s = generator.choice(self.machines), generator.uniform(0.5, 2.0)
            for member in self.directory.members.values():
                if member.machine is machine:
                    member.resumed_at_s = self.loop.time() + duration_s

    async def share_cores(self):
        """Other schedulers load the members' machines as this one does."""
        utilization = 0.0
        while True:
            previous_cpu_s = self.counts["CPU s"]
            await asyncio.sleep(0.1)
            utilization += 0.1 * ((self.counts["CPU s"] - previous_cpu_s) / 0.1 / self.options.core_count - utilization)
            for machine in self.machines:
                machine.queueing_s = 0.002 * utilization**4 / max(0.02, 1 - utilization)

    def inject_fault(self, scenario, generator):
        members = list(self.directory.members.values())
        for member in members if scenario == "stall" else generator.sample(members, round(len(members) / 10)):
            if scenario == "slow":
                member.machine = Machine(2 / 3)
            else:
                member.resumed_at_s = self.loop.time() + 1 if scenario == "stall" else math.inf
            if scenario == "kill":
                self.directory.holders[member.chain_block].remove(member)
                for key in member.usable_blocks:
                    self.directory.loaders[key].remove(member)
                member.connection, member.usable_blocks = None, set()
                self.directory.handle_loss(member)

    async def run_request(self, arrival, is_measured, result):
        """Follow the front end. `result` has the request's outcome, and the deadline of its next token."""
        arrived_at_s, token_ids, account_id = self.loop.time(), [], f"{int(500 ** random.random())}"
        network_s = (self.costs.block_count + 1) * self.options.round_trip_s / 2
        result.deadline_s = arrived_at_s + DEADLINES.first_token_s + network_s

        def release_token():
            if self.loop.time() > result.deadline_s and not result.miss:
                result.miss = "late" if token_ids else "late first token"
            result.deadline_s += DEADLINES.token_interval_s + network_s
            token_ids.append(0)

        delay_s = RETRY_DELAY_S
        while True:
            step_shares = self.admission.planner.step_shares
            chain_counts = {model.manifest.manifest_id: 1 for model in self._partitions[arrival.model_index]}
            weights = compute_weights(chain_counts, {key: SchedulerLoad(step_shares.get(key)) for key in chain_counts})
            for model in (self.models[int(key)] for key in rank_schedulers(weights, None)[:MAX_TRY_COUNT]):
                arguments = model.manifest, [0] * arrival.prompt_tokens, arrival.output_tokens, Sampling()
                continuation = Continuation("", token_ids, 0, 0, []) if token_ids else None
                request = GenerationRequest(
                    object(), account_id, *arguments, continuation=continuation, arrived_at_s=arrived_at_s
                )
                with contextlib.suppress(UnavailableError):
                    await self._generate(model, request, token_ids, release_token)
                    if is_measured and len(token_ids) > 50:
                        self.token_intervals_s.append((self.loop.time() - arrived_at_s) / len(token_ids))
                    result.deadline_s = math.inf
                    return
            if not token_ids:
                result.miss = "refused"
                return
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _generate(self, model, request, token_ids, release_token):
        """Follow `Generation`."""

        def handle_token(attempt, _):
            self.admission.record_token(job, attempt.issued_at_s)
            release_token()
            return len(token_ids) < request.max_tokens

        self.admission.admit_request(request, model, 0, lambda job: self.chains.plan_route(job, None))
        job, members, failure_count = self.admission.get_reservation(request), (), 0
        job.is_movable = True
        try:
            while len(token_ids) < request.max_tokens:
                if token_ids and members:
                    await self.admission.wait_for_recomputation(job)
                attempt = await self.chains.start_attempt(
                    model, request, token_ids, members, failure_count, handle_token
                )
                await attempt.ended
                self.chains.close_attempt(attempt)
                members, failure_count = attempt.members, 0 if attempt.committed_count else failure_count + 1
        finally:
            self.admission.release_request(request)

    def _add_surge(self, arrivals, seed):
        count, start_s = len(self.models) // 6, WARM_UP_S + self.options.duration_s / 2
        self._partitions = [self.models[count:], self.models[:count]]
        rate_per_s = count * self.options.chain_count * self.options.surge_rate
        surge = generate_arrivals("full", rate_per_s, SURGE_DURATION_S, 1, 8192, seed + 1)
        arrivals = [replace(each, model_index=int(index % 12 == 0)) for index, each in enumerate(arrivals)]
        arrivals += [replace(each, model_index=1, arrival_s=start_s + each.arrival_s) for each in surge]
        return sorted(arrivals, key=lambda each: each.arrival_s)

    async def run_scenario(self, scenario, seed):
        block_counts = {model.manifest.manifest_id: model.layout.block_count for model in self.models}

        async def maintain_chains():
            self.router.maintain_chains(block_counts, self.admission.planner.compute_mean_ages_s(self.loop.time()))
            self.chains.move_remnant_stream()

        tasks = [self.admission.run(), self.chains.watchdog.run(), self.share_cores()]
        tasks.append(run_periodically(maintain_chains, MAINTENANCE_INTERVAL_S))
        if scenario == "tenants":
            machines = *self.machines, self.gateway_machine
            tasks += [self.vary_tenants(each, random.Random(random.random())) for each in machines]
        elif scenario == "stutter":
            tasks.append(self.stall_machines(random.Random(seed)))
        elif scenario not in ("calm", "surge"):
            delay_s = WARM_UP_S + self.options.duration_s / 2
            self.loop.call_later(delay_s, self.inject_fault, scenario, random.Random(seed))
        services, started_at_s, results = list(map(start_task, tasks)), self.loop.time(), []
        rate_per_s, duration_s = (
            len(self.models) * self.options.chain_count * self.options.rate,
            WARM_UP_S + self.options.duration_s,
        )
        arrivals = generate_arrivals("full", rate_per_s, duration_s + 20, 1, 8192, seed)
        for arrival in self._add_surge(arrivals, seed) if scenario == "surge" else arrivals:
            await asyncio.sleep(started_at_s + arrival.arrival_s - self.loop.time())
            result = types.SimpleNamespace(miss=None, deadline_s=math.inf, model_index=arrival.model_index)
            is_measured = WARM_UP_S <= arrival.arrival_s < duration_s
            results += [result] * is_measured
            start_task(self.run_request(arrival, is_measured, result))
            self.counts["offered"] += 1
        assert not any(task.done() for task in services)
        counts, planner, now_s = self.counts, self.admission.planner, self.loop.time()
        counts.update(each.miss or ("late" if now_s > each.deadline_s else "on time") for each in results)
        counts["misses of the surging model"] = sum(bool(each.miss) for each in results if each.model_index)
        counts.update({f"refusals {cause.value}": count for cause, count in planner.refusal_counts.items()})
        counts.update({f"failovers {key.value}": count for key, count in self.chains.watchdog.failover_counts.items()})
        counts["relayed edges"], counts["measured"] = self.chains.inner_edge_counts[True], len(results)
        return counts, self.token_intervals_s


def run_seed(content, options, scenario, seed):
    async def run_world():
        SimulatedAttempt.world = world = World(ChainLayout(content), options, Path(directory))
        return await world.run_scenario(scenario, seed)

    random.seed(seed)
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.object(chains, "Attempt", SimulatedAttempt),
        asyncio.Runner(loop_factory=VirtualLoop) as runner,
        mock.patch.object(time, "clock_gettime", lambda _: runner.get_loop().time()),
    ):
        return runner.run(run_world())


def format_results(results):
    counts = sum((each for each, _ in results), collections.Counter())
    intervals_s = list(itertools.chain(*(each for _, each in results)))
    measured_count, offered_count = counts.pop("measured"), counts.pop("offered")
    outcomes = [name for name in ("on time", "refused", "late first token", "late", "failed") if counts[name]]
    shares = ", ".join(f"{name} {counts.pop(name) / measured_count:.2%}" for name in outcomes)
    by_seed = " ".join(f"{100 * each['on time'] / each['measured']:.0f}" for each, _ in results)
    means = ", ".join(f"{name} {count / offered_count:.3g}" for name, count in sorted(counts.items()))
    median_s = statistics.median(intervals_s or [math.nan])
    return f"{shares}; by seed {by_seed}; token p50 {median_s:.3f} s; per request: {means}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "scenarios", nargs="+", choices=["calm", "tenants", "kill", "pause", "slow", "stall", "stutter", "surge"]
    )
    parser.add_argument("--rate", type=float, default=2.0, help="Requests/s per chain; 2 is the co-op's target.")
    parser.add_argument("--surge-rate", type=float, default=30.0, help="That of a new leader at 2,000 requests/s.")
    parser.add_argument("--block-count", type=int, default=6, choices=range(4, 9))
    parser.add_argument("--chain-count", type=int, default=1, help="Per partition.")
    parser.add_argument("--partition-count", type=int, default=6)
    parser.add_argument("--standby-count", type=float, default=2.0, help="The mean, per block.")
    parser.add_argument("--duration-s", type=float, default=60.0)
    parser.add_argument("--round-trip-s", type=float, default=0.04)
    parser.add_argument("--token-s", type=float, default=0.00015, help="The gateway's CPU time per token.")
    parser.add_argument(
        "--stolen-share", type=float, default=0.0, help="Of every machine, unless a scenario varies it."
    )
    parser.add_argument("--core-count", type=float, default=100.0, help="That the members of one scheduler share.")
    parser.add_argument("--replica-utilization", type=float, default=0.5, help="Without faults.")
    parser.add_argument("--max-prompt-stretch", type=float, default=1.0, help="Of a prompt's time, by machine.")
    parser.add_argument("--kernel-s", type=float, default=0.2, help="The members' computation for a mean request.")
    parser.add_argument("--seed-count", type=int, default=8)
    parser.add_argument("--first-seed", type=int, default=0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        write_standin(Path(directory), "tiny", options.block_count - MIN_BLOCK_COUNT)
        content = pack_model(Path(directory), "standin", Identity.generate()).manifest.content
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with multiprocessing.Pool(8, maxtasksperchild=1) as pool:
        for scenario in options.scenarios:
            results = pool.starmap(run_seed, [(content, options, scenario, seed) for seed in seeds], 1)
            print(f"{scenario}: {format_results(results)}", flush=True)


if __name__ == "__main__":
    main()
