"""Renders a client's conversation, after rewriting what the model's chat template would drop or refuse."""

import collections
import functools
import itertools
import typing
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Literal

from shardex.errors import InvalidInputError
from shardex.model.text.reply_format import THINK_TAGS, HarmonyTag
from shardex.model.text.text_parts import join_unread_parts
from shardex.model.text.tokenizer import ModelTokenizer

ReasoningEffort = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]
_Message = Mapping[str, Any]
_EFFORTS: tuple[str, ...] = typing.get_args(ReasoningEffort)
_HARMONY_EFFORTS = ("low", "medium", "high")  # Its template prints any value.
_EMPTY_ANALYSIS = f"{HarmonyTag.CHANNEL}analysis{HarmonyTag.MESSAGE}{HarmonyTag.END}{HarmonyTag.START}assistant"
_GREETING = {"role": "user", "content": "Hello"}


def render_chat_prompt(
    tokenizer: ModelTokenizer,
    messages: Sequence[_Message],
    variables: Mapping[str, object],
    reasoning_effort: ReasoningEffort | None = None,
) -> str:
    reply_format = tokenizer.reply_format
    if reasoning_effort:
        effort = _select_effort(tokenizer, reasoning_effort)
        variables = {"enable_thinking": reasoning_effort != "none", "reasoning_effort": effort, **variables}
    if any(message["role"] == "system" for message in messages[1:]) and not _renders_later_system_message(tokenizer):
        messages = _rewrite_system_messages(messages)
        if not _renders_adjacent_user_messages(tokenizer):
            messages = _join_user_messages(messages)
    messages = _split_harmony_calls(messages) if reply_format.is_harmony else _order_tool_results(messages)
    text = tokenizer.render_chat(join_unread_parts(tokenizer, messages, variables), **variables)
    if reasoning_effort != "none" or variables["enable_thinking"]:
        return text
    # The template has no switch, so the prompt holds an empty reasoning.
    if reply_format.is_harmony:
        return text + _EMPTY_ANALYSIS
    if not text.rstrip().endswith(reply_format.reasoning_tags[0]):
        return text
    return text + (f"\n{THINK_TAGS[1]}\n\n" if text.endswith("\n") else reply_format.reasoning_tags[1])


@functools.cache
def _select_effort(tokenizer: ModelTokenizer, effort: str) -> str:
    """Return the nearest level that the template accepts. Only "none" may become "none"."""
    levels = _HARMONY_EFFORTS if tokenizer.reply_format.is_harmony else _EFFORTS[effort != "none" :]
    for level in sorted(levels, key=lambda level: abs(_EFFORTS.index(level) - _EFFORTS.index(effort))):
        try:
            tokenizer.render_chat([_GREETING], reasoning_effort=level)
        except InvalidInputError:
            continue
        return level
    return effort


@functools.cache
def _renders_later_system_message(tokenizer: ModelTokenizer) -> bool:
    first, later = ({"role": "system", "content": text} for text in ("first_instruction", "later_instruction"))
    try:
        text = tokenizer.render_chat([first, _GREETING, {"role": "assistant", "content": "Answer"}, later, _GREETING])
    except InvalidInputError:
        return False
    return first["content"] in text and later["content"] in text


@functools.cache
def _renders_adjacent_user_messages(tokenizer: ModelTokenizer) -> bool:
    try:
        tokenizer.render_chat([_GREETING, _GREETING])
    except InvalidInputError:
        return False
    return True


def _join_user_messages(messages: Sequence[_Message]) -> list[_Message]:
    result: list[_Message] = []
    for is_user, group in itertools.groupby(messages, lambda message: message["role"] == "user"):
        run = list(group)
        result += [{**run[0], "content": "\n\n".join(map(_get_text, run))}] if is_user and run[1:] else run
    return result


def _rewrite_system_messages(messages: Sequence[_Message]) -> list[_Message]:
    """Join the leading system messages, and give the others to the user, so that the prompt's prefix stays."""
    leading = list(itertools.takewhile(lambda message: message["role"] == "system", messages))
    first = [{**leading[0], "content": "\n\n".join(map(_get_text, leading))}] if leading else []
    return [
        *first,
        *({**each, "role": "user"} if each["role"] == "system" else each for each in messages[len(leading) :]),
    ]


def _order_tool_results(messages: Sequence[_Message]) -> list[_Message]:
    """A client links a result to its call by ID, but most templates print no ID, so the model links them by order.

    The results follow the order of their calls, and a call without a result follows those that have one.
    """
    ordered: list[_Message] = []
    for is_result, group in itertools.groupby(messages, lambda message: message["role"] == "tool"):
        run = list(group)
        if is_result and ordered and (calls := ordered[-1].get("tool_calls")):
            answered_ids = {message.get("tool_call_id") for message in run}
            calls = sorted(calls, key=lambda call: call["id"] not in answered_ids)
            indexes = {call["id"]: index for index, call in enumerate(calls)}
            if len(indexes) == len(calls):  # Some clients give all calls one ID, and rely on the order themselves.
                ordered[-1] = {**ordered[-1], "tool_calls": calls}
                run.sort(key=lambda message: indexes.get(message.get("tool_call_id"), len(calls)))
        ordered += run
    return ordered


def _split_harmony_calls(messages: Sequence[_Message]) -> list[_Message]:
    """Harmony's template renders only a message's first call, and gives a result the name of the latest call."""
    bounds = [*(index for index, message in enumerate(messages) if message.get("tool_calls")), len(messages)]
    turns = (
        _split_harmony_turn(messages[start], messages[start + 1 : end]) for start, end in itertools.pairwise(bounds)
    )
    return [*messages[: bounds[0]], *itertools.chain.from_iterable(turns)]


def _split_harmony_turn(message: _Message, later_messages: Sequence[_Message]) -> Iterator[_Message]:
    """Yield each call of `message` just before its result. Those without a result come first."""
    unanswered_calls = dict(enumerate(message["tool_calls"]))
    call_indexes = collections.defaultdict[object, list[int]](list)  # By ID, which calls may share; the first is last.
    for index, call in reversed(unanswered_calls.items()):
        call_indexes[call["id"]].append(index)
    result_ids = {
        index: each.get("tool_call_id") for index, each in enumerate(later_messages) if each["role"] == "tool"
    }
    calls = {
        index: unanswered_calls.pop(call_indexes[call_id].pop())
        for index, call_id in result_ids.items()
        if call_indexes[call_id]
    }
    remaining_calls = iter(unanswered_calls.values())  # Results with unknown IDs answer them in order.
    calls.update(zip([index for index in result_ids if index not in calls], remaining_calls, strict=False))
    thinking = "\n\n".join(filter(None, [message.get("thinking"), _get_text(message)]))  # The template refuses both.
    fields = itertools.chain([{**message, "thinking": thinking}], itertools.repeat({"role": "assistant"}))
    for call in remaining_calls:
        yield {**next(fields), "content": "", "tool_calls": [call]}
    for index, later_message in enumerate(later_messages):
        if index in calls:
            yield {**next(fields), "content": "", "tool_calls": [calls[index]]}
        yield later_message


def _get_text(message: _Message) -> str:
    content = message["content"]
    return content if isinstance(content, str) else "\n".join(part["text"] for part in content)
