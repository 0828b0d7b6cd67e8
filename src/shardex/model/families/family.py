"""What distinguishes one family of decoder models from another."""

from collections.abc import Callable, Mapping
from typing import Any, Literal, NamedTuple


class ExpertNames(NamedTuple):
    """Tensor names within a layer: `{module}.gate` is the router, and `{module}.experts.{index}.{gate}` a matrix."""

    module: str
    gate: str
    up: str
    down: str
    size_setting: str  # The key of config.json that holds an expert's intermediate size.


class Family(NamedTuple):
    """The defaults describe Llama. A family with `expert_names` has a mixture of experts in every layer."""

    class_names: tuple[str, ...]  # The accepted values of `architectures` in config.json.
    defaults: Mapping[str, Any] = {}  # Of the settings that config.json omits, as in transformers.
    # Of the settings that only some families have, those that transformers reads for this one. It ignores the others.
    setting_names: tuple[str, ...] = ()
    # Whether a layer has a sliding window, given its index and the settings; unless `layer_types` lists them.
    has_window: Callable[[int, Mapping[str, Any]], bool] = lambda index, settings: False
    reads_layer_types: bool = False
    has_local_rope: bool = False  # Layers with a window have their own RoPE parameters.
    supports_longrope: bool = False
    has_qkv_biases: bool = False
    has_head_norms: bool = False  # RMSNorm of each query and key head, before RoPE.
    has_output_norms: bool = False  # RMSNorm of the output of attention and of the MLP, before the residual sum.
    has_fused_projections: bool = False  # Stores `qkv_proj` and `gate_up_proj`.
    has_scaled_embedding: bool = False  # By the square root of the hidden size.
    gain_offset: float = 0.0  # Added to the stored gains of every norm.
    activation: Literal["silu", "gelu_pytorch_tanh"] = "silu"
    expert_names: ExpertNames | None = None
