"""Exporting a published model as a Hugging Face directory."""

import asyncio
import contextlib
import json
import math
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from shardex.errors import InvalidInputError
from shardex.files import sync_directory, write_atomically
from shardex.manifest.schema import Manifest, VerifiedManifest
from shardex.model.checkpoints.checkpoint import INDEX_FILE_NAME
from shardex.model.checkpoints.safetensors_format import encode_header, read_tensors
from shardex.model.execution.matrix import iterate_row_slices
from shardex.model.layout import MXFP4_SUFFIXES, get_tensor_shapes
from shardex.model.quantization import get_value_shape, widen_values
from shardex.model.text.tokenizer_config import get_source_path
from shardex.node.directory import hold_lock
from shardex.node.loading import ProgressCallback
from shardex.node.runtime import Node

# A signed model must not be able to place code or a pickle where transformers would find it.
_EXPORTED_SUFFIXES = (".safetensors", ".json", ".jinja")


async def export_model(
    node: Node, manifest: VerifiedManifest, output_directory: Path, on_progress: ProgressCallback | None = None
) -> None:
    """Download every file, verified. `output_directory` must be absent or empty, and is never left incomplete."""
    output_directory = output_directory.resolve()
    if output_directory.exists() and (not output_directory.is_dir() or any(output_directory.iterdir())):
        raise InvalidInputError(f"output_directory={output_directory} exists and is not an empty directory")
    # The last step replaces the directory.
    if output_directory.is_mount() or (output_directory.exists() and output_directory.samefile(".")):
        raise InvalidInputError(
            f"output_directory={output_directory} is a mount point or the working directory; name a subdirectory of it"
        )
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    files = [file for file in manifest.content.files if file.path.endswith(_EXPORTED_SUFFIXES)]
    with _create_staging_directory(output_directory) as directory:
        output_paths = {file: directory / get_source_path(file.path) for file in files}
        for path in output_paths.values():
            path.parent.mkdir(exist_ok=True)
            path.touch()
        await node.swarm.export(manifest, output_paths, on_progress)
        node.trust.require(manifest)
        for block in manifest.content.blocks:
            await asyncio.to_thread(_dequantize_file, directory / block.file.path)
        write_atomically(directory / INDEX_FILE_NAME, _encode_index(manifest.content, directory))
        (directory / INDEX_FILE_NAME).chmod((directory / files[0].path).stat().st_mode)
        directory.rename(output_directory)
    sync_directory(output_directory.parent)


@contextlib.contextmanager
def _create_staging_directory(output_directory: Path) -> Iterator[Path]:
    """Yield an empty directory beside `output_directory`, in place of any that a killed export left."""
    parent = output_directory.with_name(f".{output_directory.name}.partial")
    parent.mkdir(exist_ok=True)
    with hold_lock(parent / "lock"):
        directory = parent / "model"
        try:
            if directory.exists():
                shutil.rmtree(directory)
            directory.mkdir()
            yield directory
        finally:
            shutil.rmtree(parent)


def _dequantize_file(path: Path) -> None:
    """Transformers cannot read Q8_0 or Q4_0, so a file with them gets exact float32 values, except for MXFP4."""
    tensors = read_tensors(np.memmap(path, mode="r").data)
    if not any(tensor.dtype.names for tensor in tensors.values()):
        return
    path.unlink()  # The mapping keeps the content.
    with path.open("wb") as file:
        dtypes = {name: "U8" if name.endswith(MXFP4_SUFFIXES) else "F32" for name in tensors}
        file.write(encode_header({name: (dtypes[name], get_value_shape(tensor)) for name, tensor in tensors.items()}))
        for name, tensor in tensors.items():
            for rows in iterate_row_slices(len(tensor), math.prod(get_value_shape(tensor)[1:])):
                file.write((tensor[rows] if dtypes[name] == "U8" else widen_values(tensor[rows])).data)
        file.flush()
        os.fsync(file.fileno())


def _encode_index(manifest: Manifest, directory: Path) -> bytes:
    weight_map = {
        name: block.file.path
        for block in manifest.blocks
        for name in get_tensor_shapes(manifest.architecture, range(block.start_layer, block.stop_layer))
    }
    metadata = {"total_size": sum((directory / block.file.path).stat().st_size for block in manifest.blocks)}
    return json.dumps({"metadata": metadata, "weight_map": weight_map}, indent=2).encode()
