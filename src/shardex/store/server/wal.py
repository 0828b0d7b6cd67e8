"""Reads the position of the last entry in etcd's write-ahead log."""

import contextlib
import functools
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_ENTRY_RECORD = 2
_LENGTH_MASK = (1 << 56) - 1
_MAX_RECORD_SIZE_BYTES = 64 << 20
_VARINT, _LENGTH_DELIMITED = 0, 2
_ZEROED_SECTOR = bytes(512)
_CRC32C_POLYNOMIAL = 0x82F63B78


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int
    entry_index: int


EMPTY_LOG = LogPosition(0, 0)


def read_log_position(etcd_directory: Path) -> LogPosition:
    """Return the position at which etcd would resume. A torn final record is ignored, as etcd ignores it."""
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        with contextlib.suppress(FileNotFoundError):  # A running etcd purges old files.
            if (position := _read_file_position(path)) != EMPTY_LOG:
                return max(position, _read_snapshot_position(etcd_directory))
    return EMPTY_LOG


def _read_snapshot_position(etcd_directory: Path) -> LogPosition:
    names = [path.stem.split("-") for path in etcd_directory.glob("member/snap/*-*.snap")]
    return max((LogPosition(int(term, 16), int(index, 16)) for term, index in names), default=EMPTY_LOG)


def _read_file_position(path: Path) -> LogPosition:
    position = EMPTY_LOG
    with contextlib.suppress(ValueError, LookupError):
        for record_type, record in _read_records(path):
            if record_type == _ENTRY_RECORD:
                integers, _ = _decode_message(record)
                position = LogPosition(integers[2], integers[3])
    return position


def _read_records(path: Path) -> Iterator[tuple[int, memoryview]]:
    checksum = 0  # Each record's checksum continues its predecessor's.
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            size_bytes, padding_bytes = header & _LENGTH_MASK, (header >> 56) & 7
            if size_bytes > _MAX_RECORD_SIZE_BYTES:
                return
            frame = file.read(size_bytes)
            file.read(padding_bytes)
            integers, buffers = _decode_message(memoryview(frame))
            record = buffers.get(3, memoryview(b""))
            # A torn write leaves zeroed sectors. Only such records are checked, because the checksum is slow.
            may_be_torn = record and (frame.endswith(b"\0") or _ZEROED_SECTOR in frame)
            if may_be_torn and _extend_checksum(checksum, record) != integers[2]:
                return
            checksum = integers[2]
            yield integers[1], record


def _extend_checksum(checksum: int, content: memoryview) -> int:
    """Continue a CRC-32C over `content`."""
    table, checksum = _create_checksum_table(), checksum ^ 0xFFFFFFFF
    for byte in content:
        checksum = table[(checksum ^ byte) & 0xFF] ^ (checksum >> 8)
    return checksum ^ 0xFFFFFFFF


@functools.cache
def _create_checksum_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [(value >> 1) ^ (_CRC32C_POLYNOMIAL if value & 1 else 0) for value in table]
    return table


def _decode_message(buffer: memoryview) -> tuple[dict[int, int], dict[int, memoryview]]:
    """Return a protobuf message's integer and length-delimited fields, by field number."""
    integers, buffers, offset = {}, {}, 0
    while offset < len(buffer):
        tag, offset = _decode_varint(buffer, offset)
        value, offset = _decode_varint(buffer, offset)
        if tag > 7 and tag & 7 == _VARINT:
            integers[tag >> 3] = value
        elif tag & 7 == _LENGTH_DELIMITED and offset + value <= len(buffer):
            buffers[tag >> 3] = buffer[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"invalid protobuf tag={tag}")
    return integers, buffers


def _decode_varint(buffer: memoryview, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index in range(10):
        value |= (buffer[offset + byte_index] & 0x7F) << (7 * byte_index)
        if buffer[offset + byte_index] < 0x80:
            return value, offset + byte_index + 1
    raise ValueError("varint is longer than 10 bytes")
