"""Turning a Hugging Face model directory into a signed manifest, in one streaming pass."""

import logging
import math
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from shardex.errors import InvalidInputError, VerificationError
from shardex.manifest import limits
from shardex.manifest.merkle import compute_root, hash_leaf
from shardex.manifest.schema import (
    CHUNK_SIZE_BYTES,
    MANIFEST_FORMAT_VERSION,
    MAX_SHARD_SIZE_BYTES,
    STANDIN_KV_DTYPE,
    Architecture,
    BlockEntry,
    DraftModel,
    FileEntry,
    KvDtype,
    Manifest,
    NumericContract,
    Quantization,
    Shard,
    VerifiedManifest,
    WireDtype,
)
from shardex.model.checkpoints.checkpoint import Checkpoint, get_packed_form, open_checkpoint, quantize_checkpoint
from shardex.model.checkpoints.generation_config import check_generation_settings
from shardex.model.checkpoints.huggingface_config import read_json
from shardex.model.checkpoints.input_range import fit_contract_to_sample, select_input_range
from shardex.model.checkpoints.packed_file import Extent, PackedFile
from shardex.model.checkpoints.safetensors_format import ITEM_SIZES_BYTES, encode_header
from shardex.model.checkpoints.tekken import TEKKEN_FILE_NAME, translate_tekken_file
from shardex.model.layout import get_tensor_shapes, partition_layers
from shardex.model.text.isolated_tokenizer import check_tokenizer_files
from shardex.model.text.tokenizer import TOKENIZER_FILE_PATHS
from shardex.model.text.tokenizer_config import TEMPLATE_DIRECTORY_NAME
from shardex.trust.identity import Identity
from shardex.trust.manifest_signing import sign_manifest

logger = logging.getLogger(__name__)

METADATA_FILE_PATTERNS = ("config.json", *TOKENIZER_FILE_PATHS, f"{TEMPLATE_DIRECTORY_NAME}/*.jinja")
ADAPTER_FILE_NAME = "adapter_config.json"  # Transformers applies the adapter that it describes.
PROCESSOR_TEMPLATE_FILE_NAME = "chat_template.json"
DRAFT_FILE_NAME = "draft-model.weights"  # A safetensors file, under a suffix that `fetch` does not export.
MIN_BLOCK_COUNT = 4
# Without an explicit block count, a model gets the fewest blocks whose mean size is at most this.
TARGET_BLOCK_SIZE_BYTES = 4 << 30
_MAX_THREAD_COUNT = 8
_TASK_SIZE_BYTES = 32 * CHUNK_SIZE_BYTES


class PackingOptions(NamedTuple):
    block_count: int | None = None
    credit_per_token: int = 1
    shard_size_bytes: int = MAX_SHARD_SIZE_BYTES
    quantization: Quantization | None = None
    draft_directory: Path | None = None
    wire_dtype: WireDtype | None = None  # See `_select_contract`.
    # If the weights and config.json are those of this manifest, its architecture, blocks and contract are kept.
    previous: Manifest | None = None
    kv_dtype: KvDtype = STANDIN_KV_DTYPE  # `publish_model` keeps int16 only if the judge's test allows it.


class _TokenizerModel(msgspec.Struct):
    vocab: dict[str, int] | list[Any] | None = None


class _AddedToken(msgspec.Struct):
    id: int
    content: str


class _TokenizerFile(msgspec.Struct):
    model: _TokenizerModel
    added_tokens: list[_AddedToken] = []

    def has_same_vocabulary(self, other: "_TokenizerFile") -> bool:
        """A file translated from GGUF repeats its added tokens in `model.vocab`. Only those may differ."""
        if not (isinstance(self.model.vocab, dict) and isinstance(other.model.vocab, dict)):
            return self.model.vocab == other.model.vocab
        added_items = {(token.content, token.id) for token in self.added_tokens + other.added_tokens}
        return self.model.vocab.items() ^ other.model.vocab.items() <= added_items


class _TemplateFile(msgspec.Struct):
    chat_template: Any = None


class PackedModel(NamedTuple):
    manifest: VerifiedManifest
    files: dict[str, PackedFile]  # By path.
    leaves: dict[str, list[bytes]]  # By shard root.


def pack_model(
    directory: Path,
    name: str,
    identity: Identity,
    options: PackingOptions = PackingOptions(),  # noqa: B008
    on_progress: Callable[[int, int], None] | None = None,
) -> PackedModel:
    """Check and hash the model in `directory`. Blocks, and writes nothing.

    `on_progress` receives the hashed and the total number of bytes; an exception from it stops the pass.
    """
    _check_options(name, options)
    checkpoint = open_checkpoint(directory)
    if (directory / ADAPTER_FILE_NAME).exists():
        raise InvalidInputError(f"{directory / ADAPTER_FILE_NAME} is not supported; merge the adapter, and remove it")
    check_generation_settings(directory)
    metadata_files = _open_metadata_files(directory)
    if checkpoint.config.is_multimodal:
        metadata_files |= _open_processor_template(directory, metadata_files)
    if "tokenizer.json" not in metadata_files and (path := directory / TEKKEN_FILE_NAME).is_file():
        translated = translate_tekken_file(path, needs_template=not _has_chat_template(directory, metadata_files))
        metadata_files = {name: PackedFile(content, []) for name, content in translated.items()} | metadata_files
    _check_tokenizer(directory, metadata_files)
    if settings := checkpoint.config.published_settings:
        metadata_files["config.json"] = PackedFile(msgspec.json.encode(settings), [])
    contract = _select_contract(checkpoint, options)
    layer_ranges = _select_layer_ranges(checkpoint, options, contract)
    files = {
        f"model-{index + 1:05}-of-{len(layer_ranges):05}.safetensors": _create_block_file(checkpoint, layers, contract)
        for index, layers in enumerate(layer_ranges)
    } | metadata_files
    if options.draft_directory:
        draft_architecture, files[DRAFT_FILE_NAME] = _open_draft_model(options.draft_directory, directory)
    leaves: dict[str, list[bytes]] = {}
    entries = [
        _create_entry(path, files[path].size_bytes, file_leaves, options.shard_size_bytes, leaves)
        for path, file_leaves in _hash_files(files, on_progress).items()
    ]
    manifest = Manifest(
        format_version=MANIFEST_FORMAT_VERSION,
        name=name,
        signer_id=identity.node_id,
        architecture=checkpoint.config.architecture,
        contract=contract,
        blocks=tuple(
            BlockEntry(layers.start, layers.stop, entries[index]) for index, layers in enumerate(layer_ranges)
        ),
        metadata_files=tuple(entries[len(layer_ranges) :][: len(metadata_files)]),
        eos_token_ids=checkpoint.config.eos_token_ids,
        credit_per_token=options.credit_per_token,
        draft_model=DraftModel(draft_architecture, entries[-1]) if options.draft_directory else msgspec.UNSET,
    ).replace_kv_dtype(options.kv_dtype)
    if (previous := options.previous) and _list_defining_files(previous) == _list_defining_files(manifest):
        manifest = msgspec.structs.replace(manifest, architecture=previous.architecture, contract=previous.contract)
    else:  # After hashing, which names a tensor that is not finite.
        size_bytes = sum(file.size_bytes for file in files.values())
        contract = fit_contract_to_sample(
            checkpoint, manifest, lambda: on_progress and on_progress(size_bytes, size_bytes)
        )
        manifest = msgspec.structs.replace(manifest, contract=contract)
    earlier_draft, draft = previous and previous.draft_model, manifest.draft_model
    if (
        earlier_draft
        and draft
        and earlier_draft.file == draft.file
        and _is_same_except_context(earlier_draft.architecture, draft.architecture)
    ):
        manifest = msgspec.structs.replace(manifest, draft_model=earlier_draft)
    return PackedModel(sign_manifest(manifest, identity), files, leaves)


def read_block_file(directory: Path, manifest: Manifest, block_index: int) -> memoryview:
    """Rebuild a block's file from a model directory. Raise VerificationError unless `manifest` lists those bytes."""
    block = manifest.blocks[block_index]
    checkpoint = open_checkpoint(directory)
    error = VerificationError(f"{directory} does not hold the weights of block_index={block_index} of the manifest")
    if not _is_same_except_context(manifest.architecture, checkpoint.config.architecture):
        raise error
    file = _create_block_file(checkpoint, range(block.start_layer, block.stop_layer), manifest.contract)
    if file.size_bytes != block.file.size_bytes:
        raise error
    content = remainder = memoryview(bytearray(file.size_bytes))
    for offset in range(0, file.size_bytes, _TASK_SIZE_BYTES):
        file.read_into(content[offset : offset + _TASK_SIZE_BYTES], offset)
    for shard in block.file.shards:
        data, remainder = remainder[: shard.size_bytes], remainder[shard.size_bytes :]
        offsets = range(0, len(data), manifest.chunk_size_bytes)
        if (
            compute_root([hash_leaf(data[start : start + manifest.chunk_size_bytes]) for start in offsets])
            != shard.root
        ):
            raise error
    return content


def has_same_weights(
    directory: Path, manifest: Manifest, other: Manifest, on_progress: Callable[[int, int], None] | None = None
) -> bool:
    """Return whether `manifest`, packed from `directory`, holds the weights of `other`, whatever their layer ranges.

    If the ranges differ, hash `directory` again with those of `other`, up to the first block that differs.
    """
    if manifest.architecture.layer_count != other.architecture.layer_count:
        return False
    if _list_layer_ranges(manifest) == _list_layer_ranges(other):
        return manifest.blocks == other.blocks
    checkpoint = open_checkpoint(directory)
    for layers, block in zip(_list_layer_ranges(other), other.blocks, strict=True):
        file, path = _create_block_file(checkpoint, layers, manifest.contract), block.file.path
        if file.size_bytes != block.file.size_bytes:
            return False
        leaves = _hash_files({path: file}, on_progress)[path]
        shard_size_bytes = math.ceil(block.file.shards[0].size_bytes / CHUNK_SIZE_BYTES) * CHUNK_SIZE_BYTES
        if _create_entry(path, file.size_bytes, leaves, shard_size_bytes, {}) != block.file:
            return False
    return True


def _list_layer_ranges(manifest: Manifest) -> list[range]:
    return [range(block.start_layer, block.stop_layer) for block in manifest.blocks]


def _is_same_except_context(earlier: Architecture, current: Architecture) -> bool:
    """Earlier releases derived a shorter context from the same config.json, and with it the window."""
    return current == msgspec.structs.replace(earlier, context_length=current.context_length, window=current.window)


def _list_defining_files(manifest: Manifest) -> list[FileEntry]:
    configs = (file for file in manifest.metadata_files if file.path == "config.json")
    return [*(block.file for block in manifest.blocks), *configs]


def _check_options(name: str, options: PackingOptions) -> None:
    limits.check_listing(name, options.credit_per_token)
    limits.check_range("shard_size_bytes", options.shard_size_bytes, CHUNK_SIZE_BYTES, MAX_SHARD_SIZE_BYTES)
    if options.shard_size_bytes % CHUNK_SIZE_BYTES:
        raise InvalidInputError(f"shard_size_bytes={options.shard_size_bytes} is not a multiple of {CHUNK_SIZE_BYTES}")


def _select_contract(checkpoint: Checkpoint, options: PackingOptions) -> NumericContract:
    """Edges are int16 by default, except between experts, whose near ties the rounding would flip far more often."""
    wire_dtype = options.wire_dtype or ("float32" if checkpoint.config.architecture.experts else "int16")
    min_rms, max_rms = select_input_range(checkpoint)
    return NumericContract(
        wire_dtype=wire_dtype,
        min_input_rms=min_rms,
        max_input_rms=max_rms,
        quantization=options.quantization or msgspec.UNSET,
    )


def _select_layer_ranges(checkpoint: Checkpoint, options: PackingOptions, contract: NumericContract) -> list[range]:
    """Earlier releases divided a large model's layers differently, so the previous manifest's division is kept."""
    architecture, previous = checkpoint.config.architecture, options.previous
    block_count = _select_block_count(checkpoint, options, contract)
    if (
        previous
        and len(previous.blocks) == block_count
        and _is_same_except_context(previous.architecture, architecture)
    ):
        return _list_layer_ranges(previous)
    return partition_layers(architecture, block_count)


def _select_block_count(checkpoint: Checkpoint, options: PackingOptions, contract: NumericContract) -> int:
    block_count = checkpoint.config.block_count if options.block_count is None else options.block_count
    if block_count is None:
        layers = range(checkpoint.config.architecture.layer_count)
        size_bytes = _create_block_file(checkpoint, layers, contract).size_bytes
        return min(max(math.ceil(size_bytes / TARGET_BLOCK_SIZE_BYTES), MIN_BLOCK_COUNT), limits.MAX_BLOCK_COUNT)
    limits.check_range("block_count", block_count, MIN_BLOCK_COUNT, limits.MAX_BLOCK_COUNT)
    return block_count


def list_metadata_paths(directory: Path) -> list[Path]:
    return [path for pattern in METADATA_FILE_PATTERNS for path in sorted(directory.glob(pattern))]


def _open_metadata_files(directory: Path) -> dict[str, PackedFile]:
    files = {}
    for path in list_metadata_paths(directory):
        if path.is_file():
            size_bytes = path.stat().st_size
            limits.check_range(f"{path}: size_bytes", size_bytes, 1, limits.MAX_METADATA_FILE_SIZE_BYTES)
            files[".".join(path.relative_to(directory).parts)] = PackedFile(b"", [Extent(path, 0, size_bytes)])
    return files


def _has_chat_template(directory: Path, files: dict[str, PackedFile]) -> bool:
    path = directory / "tokenizer_config.json"
    has_file = any(name.endswith(".jinja") for name in files)
    return has_file or bool(path.is_file() and read_json(path, _TemplateFile).chat_template)


def _open_processor_template(directory: Path, files: dict[str, PackedFile]) -> dict[str, PackedFile]:
    """Return the processor's chat template as the tokenizer's, if that has none, as in Mistral Small 3.1."""
    path = directory / PROCESSOR_TEMPLATE_FILE_NAME
    if not path.is_file() or _has_chat_template(directory, files):
        return {}
    if not (template := read_json(path, _TemplateFile).chat_template) or not isinstance(template, str):
        raise InvalidInputError(f"{path}: chat_template must be a non-empty string")
    return {"chat_template.jinja": PackedFile(template.encode(), [])}


def _check_tokenizer(directory: Path, files: dict[str, PackedFile]) -> None:
    if "tokenizer.json" not in files:
        logger.warning("%s has no tokenizer.json, so the model will take only token IDs", directory)
    unsupported_keys = ["sanitize_control_tokens", "fast_tokenizer_files", "auto_map"]
    if read_json(directory / "config.json", dict[str, Any]).get("model_type") in ("mistral", "mistral3"):
        unsupported_keys.append("fix_mistral_regex")  # It replaces the pattern in tokenizer.json.
    for name in files:
        is_stored_json = name.endswith(".json") and (directory / name).is_file()
        settings = read_json(directory / name, dict[str, msgspec.Raw]) if is_stored_json else {}
        for key in unsupported_keys if name == "tokenizer_config.json" else ():
            if bytes(settings.get(key, b"null")) not in (b"null", b"false", b"[]", b"{}"):
                raise InvalidInputError(f"{directory / name}: {key} is not supported; remove it")
    try:
        sampling_defaults = check_tokenizer_files({path: file.read(0, file.size_bytes) for path, file in files.items()})
    except InvalidInputError as error:
        raise InvalidInputError(f"{directory}: {error}") from None
    if sampling_defaults.repetition_penalty not in (None, 1):
        logger.warning(
            "%s: with repetition_penalty in generation_config.json, replicas select the tokens of default requests, "
            "which is slower; remove it unless the model needs it",
            directory,
        )


def _open_draft_model(draft_directory: Path, directory: Path) -> tuple[Architecture, PackedFile]:
    """The file is quantized, since a draft's speed matters and its last bits do not."""
    checkpoint = open_checkpoint(draft_directory)
    tokenizers = [
        read_json(path, _TokenizerFile)
        for path in (draft_directory / "tokenizer.json", directory / "tokenizer.json")
        if path.is_file()
    ]
    if len(tokenizers) == 2 and not tokenizers[0].has_same_vocabulary(tokenizers[1]):
        raise InvalidInputError(f"the draft model in {draft_directory} has another vocabulary than {directory}")
    architecture = checkpoint.config.architecture
    file = _create_block_file(checkpoint, range(architecture.layer_count), NumericContract(quantization="q8"))
    limits.check_range("the draft model's size_bytes", file.size_bytes, 1, limits.MAX_DRAFT_MODEL_SIZE_BYTES)
    return architecture, file


def _create_block_file(checkpoint: Checkpoint, layers: range, contract: NumericContract) -> PackedFile:
    entries: dict[str, tuple[str, tuple[int, ...]]] = {}
    extents: dict[str, Extent] = {}
    if contract.quantization:
        checkpoint = quantize_checkpoint(checkpoint, contract.quantization)
    for name in get_tensor_shapes(checkpoint.config.architecture, layers):
        extent, shape = checkpoint.tensors[name]
        entries[name], extents[name] = get_packed_form(extent, shape), extent
    # Wider items come first, so that every tensor is aligned to its item size.
    names = sorted(entries, key=lambda name: -ITEM_SIZES_BYTES[entries[name][0]])
    return PackedFile(encode_header({name: entries[name] for name in names}), [extents[name] for name in names])


def _hash_files(files: dict[str, PackedFile], on_progress: Callable[[int, int], None] | None) -> dict[str, list[bytes]]:
    """Return the leaves of each file, in the order of `files`."""
    tasks = [(path, offset) for path, file in files.items() for offset in range(0, file.size_bytes, _TASK_SIZE_BYTES)]
    leaves: dict[str, list[bytes]] = {path: [] for path in files}
    hashed_bytes, total_bytes = 0, sum(file.size_bytes for file in files.values())
    executor = ThreadPoolExecutor(min(os.cpu_count() or 1, _MAX_THREAD_COUNT))
    try:
        results = executor.map(lambda task: list(_hash_range(files[task[0]], task[1])), tasks)
        for (path, offset), task_leaves in zip(tasks, results, strict=True):
            leaves[path] += task_leaves
            hashed_bytes += min(_TASK_SIZE_BYTES, files[path].size_bytes - offset)
            if on_progress:
                on_progress(hashed_bytes, total_bytes)
    finally:
        executor.shutdown(cancel_futures=True)
    return leaves


def _hash_range(file: PackedFile, start_offset: int) -> Iterator[bytes]:
    buffer = memoryview(bytearray(CHUNK_SIZE_BYTES))
    for offset in range(start_offset, min(start_offset + _TASK_SIZE_BYTES, file.size_bytes), CHUNK_SIZE_BYTES):
        chunk = buffer[: file.size_bytes - offset]
        file.read_into(chunk, offset)
        file.check_values(chunk, offset)
        yield hash_leaf(chunk)


def _create_entry(
    path: str, size_bytes: int, leaves: list[bytes], shard_size_bytes: int, leaves_by_root: dict[str, list[bytes]]
) -> FileEntry:
    """Cut a file into shards, and add each shard's leaves to `leaves_by_root`."""
    shards = []
    for offset in range(0, size_bytes, shard_size_bytes):
        shard_leaves = leaves[offset // CHUNK_SIZE_BYTES : (offset + shard_size_bytes) // CHUNK_SIZE_BYTES]
        root = compute_root(shard_leaves)
        leaves_by_root[root] = shard_leaves
        shards.append(Shard(root, min(shard_size_bytes, size_bytes - offset)))
    return FileEntry(path, tuple(shards))
