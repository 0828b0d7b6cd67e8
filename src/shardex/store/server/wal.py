"""Reads the position of the last entry in etcd's write-ahead log."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message import DecodeError

_ENTRY_RECORD, _CHECKSUM_RECORD = 2, 4
_LENGTH_MASK = (1 << 56) - 1
_MAX_RECORD_SIZE_BYTES = 64 << 20


def _create_message_class(**fields: tuple[int, str]) -> Any:
    """Define a protobuf message from each field's number and type name."""
    file = descriptor_pb2.FileDescriptorProto(name="wal.proto")
    message = file.message_type.add(name="Message")
    for name, (number, type_name) in fields.items():
        message.field.add(name=name, number=number, type=type_name, label="LABEL_OPTIONAL")
    pool = DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("Message"))


# From etcd's walpb/record.proto and raftpb/raft.proto.
_Record = _create_message_class(type=(1, "TYPE_INT64"), crc=(2, "TYPE_UINT32"), data=(3, "TYPE_BYTES"))
_Entry = _create_message_class(term=(2, "TYPE_UINT64"), index=(3, "TYPE_UINT64"))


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
    with contextlib.suppress(DecodeError):
        for record in _read_records(path):
            if record.type == _ENTRY_RECORD:
                entry = _Entry.FromString(record.data)
                position = LogPosition(entry.term, entry.index)
    return position


def _read_records(path: Path) -> Iterator[Any]:
    """Yield the records before the first one that is torn or corrupt."""
    checksum = 0  # Each record's checksum continues its predecessor's.
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            size_bytes, padding_bytes = header & _LENGTH_MASK, (header >> 56) & 7
            if size_bytes > _MAX_RECORD_SIZE_BYTES:
                return
            record = _Record.FromString(file.read(size_bytes))
            file.read(padding_bytes)
            # A file starts with a record that carries the previous file's checksum.
            if record.type != _CHECKSUM_RECORD and google_crc32c.extend(checksum, record.data) != record.crc:
                return
            checksum = record.crc
            yield record
