import asyncio
import contextlib
import random
import ssl
import sys
import tracemalloc

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from shardex.errors import NotFoundError, ProtocolError, UnauthorizedError, UnavailableError
from shardex.transport.allowance import BURST_MESSAGE_COUNT
from shardex.transport.connection import MAX_MESSAGE_SIZE_BYTES
from shardex.transport.dispatcher import Dispatcher
from shardex.transport.endpoint import MAX_CONNECTIONS_PER_MEMBER, MAX_CONNECTIONS_PER_PUBLISHER, Endpoint
from shardex.transport.messages import (
    Acknowledgement,
    Checkpoint,
    Message,
    MessageChunk,
    NodeAddress,
    Priority,
    Request,
)
from shardex.transport.pool import ConnectionPool
from shardex.transport.tls import create_context
from shardex.trust.certificates import Authority
from shardex.trust.identity import Role
from tests.support import wait_until

TIMEOUT_S = 60


class Note(Message):
    payload: bytes


class Order(Message):
    pass


class Generate(Request[bytes]):
    size_bytes: int


class Hang(Request[None]):
    pass


class Keep(Request[int]):
    payload: bytes


async def generate_bytes(_, request):
    if request.size_bytes < 0:
        raise NotFoundError(f"size_bytes={request.size_bytes}")
    return bytes(request.size_bytes)


@pytest.fixture
async def server(create_credentials):
    endpoint = Endpoint(create_credentials(Role.MEMBER))
    endpoint.notes = asyncio.Queue()
    endpoint.on_message(Note, lambda _, note: endpoint.notes.put_nowait(note.payload), Role.MEMBER)
    endpoint.on_message(Order, lambda *_: endpoint.notes.put_nowait(b"order"), Role.GATEWAY)
    endpoint.on_request(Generate, generate_bytes, Role.MEMBER)
    endpoint.on_request(Hang, lambda connection, _: connection.wait_closed(), Role.MEMBER)
    endpoint.port = await endpoint.listen("127.0.0.1", 0)
    yield endpoint
    endpoint.close()


@pytest.fixture
async def client(create_credentials):
    endpoint = Endpoint(create_credentials(Role.MEMBER))
    yield endpoint
    endpoint.close()


async def send_raw_bytes(server, credentials, pieces):
    context = create_context(credentials, is_server=False)
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context, server_hostname="")
    for piece in pieces:
        writer.write(piece)
        await writer.drain()
    return reader, writer


def encode_frame(body):
    return len(body).to_bytes(4) + body


async def test_messages_arrive_in_order_at_every_size(server, client):
    connection = await client.connect("127.0.0.1", server.port, Role.MEMBER)
    payloads = [bytes([index]) * size for index, size in enumerate([0, 1, 16380, 70000, 9 << 20, 9 << 20, 3])]
    for payload in payloads:
        connection.send(Note(payload))
    assert [await server.notes.get() for _ in payloads] == payloads


async def test_frames_split_at_every_byte_are_reassembled(server, create_credentials):
    stream = b"".join(encode_frame(msgspec.msgpack.encode([Note(bytes([index]))])) for index in range(3))
    _, writer = await send_raw_bytes(server, create_credentials(Role.MEMBER), [bytes([byte]) for byte in stream])
    assert [await server.notes.get() for _ in range(3)] == [b"\0", b"\1", b"\2"]
    writer.close()


async def test_waiting_handler_holds_one_copy_of_its_request(server, client):
    async def measure_memory(_, request):
        await asyncio.sleep(0)
        filters = [
            tracemalloc.Filter(False, "*/calls.py"),
            tracemalloc.Filter(False, "*/file_buffer.py"),
        ]  # The sender.
        return sum(each.size for each in tracemalloc.take_snapshot().filter_traces(filters).traces)

    server.on_request(Keep, measure_memory, Role.MEMBER)
    connection, request = await client.connect("127.0.0.1", server.port), Keep(bytes(4 << 20))
    tracemalloc.start()
    try:
        assert 1 <= await connection.call(request, TIMEOUT_S) / len(request.payload) < 1.5
    finally:
        tracemalloc.stop()


async def test_error_keeps_its_type_across_a_call(server, client):
    connection = await client.connect("127.0.0.1", server.port)
    with pytest.raises(NotFoundError, match="size_bytes=-1"):
        await connection.call(Generate(-1), TIMEOUT_S)
    assert await connection.call(Generate(2), TIMEOUT_S) == b"\0\0"


async def test_call_fails_on_timeout_and_on_close(server, client):
    connection = await client.connect("127.0.0.1", server.port)
    with pytest.raises(UnavailableError, match="timeout_s"):
        await connection.call(Hang(), 0.01)
    call = asyncio.create_task(connection.call(Hang(), TIMEOUT_S))
    await connection.call(Generate(0), TIMEOUT_S)
    server.close()
    with pytest.raises(UnavailableError, match="lost"):
        await call


async def test_oversized_response_needs_an_allowance(server, client):
    connection = await client.connect("127.0.0.1", server.port)
    size_bytes = MAX_MESSAGE_SIZE_BYTES + 1
    assert len(await connection.call(Generate(size_bytes), TIMEOUT_S, size_bytes)) == size_bytes
    with pytest.raises(UnavailableError, match="exceeds"):
        await connection.call(Generate(size_bytes), TIMEOUT_S)
    assert await connection.call(Generate(1), TIMEOUT_S) == b"\0"


@pytest.mark.parametrize(
    "frame",
    [
        b"\xff\xff\xff\xff",
        encode_frame(b""),
        encode_frame(b"\xc1"),
        encode_frame(msgspec.msgpack.encode([["Unknown"]])),
        encode_frame(msgspec.msgpack.encode([["Note", "text"]])),
        encode_frame(msgspec.msgpack.encode([Note(b"truncated")])[:-1]),
        encode_frame(b"\x91\x93\xa4Call\x01" + b"\x91" * 500_000),
        encode_frame(msgspec.msgpack.encode([Order()])),
        encode_frame(msgspec.msgpack.encode([Acknowledgement(1, 0.0)])),
        encode_frame(msgspec.msgpack.encode([Checkpoint()])),
        encode_frame(msgspec.msgpack.encode([MessageChunk(Priority.BULK, 0, 1 << 30, 0, bytes(1 << 14))])),
        encode_frame(msgspec.msgpack.encode([MessageChunk(Priority.BULK, 0, 1 << 20, 1, bytes(1 << 14))])),
        encode_frame(msgspec.msgpack.encode([MessageChunk(Priority.BULK, 0, 1 << 20, 0, b"")])),
    ],
    ids=[
        "oversized",
        "empty",
        "invalid",
        "unknown",
        "wrong_type",
        "truncated",
        "nested",
        "wrong_role",
        "excess_acknowledgement",
        "early_checkpoint",
        "oversized_message",
        "chunk_offset",
        "short_chunk",
    ],
)
async def test_bad_frame_closes_only_its_connection(server, client, create_credentials, frame):
    other = await client.connect("127.0.0.1", server.port)
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        reader, _ = await send_raw_bytes(server, create_credentials(Role.MEMBER), [frame])
        assert await reader.read() == b""
    assert await other.call(Generate(1), TIMEOUT_S) == b"\0"
    assert server.notes.empty()


@settings(derandomize=True, max_examples=300, suppress_health_check=list(HealthCheck))
@given(st.integers(0, 20), st.binary(max_size=8))
def test_mutated_frame_decodes_or_raises_protocol_error(offset, replacement):
    dispatcher = Dispatcher()
    dispatcher.on_message(Note, print, Role.MEMBER)
    frame = msgspec.msgpack.encode([Note(b"payload"), Note(b"")])
    with contextlib.suppress(ProtocolError):
        messages = dispatcher.decode_frame(frame[:offset] + replacement + frame[offset + len(replacement) :])
        assert all(isinstance(message, Message) for message in messages)


async def test_call_from_wrong_role_is_refused(server, create_credentials):
    connection = await Endpoint(create_credentials(Role.PUBLISHER)).connect("127.0.0.1", server.port)
    with pytest.raises(UnauthorizedError, match="role=publisher"):
        await connection.call(Generate(1), TIMEOUT_S)
    connection.close()


@pytest.mark.parametrize("kind", ["other_authority", "anonymous"])
async def test_peer_without_the_co_ops_certificate_is_refused(server, create_credentials, kind):
    credentials = create_credentials(Role.MEMBER, Authority.generate())
    if kind == "anonymous":
        credentials = credentials._replace(certificate_path=None)
    with pytest.raises(UnavailableError):
        connection = await Endpoint(credentials).connect("127.0.0.1", server.port)
        await connection.call(Generate(1), TIMEOUT_S)
    assert not server.connections


async def test_peers_authority_is_known_after_it_has_refused_the_certificate(server, create_credentials):
    connection = await Endpoint(create_credentials(Role.MEMBER, Authority.generate())).connect("127.0.0.1", server.port)
    await wait_until(lambda: connection.is_closed)
    assert not connection.has_successor_authority()


async def test_member_posing_as_gateway_is_refused(server, client):
    with pytest.raises(UnavailableError, match="expected gateway"):
        await client.connect("127.0.0.1", server.port, Role.GATEWAY)


async def test_connection_flood_from_one_member_is_refused(server, client):
    for _ in range(MAX_CONNECTIONS_PER_MEMBER):
        await (await client.connect("127.0.0.1", server.port)).call(Generate(0), TIMEOUT_S)
    with pytest.raises(UnavailableError):
        await (await client.connect("127.0.0.1", server.port)).call(Generate(0), TIMEOUT_S)


async def test_connection_flood_from_one_publisher_is_refused(server, create_credentials):
    credentials = create_credentials(Role.PUBLISHER)
    for expected_error in [UnauthorizedError] * MAX_CONNECTIONS_PER_PUBLISHER + [UnavailableError]:
        with pytest.raises(expected_error):
            await (await Endpoint(credentials).connect("127.0.0.1", server.port)).call(Generate(0), TIMEOUT_S)


async def send_incomplete_message(client, server):
    connection = await client.connect("127.0.0.1", server.port)
    connection.send(MessageChunk(Priority.BULK, 0, 1 << 20, 0, bytes(1 << 14)))
    await connection.call(Generate(0), TIMEOUT_S)
    return connection


async def test_incomplete_messages_of_one_peer_share_a_limit(server, client, monkeypatch):
    monkeypatch.setattr("shardex.transport.allowance.MAX_INCOMPLETE_BYTES", 2 << 14)
    first, _ = [await send_incomplete_message(client, server) for _ in range(2)]
    with pytest.raises(UnavailableError):
        await send_incomplete_message(client, server)
    first.close()
    await wait_until(lambda: len(server.connections) == 1)
    await send_incomplete_message(client, server)


async def test_incomplete_messages_of_all_peers_share_a_memory_limit(server, client, create_credentials, monkeypatch):
    monkeypatch.setattr("shardex.transport.incomplete_messages.MAX_MEMORY_BYTES", 2 << 14)
    stalled = [await send_incomplete_message(Endpoint(create_credentials(Role.MEMBER)), server) for _ in range(6)]
    messages = [message for each in server.connections for message in each._reassemblies.values()]
    assert len(messages) == 6 and sum(len(message.content) for message in messages) <= 2 << 14
    (await client.connect("127.0.0.1", server.port)).send(Note(payload := random.Random(0).randbytes(3_000_000)))
    assert await server.notes.get() == payload
    assert not any(connection.is_closed for connection in stalled)


@pytest.mark.parametrize("cause", ["failed disk", "MAX_FILE_BYTES", "MAX_FILE_COUNT"])
async def test_oldest_incomplete_message_gives_way_at_the_limit(
    server, create_credentials, monkeypatch, tmp_path, cause
):
    monkeypatch.setattr("shardex.transport.incomplete_messages.MAX_MEMORY_BYTES", 2 << 14)
    server.incomplete_messages.directory = tmp_path / "missing" if cause == "failed disk" else tmp_path
    if cause != "failed disk":
        monkeypatch.setattr(f"shardex.transport.incomplete_messages.{cause}", 0)
    oldest, *others = [
        await send_incomplete_message(Endpoint(create_credentials(Role.MEMBER)), server) for _ in range(3)
    ]
    await asyncio.wait_for(oldest.wait_closed(), TIMEOUT_S)
    for connection in others:
        assert await connection.call(Generate(1), TIMEOUT_S) == b"\0"


async def test_incomplete_message_times_out_and_a_complete_one_does_not(server, client, monkeypatch):
    monkeypatch.setattr("shardex.transport.connection.CHUNK_TIMEOUT_S", 0.5)
    complete = await client.connect("127.0.0.1", server.port)
    complete.send(Note(bytes(300_000)))
    await server.notes.get()
    incomplete = await send_incomplete_message(client, server)
    await asyncio.wait_for(incomplete.wait_closed(), 20)
    assert await complete.call(Generate(1), TIMEOUT_S) == b"\0"


@pytest.mark.parametrize("time_s", ["nan", "inf", "-inf"])
def test_acknowledgement_with_a_non_finite_time_is_malformed(time_s):
    with pytest.raises(ProtocolError):
        Dispatcher().decode_frame(msgspec.msgpack.encode([Acknowledgement(1, float(time_s))]))


async def test_message_flood_is_throttled_across_connections_and_loses_nothing(server, client, monkeypatch):
    monkeypatch.setattr("shardex.transport.allowance.MESSAGES_PER_S", 20_000)
    monkeypatch.setattr("shardex.transport.allowance.get_monotonic_s", lambda: 0.0)
    reading_states = asyncio.Queue()
    server.on_message(Note, lambda peer, _: reading_states.put_nowait(peer._transport.is_reading()), Role.MEMBER)
    for message_count, expected_count in [(BURST_MESSAGE_COUNT + 2000, BURST_MESSAGE_COUNT + 1), (10, 1)]:
        connection = await client.connect("127.0.0.1", server.port)
        for _ in range(message_count):
            connection.send(Note(b""))
        assert await connection.call(Generate(1), TIMEOUT_S) == b"\0"
        assert sum(reading_states.get_nowait() for _ in range(message_count)) == expected_count
        connection.close()


async def test_nodes_of_different_protocols_do_not_connect(server, client):
    (await client.connect("127.0.0.1", server.port)).close()
    await wait_until(lambda: not server.connections)
    for context in client._contexts.values():
        context.set_alpn_protocols(["shardex/3"])
    with pytest.raises(UnavailableError, match="upgrade the older node"):
        await client.connect("127.0.0.1", server.port)
    assert not server.connections


async def test_dial_that_times_out_after_its_handshake_leaves_no_connection(server, client, monkeypatch):
    loop = asyncio.get_running_loop()
    create_connection, transports = loop.create_connection, []

    async def time_out_late(*arguments, **options):
        """As uvloop does in a busy process: it never calls `connection_lost` for a cancelled dial."""
        transport, connection = await create_connection(*arguments, **options)
        transports.append(transport)
        await connection.wait_open()
        raise TimeoutError

    monkeypatch.setattr(loop, "create_connection", time_out_late)
    with pytest.raises(UnavailableError):
        await client.connect("127.0.0.1", server.port)
    await asyncio.sleep(0)
    assert not client.connections
    transports[0].abort()


async def test_pool_redials_a_lost_connection(server, client):
    opened = asyncio.Queue()
    pool = ConnectionPool(client, Role.MEMBER, opened.put_nowait)
    pool.set_addresses([NodeAddress("", "127.0.0.1", server.port)])
    (await opened.get()).close()
    second = await opened.get()
    assert list(pool.connections.values()) == [second]
    pool.close()
    await second.wait_closed()


async def test_pool_keeps_a_peer_that_another_address_reaches(server, client):
    opened = asyncio.Queue()
    pool = ConnectionPool(client, Role.MEMBER, opened.put_nowait)
    seed_address = NodeAddress("", "127.0.0.1", server.port)
    pool.set_addresses([seed_address])
    first = await opened.get()
    pool.set_addresses([seed_address, NodeAddress(first.peer_id, "127.0.0.1", server.port)])
    second = await opened.get()
    pool.set_addresses([seed_address])
    await second.wait_closed()
    assert pool.connections == {first.peer_id: first}
    pool.close()
    await first.wait_closed()
    assert not pool.connections


@pytest.mark.skipif(sys.platform != "linux", reason="reads Linux's tcp_info")
async def test_loopback_round_trip_is_measured(server, client):
    connection = await client.connect("127.0.0.1", server.port, Role.MEMBER)
    assert 0 < connection.read_min_round_trip_s() < 0.1
