"""Which tensors each block holds, and how layers are divided among blocks.

A layer is dense, with one MLP, or routed, with experts and perhaps a shared MLP. MXFP4 experts keep the tensors of
gpt-oss: `gate_up_proj` and `down_proj` each have `_blocks`, `_scales` and `_bias`, whose first two axes are (expert,
row). The rows of `gate_up_proj` alternate between the gate and `up`.

A layer also has either attention or a gated delta-net. The latter's projections are separate, or fused into
`in_proj_qkvz` and `in_proj_ba`, whose rows are grouped by key head. Beside it, each head of `q_proj` precedes its gate.
"""

import functools
import itertools
import math
import operator

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture, BlockEntry, Recurrence
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.kernels.program import (
    GROUP_SIZE,
    PANEL_WIDTH,
)

EMBEDDING_NAME = "model.embed_tokens.weight"
OUTPUT_HEAD_NAME = "lm_head.weight"
MXFP4_SUFFIXES = ("_proj_blocks", "_proj_scales")  # Of the tensors that hold bytes rather than values.
SHARED_GATE_NAME = "mlp.shared_expert_gate.weight"
# Routers and gates are small, and each of their outputs scales a whole expert or head.
UNQUANTIZED_SUFFIXES = (
    *(".gate.weight", ".router.weight", SHARED_GATE_NAME),
    *(".in_proj_a.weight", ".in_proj_b.weight", ".in_proj_ba.weight"),
)
# With fewer parameters, every block fits the smallest member, so balancing sizes would only cost time.
_MIN_SIZE_BALANCED_PARAMETER_COUNT = 1 << 31

Shapes = dict[str, tuple[int, ...]]


def get_tensor_shapes(architecture: Architecture, layers: range) -> Shapes:
    """Return the Hugging Face name and the shape of each tensor of the block that holds `layers`."""
    get_shapes = functools.cache(functools.partial(_get_layer_shapes, architecture))
    shapes = _get_input_shapes(architecture, layers)
    for layer_index in layers:
        kind = architecture.is_routed(layer_index), architecture.get_recurrence(layer_index) is not None
        for name, shape in get_shapes(*kind).items():
            shapes[f"model.layers.{layer_index}.{name}"] = shape
    return shapes | _get_output_shapes(architecture, layers)


def compute_loaded_size_bytes(architecture: Architecture, block: BlockEntry) -> int:
    """Return the memory of a block's weights: its file, with each matrix padded to whole panels.

    A publisher chooses the numbers of layers and experts, so the time must not depend on them.
    """
    layers = range(block.start_layer, block.stop_layer)
    outer_shapes = _get_input_shapes(architecture, layers) | _get_output_shapes(architecture, layers)
    routed_count = architecture.count_routed_layers(layers)
    padding_count = _count_padding(outer_shapes)
    padding_count += (len(layers) - routed_count) * _count_padding(_get_common_shapes(architecture, False))
    if experts := architecture.experts:
        expert_shapes = _get_mlp_shapes(architecture, get_expert_names(architecture, 0), architecture.intermediate_size)
        padding_count += routed_count * _count_padding(_get_common_shapes(architecture, True))
        padding_count += routed_count * experts.count * _count_padding(expert_shapes)
    if recurrence := architecture.recurrence:
        mixers = _get_recurrent_shapes(architecture, recurrence), _get_attention_shapes(architecture)
        padding_count += architecture.count_recurrent_layers(layers) * operator.sub(*map(_count_padding, mixers))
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


def _get_mlp_shapes(architecture: Architecture, names: tuple[str, ...], intermediate_size: int) -> Shapes:
    *input_names, down_name = (f"{name}.weight" for name in names)
    shapes: Shapes = dict.fromkeys(input_names, (2 * intermediate_size // len(input_names), architecture.hidden_size))
    return shapes | {down_name: (architecture.hidden_size, intermediate_size)}


def _get_layer_shapes(architecture: Architecture, is_routed: bool, is_recurrent: bool = False) -> Shapes:
    shapes, experts = _get_common_shapes(architecture, is_routed, is_recurrent), architecture.experts
    hidden_size, size = architecture.hidden_size, architecture.intermediate_size
    if not (is_routed and experts):
        return shapes
    if FAMILIES[architecture.family].has_mxfp4_experts:
        for name, row_count, input_size in (("gate_up", 2 * size, hidden_size), ("down", hidden_size, size)):
            prefix, group_shape = f"mlp.experts.{name}_proj", (experts.count, row_count, input_size // GROUP_SIZE)
            shapes[f"{prefix}_blocks"] = (*group_shape, GROUP_SIZE // 2)
            shapes |= {f"{prefix}_scales": group_shape, f"{prefix}_bias": group_shape[:2]}
    else:
        for index in range(experts.count):
            shapes |= _get_mlp_shapes(architecture, get_expert_names(architecture, index), size)
    return shapes


def _get_projection_sizes(architecture: Architecture) -> dict[str, int]:
    query_size = architecture.head_count * architecture.head_size
    key_size = architecture.kv_head_count * architecture.head_size
    if FAMILIES[architecture.family].has_fused_projections:
        return {"qkv": query_size + 2 * key_size}
    return {"q": 2 * query_size if architecture.recurrence else query_size, "k": key_size, "v": key_size}


def _get_attention_shapes(architecture: Architecture) -> Shapes:
    hidden_size, sizes = architecture.hidden_size, _get_projection_sizes(architecture)
    shapes: Shapes = {f"self_attn.{name}_proj.weight": (size, hidden_size) for name, size in sizes.items()}
    return shapes | {"self_attn.o_proj.weight": (hidden_size, architecture.head_count * architecture.head_size)}


def _get_recurrent_shapes(architecture: Architecture, recurrence: Recurrence) -> Shapes:
    hidden_size, head_count, width = architecture.hidden_size, recurrence.value_head_count, recurrence.value_width
    sizes = {"qkv": recurrence.channel_count, "z": width, "b": head_count, "a": head_count}
    if FAMILIES[architecture.family].recurrent_projections == "fused":
        sizes = {"qkvz": recurrence.channel_count + width, "ba": 2 * head_count}
    return {
        **{f"linear_attn.in_proj_{name}.weight": (size, hidden_size) for name, size in sizes.items()},
        "linear_attn.conv1d.weight": (recurrence.channel_count, 1, recurrence.convolution_length),
        "linear_attn.A_log": (head_count,),
        "linear_attn.dt_bias": (head_count,),
        "linear_attn.norm.weight": (recurrence.value_size,),
        "linear_attn.out_proj.weight": (hidden_size, width),
    }


def _get_common_shapes(architecture: Architecture, is_routed: bool, is_recurrent: bool = False) -> Shapes:
    """Return a layer's tensors other than its experts. Their order is part of a manifest's ID."""
    hidden_size, family = architecture.hidden_size, FAMILIES[architecture.family]
    recurrence = architecture.recurrence if is_recurrent else None
    shapes: Shapes = {
        "input_layernorm.weight": (hidden_size,),
        **(_get_recurrent_shapes(architecture, recurrence) if recurrence else _get_attention_shapes(architecture)),
        "post_attention_layernorm.weight": (hidden_size,),
    }
    if family.has_head_norms and not recurrence:
        shapes |= {f"self_attn.{name}_norm.weight": (architecture.head_size,) for name in "qk"}
    if family.has_output_norms:
        shapes |= {f"{name}_feedforward_layernorm.weight": (hidden_size,) for name in ("pre", "post")}
    if is_routed and (experts := architecture.experts) and (names := family.expert_names):
        router_name = f"{names.module}.{names.router}"
        shapes[f"{router_name}.weight"] = (experts.count, hidden_size)
        if family.has_mxfp4_experts:
            shapes[f"{router_name}.bias"] = (experts.count,)
        if family.has_sigmoid_router:
            shapes[f"{router_name}.e_score_correction_bias"] = (experts.count,)
    if mlp_size := architecture.get_mlp_size(is_routed):
        shapes |= _get_mlp_shapes(architecture, get_mlp_names(architecture, is_routed), mlp_size)
        if is_routed and family.has_gated_shared_mlp:
            shapes[SHARED_GATE_NAME] = (1, hidden_size)
    if family.has_qkv_biases:
        shapes |= {f"self_attn.{name}_proj.bias": (size,) for name, size in _get_projection_sizes(architecture).items()}
    if family.has_output_biases:
        shapes["self_attn.o_proj.bias"] = (hidden_size,)
    if family.has_sinks:
        shapes["self_attn.sinks"] = (architecture.head_count,)
    return shapes


def get_mlp_names(architecture: Architecture, is_routed: bool) -> tuple[str, ...]:
    """Return the gate, up and down matrix of a layer's dense or shared MLP. The first two may be fused."""
    family = FAMILIES[architecture.family]
    names = ("gate_up", "down") if family.has_fused_projections else ("gate", "up", "down")
    shared_module = "mlp.shared_expert" if family.has_gated_shared_mlp else "mlp.shared_experts"
    return tuple(f"{shared_module if is_routed else 'mlp'}.{name}_proj" for name in names)


def get_expert_names(architecture: Architecture, expert_index: int) -> tuple[str, ...]:
    names = FAMILIES[architecture.family].expert_names
    assert names
    return tuple(f"{names.module}.experts.{expert_index}.{name}" for name in (names.gate, names.up, names.down))


def partition_layers(architecture: Architecture, block_count: int) -> list[range]:
    """Divide the layers into `block_count` non-empty blocks, by always growing the one that stays the cheapest.

    A block's cost is its share of the model's time or, if that is larger, of a large model's size. Time is counted in
    multiplications per generated token, which include the output head, but neither the embedding nor idle experts.
    Size is counted in 16-bit values.
    """
    layer_count = architecture.layer_count
    if block_count > layer_count:
        raise InvalidInputError(f"block_count={block_count} exceeds layer_count={layer_count}")
    head_size = architecture.vocabulary_size * architecture.hidden_size  # Also the embedding's.
    dense_size, routed_size, recurrent_size = (
        sum(math.prod(shape) // (1 + name.endswith(MXFP4_SUFFIXES)) for name, shape in shapes.items())
        for shapes in (_get_layer_shapes(architecture, *kind) for kind in ((False,), (True,), (False, True)))
    )

    def compute_size(layers: range) -> int:
        routed_count, embedding_size = architecture.count_routed_layers(layers), 0 if layers.start else head_size
        size = embedding_size + routed_count * routed_size + (len(layers) - routed_count) * dense_size
        return size + architecture.count_recurrent_layers(layers) * (recurrent_size - dense_size)

    def compute_time(layers: range) -> int:
        return architecture.count_parameters(layers) + len(layers) * 2 * architecture.hidden_size  # With the norms.

    total_size, total_time = (compute(range(layer_count)) + head_size for compute in (compute_size, compute_time))
    layer_counts = [1] * block_count

    def compute_next_cost(index: int) -> float:
        start, output_size = sum(layer_counts[:index]), head_size if index == block_count - 1 else 0
        layers = range(start, start + layer_counts[index] + 1)
        time_share = (compute_time(layers) + output_size) / total_time
        size_share = (compute_size(layers) + output_size) / total_size
        return max(time_share, size_share) if total_size >= _MIN_SIZE_BALANCED_PARAMETER_COUNT else time_share

    for _ in range(layer_count - block_count):
        layer_counts[min(range(block_count), key=compute_next_cost)] += 1
    return [range(*bounds) for bounds in itertools.pairwise(itertools.accumulate(layer_counts, initial=0))]
