"""Stand-ins: small Hugging Face Llama directories with seeded random weights."""

import itertools
import json
import math
import re
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Manifest
from shardex.model.checkpoints.checkpoint import WEIGHTS_FILE_NAME
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.safetensors_format import encode_header
from shardex.model.layout import EMBEDDING_NAME, get_tensor_shapes

VOCABULARY_SIZE = 1024
CONTEXT_LENGTH = 8192
# Layers per block, hidden size and intermediate size.
STANDIN_SIZES = {"tiny": (1, 128, 352), "small": (2, 256, 704)}

_START_TOKEN, _END_TOKEN = "<|im_start|>", "<|im_end|>"
_SPECIAL_TOKENS = ["<|endoftext|>", _START_TOKEN, _END_TOKEN]
_CHAT_TEMPLATE = (
    "{% for message in messages %}<|im_start|>{{ message['role'] }}\n{{ message['content'] }}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)
_BYTE_LEVEL_SPACE = "\u0120"


def get_standin_name(index: int) -> str:
    return f"standin-{index}"


def find_standin(manifest: Manifest) -> tuple[str, int] | None:
    """Return the kind and index of the stand-in that has the manifest's name and hidden size, if any."""
    match = re.fullmatch(r"standin-([0-9]{1,9})", manifest.name)
    kinds = [kind for kind, sizes in STANDIN_SIZES.items() if sizes[1] == manifest.architecture.hidden_size]
    return (kinds[0], int(match[1])) if match and kinds else None


def write_standin(directory: Path, kind: str, index: int) -> None:
    """Write stand-in `index`, which has `4 + index % 5` blocks. Equal arguments give equal bytes."""
    if kind not in STANDIN_SIZES or index < 0:
        raise InvalidInputError(f"no stand-in has kind={kind!r} and index={index}; the kinds are tiny and small")
    directory.mkdir(parents=True, exist_ok=True)
    _write_config(directory, kind, block_count=4 + index % 5)
    _write_tokenizer(directory)
    architecture = read_config(directory).architecture
    shapes = get_tensor_shapes(architecture, range(architecture.layer_count))
    generator = np.random.default_rng([architecture.hidden_size, index])
    with (directory / WEIGHTS_FILE_NAME).open("wb") as file:
        file.write(encode_header({name: ("F32", shape) for name, shape in shapes.items()}))
        for name, shape in shapes.items():
            file.write(_generate_tensor(generator, name, shape).data)


def _generate_tensor(generator: np.random.Generator, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Scale the weights so that every sublayer changes the hidden state materially, and none saturates."""
    values = generator.random(shape, dtype=np.float32)
    if len(shape) == 1:
        return values * np.float32(0.5) + np.float32(0.75)
    variance = 1 if name == EMBEDDING_NAME else 1 / shape[1]
    return (values - np.float32(0.5)) * np.float32(math.sqrt(12 * variance))


def _write_config(directory: Path, kind: str, block_count: int) -> None:
    layers_per_block, hidden_size, intermediate_size = STANDIN_SIZES[kind]
    config = {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "dtype": "float32",
        "hidden_act": "silu",
        "hidden_size": hidden_size,
        "intermediate_size": intermediate_size,
        "num_hidden_layers": layers_per_block * block_count,
        "num_attention_heads": 4,
        "num_key_value_heads": 4,
        "vocab_size": VOCABULARY_SIZE,
        "max_position_embeddings": CONTEXT_LENGTH,
        "rms_norm_eps": 1e-5,
        "rope_theta": 10_000.0,
        "tie_word_embeddings": False,
        "bos_token_id": _SPECIAL_TOKENS.index(_START_TOKEN),
        "eos_token_id": _SPECIAL_TOKENS.index(_END_TOKEN),
        "shardex_block_count": block_count,
    }
    (directory / "config.json").write_text(json.dumps(config, indent=2) + "\n")


def _write_tokenizer(directory: Path) -> None:
    """Write a byte-level BPE tokenizer. Its merges are syllables, so random output is mostly printable."""
    syllables = list(itertools.product("bcdfghjklmnprstvwz", "aeiou"))
    word_starts = [(_BYTE_LEVEL_SPACE, consonant + vowel) for consonant, vowel in syllables]
    words = [("".join(start), ending) for ending in "nrstlmd" for start in word_starts]
    tokens = [*_SPECIAL_TOKENS, *sorted(pre_tokenizers.ByteLevel.alphabet())]
    merges = [*syllables, *word_starts, *words][: VOCABULARY_SIZE - len(tokens)]
    tokens += map("".join, merges)
    tokenizer = Tokenizer(models.BPE({token: token_id for token_id, token in enumerate(tokens)}, merges))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(_SPECIAL_TOKENS)
    tokenizer.save(str(directory / "tokenizer.json"), pretty=False)
    config = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "bos_token": _START_TOKEN,
        "eos_token": _END_TOKEN,
        "model_max_length": CONTEXT_LENGTH,
        "chat_template": _CHAT_TEMPLATE,
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(config, indent=2) + "\n")
