from unittest import mock

import pytest

from shardex.chain.messages import MAX_LINK_COUNT, NEAR_ROUND_TRIP_S, AcceptLink
from shardex.errors import OverloadedError
from shardex.member.links import Links


async def test_new_link_replaces_the_oldest_that_no_job_uses():
    connections = [mock.Mock(peer_id=str(index)) for index in range(MAX_LINK_COUNT + 2)]
    unused = {connections[3], connections[5]}
    links = Links(mock.Mock(), mock.Mock(), "member", lambda: None, lambda link: link not in unused)
    for connection in connections[:-1]:
        await links._accept_link(connection, AcceptLink())
    assert [each for each in connections if each.close.called] == [connections[3]]
    assert len(links.connections) == MAX_LINK_COUNT
    unused.clear()
    with pytest.raises(OverloadedError):
        await links._accept_link(connections[-1], AcceptLink())


async def test_only_links_with_a_short_round_trip_are_near():
    links = Links(mock.Mock(), mock.Mock(), "member", lambda: None, lambda _: False)
    for peer_id, factor in (("near", 0.9), ("far", 1.1)):
        connection = mock.Mock(peer_id=peer_id, **{"read_min_round_trip_s.return_value": factor * NEAR_ROUND_TRIP_S})
        await links._accept_link(connection, AcceptLink())
    assert links.list_near_ids() == ("near",)
