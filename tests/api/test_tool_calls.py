import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.gateway.frontend.tool_calls import START_TAGS, ToolCallParser

VALUE = '{"name": "f", "arguments": {"x": "</tool_call>"}}'
CALL = f"<tool_call>\n{VALUE}\n</tool_call>"


def parse_reply(text, part_length=3):
    """Return the content, and the arguments of each call."""
    parser = ToolCallParser(["f"])
    content = "".join(
        parser.filter_text(text[start : start + part_length]) for start in range(0, len(text), part_length)
    )
    last_content, calls = parser.finish_reply("")
    return content + last_content, [call["function"]["arguments"] for call in calls]


numbers = st.from_regex(r"-?(0|[1-9][0-9]{0,30})(\.[0-9]{1,30})?([eE][+-]?[0-9]{1,3})?", fullmatch=True)
values = numbers | st.builds(json.dumps, st.text(), ensure_ascii=st.booleans())


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    values, st.sampled_from(["%s", "[%s]", "<tool_call>%s</tool_call>"]), st.sampled_from(["arguments", "parameters"])
)
def test_arguments_keep_the_text_that_the_model_wrote(value, wrapper, key):
    arguments = f'{{"x": [{value}]}}'
    assert parse_reply(wrapper % f'{{"name": "f", "{key}": {arguments}}}') == ("", [arguments])


@pytest.mark.parametrize("number", ["1234567890123456789.25", "1e400", "9" * 5000])
def test_number_beyond_float64_is_kept(number):
    assert parse_reply(f'{{"name": "f", "arguments": {{"x": {number}}}}}') == ("", [f'{{"x": {number}}}'])


@pytest.mark.parametrize(
    ("reply", "expected_content", "expected_count"),
    [
        (f"{CALL} Please wait.", "Please wait.", 1),
        (f"First.\n{CALL}\n[1] Then.\n{CALL}\nLast.\n", "First.\n[1] Then.\nLast.", 2),
        (f"{CALL}\n{CALL}", "", 2),
        (f"[Step 1] Look.\n{CALL}", "[Step 1] Look.", 1),
        (f"{CALL}\nI sent the <tool_call> above.", "I sent the <tool_call> above.", 1),
        (f"<|tool_call|>[{VALUE}]<|/tool_call|>Please wait.", "Please wait.", 1),
        (f"[TOOL_CALLS][{VALUE}, {VALUE}]\n\nPlease wait.", "Please wait.", 2),
    ],
)
def test_text_after_a_call_is_content(reply, expected_content, expected_count):
    assert parse_reply(reply) == (expected_content, ['{"x": "</tool_call>"}'] * expected_count)


@pytest.mark.parametrize("start_tag", ["<think>\n", ""])
@pytest.mark.parametrize("draft", [CALL, '<tool_call>\n{"name": <function-name>}\n</tool_call>'])
@pytest.mark.parametrize("part_length", [1, 7, 1000])
def test_call_in_the_reasoning_is_content(start_tag, draft, part_length):
    reasoning, call = f"{start_tag}Perhaps {draft}? No.\n</think>", CALL.replace("</tool_call>", "</think>", 1)
    assert parse_reply(f"{reasoning}\n\n{call}", part_length) == (reasoning, ['{"x": "</think>"}'])
    assert parse_reply(f"{reasoning}\n\nDone.", part_length) == (f"{reasoning}\n\nDone.", [])
    assert parse_reply(f"<think>{draft}", part_length) == (f"<think>{draft}", [])
    assert parse_reply(call, part_length) == ("", ['{"x": "</think>"}'])


@pytest.mark.parametrize(
    "reply",
    [
        '{"name": "g", "arguments": {}}',
        '{"name": "f", "arguments": "{}"}',
        '{"name": "f", "arguments": {"x": NaN}}',
        '{"name": "f"}',
        '{"name": "f", "arguments": {}} and more',
        "[1]",
        f'{CALL} and <tool_call>{{"name": "f"',
        *(f"{tag}[TOOL_CALLS] x" for tag in START_TAGS),
    ],
)
def test_reply_that_is_not_valid_calls_is_content(reply):
    assert parse_reply(reply) == (reply, [])


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.lists(st.sampled_from([CALL, *START_TAGS, "</tool_call>", "{", "[", "]", ";", " ", "a"]), max_size=6),
    st.integers(1, 9),
)
def test_result_does_not_depend_on_the_token_boundaries(parts, part_length):
    assert parse_reply("".join(parts), part_length) == parse_reply("".join(parts), 1000)


@pytest.mark.parametrize(
    ("content", "call"),
    [
        ("<think>I will use <tool_call> tags.</think>", '\n<tool_call>{"name": "f", "arguments": {}}</tool_call>'),
        ("Let me look.", '[TOOL_CALLS] [{"name": "f", "arguments": {}}]'),
        ("Let me look.", '<|tool_call|>[{"name": "f", "arguments": {}}]<|/tool_call|>'),
    ],
)
def test_call_follows_any_text(content, call):
    assert parse_reply(content + call) == (content, ["{}"])


def test_text_may_surround_a_call_whose_tag_is_a_special_token():
    parser = ToolCallParser(["f"])
    assert parser.filter_text("[Step 1] Look.") == ""
    parser.begin_call()
    content, calls = parser.finish_reply(f"[{VALUE}] Wait.")
    assert (content, len(calls)) == ("[Step 1] Look. Wait.", 1)


def test_every_special_tag_begins_a_call():
    parser = ToolCallParser(["f"])
    for text in (f"[{VALUE}] And", " then.", f" [{VALUE}]"):
        parser.begin_call()
        assert parser.filter_text(text) == ""
    content, calls = parser.finish_reply("")
    assert (content, len(calls)) == ("And then.", 2)
