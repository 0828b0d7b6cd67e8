"""Every output that a grammar lets end is valid for its schema, as the jsonschema package judges it."""

import json
import random
from fractions import Fraction

import jsonschema
import numpy as np
import pytest
from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers

from shardex.errors import InvalidInputError
from shardex.model.text.grammar import MASK_LIMITS, Constraint, create_json_grammar
from shardex.model.text.matchers import create_matcher_cache
from shardex.model.text.tokenizer import ModelTokenizer
from tests.model.schema_generator import SPECIAL_TEXT, create_schema

EOS_ID = 256
VOCABULARY_SIZE = 270
WORDS = ["é", "\u0663", "\u2028", "\ufeff", "\\\\", '\\"', "\\r", "99999999999999999999", "0000000000", "\\u0061"]


def check_multiple(validator, divisor, instance, schema):
    """The package divides floats, and so finds that 0.07 is no multiple of 0.01."""
    if validator.is_type(instance, "number") and Fraction(getattr(instance, "text", instance)) % Fraction(str(divisor)):
        yield jsonschema.ValidationError(f"{instance} is not a multiple of {divisor}")


class ParsedFloat(float):
    def __init__(self, text):
        self.text = text


Validator = jsonschema.validators.extend(jsonschema.Draft202012Validator, {"multipleOf": check_multiple})


class Sampler:
    def __init__(self):
        byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
        tokens = [*sorted(byte_level.alphabet()), SPECIAL_TEXT]
        tokens += [byte_level.pre_tokenize_str(word)[0][0] for word in WORDS]
        native = Tokenizer(models.BPE({token: token_id for token_id, token in enumerate(tokens)}, []))
        native.normalizer, native.pre_tokenizer, native.decoder = normalizers.NFC(), byte_level, decoders.ByteLevel()
        native.add_special_tokens([SPECIAL_TEXT])
        self.native = native
        self.tokenizer = ModelTokenizer({"tokenizer.json": native.to_str().encode()})
        self.cache, _ = create_matcher_cache(self.tokenizer.table, VOCABULARY_SIZE, (EOS_ID,))
        self._weights = np.ones(VOCABULARY_SIZE)
        self._weights[EOS_ID:] = 8
        self._weights[[self.native.token_to_id(character) for character in '"]}ab.-']] = 25

    def compute_allowed(self, grammar, token_ids):
        mask = self.cache.compute_mask(grammar, grammar.encode(), list(token_ids))
        return np.unpackbits(np.frombuffer(mask, np.uint8), count=VOCABULARY_SIZE, bitorder="little")

    def sample_text(self, grammar, rng):
        """Return None if the output does not end in time."""
        token_ids = []
        while len(token_ids) < 150:
            weights = self.compute_allowed(grammar, token_ids) * self._weights
            (token_id,) = rng.choices(range(VOCABULARY_SIZE), cum_weights=weights.cumsum())
            if token_id == EOS_ID:
                return self.native.decode(token_ids)
            token_ids.append(token_id)
        return None

    def is_accepted(self, schema, text, tool_schemas=None):
        grammar, token_ids = create_json_grammar(schema, tool_schemas or {}), []
        byte_ids = {self.tokenizer.get_token_bytes(token_id)[0]: token_id for token_id in range(EOS_ID)}
        for token_id in [*map(byte_ids.get, text.encode()), EOS_ID]:
            if not self.compute_allowed(grammar, token_ids)[token_id]:
                return False
            token_ids.append(token_id)
        return True


@pytest.fixture(scope="module")
def sampler():
    return Sampler()


def check_random_schema(sampler, rng):
    """Return the number of outputs that were validated."""
    schema = create_schema(rng) | {"$defs": {"shared": create_schema(rng, 0)}}
    grammar = create_json_grammar(schema, {})
    try:
        sampler.cache.check_grammar(grammar)
    except InvalidInputError:
        return 0
    texts = list(filter(None, (sampler.sample_text(grammar, rng) for _ in range(4))))
    for text in texts:
        assert Validator(schema).is_valid(json.loads(text, parse_float=ParsedFloat)), (schema, text)
    return len(texts)


def test_random_schema_is_refused_or_gives_valid_outputs(sampler):
    assert sum(check_random_schema(sampler, random.Random(seed)) for seed in range(1000)) > 1000


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        ({"pattern": r"^[^/\\]+$"}, r'"a\"b"', r'"a\\b"'),
        ({"pattern": '^[^"]*$'}, r'"a\\b\n"', r'"a\"b"'),
        ({"pattern": r'^(?:[^"\x00]|\x00)*$'}, '"ab"', r'"a\"b"'),
        ({"pattern": "^.+$"}, '"é"', r'"\r"'),
        ({"pattern": "(?s)^.+$"}, r'"\r"', '""'),
        ({"pattern": r"^\W$"}, '"-"', '"é"'),
        ({"pattern": r"^[\w\W]$"}, '"é"', '"ab"'),
        ({"pattern": r"^\p{L}[0-9]$"}, '"é1"', '"11"'),
        ({"enum": [SPECIAL_TEXT]}, f'"{SPECIAL_TEXT}"', '"'),
        ({"const": "e\u0301"}, '"e\u0301"', '"é"'),
        ({"enum": [2**53, 0.1]}, str(2**53), str(2**53 + 1)),
        ({"type": "integer", "maximum": 2**60 + 255}, str(2**60 - 10**5), str(2**60 + 256)),
        ({"type": "integer", "exclusiveMinimum": 2**53}, str(2**53 + 100), str(2**53)),
        ({"type": "integer", "minimum": 1 - 2**53, "maximum": 2**53 - 1}, str(2**53 - 1), str(2**53)),
        ({"type": "integer", "exclusiveMinimum": 0, "exclusiveMaximum": 2}, "1", "0"),
        ({"type": "number", "exclusiveMaximum": 1}, "0.999999", "0.99999999999999999999"),
        ({"type": "number", "maximum": 1, "exclusiveMaximum": True}, "0.5", "1"),
        ({"type": "string", "format": "date"}, '"2000-02-29"', '"1900-02-29"'),
        ({"type": "string", "format": "date", "pattern": "^2023-"}, '"2023-02-28"', '"2023-02-29"'),
        ({"type": "string", "format": "date-time"}, '"2023-12-31T23:59:59Z"', '"2023-12-31T12:00:60Z"'),
        ({"properties": {"a": {"type": "null"}}}, '{"b": 1}', r'{"\u0061": 1}'),
        ({"patternProperties": {"^[^/]$": {"type": "null"}}}, '{"/": 1}', r'{"\n": 1}'),
        ({"type": "array", "items": {"$ref": "#"}}, "[[], [[]]]", "[1]"),
        ({"prefixItems": [{"type": "null"}], "additionalItems": True}, "[null]", "[1]"),
        ({"items": [{}], "allOf": [{}], "additionalItems": False}, "[1]", "[1, 2]"),
        ({"$ref": "#/components/a~1b", "components": {"a/b": {"pattern": '^[^"]$'}}}, '"a"', r'"\""'),
    ],
)
def test_schema_is_enforced(sampler, schema, valid_text, invalid_text):
    assert sampler.is_accepted(schema, valid_text)
    assert not sampler.is_accepted(schema, invalid_text)


@pytest.mark.parametrize(
    ("schema", "expected_message"),
    [
        ({"enum": [1234567890123456789]}, "1234567890123456789"),
        ({"const": {"a": [1e-30]}}, "1e-30"),
        ({"type": "integer", "minimum": 1e30, "maximum": 2e30}, "minimum"),
        ({"const": "\x1b"}, "control character"),
        ({"minProperties": 2}, "minProperties"),
        ({"multipleOf": 86400, "minimum": 0}, "multipleOf"),
        ({"allOf": [{"multipleOf": 65537}, {"multipleOf": 65539}]}, "multipleOf"),
        ({"items": {"anyOf": [{"$ref": "#/items"}]}}, "refers to itself"),
        ({"pattern": "[a&&b]"}, "ambiguous"),
        ({"pattern": "[a"}, "malformed"),
    ],
)
def test_inexact_schema_is_refused(sampler, schema, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        sampler.cache.check_grammar(create_json_grammar(schema, {}))


@pytest.mark.parametrize(
    ("content_schema", "text"),
    [
        ({"properties": {"answer": {"type": "integer"}}}, '{"answer": 1}'),
        ({"properties": {"name": {"type": "string"}}}, '{"name": "adder", "arguments": 1}'),
        ({"type": "object"}, '{"name": "add"}'),
        ({"type": "object"}, "{}"),
    ],
)
def test_content_and_tool_call_are_both_allowed(sampler, content_schema, text):
    tool_schemas = {name: {"properties": {"x": {"type": "integer"}}} for name in ("add", "add_all")}
    assert sampler.is_accepted(content_schema, text, tool_schemas)
    for name in tool_schemas:
        assert sampler.is_accepted(content_schema, f'{{"name": "{name}", "arguments": {{"x": 1}}}}', tool_schemas)


def test_tool_without_parameters_gets_no_arguments(sampler):
    assert sampler.is_accepted(None, '{"name": "ping", "arguments": {}}', {"ping": {}})
    assert not sampler.is_accepted(None, '{"name": "ping", "arguments": {"x": 1}}', {"ping": {}})


def test_wide_nested_object_does_not_fail_during_the_output(sampler):
    flags = {"properties": {f"p{index}": {"type": "boolean"} for index in range(600)}, "additionalProperties": False}
    schema = {"properties": {"id": {"const": 7}, "flags": flags}, "required": ["id", "flags"]}
    assert sampler.is_accepted(schema, '{"id": 7, "flags": {"p3": true, "p599": false}}')


def test_tokens_beyond_the_models_vocabulary_are_ignored(sampler):
    cache, _ = create_matcher_cache(sampler.tokenizer.table, EOS_ID + 1, (EOS_ID,))
    mask = cache.compute_mask(create_json_grammar({"const": 9}, {}), b"", [])
    assert int.from_bytes(mask, "little") == 1 << sampler.native.token_to_id("9")


def test_pattern_properties_whose_names_may_all_be_declared_is_refused(sampler):
    schema = {"properties": {"en": {}}, "patternProperties": {"^(en)$": {}}, "additionalProperties": False}
    with pytest.raises(InvalidInputError, match="patternProperties"):
        sampler.cache.check_grammar(create_json_grammar(schema, {}))
    for pattern in ("^(de|fr)$", "^[a-z]+$"):
        sampler.cache.check_grammar(create_json_grammar(schema | {"patternProperties": {pattern: {}}}, {}))


@pytest.mark.parametrize(
    "schema",
    [
        {"patternProperties": {"^a$": {}}, "required": ["a"]},
        {"patternProperties": {"^[+]$": {}}, "properties": {"+": {}}},
        {"allOf": [{"properties": {"a": {}}}, {"patternProperties": {"^a$": {}}}]},
        {"patternProperties": {"^a$": {}}, "anyOf": [{"required": ["a"]}]},
        *({"patternProperties": {each: {}}, "required": ["a"]} for each in ("^(?<key>a)$", r"^\u{61}$", r"\Aa\z")),
    ],
)
def test_finite_pattern_is_compared_with_every_name_of_its_object(sampler, schema):
    with pytest.raises(InvalidInputError, match="is finite"):
        sampler.cache.check_grammar(create_json_grammar(schema, {}))


def test_finite_pattern_may_match_a_name_of_another_object(sampler):
    schema = {"properties": {"id": {}, "texts": {"patternProperties": {"^[a-z]{2}$": {}}}}}
    assert sampler.is_accepted(schema, '{"id": 1, "texts": {"en": 2}}')


@pytest.mark.parametrize("pattern", ["^[[:digit:]]$", "[^a[:^alpha:]]", r"^\d{1, 3}$", "a{,2}", "a++a", "a{2}{3}"])
@pytest.mark.parametrize("keyword", ["pattern", "patternProperties"])
def test_pattern_that_only_rust_reads_so_is_refused(sampler, keyword, pattern):
    with pytest.raises(InvalidInputError, match="unsupported pattern"):
        sampler.cache.check_grammar(
            create_json_grammar({keyword: pattern if keyword == "pattern" else {pattern: {}}}, {})
        )


def test_lazy_quantifiers_and_escaped_brackets_are_served(sampler):
    assert sampler.is_accepted({"pattern": r"^(?:a+?b{1,2}?c??)\{[\[:a:]$"}, '"abb{:"')


@pytest.mark.parametrize(("pattern", "names"), [("^a()*$", "a"), (r"^[^\s\S]*$", [""])])
def test_exhausted_pattern_in_rare_syntax_is_refused(sampler, pattern, names):
    schema = {"properties": {name: {} for name in names}, "patternProperties": {pattern: {}}}
    with pytest.raises(InvalidInputError, match="is finite"):
        sampler.cache.check_grammar(create_json_grammar(schema | {"additionalProperties": False}, {}))


@pytest.mark.parametrize("pattern", ["^(en|fr)$", r"^\p{L}{2}$"])
def test_finite_pattern_with_an_undeclared_name_is_served(sampler, pattern):
    schema = {"properties": {"en": {}}, "patternProperties": {pattern: {}}, "additionalProperties": False}
    assert sampler.is_accepted(schema, '{"en": 1, "fr": 2}')


def test_patterns_that_forbid_every_name_leave_no_additional_one(sampler):
    schema = {"type": "object", "patternProperties": {".*": False}, "minProperties": 1}
    with pytest.raises(InvalidInputError):
        sampler.cache.check_grammar(create_json_grammar(schema, {}))
    merged = {"allOf": [{"patternProperties": {".*": {"type": "integer"}}}, {"properties": {"a": {}}}]}
    assert sampler.is_accepted(merged, '{"a": 1, "b": 2}')


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="slow-mask-fails-after-charge: only one mask is tried")
async def test_ambiguous_schema_is_refused_or_gives_every_mask(sampler, monkeypatch):
    monkeypatch.setattr("shardex.model.text.grammar.MASK_LIMITS", MASK_LIMITS._replace(cpu_time_s=1.0))
    monkeypatch.setattr("shardex.model.text.grammar.COMPILE_LIMITS", MASK_LIMITS)  # A margin for slow machines.
    tree = {"$ref": "#/$defs/tree"}
    alternatives = [{"type": "array", "items": tree, "maxItems": 20 + index} for index in range(1000)]
    schema = {"properties": {"a": tree}, "required": ["a"], "$defs": {"tree": {"anyOf": alternatives}}}
    arguments = VOCABULARY_SIZE, (EOS_ID,), "account", create_json_grammar(schema, {})
    try:
        constraint = await Constraint.compile_grammar(sampler.tokenizer, *arguments)
    except InvalidInputError:
        return  # It is refused before any charge.
    token_ids = sampler.native.encode('{"a": [[[[], [], [[[], []], [').ids
    assert await constraint.compute_mask(token_ids)
