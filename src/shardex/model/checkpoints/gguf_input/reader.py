"""The metadata and the memory-mapped tensors of a GGUF model, which may be split into several files."""

import functools
import re
from pathlib import Path
from typing import Any, NamedTuple

import gguf

from shardex.errors import InvalidInputError
from shardex.model.arrays import Array

MAX_METADATA_VALUE_COUNT = 1 << 22  # Each token, token type and merge is one.
SPLIT_PATTERN = re.compile(r"-([0-9]{5})-of-([0-9]{5})\.gguf$")


class GgufTensor(NamedTuple):
    path: Path
    gguf_type: gguf.GGMLQuantizationType
    shape: tuple[int, ...]  # Of the values.
    data: Array  # If it is quantized, its last axis is bytes.


class GgufModel(NamedTuple):
    metadata: dict[str, Any]
    tensors: dict[str, GgufTensor]


class _BoundedReader(gguf.GGUFReader):
    """The base class follows an array's stated length, even past the end of the file."""

    _value_count = 0

    def _get_field_parts(self, orig_offs: int, raw_type: int) -> Any:
        self._value_count += 1
        if orig_offs >= len(self.data) or self._value_count > MAX_METADATA_VALUE_COUNT:
            raise ValueError(f"the metadata is truncated, or has over {MAX_METADATA_VALUE_COUNT} values")
        return super()._get_field_parts(orig_offs, raw_type)


def read_gguf(path: Path) -> GgufModel:
    """`path` is the model's only file, or any of its parts. The caller must not change the result."""
    paths = [path]
    if match := SPLIT_PATTERN.search(path.name):
        stem, count = path.name[: match.start()], int(match[2])
        paths = [path.with_name(f"{stem}-{index + 1:05}-of-{count:05}.gguf") for index in range(max(count, 1))]
    parts = []
    for part_path in paths:
        try:
            parts.append(_read_part(part_path, part_path.stat().st_mtime_ns))
        except OSError as error:
            raise InvalidInputError(f"{part_path}: {error.strerror}") from None
        except (ValueError, LookupError, OverflowError, RecursionError) as error:
            raise InvalidInputError(f"{part_path} is not a whole GGUF file: {error}") from None
    return GgufModel(parts[0].metadata, {name: tensor for part in parts for name, tensor in part.tensors.items()})


@functools.lru_cache(maxsize=8)  # Reading a vocabulary takes seconds.
def _read_part(path: Path, _modified_at_ns: int) -> GgufModel:
    reader = _BoundedReader(path)
    if reader.byte_order != "I":
        raise ValueError("its byte order is not that of this machine")
    metadata = {
        # The shortest decimal form restores a setting such as 1e-5.
        name: float(str(field.parts[-1][0])) if field.types == [gguf.GGUFValueType.FLOAT32] else field.contents()
        for name, field in reader.fields.items()
    }
    tensors = {
        each.name: GgufTensor(path, each.tensor_type, tuple(reversed(each.shape.tolist())), each.data)
        for each in reader.tensors
    }
    return GgufModel(metadata, tensors)
