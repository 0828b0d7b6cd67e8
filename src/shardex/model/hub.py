"""Locating a model that is given as a directory or as a name on the Hugging Face Hub."""

import glob
from pathlib import Path

from huggingface_hub import snapshot_download
from huggingface_hub.errors import HFValidationError

from shardex.errors import NotFoundError
from shardex.model.checkpoint import INDEX_FILE_NAME, WEIGHTS_FILE_NAME, read_index
from shardex.model.huggingface_config import read_config
from shardex.model.packing import METADATA_FILE_NAMES


def resolve_model_directory(hub_name_or_path: str, is_offline: bool = False) -> Path:
    """Return the directory itself, or download the model into the Hub cache. Blocks."""
    path = Path(hub_name_or_path).expanduser()
    if path.is_dir():
        return path.resolve()
    if path.exists():
        raise NotFoundError(f"model={hub_name_or_path!r} is a file; expected the directory that holds config.json")
    # An unsupported model is refused before its weights are downloaded.
    names = [*METADATA_FILE_NAMES, INDEX_FILE_NAME]
    directory = _download_files(hub_name_or_path, names, is_offline)
    read_config(directory)
    names += read_index(directory) if (directory / INDEX_FILE_NAME).exists() else [WEIGHTS_FILE_NAME]
    return _download_files(hub_name_or_path, list(map(glob.escape, names)), is_offline)


def _download_files(hub_name: str, patterns: list[str], is_offline: bool) -> Path:
    try:
        return Path(snapshot_download(hub_name, allow_patterns=patterns, local_files_only=is_offline))
    except HFValidationError:
        raise NotFoundError(f"model={hub_name!r} is neither a directory nor a valid Hub name") from None
    except OSError as error:
        raise NotFoundError(f"model={hub_name!r} is not a directory, and the Hub lookup failed: {error}") from None
