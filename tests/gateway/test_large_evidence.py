"""Evidence whose total size exceeds a connection's write buffer."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.audit.verdict import Verdict
from shardex.chain.checks import FetchTensors, JobTensors, JudgeJobs
from shardex.gateway.auditing.judges import Judges
from shardex.member.runner import JobRunner
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from tests.gateway.test_checks import create_witnessed_evidence

TENSOR = bytes(2 << 20)
BURST_COUNT = 16
TIMEOUT_S = 60


@pytest.fixture
async def connect_gateway(create_credentials, monkeypatch):
    monkeypatch.setattr("shardex.transport.connection.MAX_UNSENT_SIZE_BYTES", 4 * len(TENSOR))

    async def connect(role):
        gateway, peer = (
            stack.enter_context(contextlib.closing(Endpoint(create_credentials(each)))) for each in (Role.GATEWAY, role)
        )
        return peer, await gateway.connect("127.0.0.1", await peer.listen("127.0.0.1", 0))

    with contextlib.ExitStack() as stack:
        yield connect


async def test_burst_of_large_checks_gets_verdicts(model, connect_gateway):
    replica, connection = await connect_gateway(Role.REPLICA)
    verdict = Verdict(False, False, 0.0, "")
    replica.on_request(JudgeJobs, mock.AsyncMock(return_value=[verdict]), Role.GATEWAY)
    registry = mock.MagicMock(list_services=lambda _: [SimpleNamespace(address=NodeAddress("replica", "127.0.0.1", 1))])
    with mock.patch(
        "shardex.gateway.auditing.judges.ConnectionPool", return_value=mock.Mock(connections={"replica": connection})
    ):
        judges = Judges(None, registry, SimpleNamespace(is_revoked=lambda _: connection.is_closed))
    evidence = replace(create_witnessed_evidence(model, 1.0), input=TENSOR, output=TENSOR)
    verdicts = await asyncio.gather(*(judges.judge_job(model, evidence) for _ in range(BURST_COUNT)))
    assert verdicts == [verdict] * BURST_COUNT


async def test_member_answers_a_burst_of_large_fetches(connect_gateway):
    member, connection = await connect_gateway(Role.MEMBER)
    behavior = SimpleNamespace(alter_evidence=lambda _, tensors: tensors)
    runner = JobRunner(SimpleNamespace(endpoint=member), behavior, {}, {}, None)
    runner.jobs[b"ticket"] = SimpleNamespace(get_tensors=lambda _: JobTensors(TENSOR, TENSOR))
    calls = [connection.call(FetchTensors(b"ticket", 1), TIMEOUT_S, 2 * len(TENSOR)) for _ in range(BURST_COUNT)]
    assert await asyncio.gather(*calls) == [JobTensors(TENSOR, TENSOR)] * BURST_COUNT
