"""The segment files of one trusted node, and the calls that reach them."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import Struct

from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError, VerificationError
from shardex.files import read_file_version, sync_directory, write_atomically
from shardex.ledger.segment import LoggedRequest, RequestQuery, SegmentName, search_segment, verify_segment
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Request
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MAX_HASHING_DURATION_S = 2.0  # Per call, whose timeout is 10 s.


class WriteSegment(Request[None]):
    """Replies once the segment is durable."""

    name: SegmentName
    content: bytes


class ReadSegment(Request[bytes]):
    name: SegmentName


class SearchSegment(Request[list[LoggedRequest]]):
    name: SegmentName
    query: RequestQuery


class GetDiskEpoch(Request[bytes]):
    """Returns a value that changes whenever the host may have lost a file: on a restart, or on finding damage."""


class MissingSegments(Struct, array_like=True):
    names: list[str]  # Absent, corrupt or unreadable.
    is_complete: bool  # If not, some files are not hashed yet: call again.


class FindMissingSegments(Request[MissingSegments]):
    """A file counts only if this process has written or hashed it since its last change."""

    names: list[SegmentName]
    verified_name: SegmentName | None = None  # Hash this one in any case.


class DeleteSegments(Request[None]):
    """Delete every segment that ends before `revision`, including those that no catalog entry names."""

    revision: int


class ArchiveHost:
    """Its methods block. A corrupt file is deleted when it is found, and a repair then restores it.

    An unreadable file counts as missing but is kept, because the error may be temporary and the copy the last one.
    Segment paths are strings, because `Path` interns each name, and Python 3.12 never frees an interned string.
    """

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "archive"
        self._disk_epoch = os.urandom(16)
        self._verified_versions: dict[str, int] = {}  # By name; see `read_file_version`.
        self._listed_count = 0

    def register_handlers(self, endpoint: Endpoint) -> None:
        endpoint.on_request(SearchSegment, self._handle_call, Role.COORDINATOR, Role.GATEWAY)
        for request_type in (WriteSegment, ReadSegment, GetDiskEpoch, FindMissingSegments, DeleteSegments):
            endpoint.on_request(request_type, self._handle_call, Role.COORDINATOR)

    async def execute_request(self, request: Request[Any]) -> Any:
        if isinstance(request, GetDiskEpoch):
            return self._disk_epoch
        try:
            return await asyncio.to_thread(self._dispatch_request, request)
        except OSError as error:
            raise UnavailableError(f"archive directory={self._directory}: {error}") from None

    async def _handle_call(self, _: Connection, request: Request[Any]) -> Any:
        return await self.execute_request(request)

    def _dispatch_request(self, request: Request[Any]) -> object:
        match request:
            case WriteSegment():
                self._write_segment(request.name, request.content)
            case ReadSegment():
                return self._read_segment(request.name)
            case SearchSegment():
                with self._evict_if_corrupt(request.name) as path, open(path, "rb") as file:
                    return search_segment(request.name, file, request.query)
            case FindMissingSegments():
                return self._find_missing_segments(request)
            case DeleteSegments():
                for name in os.listdir(self._directory) if self._directory.is_dir() else ():
                    # A temporary file left by a crash has the segment's name after a dot.
                    if name.removeprefix(".") < f"{request.revision:020}":
                        self._delete_file(name)
        return None

    def _get_path(self, name: str) -> str:
        return os.path.join(self._directory, name)

    def _find_missing_segments(self, request: FindMissingSegments) -> MissingSegments:
        deadline_s, missing_names = get_monotonic_s() + MAX_HASHING_DURATION_S, []
        for name in request.names:
            try:
                with self._evict_if_corrupt(name) as path:
                    version = read_file_version(path)
                    if name != request.verified_name and version == self._verified_versions.get(name):
                        continue
                    self._read_segment(name)
            except (NotFoundError, OSError):
                missing_names.append(name)
            else:
                self._record_version(name, version)
                if get_monotonic_s() >= deadline_s:  # Only after progress, so that the caller's loop ends.
                    return MissingSegments(missing_names, is_complete=False)
        return MissingSegments(missing_names, is_complete=True)

    def _record_version(self, name: str, version: int) -> None:
        self._verified_versions[name] = version
        # A coordinator's two processes share the directory, and only one of them is told of an expiry.
        if len(self._verified_versions) > 2 * self._listed_count:
            names = set(os.listdir(self._directory))
            for deleted_name in set(self._verified_versions) - names:
                self._verified_versions.pop(deleted_name, None)
            self._listed_count = len(names)

    def _record_loss(self, name: str) -> None:
        if self._verified_versions.pop(name, None) is not None:
            self._disk_epoch = os.urandom(16)

    def _delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._get_path(name))

    def _write_segment(self, name: str, content: bytes) -> None:
        verify_segment(name, content)
        if not self._directory.exists():
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_directory(self._directory.parent)
        write_atomically(self._get_path(name), content)
        self._record_version(name, read_file_version(self._get_path(name)))

    def _read_segment(self, name: str) -> bytes:
        with self._evict_if_corrupt(name) as path, open(path, "rb") as file:
            content = file.read()
            verify_segment(name, content)
            return content

    @contextlib.contextmanager
    def _evict_if_corrupt(self, name: str) -> Iterator[str]:
        try:
            yield self._get_path(name)
        except FileNotFoundError:
            self._record_loss(name)
            raise NotFoundError(f"segment={name} is not on this node") from None
        except OSError as error:
            if name in self._verified_versions:
                logger.error("cannot read segment=%s: %s", name, error)
            self._record_loss(name)
            raise
        except VerificationError as error:
            logger.error("deleting a corrupt segment: %s", error)
            self._verified_versions.pop(name, None)
            self._disk_epoch = os.urandom(16)
            self._delete_file(name)
            raise NotFoundError(f"segment={name} was corrupt on this node") from None
