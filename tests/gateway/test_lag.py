"""Which streams leave a gateway that lags, and when, in virtual time."""

import asyncio
from unittest import mock

import pytest

from shardex.clock import get_monotonic_s
from shardex.gateway.frontend.lag import LagMonitor
from tests.virtual_time import run_in_virtual_time

AGES_S = [1, 15, 30, 200]


def create_link(lag_s, ages_s=(), is_local=False):
    streams = [mock.Mock(opened_at_s=get_monotonic_s() - age_s, **{"choice.continuation": None}) for age_s in ages_s]
    return mock.Mock(lag_s=lag_s, is_local=is_local, is_slow=False, streams=dict(enumerate(streams)))


async def run_monitor(local, remotes, duration_s, idle_links=()):
    """Return the time at which each stream of the first remote link has left, by its index."""
    monitor, left_at_s = LagMonitor(mock.Mock(local_link=local, remote_links=[*remotes, *idle_links])), {}
    streams = remotes[0].streams
    for link in idle_links:
        link.replied_at_s = get_monotonic_s() - 4
    for step in range(round(10 * duration_s)):
        for link in remotes:
            link.replied_at_s = get_monotonic_s()
        monitor.check_lags()
        for index, stream in list(streams.items()):
            if stream.interrupt.called or stream.choice.move_client is None:
                left_at_s[index] = step / 10
                del streams[index]
        await asyncio.sleep(0.1)
    return left_at_s


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize(("lag_s", "expected_count"), [(0.09, 0), (0.11, 3), (0.2, 3), (1.0, 3)])
@run_in_virtual_time
async def test_streams_leave_youngest_first_and_before_their_slack_ends(is_local, lag_s, expected_count):
    local, remote = create_link(lag_s * is_local, is_local=True), create_link(lag_s * (not is_local), AGES_S)
    left_at_s = await run_monitor(local, [remote], 25)
    assert list(left_at_s) == list(range(expected_count)) and len(set(left_at_s.values())) == expected_count
    assert all(time_s * (1 - 0.07 / lag_s) <= 0.2 * AGES_S[index] for index, time_s in left_at_s.items())
    assert (local.is_slow, remote.is_slow) == (is_local and lag_s > 0.1, not is_local and lag_s > 0.1)


@pytest.mark.parametrize("local_lag_s", [0.0, 1.0])
@pytest.mark.parametrize(("lagging_count", "has_moves"), [(3, True), (5, False)])
@run_in_virtual_time
async def test_general_overload_moves_nothing_although_idle_links_have_not_reported_it(
    local_lag_s, lagging_count, has_moves
):
    local = create_link(local_lag_s, is_local=True)
    remotes = [create_link(float(index < lagging_count), AGES_S) for index in range(10)]
    left_at_s = await run_monitor(local, remotes, 3, idle_links=[create_link(0.0) for _ in range(100)])
    assert bool(left_at_s) == any(each.is_slow for each in (local, *remotes)) == has_moves


@run_in_virtual_time
async def test_streams_stay_if_most_other_gateways_are_close_to_lagging():
    remotes = [create_link(1.0, AGES_S), create_link(0.08), create_link(0.08)]
    assert not await run_monitor(create_link(0.0, is_local=True), remotes, 5)


@run_in_virtual_time
async def test_stream_that_only_a_slow_scheduler_has_accepted_stays_there():
    assert not await run_monitor(create_link(0.0, is_local=True), [create_link(1.0, [-0.5])], 5)


@run_in_virtual_time
async def test_gateway_is_used_again_once_its_lag_has_ended():
    link = create_link(1.0)
    monitor = LagMonitor(mock.Mock(local_link=create_link(0.0, is_local=True), remote_links=[link]))
    for link.lag_s, is_slow in ((1.0, True), (0.0, False)):
        monitor.check_lags()
        assert link.is_slow == is_slow
