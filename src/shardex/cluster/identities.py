"""A launcher's copy of each node's keys and configuration, with which a node returns from an empty data directory.

The copies are hard links. A node replaces its files by renaming, so a copy keeps the version that it was made from.
"""

import os
from pathlib import Path

from shardex.node.config import CONFIG_FILE_NAME
from shardex.node.directory import NodeDirectory
from shardex.store.credentials import CREDENTIALS_FILE_NAME

_FILE_NAMES = (CONFIG_FILE_NAME, *(path.name for path in NodeDirectory(Path()).credential_paths), CREDENTIALS_FILE_NAME)


def get_identities_directory(launcher_directory: Path) -> Path:
    return launcher_directory / "identities"


def save_identity(launcher_directory: Path, data_directory: Path) -> None:
    saved_directory = get_identities_directory(launcher_directory) / data_directory.name
    for name in _FILE_NAMES:
        if (data_directory / name).exists():
            (saved_directory / name).unlink(missing_ok=True)
    _link_missing_files(data_directory, saved_directory)


def restore_identity(launcher_directory: Path, data_directory: Path) -> None:
    """Create `data_directory` if necessary, and add the saved files that it lacks."""
    _link_missing_files(get_identities_directory(launcher_directory) / data_directory.name, data_directory)


def _link_missing_files(source_directory: Path, target_directory: Path) -> None:
    target_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name in _FILE_NAMES:
        if (source_directory / name).exists() and not (target_directory / name).exists():
            os.link(source_directory / name, target_directory / name)
