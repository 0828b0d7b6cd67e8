"""Verifies etcd's write-ahead log, and reads the position of its last entry."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message import DecodeError

from shardex.errors import VerificationError
from shardex.files import sync_descriptor

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 4, 5
_SECTOR_SIZE_BYTES = 512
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


# From etcd's walpb/record.proto, snappb/snap.proto, raftpb/raft.proto and etcdserverpb/etcdserver.proto.
_Record = _create_message_class(type=(1, "TYPE_INT64"), crc=(2, "TYPE_UINT32"), data=(3, "TYPE_BYTES"))
_Entry = _create_message_class(term=(2, "TYPE_UINT64"), index=(3, "TYPE_UINT64"))
_State = _create_message_class(term=(1, "TYPE_UINT64"), vote=(2, "TYPE_UINT64"), commit=(3, "TYPE_UINT64"))
_Metadata = _create_message_class(member_id=(1, "TYPE_UINT64"))
_SnapshotPosition = _create_message_class(index=(1, "TYPE_UINT64"), term=(2, "TYPE_UINT64"))
_SnapshotFile = _create_message_class(crc=(1, "TYPE_UINT32"), data=(2, "TYPE_BYTES"))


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


def verify_log(etcd_directory: Path) -> int:
    """Return the ID of the member that wrote the log. Raise VerificationError for a file that etcd would refuse."""
    member_id = 0
    snapshot_paths: list[Path] = []
    for path in sorted(etcd_directory.glob("member/wal/*.wal")):
        for record, _ in _read_records(path):
            if record.type == _METADATA_RECORD:
                member_id = _Metadata.FromString(record.data).member_id
            elif record.type == _SNAPSHOT_RECORD:
                position = _SnapshotPosition.FromString(record.data)
                snapshot_paths += etcd_directory.glob(f"member/snap/{position.term:016x}-{position.index:016x}.snap")
    # etcd starts from the newest intact snapshot that the log names. A file that a crash has torn has no record.
    if snapshot_paths and not any(map(_is_intact_snapshot, snapshot_paths)):
        raise VerificationError(f"{snapshot_paths[-1]} is corrupt, and no earlier snapshot is intact")
    return member_id


def commit_whole_log(etcd_directory: Path) -> None:
    """Mark every entry of a stopped node's log as committed, before etcd's `--force-new-cluster`.

    That option discards the entries after the commit index on disk, which lags. They may have been acknowledged, and
    the database may include them, whereas a node that joins by replaying the log would not.
    """
    position, path = read_log_position(etcd_directory), max(etcd_directory.glob("member/wal/*.wal"))
    state, checksum, end_offset = _State(), 0, 0
    for record, offset in _read_records(path):
        checksum, end_offset = record.crc, offset
        if record.type == _STATE_RECORD:
            state = _State.FromString(record.data)
    state.term, state.commit = max(state.term, position.term), position.entry_index
    data = state.SerializeToString()
    content = _Record(type=_STATE_RECORD, crc=google_crc32c.extend(checksum, data), data=data).SerializeToString()
    padding_bytes = -len(content) % 8
    header = len(content) | (padding_bytes and (0x80 | padding_bytes) << 56)
    with path.open("r+b") as file:
        file.truncate(end_offset)  # Removes a torn record. etcd extends the file again.
        file.seek(end_offset)
        file.write(header.to_bytes(8, "little") + content + bytes(padding_bytes))
        file.flush()
        sync_descriptor(file.fileno())


def _is_intact_snapshot(path: Path) -> bool:
    try:
        snapshot = _SnapshotFile.FromString(path.read_bytes())
    except DecodeError:
        return False
    return bool(snapshot.data and google_crc32c.value(snapshot.data) == snapshot.crc)


def _read_snapshot_position(etcd_directory: Path) -> LogPosition:
    names = [path.stem.split("-") for path in etcd_directory.glob("member/snap/*-*.snap")]
    return max((LogPosition(int(term, 16), int(index, 16)) for term, index in names), default=EMPTY_LOG)


def _read_file_position(path: Path) -> LogPosition:
    position = EMPTY_LOG
    with contextlib.suppress(DecodeError, VerificationError):
        for record, _ in _read_records(path):
            if record.type == _ENTRY_RECORD:
                entry = _Entry.FromString(record.data)
                position = LogPosition(entry.term, entry.index)
    return position


def _read_records(path: Path) -> Iterator[tuple[Any, int]]:
    """Yield each record, with the offset of its end, until one is torn. Raise VerificationError if one is corrupt."""
    checksum = 0  # Each record's checksum continues its predecessor's.
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            size_bytes, padding_bytes = header & _LENGTH_MASK, (header >> 56) & 7
            offset = file.tell()
            if size_bytes > _MAX_RECORD_SIZE_BYTES:
                raise VerificationError(f"{path} has a record of size_bytes={size_bytes} at offset={offset}")
            content = file.read(size_bytes + padding_bytes)
            if record := _parse_record(content[:size_bytes], checksum):
                checksum = record.crc
                yield record, file.tell()
            elif len(content) < size_bytes + padding_bytes or _has_unwritten_sector(content, offset):
                return
            else:
                raise VerificationError(f"{path} has a corrupt record at offset={offset}")


def _parse_record(content: bytes, previous_checksum: int) -> Any:
    """Return None if `content` is malformed or does not match its checksum."""
    try:
        record = _Record.FromString(content)
    except DecodeError:
        return None
    # A file starts with a record that carries the previous file's checksum.
    is_intact = record.type == _CHECKSUM_RECORD or google_crc32c.extend(previous_checksum, record.data) == record.crc
    return record if is_intact else None


def _has_unwritten_sector(content: bytes, offset: int) -> bool:
    """etcd's own test for a torn write: the file is preallocated, so a sector that was not written is all zeros."""
    starts = range(-(offset % _SECTOR_SIZE_BYTES), len(content), _SECTOR_SIZE_BYTES)
    return any(not content[max(start, 0) : start + _SECTOR_SIZE_BYTES].strip(b"\0") for start in starts)
