"""Conversations that a chat template would misread or refuse as the client sent them."""

from unittest import mock

import pytest

from shardex.model.text.chat_prompt import render_chat_prompt
from shardex.model.text.tokenizer import ModelTokenizer

TEMPLATE = (
    b"{% for m in messages %}{% for c in m.tool_calls %}{{ c.function.name }}{% endfor %}{{ m.content }}{% endfor %}"
)


def create_turn(call_ids, result_ids):
    calls = [{"id": each, "function": {"name": "ABC"[index], "arguments": {}}} for index, each in enumerate(call_ids)]
    results = [{"role": "tool", "tool_call_id": each, "content": each} for each in result_ids]
    return [{"role": "user", "content": "?"}, {"role": "assistant", "content": "", "tool_calls": calls}, *results]


@pytest.mark.parametrize(
    ("call_ids", "result_ids", "expected"),
    [
        ("abc", "abc", "?ABCabc"),
        ("abc", "cab", "?ABCabc"),
        ("abc", "cb", "?BCAbc"),
        ("ab", "yx", "?AByx"),
        ("aab", "aba", "?ABCaba"),
    ],
)
def test_results_follow_the_order_of_their_calls(call_ids, result_ids, expected):
    tokenizer = ModelTokenizer({"chat_template.jinja": TEMPLATE})
    assert render_chat_prompt(tokenizer, create_turn(call_ids, result_ids) * 2, {}) == expected * 2


@pytest.mark.parametrize(
    ("call_ids", "result_ids", "expected"),
    [
        ("abc", "cab", "?tCcAaBb"),
        ("abc", "b", "?tACBb"),
        ("ab", "", "?tAB"),
        ("aab", "aba", "?tAaCbBa"),
        ("abc", "ybx", "?tAyBbCx"),
        ("a", "aa", "?tAaa"),
    ],
)
def test_harmony_history_has_each_call_before_its_result(call_ids, result_ids, expected):
    template = TEMPLATE.replace(
        b"{% for c in m.tool_calls %}", b"{{ m.thinking }}{% for c in (m.tool_calls or [])[:1] %}"
    )
    tokenizer = ModelTokenizer({"chat_template.jinja": template})
    tokenizer.reply_format = mock.Mock(is_harmony=True)
    messages = create_turn(call_ids, result_ids)
    messages[1]["content"] = "t"
    assert render_chat_prompt(tokenizer, messages * 2, {}) == expected * 2


def test_later_system_message_joins_the_users_turn_if_roles_must_alternate():
    template = (
        b"{% for m in messages %}{% if (m.role == 'user') != loop.index is odd %}{{ raise_exception('roles') }}"
        b"{% endif %}{{ m.content }}|{% endfor %}"
    )
    messages = [{"role": role, "content": role} for role in ("user", "assistant", "system", "user")]
    prompt = render_chat_prompt(ModelTokenizer({"chat_template.jinja": template}), messages, {})
    assert prompt == "user|assistant|system\n\nuser|"
