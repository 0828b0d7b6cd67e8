"""Translates Mistral's tekken.json, the only tokenizer file of Mistral Small 3.2, into those of transformers.

The file holds no chat template: its version selects one in mistral-common. Only that of version 11 is known here.
"""

from pathlib import Path
from typing import Annotated

import msgspec
from tokenizers import AddedToken, models

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.byte_level_tokenizer import create_byte_level_tokenizer
from shardex.model.checkpoints.huggingface_config import read_json
from shardex.model.text.control_tokens import TEKKEN_SETTINGS

TEKKEN_FILE_NAME = "tekken.json"
_ADVICE = (
    "install mistral-common and run transformers.integrations.mistral.convert_tekken_tokenizer(FILE)"
    ".save_pretrained(DIR)"
)
_MAX_TOKEN_SIZE_BYTES = 1024
# Consecutive messages of the user or of the assistant form one turn. The tools precede the user's last turn.
_V11_TEMPLATE = """\
{{- bos_token }}
{%- set state = namespace(last_turn=-1, has_text=false, calls=[]) %}
{%- for message in messages %}
    {%- if message.role == 'user' and (loop.first or loop.previtem.role != 'user') %}
        {%- set state.last_turn = loop.index0 %}
    {%- endif %}
{%- endfor %}
{%- for message in messages %}
    {%- set text = message.content or '' %}
    {%- if text is not string %}{% set text = text | map(attribute='text') | join('\\n\\n') %}{% endif %}
    {%- set is_first = loop.first or loop.previtem.role != message.role %}
    {%- set is_last = loop.last or loop.nextitem.role != message.role %}
    {%- if message.role == 'system' %}
        {{- '[SYSTEM_PROMPT]' ~ text ~ '[/SYSTEM_PROMPT]' }}
    {%- elif message.role == 'user' %}
        {%- if tools and loop.index0 == state.last_turn %}
            {{- '[AVAILABLE_TOOLS]' ~ tools | tojson ~ '[/AVAILABLE_TOOLS]' }}
        {%- endif %}
        {{- ('[INST]' if is_first else '\\n\\n') ~ text ~ ('[/INST]' if is_last else '') }}
    {%- elif message.role == 'assistant' %}
        {%- if is_first %}{% set state.has_text = false %}{% set state.calls = [] %}{% endif %}
        {{- ('\\n\\n' if text and state.has_text else '') ~ text }}
        {%- set state.has_text = state.has_text or text %}
        {%- set state.calls = state.calls + (message.tool_calls or []) %}
        {%- if is_last %}
            {%- for call in state.calls %}
                {%- set arguments = call.function.arguments %}
                {{- '[TOOL_CALLS]' ~ call.function.name ~ '[CALL_ID]' ~ call.id[-9:] ~ '[ARGS]' }}
                {{- arguments if arguments is string else arguments | tojson }}
            {%- endfor %}
            {{- eos_token }}
        {%- endif %}
    {%- elif message.role == 'tool' %}
        {{- '[TOOL_RESULTS]' ~ message.tool_call_id[-9:] ~ '[TOOL_CONTENT]' ~ text ~ '[/TOOL_RESULTS]' }}
    {%- else %}
        {{- raise_exception('role=' ~ message.role ~ ' is not supported') }}
    {%- endif %}
{%- endfor %}"""

_Count = Annotated[int, msgspec.Meta(ge=3, le=1 << 20)]


class _Config(msgspec.Struct):
    pattern: str
    version: str
    default_vocab_size: _Count
    default_num_special_tokens: _Count


class _Token(msgspec.Struct):
    token_bytes: Annotated[bytes, msgspec.Meta(max_length=_MAX_TOKEN_SIZE_BYTES)]


class _SpecialToken(msgspec.Struct):
    rank: int
    token_str: str


class _TekkenFile(msgspec.Struct):
    config: _Config
    vocab: list[_Token]  # In the order of their ranks. Their IDs follow those of the special tokens.
    special_tokens: list[_SpecialToken] = []


def translate_tekken_file(path: Path, needs_template: bool) -> dict[str, bytes]:
    """Return the files by name."""
    from gguf.vocab import bytes_to_unicode  # Only publishers need it.

    file = read_json(path, _TekkenFile)
    config, special_count = file.config, file.config.default_num_special_tokens
    if not file.special_tokens:
        raise InvalidInputError(f"{path} does not list its special_tokens; {_ADVICE}")
    if needs_template and config.version != "v11":
        raise InvalidInputError(f"{path}: the chat template of version={config.version!r:.50} is unknown; {_ADVICE}")
    named = {token.rank: token.token_str for token in file.special_tokens}
    specials = [named.get(rank, f"<SPECIAL_{rank}>") for rank in range(special_count)]
    characters, entries = bytes_to_unicode(), file.vocab[: config.default_vocab_size - special_count]
    tokens = [entry.token_bytes.decode("latin-1").translate(characters) for entry in entries]
    ranks = {token: rank for rank, token in enumerate(tokens)}
    vocabulary = {token: index for index, token in enumerate([*specials, *tokens])}
    model = models.BPE(
        vocabulary, [pair for token in tokens for pair in _list_merges(token, ranks)], ignore_merges=True
    )
    added_tokens = [AddedToken(token, special=True, normalized=False) for token in specials]
    try:
        tokenizer = create_byte_level_tokenizer(model, [config.pattern], added_tokens, [vocabulary["<s>"]])
    except Exception as error:  # The tokenizers package raises this base class.
        raise InvalidInputError(f"{path}: malformed pattern or special_tokens: {error!r:.200}") from None
    files = {
        "tokenizer.json": tokenizer.to_str().encode(),
        "tokenizer_config.json": msgspec.json.encode(TEKKEN_SETTINGS),
    }
    return files | ({"chat_template.jinja": _V11_TEMPLATE.encode()} if needs_template else {})


def _list_merges(token: str, ranks: dict[str, int]) -> list[tuple[str, str]]:
    """Tekken merges any two tokens whose concatenation is one."""
    pairs = ((token[:index], token[index:]) for index in range(1, len(token)))
    return sorted((pair for pair in pairs if pair[0] in ranks and pair[1] in ranks), key=lambda pair: ranks[pair[0]])
