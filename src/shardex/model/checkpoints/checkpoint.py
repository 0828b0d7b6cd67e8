"""A Hugging Face model directory, checked and described without reading its weights."""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import CHUNK_SIZE_BYTES, Architecture, Quantization
from shardex.model.arrays import Array
from shardex.model.checkpoints import safetensors_format
from shardex.model.checkpoints.huggingface_config import ModelConfig, describe_missing_files, read_config, read_json
from shardex.model.checkpoints.packed_file import Extent, Fp8Scales, StoredTensor
from shardex.model.families import FAMILIES
from shardex.model.kernels.program import GROUP_SIZE
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME, get_tensor_shapes
from shardex.model.quantization import select_group_dtype

WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
GGUF_LINK_NAME = "shardex-weights.gguf"  # In a directory from `gguf_directory`.
# Old checkpoints store this buffer; transformers ignores it and derives it from config.json.
_IGNORED_TENSOR_SUFFIX = ".rotary_emb.inv_freq"
_SCALE_SUFFIX = "_scale_inv"  # Follows the name of an FP8 matrix.
_EXPERT_STACK_PARTS = {"gate_up_proj": ("gate_proj", "up_proj"), "down_proj": ("down_proj",)}
_TEXT_MODEL_PREFIXES = ("language_model.", "model.language_model.", "lm_head.")  # In a multimodal checkpoint.


class Checkpoint(NamedTuple):
    config: ModelConfig
    tensors: dict[str, StoredTensor]  # Exactly the tensors of the architecture.


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def open_checkpoint(directory: Path) -> Checkpoint:
    """Raise InvalidInputError, naming the file, setting or tensor, unless a block computes this model correctly."""
    config = read_config(directory)
    if (link := directory / GGUF_LINK_NAME).is_symlink():
        from shardex.model.checkpoints.gguf_input.tensors import locate_gguf_tensors  # Only publishers need gguf.

        return Checkpoint(config, locate_gguf_tensors(directory / link.readlink(), config.architecture))
    tensors: dict[str, StoredTensor] = {}
    for file_name in _list_weight_files(directory):
        for tensor in _locate_tensors(directory / file_name, allows_fp8=config.fp8_block_shape is not None):
            name = tensor.extent.tensor_name
            if config.is_multimodal:
                if not name.startswith(_TEXT_MODEL_PREFIXES):
                    continue
                name = name.removeprefix("language_model.").replace("model.language_model.", "model.")
            # `shardex fetch` exports a tied embedding twice.
            if name in tensors and not (config.architecture.has_tied_embeddings and name == EMBEDDING_NAME):
                other_path = tensors[name].extent.path
                raise InvalidInputError(f"{tensor.extent.path}: tensor {name} is also in {other_path.name}")
            tensors[name] = tensor
    if FAMILIES[config.architecture.family].has_prediction_layer:
        prefix = f"model.layers.{config.architecture.layer_count}."
        tensors = {name: tensor for name, tensor in tensors.items() if not name.startswith(prefix)}
    if config.architecture.recurrence:  # Like transformers, ignore the prediction layer.
        tensors = dict(_split_expert_stacks(tensors, config.architecture))
        tensors = {name: tensor for name, tensor in tensors.items() if not name.startswith("mtp.")}
    if config.fp8_block_shape:
        _attach_scales(tensors, config.fp8_block_shape)
    if config.architecture.has_tied_embeddings and EMBEDDING_NAME not in tensors and OUTPUT_HEAD_NAME in tensors:
        tensors[EMBEDDING_NAME] = tensors.pop(OUTPUT_HEAD_NAME)
    if OUTPUT_HEAD_NAME in tensors:
        # Like transformers, prefer a stored output head to tie_word_embeddings.
        architecture = msgspec.structs.replace(config.architecture, has_tied_embeddings=False)
        config = msgspec.structs.replace(config, architecture=architecture)
    _check_shapes(directory, config, tensors)
    return Checkpoint(config, tensors)


def quantize_checkpoint(checkpoint: Checkpoint, quantization: Quantization) -> Checkpoint:
    """Return a checkpoint whose matrices are quantized as they are read."""
    tensors = {
        name: StoredTensor(extent.replace_group_dtype(select_group_dtype(quantization, name, shape)), shape)
        for name, (extent, shape) in checkpoint.tensors.items()
    }
    return Checkpoint(checkpoint.config, tensors)


def map_tensors(checkpoint: Checkpoint, names: Iterable[str]) -> dict[str, Array]:
    """Return tensors by their names in a block: memory-mapped, unless they need a conversion."""
    tensors = {name: checkpoint.tensors[name] for name in names}
    files = {path: np.memmap(path, mode="r") for path in {tensor.extent.path for tensor in tensors.values()}}
    arrays: dict[str, Array] = {}
    for name, (extent, shape) in tensors.items():
        if extent.scales or extent.values or extent.group_dtype:
            content = memoryview(bytearray(extent.packed_size_bytes))
            for offset in range(0, len(content), CHUNK_SIZE_BYTES):
                extent.read_into(content[offset : offset + CHUNK_SIZE_BYTES], offset)
        else:
            content = files[extent.path].data[extent.offset : extent.offset + extent.size_bytes]
        arrays[name] = safetensors_format.view_tensor(content, name, *get_packed_form(extent, shape))
    return arrays


def get_packed_form(extent: Extent, shape: tuple[int, ...]) -> tuple[str, tuple[int, ...]]:
    """Return the dtype and the shape that a block's file states for a tensor."""
    if extent.group_dtype is None:
        return extent.dtype, shape
    return safetensors_format.QUANTIZED_DTYPE_NAME, (shape[0], shape[1] // GROUP_SIZE, extent.group_dtype.itemsize)


def _list_weight_files(directory: Path) -> list[str]:
    if (directory / WEIGHTS_FILE_NAME).exists():
        return [WEIGHTS_FILE_NAME]
    if not (directory / INDEX_FILE_NAME).exists():
        raise InvalidInputError(
            f"{directory} has neither {WEIGHTS_FILE_NAME} nor {INDEX_FILE_NAME}; {describe_missing_files(directory)}"
        )
    return read_index(directory)


def read_index(directory: Path) -> list[str]:
    """Return the names of the weight files that the index lists."""
    index_path = directory / INDEX_FILE_NAME
    file_names = sorted(set(read_json(index_path, _Index).weight_map.values()))
    for file_name in file_names:
        if "/" in file_name or "\0" in file_name:
            raise InvalidInputError(f"{index_path}: {file_name!r} is not a file name in the model directory")
    return file_names


def _locate_tensors(path: Path, allows_fp8: bool) -> list[StoredTensor]:
    try:
        with path.open("rb") as file:
            data_offset = safetensors_format.get_data_offset(file.read(safetensors_format.LENGTH_SIZE_BYTES))
            file.seek(0)
            header = safetensors_format.parse_header(file.read(data_offset), path.stat().st_size, allows_fp8)
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return [
        StoredTensor(Extent(path, data_offset + info.data_offsets[0], info.size_bytes, name, info.dtype), info.shape)
        for name, info in header.items()
        if not name.endswith(_IGNORED_TENSOR_SUFFIX)
    ]


def _split_expert_stacks(
    tensors: dict[str, StoredTensor], architecture: Architecture
) -> Iterator[tuple[str, StoredTensor]]:
    """Yield `tensors`, with one matrix per expert in place of Qwen3.5's tensors that hold all experts of a layer."""
    expert_count = architecture.experts.count if architecture.experts else 0
    for name, (extent, shape) in tensors.items():
        module, _, kind = name.rpartition(".")
        parts = _EXPERT_STACK_PARTS.get(kind, ()) if module.endswith(".mlp.experts") else ()
        if not parts or len(shape) != 3 or shape[0] != expert_count or shape[1] % len(parts):
            yield name, StoredTensor(extent, shape)
            continue
        for index, (expert_index, part) in enumerate(itertools.product(range(expert_count), parts)):
            if (part_name := f"{module}.{expert_index}.{part}.weight") in tensors:
                raise InvalidInputError(f"{extent.path}: tensor {part_name} is also in {name}")
            size_bytes = extent.size_bytes // (expert_count * len(parts))
            part_extent = extent._replace(offset=extent.offset + index * size_bytes, size_bytes=size_bytes)
            yield part_name, StoredTensor(part_extent, (shape[1] // len(parts), shape[2]))


def _attach_scales(tensors: dict[str, StoredTensor], block_shape: tuple[int, int]) -> None:
    """Replace each FP8 matrix and its scales with one tensor that is read as bfloat16."""
    for name, (extent, shape) in list(tensors.items()):
        if extent.dtype != safetensors_format.FP8_DTYPE_NAME:
            continue
        if len(shape) != 2 or (scales := tensors.pop(name + _SCALE_SUFFIX, None)) is None:
            raise InvalidInputError(f"{extent.path}: FP8 tensor {name} must be a matrix with {name}{_SCALE_SUFFIX}")
        expected_shape = tuple(-(-size // length) for size, length in zip(shape, block_shape, strict=True))
        if scales.shape != expected_shape or scales.extent.dtype not in safetensors_format.VALUE_DTYPES:
            raise InvalidInputError(
                f"{scales.extent.path}: tensor {name}{_SCALE_SUFFIX} has shape={scales.shape} and "
                f"dtype={scales.extent.dtype}; weight_block_size implies {expected_shape}, in F32, F16 or BF16"
            )
        fp8_scales = Fp8Scales(scales.extent, block_shape, shape[1])
        tensors[name] = StoredTensor(
            extent._replace(size_bytes=2 * extent.size_bytes, dtype="BF16", scales=fp8_scales), shape
        )


def _check_shapes(directory: Path, config: ModelConfig, tensors: dict[str, StoredTensor]) -> None:
    shapes = get_tensor_shapes(config.architecture, range(config.architecture.layer_count))
    for name, (extent, shape) in tensors.items():
        if name not in shapes:
            raise InvalidInputError(f"{extent.path}: tensor {name} is not part of the model in config.json")
        if shape != shapes[name]:
            raise InvalidInputError(
                f"{extent.path}: tensor {name} has shape={shape}; config.json implies {shapes[name]}"
            )
    if missing_names := [name for name in shapes if name not in tensors]:
        raise InvalidInputError(f"{directory}: tensor {missing_names[0]} is missing ({len(missing_names)} in total)")
