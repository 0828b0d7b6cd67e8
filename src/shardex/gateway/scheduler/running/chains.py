"""Starts attempts, delivers their members' messages to them, and ends those whose member or model is lost.

- An attempt is registered with the auditor before any member gets its ticket, so it counts in their audit windows.
- A model's requests wait for a route in order, with new requests and failovers in separate queues. A new request
  waits only briefly, because it can still be refused. A failover waits up to FAILOVER_ROUTE_TIMEOUT_S.
- A request does not wait for a new holder if another scheduler has the model, unless the members here keep its caches.
- A frame's steps go to their attempts by ticket ID, and the steps that result leave together. An unknown ID is ignored.
"""

import collections
import contextlib
import functools
import math
import shutil
from collections.abc import Callable, Sequence

from shardex.chain.frames import Frame, FrameOutbox, list_steps
from shardex.chain.hop_times import HopTimes, export_hop_times
from shardex.chain.messages import EndJob, FailureCause, JobFailed
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError, ShardexError, UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import HOP_OVERHEAD_S
from shardex.gateway.scheduler.admission.planner import MAX_PACING_SHARE, RefusalCause
from shardex.gateway.scheduler.admission.route_load import Reservation
from shardex.gateway.scheduler.auditing.auditor import Auditor
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.drafting.speculation import Speculation
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.prefixes import Prefix, RetainedPrefixes
from shardex.gateway.scheduler.routing.route_queue import RETRY_INTERVAL_S, RouteQueue
from shardex.gateway.scheduler.routing.router import Route, RoutedJob, Router
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.first_token import FirstTokenTotals
from shardex.gateway.scheduler.running.growth import Growth
from shardex.gateway.scheduler.running.remnants import select_move
from shardex.gateway.scheduler.running.resumption import Resumption
from shardex.gateway.scheduler.running.selecting_attempt import SelectingAttempt, SelectToken
from shardex.gateway.scheduler.running.selection_batches import SelectionBatches
from shardex.gateway.scheduler.running.speculative_attempt import SpeculativeAttempt
from shardex.gateway.scheduler.running.traces import RetainedTraces
from shardex.gateway.scheduler.running.watchdog import FailoverCause, Watchdog
from shardex.node.runtime import Node
from shardex.registry.replicas import list_holders
from shardex.tasks import start_task
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

NEW_REQUEST_ROUTE_TIMEOUT_S = 0.5  # Longer if its first token would still be on time.
ROUTE_TIMEOUT_MEMORY_S = 0.5  # After a model's request has found no route, its new requests do not wait for one.
SHARED_MODEL_ROUTE_TIMEOUT_S = 0.25  # For room in an audit window, if another scheduler has the model too.
RESUMPTION_WAIT_SHARE = 0.5  # Of its lead, instead, for a stream whose members keep its caches.
FAILOVER_ROUTE_TIMEOUT_S = 10.0
IDLE_WINDOW_TIMEOUT_S = 30.0  # An idle gateway's requests wait this long for room in an audit window.
MAX_FAILOVER_DELAY_S = 4.0  # New prompts may precede the recomputation of a stream that is this far ahead.
MAX_SPREADING_PRESSURE = 0.85  # Below the 1 at which the load limit holds an overload.
_MAX_FAILURE_COUNT_PER_ROUTE = 3
_MAX_PREFIX_MISS_COUNT = 1  # A shorter prefix, such as the system prompt, may still be held.


class Chains:
    def __init__(
        self,
        node: Node,
        directory: Directory,
        router: Router,
        auditor: Auditor,
        admission: AdmissionControl,
    ) -> None:
        self.attempts: dict[bytes, Attempt] = {}  # By ticket ID.
        self._jobs: dict[Attempt, Reservation] = {}
        # By manifest ID and whether the attempts are failovers, whose timeout is longer.
        self._route_queues = collections.defaultdict[tuple[str, bool], RouteQueue[Attempt]](RouteQueue)
        self._route_timed_out_at_s: dict[str, float] = {}  # By manifest ID.
        self.failover_count = 0
        self.inner_edge_counts = counts = collections.Counter[bool]()  # Of all attempts, by whether they were relayed.
        node.metrics.add("direct_edges_total", "Direct inner edges of selected routes.", lambda: counts[False])
        node.metrics.add("relayed_edges_total", "Relayed inner edges of selected routes.", lambda: counts[True])
        self._departure_counts = departures = collections.Counter[bool]()  # By whether an audit window was full.
        node.metrics.add(
            "departures_no_member_total", "Streams that left for lack of a member.", lambda: departures[False]
        )
        node.metrics.add("departures_window_total", "Streams that left a full audit window.", lambda: departures[True])
        self.first_token_totals = FirstTokenTotals(node.metrics)
        self._hop_totals = HopTimes()
        self.trust = node.trust
        self.get_member = directory.get_member
        self.speculation = Speculation(node)
        self.prefixes = RetainedPrefixes(node, directory)
        self.resumption = Resumption(node, router)
        self.growth = Growth(node, directory, auditor.judges.status, admission)
        self.selections = SelectionBatches(auditor.judges.select_tokens)
        self.watchdog = Watchdog(directory, router, admission.planner, self._jobs)
        self._outbox = FrameOutbox()
        self._traces = RetainedTraces()
        # Only the process that relayed an edge reads its copy.
        shutil.rmtree(node.data_directory / "spool", ignore_errors=True)
        self._spool = Spool(node.data_directory / "spool", node.config.max_spool_bytes)
        self._node = node
        self._directory = directory
        self._router = router
        self.auditor = auditor
        self.admission = admission
        directory.handle_loss = self._fail_member_attempts
        node.trust.add_listener(self._fail_untrusted_attempts)
        node.endpoint.on_message(Frame, self._handle_frame, Role.MEMBER)
        node.endpoint.on_message(HopTimes, self._handle_hop_times, Role.MEMBER)
        export_hop_times(node.metrics.add, lambda: self._hop_totals)
        node.endpoint.on_message(JobFailed, self._handle_failure, Role.MEMBER)

    def plan_route(self, job: Reservation, prefix: Prefix | None) -> list[MemberState] | None:
        """Return the members on which admission should reserve a new request's time, or None if it must wait."""
        try:
            members = self._router.select_members(self._describe_job(job), prefix.members if prefix else ())
        except UnavailableError:
            return None
        if any(member.load.paused_count for member in members):
            self.admission.planner.refusal_counts[RefusalCause.MEMORY] += 1
            raise OverloadedError("the running requests of the model's best chain wait for a member with free memory")
        return members

    async def start_attempt(
        self,
        model: Model,
        request: GenerationRequest,
        generated_ids: list[int],
        previous_members: Sequence[MemberState],
        failure_count: int,
        handle_token: Callable[[Attempt, int], bool],
        source: Attempt | None = None,
        select_token: SelectToken | None = None,
        is_aborted: Callable[[], bool] = lambda: False,
    ) -> Attempt:
        """Continue `request` after `generated_ids`. The caller must call `close_attempt` once it has ended.

        `failure_count` is the number of failed attempts since the last token. `source` is the attempt that committed
        that token, if the new one may reuse its members' KV caches.
        """
        manifest_id, planner = model.manifest.manifest_id, self.admission.planner
        job, is_failover = self.admission.get_reservation(request), bool(previous_members)
        started_at_s = deadline_s = get_monotonic_s()
        window_deadline_s = started_at_s + IDLE_WINDOW_TIMEOUT_S
        if job.route:
            previous_members = job.route.members  # Admission has reserved their time.
        elif failure_count >= _MAX_FAILURE_COUNT_PER_ROUTE:
            previous_members = ()  # Repeated failures may come from a member that answers pings.
        elif planner.is_paced(job.costs) and source is None:
            previous_members = ()  # Without caches, they would have to recompute all of their streams at once.
        resumption_wait_s = RESUMPTION_WAIT_SHARE * job.compute_spare_s(started_at_s) if job.resumed_count else 0.0
        overload_timeout_s = max(SHARED_MODEL_ROUTE_TIMEOUT_S, resumption_wait_s)
        if is_failover:
            deadline_s += FAILOVER_ROUTE_TIMEOUT_S
        elif started_at_s > self._route_timed_out_at_s.get(manifest_id, -math.inf) + ROUTE_TIMEOUT_MEMORY_S:
            deadline_s += max(NEW_REQUEST_ROUTE_TIMEOUT_S, planner.compute_route_slack_s(job, started_at_s))
        if generated_ids:
            prompt_token_count = len(request.prompt_token_ids) + len(generated_ids)
            job.resize(model.layout.list_job_sizes(request.reserved_position_count, prompt_token_count))
        if source and previous_members is source.members and job.resumed_count and planner.is_paced(job.costs):
            previous_members = self._select_resumed_members(job, source)
        queue, can_be_overtaken = self._route_queues[manifest_id, is_failover], False
        # Admission has just selected this route, so selecting one again would find the same.
        is_planned = job.route is not None and not (generated_ids or queue.has_waiters)

        def start_if_routed() -> Attempt | None:
            nonlocal can_be_overtaken, is_planned
            self._node.trust.require(model.manifest)
            can_reuse = not generated_ids and failure_count <= _MAX_PREFIX_MISS_COUNT
            prefix = self.prefixes.find_prefix(model, request) if can_reuse else None
            planned_prefix = prefix
            try:
                if is_planned and all(member.lag.has_room() for member in previous_members):
                    members = list(previous_members)
                else:
                    planner.prepare_attempt(job, len(generated_ids), prefix.token_count if prefix else 0)
                    members = self._router.select_members(
                        self._describe_job(job), prefix.members if prefix else previous_members, failure_count > 0
                    )
            except UnavailableError as error:
                if isinstance(error, OverloadedError):
                    self.auditor.expedite_checks(manifest_id)
                if not (is_failover or self._router.is_servable(manifest_id, model.layout.block_count)):
                    raise
                needs_larger_member = not self._router.has_unavailable_block(manifest_id, model.layout.block_count)
                now_s = get_monotonic_s()
                # Another scheduler is sooner than a new holder, unless this one's members keep a large cache.
                has_large_cache = source is not None and source.ticket.is_retained
                can_leave = not has_large_cache and self._directory.has_other_scheduler(model.manifest)
                awaits_window = (
                    isinstance(error, OverloadedError) and not is_aborted() and self._can_await_checks(model, can_leave)
                )
                can_be_overtaken = needs_larger_member or awaits_window  # Later waiters must postpone theirs too.
                may_wait = isinstance(error, OverloadedError) and now_s < started_at_s + overload_timeout_s
                if awaits_window and now_s < window_deadline_s:
                    if not generated_ids:
                        job.admitted_at_s = now_s  # It has waited for a replica, and not for its members.
                elif now_s >= deadline_s or (can_leave and not may_wait):
                    planner.refusal_counts[RefusalCause.NO_ROUTE] += not is_failover
                    if not needs_larger_member:
                        self._route_timed_out_at_s[manifest_id] = now_s
                    if can_leave and generated_ids:
                        self._departure_counts[isinstance(error, OverloadedError)] += 1
                        raise NoRouteError(str(error)) from None  # Its front end continues the stream.
                    raise
                return None
            finally:
                is_planned = False
            is_relayed = request.is_fully_verified or self._node.config.relay_all_edges
            is_relayed |= failure_count >= _MAX_FAILURE_COUNT_PER_ROUTE  # A direct edge's failure has no known cause.
            remaining_count = request.max_tokens - len(generated_ids)
            is_timed = job.costs.is_compute_bound and request.max_tokens > 1
            route = self._router.create_route(manifest_id, members, is_relayed, is_timed)
            if get_monotonic_s() + RETRY_INTERVAL_S < route.linked_by_s:
                hop_s = HOP_OVERHEAD_S + max(member.round_trip_s for member in members) / 2
                if route.linked_by_s < started_at_s + remaining_count * hop_s:  # A relay adds a hop to every token.
                    return None
            if prefix and prefix.members != members:
                prefix = None
            is_resumed = source is not None and self.resumption.should_resume(source, members, job.costs)
            if source and is_resumed:
                digests = tuple(source.get_committed().edge_digests)
                prefix = Prefix(source.ticket.ticket_id, source.committed_count, members, digests)
            job.resumed_count = prefix.token_count if prefix and is_resumed else 0
            if prefix is not planned_prefix:
                planner.prepare_attempt(job, len(generated_ids), prefix.token_count if prefix else 0)
            attempt = self._start_attempt(model, request, generated_ids, route, prefix, handle_token, select_token)
            if source and is_resumed:
                self.resumption.start_resumed(source, attempt)
                if job.compute_spare_s(get_monotonic_s()) < job.timeout_s:
                    start_task(attempt.reserve_jobs())  # For a call each, its members restore their caches at once.
            return attempt

        return await queue.start_in_order(start_if_routed, lambda: can_be_overtaken)

    def close_attempt(self, attempt: Attempt) -> None:
        ticket = attempt.ticket
        if not attempt.committed_count:
            self.prefixes.forget_prefix(ticket.prefix_ticket_id)
        attempt.retain_trace(self._traces)
        del self.attempts[ticket.ticket_id]
        self.admission.planner.end_attempt(self._jobs.pop(attempt))
        if attempt.committed_count < ticket.max_token_count or ticket.max_rejected_count:
            for member in attempt.members:
                member.send(EndJob(ticket.ticket_id, attempt.may_be_resumed))
        if attempt.rejected_job:
            self.auditor.check_rejected_job(*attempt.rejected_job)
        self.auditor.end_attempt(ticket.ticket_id)
        if not attempt.committed_count:
            self.auditor.discard_attempt(ticket.ticket_id)

    async def maintain_chains(self) -> None:
        manifest_ids = {manifest_id for (manifest_id, _), holders in self._directory.holders.items() if holders}
        manifests = filter(None, map(self._node.registry.get_manifest, manifest_ids))
        block_counts = {each.manifest_id: len(each.content.blocks) for each in manifests}
        self._router.maintain_chains(block_counts, self.admission.planner.compute_mean_ages_s(get_monotonic_s()))
        self.move_remnant_stream()

    def move_remnant_stream(self) -> None:
        def has_left(job: Reservation) -> bool:
            manifest = self._node.registry.get_manifest(job.manifest_id)
            is_servable = self._router.is_servable(job.manifest_id, job.costs.block_count)
            if manifest is None or is_servable or not self._directory.has_other_scheduler(manifest):
                return False
            # The next scheduler does not know this one's reservations, so a stream could not wait for memory there.
            return job.route is not None and all(map(MemberState.has_room, job.route.members, job.sizes))

        if move := select_move(self.admission.planner, has_left, get_monotonic_s()):
            attempt = next(attempt for attempt, job in self._jobs.items() if job is move.job)
            self.resumption.set_preferred_members(attempt, move.members or attempt.members)
            self.watchdog.fail_attempt(attempt, FailoverCause.REMNANT, "its route has too few streams left")

    def _can_await_checks(self, model: Model, can_leave: bool) -> bool:
        """Return whether a full audit window is caused by neither this gateway's load nor an outage of replicas.

        A request that `can_leave` for another scheduler does not wait for the checks of moved members either.
        """
        unresponsive_ids, manifest_id = self.auditor.replica_prober.unresponsive_ids, model.manifest.manifest_id
        if not self.admission.planner.is_idle:
            return False
        if can_leave and self._directory.is_changing_owner(manifest_id, model.layout.block_count):
            return False
        return not unresponsive_ids or not any(
            unresponsive_ids.issuperset(list_holders(self._node.registry, manifest_id, index, unresponsive_ids))
            for index in range(model.layout.block_count)
        )

    def _select_resumed_members(self, job: Reservation, source: Attempt) -> Sequence[MemberState]:
        """Prefer the route of new jobs. Otherwise each route of a failed member would lead to another small one."""
        with contextlib.suppress(UnavailableError):
            members = self._router.select_members(self._describe_job(job)._replace(prompt_s=0.0))
            if not source.ticket.is_retained and self.resumption.should_resume(source, members, job.costs):
                return members
        return source.members

    def _describe_job(self, job: Reservation) -> RoutedJob:
        planner, is_compute_bound = self.admission.planner, job.costs.is_compute_bound
        rate_route = functools.partial(planner.rate_route, job, now_s=get_monotonic_s())
        can_add_chain = planner.pressure < MAX_SPREADING_PRESSURE and not is_compute_bound
        prompt_s = job.prompt.hop_s if job.prompt and can_add_chain else 0.0
        return RoutedJob(job.manifest_id, job.sizes, is_compute_bound, rate_route, prompt_s)

    def _start_attempt(
        self,
        model: Model,
        request: GenerationRequest,
        generated_ids: list[int],
        route: Route,
        prefix: Prefix | None,
        handle_token: Callable[[Attempt, int], bool],
        select_token: SelectToken | None,
    ) -> Attempt:
        ticket_id = self.auditor.open_attempt(route.members)
        for is_relayed in route.relayed_edges[1:-1]:
            self.inner_edge_counts[is_relayed] += 1
        token_ids = request.prompt_token_ids + generated_ids
        for member in route.members:
            member.start_job()
        manifest_id, planner, now_s = model.manifest.manifest_id, self.admission.planner, get_monotonic_s()
        member_job_count = max([member.lag.running_count for member in route.members])
        job = self.admission.get_reservation(request)
        planner.start_attempt(job, route.members, now_s)
        batch_interval_s = MAX_PACING_SHARE * job.costs.token_interval_s if planner.is_paced(job.costs) else 0.0
        max_rejected_count = 0
        # Drafts spend idle time, which a paced chain does not have, and spool space, which other failovers may need.
        if not (batch_interval_s or generated_ids):
            max_rejected_count = self.speculation.compute_max_rejected_count(
                request, model.layout, len(generated_ids), len(self.attempts), member_job_count
            )
        for index, member in enumerate(route.members if max_rejected_count else ()):
            row_count = model.layout.count_spare_rows(
                index, request.reserved_position_count, len(token_ids), member.max_job_size
            )
            max_rejected_count = min(max_rejected_count, row_count // 2)  # Other jobs keep half.
        trace = self._traces.find_copy(model, prefix) if prefix else None
        ticket = Ticket(
            ticket_id,
            manifest_id,
            len(token_ids),
            request.max_position_count,
            request.sampling,
            [member.member_id for member in route.members],
            [member.last_sequence for member in route.members],
            route.relayed_edges,
            batch_interval_s,
            max_rejected_count,
            is_retained=self.prefixes.is_worth_retaining(model, request.max_position_count),
            cached_token_count=prefix.token_count if prefix else 0,
            prefix_ticket_id=prefix.ticket_id if prefix else b"",
            prefix_digests=prefix.digests if prefix else (),
            first_token_timeout_s=job.timeout_s + min(MAX_FAILOVER_DELAY_S, job.compute_spare_s(now_s)),
            max_decode_wait_s=max(batch_interval_s, job.network_s + job.costs.idle_step_s) / model.layout.block_count,
            unreserved_token_count=request.max_tokens - request.reserved_tokens,
            copied_trace_size_bytes=trace.size_bytes if trace else 0,
        )
        arguments = model, ticket, route.members, self._outbox, handle_token
        if ticket.max_rejected_count:
            attempt: Attempt = SpeculativeAttempt(*arguments, self.speculation.create_drafter(request, token_ids))
        elif select_token:
            attempt = SelectingAttempt(*arguments, select_token)
        else:
            attempt = Attempt(*arguments)
        self.attempts[ticket_id], self._jobs[attempt] = attempt, job
        attempt.on_ready = self._queue_steps
        attempt.start(self._node.node_id, token_ids, self._spool, trace)
        return attempt

    def _handle_frame(self, connection: Connection, frame: Frame) -> bool:
        is_expected, steps = False, list_steps(frame)
        first = self.attempts.get(frame.ticket_ids[0])
        checked_manifest = first.model.manifest if first and first.is_matrix_admissible(frame) else None
        self._outbox.begin_batch()
        try:
            for step in steps:
                if attempt := self.attempts.get(step.ticket_id):
                    is_checked = attempt.model.manifest is checked_manifest
                    is_expected |= attempt.handle_step(connection.peer_id, frame.edge_index, step, is_checked)
        finally:
            self._outbox.flush()
        return is_expected

    def _handle_hop_times(self, connection: Connection, times: HopTimes) -> None:
        self._hop_totals += times
        self.admission.planner.record_report(self._directory.get_member(connection.peer_id), times)

    def _queue_steps(self, attempt: Attempt) -> None:
        row_count = attempt.issued_count - max(attempt.committed_count, attempt.ticket.cached_token_count)
        self.admission.queue_step(self._jobs[attempt], attempt.send_steps, row_count)

    def _handle_failure(self, connection: Connection, failure: JobFailed) -> bool:
        attempt = self.attempts.get(failure.ticket_id)
        is_expected = attempt is not None and attempt.handle_failure(connection.peer_id, failure)
        cause = FailoverCause.FULL if failure.cause == FailureCause.FULL else FailoverCause.REPORTED
        self.watchdog.failover_counts[cause] += is_expected
        return is_expected

    def _fail_member_attempts(self, member: MemberState) -> None:
        if member.lag.running_count:
            for attempt in self.attempts.values():
                if member in attempt.members:
                    self.watchdog.fail_attempt(
                        attempt, FailoverCause.LOST, f"member_id={member.member_id} disconnected or was convicted"
                    )
        if member.is_convicted:
            for attempt in self.attempts.values():
                if self.resumption.has_convicted_predecessor(attempt):
                    attempt.end(UnavailableError("the attempt inherited the outputs of a convicted member"))

    def _fail_untrusted_attempts(self) -> None:
        for attempt in self.attempts.values():
            try:
                self._node.trust.require(attempt.model.manifest)
            except ShardexError as error:
                attempt.end(error)
