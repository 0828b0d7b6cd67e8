"""The segment files of one trusted node, and the calls that reach them."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from shardex.errors import NotFoundError, UnavailableError, VerificationError
from shardex.files import sync_directory, write_atomically
from shardex.ledger.segment import LoggedRequest, RequestQuery, SegmentName, search_segment, verify_segment
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Request
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)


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
    """Returns a value that changes whenever the host may have lost a file: on a restart, or on corruption."""


class FindMissingSegments(Request[list[str]]):
    names: list[SegmentName]
    verified_name: SegmentName | None = None  # Hash this one in full first.


class DeleteSegments(Request[None]):
    """Delete every segment that ends before `revision`, including those that no catalog entry names."""

    revision: int


class ArchiveHost:
    """Its methods block. A corrupt file is deleted when it is found, and a repair then restores it.

    Segment paths are strings, because `Path` interns each name, and Python 3.12 never frees an interned string.
    """

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "archive"
        self._disk_epoch = os.urandom(16)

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
                if request.verified_name is not None:
                    with contextlib.suppress(NotFoundError):
                        self._read_segment(request.verified_name)
                return [name for name in request.names if not self._has_file(name)]
            case DeleteSegments():
                for name in os.listdir(self._directory) if self._directory.is_dir() else ():
                    # A temporary file left by a crash has the segment's name after a dot.
                    if name.removeprefix(".") < f"{request.revision:020}":
                        self._delete_file(name)
        return None

    def _get_path(self, name: str) -> str:
        return os.path.join(self._directory, name)

    def _has_file(self, name: str) -> bool:
        """Unlike `os.path.exists`, raise an I/O error, which does not show that the file is lost."""
        try:
            os.stat(self._get_path(name))
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def _delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._get_path(name))

    def _write_segment(self, name: str, content: bytes) -> None:
        verify_segment(name, content)
        if not self._directory.exists():
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_directory(self._directory.parent)
        write_atomically(self._get_path(name), content)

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
            raise NotFoundError(f"segment={name} is not on this node") from None
        except VerificationError as error:
            logger.error("deleting a corrupt segment: %s", error)
            self._delete_file(name)
            self._disk_epoch = os.urandom(16)
            raise NotFoundError(f"segment={name} was corrupt on this node") from None
