"""The tokenizers of the published models, fetched from the swarm and verified like any other shard."""

import asyncio
import logging
import weakref
from collections import defaultdict
from collections.abc import Sequence

from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.tokenizer import is_tokenizer_file, select_tokenizer_files
from shardex.node.loading import read_file
from shardex.node.runtime import Node

logger = logging.getLogger(__name__)
LOAD_WAIT_TIMEOUT_S = 10.0

_Contents = tuple[tuple[str, bytes], ...]  # With their paths.


class TokenizerCache:
    """Models whose tokenizer files are identical share one tokenizer.

    Each manifest fetches its own files, because the shards that another manifest lists may be unavailable.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        self._tokenizers = weakref.WeakValueDictionary[_Contents, IsolatedTokenizer]()
        self._loads: dict[str, asyncio.Task[IsolatedTokenizer | ShardexError]] = {}  # By manifest ID.
        self._signer_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # One loads at a time.

    def is_loaded(self, manifest: VerifiedManifest) -> bool:
        load = self._loads.get(manifest.manifest_id)
        return load is not None and load.done() and isinstance(load.result(), IsolatedTokenizer)

    def has_default_penalty(self, manifest: VerifiedManifest) -> bool:
        """Whether a request with default parameters needs a replica for its tokens."""
        tokenizer = self._loads[manifest.manifest_id].result() if self.is_loaded(manifest) else None
        return isinstance(tokenizer, IsolatedTokenizer) and tokenizer.sampling_defaults.repetition_penalty not in (
            None,
            1,
        )

    async def get_tokenizer(self, manifest: VerifiedManifest) -> IsolatedTokenizer:
        if not (load := self._ensure_load(manifest)).done():
            await asyncio.wait([load], timeout=LOAD_WAIT_TIMEOUT_S)
        result = load.result() if load.done() else None
        if isinstance(result, InvalidInputError):
            raise InvalidInputError(str(result))
        if not isinstance(result, IsolatedTokenizer):
            raise UnavailableError(f"the tokenizer of model={manifest.content.name!r} is not downloaded yet")
        return result

    def retain_models(self, manifests: Sequence[VerifiedManifest]) -> None:
        """Start loading the tokenizers of `manifests`, and drop all others."""
        loads = {manifest.manifest_id: self._ensure_load(manifest) for manifest in manifests}
        self._loads = loads | {manifest_id: load for manifest_id, load in self._loads.items() if not load.done()}

    def close(self) -> None:
        for load in self._loads.values():
            load.cancel()
        self._loads.clear()

    def _ensure_load(self, manifest: VerifiedManifest) -> asyncio.Task[IsolatedTokenizer | ShardexError]:
        """Start a load unless one is running, has succeeded or has found malformed files."""
        load = self._loads.get(manifest.manifest_id)
        if load is None or (load.done() and not isinstance(load.result(), IsolatedTokenizer | InvalidInputError)):
            load = self._loads[manifest.manifest_id] = asyncio.create_task(self._load_tokenizer(manifest))
        return load

    async def _load_tokenizer(self, manifest: VerifiedManifest) -> IsolatedTokenizer | ShardexError:
        files = [file for file in manifest.content.metadata_files if is_tokenizer_file(file.path)]
        try:
            contents = select_tokenizer_files(
                {file.path: bytes(await read_file(self._node, manifest, file)) for file in files}
            )
            async with self._signer_locks[manifest.content.signer_id]:
                tokenizer = self._tokenizers.get(contents) or await IsolatedTokenizer.load_files(dict(contents))
            return self._tokenizers.setdefault(contents, tokenizer)
        except (ShardexError, OSError) as error:
            logger.warning("cannot load the tokenizer of model=%r: %s", manifest.content.name, error)
            return error if isinstance(error, ShardexError) else UnavailableError(str(error))
        finally:
            self._node.swarm.release(manifest.manifest_id, files)
