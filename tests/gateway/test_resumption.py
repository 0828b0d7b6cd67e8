"""What a replacement may read through the gateway, and when a failover may reuse caches."""

import asyncio
import math
from unittest import mock

import pytest

from shardex.chain.messages import FetchPrefix
from shardex.chain.ticket import Ticket
from shardex.errors import NotFoundError, UnavailableError
from shardex.gateway.scheduler.admission.costs import CostModel, Deadlines
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.resumption import Resumption
from shardex.model.job import Sampling
from tests.gateway.test_chains import create_chains

TICKET_ID, RESUMED_ID = b"t" * 16, b"r" * 16


def create_member(name):
    member = MemberState(name)
    member.connection = mock.Mock(
        call=mock.AsyncMock(side_effect=lambda request, *_: name.encode() * request.size_bytes)
    )
    return member


class Failover:
    """Member "r" replaces "b", the second of "abcd", after 300 positions."""

    def __init__(self, model, committed_count=300):
        self.source = mock.Mock(model=model, committed_count=committed_count, members=[*map(create_member, "abcd")])
        self.source.ticket.ticket_id, self.source.reserved_count = TICKET_ID, 400
        self.members = [self.source.members[0], create_member("r"), *self.source.members[2:]]
        self.attempt = mock.Mock(members=self.members, ended=asyncio.get_running_loop().create_future())
        self.attempt.ticket.ticket_id, node = RESUMED_ID, mock.Mock()
        self.resumption = Resumption(node, mock.Mock())
        self.resumption.start_resumed(self.source, self.attempt)
        self._handler = node.endpoint.on_request.call_args.args[1]

    async def fetch_holder(self, edge_index=1, position=0, token_count=100, member_id="r", ticket_id=RESUMED_ID):
        request = FetchPrefix(ticket_id, edge_index, position, token_count)
        return (await self._handler(mock.Mock(peer_id=member_id), request))[:1].decode()


async def test_rows_come_from_the_healthy_end_of_an_edge_or_else_from_the_replaced_one(model):
    failover = Failover(model)
    assert [await failover.fetch_holder(edge_index) for edge_index in (1, 2)] == ["a", "c"]
    failover.members[2].connection.call.side_effect = UnavailableError("timeout")
    assert await failover.fetch_holder(2, 100) == "b"


@pytest.mark.parametrize(
    "arguments",
    [
        {"member_id": "b"},
        {"ticket_id": b"other"},
        {"ticket_id": TICKET_ID},
        {"edge_index": 0},
        {"edge_index": 3},
        {"member_id": "d", "edge_index": 4},
        {"position": 201},
        {"token_count": 0},
    ],
)
async def test_member_reads_only_the_committed_rows_of_its_own_edges(model, arguments):
    with pytest.raises(NotFoundError, match="may not read"):
        await Failover(model).fetch_holder(**arguments)


async def test_late_fetch_of_a_failed_resumption_leaves_the_rows_to_the_next_one(model):
    failover = Failover(model)
    failover.attempt.ended.set_result(UnavailableError("lost"))
    retry = mock.Mock(members=failover.members, ticket=mock.Mock(ticket_id=b"retry"))
    failover.resumption.start_resumed(failover.source, retry)
    await asyncio.sleep(0)
    with pytest.raises(NotFoundError, match="may not read"):
        await failover.fetch_holder()
    assert await failover.fetch_holder(ticket_id=b"retry") == "a"
    assert failover.members[0].connection.call.call_args.args[0].ticket_id == TICKET_ID


async def test_one_fetch_is_limited(model):
    failover = Failover(model, committed_count=model.layout.fetch_token_count + 1)
    with pytest.raises(NotFoundError, match="may not read"):
        await failover.fetch_holder(token_count=model.layout.fetch_token_count + 1)
    assert await failover.fetch_holder(token_count=model.layout.fetch_token_count) == "a"


async def test_rows_are_supplied_once_and_only_while_the_attempt_runs(model):
    failover = Failover(model)
    await failover.fetch_holder()
    with pytest.raises(NotFoundError, match="may not read"):
        await failover.fetch_holder(position=99)
    failover.attempt.ended.set_result(None)
    await asyncio.sleep(0)
    with pytest.raises(NotFoundError, match="may not read"):
        await failover.fetch_holder(position=100)


@pytest.mark.parametrize(
    ("index", "attribute", "value", "expected"),
    [
        (3, "connection", None, True),
        (2, "connection", None, False),  # Both ends of an edge are lost.
        (1, "is_convicted", True, False),
        (3, "witnessed_until_s", math.inf, False),
    ],
)
async def test_failover_recomputes_every_block_if_caches_cannot_be_reused(model, index, attribute, value, expected):
    failover = Failover(model)
    failover.source.members[1].connection = None
    setattr(failover.source.members[index], attribute, value)
    assert failover.resumption.can_resume(failover.source, failover.members) == expected


@pytest.mark.parametrize(
    ("committed_count", "replaced_count", "relayed_job_count", "expected"),
    [(1400, 1, 0, True), (1400, 1, 1, True), (1400, 1, 100, False), (1400, 4, 0, False), (28, 1, 0, False)],
)
async def test_small_model_resumes_if_that_is_cheaper_and_no_member_is_a_suspect(
    model, committed_count, replaced_count, relayed_job_count, expected
):
    failover = Failover(model, committed_count)
    failover.source.ticket.is_retained = False
    members = [*map(create_member, "wxyz"[:replaced_count]), *failover.source.members[replaced_count:]]
    members[-1].relayed_job_count = relayed_job_count
    costs = CostModel(model.layout, Deadlines())
    assert failover.resumption.should_resume(failover.source, members, costs) == expected


async def hand_over(attempt, members, offering_members):
    for index, member in enumerate(members):
        member.connection.call = mock.AsyncMock()
        member.loaded_blocks = [("manifest", index)] if member in offering_members else []
    Resumption(mock.Mock(), mock.Mock(select_members=lambda *_: members)).start_due_handover(attempt)
    await asyncio.sleep(0)


async def test_handover_keeps_the_attempt_if_the_replacement_has_withdrawn_too(model):
    attempt = Failover(model).source
    attempt.ticket = Ticket(TICKET_ID, "manifest", 1, 400, Sampling(), list("abcd"), [], [])
    first, _, third, last = attempt.members
    await hand_over(attempt, [first, replacement := create_member("r"), third, last], [first, third, last])
    assert (replacement.connection.call.call_count, attempt.end.call_count) == (1, 0)


async def test_handover_prepares_no_member_that_holds_evidence_of_the_ticket(model):
    """A prepared prefix is stored under the same ticket ID, and would replace that member's edges."""
    attempt = Failover(model).source
    attempt.ticket = Ticket(TICKET_ID, "manifest", 1, 400, Sampling(), list("abcd"), [], [])
    first, _, third, last = attempt.members
    members = [first, third, create_member("r"), last]
    await hand_over(attempt, members, members)
    attempt.end.assert_called_once()
    assert [member.connection.call.call_count for member in members] == [0, 0, 1, 0]


async def test_conviction_of_a_predecessor_ends_the_attempts_that_inherited_its_rows(model, tmp_path):
    failover, chains = Failover(model), create_chains(tmp_path, mock.Mock())
    predecessor, members = failover.source.members[1], [*failover.members[:3], create_member("s")]
    successor, unrelated = mock.Mock(members=members), mock.Mock(members=members)
    failover.resumption.start_resumed(failover.attempt, successor)
    chains.resumption, chains.attempts = failover.resumption, {b"successor": successor, b"unrelated": unrelated}
    for is_convicted in (False, True):  # A disconnection ends neither.
        predecessor.is_convicted = is_convicted
        chains._fail_member_attempts(predecessor)
        assert (successor.end.called, unrelated.end.called) == (is_convicted, False)
        assert failover.resumption.can_resume(successor, members) != is_convicted
