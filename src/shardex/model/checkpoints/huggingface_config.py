"""Reading of a Hugging Face config.json. A setting that a block would not compute is refused by name."""

import contextlib
import json
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec

from shardex.errors import InvalidInputError, TooLargeError
from shardex.files import read_text_file
from shardex.manifest.limits import (
    MAX_CONTEXT_LENGTH,
    MAX_METADATA_FILE_SIZE_BYTES,
    check_architecture,
    check_eos_token_ids,
    check_range,
)
from shardex.manifest.schema import Architecture, DenseLayers, Experts, Recurrence, RopeScaling, SlidingWindow
from shardex.model.families import FAMILIES
from shardex.model.families.family import Family

ValueT = TypeVar("ValueT")
_BlockLength = Annotated[int, msgspec.Meta(ge=1, le=1 << 20)]

# The values that each of these settings may have, if it is present and not null.
_SUPPORTED_VALUES: dict[str, list[object]] = {
    "attention_bias": [False],
    "mlp_bias": [False],
    "rope_interleaved": [False],
    "is_causal": [True],
    "use_bidirectional_attention": [False],
    "attn_logit_softcapping": [],
    "final_logit_softcapping": [],
    "dual_chunk_attention_config": [],
    "per_layer_config": [],
}
_FAMILY_SETTING_NAMES = {name for family in FAMILIES.values() for name in family.setting_names}
_UNQUANTIZED_ADVICE = "publish the original, unquantized safetensors model, with --quantize q8 or q4 to reduce its size"
# The `model_type` of each supported multimodal model, and that of its text model.
_TEXT_MODEL_TYPES = {
    "gemma3": "gemma3_text",
    "mistral3": "mistral",
    "qwen3_5": "qwen3_5_text",
    "qwen3_5_moe": "qwen3_5_moe_text",
}
_MODEL_TYPES = ", ".join([*FAMILIES, *_TEXT_MODEL_TYPES])


class _RopeParameters(msgspec.Struct, forbid_unknown_fields=True):
    rope_type: str | None = None
    type: str = "default"
    rope_theta: float | None = None
    factor: float | None = None
    original_max_position_embeddings: int | None = None
    low_freq_factor: float = 1.0
    high_freq_factor: float = 4.0
    beta_fast: float | None = None
    beta_slow: float | None = None
    attention_factor: float | None = None
    truncate: bool = True
    partial_rotary_factor: float | None = None
    short_factor: tuple[float, ...] | None = None
    long_factor: tuple[float, ...] | None = None

    @property
    def kind(self) -> str:
        return self.rope_type or self.type


class _GenerationConfig(msgspec.Struct):
    eos_token_id: int | list[int] | None = None


class _Fp8Config(msgspec.Struct):
    weight_block_size: tuple[_BlockLength, _BlockLength] = (128, 128)
    activation_scheme: Literal["dynamic"] = "dynamic"


class _Config(msgspec.Struct):
    model_type: str
    hidden_size: int
    intermediate_size: int
    num_hidden_layers: Annotated[int, msgspec.Meta(le=1024)]
    num_attention_heads: int
    vocab_size: int
    num_key_value_heads: int | None = None
    head_dim: int | None = None
    max_position_embeddings: int = 2048
    original_max_position_embeddings: int | None = None
    rms_norm_eps: float = 1e-6
    rope_theta: float = 10_000.0
    rope_scaling: dict[str, Any] | None = None
    rope_parameters: dict[str, Any] | None = None
    rope_local_base_freq: float = 10_000.0
    partial_rotary_factor: float | None = None
    sliding_window: int | None = None
    use_sliding_window: bool = True
    sliding_window_pattern: Annotated[int, msgspec.Meta(ge=1)] = 1
    max_window_layers: int = 0
    layer_types: list[Literal["full_attention", "sliding_attention", "linear_attention"]] | None = None
    full_attention_interval: Any = 4  # Only families with recurrent layers read it.
    linear_num_key_heads: int = 16
    linear_num_value_heads: int = 32
    linear_key_head_dim: int = 128
    linear_value_head_dim: int = 128
    linear_conv_kernel_dim: int = 4
    query_pre_attn_scalar: Annotated[float, msgspec.Meta(gt=0)] | None = None
    moe_intermediate_size: int = 0
    num_experts: int | None = None
    num_local_experts: int = 0
    n_routed_experts: int = 0
    n_shared_experts: int = 0
    shared_expert_intermediate_size: int = 0
    first_k_dense_replace: int = 0
    decoder_sparse_step: Annotated[int, msgspec.Meta(ge=1)] = 1
    mlp_only_layers: frozenset[int] | None = None
    num_experts_per_tok: int = 0
    norm_topk_prob: bool = False
    tie_word_embeddings: bool = False
    eos_token_id: int | list[int] | None = None
    shardex_block_count: int | None = None


class ModelConfig(msgspec.Struct, frozen=True):
    architecture: Architecture
    eos_token_ids: tuple[int, ...]
    block_count: int | None  # The optional key `shardex_block_count`.
    is_multimodal: bool
    fp8_block_shape: tuple[int, int] | None  # Of an FP8 checkpoint: the rows and columns that share a scale.
    published_settings: (
        dict[str, Any] | None
    )  # Replaces config.json, if that describes more than the published tensors.


def read_config(directory: Path) -> ModelConfig:
    """Read config.json, and generation_config.json if it exists."""
    path = directory / "config.json"
    if not path.exists():
        raise InvalidInputError(f"{directory} has no config.json; {describe_missing_files(directory)}")
    settings, non_finite_literals = _read_settings(path)
    generation_path = directory / "generation_config.json"
    generation = read_json(generation_path, _GenerationConfig) if generation_path.exists() else _GenerationConfig()
    try:
        text_settings = _extract_text_settings(settings)
        settings = text_settings or settings
        family = _find_family(settings)
        if non_finite_literals:
            raise InvalidInputError(f"{non_finite_literals[0]} is not a JSON value; remove the setting that has it")
        published_settings = {name: value for name, value in settings.items() if name != "quantization_config"}
        ignored_names = _FAMILY_SETTING_NAMES.difference(family.setting_names)
        settings = {name: value for name, value in settings.items() if name not in ignored_names}
        if settings.get("rope_parameters") is None:  # Unlike with other settings, null selects the default.
            settings.pop("rope_parameters", None)
        settings = {**family.defaults, **settings}
        _check_settings(settings, family)
        config = msgspec.convert(settings, _Config)
        architecture = _create_architecture(config, family)
        check_architecture(architecture)
        eos = config.eos_token_id if generation.eos_token_id is None else generation.eos_token_id
        eos_token_ids = (eos,) if isinstance(eos, int) else tuple(eos or ())
        check_eos_token_ids(eos_token_ids, architecture)
        # Last, because its advice holds only if the unquantized model is supported.
        fp8_block_shape = _parse_quantization(settings.get("quantization_config"), family)
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return ModelConfig(
        architecture,
        eos_token_ids,
        config.shardex_block_count,
        is_multimodal=text_settings is not None,
        fp8_block_shape=fp8_block_shape,
        published_settings=published_settings if fp8_block_shape else text_settings,
    )


def describe_missing_files(directory: Path) -> str:
    """Return the likely reason why a model's files are missing, and the alternative."""
    advice = f"if the model_type is one of {_MODEL_TYPES}, {_UNQUANTIZED_ADVICE}"
    if any(directory.glob("*.gguf")):
        return "to publish a GGUF file, name that file"
    return f"for a GGUF file, name it, as in OWNER/REPOSITORY/FILE.gguf; pickle (.bin) is not supported: {advice}"


def read_json(path: Path, value_type: type[ValueT]) -> ValueT:
    with _name_errors(path):
        return msgspec.json.decode(_read_metadata_file(path), type=value_type)


def _read_settings(path: Path) -> tuple[dict[str, Any], list[str]]:
    """Also return literals such as `Infinity`, which transformers writes, so that the model's type is checked first."""
    literals: list[str] = []
    with _name_errors(path):
        settings = json.loads(_read_metadata_file(path), parse_constant=literals.append)
        return msgspec.convert(settings, dict[str, Any]), literals


def _read_metadata_file(path: Path) -> str:
    if (size_bytes := path.stat().st_size) > MAX_METADATA_FILE_SIZE_BYTES:
        raise TooLargeError(f"{path}: size_bytes={size_bytes} exceeds {MAX_METADATA_FILE_SIZE_BYTES}")
    return read_text_file(path)


@contextlib.contextmanager
def _name_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _extract_text_settings(settings: dict[str, Any]) -> dict[str, Any] | None:
    if (text_type := _TEXT_MODEL_TYPES.get(str(settings.get("model_type")))) is None:
        return None
    text_settings = msgspec.convert(settings.get("text_config"), dict[str, Any])
    inherited_names = ["eos_token_id", "quantization_config", "torch_dtype", "dtype", "shardex_block_count"]
    if text_type != "gemma3_text":  # The outer model holds the output head.
        inherited_names.append("tie_word_embeddings")
    if text_type == "mistral" and (stated_type := text_settings.get("model_type", text_type)) != text_type:
        raise InvalidInputError(f"text_config.model_type={stated_type!r:.200} is not supported; expected mistral")
    return {
        **text_settings,
        **{name: settings[name] for name in inherited_names if settings.get(name) is not None},
        "model_type": text_type,
        "architectures": [FAMILIES[text_type].class_names[0]],
    }


def _find_family(settings: dict[str, Any]) -> Family:
    if (family := FAMILIES.get(str(settings.get("model_type")))) is None:
        raise InvalidInputError(
            f"model_type={settings.get('model_type')!r:.200} is not supported in any weight format; "
            f"publish a model whose model_type is one of {_MODEL_TYPES}"
        )
    return family


def _parse_quantization(quantization: object, family: Family) -> tuple[int, int] | None:
    """Return the block shape of an FP8 checkpoint, and refuse any other quantization but the family's own."""
    method = quantization.get("quant_method") if isinstance(quantization, dict) else None
    if family.has_mxfp4_experts and method != "mxfp4":
        raise InvalidInputError(
            f"quantization_config.quant_method={method!r:.50} is not supported for this model_type; "
            "publish a checkpoint with MXFP4 experts, such as openai/gpt-oss-20b"
        )
    if quantization is None or family.has_mxfp4_experts:
        return None
    if method != "fp8":
        name = str(method or "quantized")[:50].upper()
        raise InvalidInputError(f"the {name} format (quantization_config) is not supported: {_UNQUANTIZED_ADVICE}")
    try:
        return msgspec.convert(quantization, _Fp8Config).weight_block_size
    except msgspec.ValidationError as error:
        raise InvalidInputError(
            f"FP8 needs a weight_block_size and activation_scheme='dynamic' ({error}): {_UNQUANTIZED_ADVICE}"
        ) from None


def _check_settings(settings: dict[str, Any], family: Family) -> None:
    # Transformers ignores `auto_map` for a family that it implements. Other code describes another model.
    for auto_class, reference in msgspec.convert(settings.get("auto_map") or {}, dict[str, Any]).items():
        is_own_model = str(reference).rpartition(".")[2] in family.class_names
        if "--" in str(reference) or (auto_class == "AutoModelForCausalLM" and not is_own_model):
            raise InvalidInputError(f"auto_map={reference!r:.200} is not supported; expected {family.class_names[0]}")
    family_values: dict[str, list[object]] = {
        "architectures": [[name] for name in family.class_names],
        **({"hidden_act": ["silu", "swish"]} if family.activation == "silu" else {}),
        "hidden_activation": [family.activation],
        **({} if family.reads_layer_types else {"layer_types": []}),
    }
    for name, supported_values in {**family_values, **_SUPPORTED_VALUES, **family.supported_values}.items():
        if (value := settings.get(name)) is not None and value not in supported_values:
            expected = " or ".join(map(repr, supported_values)) or "null"
            raise InvalidInputError(f"{name}={value!r:.200} is not supported; expected {expected}")


def _create_architecture(config: _Config, family: Family) -> Architecture:
    parameters, local_theta = config.rope_scaling or config.rope_parameters or {}, None
    if family.has_local_rope:
        by_layer_type = msgspec.convert(config.rope_parameters or {}, dict[str, dict[str, Any]])
        local_rope = _parse_rope_parameters(by_layer_type.get("sliding_attention", {}), config, family)
        if _create_rope_scaling(local_rope, config):
            raise InvalidInputError("RoPE scaling of sliding_attention layers is not supported")
        parameters = by_layer_type.get("full_attention", {"rope_type": "default"}) | (config.rope_scaling or {})
        local_theta = local_rope.rope_theta or config.rope_local_base_freq
    rope = _parse_rope_parameters(parameters, config, family)
    max_length = _get_max_length(rope, config)
    window = _create_window(config, family, local_theta, max_length)
    experts, intermediate_size = None, config.intermediate_size
    if family.expert_names:
        intermediate_size = getattr(config, family.expert_names.size_setting)
        experts = _create_experts(config, intermediate_size)
    # Without a window, Mistral is Llama, so its manifest has the ID that earlier releases gave it.
    family_name: Any = "llama" if config.model_type == "mistral" and not window else config.model_type
    head_size = config.head_dim or config.hidden_size // max(config.num_attention_heads, 1)
    context_length, rope_divisors = max_length, rope.short_factor
    if family.supports_partial_rope and (factor := rope.partial_rotary_factor) is not None and factor != 1:
        check_range("partial_rotary_factor", factor, 0, 1)
        check_range("head_size", head_size, 2, 1024)
        if (rotary_size := int(head_size * factor)) % 2:
            raise InvalidInputError(f"partial_rotary_factor={factor} rotates an odd number of {head_size} channels")
        rope_divisors = (1.0,) * (rotary_size // 2)
    if rope.kind == "longrope":
        # Beyond this length transformers recomputes every position with `long_factor`, which no commitment allows.
        context_length = min(context_length, _get_original_length(rope, config))
        expected_count = head_size * (rope.partial_rotary_factor or 1) // 2
        if len(rope.short_factor or ()) != expected_count:
            raise InvalidInputError(f"rope_type=longrope needs a short_factor of {expected_count:g} entries")
    return Architecture(
        hidden_size=config.hidden_size,
        intermediate_size=intermediate_size,
        layer_count=config.num_hidden_layers,
        head_count=config.num_attention_heads,
        kv_head_count=config.num_key_value_heads or config.num_attention_heads,
        head_size=head_size,
        vocabulary_size=config.vocab_size,
        context_length=context_length,
        rms_norm_epsilon=config.rms_norm_eps,
        rope_theta=config.rope_theta if rope.rope_theta is None else rope.rope_theta,
        rope_scaling=_create_rope_scaling(rope, config),
        has_tied_embeddings=config.tie_word_embeddings,
        family=family_name,
        window=window,
        experts=experts,
        attention_scale=config.query_pre_attn_scalar and config.query_pre_attn_scalar**-0.5,
        rope_divisors=rope_divisors,
        recurrence=_create_recurrence(config) if family.recurrent_projections else None,
    )


def _create_recurrence(config: _Config) -> Recurrence:
    indices = range(config.num_hidden_layers)
    if config.layer_types is None:
        if not isinstance(interval := config.full_attention_interval, int) or interval < 1:
            raise InvalidInputError(f"full_attention_interval={interval!r:.50} is not a positive integer")
        layer_indices = tuple(index for index in indices if (index + 1) % interval)
    else:
        layer_indices = tuple(index for index in indices if config.layer_types[index] == "linear_attention")
    return Recurrence(
        config.linear_num_key_heads,
        config.linear_num_value_heads,
        config.linear_key_head_dim,
        config.linear_value_head_dim,
        config.linear_conv_kernel_dim,
        layer_indices,
    )


def _create_experts(config: _Config, intermediate_size: int) -> Experts:
    dense_indices = tuple(
        index
        for index in range(config.num_hidden_layers)
        if index < config.first_k_dense_replace
        or index in (config.mlp_only_layers or ())
        or (index + 1) % config.decoder_sparse_step
    )
    return Experts(
        config.num_experts or config.num_local_experts or config.n_routed_experts,
        config.num_experts_per_tok,
        config.norm_topk_prob,
        config.shared_expert_intermediate_size or config.n_shared_experts * intermediate_size,
        DenseLayers(config.intermediate_size, dense_indices) if dense_indices else None,
    )


def _get_max_length(rope: _RopeParameters, config: _Config) -> int:
    """Model cards enable YaRN without raising `max_position_embeddings`, which transformers does not enforce."""
    if rope.kind != "yarn" or rope.factor is None:
        return config.max_position_embeddings
    scaled_length = min(rope.factor * _get_original_length(rope, config), MAX_CONTEXT_LENGTH)
    return max(config.max_position_embeddings, int(scaled_length))


def _create_window(config: _Config, family: Family, rope_theta: float | None, max_length: int) -> SlidingWindow | None:
    length, indices, settings = config.sliding_window, range(config.num_hidden_layers), msgspec.structs.asdict(config)
    unsupported_type = "sliding_attention" if family.recurrent_projections else "linear_attention"
    if unsupported_type in (config.layer_types or ()):
        raise InvalidInputError(f"layer_types has {unsupported_type}, which model_type={config.model_type} lacks")
    if config.layer_types is None:
        layer_indices = tuple(index for index in indices if family.has_window(index, settings))
    elif len(config.layer_types) == len(indices):
        layer_indices = tuple(index for index in indices if config.layer_types[index] == "sliding_attention")
    else:
        raise InvalidInputError(f"layer_types has {len(config.layer_types)} entries; expected {len(indices)}")
    if length is None or not config.use_sliding_window:
        length = max_length
    has_effect = length < max_length or rope_theta is not None
    return SlidingWindow(length, layer_indices, rope_theta) if layer_indices and has_effect else None


def _parse_rope_parameters(parameters: dict[str, Any], config: _Config, family: Family) -> _RopeParameters:
    kinds = ["default", "linear", "llama3", "yarn", *(["longrope"] if family.supports_longrope else [])]
    if (kind := parameters.get("rope_type", parameters.get("type", "default"))) not in kinds:
        raise InvalidInputError(f"rope_type={kind!r} is not supported; expected one of {', '.join(kinds)}")
    effective = {"partial_rotary_factor": config.partial_rotary_factor} | parameters
    for name in ("mrope_section", "mrope_interleaved") if family.recurrent_projections else ():
        effective.pop(name, None)  # In text, the three position IDs among which they select are equal.
    for name in ["short_factor", "long_factor", *([] if family.supports_partial_rope else ["partial_rotary_factor"])]:
        if kind != "longrope" and effective.get(name) not in (None, 1):
            raise InvalidInputError(f"{name} is supported only with rope_type=longrope")
    try:
        return msgspec.convert(effective, _RopeParameters)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"unsupported RoPE parameters: {error}") from None


def _get_original_length(rope: _RopeParameters, config: _Config) -> int:
    return (
        config.original_max_position_embeddings
        or rope.original_max_position_embeddings
        or config.max_position_embeddings
    )


def _create_rope_scaling(rope: _RopeParameters, config: _Config) -> RopeScaling | None:
    kind, length = rope.kind, _get_original_length(rope, config)
    if kind == "default":
        return None
    if kind == "longrope":
        check_range("original_max_position_embeddings", length, 2, 1 << 24)
        factor = config.max_position_embeddings / length if rope.factor is None else rope.factor
        amplitude = math.sqrt(1 + math.log(max(1, factor), length))
        return RopeScaling(
            "linear", 1.0, attention_factor=amplitude if rope.attention_factor is None else rope.attention_factor
        )
    if rope.factor is None or rope.factor < 1:
        raise InvalidInputError(f"rope_type={kind} needs a factor of at least 1; got factor={rope.factor}")
    if kind == "linear":
        return RopeScaling("linear", rope.factor)
    if kind == "llama3":
        return RopeScaling("llama3", rope.factor, length, rope.low_freq_factor, rope.high_freq_factor)
    return RopeScaling(
        "yarn" if rope.truncate else "untruncated_yarn",
        rope.factor,
        length,
        beta_fast=rope.beta_fast or 32.0,
        beta_slow=rope.beta_slow or 1.0,
        attention_factor=0.1 * math.log(rope.factor) + 1 if rope.attention_factor is None else rope.attention_factor,
    )
