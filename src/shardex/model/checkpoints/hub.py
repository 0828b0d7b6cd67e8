"""Locating a model that is given as a directory, as a GGUF file, or as the name of either on the Hugging Face Hub."""

import glob
from pathlib import Path

from huggingface_hub import get_cached_repo_tree, snapshot_download
from huggingface_hub.errors import CachedRepoTreeNotFoundError, HFValidationError

from shardex.errors import NotFoundError, UnavailableError
from shardex.model.checkpoints.checkpoint import INDEX_FILE_NAME, WEIGHTS_FILE_NAME, read_index
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.packing import ADAPTER_FILE_NAME, METADATA_FILE_PATTERNS, PROCESSOR_TEMPLATE_FILE_NAME
from shardex.model.checkpoints.tekken import TEKKEN_FILE_NAME


def resolve_model_directory(hub_name_or_path: str, is_offline: bool = False) -> Path:
    """Return the directory itself, or download the model into the Hub cache. Blocks.

    With `is_offline`, the cache may lack files, so the caller must verify those that it reads.
    """
    path = Path(hub_name_or_path).expanduser()
    if path.is_dir():
        return path.resolve()
    if path.suffix == ".gguf":
        return _resolve_gguf_file(path, is_offline)
    if path.exists():
        raise NotFoundError(f"model={hub_name_or_path!r} is a file; expected the directory that holds config.json")
    # An unsupported model is refused before its weights are downloaded.
    patterns = [
        *METADATA_FILE_PATTERNS,
        ADAPTER_FILE_NAME,
        PROCESSOR_TEMPLATE_FILE_NAME,
        TEKKEN_FILE_NAME,
        INDEX_FILE_NAME,
    ]
    read_config(_download_files(hub_name_or_path, patterns, is_offline))
    directory = _download_files(hub_name_or_path, [*patterns, WEIGHTS_FILE_NAME], is_offline)
    if (directory / WEIGHTS_FILE_NAME).exists() or not (directory / INDEX_FILE_NAME).exists():
        return directory  # Like transformers, prefer the single file to an index, which may be stale.
    return _download_files(hub_name_or_path, [*patterns, *map(glob.escape, read_index(directory))], is_offline)


def _resolve_gguf_file(path: Path, is_offline: bool) -> Path:
    """Unless it exists, `path` is OWNER/REPOSITORY/FILE on the Hub."""
    from shardex.model.checkpoints.gguf_directory import create_gguf_directory  # Only publishers need gguf.
    from shardex.model.checkpoints.gguf_input.reader import SPLIT_PATTERN

    if not path.exists() and not path.is_absolute() and len(path.parts) > 2:
        hub_name, file_name = "/".join(path.parts[:2]), "/".join(path.parts[2:])
        pattern = SPLIT_PATTERN.sub(r"-?????-of-\2.gguf", glob.escape(file_name))
        path = _download_files(hub_name, [pattern], is_offline) / file_name
    return create_gguf_directory(path)


def _download_files(hub_name: str, patterns: list[str], is_offline: bool) -> Path:
    try:
        directory = Path(snapshot_download(hub_name, allow_patterns=patterns, local_files_only=is_offline))
    except HFValidationError:
        raise NotFoundError(f"model={hub_name!r} is neither a directory nor a valid Hub name") from None
    except Exception as error:  # The library's transports and proxy settings raise types without a common base.
        cause = " ".join(f"{type(error).__name__}: {error}".split())
        raise NotFoundError(f"model={hub_name!r} is not a directory, and the Hub lookup failed: {cause}") from None
    if not is_offline:
        _require_cached_listing(hub_name, directory)
    return directory


def _require_cached_listing(hub_name: str, directory: Path) -> None:
    """Without the Hub, `snapshot_download` returns the cache, and checks it only against a cached listing."""
    try:
        get_cached_repo_tree(hub_name, revision=directory.name)
    except CachedRepoTreeNotFoundError:
        raise UnavailableError(
            f"the Hub did not list the files of model={hub_name!r}, so its cache may lack some, such as the chat "
            f"template; try again when the Hub is reachable, or pass the directory {directory} if it is complete"
        ) from None
