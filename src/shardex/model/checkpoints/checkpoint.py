"""A Hugging Face model directory, checked and described without reading its weights."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from shardex.errors import InvalidInputError
from shardex.model.arrays import Array
from shardex.model.checkpoints import safetensors_format
from shardex.model.checkpoints.huggingface_config import ModelConfig, describe_missing_files, read_config, read_json
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME, get_tensor_shapes

WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
# Old checkpoints store this buffer; transformers ignores it and derives it from config.json.
_IGNORED_TENSOR_SUFFIX = ".rotary_emb.inv_freq"
_TEXT_MODEL_PREFIXES = ("language_model.", "model.language_model.", "lm_head.")  # In a multimodal checkpoint.


class StoredTensor(NamedTuple):
    name: str  # In its file, which may differ from its name in a block.
    path: Path
    offset: int
    info: safetensors_format.TensorInfo


class Checkpoint(NamedTuple):
    config: ModelConfig
    tensors: dict[str, StoredTensor]  # Exactly the tensors of the architecture.


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def open_checkpoint(directory: Path) -> Checkpoint:
    """Raise InvalidInputError, naming the file, setting or tensor, unless a block computes this model correctly."""
    config = read_config(directory)
    tensors: dict[str, StoredTensor] = {}
    for file_name in _list_weight_files(directory):
        for tensor in _locate_tensors(directory / file_name).values():
            name = tensor.name
            if config.text_settings:
                if not name.startswith(_TEXT_MODEL_PREFIXES):
                    continue
                name = name.removeprefix("language_model.").replace("model.language_model.", "model.")
            # `shardex fetch` exports a tied embedding twice.
            if name in tensors and not (config.architecture.has_tied_embeddings and name == EMBEDDING_NAME):
                raise InvalidInputError(f"{tensor.path}: tensor {name} is also in {tensors[name].path.name}")
            tensors[name] = tensor
    if config.architecture.has_tied_embeddings and EMBEDDING_NAME not in tensors and OUTPUT_HEAD_NAME in tensors:
        tensors[EMBEDDING_NAME] = tensors.pop(OUTPUT_HEAD_NAME)
    if OUTPUT_HEAD_NAME in tensors:
        # Like transformers, prefer a stored output head to tie_word_embeddings.
        architecture = msgspec.structs.replace(config.architecture, has_tied_embeddings=False)
        config = msgspec.structs.replace(config, architecture=architecture)
    _check_shapes(directory, config, tensors)
    return Checkpoint(config, tensors)


def map_tensors(checkpoint: Checkpoint, names: Iterable[str]) -> dict[str, Array]:
    """Return memory-mapped tensors, by their names in a block."""
    tensors = {name: checkpoint.tensors[name] for name in names}
    paths = {tensor.path for tensor in tensors.values()}
    files = {path: safetensors_format.read_tensors(np.memmap(path, mode="r").data) for path in paths}
    return {name: files[tensor.path][tensor.name] for name, tensor in tensors.items()}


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


def _locate_tensors(path: Path) -> dict[str, StoredTensor]:
    try:
        with path.open("rb") as file:
            data_offset = safetensors_format.get_data_offset(file.read(safetensors_format.LENGTH_SIZE_BYTES))
            file.seek(0)
            header = safetensors_format.parse_header(file.read(data_offset), path.stat().st_size)
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return {
        name: StoredTensor(name, path, data_offset + info.data_offsets[0], info)
        for name, info in header.items()
        if not name.endswith(_IGNORED_TENSOR_SUFFIX)
    }


def _check_shapes(directory: Path, config: ModelConfig, tensors: dict[str, StoredTensor]) -> None:
    shapes = get_tensor_shapes(config.architecture, range(config.architecture.layer_count))
    for name, tensor in tensors.items():
        if name not in shapes:
            raise InvalidInputError(f"{tensor.path}: tensor {name} is not part of the model in config.json")
        if tensor.info.shape != shapes[name]:
            raise InvalidInputError(
                f"{tensor.path}: tensor {name} has shape={tensor.info.shape}; config.json implies {shapes[name]}"
            )
    if missing_names := [name for name in shapes if name not in tensors]:
        raise InvalidInputError(f"{directory}: tensor {missing_names[0]} is missing ({len(missing_names)} in total)")
