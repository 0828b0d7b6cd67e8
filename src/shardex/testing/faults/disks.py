"""Damage to the data directory of a node."""

import contextlib
import os
import random
import shutil
from pathlib import Path

from shardex.cache.layout import CacheLayout
from shardex.node.config import CONFIG_FILE_NAME
from shardex.node.directory import NodeDirectory
from shardex.store.credentials import CREDENTIALS_FILE_NAME


def save_old_disk(directory: Path) -> None:
    """Copy `directory`, whose node may be running, for `replace_disk`."""
    shutil.rmtree(_get_sibling(directory, "old"), ignore_errors=True)
    with contextlib.suppress(shutil.Error):  # Raised at the end, if a temporary file vanished.
        shutil.copytree(directory, _get_sibling(directory, "old"))


def replace_disk(directory: Path, is_empty: bool) -> None:
    """Replace a stopped node's directory with its saved copy, or with only what an operator would provision."""
    replacement = _get_sibling(directory, "new")
    if is_empty:
        replacement.mkdir(0o700)
    else:
        shutil.copytree(_get_sibling(directory, "old"), replacement)
    node = NodeDirectory(directory)
    kept_paths = [node.identity_path, node.certificate_path, node.authority_path, node.authority_key_path]
    kept_paths += [node.log_path, directory / CONFIG_FILE_NAME, directory / CREDENTIALS_FILE_NAME]
    for path in filter(Path.exists, kept_paths):
        shutil.copy(path, replacement)
    # Renames keep a cache scan from seeing a partial copy.
    discarded = directory.rename(_get_sibling(directory, "discarded"))
    replacement.rename(directory)
    shutil.rmtree(discarded)


def corrupt_shard(directory: Path, generator: random.Random) -> str:
    """Flip one bit of a cached shard and return its file name; "" if there is none."""
    paths = sorted(CacheLayout(directory).cache_directory.glob("*"))
    with contextlib.suppress(IndexError, FileNotFoundError), (path := generator.choice(paths)).open("r+b") as file:
        # In a little-endian float32, this byte holds the sign and the exponent.
        offset = min(generator.randrange(path.stat().st_size) | 3, path.stat().st_size - 1)
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 0x08]))
        return path.name
    return ""


def truncate_spool(directory: Path, generator: random.Random) -> None:
    """Lose a tail, or all, of each of a stopped member's spool segments, which are never synced."""
    for path in directory.glob("spool/*"):
        os.truncate(path, max(0, int(path.stat().st_size * generator.uniform(-0.5, 1))))


def has_shard_files(directory: Path) -> bool:
    """Return whether a download has written anything."""
    layout = CacheLayout(directory)
    return any(layout.staging_directory.glob("*")) or any(layout.cache_directory.glob("*"))


def _get_sibling(directory: Path, state: str) -> Path:
    return directory.with_name(f".{state}-{directory.name}")
