"""What distinguishes one family of decoder models from another."""

from collections.abc import Callable, Mapping
from typing import Any, Literal, NamedTuple


class ExpertNames(NamedTuple):
    """Tensor names within a layer: `{module}.{router}`, and an expert's `{module}.experts.{index}.{gate}`."""

    module: str
    gate: str
    up: str
    down: str
    size_setting: str  # The key of config.json that holds an expert's intermediate size.
    router: str = "gate"


class Family(NamedTuple):
    """The defaults describe Llama. A family with `expert_names` is a mixture of experts."""

    class_names: tuple[str, ...]  # The accepted values of `architectures` in config.json.
    defaults: Mapping[str, Any] = {}  # Of the settings that config.json omits, as in transformers.
    # Of the settings that only some families have, those that transformers reads for this one. It ignores the others.
    setting_names: tuple[str, ...] = ()
    supported_values: Mapping[str, list[object]] = {}  # Of the settings that have one meaning only in this family.
    # Whether a layer has a sliding window, given its index and the settings; unless `layer_types` lists them.
    has_window: Callable[[int, Mapping[str, Any]], bool] = lambda index, settings: False
    reads_layer_types: bool = False
    has_local_rope: bool = False  # Layers with a window have their own RoPE parameters.
    supports_longrope: bool = False
    supports_partial_rope: bool = False
    has_qkv_biases: bool = False
    has_output_biases: bool = False  # Of attention's output.
    has_sinks: bool = False  # Each head's softmax has one more, learned score, whose value is 0.
    has_head_norms: bool = False  # RMSNorm of each query and key head, before RoPE.
    has_output_norms: bool = False  # RMSNorm of the output of attention and of the MLP, before the residual sum.
    has_fused_projections: bool = False  # Stores `qkv_proj` and `gate_up_proj`.
    has_scaled_embedding: bool = False  # By the square root of the hidden size.
    gain_offset: float = 0.0  # Added to the stored gains of every norm, except in a gated delta-net.
    activation: Literal["silu", "gelu_pytorch_tanh", "clamped_swiglu"] = "silu"
    expert_names: ExpertNames | None = None
    has_mxfp4_experts: bool = False  # They and the router have biases; see `layout.py` for their tensors.
    # Experts are weighted by the sigmoids of their logits, and selected by those plus a learned offset.
    has_sigmoid_router: bool = False
    has_prediction_layer: bool = False  # One more layer, for drafts. Like transformers, a block ignores it.
    has_gated_shared_mlp: bool = False  # Its output is multiplied by the sigmoid of one more product.
    # If set, some layers are recurrent. This says how their tensors are stored; see `layout.py`.
    recurrent_projections: Literal["fused", "separate"] | None = None
