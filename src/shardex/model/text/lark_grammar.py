"""Writes the grammar of a constrained reply in llguidance's dialect of Lark.

`ReplyParser` must find the end of the reasoning where the grammar does, so both take the first end tag.
"""

import json
import re
from typing import Any

from shardex.errors import InvalidInputError
from shardex.model.text.json_schema import JSON_OPTIONS, prepare_schema
from shardex.model.text.reply_format import HarmonyTag, ReasoningState, ReplyFormat

# Forced tokens need an encoder, which normalizes text and turns the spelling of a special token into that token.
_OPTIONS = '%llguidance {"no_forcing": true}'
_NEWLINES = r"/\n{1,2}/?"


def create_lark_grammar(
    content_schema: dict[str, Any] | None,
    tool_schemas: dict[str, dict[str, Any]],
    reply_format: ReplyFormat,
    reasoning_state: ReasoningState,
) -> str:
    contents = [] if content_schema is None else [_create_json_rule(content_schema)]
    arguments = {name: _create_arguments_rule(name, schema) for name, schema in tool_schemas.items()}
    if reply_format.is_harmony:
        rules = _list_harmony_rules(contents, arguments, reply_format)
    else:
        rules = _list_tagged_rules(contents, arguments, reply_format, reasoning_state)
    return "\n".join([_OPTIONS, *rules])


def _list_tagged_rules(
    contents: list[str], arguments: dict[str, str], reply_format: ReplyFormat, state: ReasoningState
) -> list[str]:
    # A model that prefers a call to content says so with its start tag, which therefore may precede the JSON.
    call_tag = (
        f"({_create_tag_rule(reply_format.call_tag, reply_format)} {_NEWLINES})?" if reply_format.call_tag else ""
    )
    answers = list(contents)
    for name, rule in arguments.items():
        # The lexer is greedy, so one long lexeme would exclude a content value that starts in the same way.
        prefix = " ".join(map(json.dumps, ("{", '"name"', ": ", json.dumps(name), ", ", '"arguments"', ": ")))
        answers.append(f'{call_tag} {prefix} {rule} "}}"')
    start_tag, end_tag = reply_format.reasoning_tags
    if state is ReasoningState.OPEN:
        opening = f"reasoning {_NEWLINES}"
    elif state is ReasoningState.UNOPENED and reply_format.has_reasoning:
        opening = f"{_NEWLINES} ({_create_tag_rule(start_tag, reply_format)} reasoning {_NEWLINES})?"
    else:
        return [f"start: {' | '.join(answers)}"]
    return [f"start: {opening} ({' | '.join(answers)})", _create_reasoning_rule(end_tag, reply_format)]


def _list_harmony_rules(contents: list[str], arguments: dict[str, str], reply_format: ReplyFormat) -> list[str]:
    start, channel, constrain, message = (
        _create_tag_rule(tag, reply_format)
        for tag in (HarmonyTag.START, HarmonyTag.CHANNEL, HarmonyTag.CONSTRAIN, HarmonyTag.MESSAGE)
    )
    header_end = f'(" " {constrain}? "json")? {message}'
    answers = [f'"final" {header_end} {rule}' for rule in contents]
    answers += [
        f"{json.dumps(f'commentary to=functions.{name}')} {header_end} {rule}" for name, rule in arguments.items()
    ]
    return [
        f'start: {channel} ("analysis" {message} reasoning {start} "assistant" {channel})? ({" | ".join(answers)})',
        _create_reasoning_rule(HarmonyTag.END, reply_format),
    ]


def _create_tag_rule(tag: str, reply_format: ReplyFormat) -> str:
    return f"<[{reply_format.special_ids[tag]}]>" if tag in reply_format.special_ids else json.dumps(tag)


def _create_reasoning_rule(end_tag: str, reply_format: ReplyFormat) -> str:
    """It includes `end_tag`, and excludes the end of the sequence."""
    if end_tag in reply_format.special_ids:
        return f"reasoning: /(?s:.+)/? {_create_tag_rule(end_tag, reply_format)}"
    pattern = re.escape(end_tag).replace("/", r"\/")
    return f"reasoning[lazy]: /(?s:.*){pattern}/"


def _create_json_rule(schema: dict[str, Any]) -> str:
    return f"%json {json.dumps({**prepare_schema(schema), 'x-guidance': JSON_OPTIONS})}"


def _create_arguments_rule(name: str, schema: dict[str, Any]) -> str:
    if (types := schema.get("type", "object")) != "object" and not (isinstance(types, list) and "object" in types):
        raise InvalidInputError(f"the JSON schema of the tool with name={name!r} must have type='object'")
    arguments_schema = schema or {"additionalProperties": False}  # Without `parameters`, a tool takes none.
    return _create_json_rule({**arguments_schema, "type": "object"})
