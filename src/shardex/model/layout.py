"""Which tensors each block holds, and how layers are divided among blocks."""

import itertools
import math

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture, BlockEntry, Manifest
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.kernels.program import KV_SCALE_SIZE_BYTES, PANEL_WIDTH, pad_to_panels, pad_value_size

EMBEDDING_NAME = "model.embed_tokens.weight"
OUTPUT_HEAD_NAME = "lm_head.weight"
# With fewer parameters, every block fits the smallest member, so balancing sizes would only cost time.
_MIN_SIZE_BALANCED_PARAMETER_COUNT = 1 << 31

Shapes = dict[str, tuple[int, ...]]


def get_tensor_shapes(architecture: Architecture, layers: range) -> Shapes:
    """Return the Hugging Face name and the shape of each tensor of the block that holds `layers`."""
    layer_shapes = _get_layer_shapes(architecture, list_mlp_names(architecture))
    shapes = _get_input_shapes(architecture, layers)
    for layer_index in layers:
        for name, shape in layer_shapes.items():
            shapes[f"model.layers.{layer_index}.{name}"] = shape
    return shapes | _get_output_shapes(architecture, layers)


def compute_loaded_size_bytes(architecture: Architecture, block: BlockEntry) -> int:
    """Return the memory of a block's weights: its file, with each matrix padded to whole panels.

    A publisher chooses the numbers of layers and experts, so the time must not depend on them.
    """
    layers = range(block.start_layer, block.stop_layer)
    outer_shapes = _get_input_shapes(architecture, layers) | _get_output_shapes(architecture, layers)
    mlp_count = architecture.experts.count if architecture.experts else 1
    mlp_padding_count = _count_padding(_get_mlp_shapes(architecture, _get_mlp_names(architecture, 0)))
    layer_padding_count = _count_padding(_get_layer_shapes(architecture, [])) + mlp_count * mlp_padding_count
    padding_count = _count_padding(outer_shapes) + len(layers) * layer_padding_count
    return block.file.size_bytes + VALUE_SIZE_BYTES * padding_count + (2 << 20)  # The last huge page.


def _count_padding(shapes: Shapes) -> int:
    return sum(-shape[0] % PANEL_WIDTH * shape[1] for shape in shapes.values() if len(shape) == 2)


def _get_input_shapes(architecture: Architecture, layers: range) -> Shapes:
    return {EMBEDDING_NAME: (architecture.vocabulary_size, architecture.hidden_size)} if layers.start == 0 else {}


def _get_output_shapes(architecture: Architecture, layers: range) -> Shapes:
    if layers.stop != architecture.layer_count:
        return {}
    head_name = EMBEDDING_NAME if architecture.has_tied_embeddings else OUTPUT_HEAD_NAME
    hidden_size = architecture.hidden_size
    return {"model.norm.weight": (hidden_size,), head_name: (architecture.vocabulary_size, hidden_size)}


def _get_mlp_shapes(architecture: Architecture, names: tuple[str, ...]) -> Shapes:
    hidden_size, intermediate_size = architecture.hidden_size, architecture.intermediate_size
    *input_names, down_name = names
    shapes: Shapes = dict.fromkeys(input_names, (2 * intermediate_size // len(input_names), hidden_size))
    return shapes | {down_name: (hidden_size, intermediate_size)}


def _get_layer_shapes(architecture: Architecture, mlp_names: list[tuple[str, ...]]) -> Shapes:
    hidden_size = architecture.hidden_size
    query_size = architecture.head_count * architecture.head_size
    key_size = architecture.kv_head_count * architecture.head_size
    family = FAMILIES[architecture.family]
    projection_sizes = {"q": query_size, "k": key_size, "v": key_size}
    if family.has_fused_projections:
        projection_sizes = {"qkv": query_size + 2 * key_size}
    shapes: Shapes = {
        "input_layernorm": (hidden_size,),
        **{f"self_attn.{name}_proj": (size, hidden_size) for name, size in projection_sizes.items()},
        "self_attn.o_proj": (hidden_size, query_size),
        "post_attention_layernorm": (hidden_size,),
    }
    if family.has_head_norms:
        shapes |= {f"self_attn.{name}_norm": (architecture.head_size,) for name in "qk"}
    if family.has_output_norms:
        shapes |= {f"{name}_feedforward_layernorm": (hidden_size,) for name in ("pre", "post")}
    if architecture.experts and family.expert_names:
        shapes[f"{family.expert_names.module}.gate"] = (architecture.experts.count, hidden_size)
    for names in mlp_names:
        shapes |= _get_mlp_shapes(architecture, names)
    biases = {f"self_attn.{name}_proj.bias": (size,) for name, size in projection_sizes.items()}
    return {f"{name}.weight": shape for name, shape in shapes.items()} | (biases if family.has_qkv_biases else {})


def list_mlp_names(architecture: Architecture) -> list[tuple[str, ...]]:
    """Return the gate, up and down matrix of a layer's MLP or of each expert. The first two may be fused."""
    mlp_count = architecture.experts.count if architecture.experts else 1
    return [_get_mlp_names(architecture, index) for index in range(mlp_count)]


def _get_mlp_names(architecture: Architecture, expert_index: int) -> tuple[str, ...]:
    family = FAMILIES[architecture.family]
    if architecture.experts and (names := family.expert_names):
        return tuple(f"{names.module}.experts.{expert_index}.{name}" for name in (names.gate, names.up, names.down))
    if family.has_fused_projections:
        return ("mlp.gate_up_proj", "mlp.down_proj")
    return ("mlp.gate_proj", "mlp.up_proj", "mlp.down_proj")


def partition_layers(architecture: Architecture, block_count: int) -> list[range]:
    """Divide the layers into `block_count` non-empty blocks so that the largest cost is minimal.

    A block's cost is its share of the model's time or, if that is larger, of a large model's size. Time is counted in
    multiplications per generated token, which include the output head, but neither the embedding nor idle experts.
    """
    layer_count = architecture.layer_count
    if block_count > layer_count:
        raise InvalidInputError(f"block_count={block_count} exceeds layer_count={layer_count}")
    head_size = architecture.vocabulary_size * architecture.hidden_size  # Also the embedding's.
    layer_size = sum(map(math.prod, _get_layer_shapes(architecture, list_mlp_names(architecture)).values()))
    layer_time = architecture.layer_parameter_count + 2 * architecture.hidden_size  # With the two norms.
    total_size, total_time = layer_count * layer_size + 2 * head_size, layer_count * layer_time + head_size
    layer_counts = [1] * block_count

    def compute_next_cost(index: int) -> float:
        count, is_last = layer_counts[index] + 1, index == block_count - 1
        time_share = (count * layer_time + is_last * head_size) / total_time
        size_share = (count * layer_size + ((index == 0) + is_last) * head_size) / total_size
        return max(time_share, size_share) if total_size >= _MIN_SIZE_BALANCED_PARAMETER_COUNT else time_share

    for _ in range(layer_count - block_count):
        layer_counts[min(range(block_count), key=compute_next_cost)] += 1
    return [range(*bounds) for bounds in itertools.pairwise(itertools.accumulate(layer_counts, initial=0))]


def compute_kv_size_bytes(manifest: Manifest, layer_count: int, position_count: int) -> int:
    """Return the size of the pages that hold the keys and values of `position_count` positions."""
    architecture = manifest.architecture
    channel_count = architecture.head_size + pad_value_size(architecture.head_size)
    head_size_bytes = VALUE_SIZE_BYTES * channel_count
    if manifest.contract.is_kv_int16:
        head_size_bytes = 2 * (channel_count + KV_SCALE_SIZE_BYTES)
    return layer_count * architecture.kv_head_count * head_size_bytes * pad_to_panels(position_count)
