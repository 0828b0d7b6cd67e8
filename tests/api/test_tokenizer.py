import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from shardex.errors import InvalidInputError
from shardex.model.text import isolated_tokenizer
from shardex.model.text.detokenizer import Detokenizer
from shardex.model.text.isolated_tokenizer import RENDER_LIMITS, IsolatedTokenizer
from shardex.model.text.tokenizer import TOKENIZER_FILE_PATHS, ModelTokenizer

MESSAGES = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Grüße, 世界 🙂"}]


@pytest.fixture(scope="module")
def files(model_directory, packed_model):
    return {path.name: path.read_bytes() for path in model_directory.iterdir() if path.name in TOKENIZER_FILE_PATHS}


@pytest.fixture(scope="module")
def tokenizer(files):
    return ModelTokenizer(files)


def detokenize(detokenizer, token_ids):
    texts = []
    for token_id in token_ids:
        texts.append(detokenizer.add_token(token_id))
        if detokenizer.is_stopped:
            break
    return "".join(texts) + detokenizer.flush_text()


@settings(derandomize=True, deadline=None)
@given(token_ids=st.lists(st.integers(0, 1023) | st.integers(0, 258), max_size=60))
def test_incremental_text_equals_whole_text(tokenizer, token_ids):
    assert detokenize(Detokenizer(tokenizer), token_ids) == tokenizer.decode_tokens(token_ids)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(text=st.text("ba 世🙂", max_size=20), stop=st.text("ba 世🙂", min_size=1, max_size=3))
def test_text_ends_before_first_stop_string(tokenizer, text, stop):
    detokenizer = Detokenizer(tokenizer, [stop])
    assert detokenize(detokenizer, tokenizer.encode_text(text)) == text.split(stop)[0]
    assert detokenizer.is_stopped == (stop in text)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(prompt=st.text("a é鑫🙂", max_size=4), output=st.text("a é鑫🙂", max_size=4))
def test_byte_fallback_output_continues_its_prompt(prompt, output):
    vocabulary = {f"<0x{byte:02X}>": byte for byte in range(128, 256)} | {"a": ord("a"), "▁": ord(" ")}
    sentencepiece = Tokenizer(models.BPE(vocabulary, [], byte_fallback=True))
    steps = [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1)]
    sentencepiece.decoder = decoders.Sequence(steps)
    tokenizer = ModelTokenizer({"tokenizer.json": sentencepiece.to_str().encode()})
    prompt_ids, output_ids = list(prompt.encode()), list(output.encode())
    text = detokenize(Detokenizer(tokenizer, context_token_ids=prompt_ids), output_ids)
    assert tokenizer.decode_tokens(prompt_ids) + text == tokenizer.decode_tokens(prompt_ids + output_ids)


def test_completion_keeps_leading_space_that_reply_drops():
    metaspace = Tokenizer(models.WordLevel({"▁one": 0, "▁two": 1, "<s>": 2}, "<s>"))
    metaspace.pre_tokenizer, metaspace.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
    metaspace.add_special_tokens(["<s>"])
    tokenizer = ModelTokenizer({"tokenizer.json": metaspace.to_str().encode()})
    assert detokenize(Detokenizer(tokenizer, context_token_ids=[0]), [1, 2, 0]) == " two one"
    assert detokenize(Detokenizer(tokenizer), [1, 2, 0]) == "two one"


@pytest.mark.parametrize(
    "template_files",
    [
        {
            "chat_template.jinja": "{{ bos_token }}hi",
            "tokenizer_config.json": {"bos_token": "x", "chat_template": "no"},
        },
        {"chat_template.jinja": "{{ bos_token }}hi", "special_tokens_map.json": {"bos_token": {"content": "x"}}},
        {"tokenizer_config.json": {"chat_template": [{"name": "default", "template": "xhi"}]}},
    ],
)
def test_template_is_found_in_each_layout(files, template_files):
    encoded = {
        path: (value if isinstance(value, str) else json.dumps(value)).encode()
        for path, value in template_files.items()
    }
    tokenizer = ModelTokenizer({"tokenizer.json": files["tokenizer.json"], **encoded})
    assert tokenizer.render_chat(MESSAGES) == "xhi"


def test_model_without_tokenizer_takes_only_token_ids():
    tokenizer = ModelTokenizer({})
    assert detokenize(Detokenizer(tokenizer), [1, 2]) == ""
    with pytest.raises(InvalidInputError, match=r"no tokenizer\.json"):
        tokenizer.encode_text("text")
    with pytest.raises(InvalidInputError, match="no chat template"):
        tokenizer.encode_chat(MESSAGES)


@pytest.mark.parametrize("path", TOKENIZER_FILE_PATHS)
def test_malformed_file_is_refused(files, path):
    with pytest.raises(InvalidInputError, match="malformed"):
        ModelTokenizer({**files, path: b"{\xff"})


@pytest.mark.parametrize(
    ("source", "expected_message"),
    [
        pytest.param("{{ messages.__class__.__mro__ }}", "unsafe", id="attribute_escape"),
        pytest.param("{{ messages.clear() }}", "unsafe", id="mutation"),
        pytest.param("{% include 'other' %}", "no loader", id="include"),
        pytest.param("{{ 'x' * 10000000000 }}", "memory", id="huge_product"),
        pytest.param("{{ 9 ** (9 ** 9) }}", "CPU time", id="power"),
        pytest.param("{{ 'x'.ljust(2000000000) | length }}", "memory", id="huge_intermediate_value"),
        pytest.param("{% for i in range(99) %}{{ 'x' * 99999 }}{% endfor %}", "output exceeds", id="huge_output"),
        pytest.param(
            "{% set r = range(99999) %}{% for i in r %}{% for j in r %}{% endfor %}{% endfor %}",
            "CPU time",
            id="silent_loop",
        ),
        pytest.param("{{ lipsum(100000000) }}", "CPU time", id="loop_in_a_global"),
        pytest.param("{{ [1] | slice(10000000000) | select | list }}", "CPU time", id="loop_in_a_constant_filter"),
        pytest.param("{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}", "recursion", id="recursion"),
        pytest.param("{{ raise_exception('roles must alternate') }}", "roles must alternate", id="refusal"),
        pytest.param("{% if %}", "Expected an expression", id="syntax_error"),
    ],
)
async def test_hostile_template_is_refused(monkeypatch, source, expected_message):
    monkeypatch.setattr(isolated_tokenizer, "RENDER_LIMITS", RENDER_LIMITS._replace(cpu_time_s=0.3))
    templates = [{"name": "default", "template": source}, {"name": "tool_use", "template": "{{ 2 ** tools[0] }}"}]
    config = json.dumps({"chat_template": templates}).encode()
    tokenizer = await IsolatedTokenizer.load_files({"tokenizer_config.json": config})
    with pytest.raises(InvalidInputError, match=expected_message):
        await tokenizer.render_chat("alice", MESSAGES, {})
    assert await tokenizer.render_chat("alice", MESSAGES, {"tools": [3]}) == "8"


def test_template_syntax_in_message_is_not_evaluated(tokenizer):
    assert "{{ 6 * 7 }}" in tokenizer.decode_tokens(tokenizer.encode_chat([{"role": "user", "content": "{{ 6 * 7 }}"}]))
