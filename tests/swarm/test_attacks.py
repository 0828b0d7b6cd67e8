import asyncio
import contextlib
import itertools
import os
from unittest import mock

import pytest

from shardex.cache.verification import verify_cache
from shardex.errors import OverloadedError, ProtocolError, UnauthorizedError, UnavailableError, VerificationError
from shardex.manifest.merkle import hash_leaf
from shardex.swarm import peers, tracker
from shardex.swarm.buffers import BufferPool
from shardex.swarm.connector import TICKET_VALIDITY_S, Connector
from shardex.swarm.messages import (
    MAX_WINDOW_COUNT,
    AnnounceFile,
    Answer,
    AuditSource,
    Bitmap,
    Chunk,
    FileId,
    FindPeers,
    GetLinkTicket,
    LinkTicket,
    Offer,
    ReportTampering,
    Update,
    Welcome,
)
from shardex.swarm.sampling import sample_source
from shardex.swarm.stream import FrameStream
from shardex.testing.storm.faults import start_stalling, start_tampering
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.revocation import RevocationKind
from tests.support import wait_until
from tests.swarm.harness import CHUNK_SIZE_BYTES, HOST, Sample, flip_first_bit


def create_connector(network):
    peer = network.create_peer(Role.MEMBER)
    return peer, Connector(peer.node_id, peer.endpoint, BufferPool(), lambda *_: None)


async def open_link(connector, address, sample):
    """Open a link as a peer that holds nothing. Return it with the list that collects its messages."""
    stream, messages = await connector.dial(address), []
    stream.on_frame = lambda message, payload: messages.append(message)
    stream.send(Bitmap(sample.file_id, b"", False))
    await wait_until(lambda: messages or stream.is_closed)
    return stream, messages


def intercept_chunks(monkeypatch, alter):
    """Pass each chunk of every node, with its payload, through `alter` just before it is framed."""
    send = FrameStream.send

    def send_altered(stream, message, payload=memoryview(b"")):  # noqa: B008
        if isinstance(message, Chunk):
            message, payload = alter(message, bytes(payload))
        send(stream, message, memoryview(payload))

    monkeypatch.setattr(FrameStream, "send", send_altered)


def alter_payload_in_transit(message, payload):
    return message, flip_first_bit(payload)


async def run_sampling(network, source, sample):
    _, connector = create_connector(network)
    await sample_source(lambda: connector.dial(source.address), sample.manifest, sample.file, 0)


async def add_auditing_replica(network):
    """Return the list that collects the audit requests."""
    replica, requests = await network.add_peer(Role.REPLICA), []

    async def record_request(_, request):
        requests.append(request)

    replica.endpoint.on_request(AuditSource, record_request, Role.COORDINATOR)
    return requests


@pytest.mark.parametrize(
    "alter_chunk",
    [flip_first_bit, lambda chunk: chunk[:-1], lambda chunk: chunk + b"\0", lambda chunk: b""],
    ids=["flipped bit", "truncated", "extended", "empty"],
)
async def test_tampering_source_is_banned_and_reported(network, sample, alter_chunk):
    requests = await add_auditing_replica(network)
    await network.add_source(sample, Role.REPLICA)
    source, member = await network.add_source(sample), await network.add_peer()
    source.swarm.alter_chunk = alter_chunk
    progress = await member.fetch(sample)
    assert progress.banned_ids == {source.node_id}
    assert source.node_id not in progress.source_ids
    assert not verify_cache(member.directory.path).failures
    await wait_until(lambda: requests)
    assert (requests[0].report.source_id, requests[0].address) == (source.node_id, source.address)


@pytest.mark.parametrize("chunk_index", range(4))
async def test_report_names_the_tampered_chunk_of_a_batch(network, chunk_index):
    sample, requests = Sample(os.urandom(4 * CHUNK_SIZE_BYTES)), await add_auditing_replica(network)
    original = sample.content[chunk_index * CHUNK_SIZE_BYTES :][:CHUNK_SIZE_BYTES]
    source = await network.add_source(sample)
    source.swarm.alter_chunk = lambda chunk: flip_first_bit(chunk) if chunk == original else chunk
    task = asyncio.create_task((await network.add_peer()).fetch(sample))
    await wait_until(lambda: requests)
    task.cancel()
    assert requests[0].report.chunk_index == chunk_index


async def test_chunk_is_stored_although_the_rest_of_its_batch_never_arrives(network, sample):
    member = await network.add_peer()
    task = asyncio.create_task(member.fetch(sample))
    await wait_until(lambda: member.swarm.exchange.transfers)
    stream, messages = await open_link(create_connector(network)[1], member.address, sample)
    for chunk_index in (0, 1):
        stream.send(Offer((), (chunk_index,)))
    await wait_until(lambda: sum(isinstance(message, Answer) for message in messages) == 2)
    leaves = sample.leaves[sample.file.shards[0].root]
    stream.send(Chunk(0, leaves[0], b"".join(leaves)), memoryview(sample.content)[:CHUNK_SIZE_BYTES])
    await wait_until(lambda: member.swarm.counters.downloaded_bytes == CHUNK_SIZE_BYTES)
    assert not stream.is_closed
    task.cancel()


async def test_valid_chunk_at_the_wrong_index(network, sample):
    await network.add_source(sample, Role.REPLICA)
    source = await network.add_source(sample)
    source.swarm.alter_chunk = lambda _: bytes(sample.content[:CHUNK_SIZE_BYTES])
    assert (await (await network.add_peer()).fetch(sample)).banned_ids == {source.node_id}


@pytest.mark.parametrize("is_omitted", [False, True])
async def test_forged_leaves_that_match_a_forged_chunk(network, monkeypatch, is_omitted):
    sample, forgery = Sample(os.urandom(100)), bytes(100)
    leaves = b"" if is_omitted else hash_leaf(forgery)
    intercept_chunks(monkeypatch, lambda *_: (Chunk(0, hash_leaf(forgery), leaves), forgery))
    source, member = await network.add_source(sample), await network.add_peer()
    task = asyncio.create_task(member.fetch(sample))
    await wait_until(lambda: member.swarm.banned_ids == {source.node_id})
    assert not [path for directory in member.cache.layout.directories for path in directory.iterdir()]
    task.cancel()
    with pytest.raises(VerificationError, match="leaves"):
        await run_sampling(network, source, sample)


async def test_corruption_in_transit_bans_nobody(network, sample, monkeypatch):
    indices = itertools.count()
    intercept_chunks(monkeypatch, lambda *chunk: chunk if next(indices) else alter_payload_in_transit(*chunk))
    await network.add_source(sample)
    member = await network.add_peer()
    assert not (await member.fetch(sample)).banned_ids
    assert member.swarm.counters.corrupted_chunk_count == 1


async def test_corruption_in_transit_is_no_proof_for_an_audit(network, sample, monkeypatch):
    intercept_chunks(monkeypatch, alter_payload_in_transit)
    with pytest.raises(ProtocolError, match="in transit"):
        await run_sampling(network, await network.add_source(sample), sample)


async def test_audit_catches_occasional_tampering_in_a_small_file(network, sample):
    source = await network.add_source(sample)
    start_tampering(source.swarm, 0.1)
    with pytest.raises(VerificationError, match="does not match its leaf"):
        await run_sampling(network, source, sample)


async def test_false_report_about_an_honest_source(network, sample):
    source = await network.add_source(sample)
    await run_sampling(network, source, sample)
    assert source.swarm.counters.uploaded_bytes > 10 * len(sample.content)


async def test_stalling_source_cannot_hold_up_the_last_chunks(network, sample):
    staller = await network.add_source(sample)
    start_stalling(staller.swarm)
    origin, member = await network.add_source(sample, Role.REPLICA), await network.add_peer()
    assert (await member.fetch(sample, stall_timeout_s=30)).source_ids == {origin.node_id}
    assert not member.swarm.banned_ids


async def test_stalling_sources_cannot_renew_a_claim_by_reconnecting(network, sample):
    member = await network.add_peer()
    task = asyncio.create_task(member.fetch(sample, stall_timeout_s=30))
    await wait_until(lambda: member.swarm.exchange.transfers)

    async def claim_chunk():
        stream, messages = await open_link(create_connector(network)[1], member.address, sample)
        stream.send(Offer((), (0,)))
        return stream, await wait_until(lambda: [message for message in messages if isinstance(message, Answer)])

    stream, _ = await claim_chunk()
    stream.close("reconnecting")
    await wait_until(lambda: not member.swarm.exchange.peers.links)
    for _ in range(2):
        _, (answer,) = await claim_chunk()
        assert answer.chunk_index == 0, "another source's offer of the chunk must be accepted at once"
    await network.add_source(sample)
    await task


async def test_links_that_stall_inside_a_chunk_do_not_exclude_the_origin(network, sample, monkeypatch):
    monkeypatch.setattr(peers, "TARGET_LINK_COUNT", 1)
    member = await network.add_peer()
    task = asyncio.create_task(member.fetch(sample, stall_timeout_s=30))
    await wait_until(lambda: member.swarm.exchange.transfers)
    streams = [(await open_link(create_connector(network)[1], member.address, sample))[0] for _ in range(3)]
    for stream in streams:
        stream.send(Chunk(0, bytes(32), b""), memoryview(b"12"))
        stream._queued_parts.pop()  # The payload.
    await wait_until(lambda: sum(link.stream.is_receiving_chunk for link in member.swarm.exchange.peers.links) == 3)
    origin = await network.add_source(sample, Role.REPLICA)
    assert (await task).source_ids == {origin.node_id}


async def test_peer_that_never_answers_cannot_block_uploads(network, sample):
    source = await network.add_source(sample, Role.REPLICA)
    for _ in range(4):
        await open_link(create_connector(network)[1], source.address, sample)
    assert (await (await network.add_peer()).fetch(sample, stall_timeout_s=30)).source_ids == {source.node_id}


@pytest.mark.parametrize(
    "messages",
    [
        [Offer((), (21,))],
        [Offer((), (1 << 62,))],
        [Update((1 << 62,))],
        [Answer((), None, False)],
        [Chunk(0, bytes(32), b"")],
        [Offer((), (index,)) for index in range(MAX_WINDOW_COUNT + 1)],
        [Welcome(bytes(16))],
    ],
    ids=[
        "index past the end",
        "huge index",
        "huge toggle",
        "unprompted answer",
        "unprompted chunk",
        "flood",
        "Welcome",
    ],
)
async def test_protocol_violation_costs_only_the_link(network, sample, messages):
    member = await network.add_peer()
    task = asyncio.create_task(member.fetch(sample))
    await wait_until(lambda: member.swarm.exchange.transfers)
    stream, _ = await open_link(create_connector(network)[1], member.address, sample)
    assert not stream.is_closed
    for message in messages:
        stream.send(message)
    await wait_until(lambda: stream.is_closed, timeout_s=20)
    await network.add_source(sample)
    await task


async def test_peer_without_a_certificate_gets_no_ticket(network, sample):
    source = await network.add_source(sample)
    endpoint = Endpoint(source.credentials._replace(certificate_path=None))
    with contextlib.closing(endpoint), pytest.raises(UnavailableError):
        await Connector("0" * 64, endpoint, BufferPool(), lambda *_: None).dial(source.address)
    assert not source.swarm.exchange.peers.links


async def test_expired_ticket_is_renewed_before_a_dial(network, sample, monkeypatch):
    source, (_, connector) = await network.add_source(sample), create_connector(network)
    for now_s in (0, TICKET_VALIDITY_S + 1):
        monkeypatch.setattr("shardex.swarm.connector.get_monotonic_s", lambda now_s=now_s: now_s)
        stream = await connector.dial(source.address)
        assert not stream.is_closed
        stream.close("test")


@pytest.mark.parametrize("forgery", ["key", "expiry", "holder"])
async def test_forged_ticket_is_not_served(network, sample, forgery):
    source, (peer, connector) = await network.add_source(sample), create_connector(network)
    holder = network.create_peer(Role.MEMBER) if forgery == "holder" else peer
    ticket = await (await holder.endpoint.connect(HOST, source.address.port)).call(GetLinkTicket(), 60)
    key = bytes(32) if forgery == "key" else ticket.key
    connector._get_ticket = mock.AsyncMock(
        return_value=LinkTicket(ticket.port, ticket.expiry_s + (forgery == "expiry"), key)
    )
    stream, messages = await open_link(connector, source.address, sample)
    assert stream.is_closed
    assert not messages


async def test_convicted_peer_loses_its_link_and_gets_no_other(network, sample):
    source, (peer, connector) = await network.add_source(sample), create_connector(network)
    stream, _ = await open_link(connector, source.address, sample)
    source.revoke(RevocationKind.MEMBER, peer.node_id)
    await wait_until(lambda: stream.is_closed)
    assert not (await open_link(connector, source.address, sample))[1]


async def test_link_count_is_bounded(network, sample, monkeypatch):
    monkeypatch.setattr(peers, "MAX_MEMBER_LINK_COUNT", 3)
    source, (_, greedy_connector) = await network.add_source(sample), create_connector(network)
    for _ in range(5):
        await open_link(greedy_connector, source.address, sample)
    assert len(source.swarm.exchange.peers.links) == 1
    for _ in range(5):
        await open_link(create_connector(network)[1], source.address, sample)
    assert len(source.swarm.exchange.peers.links) == 3


async def test_tracker_limits_a_flood_of_searches(network, sample):
    connection = (await network.add_source(sample)).tracker_connection
    calls = [connection.call(FindPeers(sample.file_id, 1, frozenset(), True), 60) for _ in range(1000)]
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert any(isinstance(result, OverloadedError) for result in results)
    await (await network.add_peer()).fetch(sample)


async def test_tracker_limits_a_flood_of_reports(network, sample, monkeypatch):
    monkeypatch.setattr(tracker, "REPORTS_PER_S", 0.001)
    requests = await add_auditing_replica(network)
    sources = [await network.add_source(sample) for _ in range(3)]
    first, second = await network.add_peer(), await network.add_peer()
    for source in sources[:2]:
        first.tracker_connection.send(ReportTampering(sample.file_id, source.node_id, 0))
    await wait_until(lambda: requests)
    second.tracker_connection.send(ReportTampering(sample.file_id, sources[2].node_id, 0))
    await wait_until(lambda: len(requests) >= 2)
    assert [request.report.source_id for request in requests] == [sources[0].node_id, sources[2].node_id]


async def test_inconclusive_audit_is_repeated(network, sample, monkeypatch):
    monkeypatch.setattr(tracker, "AUDIT_RETRY_DELAY_S", 0)
    replica, source, requests = await network.add_peer(Role.REPLICA), await network.add_source(sample), []

    async def fail_audit(_, request):
        requests.append(request)
        raise UnavailableError("the source did not dial")

    replica.endpoint.on_request(AuditSource, fail_audit, Role.COORDINATOR)
    (await network.add_peer()).tracker_connection.send(ReportTampering(sample.file_id, source.node_id, 0))
    await wait_until(lambda: len(requests) == tracker.AUDIT_ATTEMPT_COUNT)


async def test_announcing_another_nodes_address(network, sample):
    member = await network.add_peer()
    member.tracker_connection.send(AnnounceFile(sample.file_id, NodeAddress("0" * 64, HOST, member.address.port), True))
    await wait_until(lambda: member.tracker_connection.is_closed)
    assert member.tracker_connection.close_reason != "closed locally"


@pytest.mark.parametrize("is_one_peer", [True, False], ids=["one peer", "idle peers"])
async def test_idle_links_give_way_to_a_downloader_and_to_an_outbound_only_source(network, monkeypatch, is_one_peer):
    monkeypatch.setattr(peers, "MAX_ORIGIN_LINK_COUNT", 4)
    if not is_one_peer:
        monkeypatch.setattr(peers, "REPLACEMENT_STALL_TIME_S", 0.2)
    *samples, new_sample = [Sample(os.urandom(100)) for _ in range(5)]
    replica, (_, connector) = await network.add_peer(Role.REPLICA), create_connector(network)

    async def take_all_links():
        for sample in samples:
            replica.seed(sample)
            await open_link(connector if is_one_peer else create_connector(network)[1], replica.address, sample)
        assert len(replica.swarm.exchange.peers.links) == 4

    await take_all_links()
    await (await network.add_peer()).fetch(samples[0], stall_timeout_s=5)
    await take_all_links()
    outbound_peer = await network.add_source(new_sample, Role.PUBLISHER, is_listening=False)
    assert (await replica.fetch(new_sample, stall_timeout_s=5)).source_ids == {outbound_peer.node_id}


@pytest.mark.parametrize("is_self_report", [True, False], ids=["self-report", "accomplice"])
async def test_false_report_does_not_displace_a_true_one(network, sample, is_self_report):
    replica, source = await network.add_peer(Role.REPLICA), await network.add_source(sample)
    liar, reporter = source if is_self_report else await network.add_peer(), await network.add_peer()
    chunk_indices, is_released = [], asyncio.Event()

    async def hold_audit(_, request):
        chunk_indices.append(request.report.chunk_index)
        await is_released.wait()

    replica.endpoint.on_request(AuditSource, hold_audit, Role.COORDINATOR)
    for peer, chunk_index in ((liar, 0), (reporter, 1)):
        peer.seed(sample)
        peer.tracker_connection.send(ReportTampering(sample.file_id, source.node_id, chunk_index))
        await peer.tracker_connection.call(FindPeers(sample.file_id, 1, frozenset(), False), 10)  # Follows the report.
    is_released.set()
    await wait_until(lambda: 1 in chunk_indices, timeout_s=5)
    assert chunk_indices == ([1] if is_self_report else [0, 1])


@pytest.mark.parametrize(
    ("role", "kind"), [(Role.REPLICA, RevocationKind.SERVICE), (Role.PUBLISHER, RevocationKind.SIGNER)]
)
async def test_revoked_origin_loses_its_link_and_gets_no_other(network, sample, role, kind):
    source, peer = await network.add_source(sample), network.create_peer(role)
    connector = Connector(peer.node_id, peer.endpoint, BufferPool(), lambda *_: None)
    stream, _ = await open_link(connector, source.address, sample)
    source.revoke(kind, peer.node_id)
    await wait_until(lambda: stream.is_closed, timeout_s=5)
    assert not (await open_link(connector, source.address, sample))[1]


@pytest.mark.parametrize("is_convicted", [False, True])
async def test_one_member_cannot_use_up_the_referrals_to_an_origin(network, sample, is_convicted):
    origin = await network.add_source(sample, Role.REPLICA)
    greedy, honest = await network.add_source(sample), await network.add_source(sample)
    if is_convicted:
        network.coordinator.revoke(RevocationKind.MEMBER, greedy.node_id)
    request = FindPeers(sample.file_id, 1, frozenset(), True)
    await origin.tracker_connection.call(FindPeers(sample.file_id, 1, frozenset(), False), 10)  # It has announced.
    calls = [greedy.tracker_connection.call(request, 10) for _ in range(20)]
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert origin.address in (await honest.tracker_connection.call(request, 10)).addresses
    assert all(isinstance(result, UnauthorizedError) == is_convicted for result in results)


async def test_publisher_may_announce_a_limited_number_of_files(network, sample, monkeypatch):
    monkeypatch.setattr(tracker, "MAX_FILES_PER_PUBLISHER", 2)
    connection = (await network.add_peer(Role.PUBLISHER)).tracker_connection
    file_ids = [FileId(sample.manifest.manifest_id, f"{index}.json") for index in range(3)]
    for file_id in file_ids[:2]:
        connection.send(AnnounceFile(file_id, None, True))
    await connection.call(FindPeers(file_ids[1], 1, frozenset(), False), 10)
    connection.send(AnnounceFile(file_ids[2], None, True))
    with pytest.raises(UnavailableError):  # The tracker closes the connection.
        await connection.call(FindPeers(file_ids[2], 1, frozenset(), False), 10)


@pytest.mark.xfail(
    strict=True, raises=(ProtocolError, UnavailableError), reason="tamperer-not-convicted: it resembles a bad path"
)
async def test_audit_convicts_a_source_whose_every_chunk_differs_from_its_hash(network, sample, monkeypatch):
    intercept_chunks(monkeypatch, alter_payload_in_transit)  # The source sends the true hash, and other bytes.
    source = await network.add_source(sample)
    with pytest.raises(VerificationError):
        await run_sampling(network, source, sample)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="origin-exhaustion: referrals go to the first callers")
async def test_several_members_cannot_use_up_the_referrals_to_an_origin(network, sample, monkeypatch):
    origin = await network.add_source(sample, Role.REPLICA)
    *greedy_members, honest = [await network.add_source(sample) for _ in range(6)]
    await origin.tracker_connection.call(FindPeers(sample.file_id, 1, frozenset(), False), 60)  # It has announced.
    for module in ("limits", "tracker"):
        monkeypatch.setattr(f"shardex.swarm.{module}.get_monotonic_s", lambda: 2.0**30)
    request = FindPeers(sample.file_id, 1, frozenset(), True)
    for member in greedy_members * tracker.MAX_REFERRALS_PER_PEER:
        await member.tracker_connection.call(request, 60)
    assert origin.address in (await honest.tracker_connection.call(request, 60)).addresses


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="origin-exhaustion: a new link is not replaced")
async def test_members_with_one_new_link_each_cannot_fill_an_origin(network, sample, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ORIGIN_LINK_COUNT", 4)
    monkeypatch.setattr(peers, "REPLACEMENT_STALL_TIME_S", 3600.0)  # As if each member renewed its link in time.
    origin = await network.add_source(sample, Role.REPLICA)
    streams = [(await open_link(create_connector(network)[1], origin.address, sample))[0] for _ in range(5)]
    assert not streams[-1].is_closed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unverified-swarm-port-is-dialled")
async def test_ticket_cannot_name_the_port_of_a_third_party(network, sample, monkeypatch):
    writers, issue_ticket = [], Connector._issue_ticket

    def accept_connection(_, writer):
        writers.append(writer)
        writer.close()

    async with await asyncio.start_server(accept_connection, HOST) as third_party:
        port = third_party.sockets[0].getsockname()[1]
        monkeypatch.setattr(Connector, "_issue_ticket", lambda self, _, *rest: issue_ticket(self, port, *rest))
        source = await network.add_source(sample)
        with contextlib.suppress(UnavailableError):
            (await create_connector(network)[1].dial(source.address)).close("the test has ended")
    assert not writers
