import pytest

from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import MAX_IDLE_REQUEST_COUNT, Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.remnants import select_moved_stream

NOW_S = 50.0


def start_streams(planner, layout, manifest_id, count, started_at_s, token_count=0, max_tokens=1000):
    members, jobs = [MemberState(str(index)) for index in range(layout.block_count)], []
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
        ({"token_count": 260}, False),  # It has little lead.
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
    start_streams(planner, model.layout, get("used_model", "model"), get("used_count", MAX_IDLE_REQUEST_COUNT), NOW_S)
    jobs[-1].is_movable, planner.pressure = get("is_movable", True), get("pressure", 0.5)
    job = select_moved_stream(planner, lambda _: get("has_left", False), NOW_S)
    assert job is (jobs[0] if is_moved else None)
