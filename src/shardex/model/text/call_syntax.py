"""Finds out how a model writes tool calls, by rendering one with its chat template."""

import enum
import os
import re

from shardex.errors import InvalidInputError
from shardex.model.text.reply_format import CALL_START_TAGS, ReasoningState, ReplyFormat
from shardex.model.text.reply_parser import ReplyParser, ToolOptions
from shardex.model.text.tokenizer import ModelTokenizer

_TAGGED_JSON_PATTERN = re.compile(rf"(?:{'|'.join(map(re.escape, CALL_START_TAGS))})\s*[{{\[]")


class CallSyntax(enum.Enum):
    TAGGED = enum.auto()
    UNTAGGED = enum.auto()  # A call is a reply that is only JSON.
    UNKNOWN = enum.auto()


def detect_call_syntax(tokenizer: ModelTokenizer) -> CallSyntax:
    """A template that omits or refuses the call counts as UNTAGGED, with which the parser also reads tagged calls."""
    if tokenizer.reply_format.is_harmony:
        return CallSyntax.TAGGED
    call = {"id": "a12345678", "type": "function", "function": {"name": "called_tool", "arguments": {"x": 1}}}
    messages: list[dict[str, object]] = [
        {"role": "user", "content": "Hello"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "content": "1", "tool_call_id": call["id"]},
    ]
    function = {"name": "listed_tool", "description": "", "parameters": {"type": "object", "properties": {}}}
    tools = [{"type": "function", "function": function}]
    try:
        text = tokenizer.render_chat(messages, tools=tools)
        answered_text = tokenizer.render_chat([messages[0], {"role": "assistant", "content": "Answer"}], tools=tools)
    except InvalidInputError:
        return CallSyntax.UNTAGGED
    if "called_tool" not in text:
        return CallSyntax.UNTAGGED
    if not (name := re.search(r"""name["']:\s*["']called_tool""", text)):
        parser = ReplyParser(ReplyFormat(), ReasoningState.CLOSED, ToolOptions({"called_tool": None}))
        calls = parser.end_text(text.rpartition("Hello")[2])
        return CallSyntax.TAGGED if calls == [("called_tool", '{"x": 1}')] else CallSyntax.UNKNOWN
    if _TAGGED_JSON_PATTERN.search(text[: name.start()].rpartition("Hello")[2]):
        return CallSyntax.TAGGED
    reply_index = len(os.path.commonprefix([text, answered_text]))  # noqa: RUF071
    reply_ids = tokenizer.encode_text(text[reply_index:], add_special_tokens=False)
    return CallSyntax.UNTAGGED if re.match(r"[\s\[]*{", tokenizer.decode_tokens(reply_ids)) else CallSyntax.UNKNOWN
