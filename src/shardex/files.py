"""Durable file operations."""

import os
import tempfile
from collections.abc import Sequence
from pathlib import Path


def skip_bytes(parts: Sequence[bytes | memoryview], size_bytes: int) -> list[bytes | memoryview]:
    """Return what remains of `parts` after a vectored write of `size_bytes`."""
    for index, part in enumerate(parts):
        if size_bytes < len(part):
            return [memoryview(part)[size_bytes:], *parts[index + 1 :]]
        size_bytes -= len(part)
    return []


def sync_directory(directory: Path | str) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_atomically(path: Path | str, content: bytes) -> None:
    """Durably replace `path` with `content`. Only the owner can read the file."""
    directory, name = os.path.split(os.path.join(os.curdir, path))
    descriptor, temporary_path = tempfile.mkstemp(dir=directory, prefix=f".{name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_directory(directory)
