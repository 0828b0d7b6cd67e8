"""The tokenizers of the published models, fetched from the swarm and verified like any other shard."""

import asyncio
import logging
from collections.abc import Sequence

from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.model.tokenizer import TOKENIZER_FILE_PATHS, ModelTokenizer
from shardex.node.loading import read_file
from shardex.node.runtime import Node

logger = logging.getLogger(__name__)
LOAD_WAIT_TIMEOUT_S = 10.0

_Files = tuple[FileEntry, ...]


class TokenizerCache:
    """Models whose tokenizer files are identical share one tokenizer."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._tokenizers: dict[str, ModelTokenizer] = {}  # By manifest ID.
        self._loads: dict[_Files, asyncio.Task[ModelTokenizer | ShardexError]] = {}

    def is_loaded(self, manifest: VerifiedManifest) -> bool:
        load = self._loads.get(_select_files(manifest))
        return load is not None and load.done() and isinstance(load.result(), ModelTokenizer)

    async def get_tokenizer(self, manifest: VerifiedManifest) -> ModelTokenizer:
        if tokenizer := self._tokenizers.get(manifest.manifest_id):
            return tokenizer
        load = self._ensure_load(manifest)
        await asyncio.wait([load], timeout=LOAD_WAIT_TIMEOUT_S)
        result = load.result() if load.done() else None
        if isinstance(result, InvalidInputError):
            raise InvalidInputError(str(result))
        if not isinstance(result, ModelTokenizer):
            raise UnavailableError(f"the tokenizer of model={manifest.content.name!r} is not downloaded yet")
        self._tokenizers[manifest.manifest_id] = result
        return result

    def retain_models(self, manifests: Sequence[VerifiedManifest]) -> None:
        """Start loading the tokenizers of `manifests`, and drop all others."""
        loads = {_select_files(manifest): self._ensure_load(manifest) for manifest in manifests}
        self._loads = loads | {files: load for files, load in self._loads.items() if not load.done()}
        for manifest_id in self._tokenizers.keys() - {manifest.manifest_id for manifest in manifests}:
            del self._tokenizers[manifest_id]

    def close(self) -> None:
        for load in self._loads.values():
            load.cancel()

    def _ensure_load(self, manifest: VerifiedManifest) -> asyncio.Task[ModelTokenizer | ShardexError]:
        """Start a load unless one is running, has succeeded or has found malformed files."""
        files = _select_files(manifest)
        load = self._loads.get(files)
        if load is None or (load.done() and not isinstance(load.result(), ModelTokenizer | InvalidInputError)):
            load = self._loads[files] = asyncio.create_task(self._load_tokenizer(manifest, files))
        return load

    async def _load_tokenizer(self, manifest: VerifiedManifest, files: _Files) -> ModelTokenizer | ShardexError:
        try:
            contents = {file.path: bytes(await read_file(self._node, manifest, file)) for file in files}
            return await asyncio.to_thread(ModelTokenizer, contents)
        except (ShardexError, OSError) as error:
            logger.warning("cannot load the tokenizer of model=%r: %s", manifest.content.name, error)
            return error if isinstance(error, ShardexError) else UnavailableError(str(error))
        finally:
            self._node.swarm.release(manifest.manifest_id, files)


def _select_files(manifest: VerifiedManifest) -> _Files:
    return tuple(file for file in manifest.content.metadata_files if file.path in TOKENIZER_FILE_PATHS)
