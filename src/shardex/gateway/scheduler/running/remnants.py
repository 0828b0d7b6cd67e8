"""Selects the streams that should leave a route that gets no new jobs. No I/O and no clock.

Every change of a chain leaves such a **remnant**. Its frames cost the same however few streams they carry, and its
longest stream runs for minutes. So its last streams are computed again on a route in use, once that costs less than
their frames. They are far ahead of their deadlines by then. See journal/remnant-routes.md.
"""

from collections.abc import Callable

from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.admission.route_load import Reservation, RouteLoad

REMNANT_AFTER_S = 10.0  # Since the route's latest new job.
MIN_SPARE_S = 10.0
MAX_PRESSURE = 0.85  # In an overload, another route might not take the stream.
_MOVE_OVERHEAD_S = 0.03  # Of CPU time, for its records and checks.


def select_moved_stream(planner: Planner, has_left: Callable[[Reservation], bool], now_s: float) -> Reservation | None:
    """`has_left` tells whether only other schedulers serve a stream's model, so that its front end continues it."""
    if planner.pressure >= MAX_PRESSURE or not planner.can_afford_move():
        return None
    oldest_s, routes = now_s - REMNANT_AFTER_S, planner.routes.items()
    served_ids = {manifest_id for (manifest_id, _), each in routes if each.joined_at_s > oldest_s and not each.is_slow}
    for (manifest_id, _), route in routes:
        if route.streams and not route.prompts and route.joined_at_s <= oldest_s and planner.is_paced(route.costs):
            job = next(iter(route.streams))
            if _is_worth_ending(route, now_s) and (manifest_id in served_ids or has_left(job)):
                return job
    return None


def _is_worth_ending(route: RouteLoad, now_s: float) -> bool:
    """A stream may stop before its `max_tokens`, so it is expected to last no longer than it has."""
    if not all(job.is_movable and job.compute_spare_s(now_s) >= MIN_SPARE_S for job in route.streams):
        return False
    costs = route.costs
    step_count = max(min(job.token_count, job.max_tokens - job.token_count) for job in route.streams)
    prompts_s = sum(costs.compute_prompt_cost(job.prompt_token_count + job.token_count).hop_s for job in route.streams)
    moves_s = costs.block_count * prompts_s + len(route.streams) * _MOVE_OVERHEAD_S
    return moves_s < step_count * costs.block_count * costs.pass_s
