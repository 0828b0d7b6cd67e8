"""Reading of a Hugging Face config.json. A setting that a block would not compute is refused by name."""

import math
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from shardex.errors import InvalidInputError, TooLargeError
from shardex.files import read_text_file
from shardex.manifest.limits import MAX_METADATA_FILE_SIZE_BYTES, check_architecture, check_eos_token_ids
from shardex.manifest.schema import Architecture, RopeScaling

ValueT = TypeVar("ValueT")

# The values that each of these settings may have, if it is present and not null.
_SUPPORTED_VALUES: dict[str, list[object]] = {
    "model_type": ["llama", "mistral"],
    "architectures": [["LlamaForCausalLM"], ["LLaMAForCausalLM"], ["MistralForCausalLM"]],
    "hidden_act": ["silu", "swish"],
    "attention_bias": [False],
    "mlp_bias": [False],
    "rope_interleaved": [False],
    "partial_rotary_factor": [1],
    "is_causal": [True],
    "auto_map": [],
    "layer_types": [],
    "per_layer_config": [],
}
_MISTRAL_DEFAULT_SLIDING_WINDOW = 4096
_UNQUANTIZED_ADVICE = "publish the original, unquantized safetensors model"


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


class _GenerationConfig(msgspec.Struct):
    eos_token_id: int | list[int] | None = None


class _Config(msgspec.Struct):
    model_type: str
    hidden_size: int
    intermediate_size: int
    num_hidden_layers: int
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
    sliding_window: int | None = _MISTRAL_DEFAULT_SLIDING_WINDOW
    tie_word_embeddings: bool = False
    eos_token_id: int | list[int] | None = None
    shardex_block_count: int | None = None


class ModelConfig(msgspec.Struct, frozen=True):
    architecture: Architecture
    eos_token_ids: tuple[int, ...]
    block_count: int | None  # The optional key `shardex_block_count`.


def read_config(directory: Path) -> ModelConfig:
    """Read config.json, and generation_config.json if it exists."""
    path = directory / "config.json"
    if not path.exists():
        raise InvalidInputError(f"{directory} has no config.json; {describe_missing_files(directory)}")
    settings = read_json(path, dict[str, Any])
    generation_path = directory / "generation_config.json"
    generation = read_json(generation_path, _GenerationConfig) if generation_path.exists() else _GenerationConfig()
    try:
        _check_settings(settings)
        config = msgspec.convert(settings, _Config)
        architecture = _create_architecture(config)
        check_architecture(architecture)
        eos = config.eos_token_id if generation.eos_token_id is None else generation.eos_token_id
        eos_token_ids = (eos,) if isinstance(eos, int) else tuple(eos or ())
        check_eos_token_ids(eos_token_ids, architecture)
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return ModelConfig(architecture, eos_token_ids, config.shardex_block_count)


def describe_missing_files(directory: Path) -> str:
    """Return the likely reason why a model's files are missing, and the alternative."""
    if any(directory.glob("*.gguf")):
        return f"the GGUF format is not supported: {_UNQUANTIZED_ADVICE}"
    return f"formats such as GGUF and pickle (.bin) are not supported: {_UNQUANTIZED_ADVICE}"


def read_json(path: Path, value_type: type[ValueT]) -> ValueT:
    try:
        if (size_bytes := path.stat().st_size) > MAX_METADATA_FILE_SIZE_BYTES:
            raise TooLargeError(f"{path}: size_bytes={size_bytes} exceeds {MAX_METADATA_FILE_SIZE_BYTES}")
        return msgspec.json.decode(read_text_file(path), type=value_type)
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _check_settings(settings: dict[str, Any]) -> None:
    if (quantization := settings.get("quantization_config")) is not None:
        method = quantization.get("quant_method") if isinstance(quantization, dict) else None
        name = str(method or "quantized")[:50].upper()
        raise InvalidInputError(f"the {name} format (quantization_config) is not supported: {_UNQUANTIZED_ADVICE}")
    for name, supported_values in _SUPPORTED_VALUES.items():
        if (value := settings.get(name)) is not None and value not in supported_values:
            expected = " or ".join(map(repr, supported_values)) or "null"
            raise InvalidInputError(f"{name}={value!r:.200} is not supported; expected {expected}")


def _create_architecture(config: _Config) -> Architecture:
    window = config.sliding_window
    if config.model_type == "mistral" and window is not None and window < config.max_position_embeddings:
        raise InvalidInputError(
            f"sliding_window={window} is not supported; set max_position_embeddings={window} to publish the model "
            "with that context length"
        )
    rope = _parse_rope_parameters(config.rope_scaling or config.rope_parameters or {})
    return Architecture(
        hidden_size=config.hidden_size,
        intermediate_size=config.intermediate_size,
        layer_count=config.num_hidden_layers,
        head_count=config.num_attention_heads,
        kv_head_count=config.num_key_value_heads or config.num_attention_heads,
        head_size=config.head_dim or config.hidden_size // max(config.num_attention_heads, 1),
        vocabulary_size=config.vocab_size,
        context_length=config.max_position_embeddings,
        rms_norm_epsilon=config.rms_norm_eps,
        rope_theta=config.rope_theta if rope.rope_theta is None else rope.rope_theta,
        rope_scaling=_create_rope_scaling(rope, config),
        has_tied_embeddings=config.tie_word_embeddings,
    )


def _parse_rope_parameters(parameters: dict[str, Any]) -> _RopeParameters:
    kind = parameters.get("rope_type", parameters.get("type", "default"))
    if kind not in ("default", "linear", "llama3", "yarn"):
        raise InvalidInputError(f"rope_type={kind!r} is not supported; expected default, linear, llama3 or yarn")
    neutral_values = {"truncate": True, "partial_rotary_factor": 1}
    effective = {name: value for name, value in parameters.items() if (name, value) not in neutral_values.items()}
    try:
        return msgspec.convert(effective, _RopeParameters)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"unsupported RoPE parameters: {error}") from None


def _create_rope_scaling(rope: _RopeParameters, config: _Config) -> RopeScaling | None:
    kind = rope.rope_type or rope.type
    if kind == "default":
        return None
    if rope.factor is None or rope.factor < 1:
        raise InvalidInputError(f"rope_type={kind} needs a factor of at least 1; got factor={rope.factor}")
    if kind == "linear":
        return RopeScaling("linear", rope.factor)
    length = (
        config.original_max_position_embeddings
        or rope.original_max_position_embeddings
        or config.max_position_embeddings
    )
    if kind == "llama3":
        return RopeScaling("llama3", rope.factor, length, rope.low_freq_factor, rope.high_freq_factor)
    return RopeScaling(
        "yarn",
        rope.factor,
        length,
        beta_fast=rope.beta_fast or 32.0,
        beta_slow=rope.beta_slow or 1.0,
        attention_factor=0.1 * math.log(rope.factor) + 1 if rope.attention_factor is None else rope.attention_factor,
    )
