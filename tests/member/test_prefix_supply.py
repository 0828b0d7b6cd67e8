"""What a replacement may read from its neighbour."""

from unittest import mock

import pytest

from shardex.chain.messages import FetchNeighbourPrefix
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier, seal_ticket
from shardex.errors import NotFoundError, VerificationError
from shardex.member.behavior import Behavior
from shardex.member.evidence import EvidenceServer
from shardex.member.runner import GatewaySession
from shardex.model.job import Sampling

SESSION_KEY = b"k" * 32
ROWS = bytes(range(200))


@pytest.fixture
def fetch_rows(tmp_path, monkeypatch):
    """The member is "b" of "abcd", and holds 100 rows of 2 bytes of each edge. The first 90 are cached."""
    layout = mock.Mock(fetch_token_count=50, row_sizes_bytes=[2] * 5)
    monkeypatch.setattr("shardex.member.evidence.ChainLayout", lambda _: layout)
    node, spool = mock.Mock(get_manifest=mock.AsyncMock()), Spool(tmp_path, 1 << 20)
    node.identity.node_id = "b"
    for edge_index in range(5):
        spool.extend_edge(b"failed", edge_index, ROWS)
    EvidenceServer(node, Behavior(), spool, {"gateway": GatewaySession(None, TicketVerifier(SESSION_KEY), set())})
    handler = {call.args[0]: call.args[1] for call in node.endpoint.on_request.call_args_list}[FetchNeighbourPrefix]

    async def fetch(peer_id="c", edge_index=2, position=0, token_count=50, **changes):
        relayed_edges = [True, False, changes.get("is_relayed", False), False, True]
        prefix = {"cached_token_count": 90, "prefix_ticket_id": b"failed"}
        prefix["prefix_digests"] = changes.get("digests", (b"",) * 5)
        ticket = Ticket(b"resumed", "", 91, 200, Sampling(), list("abcd"), [], relayed_edges, **prefix)
        sealed, _ = seal_ticket(ticket, changes.get("gateway_id", "gateway"), [changes.get("key", SESSION_KEY)] * 4)
        request = FetchNeighbourPrefix(sealed, 1, edge_index, position, token_count)
        return await handler(mock.Mock(peer_id=peer_id), request)

    yield fetch
    spool.close_segment()


async def test_each_neighbour_reads_the_cached_rows_of_its_edge_once(fetch_rows):
    for peer_id, edge_index in [("a", 1), ("c", 2)]:
        assert await fetch_rows(peer_id, edge_index) + await fetch_rows(peer_id, edge_index, 50, 40) == ROWS[:180]
        with pytest.raises(NotFoundError, match="may not read"):
            await fetch_rows(peer_id, edge_index, 89, 1)


@pytest.mark.parametrize(
    "arguments",
    [
        {"peer_id": "d"},
        {"peer_id": "d", "edge_index": 3},
        {"edge_index": 0},
        {"edge_index": 1},
        {"edge_index": 9},
        {"position": 41},
        {"token_count": 0},
        {"token_count": 51},
        {"is_relayed": True},
        {"digests": ()},  # A reused prefix.
        {"gateway_id": "other"},
        {"key": b"x" * 32},
    ],
)
async def test_other_rows_are_refused(fetch_rows, arguments):
    with pytest.raises((NotFoundError, VerificationError)):
        await fetch_rows(**arguments)
