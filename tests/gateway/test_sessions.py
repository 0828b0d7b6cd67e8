from unittest import mock

import pytest

from shardex.chain.messages import RequestSession
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.routing.directory import Directory


@pytest.mark.parametrize("has_job", [False, True])
def test_member_that_drops_a_job_by_reopening_its_session_is_avoided(has_job):
    registry = mock.MagicMock()
    registry.witness_periods.rows = {}
    directory = Directory(mock.Mock(), registry, mock.Mock(), 0)
    directory._open_session(mock.Mock(peer_id="member"), RequestSession())
    member = directory.get_member("member")
    if has_job:
        member.start_job()
    started_at_s = get_monotonic_s()
    directory._open_session(mock.Mock(peer_id="member"), RequestSession())
    assert (member.backoff_until_s > started_at_s) == has_job
