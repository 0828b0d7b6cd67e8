"""A GGUF model's tensors, under their Hugging Face names and in their order of rows.

Q8_0, Q4_0 and gpt-oss's MXFP4 keep their values. The kernels read no other quantized type, so that becomes Q8_0.
"""

import math
import re
from collections.abc import Callable
from pathlib import Path

import gguf
import numpy as np
from gguf import GGMLQuantizationType as GgufType

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture, Recurrence
from shardex.model.arrays import Array
from shardex.model.checkpoints.gguf_input.reader import GgufModel, GgufTensor, read_gguf
from shardex.model.checkpoints.gguf_input.recurrence import list_row_sources, list_value_heads
from shardex.model.checkpoints.gguf_input.settings import ORIGINAL_ADVICE, ROPE_DIVISORS_NAME, check_rope_divisors
from shardex.model.checkpoints.packed_file import Extent, RowReader, StoredTensor
from shardex.model.checkpoints.safetensors_format import ITEM_SIZES_BYTES
from shardex.model.families import FAMILIES
from shardex.model.kernels.program import GROUP_SIZE
from shardex.model.layout import MXFP4_SUFFIXES, get_tensor_shapes
from shardex.model.quantization import MXFP4_DTYPE, Q4_DTYPE, Q8_DTYPE

_GROUP_DTYPES = {GgufType.Q8_0: Q8_DTYPE, GgufType.Q4_0: Q4_DTYPE}
_VALUE_TYPES = (GgufType.F32, GgufType.F16, GgufType.BF16)
_EXPERT_PATTERN = re.compile(r"(?<=\.experts\.)([0-9]+)\.")
_STACK_PATTERN = re.compile(r"(.*\.experts\.)(gate_up|down)_proj_(blocks|scales|bias)")
_DELTA_NET_PATTERN = re.compile(r"model\.layers\.([0-9]+)\.linear_attn\.([^.]+).*")

ReadRows = Callable[[Array], Array]


def locate_gguf_tensors(path: Path, architecture: Architecture) -> dict[str, StoredTensor]:
    """Raise InvalidInputError unless the file has exactly the tensors of `architecture`."""
    model = read_gguf(path)
    try:
        locator = _Locator(model, architecture)
        shapes = get_tensor_shapes(architecture, range(architecture.layer_count))
        tensors = {name: StoredTensor(locator.create_extent(name, shape), shape) for name, shape in shapes.items()}
        if divisors := model.tensors.get(ROPE_DIVISORS_NAME):
            check_rope_divisors(divisors.data, architecture)
        for name in sorted(model.tensors.keys() - locator.used_names - {ROPE_DIVISORS_NAME}):
            is_predicting = FAMILIES[architecture.family].has_prediction_layer or architecture.recurrence
            if not (is_predicting and name.startswith(f"blk.{architecture.layer_count}.")):
                raise InvalidInputError(f"tensor {name} is not supported; {ORIGINAL_ADVICE}")
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return tensors


class _Locator:
    def __init__(self, model: GgufModel, architecture: Architecture) -> None:
        self._tensors, self._architecture = model.tensors, architecture
        self._gguf_name = model.metadata["general.architecture"]
        (gguf_architecture,) = (key for key, name in gguf.MODEL_ARCH_NAMES.items() if name == self._gguf_name)
        self._names = gguf.get_tensor_name_map(gguf_architecture, architecture.layer_count)
        self.used_names: set[str] = set()

    def create_extent(self, name: str, shape: tuple[int, ...]) -> Extent:
        if match := _STACK_PATTERN.fullmatch(name):
            return self._create_stack_extent(name, shape, *match.groups())
        if (match := _DELTA_NET_PATTERN.fullmatch(name)) and (recurrence := self._architecture.recurrence):
            return self._create_delta_net_extent(name, shape, recurrence, f"blk.{match[1]}.", match[2])
        first_row = 0
        if (match := _EXPERT_PATTERN.search(name)) and (experts := self._architecture.experts):
            tensor = self._find_tensor(_EXPERT_PATTERN.sub("", name), (experts.count, *shape))
            first_row = int(match[1]) * shape[0]
        else:
            tensor = self._find_tensor(name.replace(".sinks", ".sinks.weight").replace("_bias", ".bias"), shape)
        rows, head_size = _view_rows(tensor), self._architecture.head_size
        is_interleaved = self._gguf_name == "llama" and name.endswith((".q_proj.weight", ".k_proj.weight"))

        def read_rows(indices: Array) -> Array:
            if is_interleaved:  # llama.cpp rotates adjacent channels, rather than a head's halves.
                half, channel = np.divmod(indices % head_size, head_size // 2)
                indices = indices // head_size * head_size + 2 * channel + half
            selected: Array = rows[first_row + indices]
            return selected

        if name.endswith("norm.weight") and (offset := FAMILIES[self._architecture.family].gain_offset):
            return _create_extent(tensor, name, shape, read_rows, lambda gains: gains - offset)
        return _create_extent(tensor, name, shape, read_rows)

    def _create_delta_net_extent(
        self, name: str, shape: tuple[int, ...], recurrence: Recurrence, prefix: str, module: str
    ) -> Extent:
        heads = list_value_heads(recurrence, self._gguf_name)
        if sources := list_row_sources(recurrence, heads).get(module):
            source = next((each for each in sources if f"{prefix}{each.name}.weight" in self._tensors), sources[0])
            tensor = self._find_tensor(f"{prefix}{source.name}.weight", (source.row_count, shape[-1]))
            return _create_extent(tensor, name, shape, lambda indices: _view_rows(tensor)[source.indices[indices]])

        def order_heads(rows: Array) -> Array:
            ordered: Array = rows.reshape(len(rows), len(heads), -1)[:, heads].reshape(rows.shape)
            return ordered

        tensor = self._find_tensor(name.replace("dt_bias", "dt_proj.bias"), shape)
        read_rows = _view_rows(tensor).__getitem__
        if module == "norm":
            return _create_extent(tensor, name, shape, read_rows)
        if module == "A_log":
            return _create_extent(tensor, name, shape, read_rows, lambda rates: np.log(-order_heads(rates)))
        if shape[-1] // len(heads) % gguf.GGML_QUANT_SIZES[tensor.gguf_type][0]:  # A group spans several heads.
            return _create_extent(tensor, name, shape, read_rows, order_heads)
        return _create_extent(tensor, name, shape, lambda indices: order_heads(read_rows(indices)))

    def _create_stack_extent(self, name: str, shape: tuple[int, ...], prefix: str, matrices: str, part: str) -> Extent:
        """Return one of gpt-oss's tensors, for which `layout.py` gives the layout."""
        names = [f"{prefix}{each}_proj.{'bias' if part == 'bias' else 'weight'}" for each in matrices.split("_")]
        value_shape = (shape[0], shape[1] // len(names), *(GROUP_SIZE * count for count in shape[2:3]))
        tensors = [self._find_tensor(each, value_shape) for each in names]
        expected_type = GgufType.F32 if part == "bias" else GgufType.MXFP4
        if any(tensor.gguf_type != expected_type for tensor in tensors):
            raise InvalidInputError(f"the tensors of {name} are not {expected_type.name}; {ORIGINAL_ADVICE}")
        sources = [tensor.data.reshape(math.prod(value_shape[:2]), -1) for tensor in tensors]

        def read_rows(indices: Array) -> Array:
            rows = np.empty((len(indices), sources[0].shape[1]), sources[0].dtype)
            for index, source in enumerate(sources):
                is_selected = indices % len(sources) == index
                rows[is_selected] = source[indices[is_selected] // len(sources)]
            return rows if part == "bias" else _split_mxfp4_groups(rows, part)

        dtype = "U8" if name.endswith(MXFP4_SUFFIXES) else "F32"
        reader = RowReader(math.prod(shape[2:]) * ITEM_SIZES_BYTES[dtype], read_rows)
        return Extent(tensors[0].path, 0, math.prod(shape[:2]) * reader.row_size_bytes, name, dtype, values=reader)

    def _find_tensor(self, name: str, shape: tuple[int, ...]) -> GgufTensor:
        gguf_name = self._names.get_name(name, try_suffixes=(".weight", ".bias")) or name
        if (tensor := self._tensors.get(gguf_name)) is None:
            raise InvalidInputError(f"tensor {gguf_name} is missing; {ORIGINAL_ADVICE}")
        if shape not in (tensor.shape, (1, *tensor.shape)):  # Some converters drop an axis of length 1.
            raise InvalidInputError(f"tensor {gguf_name} has shape={tensor.shape}; the settings imply {shape}")
        self.used_names.add(gguf_name)
        return tensor


def _view_rows(tensor: GgufTensor) -> Array:
    return tensor.data.reshape(-1, tensor.data.shape[-1])


def _create_extent(
    tensor: GgufTensor,
    name: str,
    shape: tuple[int, ...],
    read_rows: ReadRows,
    convert_rows: Callable[[Array], Array] | None = None,
) -> Extent:
    """`convert_rows` maps the float32 values of the file's rows to those of the original model."""
    is_copied = tensor.gguf_type in _VALUE_TYPES and not convert_rows
    dtype = tensor.gguf_type.name if is_copied else "F32"
    row_size_bytes = shape[-1] * ITEM_SIZES_BYTES[dtype]
    extent = Extent(tensor.path, 0, math.prod(shape[:-1]) * row_size_bytes, name, dtype)
    if is_copied:
        return extent._replace(values=RowReader(row_size_bytes, read_rows))

    @np.errstate(all="ignore")  # Packing refuses a non-finite weight.
    def read_values(indices: Array) -> Array:
        try:  # gguf loops in Python over every 16 rows.
            values = gguf.dequantize(read_rows(indices).reshape(1, -1), tensor.gguf_type)
        except NotImplementedError:
            raise InvalidInputError(
                f"{tensor.path}: the type {tensor.gguf_type.name} of {name} is not supported; {ORIGINAL_ADVICE}"
            ) from None
        return convert_rows(values.reshape(len(indices), -1)) if convert_rows else values

    extent = extent._replace(values=RowReader(row_size_bytes, read_values))
    if len(shape) != 2:
        return extent
    if tensor.gguf_type not in _GROUP_DTYPES or convert_rows:
        return extent._replace(group_dtype=Q8_DTYPE)
    return extent._replace(
        group_dtype=_GROUP_DTYPES[tensor.gguf_type], groups=RowReader(tensor.data.shape[-1], read_rows)
    )


def _split_mxfp4_groups(rows: Array, part: str) -> Array:
    """In GGUF, a scale precedes its codes, whose byte `i` holds the inputs `i` and `i + 16`."""
    groups = rows.reshape(-1, MXFP4_DTYPE.itemsize)
    if part == "scales":
        return groups[:, 0]
    codes = np.concatenate([groups[:, 1:] & 15, groups[:, 1:] >> 4], 1)
    blocks: Array = codes[:, ::2] | codes[:, 1::2] << 4
    return blocks
