"""The limits and consistency rules of a manifest's fields."""

import itertools
import re
from typing import get_args

from shardex.errors import InvalidInputError
from shardex.manifest.schema import (
    CHUNK_SIZE_BYTES,
    MAX_SHARD_SIZE_BYTES,
    Architecture,
    DenseLayers,
    FileEntry,
    Manifest,
    NumericContract,
    Recurrence,
    RecurrentFamilyName,
    RopeScaling,
)

MAX_MANIFEST_SIZE_BYTES = 512 << 10
MAX_BLOCK_COUNT = 8
MAX_METADATA_FILE_COUNT = 16
MAX_METADATA_FILE_SIZE_BYTES = 64 << 20
MAX_DRAFT_MODEL_SIZE_BYTES = 4 << 30  # Every replica stores it.
MAX_SHARD_COUNT_PER_FILE = 512
MAX_CHUNK_COUNT_PER_SHARD = 4096
MAX_CONTEXT_LENGTH = 1 << 24
MIN_INPUT_RMS = 1e-26  # Far above the subnormal values, on which hardware differs, and the smallest int16 step.
MAX_INPUT_RMS = 1e8
MAX_EOS_TOKEN_COUNT = 64
MAX_CREDIT_PER_TOKEN = 1_000_000

_MXFP4_GROUP_SIZE = 32
_EXPERT_FAMILY_NAMES = ("mixtral", "qwen3_moe", "gpt_oss", "glm4_moe", "qwen3_next", "qwen3_5_moe_text")
_DIGEST_PATTERN = r"[0-9a-f]{64}"
_NAME_PATTERN = r"[^\x00-\x1f\x7f-\x9f]{1,256}"
# One path component that does not start with a dot, so a path cannot leave its directory.
_PATH_PATTERN = r"[a-z0-9_][a-z0-9_.-]{0,127}"


def check_manifest(manifest: Manifest) -> None:
    """Raise InvalidInputError, naming the field, if `manifest` breaks a rule."""
    check_listing(manifest.name, manifest.credit_per_token)
    # Revocation compares IDs as text, so a signer must not have a second spelling.
    _check_pattern("signer_id", manifest.signer_id, _DIGEST_PATTERN)
    check_architecture(manifest.architecture)
    _check_contract(manifest.contract)
    _check_blocks(manifest)
    _check_files(manifest)
    check_eos_token_ids(manifest.eos_token_ids, manifest.architecture)
    if manifest.draft_model:
        check_architecture(manifest.draft_model.architecture)
        check_range("draft_model size_bytes", manifest.draft_model.file.size_bytes, 1, MAX_DRAFT_MODEL_SIZE_BYTES)


def check_listing(name: str, credit_per_token: int) -> None:
    """Check the fields that the publisher chooses."""
    _check_pattern("name", name, _NAME_PATTERN)
    check_range("credit_per_token", credit_per_token, 1, MAX_CREDIT_PER_TOKEN)


def check_architecture(architecture: Architecture) -> None:
    check_range("hidden_size", architecture.hidden_size, 1, 1 << 16)
    check_range("intermediate_size", architecture.intermediate_size, 1, 1 << 18)
    check_range("layer_count", architecture.layer_count, 1, 1024)
    check_range("head_count", architecture.head_count, 1, 1024)
    check_range("kv_head_count", architecture.kv_head_count, 1, architecture.head_count)
    check_range("head_size", architecture.head_size, 2, 1024)
    check_range("vocabulary_size", architecture.vocabulary_size, 2, 1 << 20)
    check_range("context_length", architecture.context_length, 2, MAX_CONTEXT_LENGTH)
    check_range("rms_norm_epsilon", architecture.rms_norm_epsilon, 1e-12, 1e-2)
    check_range("rope_theta", architecture.rope_theta, 2, 1e12)
    if architecture.head_count % architecture.kv_head_count:
        raise InvalidInputError(
            f"head_count={architecture.head_count} is not a multiple of kv_head_count={architecture.kv_head_count}"
        )
    if architecture.head_size % 2:
        raise InvalidInputError(f"head_size={architecture.head_size} must be even")
    if architecture.rope_scaling:
        _check_rope_scaling(architecture.rope_scaling)
    if (divisors := architecture.rope_divisors) is not None:
        check_range("rope_divisors count", len(divisors), 1, architecture.head_size // 2)
        for divisor in divisors:
            check_range("rope_divisors entry", divisor, 1e-3, 1e6)
    if architecture.attention_scale is not None:
        check_range("attention_scale", architecture.attention_scale, 1e-3, 1e3)
    if window := architecture.window:
        check_range("window.length", window.length, 1, 1 << 24)
        check_range("window.layer_indices count", len(window.layer_indices), 1, architecture.layer_count)
        if window.rope_theta is not None:
            check_range("window.rope_theta", window.rope_theta, 2, 1e12)
    if experts := architecture.experts:
        check_range("experts.count", experts.count, 2, 512)
        check_range("experts.active_count", experts.active_count, 1, min(experts.count - 1, 32))
        check_range("experts.shared_size", experts.shared_size, 0, 1 << 18)
    if (experts is None) == (architecture.family in _EXPERT_FAMILY_NAMES):
        raise InvalidInputError(f"experts={experts!r:.200} does not fit family={architecture.family}")
    if dense_layers := architecture.dense_layers:
        _check_dense_layers(dense_layers, architecture.layer_count)
    if ((recurrence := architecture.recurrence) is None) == (architecture.family in get_args(RecurrentFamilyName)):
        raise InvalidInputError(f"recurrence={recurrence!r:.200} does not fit family={architecture.family}")
    if recurrence:
        _check_recurrence(recurrence, architecture.layer_count)
    for name in ("hidden_size", "intermediate_size") if architecture.family == "gpt_oss" else ():
        if (size := getattr(architecture, name)) % _MXFP4_GROUP_SIZE:
            raise InvalidInputError(f"{name}={size} is not a multiple of {_MXFP4_GROUP_SIZE}, as MXFP4 requires")


def check_eos_token_ids(token_ids: tuple[int, ...], architecture: Architecture) -> None:
    check_range("eos_token_ids count", len(token_ids), 0, MAX_EOS_TOKEN_COUNT)
    for token_id in token_ids:
        check_range("eos_token_id", token_id, 0, architecture.vocabulary_size - 1)


def check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{name}={value} is outside [{minimum}, {maximum}]")


def _check_pattern(name: str, value: str, pattern: str) -> None:
    if not re.fullmatch(pattern, value):
        raise InvalidInputError(f"{name}={value[:300]!r} does not match {pattern}")


def _check_dense_layers(dense_layers: DenseLayers, layer_count: int) -> None:
    indices = dense_layers.layer_indices
    check_range("dense_layers.intermediate_size", dense_layers.intermediate_size, 1, 1 << 18)
    check_range("dense_layers.layer_indices count", len(indices), 1, layer_count)
    _check_layer_indices("dense_layers.layer_indices", indices, layer_count)


def _check_recurrence(recurrence: Recurrence, layer_count: int) -> None:
    for name in ("key_head_count", "value_head_count", "key_size", "value_size"):
        check_range(f"recurrence.{name}", getattr(recurrence, name), 1, 256)
    check_range("recurrence.convolution_length", recurrence.convolution_length, 1, 16)
    if recurrence.value_head_count % recurrence.key_head_count:
        raise InvalidInputError(
            f"recurrence.value_head_count={recurrence.value_head_count} is not a multiple of "
            f"key_head_count={recurrence.key_head_count}"
        )
    _check_layer_indices("recurrence.layer_indices", recurrence.layer_indices, layer_count)


def _check_layer_indices(name: str, indices: tuple[int, ...], layer_count: int) -> None:
    if not all(first < second for first, second in itertools.pairwise((-1, *indices, layer_count))):
        raise InvalidInputError(f"{name}={indices!r:.200} must ascend within [0, {layer_count})")


def _check_rope_scaling(scaling: RopeScaling) -> None:
    check_range("rope_scaling.factor", scaling.factor, 1, 1e6)
    if scaling.kind != "linear":
        check_range("rope_scaling.original_context_length", scaling.original_context_length, 1, 1 << 24)
    for name in ("low_frequency_factor", "high_frequency_factor", "beta_fast", "beta_slow", "attention_factor"):
        check_range(f"rope_scaling.{name}", getattr(scaling, name), 1e-3, 1e6)
    if scaling.high_frequency_factor <= scaling.low_frequency_factor:
        raise InvalidInputError(
            f"rope_scaling.high_frequency_factor={scaling.high_frequency_factor} must exceed "
            f"low_frequency_factor={scaling.low_frequency_factor}"
        )


def _check_contract(contract: NumericContract) -> None:
    check_range("drift_bound", contract.drift_bound, 1e-7, 1e-3)
    check_range("tolerance_floor", contract.tolerance_floor, 1e-5, 0.1)
    check_range("min_input_rms", contract.min_input_rms, MIN_INPUT_RMS, 1)
    check_range("max_input_rms", contract.max_input_rms, 1, MAX_INPUT_RMS)


def _check_blocks(manifest: Manifest) -> None:
    check_range("block_count", len(manifest.blocks), 1, MAX_BLOCK_COUNT)
    ranges = [(block.start_layer, block.stop_layer) for block in manifest.blocks]
    boundaries = [0, *(stop for _, stop in ranges)]
    is_contiguous = all(start == boundaries[index] and start < stop for index, (start, stop) in enumerate(ranges))
    if not is_contiguous or boundaries[-1] != manifest.architecture.layer_count:
        raise InvalidInputError(f"blocks={ranges} do not partition layer_count={manifest.architecture.layer_count}")


def _check_files(manifest: Manifest) -> None:
    check_range("chunk_size_bytes", manifest.chunk_size_bytes, 1, CHUNK_SIZE_BYTES)
    check_range("metadata_files count", len(manifest.metadata_files), 0, MAX_METADATA_FILE_COUNT)
    paths: set[str] = set()
    sizes_by_root: dict[str, int] = {}
    for file in manifest.files:
        _check_file(file, manifest.chunk_size_bytes)
        if file.path in paths:
            raise InvalidInputError(f"path={file.path!r} occurs twice")
        paths.add(file.path)
        for shard in file.shards:
            if sizes_by_root.setdefault(shard.root, shard.size_bytes) != shard.size_bytes:
                raise InvalidInputError(f"root={shard.root} occurs with two values of size_bytes")
    for file in manifest.metadata_files:
        check_range(f"{file.path} size_bytes", file.size_bytes, 1, MAX_METADATA_FILE_SIZE_BYTES)


def _check_file(file: FileEntry, chunk_size_bytes: int) -> None:
    _check_pattern("path", file.path, _PATH_PATTERN)
    check_range(f"{file.path} shard_count", len(file.shards), 1, MAX_SHARD_COUNT_PER_FILE)
    max_size_bytes = min(MAX_SHARD_SIZE_BYTES, MAX_CHUNK_COUNT_PER_SHARD * chunk_size_bytes)
    for shard in file.shards:
        _check_pattern("root", shard.root, _DIGEST_PATTERN)
        check_range(f"{file.path} shard size_bytes", shard.size_bytes, 1, max_size_bytes)
