from pathlib import Path

import pytest

from shardex.errors import InvalidInputError
from shardex.node.export import export_model


async def test_working_directory_is_refused_before_the_download(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match=r"working directory.*subdirectory"):
        await export_model(None, None, Path())


async def test_mount_point_is_refused_before_the_download(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "is_mount", lambda path: path == tmp_path)
    with pytest.raises(InvalidInputError, match=r"mount point.*subdirectory"):
        await export_model(None, None, tmp_path)
