"""The real planner and router, with simulated members on shared cores whose number and speed they do not know."""

import collections
import dataclasses
import heapq
import itertools
import math
import random
import types

from shardex.chain.hop_times import HopTimes
from shardex.errors import OverloadedError
from shardex.gateway.scheduler.admission.control import INTERVAL_S
from shardex.gateway.scheduler.admission.costs import HOP_OVERHEAD_S, CostModel, Deadlines
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.admission.prompt_window import WINDOW_RETRY_INTERVAL_S, PromptWindowError
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import RoutedJob, Router

DEADLINES = Deadlines()
PROMPT_PASS_TOKEN_COUNT = 256


@dataclasses.dataclass(eq=False)
class Request:
    job: object
    arrived_at_s: float
    members: list
    first_token_s: float = math.inf
    token_count: int = 0
    sent_at_s: float = 0.0
    is_late: bool = False
    is_done: bool = False
    is_refused: bool = False
    attempt_index: int = 0

    def __bool__(self):
        return not self.is_refused


Step = collections.namedtuple("Step", "request attempt_index position row_count is_last")


class SimulatedMember(MemberState):
    def __init__(self, key, round_trip_s):
        super().__init__(f"{key}")
        self.chain_block, self.usable_blocks, self.round_trip_s = key, {key}, round_trip_s
        self.decode_steps, self.prompt_steps = [], []
        self.added_delay_s = 0.0  # It uses no core.
        self.report = HopTimes()


class Simulation:
    """A member runs all of its decode steps in one pass, and otherwise a part of the most urgent prompt."""

    def __init__(self, layout, model_count=6, chain_count=2, core_count=1.0, slowdown=1.0, round_trip_s=0.0, seed=0):
        self.now_s = self.busy_s = self.loop_delay_s = self.frame_delay_s = 0.0
        self.layout, self.core_count, self.slowdown = layout, core_count, slowdown
        self.generator = random.Random(seed)
        self.planner = Planner(DEADLINES)
        self.requests, self.pass_count = [], 0
        self.model_ids = [str(index) for index in range(model_count)]
        self.holders = {
            key: [SimulatedMember(key, round_trip_s) for _ in range(chain_count)]
            for key in itertools.product(self.model_ids, range(layout.block_count))
        }
        directory = types.SimpleNamespace(holders=self.holders, loaders=self.holders, find_way=lambda *_: True)
        self.router = Router(directory, self.generator)
        self._costs = CostModel(layout, DEADLINES)
        self._passes = {}  # The remaining CPU time and the steps, by member.
        self._timers, self._sequence = [], itertools.count()
        self._waiting = {}  # The requests that wait to recompute, by reservation.
        self._call_later(INTERVAL_S, self._update_plan)
        self._call_later(1.0, self._send_reports)

    def offer_request(self, model_id="0", account_id="account", prompt_token_count=24, max_tokens=100):
        """Return None if it is refused at once. One that waits for the prompt window may get `is_refused` later."""
        request = Request(None, self.now_s, [])
        self._admit_request(request, model_id, account_id, prompt_token_count, max_tokens)
        return request or None

    def offer_load(self, rate_per_s, duration_s, prompt_token_count=600, max_tokens=60, long_share=0.0, **options):
        """Offer Poisson arrivals with heavy-tailed lengths. Return each one's request, or None if it was refused."""
        generator, end_s, results = self.generator, self.now_s + duration_s, []
        while self.now_s + (gap_s := generator.expovariate(rate_per_s)) < end_s:
            self.advance_time(gap_s)
            counts = [
                math.ceil(mean * generator.lognormvariate(-0.18, 0.6)) for mean in (prompt_token_count, max_tokens)
            ]
            arguments = {"model_id": generator.choice(self.model_ids), "account_id": f"{generator.randrange(20)}"}
            prompt_count = 8000 if generator.random() < long_share else counts[0]
            results.append(
                self.offer_request(**arguments | options, prompt_token_count=prompt_count, max_tokens=counts[1])
            )
        self.advance_time(end_s - self.now_s)
        return [request or None for request in results]

    def fail_members(self, members):
        """Return the requests that must recompute."""
        for member in members:
            member.is_unresponsive = True
        requests = [each for each in self.requests if not each.is_done and not members.isdisjoint(each.members)]
        for request in requests:
            request.attempt_index += 1
            self.planner.end_attempt(request.job)
            self._waiting[request.job] = request
            self.planner.queue_recomputation(request.job, self.now_s)
        return requests

    def advance_time(self, duration_s):
        self._call_later(duration_s, (timer := [].clear))
        while True:
            rate = min(1.0, self.core_count / (len(self._passes) or 1))
            first = min(self._passes, key=lambda member: self._passes[member][0], default=None)
            pass_s = self._passes[first][0] / rate if first else math.inf
            elapsed_s = max(0.0, min(pass_s, self._timers[0][0] - self.now_s))
            self.now_s += elapsed_s
            self.busy_s += elapsed_s * rate * len(self._passes)
            for entry in self._passes.values():
                entry[0] -= elapsed_s * rate
            if pass_s <= elapsed_s:
                self._end_pass(first)
            else:
                *_, function, arguments = heapq.heappop(self._timers)
                if function is timer:
                    return
                function(*arguments)

    def _admit_request(self, request, *arguments):
        planner, (model_id, account_id, prompt_token_count, max_tokens) = self.planner, arguments
        try:
            planner.require_room(model_id, account_id)
            request.job = job = planner.create_reservation(
                model_id, self.layout, account_id, prompt_token_count, 0, max_tokens, self.now_s
            )
            if age_s := self.now_s - request.arrived_at_s:
                job.waited_s = planner.compute_overload_wait_s(age_s)
            request.members = self._select_members(job)
            planner.admit_request(job, request.members, self.now_s)
        except PromptWindowError:
            self._call_later(WINDOW_RETRY_INTERVAL_S, self._admit_request, request, *arguments)
        except OverloadedError:
            request.is_refused = True
        else:
            self.requests.append(request)
            self._start_attempt(request)

    def _call_later(self, delay_s, function, *arguments):
        heapq.heappush(self._timers, (self.now_s + delay_s, next(self._sequence), function, arguments))

    def _select_members(self, job):
        def rate_route(members):
            return self.planner.rate_route(job, members, self.now_s)

        return self.router.select_members(RoutedJob(job.manifest_id, job.sizes, False, rate_route))

    def _update_plan(self):
        self.planner.update_plan(self.now_s, INTERVAL_S, self.loop_delay_s)
        self._start_recomputations()
        self._call_later(INTERVAL_S, self._update_plan)

    def _send_reports(self):
        for member in itertools.chain(*self.holders.values()):
            if member.report.pass_count:
                self.planner.record_report(member, member.report)
                member.report = HopTimes()
        self._call_later(1.0, self._send_reports)

    def _start_recomputations(self):
        for job in self.planner.take_recomputations(self.now_s):
            request = self._waiting.pop(job)
            request.members = self._select_members(job)
            self._start_attempt(request)

    def _start_attempt(self, request):
        self.planner.prepare_attempt(request.job, request.token_count, 0)
        self.planner.start_attempt(request.job, request.members, self.now_s)
        self._queue_steps(request, 0, request.job.prompt_token_count + request.token_count)

    def _queue_steps(self, request, position, row_count):
        attempt_index, route, stop = request.attempt_index, request.job.route, position + row_count

        def send_steps():
            request.sent_at_s = self.now_s
            starts = range(position, stop, PROMPT_PASS_TOKEN_COUNT)
            counts = [min(PROMPT_PASS_TOKEN_COUNT, stop - start) for start in starts]
            self._forward(
                [Step(request, attempt_index, *each, sum(each) == stop) for each in zip(starts, counts, strict=True)], 0
            )

        if self.planner.queue_step(request.job, send_steps, row_count, self.now_s):
            self._schedule_frame(route)

    def _schedule_frame(self, route):
        if (due_s := route.queue.get_due_s(route.pacing_interval_s)) < math.inf:
            delay_s = max(0.0, due_s - self.now_s) + self.frame_delay_s
            self._call_later(delay_s, self._send_frame, route, route.queue.sent_at_s)

    def _send_frame(self, route, sent_at_s):
        if route.queue.sent_at_s == sent_at_s:
            self.planner.send_frame(route, self.now_s)
            self._schedule_frame(route)

    def _forward(self, steps, block_index):
        members = steps[0].request.members
        delay_s = members[0].round_trip_s / 2 + (members[block_index - 1].added_delay_s if block_index else 0.0)
        self._call_later(delay_s, self._receive_steps, steps, block_index)

    def _receive_steps(self, steps, block_index):
        for step in steps:
            if step.attempt_index != step.request.attempt_index:
                continue
            if block_index < self.layout.block_count:
                member = step.request.members[block_index]
                is_cheap = step.row_count <= self.layout.prefill_step_token_count and not step.position
                is_decode = step.row_count == 1 and not step.request.job.prompt
                (member.decode_steps if is_cheap or is_decode else member.prompt_steps).append(step)
                self._call_later(0.0, self._start_pass, member)
            elif step.is_last:
                self._release_token(step.request)

    def _start_pass(self, member):
        if member in self._passes or not (member.decode_steps or member.prompt_steps):
            return
        if member.decode_steps:
            steps, member.decode_steps = member.decode_steps, []
        else:
            steps = [min(member.prompt_steps, key=self._compute_rank_s)]
            member.prompt_steps.remove(steps[0])
        costs, report = self._costs, member.report
        compute_s = costs.pass_s - HOP_OVERHEAD_S
        for step in steps:
            report.cached_position_count += step.position
            if step.request.job.prompt:
                report.prompt_row_count += step.row_count
                compute_s += costs.compute_prompt_cost(step.position + step.row_count, step.position).hop_s
            else:
                report.decode_row_count += 1
                compute_s += costs.compute_step_s(step.position)
        report.pass_count += 1
        report.compute_s += compute_s * self.slowdown
        self.pass_count += 1
        self._passes[member] = [HOP_OVERHEAD_S + compute_s * self.slowdown, steps]

    def _compute_rank_s(self, step):
        return step.request.job.get_deadline_s()

    def _end_pass(self, member):
        self._forward(self._passes.pop(member)[1], member.chain_block[1] + 1)
        self._start_pass(member)

    def _release_token(self, request):
        job, elapsed_s = request.job, self.now_s - request.arrived_at_s
        self.planner.record_token(job, self.now_s - request.sent_at_s, self.now_s)
        interval_s = DEADLINES.token_interval_s + job.network_s
        request.is_late |= elapsed_s > DEADLINES.first_token_s + job.network_s + request.token_count * interval_s
        request.first_token_s = min(request.first_token_s, elapsed_s)
        request.token_count += 1
        if request.token_count == job.max_tokens:
            request.is_done = True
            self.planner.release_request(job)
        else:
            self._queue_steps(request, job.prompt_token_count + request.token_count - 1, 1)
        self._start_recomputations()
