"""Admits a request if the gateway has room for it, and its model's schedule has time for it."""

import asyncio
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.limit import LoadLimit
from shardex.gateway.scheduler.admission.pauses import PauseRecovery
from shardex.gateway.scheduler.admission.schedule import Deadlines, ModelSchedule, Reservation
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState

INTERVAL_S = 0.1
CHAIN_LOAD = 650  # A prompt that needs all of a chain's time until its deadline counts as this many streams.
MAX_PROMPT_LOAD = 70  # So an idle gateway admits long prompts for three models at once.
MAX_LOOP_DELAY_S = 0.045
SATURATED_LOOP_DELAY_S = 0.02
SATURATION_DURATION_S = 1.0  # After a refusal.
MIN_LOOP_DELAYING_COUNT = 48  # Fewer running requests are not the cause of a delayed event loop.
MAX_IDLE_REQUEST_COUNT = 16  # With so few running requests, a full audit window is no overload.
CONGESTED_LOAD_SHARE = 0.25
# One slow machine in 15 delays a third of all chains, and refusing requests for the others would not relieve it.
REMOTE_CONGESTED_LOAD_SHARE = 0.75
_MAX_INTERVAL_S = 0.5  # Bounds the effect of one stall of the event loop.
_LOOP_DELAY_WEIGHT = 0.2  # Per interval.
_LATENCY_WEIGHT = 0.01  # Per step.


class AdmissionControl:
    def __init__(self, deadlines: Deadlines) -> None:
        self.deadlines = deadlines
        self.limit = LoadLimit()
        self.recovery = PauseRecovery(self._exclude_pause)
        self.mean_latency_s = 0.0  # Of recent decode steps.
        self._mean_loop_delay_s = 0.0
        self._saturated_until_s = 0.0
        self._schedules: dict[str, ModelSchedule] = {}  # By manifest ID.
        self._reservations: dict[str, Reservation] = {}  # By request ID.

    @property
    def running_count(self) -> int:
        return len(self._reservations)

    @property
    def is_idle(self) -> bool:
        return self.running_count <= MAX_IDLE_REQUEST_COUNT

    @property
    def is_saturated(self) -> bool:
        """Whether CPU time is scarcer than latency, as it also is while the backlog of a failover lasts."""
        return self._mean_loop_delay_s > SATURATED_LOOP_DELAY_S or get_monotonic_s() < self._saturated_until_s

    def require_capacity(self, manifest_id: str, account_id: str) -> None:
        try:
            self.limit.require_room(manifest_id, account_id)
        except OverloadedError:
            self._saturated_until_s = get_monotonic_s() + SATURATION_DURATION_S
            raise

    def admit_request(
        self,
        request: GenerationRequest,
        model: Model,
        cached_token_count: int = 0,
        healthy_chain_count: int = 1,
    ) -> None:
        """Reserve the request's compute time until `release_request`, or raise OverloadedError."""
        self.require_capacity(request.manifest.manifest_id, request.account_id)
        self._reservations[request.request_id] = reservation = self.get_schedule(model).reserve_request(
            request.account_id,
            len(request.prompt_token_ids),
            request.max_tokens,
            get_monotonic_s(),
            cached_token_count,
            healthy_chain_count,
        )
        work_share = reservation.schedule.compute_work_share(reservation)
        self._set_load(request, min(MAX_PROMPT_LOAD, int(CHAIN_LOAD * work_share)) or 1)

    def release_request(self, request: GenerationRequest) -> None:
        self._set_load(request, 0)
        reservation = self._reservations.pop(request.request_id)
        reservation.schedule.release_request(reservation)

    def _set_load(self, request: GenerationRequest, load: int) -> None:
        reservation = self.get_reservation(request)
        self.limit.add_load(request.manifest.manifest_id, request.account_id, load - reservation.load)
        reservation.load = load

    def get_schedule(self, model: Model) -> ModelSchedule:
        manifest_id = model.manifest.manifest_id
        if manifest_id not in self._schedules:
            self._schedules[manifest_id] = ModelSchedule(model.layout, self.deadlines)
        return self._schedules[manifest_id]

    def get_reservation(self, request: GenerationRequest) -> Reservation:
        return self._reservations[request.request_id]

    def compute_route_slack_s(self, request: GenerationRequest) -> float:
        reservation = self.get_reservation(request)
        return reservation.schedule.compute_route_slack_s(reservation, get_monotonic_s())

    def postpone_deadlines(self, request: GenerationRequest) -> None:
        """Count the request's time from now, because it has waited for a replica and not for its members."""
        self.get_reservation(request).admitted_at_s = get_monotonic_s()

    def _exclude_pause(self, pause_s: float) -> None:
        """Otherwise the prompts that were running would count as overdue."""
        for reservation in self._reservations.values():
            reservation.admitted_at_s = min(reservation.admitted_at_s + pause_s, get_monotonic_s())

    def record_route(self, request: GenerationRequest, members: list[MemberState]) -> None:
        self.get_reservation(request).schedule.record_route([member.round_trip_s for member in members])

    def record_token(
        self, request: GenerationRequest, is_after_prompt: bool, latency_s: float, batch_interval_s: float
    ) -> None:
        """Record the time from a step to its token. The first member may have waited for `batch_interval_s`."""
        reservation = self._reservations[request.request_id]
        if is_after_prompt:
            self._set_load(request, 1)
        if self.recovery.has_paused_within(latency_s):  # The latency says nothing about the members.
            reservation.schedule.remove_prompt(reservation)
        elif is_after_prompt:
            reservation.schedule.record_first_token(reservation, latency_s, get_monotonic_s(), batch_interval_s)
        else:
            reservation.schedule.record_step(latency_s, batch_interval_s, reservation.step_slack_s)
            self.mean_latency_s += _LATENCY_WEIGHT * (latency_s - self.mean_latency_s)

    async def run(self) -> NoReturn:
        while True:
            self.recovery.record_activity()
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            if not self.recovery.has_paused_within(elapsed_s := get_monotonic_s() - started_at_s):
                self.update_limit(min(_MAX_INTERVAL_S, elapsed_s))

    def update_limit(self, elapsed_s: float) -> None:
        """End an interval that took `elapsed_s`; the excess over INTERVAL_S is the delay of the event loop."""
        self._mean_loop_delay_s += _LOOP_DELAY_WEIGHT * (elapsed_s - INTERVAL_S - self._mean_loop_delay_s)
        loop_delay_s = self._mean_loop_delay_s if self.running_count >= MIN_LOOP_DELAYING_COUNT else 0.0
        self.limit.update_limit(max(loop_delay_s / MAX_LOOP_DELAY_S, self._measure_shared_pressure()), elapsed_s)

    def _measure_shared_pressure(self) -> float:
        """Return the pressure that CONGESTED_LOAD_SHARE of the small models' load reaches.

        Such models may share cores, and then slow one another down, which no single schedule can prevent.
        """
        now_s = get_monotonic_s()
        samples = [
            (schedule.measure_pressure(now_s), load, schedule.is_remote)
            for manifest_id, load in self.limit.model_loads.items()
            if not (schedule := self._schedules[manifest_id]).is_large
        ]
        remaining_load = sum(
            load * (REMOTE_CONGESTED_LOAD_SHARE if is_remote else CONGESTED_LOAD_SHARE)
            for _, load, is_remote in samples
        )
        for index, (pressure, load, _) in enumerate(sorted(samples, reverse=True)):
            remaining_load -= load
            if index and remaining_load <= 0:  # The delay of a single model is left to its schedule.
                return pressure
        return 0.0
