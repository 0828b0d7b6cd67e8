import asyncio
import struct
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.manifest.schema import CHUNK_SIZE_BYTES
from shardex.swarm.bitmaps import iterate_indices, select_rarest
from shardex.swarm.buffers import BufferPool
from shardex.swarm.messages import Answer, Chunk, Offer, Update
from shardex.swarm.stream import MAX_MESSAGE_SIZE_BYTES, FrameStream

KEY = b"k" * 32
FRAMES = [
    (Offer((1, 2), (3,)), b""),
    (Chunk(3, bytes(32), bytes(3000)), bytes(range(256)) * 20),
    (Chunk(4, bytes(32), b""), b"x"),
    (Answer((), None, False), b""),
]
deterministic = settings(derandomize=True, deadline=None, database=None)


class RecordingTransport(asyncio.Transport):
    def __init__(self):
        self.writes = []

    def writelines(self, parts):
        self.writes.append(b"".join(parts))

    def get_extra_info(self, name, default=None):
        return mock.Mock()

    def abort(self):
        pass

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def set_write_buffer_limits(self, high=None, low=None):
        pass


def open_recorded_stream():
    stream, transport = FrameStream(BufferPool()), RecordingTransport()
    stream.connection_made(transport)
    stream.set_keys(KEY, b"r" * 32)
    return stream, transport


def encode_frames(frames):
    """Return the bytes of each frame."""

    async def send_frames():
        for message, payload in frames:
            stream.send(message, memoryview(payload))
            await stream.drain()

    stream, transport = open_recorded_stream()
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        runner.run(send_frames())
    return transport.writes


def decode_frames(data, read_sizes=()):
    """Return the delivered frames, and whether the stream closed."""
    stream, frames, sizes = FrameStream(BufferPool()), [], iter(read_sizes)
    stream.set_keys(b"r" * 32, KEY)
    stream.on_frame = lambda message, payload: frames.append((message, bytes(payload)))
    while data and not stream.is_closed:
        buffer = stream.get_buffer(-1)
        size_bytes = min(len(buffer), len(data), next(sizes, len(data)))
        buffer[:size_bytes], data = data[:size_bytes], data[size_bytes:]
        stream.buffer_updated(size_bytes)
    return frames, stream.is_closed


@deterministic
@given(st.lists(st.integers(1, 3000)))
def test_frames_survive_any_segmentation(read_sizes):
    assert decode_frames(b"".join(encode_frames(FRAMES)), read_sizes) == (FRAMES, False)


@deterministic
@given(st.data())
def test_altered_bit_never_changes_a_delivered_message(data):
    wire = bytearray(b"".join(encode_frames(FRAMES)))
    wire[data.draw(st.integers(0, len(wire) - 1))] ^= 1 << data.draw(st.integers(0, 7))
    frames, _ = decode_frames(bytes(wire))
    assert frames != FRAMES
    assert [message for message, _ in frames] == [message for message, _ in FRAMES[: len(frames)]]


@deterministic
@given(st.binary(max_size=200))
def test_random_bytes_deliver_nothing(data):
    assert decode_frames(data)[0] == []


@pytest.mark.parametrize("is_closed_at_once", [False, True])
async def test_frames_of_one_loop_iteration_share_a_write(is_closed_at_once):
    stream, transport = open_recorded_stream()
    for message, payload in FRAMES:
        stream.send(message, memoryview(payload))
    if is_closed_at_once:
        stream.close("test")
    await asyncio.sleep(0)
    assert [decode_frames(data) for data in transport.writes] == [(FRAMES, False)]


def test_pooled_buffers_never_overlap():
    pool, sizes = BufferPool(), [CHUNK_SIZE_BYTES] * 3 + [0, 100, 100]
    for _ in range(2):
        buffers = [pool.acquire(size_bytes) for size_bytes in sizes]
        for index, buffer in enumerate(buffers):
            buffer[:] = bytes([index]) * len(buffer)
        assert list(map(bytes, buffers)) == [bytes([index]) * size_bytes for index, size_bytes in enumerate(sizes)]
        pool.release(buffers)


def test_replayed_frame():
    first, *_ = encode_frames(FRAMES)
    assert decode_frames(first + first) == (FRAMES[:1], True)


def test_dropped_frame():
    assert decode_frames(b"".join(encode_frames(FRAMES)[1:])) == ([], True)


@pytest.mark.parametrize("sizes", [(MAX_MESSAGE_SIZE_BYTES + 1, 0), (1, CHUNK_SIZE_BYTES + 1)])
def test_oversized_frame_is_refused_from_its_header(sizes):
    assert decode_frames(struct.pack(">II", *sizes)) == ([], True)


@pytest.mark.parametrize(
    "frame", [(Offer((), ()), b""), (Update((-1,)), b""), (Update((0,) * 1000), b""), (Update(()), b"payload")]
)
def test_authenticated_but_malformed_frame(frame):
    assert decode_frames(b"".join(encode_frames([frame]))) == ([], True)


@deterministic
@given(st.integers(1, 2**80), st.lists(st.integers(0, 2**80), max_size=20))
def test_select_rarest_matches_counting(candidate_mask, peer_masks):
    counts = {
        index: sum(mask >> index & 1 for mask in peer_masks) for index in range(81) if candidate_mask >> index & 1
    }
    expected = [index for index, count in counts.items() if count == min(counts.values())]
    assert list(iterate_indices(select_rarest(candidate_mask, peer_masks))) == expected
