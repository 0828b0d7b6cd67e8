"""A grammar constrains only what follows the reasoning, and the parser agrees with it on where that is."""

import json
import random

import jsonschema
import numpy as np
import pytest
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from shardex.model.text.detokenizer import Detokenizer
from shardex.model.text.grammar import create_json_grammar
from shardex.model.text.matchers import create_matcher_cache
from shardex.model.text.reply_deltas import DeltaKind, merge_deltas
from shardex.model.text.reply_parser import ReplyParser, ToolOptions
from shardex.model.text.tokenizer import ModelTokenizer
from tests.api.chat_templates import ECHO_SCHEMA, FAMILIES

SCHEMA = {
    "type": "object",
    "properties": {"sum": {"type": "string"}},
    "required": ["sum"],
    "additionalProperties": False,
}
TOOL_SCHEMAS = {"echo": {**ECHO_SCHEMA, "additionalProperties": False}}


class ConstrainedModel:
    def __init__(self, family, content_schema, **variables):
        tokens = sorted(pre_tokenizers.ByteLevel.alphabet())
        native = Tokenizer(models.BPE({token: token_id for token_id, token in enumerate(tokens)}, []))
        native.pre_tokenizer, native.decoder = pre_tokenizers.ByteLevel(False, use_regex=False), decoders.ByteLevel()
        native.add_special_tokens(["<|im_end|>", *family.special_texts])
        native.add_tokens(["</think>", "<tool_call>", 'k>\n{"', "</thin"])
        files = {"tokenizer.json": native.to_str().encode(), "chat_template.jinja": family.template.encode()}
        self.tokenizer = tokenizer = ModelTokenizer(files)
        self.eos_id, self.size = native.token_to_id("<|im_end|>"), native.get_vocab_size()
        self.cache, _ = create_matcher_cache(tokenizer.table, self.size, (self.eos_id,))
        prompt_ids = tokenizer.encode_chat([{"role": "user", "content": "Hi"}], **variables)
        self.state = tokenizer.reply_format.find_reasoning_state(tokenizer, prompt_ids)
        self.grammar = create_json_grammar(content_schema, TOOL_SCHEMAS, tokenizer.reply_format, self.state)

    def compute_allowed(self, token_ids):
        mask = self.cache.compute_mask(self.grammar, b"", list(token_ids))
        return np.unpackbits(np.frombuffer(mask, np.uint8), count=self.size, bitorder="little")

    def is_accepted(self, text):
        token_ids = [*self.tokenizer.encode_text(text), self.eos_id]
        return all(self.compute_allowed(token_ids[:index])[token_id] for index, token_id in enumerate(token_ids))

    def parse_tokens(self, token_ids):
        reply_format = self.tokenizer.reply_format
        detokenizer = Detokenizer(self.tokenizer, marker_texts=reply_format.get_marker_texts())
        parser = ReplyParser(reply_format, self.state, ToolOptions(TOOL_SCHEMAS, (), True, is_constrained=True))
        deltas = [delta for token_id in token_ids for delta in parser.add_text(detokenizer.add_token(token_id))]
        parser.end_text(detokenizer.flush_text())
        return dict(merge_deltas(deltas + parser.finish_reply()[0]))


@pytest.mark.parametrize("name", FAMILIES)
def test_reasoning_is_free_and_the_answer_is_not(name):
    family = FAMILIES[name]
    model, reasoning = ConstrainedModel(family, SCHEMA), family.reasoning % 'Perhaps {"sum": 5}?\nNo.'
    assert model.is_accepted(reasoning + family.answer % '{"sum": "4"}')
    assert not model.is_accepted(reasoning + family.answer % "The sum is 4.")
    assert not model.is_accepted(reasoning)
    assert not model.is_accepted(reasoning[: reasoning.index("No.")])


@pytest.mark.parametrize("name", ["json", "harmony"])
def test_required_call_may_follow_reasoning_in_the_syntax_of_the_model(name):
    family = FAMILIES[name]
    call = (family.call % "a").removesuffix("\n</tool_call>")
    assert ConstrainedModel(family, None).is_accepted(family.reasoning % "Why." + call)


def test_prompt_that_has_closed_the_reasoning_allows_no_other():
    model = ConstrainedModel(FAMILIES["json"], SCHEMA, enable_thinking=False)
    assert model.is_accepted('{"sum": "4"}') and not model.is_accepted('<think>a</think>{"sum": "4"}')


@pytest.mark.parametrize("name", FAMILIES)
def test_every_output_that_ends_is_parsed_as_valid(name):
    model, rng, kinds = ConstrainedModel(FAMILIES[name], SCHEMA), random.Random(0), []
    weights = np.ones(model.size)
    weights[256:] = weights[model.tokenizer.encode_text('"<{')] = 20
    for _ in range(60):
        token_ids = []
        while model.eos_id not in token_ids:
            token_ids += rng.choices(
                range(model.size), cum_weights=(model.compute_allowed(token_ids) * weights).cumsum()
            )
        texts = model.parse_tokens(token_ids[:-1])
        kinds += texts
        if DeltaKind.CALL_END in texts:
            jsonschema.validate(json.loads(texts[DeltaKind.ARGUMENTS]), TOOL_SCHEMAS["echo"])
            assert DeltaKind.CONTENT not in texts
        else:
            jsonschema.validate(json.loads(texts[DeltaKind.CONTENT]), SCHEMA)
    assert set(kinds) == set(DeltaKind)
