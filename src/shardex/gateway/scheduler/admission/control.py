"""Drives the `Planner` with the clock and the event loop."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.pauses import MIN_PAUSE_S, PauseRecovery
from shardex.gateway.scheduler.admission.planner import MAX_REQUEST_COUNT, Planner
from shardex.gateway.scheduler.admission.prompt_window import WINDOW_RETRY_INTERVAL_S, PromptWindowError
from shardex.gateway.scheduler.admission.route_load import Reservation, RouteLoad
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState

INTERVAL_S = 0.1
_MAX_INTERVAL_S = 0.5  # Bounds the effect of one stall of the event loop.


class AdmissionControl:
    def __init__(self, deadlines: Deadlines) -> None:
        self.planner = Planner(deadlines)
        self.limit = self.planner.limit
        self.recovery = PauseRecovery(lambda pause_s: self.planner.exclude_pause(pause_s, get_monotonic_s()))
        self._reservations: dict[str, Reservation] = {}  # By request ID.
        self._frame_timers: dict[RouteLoad, asyncio.TimerHandle] = {}
        self._recomputations: dict[Reservation, asyncio.Future[None]] = {}

    @property
    def running_count(self) -> int:
        return len(self._reservations)

    def require_capacity(self, manifest_id: str, account_id: str) -> None:
        self.planner.require_room(manifest_id, account_id)

    def admit_request(
        self,
        request: GenerationRequest,
        model: Model,
        cached_token_count: int = 0,
        select_members: Callable[[Reservation], Sequence[MemberState] | None] = lambda _: None,
    ) -> None:
        """Reserve the request's time until `release_request`, or raise OverloadedError."""
        manifest_id, prompt_count, now_s = model.manifest.manifest_id, len(request.prompt_token_ids), get_monotonic_s()
        if not request.is_overdue or self.running_count >= MAX_REQUEST_COUNT:
            self.planner.require_room(manifest_id, request.account_id)
        job = self.planner.create_reservation(
            manifest_id, model.layout, request.account_id, prompt_count, cached_token_count, request.max_tokens, now_s
        )
        if request.reserved_tokens < request.max_tokens:
            job.resize(model.layout.list_job_sizes(request.reserved_position_count, prompt_count))
        if request.continuation:
            job.continue_stream(len(request.continuation.token_ids), request.arrived_at_s)
        elif not self.recovery.get_remaining_s():
            job.waited_s = self.planner.compute_overload_wait_s(now_s - request.arrived_at_s)
        self.planner.admit_request(job, select_members(job), now_s, request.is_overdue)
        self._reservations[request.request_id] = job

    async def wait_for_admission(self, admit_request: Callable[[], None]) -> None:
        """Call `admit_request`, and repeat it while the prompt window is full."""
        while True:
            with contextlib.suppress(PromptWindowError):
                return await self.recovery.wait_for_admission(admit_request)
            await asyncio.sleep(WINDOW_RETRY_INTERVAL_S)

    def release_request(self, request: GenerationRequest) -> None:
        self.planner.release_request(self._reservations.pop(request.request_id))

    def get_reservation(self, request: GenerationRequest) -> Reservation:
        return self._reservations[request.request_id]

    @contextlib.contextmanager
    def suspend_admission(self, manifest_id: str) -> Iterator[None]:
        """Refuse the model's new requests, which would take the memory that a running one waits for."""
        self.planner.suspension_counts[manifest_id] += 1
        try:
            yield
        finally:
            self.planner.suspension_counts[manifest_id] -= 1

    def record_token(self, job: Reservation, sent_at_s: float) -> None:
        """Record a token whose step was sent at `sent_at_s`."""
        now_s = get_monotonic_s()
        latency_s = now_s - sent_at_s
        spans_pause = latency_s > MIN_PAUSE_S / 2 and self.recovery.has_paused_within(latency_s)
        self.planner.record_token(job, None if spans_pause else latency_s, now_s)
        if self._recomputations:
            self._start_recomputations()

    def queue_step(self, job: Reservation, send_step: Callable[[], None], row_count: int) -> None:
        """Call `send_step` now, or with the other steps of the route's next frame."""
        if self.planner.queue_step(job, send_step, row_count, get_monotonic_s()):
            assert job.route
            self._schedule_frame(job.route)

    async def wait_for_recomputation(self, job: Reservation) -> None:
        """Return when the stream may compute all of its positions again."""
        self._recomputations[job] = future = asyncio.get_running_loop().create_future()
        try:
            self.planner.queue_recomputation(job, get_monotonic_s())
            self._start_recomputations()
            await future
        finally:
            del self._recomputations[job]
            self.planner.cancel_recomputation(job)

    async def run(self) -> NoReturn:
        while True:
            self.recovery.record_activity()
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            if not self.recovery.has_paused_within(elapsed_s := get_monotonic_s() - started_at_s):
                elapsed_s = min(_MAX_INTERVAL_S, elapsed_s)
                self.planner.update_plan(get_monotonic_s(), elapsed_s, elapsed_s - INTERVAL_S)
            self._start_recomputations()

    def _start_recomputations(self) -> None:
        for job in self.planner.take_recomputations(get_monotonic_s()):
            if not (future := self._recomputations[job]).done():
                future.set_result(None)

    def _schedule_frame(self, route: RouteLoad) -> None:
        """Even an overdue frame waits for the other tokens of this event loop iteration."""
        if timer := self._frame_timers.pop(route, None):
            timer.cancel()
        if (due_s := route.queue.get_due_s(route.pacing_interval_s)) < math.inf:
            delay_s = max(0.0, due_s - get_monotonic_s())
            self._frame_timers[route] = asyncio.get_running_loop().call_later(delay_s, self._send_frame, route)

    def _send_frame(self, route: RouteLoad) -> None:
        self.planner.send_frame(route, get_monotonic_s())
        self._schedule_frame(route)
