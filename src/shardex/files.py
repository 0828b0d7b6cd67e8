"""Durable file operations, and files that a user has saved."""

import codecs
import contextlib
import errno
import fcntl
import os
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

from shardex.errors import InvalidInputError


def skip_bytes(parts: Sequence[bytes | memoryview], size_bytes: int) -> list[bytes | memoryview]:
    """Return what remains of `parts` after a vectored write of `size_bytes`."""
    for index, part in enumerate(parts):
        if size_bytes < len(part):
            return [memoryview(part)[size_bytes:], *parts[index + 1 :]]
        size_bytes -= len(part)
    return []


def read_text_file(path: Path) -> str:
    """Read UTF-8, with or without the byte order mark that some editors add."""
    content = path.read_bytes()
    if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in content[:2]:
        raise InvalidInputError(f"{path} is encoded as UTF-16; save it as UTF-8")
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{path} is not UTF-8 at byte offset {error.start}; save it as UTF-8") from None


def read_file_version(path: Path | str) -> int:
    """Return a number that changes when `path` is written or replaced. Bit rot does not change it."""
    status = os.stat(path)
    return hash((status.st_ino, status.st_size, status.st_mtime_ns))


def sync_descriptor(descriptor: int) -> None:
    """Like `os.fsync`, but also on macOS, where that leaves the data in the drive's volatile cache."""
    os.fsync(descriptor)
    if command := getattr(fcntl, "F_FULLFSYNC", None):
        try:
            fcntl.fcntl(descriptor, command)
        except OSError as error:
            if error.errno not in (errno.ENOTSUP, errno.EINVAL, errno.ENOTTY):  # As on network file systems.
                raise


def sync_directory(directory: Path | str) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def write_atomically(path: Path | str, content: bytes) -> None:
    """Durably replace `path` with `content`. Only the owner can read the file."""
    with open_atomically(path) as file:
        file.write(content)


@contextlib.contextmanager
def open_atomically(path: Path | str) -> Iterator[BinaryIO]:
    """Yield a new file, which durably replaces `path` unless the block raises. Only the owner can read it."""
    directory, name = os.path.split(os.path.join(os.curdir, path))
    descriptor, temporary_path = tempfile.mkstemp(dir=directory, prefix=f".{name}.")
    try:
        with open(descriptor, "w+b") as file:
            yield file
            file.flush()
            sync_descriptor(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_directory(directory)
