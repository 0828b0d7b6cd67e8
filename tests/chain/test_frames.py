"""Seeded properties of the frame format: what is sent arrives, and any other bytes are refused or well formed."""

import random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import fields, replace

from shardex.chain.frames import (
    MAX_FRAME_STEP_COUNT,
    MAX_MATRIX_SIZE_BYTES,
    Frame,
    FrameOutbox,
    create_frame,
    list_steps,
)
from shardex.chain.messages import Step
from shardex.chain.ticket import SealedTicket
from shardex.errors import ProtocolError
from shardex.transport.dispatcher import Dispatcher
from shardex.transport.messages import Priority

COLUMN_NAMES = [field.name for field in fields(Frame)[3:]]


def create_step(generator, max_size_bytes=40):
    return Step(
        generator.randbytes(16),
        generator.randrange(1 << 20),
        generator.randbytes(generator.randrange(max_size_bytes)),
        generator.randbytes(32 * generator.randrange(3)),
        generator.randbytes(16 * generator.randrange(3)),
        generator.choice([None, SealedTicket("gateway", generator.randbytes(9), generator.randbytes(16))]),
        generator.randrange(3),
        generator.randbytes(16 * generator.randrange(2)),
        generator.randrange(3),
        generator.random() < 0.5,
    )


@pytest.fixture(scope="module")
def parse_frames():
    """Return the function that does to received bytes what a node does."""
    dispatcher = Dispatcher()
    dispatcher.on_message(Frame, mock.Mock())
    return lambda content: [(frame, list_steps(frame)) for frame in dispatcher.decode_frame(content)]


@pytest.mark.parametrize("seed", range(20))
async def test_outbox_delivers_each_step_once_and_in_order_within_the_limits(parse_frames, seed):
    generator, outbox = random.Random(seed), FrameOutbox()
    step_count, max_size_bytes = generator.choice([(1, 40), (30, 40), (3000, 40), (40, 3 * MAX_MATRIX_SIZE_BYTES // 2)])
    connections, expected, received = [mock.Mock(), mock.Mock()], {}, {}
    for _ in range(step_count):
        connection, edge_index, is_prefill = generator.choice(connections), *generator.choices([0, 1], k=2)
        outbox.add_step(connection, edge_index, step := create_step(generator, max_size_bytes), bool(is_prefill))
        priority = Priority.PREFILL if is_prefill else Priority.DECODE
        expected.setdefault((connection, edge_index, priority), []).append(step)
    outbox.flush()
    for connection in connections:
        for (message, priority), _ in connection.queue_message.call_args_list:
            ((frame, steps),) = parse_frames(msgspec.msgpack.encode([message]))
            assert len(frame.rows) <= MAX_MATRIX_SIZE_BYTES or len(steps) == 1
            received.setdefault((connection, frame.edge_index, priority), []).extend(steps)
    assert received == expected


@pytest.mark.parametrize("seed", range(10))
def test_corrupted_bytes_are_refused_or_divide_their_matrix(parse_frames, seed):
    generator, refused_count, case_count = random.Random(seed), 0, 1000
    for _ in range(case_count):
        steps = [create_step(generator, 5) for _ in range(generator.randrange(1, 4))]
        content = bytearray(msgspec.msgpack.encode([replace(create_frame(1, steps), sent_at_s=1.0)]))
        for _ in range(generator.randrange(1, 3)):
            start = generator.randrange(len(content))
            content[start : start + generator.choice([0, 1, 1, 1, 9])] = generator.randbytes(generator.randrange(2))
        try:
            results = parse_frames(content)
        except ProtocolError:
            refused_count += 1
            continue
        for frame, parsed_steps in results:
            assert b"".join(step.payload for step in parsed_steps) == frame.rows
            assert [len(step.payload) for step in parsed_steps] == list(frame.sizes_bytes)
            assert all(step.position >= 0 and step.branch >= 0 for step in parsed_steps)
    assert 0 < refused_count < case_count


@pytest.mark.parametrize("name", COLUMN_NAMES)
@pytest.mark.parametrize("length", [0, 2, 4])
def test_column_of_another_length_is_refused(parse_frames, name, length):
    frame = create_frame(1, [Step(b"ticket", 0, b"")] * 3)
    with pytest.raises(ProtocolError):
        parse_frames(msgspec.msgpack.encode([replace(frame, **{name: getattr(frame, name)[:1] * length})]))


@pytest.mark.parametrize(
    "changes",
    [
        {"sizes_bytes": [4, 5]},
        {"sizes_bytes": [4, 3]},
        {"sizes_bytes": [12, -4]},
        {"positions": [0, -1]},
        {"positions": [0, 1 << 40]},
        {"ticket_ids": [b"a", bytes(17)]},
        {"digests": [b"", bytes(1 << 16)]},
        {"edge_index": -1},
        {"sent_at_s": float("nan")},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_value_outside_its_range_is_refused(parse_frames, changes):
    frame = create_frame(1, [Step(b"a", 0, bytes(4)), Step(b"b", 0, bytes(4))])
    assert parse_frames(msgspec.msgpack.encode([frame]))
    with pytest.raises(ProtocolError):
        parse_frames(msgspec.msgpack.encode([replace(frame, **changes)]))


def test_frame_with_too_many_steps_is_refused(parse_frames):
    steps = [Step(b"ticket", 0, b"")] * MAX_FRAME_STEP_COUNT
    assert parse_frames(msgspec.msgpack.encode([create_frame(1, steps)]))
    with pytest.raises(ProtocolError):
        parse_frames(msgspec.msgpack.encode([create_frame(1, [*steps, steps[0]])]))
