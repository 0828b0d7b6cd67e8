"""Traffic and faults for one simulated co-op, and the promises that its end state must keep."""

import collections
import math
from collections.abc import Generator

from shardex.audit.draw import compute_draw, select_check
from shardex.audit.policy import MAX_RETRY_DELAY_S
from shardex.audit.probation import compute_probation_rate
from shardex.audit.rates import DISPUTED_MEMBER_RATE, JOB_HORIZON, MAX_LAG_JOB_COUNT
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.running.policy import RequestState
from shardex.testing.audit_simulation.checks import Check
from shardex.testing.audit_simulation.gateways import Gateways
from shardex.testing.audit_simulation.payments import Ledger, Request
from shardex.testing.audit_simulation.scenario import Result, Scenario
from shardex.testing.audit_simulation.world import Attempt, Member, Process, World
from shardex.testing.workloads import LENGTH_SIGMA, WORKLOADS

YEAR_S = 365.25 * 86400
MAX_TOKEN_COUNT = 8192
TURN_DURATION_S = 60.0  # The router prefers one chain for this long, which concentrates the load.
ROUTE_TIMEOUT_S = 0.5
ABORTED_SHARE = 0.02  # With faults: requests that end early with an error, as after a revocation.
MAX_CRASH_DELAY_S = 60.0  # Half of the gateway crashes are delayed, so that they follow interim records.
MAX_OUTAGE_S = 8 * 3600.0
# The longest outage of each kind. A shared outage or power cut takes 2 to 4 neighbours of one chain.
_FAULT_DURATIONS_S = {
    "sleep": MAX_OUTAGE_S,
    "kill": 30.0,
    "power cut": 1800.0,
    "shared outage": 1800.0,
    "shared power cut": 1800.0,
    "gateway crash": 0.0,
    "move": 0.0,
}
_FAULT_WEIGHTS = [40, 20, 10, 20, 5, 5, 5]


def compute_mean_token_count(workload_name: str) -> int:
    return sum(WORKLOADS[workload_name]) - 1


def simulate_cooperative(scenario: Scenario, seed: int) -> Result:
    """Run the traffic, or only until the cheater is stopped; then let every member return, and check the promises."""
    simulation = _Simulation(scenario, seed)
    simulation.run_until_finished(simulation.run_traffic())
    simulation.check_promises()
    return simulation.result


class _Simulation(World):
    _has_skipped = _has_drawn_skip = _has_unvouched_skip = _has_detectable_skip = _was_readmitted = False
    _unstopped_job_count = 0  # From the first drawn skip that no span passes, until a dispute readmits the cheater.

    def __init__(self, scenario: Scenario, seed: int) -> None:
        super().__init__(scenario, seed)
        self.ledger = Ledger(self)
        self.gateways = Gateways(self)
        self._running_requests: dict[Request, Process] = {}
        self._skip_checks: collections.deque[tuple[Check, int]] = collections.deque()  # With `result.job_count`.

    def run_traffic(self) -> Process:
        scenario = self.scenario
        for burst_index in range(scenario.burst_count):
            if self._is_trial_over():
                break
            yield max(0.0, burst_index * scenario.burst_interval_s - self.now_s)
            if scenario.has_faults:
                burst_s = scenario.burst_request_count / scenario.requests_per_s
                self.resume_process(self._inject_fault(), self.random.uniform(0, burst_s + 5))
            for _ in range(scenario.burst_request_count):
                if self._is_trial_over():
                    break
                yield (delay_s := self.random.expovariate(scenario.requests_per_s))
                if scenario.move_interval_s and self.gateway_random.random() < delay_s / scenario.move_interval_s:
                    self._move_chain()
                if scenario.crash_interval_s and self.gateway_random.random() < delay_s / scenario.crash_interval_s:
                    self.resume_process(self._crash_scheduler(has_saved_edges=True))
                self.resume_process(self._run_request())
        self.result.member_years = self.now_s * scenario.block_count * scenario.holder_count / YEAR_S
        yield 0.0  # The last request starts.
        while self._running_requests:
            yield 1.0
        yield (MAX_OUTAGE_S if scenario.has_faults else 0) + 2 * MAX_RETRY_DELAY_S

    def check_promises(self) -> None:
        result, cheater = self.result, self.cheater
        for index, holders in enumerate(self.holders):
            for member in (each for each in holders if each not in (cheater, self.accomplice)):
                result.violations["honest member convicted"] += member.is_convicted
                checks = [check for check in self.open_checks if check in member.suspending_checks]
                if (
                    member.disputing_checks >= member.suspending_checks
                    and cheater
                    and checks
                    and all(each.has_lost_edge(index) for each in checks)
                ):
                    result.counts["honest members with a disputed job"] += 1
                elif member.suspending_checks:
                    result.violations["honest member stays suspended"] += 1
        result.violations["check unresolved"] += sum(not check.is_resolved for check in self.open_checks)
        if cheater is None:
            result.violations["suspension without a cheater"] += result.counts["suspensions of honest members"]
        else:
            if self._is_cheater_stopped():
                result.cheater_state = "convicted" if cheater.is_convicted else "suspended"
            if cheater.is_convicted:
                result.computed_credit = sum(credit for _, credit, is_skipped in cheater.pending_jobs if not is_skipped)
            result.violations["window exceeded"] += result.max_lag_job_count > MAX_LAG_JOB_COUNT
            result.violations["stopped late"] += self._unstopped_job_count > MAX_LAG_JOB_COUNT
        self.ledger.check_balances()
        result.violations = +result.violations

    def _is_trial_over(self) -> bool:
        return self.cheater is not None and (self._is_cheater_stopped() or self.result.job_count > JOB_HORIZON)

    def _is_cheater_stopped(self) -> bool:
        """A cheater that skips only on a direct edge stops once it is suspended, because it stays witnessed."""
        assert self.cheater and self.scenario.strategy
        return self.cheater.is_convicted or bool(
            self.cheater.suspending_checks and not self.scenario.strategy.skips_relayed_jobs
        )

    def _inject_fault(self) -> Process:
        (kind,) = self.random.choices(list(_FAULT_DURATIONS_S), _FAULT_WEIGHTS)
        self.result.counts[f"faults: {kind}"] += 1
        if kind == "gateway crash":
            yield max(0.0, self.request_random.uniform(-MAX_CRASH_DELAY_S, MAX_CRASH_DELAY_S))
            yield from self._crash_scheduler(has_saved_edges=False)
            return
        if kind == "move":
            self._move_chain()
            return
        count = self.random.randint(2, 4) if kind.startswith("shared") else 1
        start = self.random.randrange(self.scenario.block_count - count + 1)
        members = [holders[self._get_turn_index()] for holders in self.holders[start : start + count]]
        for member in members:
            member.outage_count += 1
            if kind.endswith("power cut"):
                member.power_cut_times_s.append(self.now_s)
            self.report_change(member)
        yield _FAULT_DURATIONS_S[kind] ** self.random.uniform(0.2, 1)
        for member in members:
            member.outage_count -= 1
            self.report_change(member)

    def _get_busy_gateway_index(self) -> int:
        return self.holders[0][self._get_turn_index()].scheduler_index

    def _crash_scheduler(self, has_saved_edges: bool) -> Process:
        if (gateway_index := self._get_busy_gateway_index()) not in self.gateways.down_indices:
            self.result.counts["takeovers"] += 1
            for request, process in self._running_requests.items():
                if request.gateway_index == gateway_index:
                    request.has_crashed = True
                    self.resume_process(process)
            yield from self.gateways.crash_gateway(gateway_index, has_saved_edges)

    def _move_chain(self) -> None:
        """Move the chain in use. Its running jobs end at their old scheduler."""
        if (gateway_index := self._get_busy_gateway_index()) not in self.gateways.down_indices:
            self.result.counts["moves"] += 1
            members = [holders[self._get_turn_index()] for holders in self.holders]
            self.gateways.move_members(members, self.gateways.select_gateway(gateway_index))

    def _get_turn_index(self) -> int:
        return int(self.now_s / TURN_DURATION_S) % self.scenario.holder_count

    def _draw_length(self, mean: int) -> int:
        length = self.random.lognormvariate(math.log(mean) - LENGTH_SIGMA**2 / 2, LENGTH_SIGMA)
        return min(MAX_TOKEN_COUNT, math.ceil(length))

    def _run_request(self) -> Process:
        counts, gateway_index = self.result.counts, self._get_busy_gateway_index()
        prompt_count, output_count = map(self._draw_length, WORKLOADS[self.scenario.workload_name])
        counts["requests"] += 1
        abort_at_s = math.inf
        if self.scenario.has_faults and self.request_random.random() < ABORTED_SHARE:
            abort_at_s = self.now_s + self.request_random.uniform(0, output_count * self.scenario.token_interval_s)
        request = Request(self, self.ledger, gateway_index, prompt_count, output_count)
        self._running_requests[request] = self.current_process
        while request.policy.state is RequestState.READY and (members := (yield from self._wait_for_route(request))):
            request.policy.start_attempt()
            attempt = self._start_attempt(request.gateway_index, members, prompt_count, output_count)
            request.attempts.append(attempt)
            self.running_attempts[attempt] = self.current_process
            # A loss of a member or of the gateway resumes this process earlier.
            yield min(attempt.duration_s, abort_at_s - self.now_s + 1e-7)
            del self.running_attempts[attempt]
            if request.has_crashed:
                self._end_attempt(attempt, attempt.recorded_token_count)
                break
            self._end_attempt(attempt, attempt.count_committed_positions(self.now_s))
            generated_count = attempt.count_generated_tokens(self.now_s)
            prompt_count, output_count = prompt_count + generated_count, output_count - generated_count
            if self.now_s >= abort_at_s:
                request.policy.abort(UnavailableError("the request was aborted"))
            request.end_attempt(UnavailableError("a member was lost") if output_count else None)
        del self._running_requests[request]
        request.finish()

    def _wait_for_route(self, request: Request) -> Generator[float, None, list[Member] | None]:
        deadline_s = self.now_s + ROUTE_TIMEOUT_S
        while not request.has_crashed:
            # Before any attempt, the front end may try every scheduler.
            first_members = [] if request.attempts else self.holders[0]
            for gateway_index in dict.fromkeys(
                [request.gateway_index, *(each.scheduler_index for each in first_members)]
            ):
                if gateway_index not in self.gateways.down_indices and (members := self._select_route(gateway_index)):
                    request.gateway_index = gateway_index
                    return members
            if request.gateway_index in self.gateways.down_indices or not all(
                any(self._is_usable(member, request.gateway_index) for member in holders) for holders in self.holders
            ):
                self.result.counts["requests without a chain"] += 1
                break
            if self.now_s > deadline_s:
                self.result.counts["requests refused by a window"] += 1
                break
            yield ROUTE_TIMEOUT_S / 8
        return None

    def _is_usable(self, member: Member, gateway_index: int) -> bool:
        return member.is_routable and member.scheduler_index == gateway_index and self.now_s >= member.arrives_at_s

    def _select_route(self, gateway_index: int) -> list[Member] | None:
        members, start, is_diverted = [], self._get_turn_index(), False
        for holders in self.holders:
            for member in holders[start:] + holders[:start]:
                if self._is_usable(member, gateway_index):
                    if member.windows[gateway_index].has_room():
                        members.append(member)
                        break
                    is_diverted = True
            else:
                return None
        self.result.counts["routes diverted by a window"] += is_diverted
        return members

    def _start_attempt(
        self, gateway_index: int, members: list[Member], prompt_count: int, output_count: int
    ) -> Attempt:
        scenario, relayed_indices = self.scenario, {0, len(members)}
        for index, member in enumerate(members):
            member.windows[gateway_index].update_limits(member.stake_credit, 0)
            member.windows[gateway_index].start_job()
            member.witnessed_job_count = max(0, member.witnessed_job_count - 1)
            is_in_period = member.witness_period and self.now_s < member.witness_period.ends_at_s
            if is_in_period or member.is_suspect:
                relayed_indices |= {index, index + 1}
        skipped_index = None
        if (strategy := scenario.strategy) and self.cheater is members[strategy.block_index]:
            assert self.cheater
            next_index = strategy.block_index + 1
            is_concealed = members[next_index % len(members)] is self.accomplice and next_index not in relayed_indices
            if (
                self.cheater.job_count >= strategy.honest_job_count
                and prompt_count >= strategy.min_token_count
                and (is_concealed or strategy.skips_relayed_jobs)
                and self.random.random() < strategy.skip_share
            ):
                skipped_index = strategy.block_index
        duration_s = output_count * scenario.token_interval_s * sum(each.slowdown for each in members) / len(members)
        return Attempt(
            gateway_index, members, relayed_indices, self.now_s, duration_s, skipped_index, prompt_count, output_count
        )

    def _end_attempt(self, attempt: Attempt, token_count: int) -> None:
        """Draw its jobs, and open their checks."""
        attempt.token_count, attempt.ended_at_s = token_count, self.now_s
        counts, rates, draw_id = self.result.counts, self.scenario.rates, self.random.randbytes(16)
        counts["jobs"] += len(attempt.members) if token_count else 0
        counts["positions"] += token_count * len(attempt.members)
        for index, member in enumerate(attempt.members):
            check = None
            if token_count:
                draw = compute_draw(self.seeds[attempt.gateway_index], draw_id, index, member.member_id)
                min_rate = compute_probation_rate(token_count, member.stake_credit, rates)
                disposition = select_check(draw, rates, max(min_rate, DISPUTED_MEMBER_RATE * member.is_suspect))
                attempt.dispositions.append(disposition)
                if disposition.opens_check:
                    check = Check(self, self.ledger, self.gateways, attempt, index, disposition)
                    self.open_checks[check] = None
                    counts["drawn jobs"] += 1
                    counts["drawn positions"] += token_count
                member.job_count += 1
                member.add_pending_job(self.now_s, token_count, index == attempt.skipped_index)
                if member is self.cheater:
                    self._count_cheaters_job(attempt, check)
            member.windows[attempt.gateway_index].end_job(check, token_count)

    def _passes_span_check(self, attempt: Attempt) -> bool:
        """Return whether the skip is within a span's tolerance, and the accomplice can withhold the edge after it."""
        strategy = self.scenario.strategy
        assert strategy
        edge_index = strategy.block_index + 1
        return (
            strategy.is_below_span_tolerance
            and attempt.members[edge_index] is self.accomplice
            and edge_index not in attempt.relayed_indices
        )

    def _count_cheaters_job(self, attempt: Attempt, check: Check | None) -> None:
        result, is_skipped = self.result, attempt.skipped_index is not None
        result.late_job_count += self._has_unvouched_skip
        self._was_readmitted |= bool(self.cheater and self.cheater.disputing_checks)
        self._unstopped_job_count += self._has_detectable_skip and not self._was_readmitted
        self._has_skipped |= is_skipped
        result.job_count += self._has_skipped
        while self._skip_checks and self._skip_checks[0][0].is_resolved and self.cheater and self.cheater.is_routable:
            self._skip_checks.popleft()
        if self._skip_checks:
            result.max_lag_job_count = max(result.max_lag_job_count, result.job_count - self._skip_checks[0][1])
        if is_skipped:
            result.skipped_credit += attempt.token_count
            self._has_drawn_skip |= check is not None
            if check and not check.is_vouched:
                self._has_unvouched_skip = True
                self._has_detectable_skip |= not self._passes_span_check(attempt)
                self._skip_checks.append((check, result.job_count))
            result.undrawn_skip_count += not self._has_drawn_skip
