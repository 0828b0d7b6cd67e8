from unittest import mock

import pytest

from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import MAX_IDLE_REQUEST_COUNT, Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.chains import Chains
from shardex.gateway.scheduler.running.remnants import select_move

NOW_S = 50.0


def start_streams(planner, layout, manifest_id, count, started_at_s, token_count=0, max_tokens=1000, shared=()):
    members, jobs = [*shared, *(MemberState(str(index)) for index in range(len(shared), layout.block_count))], []
    for _ in range(count):
        jobs.append(job := planner.create_reservation(manifest_id, layout, "a", 1000, 0, max_tokens, started_at_s))
        job.is_movable = True
        planner.admit_request(job, None, started_at_s)
        planner.start_attempt(job, members, started_at_s)
        for _ in range(1 + token_count):
            planner.record_token(job, None, started_at_s)
    return jobs


@pytest.mark.parametrize(
    ("changes", "is_moved"),
    [
        ({}, True),
        ({"used_model": "other", "has_left": True}, True),
        ({"used_model": "other"}, False),  # It would return to the same members.
        ({"count": 40}, False),
        ({"max_tokens": 410}, False),
        ({"token_count": 255}, False),  # It has little lead.
        ({"token_count": 265}, True),
        ({"token_count": 265, "used_model": "other", "has_left": True}, False),
        ({"count": 11}, False),
        ({"count": 11, "shared_count": -1}, True),  # Only one member computes them again.
        ({"is_movable": False}, False),
        ({"pressure": 0.9}, False),
        ({"used_count": 1}, False),  # An idle scheduler has CPU time to spare.
    ],
    ids=str,
)
def test_last_streams_leave_a_route_without_new_jobs_only_if_that_is_cheap_and_safe(model, changes, is_moved):
    planner, get = Planner(Deadlines()), changes.get
    lengths = get("token_count", 400), get("max_tokens", 1000)
    jobs = start_streams(planner, model.layout, "model", get("count", 2), 0.0, *lengths)
    shared = jobs[0].route.members[: get("shared_count", 0)]
    used_count = get("used_count", MAX_IDLE_REQUEST_COUNT)
    used_job, *_ = start_streams(planner, model.layout, get("used_model", "model"), used_count, NOW_S, shared=shared)
    jobs[-1].is_movable, planner.pressure = get("is_movable", True), get("pressure", 0.5)
    move = select_move(planner, lambda _: get("has_left", False), NOW_S)
    assert move == ((jobs[0], () if get("has_left") else tuple(used_job.route.members)) if is_moved else None)


def test_stream_moves_to_the_most_similar_healthy_route(model):
    planner = Planner(Deadlines())
    (job,) = start_streams(planner, model.layout, "model", 1, 0.0, 400)
    routes = [
        start_streams(planner, model.layout, "model", 8, NOW_S, shared=job.route.members[:count])[0].route
        for count in (0, -1, -2)
    ]
    assert list(select_move(planner, lambda _: False, NOW_S).members) == routes[1].members
    routes[1].members[-1].slow_until_s = NOW_S + 1
    assert list(select_move(planner, lambda _: False, NOW_S).members) == routes[2].members


@pytest.mark.parametrize("has_room", [False, True])
def test_stream_leaves_for_another_scheduler_only_if_its_members_have_room(model, has_room):
    planner = Planner(Deadlines())
    (job,) = start_streams(planner, model.layout, "model", 1, get_monotonic_s() - NOW_S, 400)
    start_streams(planner, model.layout, "other", MAX_IDLE_REQUEST_COUNT, get_monotonic_s())
    planner.pressure, job.route.members[1].load.paused_count = 0.5, int(not has_room)
    chains = mock.Mock(_jobs={mock.Mock(): job}, admission=mock.Mock(planner=planner))
    chains._router.is_servable.return_value = False
    Chains.move_remnant_stream(chains)
    assert chains.watchdog.fail_attempt.called == has_room
