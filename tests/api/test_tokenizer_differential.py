"""Prompt IDs, output text and stopping, compared with transformers on the same files.

The oracle is AutoTokenizer, with one exception. Its byte-level classes discard the pre-tokenizer of tokenizer.json,
with which the model was trained: GPT2Tokenizer drops SmolLM2's digit splitting.
"""

import itertools
import json
import random

import msgspec
import pytest
from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers, processors
from transformers import AutoTokenizer

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.gateway.frontend.parameters import ChatMessage
from shardex.model.checkpoints.packing import list_metadata_paths
from shardex.model.text.detokenizer import Detokenizer
from shardex.model.text.text_parts import join_unread_parts
from shardex.model.text.tokenizer import ModelTokenizer, select_tokenizer_files
from tests.api.test_tokenizer import detokenize

TEXT = "a b <|turn|> 123<|end|>\nGrüße <b>& 世界🙂</s> a"
MESSAGES = [{"role": "user", "content": TEXT}, {"role": "assistant", "content": " b "}, {"role": "user", "content": ""}]
TOOLS = [{"type": "function", "function": {"name": "größe", "parameters": {"type": "object"}}}]
TURNS = "{% for m in messages %}<|turn|>{{ m.role }}\n{{ m.content }}<|end|>{% endfor %}{{ sep_token }}{{ turn_token }}"
OPTIONS = {"lstrip": False, "rstrip": False, "normalized": False, "single_word": False, "special": True}


def declare_tokens(*texts, **options):
    tokens = {str(999 + index): {"content": text, **OPTIONS, **options} for index, text in enumerate(texts)}
    return {"added_tokens_decoder": tokens}


def load_directory(directory):
    files = {".".join(path.relative_to(directory).parts): path.read_bytes() for path in list_metadata_paths(directory)}
    return ModelTokenizer(dict(select_tokenizer_files(files))), AutoTokenizer.from_pretrained(directory)


@pytest.fixture(params=["byte_level", "byte_fallback"])
def load_tokenizers(request, tmp_path):
    if request.param == "byte_level":
        texts = [*sorted(pre_tokenizers.ByteLevel.alphabet()), "Ġa", "12"]
        base = Tokenizer(models.BPE({text: index for index, text in enumerate(texts)}, [("Ġ", "a"), ("1", "2")]))
        base.pre_tokenizer = pre_tokenizers.Sequence([pre_tokenizers.Digits(True), pre_tokenizers.ByteLevel(False)])
        base.decoder = decoders.ByteLevel()
    else:
        texts = [*(f"<0x{byte:02X}>" for byte in range(256)), "▁", "a", "▁a"]
        vocabulary = {text: index for index, text in enumerate(texts)}
        base = Tokenizer(models.BPE(vocabulary, [("▁", "a")], byte_fallback=True))
        base.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first")
        steps = [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1)]
        base.decoder = decoders.Sequence(steps)
    base.add_special_tokens(["<s>", "</s>"])
    base.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", len(texts))])
    base.enable_truncation(5)
    base.save(str(tmp_path / "tokenizer.json"))

    def load_files(config, /, **other_files):
        other_files.setdefault("config", {"model_type": "llama"})
        for name, content in {"tokenizer_config": {"chat_template": TURNS, **config}, **other_files}.items():
            (tmp_path / f"{name}.json").write_text(json.dumps(content))
        return load_directory(tmp_path)

    return load_files


@pytest.mark.parametrize(
    ("config", "other_files"),
    [
        ({}, {}),
        *((declare_tokens("<|turn|>", "<|end|>", "</s>", **{name: not OPTIONS[name]}), {}) for name in OPTIONS),
        (declare_tokens("<|turn|>", "<|end|>"), {}),
        ({**declare_tokens("<|end|>", special=False), "eos_token": "<|end|>"}, {}),
        ({**declare_tokens("<|end|>"), "split_special_tokens": True}, {}),
        ({"sep_token": "<|turn|>", "eos_token": "<|end|>", "pad_token": None}, {}),
        ({"sep_token": {"__type": "AddedToken", "content": "<|turn|>", **OPTIONS, "lstrip": True}}, {}),
        ({"turn_token": "<|turn|>", "additional_special_tokens": ["<|end|>"]}, {}),
        ({"extra_special_tokens": {"turn_token": "<|turn|>"}, "additional_special_tokens": ["<|end|>"]}, {}),
        ({"extra_special_tokens": ["<|end|>", "<|turn|>"]}, {}),
        ({"bos_token": "<s>", "eos_token": "</s>", "add_bos_token": False, "add_eos_token": True}, {}),
        ({"add_prefix_space": True, "clean_up_tokenization_spaces": True}, {}),
        ({"sep_token": "<|end|>"}, {"special_tokens_map": {"sep_token": "<|turn|>"}}),
        (declare_tokens("<|end|>"), {"special_tokens_map": {"sep_token": "<|turn|>"}}),
        ({}, {"special_tokens_map": {"additional_special_tokens": ["<|turn|>"]}}),
        ({"eos_token": "<|end|>"}, {"added_tokens": {"<|end|>": 1000, "<|turn|>": 999}}),
    ],
)
def test_tokenizer_setting_matches(load_tokenizers, config, other_files):
    tokenizer, oracle = load_tokenizers(config, **other_files)
    token_ids = oracle.encode(TEXT)
    assert tokenizer.encode_text(TEXT) == token_ids
    assert tokenizer.encode_chat(MESSAGES) == oracle.apply_chat_template(MESSAGES)["input_ids"]
    assert detokenize(Detokenizer(tokenizer), token_ids) == oracle.decode(token_ids, skip_special_tokens=True)
    assert tokenizer.eos_token_id == oracle.eos_token_id


@pytest.mark.parametrize(
    "source",
    [
        "{% if tools is not none %}preamble{% endif %}{{ documents is none }}{{ add_generation_prompt }}",
        "{{ messages | tojson }}{{ messages | tojson(ensure_ascii=False) }}{{ messages | tojson(true) }}",
        "{{ tools | tojson(indent=2, sort_keys=true) }}{{ messages | tojson(separators=(',', ':')) }}",
        "{% for m in messages %}\n  {% generation %}\n{{ m.content }}{{ loop.index }}{% endgeneration %}\n{% endfor %}",
        "{% set x = 1 %}{% generation %}{% set x = 2 %}{% endgeneration %}{{ x }}\n",
        "{% for m in messages %}{% if loop.first %}{% continue %}{% endif %}{{ m }}{% break %}{% endfor %}",
        "{% set state = namespace(count=2 ** 3) %}{{ '-' * state.count }}{{ strftime_now('%Y') }}",
        "{{ sep_token }}{{ cls_token }}{{ mask_token }}{{ bos_token is defined }}{{ enable_thinking }}",
    ],
)
def test_template_feature_matches(load_tokenizers, source):
    templates = [{"name": "default", "template": source}, {"name": "tool_use", "template": "{{ tools }}" + source}]
    tokens = {"sep_token": "<sep>", "cls_token": "<cls>", "mask_token": "<mask>"}
    tokenizer, oracle = load_tokenizers({"chat_template": templates, **tokens})
    for variables in ({}, {"tools": TOOLS, "enable_thinking": False}):
        expected = oracle.apply_chat_template(MESSAGES, add_generation_prompt=True, **variables)["input_ids"]
        assert tokenizer.encode_chat(MESSAGES, **variables) == expected


def test_truncated_character_is_one_replacement_character(load_tokenizers):
    tokenizer, _ = load_tokenizers({})
    assert detokenize(Detokenizer(tokenizer), tokenizer.encode_text("🙂🙂")[:-3]) == "🙂\ufffd"


@pytest.mark.parametrize("prompt", ["a", "世\ufffd", "a" + "</s>" * 5])
def test_output_continues_its_prompt(load_tokenizers, prompt):
    tokenizer, oracle = load_tokenizers({})
    prompt_ids, token_ids = oracle.encode(prompt), oracle.encode(prompt + " a🙂")
    assert detokenize(Detokenizer(tokenizer, (), prompt_ids), token_ids[len(prompt_ids) :]) == " a🙂"


def test_stop_string_matches_with_and_without_special_tokens(load_tokenizers):
    """vLLM searches the text without special tokens, and transformers the text with them."""
    tokenizer, oracle = load_tokenizers({})
    generator, pieces = random.Random(0), ["a", "b", " a", "🙂", "</s>"]
    for _ in range(400):
        text, stop = ("".join(generator.choices(pieces, k=count)) for count in (12, generator.randint(1, 3)))
        token_ids = oracle.encode("b" + text, add_special_tokens=False)
        detokenizer, output = Detokenizer(tokenizer, [stop]), ""
        for count, token_id in enumerate(token_ids, 1):
            output += detokenizer.add_token(token_id)
            texts = [oracle.decode(token_ids[:count], skip_special_tokens=is_skipped) for is_skipped in (False, True)]
            assert detokenizer.is_stopped == any(stop in text for text in texts)
            if detokenizer.is_stopped:
                break
        assert output + detokenizer.flush_text() == min(text.split(stop)[0].replace("</s>", "") for text in texts)


@pytest.mark.parametrize("model_type", ["llama", "mistral", "mixtral", "phi3"])
@pytest.mark.parametrize("load_tokenizers", ["byte_fallback"], indirect=True)
@pytest.mark.parametrize("settings", [{}, {"legacy": False}, {"legacy": True}, {"add_prefix_space": False}])
@pytest.mark.parametrize("name", ["LlamaTokenizer", "CodeLlamaTokenizerFast"])
def test_spacing_of_the_llama_class_matches(load_tokenizers, tmp_path, model_type, settings, name):
    base = Tokenizer.from_file(str(tmp_path / "tokenizer.json"))
    base.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    base.pre_tokenizer = None
    base.model = models.BPE({**base.get_vocab(), "<unk>": base.get_vocab_size()}, [("▁", "a")], byte_fallback=True)
    base.save(str(tmp_path / "tokenizer.json"))
    config = {"tokenizer_class": name, "chat_template": "{{ bos_token }}" + TURNS, **settings}
    tokenizer, oracle = load_tokenizers(config | declare_tokens("<|end|>"), config={"model_type": model_type})
    assert tokenizer.encode_chat(MESSAGES) == oracle.apply_chat_template(MESSAGES)["input_ids"]
    for text in (TEXT, " a", "a</s>a</s> a"):
        assert tokenizer.encode_text(text) == (token_ids := oracle.encode(text))
        assert detokenize(Detokenizer(tokenizer), token_ids) == oracle.decode(token_ids, skip_special_tokens=True)


@pytest.mark.parametrize("load_tokenizers", ["byte_level"], indirect=True)
@pytest.mark.parametrize("adds_prefix_space", [False, True])
@pytest.mark.parametrize("name", ["GPT2Tokenizer", "Qwen2TokenizerFast", "LlamaTokenizerFast"])
@pytest.mark.parametrize("model_type", ["llama", "phi3", "qwen2", "qwen3", "mistral"])
def test_prefix_space_of_a_byte_level_class_matches(load_tokenizers, name, adds_prefix_space, model_type):
    tokenizer, oracle = load_tokenizers(
        {"tokenizer_class": name, "add_prefix_space": adds_prefix_space}, config={"model_type": model_type}
    )
    assert tokenizer.encode_text("a a</s>a") == oracle.encode("a a</s>a")


@pytest.mark.parametrize("has_default_file", [False, True])
def test_template_files_match(load_tokenizers, tmp_path, has_default_file):
    (directory := tmp_path / "additional_chat_templates").mkdir()
    (directory / "tool_use.jinja").write_text("{{ tools }}" + TURNS)
    (directory / "default.jinja" if has_default_file else tmp_path / "chat_template.jinja").write_text("a" + TURNS)
    tokenizer, oracle = load_tokenizers({})
    for variables in ({}, {"tools": TOOLS}):
        expected = oracle.apply_chat_template(MESSAGES, **variables)["input_ids"]
        assert tokenizer.encode_chat(MESSAGES, **variables) == expected


@pytest.mark.parametrize("source", ["You have no tools.", "{% for m in messages %}{{ m['tools'] }}{% endfor %}"])
def test_template_that_does_not_read_tools_refuses_them(load_tokenizers, source):
    with pytest.raises(InvalidInputError, match="does not support `tools`"):
        load_tokenizers({"chat_template": source})[0].encode_chat(MESSAGES, tools=TOOLS)


@pytest.mark.parametrize("seed", range(6))
def test_tokens_that_end_inside_characters_decode_as_a_whole(seed):
    generator, pre_tokenizer = random.Random(seed), pre_tokenizers.ByteLevel(False, use_regex=False)
    text = "".join(generator.choices("헤🙂é\ufffd"[: 1 + seed], k=400))
    spelling = "".join(part for part, _ in pre_tokenizer.pre_tokenize_str(text))
    inner_offsets = [offset for offset, byte in enumerate(text.encode()) if byte >> 6 == 2]
    offsets = [0, *sorted(generator.sample(inner_offsets, 300))]  # The last character is incomplete.
    tokens = [spelling[start:stop] for start, stop in itertools.pairwise(offsets)]
    base = Tokenizer(models.BPE({token: index for index, token in enumerate(sorted(set(tokens)))}, []))
    base.decoder = decoders.ByteLevel()
    tokenizer, token_ids = (
        ModelTokenizer({"tokenizer.json": base.to_str().encode()}),
        list(map(base.token_to_id, tokens)),
    )
    for count in (64, 65, 127, 300):
        assert detokenize(Detokenizer(tokenizer), token_ids[:count]) == base.decode(token_ids[:count])


def render_client_messages(tokenizer, messages):
    converted = [msgspec.convert(message, ChatMessage).convert_for_template() for message in messages]
    return tokenizer.render_chat(join_unread_parts(tokenizer, converted, {}))


PARTS_MESSAGE = {"role": "user", "content": [{"type": "text", "text": text} for text in ("a", " b ")]}
PARTS_LOOP = "{% for part in m.content %}{{ part.text | trim }}{% endfor %}"


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("{% if m.content is string %}{{ m.content }}{% else %}" + PARTS_LOOP + "{% endif %}", PARTS_MESSAGE),
        *(
            ("{{ m.reasoning_content }},{{ m.thinking }},{{ m.reasoning }}", {"role": "assistant", name: "why"})
            for name in ("reasoning_content", "thinking", "reasoning")
        ),
    ],
)
def test_client_message_is_rendered_as_by_transformers(load_tokenizers, source, message):
    tokenizer, oracle = load_tokenizers({"chat_template": "{% for m in messages %}" + source + "{% endfor %}"})
    assert render_client_messages(tokenizer, [message]) == oracle.apply_chat_template([message], tokenize=False)


@pytest.mark.parametrize("source", ["m.content", "'' + m.content", "m.content if m.content is string else 'a b'"])
def test_parts_are_joined_for_a_template_that_does_not_read_them(load_tokenizers, source):
    tokenizer, _ = load_tokenizers({"chat_template": "{% for m in messages %}{{ " + source + " }}{% endfor %}"})
    assert render_client_messages(tokenizer, [PARTS_MESSAGE]) == "a\n b "


@pytest.mark.parametrize("load_tokenizers", ["byte_level"], indirect=True)
@pytest.mark.parametrize("name", ["GPT2Tokenizer", "Qwen2TokenizerFast", "GemmaTokenizer", None])
@pytest.mark.parametrize("model_type", ["llama", "phi3", "qwen2", "qwen3", "mistral", "gemma3_text"])
def test_default_tokens_of_the_class_match(load_tokenizers, name, model_type):
    config = {"chat_template": "{{ [bos_token, eos_token, unk_token, pad_token, mask_token] | join(',') }}"}
    config |= {"tokenizer_class": name} if name else {}
    tokenizer, oracle = load_tokenizers(config, config={"model_type": model_type})
    assert tokenizer.render_chat(MESSAGES) == oracle.apply_chat_template(MESSAGES, tokenize=False)


@pytest.mark.parametrize("load_tokenizers", ["byte_level"], indirect=True)
def test_qwen_class_composes_characters(load_tokenizers):
    tokenizer, oracle = load_tokenizers({}, config={"model_type": "qwen2"})
    assert tokenizer.encode_text("cafe\u0301") == oracle.encode("cafe\u0301")


@pytest.mark.parametrize("load_tokenizers", ["byte_level"], indirect=True)
def test_qwen_class_resets_the_options_of_its_special_tokens(load_tokenizers):
    declared = {"258": {"content": "<s>"}, "259": {"content": "</s>", "rstrip": True, "special": True}}
    config = {"eos_token": "</s>", "added_tokens_decoder": declared}
    tokenizer, oracle = load_tokenizers(config, config={"model_type": "qwen2"})
    assert tokenizer.encode_text("</s> a") == oracle.encode("</s> a")


@pytest.mark.parametrize("load_tokenizers", ["byte_fallback"], indirect=True)
@pytest.mark.parametrize("bos_token", ["</s>", None])
def test_code_llama_class_selects_the_first_token(load_tokenizers, bos_token):
    tokenizer, oracle = load_tokenizers({"tokenizer_class": "CodeLlamaTokenizer", "bos_token": bos_token})
    assert tokenizer.encode_text("a a") == oracle.encode("a a")


@pytest.mark.parametrize("prompt", ["a a", "a</s> a"])
def test_text_offsets_count_only_what_the_text_holds(load_tokenizers, prompt):
    tokenizer, _ = load_tokenizers({})
    prompt_ids, (*_, word_id) = tokenizer.encode_text(prompt), tokenizer.encode_text("a a")
    token_ids = [*prompt_ids, word_id, prompt_ids[0], word_id]
    logprobs = LogprobEncoder(tokenizer, {}, False, len(prompt_ids), prompt).encode_tokens(0, token_ids)
    offsets, text = logprobs["text_offset"], prompt + " a a"
    pieces = [text[start:stop] for start, stop in itertools.pairwise([*offsets, len(text)])]
    assert [piece.strip() for piece in pieces] == [each.replace("<s>", "").strip() for each in logprobs["tokens"]]
    assert pieces[-3:] == [" a", "", " a"]


def test_text_offsets_of_the_output_follow_text_that_the_tokenizer_removed(load_tokenizers):
    tokenizer, _ = load_tokenizers({})
    prompt_ids, echo_text = tokenizer.encode_text("a a"), "a a\x00\x00"
    encoder = LogprobEncoder(tokenizer, {}, False, len(prompt_ids), echo_text)
    assert encoder.encode_tokens(0, [*prompt_ids, prompt_ids[-1]])["text_offset"][-1] == len(echo_text)


@pytest.mark.parametrize("load_tokenizers", ["byte_level"], indirect=True)
def test_text_offsets_follow_composed_characters(load_tokenizers):
    tokenizer, _ = load_tokenizers({}, config={"model_type": "qwen2"})
    prompt_ids = tokenizer.encode_text(prompt := "e\u0301 a a a", add_special_tokens=False)
    logprobs = LogprobEncoder(tokenizer, {}, False, len(prompt_ids), prompt).encode_tokens(0, prompt_ids)
    assert logprobs["text_offset"] == [0, 0, 2, 4, 6]
