import itertools
import json
import random
from typing import NamedTuple
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.model.text import reply_format as tags
from shardex.model.text.parameter_types import ParameterType
from shardex.model.text.reply_deltas import DeltaKind, list_calls, merge_deltas
from shardex.model.text.reply_format import CALL_START_TAGS, HarmonyTag, ReasoningState, ReplyFormat
from shardex.model.text.reply_parser import ReplyParser, ToolOptions

VALUE = '{"name": "f", "arguments": {"x": "</tool_call>"}}'
CALL = f"<tool_call>\n{VALUE}\n</tool_call>"
SCHEMAS = {"f": {"properties": {"text": {"type": "string"}}}}
PLAIN = ReplyFormat(has_function_tags=True)
MISTRAL_TAGS = ("[TOOL_CALLS]", "[ARGS]", "[CALL_ID]", *tags.MISTRAL_THINK_TAGS)
MISTRAL = ReplyFormat(dict.fromkeys(MISTRAL_TAGS, 0), tags.MISTRAL_THINK_TAGS)
HARMONY = ReplyFormat(dict.fromkeys(HarmonyTag, 0), is_harmony=True)


class Reply(NamedTuple):
    content: str
    arguments: list[str]
    reasoning: str = ""


def create_parser(reply_format=PLAIN, state=ReasoningState.UNOPENED, is_streamed=False, schemas=SCHEMAS, **options):
    options = ToolOptions(schemas, schemas if is_streamed else (), **{"allows_untagged_calls": True, **options})
    return ReplyParser(reply_format, state, options)


def mark_tags(text, reply_format):
    for tag in reply_format.special_ids:
        text = text.replace(tag, reply_format.get_marker(tag))
    return text


def parse_parts(parts, **options):
    parser = create_parser(**options)
    deltas = [delta for part in parts for delta in parser.add_text(part)]
    parser.end_text("")
    return merge_deltas(deltas + parser.finish_reply()[0])


def parse_reply(text, part_length=3, reply_format=PLAIN, **options):
    text = mark_tags(text, reply_format)
    parts = [text[start : start + part_length] for start in range(0, len(text), part_length)]
    deltas = parse_parts(parts, reply_format=reply_format, **options)
    content, reasoning = (
        "".join(delta.text for delta in deltas if delta.kind is kind)
        for kind in (DeltaKind.CONTENT, DeltaKind.REASONING)
    )
    return Reply(content, [arguments for _, arguments in list_calls(deltas)], reasoning)


numbers = st.from_regex(r"-?(0|[1-9][0-9]{0,30})(\.[0-9]{1,30})?([eE][+-]?[0-9]{1,3})?", fullmatch=True)
values = numbers | st.builds(json.dumps, st.text(), ensure_ascii=st.booleans())


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    values, st.sampled_from(["%s", "[%s]", "<tool_call>%s</tool_call>"]), st.sampled_from(["arguments", "parameters"])
)
def test_arguments_keep_the_text_that_the_model_wrote(value, wrapper, key):
    arguments = f'{{"x": [{value}]}}'
    assert parse_reply(wrapper % f'{{"name": "f", "{key}": {arguments}}}') == Reply("", [arguments])
    assert parse_reply(wrapper % f'{{"{key}": {arguments}, "id": 1, "name": "f"}}') == Reply("", [arguments])


@pytest.mark.parametrize("number", ["1234567890123456789.25", "1e400", "9" * 5000], ids=len)
@pytest.mark.parametrize(
    "call", ['{"name": "f", "arguments": {"x": %s}}', "<function=f><parameter=x>%s</parameter></function>"]
)
def test_number_beyond_float64_is_kept(call, number):
    assert parse_reply(call % number) == Reply("", [f'{{"x": {number}}}'])


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(
    ("reply", "expected_content", "expected_count"),
    [
        (f"{CALL} Please wait.", "Please wait.", 1),
        (f"First.\n{CALL}\n[1] Then.\n{CALL}\nLast.\n", "First.\n[1] Then.\nLast.", 2),
        (f"{CALL}\n{CALL}", "", 2),
        (f"[Step 1] Look.\n{CALL}", "[Step 1] Look.", 1),
        (f"I will use <tool_call> tags.\n{CALL}", "I will use <tool_call> tags.", 1),
        (f"{CALL}\nI sent the <tool_call> above.", "I sent the <tool_call> above.", 1),
        (f"<|tool_call|>[{VALUE}]<|/tool_call|>Please wait.", "Please wait.", 1),
        (f"[TOOL_CALLS][{VALUE}, {VALUE}]\n\nPlease wait.", "Please wait.", 2),
        (f"Let me look.[TOOL_CALLS] [{VALUE}]", "Let me look.", 1),
        (f"<|python_tag|>{VALUE}; {VALUE}", "", 2),
    ],
)
def test_text_beside_a_call_is_content(reply, expected_content, expected_count, is_streamed):
    expected = Reply(expected_content, ['{"x": "</tool_call>"}'] * expected_count)
    assert parse_reply(reply, is_streamed=is_streamed) == expected


@pytest.mark.parametrize(
    ("reply", "expected_content", "expected_count"),
    [
        (f"[Step 1] Look.[TOOL_CALLS][{VALUE}] Wait.", "[Step 1] Look. Wait.", 1),
        (f"[TOOL_CALLS][{VALUE}] And[TOOL_CALLS] then.[TOOL_CALLS] [{VALUE}]", "And then.", 2),
    ],
)
def test_text_may_surround_a_call_whose_tag_is_a_special_token(reply, expected_content, expected_count):
    content, arguments, _ = parse_reply(reply, reply_format=MISTRAL)
    assert (content, len(arguments)) == (expected_content, expected_count)


def test_spelling_of_a_special_token_is_no_tag():
    text = "[THINK]a[/THINK][TOOL_CALLS]f[ARGS]{}"
    assert parse_parts([text], reply_format=MISTRAL) == [(DeltaKind.CONTENT, text)]


@pytest.mark.parametrize(("start_tag", "state"), [("<think>\n", ReasoningState.UNOPENED), ("", ReasoningState.OPEN)])
@pytest.mark.parametrize("draft", [CALL, '<tool_call>\n{"name": <function-name>}\n</tool_call>'])
@pytest.mark.parametrize("part_length", [1, 7, 1000])
def test_call_in_the_reasoning_is_reasoning(start_tag, state, draft, part_length):
    thought, call = f"Perhaps {draft}? No.", CALL.replace("</tool_call>", "</think>", 1)
    reasoning, options = f"{start_tag}{thought}\n</think>\n\n", {"part_length": part_length, "state": state}
    assert parse_reply(reasoning + call, **options) == Reply("", ['{"x": "</think>"}'], thought)
    assert parse_reply(reasoning + " Done.\n", **options) == Reply(" Done.\n", [], thought)
    assert parse_reply(start_tag + draft, **options) == Reply("", [], draft)
    assert parse_reply(call, part_length) == Reply("", ['{"x": "</think>"}'])


@pytest.mark.parametrize("draft", [CALL, '<tool_call>\n{"name": <function-name>}\n</tool_call>'])
def test_call_before_a_lone_end_tag_is_content(draft):
    reasoning, call = f"Perhaps {draft}? No.\n</think>", CALL.replace("</tool_call>", "</think>", 1)
    assert parse_reply(f"{reasoning}\n\n{call}") == Reply(reasoning, ['{"x": "</think>"}'])
    assert parse_reply(f"{reasoning}\n\nDone.") == Reply(f"{reasoning}\n\nDone.", [])


@pytest.mark.parametrize("draft_count", [1, 2])
@pytest.mark.parametrize("call_count", [1, 2])
def test_streamed_draft_does_not_count_toward_the_limit_of_calls(draft_count, call_count):
    draft, call = ('<tool_call>{"name": "f", "arguments": {"x": %d}}</tool_call>' % each for each in (1, 2))  # noqa: UP031
    text = f"{draft * draft_count}</think>{call * call_count}"
    assert parse_reply(text, is_streamed=True, max_call_count=1).arguments == ['{"x": 1', '{"x": 2}']


@pytest.mark.parametrize("schemas", [{}, SCHEMAS])
@pytest.mark.parametrize("reply", ["", " ", "\n\n a\n", "<thin", "I write <think>a</think> first.", "a <tool_ca"])
def test_reply_without_reasoning_or_calls_is_unchanged(reply, schemas):
    assert parse_reply(reply, schemas=schemas) == Reply(reply, [])


@pytest.mark.parametrize(
    "reply",
    [
        '{"name": "g", "arguments": {}}',
        '{"name": "f", "arguments": "{}"}',
        '{"name": "f", "arguments": {"x": NaN}}',
        '{"name": "f"}',
        '{"name": "f", "arguments": {}} and more',
        '{"name": "f", "parameters": {}, "description": "A definition."}',
        '{"name": "f", "arguments": {}, "name": "g"}',
        '{"name": "f", "arguments": {"x": ' + "[" * 5000 + "]" * 5000 + "}}",
        "[1]",
        "[]",
        f'{CALL} and <tool_call>{{"name": "f"',
        f'Text. \n<tool_call>{{"name": "g", "arguments": {{}}}}</tool_call>\n{CALL}\n',
        "<tool_call><function=g></function></tool_call>",
        "<tool_call><function=f><parameter=text>a</function></tool_call>",
        "<tool_call>f<arg_key>x</arg_key></tool_call>",
        "<tool_call>f is a tool.",
        *(f"{tag}[TOOL_CALLS] x" for tag in CALL_START_TAGS),
    ],
    ids=lambda reply: reply[:70],
)
def test_reply_that_is_not_valid_calls_is_content(reply):
    assert parse_reply(reply) == Reply(reply, [])


def test_tag_within_constrained_content_is_no_call():
    reply = '{"a": "<tool_call>f</tool_call>"}'
    for text in (reply, reply[6:-1], f"[{reply}]"):
        assert parse_reply(text, is_constrained=True) == Reply(text, [])


def write_value(value):
    return value if isinstance(value, str) else json.dumps(value)


def write_xml_call(arguments):
    values = {key: value if isinstance(value, bool | None) else write_value(value) for key, value in arguments.items()}
    parameters = "".join(f"<parameter={key}>\n{value}\n</parameter>\n" for key, value in values.items())
    return f"\n<tool_call>\n<function=f>\n{parameters}</function>\n</tool_call>"


def write_glm_call(arguments, newline=""):
    parameters = "".join(
        f"<arg_key>{key}</arg_key>{newline}<arg_value>{write_value(value)}</arg_value>{newline}"
        for key, value in arguments.items()
    )
    return f"{newline}<tool_call>f{newline}{parameters}</tool_call>"


THINK_OPENING = "<think>\nWhy.\n</think>\n\nWait."
HARMONY_OPENING = (
    "<|channel|>analysis<|message|>Why.<|end|><|start|>assistant<|channel|>commentary<|message|>Wait.<|end|>"
)
SYNTAXES = {
    "json": (
        PLAIN,
        THINK_OPENING,
        lambda value: f"\n<tool_call>{json.dumps({'name': 'f', 'arguments': value})}</tool_call>",
    ),
    "xml": (PLAIN, THINK_OPENING, write_xml_call),
    "glm-4.5": (PLAIN, "\n" + THINK_OPENING, lambda value: write_glm_call(value, "\n")),
    "glm-4.7": (ReplyFormat(dict.fromkeys([*tags.KEY_TAGS, *tags.VALUE_TAGS], 0)), THINK_OPENING, write_glm_call),
    "mistral": (MISTRAL, "[THINK]Why.[/THINK]Wait.", lambda value: f"[TOOL_CALLS]f[ARGS]{json.dumps(value)}"),
    "mistral-id": (
        MISTRAL,
        "[THINK]Why.[/THINK]Wait.",
        lambda value: f"[TOOL_CALLS]f[CALL_ID]a12345678[ARGS]{json.dumps(value)}",
    ),
    "harmony": (
        HARMONY,
        HARMONY_OPENING,
        lambda value: (
            "<|start|>assistant<|channel|>commentary to=functions.f <|constrain|>json<|message|>"
            + f"{json.dumps(value)}<|call|>"
        ),
    ),
    "harmony-history": (
        HARMONY,
        HARMONY_OPENING,
        lambda value: (
            f"<|start|>assistant to=functions.f<|channel|>commentary json<|message|>{json.dumps(value)}<|call|>"
        ),
    ),
}
STRING_PARTS = [
    "a",
    "1",
    "true",
    " ",
    "\n",
    '"',
    "\\",
    "{",
    "}",
    "\u00e9",
    "</think>",
    "</parameter>x",
    "<|end|>",
    "[ARGS]",
]
strings = st.lists(st.sampled_from(STRING_PARTS), max_size=5).map("".join)
other_values = st.none() | st.booleans() | st.integers() | st.lists(strings | st.floats(0, 1), max_size=2)
argument_objects = st.fixed_dictionaries({}, optional={"text": strings, "x": other_values, "y": st.just({"z": {}})})


@pytest.mark.parametrize("syntax", SYNTAXES)
@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(argument_objects, min_size=1, max_size=3), st.integers(1, 20), st.booleans())
def test_written_calls_are_read_back(syntax, calls, part_length, is_streamed):
    reply_format, opening, write_call = SYNTAXES[syntax]
    text = opening + "".join(map(write_call, calls))
    content, arguments, reasoning = parse_reply(text, part_length, reply_format, is_streamed=is_streamed)
    assert (reasoning, content, list(map(json.loads, arguments))) == ("Why.", "Wait.", calls)


def is_json(text):
    try:
        json.loads(text)
    except ValueError:
        return False
    return True


def damage_text(text, rng):
    fragments = [*CALL_START_TAGS, *tags.THINK_TAGS, *tags.PARAMETER_TAGS, *HarmonyTag, *'{}[]";, \n\\a', VALUE]
    for _ in range(rng.randrange(4)):
        index = rng.randint(0, len(text))
        text = text[:index] + rng.choice([*fragments, ""]) + text[index + rng.choice([0, 0, 1, 10, 1000]) :]
    return text


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("syntax", SYNTAXES)
def test_any_split_of_a_damaged_reply_gives_the_same_result(syntax, is_streamed):
    rng, (reply_format, opening, write_call) = random.Random(syntax), SYNTAXES[syntax]
    for _ in range(300):
        calls = [write_call({"text": rng.choice(STRING_PARTS), "x": [1]}) for _ in range(rng.randrange(3))]
        text = mark_tags(damage_text(rng.choice([opening, "", VALUE]) + "".join(calls), rng), reply_format)
        options = {"reply_format": reply_format, "is_streamed": is_streamed, "state": rng.choice(list(ReasoningState))}
        indexes = [0, *sorted(rng.choices(range(len(text) + 1), k=rng.randrange(20))), len(text)]
        expected = parse_parts([text], **options)
        assert parse_parts([text[start:stop] for start, stop in itertools.pairwise(indexes)], **options) == expected
        assert parse_parts(text, **options) == expected
        "".join(delta.text for delta in expected).encode()  # It raises for a marker.
        for delta, following in itertools.zip_longest(expected, expected[1:]):
            if delta.kind is DeltaKind.ARGUMENTS:
                is_complete = bool(following) and following.kind is DeltaKind.CALL_END
                assert is_json(delta.text) == is_complete and (is_streamed or is_complete)


@pytest.mark.parametrize("syntax", SYNTAXES)
def test_arguments_are_released_as_they_are_written_except_the_last_brace(syntax):
    reply_format, opening, write_call = SYNTAXES[syntax]
    text = mark_tags(opening + write_call({"text": "one two"}) + write_call({"text": "three"}), reply_format)
    parser, index = create_parser(reply_format, is_streamed=True), text.index(" two")
    deltas = parser.add_text(text[:index])
    assert list_calls(deltas) == [("f", '{"text": "one')]
    deltas += parser.add_text(text[index:])
    assert list_calls(deltas) == [("f", '{"text": "one two"}'), ("f", '{"text": "three"')]
    assert parser.end_text("") == []
    assert parser.finish_reply() == ([(DeltaKind.ARGUMENTS, "}"), (DeltaKind.CALL_END, "")], 2)


def test_no_call_is_completed_once_calls_are_withheld():
    parser = create_parser(is_streamed=True)
    assert list_calls(parser.add_text(CALL)) == [("f", '{"x": "</tool_call>"')]
    parser.withhold_calls()
    assert parser.add_text(f"Text.{CALL}") == []


@pytest.mark.parametrize("is_streamed", [False, True])
def test_calls_beyond_the_maximum_are_dropped(is_streamed):
    reply = parse_reply(f"{CALL}{CALL}Text.{CALL}", is_streamed=is_streamed, max_call_count=1)
    assert reply == Reply("Text.", ['{"x": "</tool_call>"}'])


@pytest.mark.parametrize(
    ("schema", "text", "expected"),
    [
        ({"type": "string"}, "007", "007"),
        ({"type": "string"}, " true\n", " true\n"),
        ({"type": "integer"}, " 7", 7),
        ({"type": "integer"}, "seven", "seven"),
        ({"type": "boolean"}, "False", False),
        ({"type": ["string", "null"]}, "None", None),
        ({"anyOf": [{"type": "string"}, {"type": "null"}]}, "7", "7"),
        ({"enum": ["1", "2"]}, "1", "1"),
        ({"$ref": "#/$defs/name"}, "[]", "[]"),
        ({"$ref": "#/properties/x"}, "[]", []),
        ({"type": [{}]}, '"a"', '"a"'),
        ({"type": ["integer", "string"]}, "1.10", "1.10"),
        ({"type": ["integer", "string"]}, "-7", -7),
        ({"type": ["number", "string"]}, "7", 7),
        ({"enum": ["1", 2]}, "1", "1"),
        ({"enum": ["1", 2]}, "2", 2),
        ({"type": ["string", "null"], "enum": ["None", None]}, "None", "None"),
        ({"allOf": [{"type": ["string", "integer"]}, {"$ref": "#/$defs/name"}]}, "7", "7"),
    ],
)
def test_schema_gives_an_xml_value_its_type(schema, text, expected):
    schemas = {"f": {"properties": {"x": schema}, "$defs": {"name": {"type": "string"}}}}
    (arguments,) = parse_reply(write_xml_call({"x": text}), schemas=schemas).arguments
    assert json.loads(arguments) == {"x": expected}


STRING, INTEGER = {"type": "string"}, {"type": "integer"}
OBJECT = {"type": "object", "properties": {"x": STRING, "n": INTEGER}}


@pytest.mark.parametrize(
    "schema",
    [
        {"$defs": {"a/b c": OBJECT}, "$ref": "#/$defs/a~1b%20c"},
        {"type": "object", "allOf": [{"properties": {"x": STRING}}, {"properties": {"n": INTEGER}}]},
        {"anyOf": [{"properties": {"y": INTEGER}, "additionalProperties": False}, {"required": ["y"]}, OBJECT]},
        {"properties": {"n": INTEGER}, "additionalProperties": STRING},
        {"patternProperties": {"^[k-n]": INTEGER, r"^\w{1,64}(?<!n)$": STRING}, "additionalProperties": False},
        {"patternProperties": {"(((x{999}){999}){999})|(": STRING}, "properties": {"n": INTEGER}},
        {"properties": {"y": {"anyOf": [INTEGER, STRING]}, "x": {"$ref": "#/properties/y/anyOf/1"}}},
        {"if": {"required": ["kind"]}, "then": OBJECT},
        {**OBJECT, "if": {"required": ["y"]}, "then": {"properties": {"x": {"type": "null"}}}},
        {**OBJECT, "anyOf": [{"required": ["x"]}, {"properties": {"x": {"type": "null"}}}]},
        {"patternProperties": {"[" * 200: STRING}, "properties": {"n": INTEGER}},
        {"patternProperties": {r"\p{nv=inf}": STRING}, "properties": {"n": INTEGER}},
        {
            "oneOf": [
                {"properties": {"kind": {"const": "count"}, "x": INTEGER, "n": STRING}},
                {"properties": {"kind": {"enum": ["label"]}, **OBJECT["properties"]}},
            ]
        },
    ],
)
def test_composed_schema_gives_an_xml_value_its_type(schema):
    call = write_xml_call({"kind": "label", "x": "1", "n": "2"})
    (arguments,) = parse_reply(call, schemas={"f": schema}).arguments
    assert json.loads(arguments) == {"kind": "label", "x": "1", "n": 2}


@pytest.mark.parametrize("quantifier", ["+", "+?", "{1,}", "{1,2}", "{2}"])
@pytest.mark.parametrize(("prefix", "depth"), [("", 12), ("", 30), ("(?i)", 0)])
def test_pattern_that_expands_is_not_compiled(monkeypatch, quantifier, prefix, depth):
    monkeypatch.setattr("shardex.model.text.parameter_types.compile_pattern", compile_pattern := mock.Mock())
    pattern = prefix + "(" * depth + "x" + f"){quantifier}" * depth
    assert ParameterType({"patternProperties": {pattern: STRING}}, "x", {}).is_string
    compile_pattern.assert_not_called()


def test_any_schema_is_read_with_bounded_work(monkeypatch):
    generator, find_types = random.Random(0), mock.create_autospec(ParameterType._find_types)
    find_types.side_effect = ParameterType._find_types
    monkeypatch.setattr(ParameterType, "_find_types", find_types)
    names = [
        "type",
        "enum",
        "const",
        "$ref",
        "anyOf",
        "oneOf",
        "allOf",
        "then",
        "properties",
        "patternProperties",
        "additionalProperties",
        "x",
        "(",
    ]

    def create_value(depth):
        values = ["string", "#", "#/anyOf/0", "#/allOf/" + "9" * 5000, 1, None, False, [{"$ref": "#"}] * 3]
        if not depth or generator.random() < 0.3:
            return generator.choice(values)
        children = [create_value(depth - 1) for _ in range(generator.randrange(5))]
        return children if generator.random() < 0.3 else {generator.choice(names): each for each in children}

    for _ in range(300):
        find_types.reset_mock()
        assert ParameterType(create_value(4), "x", {"(": "a"}).encode_value("1") in ("1", '"1"')
        assert find_types.call_count <= 4097


@pytest.mark.parametrize(
    ("reply", "expected"),
    [
        (
            "<|channel|>analysis<|message|>Why.<|end|><|start|>assistant<|channel|>final<|message|>4",
            Reply("4", [], "Why."),
        ),
        ("<|channel|>analysis<|message|>Why.<|end|><|start|>assistant<|channel|>fin", Reply("", [], "Why.")),
        ("<|channel|>analysis to=python code<|message|>1 + 1<|call|>", Reply("", [], "1 + 1")),
        ("<|channel|>commentary to=functions.g<|message|>{}<|call|>", Reply("{}", [])),
        ('<|channel|>commentary to=functions.f<|message|>{"x": a} b', Reply('{"x": a} b', [])),
        ("No header.", Reply("No header.", [])),
    ],
)
def test_harmony_channel_selects_the_kind(reply, expected):
    assert parse_reply(reply, reply_format=HARMONY) == expected
