"""Evidence whose total size exceeds a connection's write buffer."""

import asyncio
import contextlib
import random
import tracemalloc
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.audit.evidence import Evidence, verify_digests
from shardex.audit.score import do_outputs_agree
from shardex.audit.verdict import Verdict
from shardex.chain.checks import FetchEdge, JudgeJobs, JudgeTokens, ReplayBlock, RunScreen
from shardex.chain.spool import Spool
from shardex.errors import ProtocolError, RevokedError, UnauthorizedError
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.auditing.relay import Relay
from shardex.gateway.scheduler.auditing.screens import _call_screener
from shardex.ledger.receipt import Receipt, compute_digest, sign_receipt
from shardex.member.behavior import Behavior
from shardex.member.evidence import EvidenceServer
from shardex.member.job import LoadedBlock
from shardex.member.recomputation import Recomputer
from shardex.model.job import JobInput, Sampling
from shardex.registry.records import ServiceRecord
from shardex.transport.endpoint import Endpoint
from shardex.transport.file_buffer import FileBuffer, cast_to_field
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity, Role
from tests.virtual_time import run_in_virtual_time

TENSOR = bytes(2 << 20)
BURST_COUNT = 16
TIMEOUT_S = 60


def create_witnessed_evidence(model):
    digests = [compute_digest(TENSOR)] * 2
    receipt = Receipt(b"t" * 16, model.manifest.manifest_id, 1, "member", 1, 1, Sampling(), *digests)
    return Evidence(sign_receipt(receipt, Identity.generate()), TENSOR, TENSOR)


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
    registry = mock.MagicMock(
        list_services=lambda _: [ServiceRecord(Role.REPLICA, NodeAddress("replica", "127.0.0.1", 1))]
    )
    with mock.patch(
        "shardex.gateway.scheduler.auditing.judges.ConnectionPool",
        return_value=mock.Mock(connections={"replica": connection}),
    ):
        judges = Judges(None, registry, SimpleNamespace(is_revoked=lambda _: connection.is_closed))
    evidence = create_witnessed_evidence(model)
    verdicts = await asyncio.gather(*(judges.judge_job(model, evidence) for _ in range(BURST_COUNT)))
    assert verdicts == [verdict] * BURST_COUNT


@pytest.mark.parametrize("cause", ["pause", "pause during the call", "backlog", "both are slow"])
async def test_check_goes_to_the_holder_that_can_answer(model, monkeypatch, cause):
    async def answer_first(*_):
        judges.prober.unresponsive_ids.add("first")
        if cause == "pause during the call":
            await asyncio.Event().wait()
        return ["first"]

    monkeypatch.setattr("shardex.gateway.scheduler.auditing.judges.list_holders", lambda *_: ["first", "second"])
    monkeypatch.setattr("shardex.gateway.scheduler.auditing.judges.MIN_VERDICT_TIMEOUT_S", 3600)
    connections = {"first": SimpleNamespace(call=answer_first, send=mock.Mock()), "second": mock.AsyncMock()}
    connections["second"].call.return_value = ["second"]
    with mock.patch(
        "shardex.gateway.scheduler.auditing.judges.ConnectionPool", return_value=mock.Mock(connections=connections)
    ):
        judges = Judges(mock.Mock(), mock.MagicMock(), SimpleNamespace(is_revoked=lambda _: False))
    judges.prober.unresponsive_ids = {"pause": {"first"}, "both are slow": {"first", "second"}}.get(cause, set())
    if cause == "backlog":
        judges.prober.responses = {"first": {model.manifest.manifest_id: 60.0}}
    verdict = await asyncio.wait_for(judges.judge_job(model, create_witnessed_evidence(model)), TIMEOUT_S)
    assert verdict == ("first" if cause == "both are slow" else "second")


@pytest.mark.parametrize(("second_backlog_s", "expected_call_counts"), [(0.0, [1, 3]), (1.0, [3, 0])])
@run_in_virtual_time
async def test_slow_holder_is_left_only_for_one_without_a_backlog(
    model, monkeypatch, second_backlog_s, expected_call_counts
):
    async def answer_slowly(*_):
        return await asyncio.sleep(1.5, ["first"])

    monkeypatch.setattr("shardex.gateway.scheduler.auditing.judges.list_holders", lambda *_: ["first", "second"])
    calls = {"first": mock.AsyncMock(side_effect=answer_slowly), "second": mock.AsyncMock(return_value=["second"])}
    connections = {name: SimpleNamespace(call=call, send=mock.Mock()) for name, call in calls.items()}
    with mock.patch(
        "shardex.gateway.scheduler.auditing.judges.ConnectionPool", return_value=mock.Mock(connections=connections)
    ):
        judges = Judges(mock.Mock(), mock.MagicMock(), SimpleNamespace(is_revoked=lambda _: False))
    judges.prober.responses = {"first": {}, "second": {model.manifest.manifest_id: second_backlog_s}}
    for _ in range(3):
        await judges.judge_job(model, create_witnessed_evidence(model))
    assert [call.call_count for call in calls.values()] == expected_call_counts


async def test_receipt_of_a_removed_witness_is_not_retried(model):
    registry, pool = mock.MagicMock(), mock.Mock()
    registry.list_services.return_value = [ServiceRecord(Role.REPLICA, NodeAddress("replica", "127.0.0.1", 1))]
    pool.connections = {"replica": SimpleNamespace(call=mock.AsyncMock(side_effect=UnauthorizedError("removed")))}
    with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool", return_value=pool):
        judges = Judges(mock.Mock(), registry, SimpleNamespace(is_revoked=lambda _: False))
    with pytest.raises(RevokedError, match="witness"):
        await asyncio.wait_for(judges.judge_job(model, create_witnessed_evidence(model)), 30)


async def test_member_answers_a_burst_of_large_fetches(connect_gateway, tmp_path):
    member, connection = await connect_gateway(Role.MEMBER)
    spool = Spool(tmp_path / "spool", 4 * len(TENSOR))
    spool.reserve(b"ticket", len(TENSOR))
    spool.append_parts([(b"ticket", 1, TENSOR)])
    spool.close_segment()
    EvidenceServer(SimpleNamespace(endpoint=member), Behavior(), spool, {})
    calls = [connection.call(FetchEdge(b"ticket", 1, len(TENSOR)), TIMEOUT_S, len(TENSOR)) for _ in range(BURST_COUNT)]
    assert await asyncio.gather(*calls) == [TENSOR] * BURST_COUNT


@pytest.mark.parametrize("is_altered", [False, True])
async def test_large_edge_reaches_a_replica_without_being_loaded(connect_gateway, tmp_path, is_altered):
    (member, to_member), (replica, to_replica) = [await connect_gateway(role) for role in (Role.MEMBER, Role.REPLICA)]
    tensor = random.Random(0).randbytes(1_000_003) * 48
    spool = Spool(tmp_path / "spool", 2 * len(tensor))
    spool.reserve(b"ticket", len(tensor))
    spool.append_parts([(b"ticket", 1, tensor[:-1] + bytes([tensor[-1] ^ is_altered]))])
    EvidenceServer(SimpleNamespace(endpoint=member), Behavior(), spool, {})
    receipt = Receipt(b"ticket", "", 1, "member", 1, 1, Sampling(), *[compute_digest(tensor, b"salt")] * 2, b"salt")
    model = SimpleNamespace(layout=SimpleNamespace(get_edge_size_bytes=lambda *_: len(tensor), has_experts=False))
    directory = SimpleNamespace(get_member=lambda _: SimpleNamespace(connection=to_member, call=to_member.call))
    route = RouteEvidence(directory, Relay(mock.Mock(), mock.Mock(), directory, "gateway", spool), model, [receipt])
    replica.on_request(JudgeJobs, judge_jobs := mock.AsyncMock(return_value=[]), Role.GATEWAY)
    tracemalloc.start()
    try:
        edge = await route.load_edge(1, 1, tmp_path)
        if is_altered:
            assert edge is None
            return
        evidence = Evidence(sign_receipt(receipt, Identity.generate()), cast_to_field(edge), cast_to_field(edge))
        call = asyncio.create_task(to_replica.call(JudgeJobs([evidence]), TIMEOUT_S))
        await asyncio.sleep(0)  # The call is encoded. The replica, which shares this process, has received nothing.
        assert tracemalloc.get_traced_memory()[1] < len(tensor) / 2
    finally:
        tracemalloc.stop()
    await call
    verify_digests(judge_jobs.call_args.args[1].evidence[0])


@pytest.mark.parametrize("size_bytes", [0, 100, 60_000, 3_000_001])
async def test_large_replay_goes_to_disk_and_other_response_types_are_checked(connect_gateway, tmp_path, size_bytes):
    replica, connection = await connect_gateway(Role.REPLICA)
    output = random.Random(0).randbytes(size_bytes)
    for request_type in (ReplayBlock, JudgeTokens):
        replica.on_request(request_type, mock.AsyncMock(return_value=output), Role.GATEWAY)
    job = JobInput(cast_to_field(FileBuffer(tmp_path)), 1, Sampling())
    response = await connection.call(ReplayBlock("", 0, job, None), TIMEOUT_S)
    assert (response[:], isinstance(response, FileBuffer)) == (output, size_bytes > 100)
    with pytest.raises(ProtocolError):
        await connection.call(JudgeTokens("", 0, job, b""), TIMEOUT_S)


async def test_large_screen_goes_to_disk(model, blocks, connect_gateway, tmp_path, monkeypatch):
    monkeypatch.setattr("shardex.gateway.scheduler.edges.PART_SIZE_BYTES", 100_000)
    (member, connection), identity, manifest = await connect_gateway(Role.MEMBER), Identity.generate(), model.manifest
    loaded_blocks = {(manifest.manifest_id, 0): LoadedBlock(manifest, 0, blocks[0], model.layout)}
    Recomputer(mock.Mock(endpoint=member, identity=identity), Behavior(), loaded_blocks, contextlib.nullcontext)
    job = JobInput(bytes([7, 0, 0, 0]) * 1100, 1100, Sampling())
    (expected_output,) = blocks[0].replay([job])
    screener = SimpleNamespace(member_id=identity.node_id)
    relay = SimpleNamespace(call_member=lambda _, call, __, size: connection.call(call, TIMEOUT_S, size))
    receipt = Receipt(b"", "", 0, "", 1100, 1100, job.sampling, b"", b"")
    request = RunScreen(bytes(16), manifest.manifest_id, 0, job)
    evidence = await _call_screener(relay, screener, model, request, receipt, tmp_path)
    assert isinstance(evidence.output, FileBuffer)
    assert do_outputs_agree(manifest.content, 0, job, expected_output, evidence.output)
    verify_digests(Evidence(evidence.signed_receipt, job.payload, expected_output))
