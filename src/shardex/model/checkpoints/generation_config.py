"""The settings with which `generate()` of transformers decodes. One that changes its output is applied or refused.

The names are those of `GenerationConfig` in transformers 5.27. `max_length` is not among them, because every request
has a `max_tokens`, which takes precedence there too.
"""

from pathlib import Path
from typing import Any

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.huggingface_config import read_json
from shardex.model.text.sampling_defaults import SamplingDefaults

FILE_NAME = "generation_config.json"
# The values, other than null, with which each setting has no effect.
_UNSUPPORTED_SETTINGS: dict[str, list[object]] = {
    "min_length": [0, 1],
    "min_new_tokens": [0],
    "max_time": [],
    "stop_strings": [[]],
    "num_beams": [1],
    "num_beam_groups": [1],
    "num_return_sequences": [1],
    "top_h": [],
    "typical_p": [1],
    "epsilon_cutoff": [0],
    "eta_cutoff": [0],
    "encoder_repetition_penalty": [1],
    "no_repeat_ngram_size": [0],
    "encoder_no_repeat_ngram_size": [0],
    "bad_words_ids": [[]],
    "suppress_tokens": [[]],
    "begin_suppress_tokens": [[]],
    "sequence_bias": [[], {}],
    "forced_bos_token_id": [],
    "force_bos_token_to_be_generated": [False],
    "forced_eos_token_id": [],
    "exponential_decay_length_penalty": [],
    "token_healing": [False],
    "guidance_scale": [1],
    "watermarking_config": [],
    "penalty_alpha": [0],
    "dola_layers": [],
    "constraints": [[]],
    "force_words_ids": [[]],
}
# Earlier versions of transformers wrote these defaults into every config.json.
_DEFAULT_SAMPLING_VALUES: dict[str, list[object]] = {
    "temperature": [1],
    "top_p": [1],
    "top_k": [50],
    "min_p": [0],
    "repetition_penalty": [1],
    "max_new_tokens": [],
}


def check_generation_settings(directory: Path) -> None:
    """Raise InvalidInputError, naming the setting, unless gateways would apply all that `generate()` applies."""
    has_file = (directory / FILE_NAME).is_file()
    path = directory / (FILE_NAME if has_file else "config.json")  # As in transformers.
    settings = read_json(path, dict[str, Any])
    for name, neutral_values in (_UNSUPPORTED_SETTINGS | ({} if has_file else _DEFAULT_SAMPLING_VALUES)).items():
        if settings.get(name) not in (None, *neutral_values):
            advice = "remove it" if name in _UNSUPPORTED_SETTINGS else f"move it to {FILE_NAME}"
            raise InvalidInputError(f"{path}: {name}={settings[name]!r:.200} is not supported; {advice}")
    if settings.get("cache_implementation") == "quantized":
        raise InvalidInputError(f"{path}: cache_implementation='quantized' is not supported; remove it")
    if has_file:
        read_json(path, SamplingDefaults)
