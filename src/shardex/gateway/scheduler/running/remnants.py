"""Selects the streams that should leave a route that gets no new jobs. No I/O and no clock.

Every change of a chain leaves such a **remnant**. Its frames cost the same however few streams they carry, and its
longest stream runs for minutes. So its last streams move to the most similar route in use, once that costs less than
their frames. Most remnants differ from that route in one member, which alone computes their positions again.
See journal/remnant-routes.md.
"""

import collections
import operator
from collections.abc import Callable, Sequence
from typing import NamedTuple

from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.admission.route_load import Reservation, RouteLoad
from shardex.gateway.scheduler.routing.member_state import MemberState

REMNANT_AFTER_S = 10.0  # Since the route's latest new job.
MIN_SPARE_S = 2.0  # Beyond the timeout of a first token.
MIN_DEPARTURE_SPARE_S = 10.0  # Other schedulers may refuse the stream at first.
MAX_PRESSURE = 0.85  # In an overload, another route might not take the stream.
_MOVE_OVERHEAD_S = 0.04  # Of CPU time, for its records and checks.
_REMOTE_HOP_OVERHEAD_S = 0.0008  # What a network interface and cold caches add to a hop.


class Move(NamedTuple):
    job: Reservation
    members: Sequence[MemberState]  # Empty if the job continues at another scheduler.


def select_move(planner: Planner, has_left: Callable[[Reservation], bool], now_s: float) -> Move | None:
    """`has_left` tells whether only other schedulers serve a stream's model, so that its front end continues it."""
    if planner.pressure >= MAX_PRESSURE or not planner.can_afford_move():
        return None
    remnants, targets = [], collections.defaultdict[str, list[tuple[MemberState, ...]]](list)  # By manifest ID.
    for (manifest_id, members), route in planner.routes.items():
        if route.joined_at_s > now_s - REMNANT_AFTER_S:
            if not route.is_slow and all(each.is_healthy(now_s) and each.lag.has_room() for each in members):
                targets[manifest_id].append(members)
        elif route.streams and not route.prompts and planner.is_paced(route.costs):
            remnants.append((manifest_id, route))
    for manifest_id, route in sorted(remnants, key=lambda each: len(each[1].streams)):
        members = min(targets[manifest_id], key=lambda each: _count_replaced(route, each), default=())
        if _is_worth_ending(route, _count_replaced(route, members)):
            job = max(route.streams, key=Reservation.get_deadline_s)
            min_spare_s = MIN_SPARE_S if members else MIN_DEPARTURE_SPARE_S
            if job.compute_spare_s(now_s) >= min_spare_s and (members or has_left(job)):
                return Move(job, members)
    return None


def _count_replaced(route: RouteLoad, members: Sequence[MemberState]) -> int:
    return len(route.members) - sum(map(operator.is_, route.members, members))


def _is_worth_ending(route: RouteLoad, replaced_count: int) -> bool:
    """A stream may stop before its `max_tokens`, so it is expected to last no longer than it has."""
    costs, jobs = route.costs, route.streams
    token_count = sum([job.prompt_token_count + job.token_count for job in jobs]) // len(jobs)
    block_count = replaced_count if costs.is_resumption_cheaper(token_count, replaced_count) else costs.block_count
    move_s = block_count * costs.compute_prompt_cost(token_count).hop_s + _MOVE_OVERHEAD_S
    frame_s = costs.block_count * (costs.pass_s + _REMOTE_HOP_OVERHEAD_S * route.is_remote)
    step_count = max([min(job.token_count, job.max_tokens - job.token_count) for job in jobs])
    return len(jobs) * move_s < step_count * frame_s and all(job.is_movable for job in jobs)
