"""The bytes of chain edges, kept on disk as evidence until their tickets are released.

A segment file is FORMAT_HEADER, then one record per batch: a 4-byte size, the MessagePack list of its extents, and
their bytes. An extent with a negative size discards that many of its edge's last bytes.

A shared segment stays until the last of its tickets is released. So a long job's leading large parts, such as its
prompt, go to a private segment, which precedes all shared ones. The file of a released one is emptied and used again,
because creating a file can take longer than writing a prompt to it; see journal/frames.md.

Nothing is synced, so most segments are deleted before they reach the disk. A killed process loses nothing. A power cut
may lose or corrupt the tail, which the reader's digest check reveals.
"""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import math
import operator
import os
import shutil
import struct
import time
from collections.abc import AsyncIterator, Iterable, Sequence, Set
from pathlib import Path

import msgspec

from shardex.errors import NotFoundError, OverloadedError, UnavailableError

FORMAT_HEADER = b"shardex spool 1\n"
SEGMENT_SIZE_BYTES = 1 << 20
PART_SIZE_BYTES = 2 << 20  # A longer edge is read, hashed and fetched in parts.
MIN_FREE_DISK_BYTES = 1 << 30  # For other programs, and for what other spools on the disk have reserved.
MIN_FREE_DISK_SHARE = 0.05  # Instead, if that is less.
MIN_PRIVATE_RESERVATION_BYTES = 128 << 10
MIN_PRIVATE_RECORD_SIZE_BYTES = 4 << 10
MAX_SPARE_FILE_COUNT = 64
_DISK_MEASUREMENT_INTERVAL_S = 1.0
_PRIVATE_SUFFIX = ".private"
_SIZE_FIELD_BYTES = 4
_EXTENT_FORMAT = struct.Struct("iiqq")  # Edge index, index in the entry's segments, offset, size.

EdgePart = tuple[bytes, int, bytes]  # Ticket ID, edge index, and the edge's next bytes.
Extent = tuple[bytes, int, int]  # Ticket ID, edge index, size.
_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(list[Extent])


@dataclasses.dataclass(slots=True, eq=False)
class _Segment:
    path: str  # Python 3.12 never frees the name of a Path.
    size_bytes: int
    ticket_count: int = 0


class _Entry:
    __slots__ = ("ended_at_s", "extents", "reserved_bytes", "segments")

    def __init__(self, reserved_bytes: int, ended_at_s: float | None = None) -> None:
        self.ended_at_s = ended_at_s  # Time asleep does not count.
        self.reserved_bytes = reserved_bytes  # Not yet written.
        self.extents = bytearray()  # In `_EXTENT_FORMAT`, so that a step leaves no object behind.
        self.segments: list[_Segment] = []

    def add_extent(self, edge_index: int, segment: _Segment, offset: int, size_bytes: int) -> None:
        segments = self.segments
        if not segments or segments[-1] is not segment:
            segments.append(segment)
            segment.ticket_count += 1
        self.extents += _EXTENT_FORMAT.pack(edge_index, len(segments) - 1, offset, size_bytes)

    def list_extents(self, edge_index: int) -> list[tuple[_Segment, int, int]]:
        return _apply_discards(
            (self.segments[segment_index], offset, size_bytes)
            for index, segment_index, offset, size_bytes in _EXTENT_FORMAT.iter_unpack(self.extents)
            if index == edge_index
        )


class Spool:
    def __init__(self, directory: Path, quota_bytes: int) -> None:
        self.used_bytes = 0  # In segments, or reserved.
        self.directory = directory
        self.retained_ids: Set[bytes] = frozenset()  # The tickets of suspensions.
        self._quota_bytes = quota_bytes
        self._entries = collections.OrderedDict[bytes, _Entry]()  # By ticket ID, oldest first.
        self._segment: _Segment | None = None  # The one that `_descriptor` appends to.
        self._descriptor = -1
        self._segment_number = 0
        self._private_ids: set[bytes] = set()  # The tickets that may still write to a private segment.
        self._spare_paths: list[str] = []  # Of empty private segments.
        self._disk_limit_bytes, self._disk_measured_at_s = 0, -math.inf
        directory.mkdir(mode=0o700, exist_ok=True)
        for suffix in (_PRIVATE_SUFFIX, ""):
            for path in sorted(directory.glob("[0-9]" * 16 + suffix)):
                self._segment_number = max(self._segment_number, int(path.stem))
                self._load_segment(path)

    def has_room(self, size_bytes: int) -> bool:
        return self.used_bytes + size_bytes <= min(self._quota_bytes, self._measure_disk_limit_bytes())

    def reserve(self, ticket_id: bytes, size_bytes: int) -> None:
        """Set space aside for a ticket's edges. Raise OverloadedError if the quota or the disk does not allow it."""
        self._require_room(size_bytes)
        self._entries[ticket_id] = _Entry(size_bytes)
        self.used_bytes += size_bytes
        if size_bytes >= MIN_PRIVATE_RESERVATION_BYTES:
            self._private_ids.add(ticket_id)

    def extend_reservation(self, ticket_id: bytes, size_bytes: int) -> None:
        """Raise like `reserve`."""
        self._require_room(size_bytes)
        self._entries[ticket_id].reserved_bytes += size_bytes
        self.used_bytes += size_bytes

    def reduce_reservation(self, ticket_id: bytes, size_bytes: int) -> None:
        self._entries[ticket_id].reserved_bytes -= size_bytes
        self.used_bytes -= size_bytes

    def append_parts(self, parts: Sequence[EdgePart]) -> None:
        """Write parts of reserved tickets. Raise UnavailableError if the disk fails; their jobs must then end."""
        if self._private_ids:
            parts = self._append_private_parts(parts)
        if parts:
            self.append_record(*_split_parts(parts))

    def append_record(self, extents: list[Extent], payloads: list[bytes]) -> None:
        """Like `append_parts`, in one write to the shared segment. The extents divide the concatenated `payloads`."""
        if self._private_ids:
            self._private_ids.difference_update(map(operator.itemgetter(0), extents))
        try:
            segment = self._segment or self._open_segment()
            self._write_record(segment, self._descriptor, extents, payloads)
        except OSError as error:
            self.close_segment()
            raise UnavailableError(f"cannot write to the spool: {error.strerror}") from None
        if segment.size_bytes >= min(SEGMENT_SIZE_BYTES, self._quota_bytes // 16):
            self.close_segment()

    def extend_edge(self, ticket_id: bytes, edge_index: int, payload: bytes) -> None:
        """Append to an edge of a ticket without a reservation. Raise like `reserve` and `append_parts`."""
        self._require_room(len(payload))
        self._entries.setdefault(ticket_id, _Entry(0)).reserved_bytes += len(payload)
        self.used_bytes += len(payload)
        try:
            self.append_parts([(ticket_id, edge_index, payload)])
        finally:
            self.end_ticket(ticket_id)

    def get_edge_size_bytes(self, ticket_id: bytes, edge_index: int) -> int:
        entry = self._entries.get(ticket_id)
        return sum(size_bytes for _, _, size_bytes in entry.list_extents(edge_index)) if entry else 0

    def discard_tail(self, ticket_id: bytes, edge_index: int, size_bytes: int) -> None:
        """Remove an edge's last `size_bytes`, which still count against its reservation. Raise like `append_parts`."""
        self.append_record([(ticket_id, edge_index, -size_bytes)], [])
        self.reduce_reservation(ticket_id, size_bytes)

    def _require_room(self, size_bytes: int) -> None:
        if not self.has_room(size_bytes):
            raise OverloadedError(
                f"the job needs {size_bytes} bytes, and {self.used_bytes} of max_spool_bytes={self._quota_bytes} "
                f"are in use; the disk allows {max(0, self._disk_limit_bytes)}"
            )

    def _append_private_parts(self, parts: Sequence[EdgePart]) -> list[EdgePart]:
        """Return the parts that belong in the shared segment."""
        shared_parts, parts_by_ticket = [], collections.defaultdict(list)
        for part in parts:
            if part[0] in self._private_ids:
                parts_by_ticket[part[0]].append(part)
            else:
                shared_parts.append(part)
        for ticket_id, ticket_parts in parts_by_ticket.items():
            if sum(len(part[2]) for part in ticket_parts) >= MIN_PRIVATE_RECORD_SIZE_BYTES:
                self._append_private_record(self._entries[ticket_id], ticket_parts)
            else:
                shared_parts += ticket_parts
        return shared_parts

    def _append_private_record(self, entry: _Entry, parts: list[EdgePart]) -> None:
        if not entry.segments:
            path = self._spare_paths.pop() if self._spare_paths else self._create_path(_PRIVATE_SUFFIX)
            entry.segments.append(_Segment(path, 0, ticket_count=1))
        (segment,) = entry.segments
        try:
            descriptor = os.open(segment.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            try:
                self._write_record(segment, descriptor, *_split_parts(parts))
            finally:
                os.close(descriptor)
        except OSError as error:
            raise UnavailableError(f"cannot write to the spool: {error.strerror}") from None

    def _write_record(self, segment: _Segment, descriptor: int, extents: list[Extent], payloads: list[bytes]) -> None:
        header = _encoder.encode(extents)
        header = (b"" if segment.size_bytes else FORMAT_HEADER) + len(header).to_bytes(_SIZE_FIELD_BYTES) + header
        offset = start_offset = segment.size_bytes + len(header)
        content = b"".join([header, *payloads])
        while content:
            size_bytes = os.write(descriptor, content)
            segment.size_bytes += size_bytes
            self.used_bytes += size_bytes
            content = content[size_bytes:]
        for ticket_id, edge_index, size_bytes in extents:
            entry = self._entries[ticket_id]
            entry.add_extent(edge_index, segment, offset, size_bytes)
            entry.reserved_bytes -= size_bytes
            offset += size_bytes
        self.used_bytes -= offset - start_offset

    def end_ticket(self, ticket_id: bytes) -> None:
        """Return the unused part of a ticket's reservation."""
        if entry := self._entries.get(ticket_id):
            self.used_bytes -= entry.reserved_bytes
            entry.reserved_bytes, entry.ended_at_s = 0, time.monotonic()

    def release_ticket(self, ticket_id: bytes) -> None:
        """Delete a ticket's edges. Nothing else does. One of `retained_ids` stays until it is released again."""
        self._private_ids.discard(ticket_id)
        if ticket_id not in self.retained_ids and (entry := self._entries.pop(ticket_id, None)):
            self.used_bytes -= entry.reserved_bytes
            for segment in entry.segments:
                segment.ticket_count -= 1
                self._delete_if_unused(segment)

    def list_expired_ids(self, max_age_s: float) -> list[bytes]:
        """Return the tickets that ended over `max_age_s` ago."""
        ended_before_s = time.monotonic() - max_age_s
        return [
            ticket_id
            for ticket_id, entry in self._entries.items()
            if entry.ended_at_s is not None and entry.ended_at_s < ended_before_s
        ]

    async def read_edge(self, ticket_id: bytes, edge_index: int, size_bytes: int, offset_bytes: int = 0) -> bytes:
        """Return `size_bytes` of an edge, not yet verified. Raise NotFoundError if they are not held."""
        entry = self._entries.get(ticket_id)
        extents = entry.list_extents(edge_index) if entry else []
        with contextlib.suppress(OSError):
            tensor = _read_extents(extents, offset_bytes, size_bytes)
            if len(tensor) == size_bytes:
                return tensor
        raise NotFoundError(f"the spool lacks {size_bytes} bytes of edge_index={edge_index} of {ticket_id.hex()}")

    async def iterate_parts(
        self, ticket_id: bytes, edge_index: int, size_bytes: int, row_size_bytes: int = 1
    ) -> AsyncIterator[bytes]:
        """Yield an edge's first `size_bytes`, and let other tasks run between its parts. Raise like `read_edge`."""
        for part_size_bytes, offset_bytes in list_parts(size_bytes, row_size_bytes):
            if offset_bytes:
                await asyncio.sleep(0)
            yield await self.read_edge(ticket_id, edge_index, part_size_bytes, offset_bytes)

    def close_segment(self) -> None:
        """Close the open file. The next write starts a new segment."""
        if segment := self._segment:
            self._segment = None
            os.close(self._descriptor)
            self._delete_if_unused(segment)

    def _create_path(self, suffix: str = "") -> str:
        self._segment_number += 1
        return f"{self.directory}/{self._segment_number:016d}{suffix}"

    def _open_segment(self) -> _Segment:
        path = self._create_path()
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        self._segment = _Segment(path, 0)
        return self._segment

    def _measure_disk_limit_bytes(self) -> int:
        """Return the `used_bytes` at which the disk would have its minimum of free space."""
        if (now_s := time.monotonic()) >= self._disk_measured_at_s + _DISK_MEASUREMENT_INTERVAL_S:
            written_bytes = self.used_bytes - sum(entry.reserved_bytes for entry in self._entries.values())
            self._disk_limit_bytes, self._disk_measured_at_s = 0, now_s
            with contextlib.suppress(OSError):
                total_bytes, _, free_bytes = shutil.disk_usage(self.directory)
                min_free_bytes = min(MIN_FREE_DISK_BYTES, int(MIN_FREE_DISK_SHARE * total_bytes))
                self._disk_limit_bytes = written_bytes + free_bytes - min_free_bytes
        return self._disk_limit_bytes

    def _delete_if_unused(self, segment: _Segment) -> None:
        if not segment.ticket_count and segment is not self._segment:
            self.used_bytes -= segment.size_bytes
            with contextlib.suppress(FileNotFoundError):
                if segment.path.endswith(_PRIVATE_SUFFIX) and len(self._spare_paths) < MAX_SPARE_FILE_COUNT:
                    # ext4 writes a truncated file to the disk at its next close, so that close must come now.
                    os.close(os.open(segment.path, os.O_WRONLY | os.O_TRUNC))
                    self._spare_paths.append(segment.path)
                else:
                    os.unlink(segment.path)

    def _load_segment(self, path: Path) -> None:
        """Index the records of a segment, up to the first that is malformed."""
        segment = _Segment(str(path), path.stat().st_size)
        self.used_bytes += segment.size_bytes
        with path.open("rb") as file, contextlib.suppress(msgspec.DecodeError, struct.error):
            is_supported = file.read(len(FORMAT_HEADER)) == FORMAT_HEADER
            while is_supported:
                header = file.read(min(int.from_bytes(file.read(_SIZE_FIELD_BYTES)), segment.size_bytes))
                for ticket_id, edge_index, size_bytes in _decoder.decode(header):
                    entry = self._entries.setdefault(ticket_id, _Entry(0, time.monotonic()))
                    entry.add_extent(edge_index, segment, file.tell(), size_bytes)
                    file.seek(min(max(size_bytes, 0), segment.size_bytes), os.SEEK_CUR)
        self._delete_if_unused(segment)


def list_parts(size_bytes: int, row_size_bytes: int = 1) -> list[tuple[int, int]]:
    """Return the size and the offset of each part of an edge. Parts are whole rows."""
    stride = PART_SIZE_BYTES + -PART_SIZE_BYTES % row_size_bytes
    return [(min(stride, size_bytes - offset), offset) for offset in range(0, size_bytes, stride)]


def _split_parts(parts: Sequence[EdgePart]) -> tuple[list[Extent], list[bytes]]:
    return [(ticket_id, index, len(payload)) for ticket_id, index, payload in parts], [part[2] for part in parts]


def _apply_discards(extents: Iterable[tuple[_Segment, int, int]]) -> list[tuple[_Segment, int, int]]:
    kept: list[tuple[_Segment, int, int]] = []
    for extent in extents:
        kept.append(extent)
        while kept and kept[-1][2] < 0:
            _, _, negative_size_bytes = kept.pop()
            if kept:
                segment, offset, size_bytes = kept[-1]
                kept[-1] = segment, offset, size_bytes + negative_size_bytes
    return kept


def _read_extents(extents: list[tuple[_Segment, int, int]], offset_bytes: int, size_bytes: int) -> bytes:
    parts = []
    for segment, group in itertools.groupby(extents, operator.itemgetter(0)):
        with open(segment.path, "rb", buffering=0) as file:
            for _, offset, extent_size_bytes in group:
                if offset_bytes < extent_size_bytes and size_bytes:
                    read_size_bytes = min(extent_size_bytes - offset_bytes, size_bytes)
                    parts.append(os.pread(file.fileno(), read_size_bytes, offset + offset_bytes))
                    size_bytes -= len(parts[-1])
                offset_bytes = max(0, offset_bytes - extent_size_bytes)
    return b"".join(parts)
