"""A FileBuffer behaves like a bytearray, with or without a working disk."""

import random

import msgspec
import pytest

from shardex.transport.file_buffer import MAX_TAIL_SIZE_BYTES, FileBuffer, SplicingEncoder


@pytest.mark.parametrize("directory_name", ["", "missing"])
def test_buffer_equals_a_bytearray(tmp_path, directory_name):
    buffer, expected, generator = FileBuffer(tmp_path / directory_name), bytearray(), random.Random(0)
    for _ in range(60):
        content = generator.randbytes(generator.randrange(MAX_TAIL_SIZE_BYTES))
        buffer.append_bytes(content)
        expected += content
        del expected[max(0, len(expected) - generator.randrange(MAX_TAIL_SIZE_BYTES // 2)) :]
        buffer.truncate(len(expected))
        key = slice(*sorted(generator.randrange(len(expected) + 9) for _ in range(2)))
        assert (len(buffer), buffer[key], buffer[:]) == (len(expected), expected[key], expected)
    assert not list(tmp_path.iterdir())

    encoder = SplicingEncoder()
    spliced = encoder.splice_buffers(bytes(encoder.encode_request([1, buffer, FileBuffer(tmp_path), "end"])))
    chunks = [spliced[start : start + 100_000] for start in range(0, len(spliced), 100_000)]
    assert msgspec.msgpack.decode(b"".join(chunks)) == [1, expected, b"", "end"]
