from pathlib import Path
from unittest import mock

import pytest

from shardex.errors import InvalidInputError, UnavailableError
from shardex.node.export import export_model


async def test_working_directory_is_refused_before_the_download(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match=r"working directory.*subdirectory"):
        await export_model(None, None, Path())


async def test_mount_point_is_refused_before_the_download(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "is_mount", lambda path: path == tmp_path)
    with pytest.raises(InvalidInputError, match=r"mount point.*subdirectory"):
        await export_model(None, None, tmp_path)


async def test_absolute_path_needs_no_working_directory(tmp_path, monkeypatch):
    (tmp_path / "deleted").mkdir()
    monkeypatch.chdir(tmp_path / "deleted")
    (tmp_path / "deleted").rmdir()
    node, manifest = mock.Mock(), mock.Mock(**{"content.files": []})
    node.swarm.export = mock.AsyncMock(side_effect=UnavailableError("the download has begun"))
    with pytest.raises(UnavailableError, match="the download has begun"):
        await export_model(node, manifest, tmp_path / "copy")
