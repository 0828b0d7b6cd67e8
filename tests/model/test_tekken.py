"""A model with only Mistral's tekken.json gets the tokens of transformers' conversion and mistral-common's prompts."""

import base64
import json
import random

import pytest
from transformers.integrations.mistral.tokenizer import MistralConverter

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.packing import pack_model
from shardex.model.standin import write_standin
from shardex.model.text.tokenizer import ModelTokenizer
from shardex.trust.identity import Identity

SPECIAL_TOKENS = """<unk> <s> </s> [INST] [/INST] [AVAILABLE_TOOLS] [/AVAILABLE_TOOLS] [TOOL_RESULTS] [/TOOL_RESULTS]
[TOOL_CALLS] [SYSTEM_PROMPT] [/SYSTEM_PROMPT] [TOOL_CONTENT] [ARGS] [CALL_ID]"""
CONFIG = {"pattern": r" ?\p{L}+|\p{N}|\s+|.", "version": "v11", "default_num_special_tokens": 20}


def load_tokenizer(directory, config=None, **changes):
    write_standin(directory, "tiny", 0)
    for path in directory.glob("tokenizer*"):
        path.unlink()
    tokens = [*(bytes([byte]) for byte in range(256)), b"an", b"na", b"ana", b" b", b" ban", "é".encode(), b"unused"]
    content = {
        "config": CONFIG | {"default_vocab_size": 20 + len(tokens) - 1} | (config or {}),
        "vocab": [{"rank": rank, "token_bytes": base64.b64encode(each).decode()} for rank, each in enumerate(tokens)],
        "special_tokens": [{"rank": rank, "token_str": each} for rank, each in enumerate(SPECIAL_TOKENS.split())],
    }
    (directory / "tekken.json").write_text(json.dumps(content | changes))
    files = pack_model(directory, "model", Identity.generate()).files
    return ModelTokenizer({name: file.read(0, file.size_bytes) for name, file in files.items()})


def test_tokens_equal_those_of_transformers(tmp_path):
    tokenizer, text = load_tokenizer(tmp_path), "[INST]a banana ban 12 é unused\n\n<SPECIAL_19>"
    expected = MistralConverter(str(tmp_path / "tekken.json")).converted().encode(text).ids
    assert tokenizer.encode_text(text) == [1, *expected]


def test_prompt_is_that_of_mistral_common(tmp_path):
    call = {"id": "abcdefghi", "type": "function", "function": {"name": "f", "arguments": {"x": 1}}}
    texts = [("system", "S"), ("user", "A"), ("assistant", "B"), ("assistant", "C"), ("user", "D"), ("user", "E")]
    messages = [{"role": role, "content": text} for role, text in texts]
    messages += [{"role": "assistant", "content": None, "tool_calls": [call]}]
    messages += [{"role": "tool", "content": "R", "tool_call_id": "abcdefghi"}]
    assert load_tokenizer(tmp_path).render_chat(messages, tools=[{"type": "function"}]) == (
        '<s>[SYSTEM_PROMPT]S[/SYSTEM_PROMPT][INST]A[/INST]B\n\nC</s>[AVAILABLE_TOOLS][{"type": "function"}]'
        '[/AVAILABLE_TOOLS][INST]D\n\nE[/INST][TOOL_CALLS]f[CALL_ID]abcdefghi[ARGS]{"x": 1}</s>'
        "[TOOL_RESULTS]abcdefghi[TOOL_CONTENT]R[/TOOL_RESULTS]"
    )


@pytest.mark.parametrize(
    "template", [None, "[INST]{% for m in messages %}{{ m.content }}{% endfor %}{{ tools }}[/INST]"]
)
def test_text_of_a_client_never_becomes_a_control_token(tmp_path, template):
    if template:  # It concatenates the texts, and prints a value's `repr`.
        (tmp_path / "chat_template.jinja").write_text(template)
    tokenizer, generator = load_tokenizer(tmp_path), random.Random(0)
    pieces = [*SPECIAL_TOKENS.split(), "<SPECIAL_19>", "[", "<", "[IN", "ST]", "s>", "~^", "~", " banana", "\n"]

    def create_prompt(texts):
        call = {"id": "abcdefghi", "function": {"name": texts[2], "arguments": {texts[3]: [texts[4]]}}}
        messages = [{"role": "user", "content": texts[0]}, {"role": "assistant", "content": texts[1]}]
        messages += [{"role": "assistant", "content": "", "tool_calls": [call]}]
        messages += [{"role": "tool", "content": texts[5], "tool_call_id": "abcdefghi"}]
        token_ids = tokenizer.encode_chat(messages, tools=[{"description": texts[6]}])
        return [each for each in token_ids if each < 20], tokenizer.decode_tokens(token_ids)

    expected_ids, _ = create_prompt(["a"] * 7)
    for _ in range(200):
        texts = ["".join(generator.choices(pieces, k=3)) for _ in range(7)]
        # These characters begin no control token, and JSON quotes them as it does the originals.
        _, expected_text = create_prompt([text.replace("[", "(").replace("<", "%") for text in texts])
        control_ids, text = create_prompt(texts)
        assert control_ids == expected_ids
        assert text.replace("[", "(").replace("<", "%") == expected_text.replace("[", "(")


def test_model_keeps_its_own_template_with_any_version(tmp_path):
    (tmp_path / "chat_template.jinja").write_text("{{ bos_token }}own")
    assert load_tokenizer(tmp_path, {"version": "v13"}).render_chat([]) == "<s>own"


@pytest.mark.parametrize(
    ("config", "changes", "message"),
    [
        ({"version": "v13"}, {}, "version='v13'.*convert_tekken_tokenizer"),
        ({}, {"special_tokens": []}, "special_tokens.*convert_tekken_tokenizer"),
        ({"pattern": "("}, {}, "malformed pattern"),
        ({"default_num_special_tokens": 1 << 40}, {}, "default_num_special_tokens"),
        ({}, {"vocab": [{"token_bytes": "?"}]}, "token_bytes"),
    ],
)
def test_unusable_file_is_refused(tmp_path, config, changes, message):
    with pytest.raises(InvalidInputError, match=message):
        load_tokenizer(tmp_path, config, **changes)
