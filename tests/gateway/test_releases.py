"""A member that loses power receives nothing, although its connection stays open for a while."""

import asyncio
from unittest import mock

from shardex.gateway.scheduler.auditing import releases
from shardex.gateway.scheduler.routing.member_state import MemberState
from tests.virtual_time import run_in_virtual_time


@run_in_virtual_time
async def test_recent_releases_of_a_closed_connection_are_sent_again(monkeypatch):
    member, delivered_ids = MemberState("member"), []

    def release_jobs(member, message):
        delivered_ids.extend(message.ticket_ids if member.connection else ())
        return member.connection is not None

    monkeypatch.setattr(releases, "list_suspending_ticket_ids", lambda _: [b"suspended"])
    sender = releases.Releases(mock.Mock(), mock.Mock(release_jobs=release_jobs), mock.Mock(), mock.Mock())
    member.connection = mock.Mock()
    sender.release_immediately(b"old", [member])
    await asyncio.sleep(61)
    for ticket_id in (b"recent", b"suspended"):
        sender.release_immediately(ticket_id, [member])
    await sender.send_due()
    assert delivered_ids == [b"old", b"recent", b"suspended"]
    delivered_ids.clear()
    for member.connection in (None, connection := mock.Mock(), connection):
        await sender.send_due()
        await asyncio.sleep(releases.MAX_RELEASE_DELAY_S)
    assert delivered_ids == [b"recent"]
