"""Extracts tool calls from a reply's text.

Two formats cover the templates that write calls as JSON: objects after a start tag, which may follow any text (Qwen,
Hermes, Mistral, Phi), and a reply that is only objects or an array of them (Llama).
"""

import contextlib
import itertools
import json
import re
import secrets
from collections.abc import Collection
from typing import Any

import msgspec

from shardex.model.text.detokenizer import find_partial_match

_START_TAG = "<tool_call>"
START_TAGS = (_START_TAG, "<|tool_call|>", "[TOOL_CALLS]", "<|python_tag|>")
# A tag that no JSON follows is only mentioned, as in a model's reasoning.
_START_PATTERN = re.compile(rf"(?:{'|'.join(map(re.escape, START_TAGS))})\s*(?:(?P<bracket>[{{\[])|\Z)")
_END_TAGS = ("</tool_call>", "<|/tool_call|>")
_END_PATTERN = re.compile(rf"\s*(?:{'|'.join(map(re.escape, _END_TAGS))})")
_SEPARATOR_PATTERN = re.compile(r"(?:[\s;]|</?tool_call>|<\|/?tool_call\|>|\[TOOL_CALLS\]|<\|python_tag\|>)*")
_REASONING_START_TAG, _REASONING_END_TAG = "<think>", "</think>"
_CALL_ID_LENGTH = 9  # Mistral's templates refuse any other length.
_scanner = json.JSONDecoder(parse_int=str, parse_float=str)  # It only finds the end of a value.


class _Call(msgspec.Struct):
    name: str
    arguments: msgspec.Raw = msgspec.Raw()
    parameters: msgspec.Raw = msgspec.Raw()  # Llama's name for `arguments`.
    description: msgspec.Raw = msgspec.Raw()  # With `parameters`, it marks a tool's definition.


class ToolCallParser:
    """Withholds text from where a call may begin. If that text is not valid calls, it is content after all."""

    def __init__(self, tool_names: Collection[str], requires_tag: bool = False, prompt_suffix: str = "") -> None:
        self._starts_in_reasoning = prompt_suffix.rstrip().endswith(_REASONING_START_TAG)
        self._requires_tag = requires_tag
        self._tool_names = tool_names
        self._withheld_text = ""
        self._contents: list[str] = []  # The non-empty results of `filter_text`.
        self._hidden_tag_indexes: list[int] = []  # In `_withheld_text`.
        self._hidden_reasoning_end_index: int | None = None  # Likewise.
        self.is_in_call = False
        self.unparsed_text = ""  # After `finish_reply`: the remaining content if the calls are not accepted.

    def begin_call(self, pending_length: int = 0) -> None:
        """Report one of START_TAGS that is a special token, after `pending_length` more characters of the text."""
        self.is_in_call = True
        self._hidden_tag_indexes.append(len(self._withheld_text) + pending_length)

    def add_special_token(self, text: str, pending_length: int) -> None:
        """Report a special token, which the reply's text omits, after `pending_length` more characters of that text."""
        if text in START_TAGS:
            self.begin_call(pending_length)
        elif text == _REASONING_START_TAG:
            self._starts_in_reasoning |= not (self._contents or self._withheld_text.strip())
        elif text == _REASONING_END_TAG and self._hidden_reasoning_end_index is None:
            self._hidden_reasoning_end_index = len(self._withheld_text) + pending_length if self.is_in_call else 0

    def filter_text(self, new_text: str) -> str:
        """Return the text that is certainly content."""
        text = self._withheld_text = self._withheld_text + new_text
        self.is_in_call |= not self._contents and text.lstrip().startswith(("{", "[", "<|"))
        if self.is_in_call:
            return ""
        start = _START_PATTERN.search(text)
        self.is_in_call = bool(start and start["bracket"])
        index = start.start() if start else find_partial_match(text, START_TAGS)
        content = text[:index].rstrip()
        self._withheld_text = text[len(content) :]
        if content:
            self._contents.append(content)
        return content

    def finish_reply(self, last_text: str) -> tuple[str, list[dict[str, Any]]]:
        """Return the remaining content, and the calls in OpenAI's format."""
        content = self.filter_text(last_text)
        text = self._withheld_text
        self.unparsed_text = content + text
        calls, later_content = self._parse_withheld_text(0)
        released_text = "".join(self._contents)
        if _REASONING_END_TAG not in released_text:  # A call before that tag is only a draft.
            index = self._hidden_reasoning_end_index
            if index is None and _REASONING_END_TAG in later_content:  # The prompt may hold the start tag.
                index = text.index(_REASONING_END_TAG) + len(_REASONING_END_TAG)
            if index is not None:
                calls, later_content = self._parse_withheld_text(index)
                later_content = text[:index] + later_content
            elif self._starts_in_reasoning or released_text.lstrip().startswith(_REASONING_START_TAG):
                calls = []
        if not calls:
            return self.unparsed_text, []
        return content + (later_content if self._contents else later_content.lstrip()), calls

    def _parse_withheld_text(self, start_index: int) -> tuple[list[dict[str, Any]], str]:
        """Return the calls from `start_index` on, and the content around them. An invalid call makes all content."""
        text = self._withheld_text
        indexes = [start_index, *(index for index in self._hidden_tag_indexes if index >= start_index), len(text)]
        first_part, *parts = (text[start:stop] for start, stop in itertools.pairwise(indexes))
        tagged_parts = (_START_TAG + part if part.lstrip().startswith(("{", "[")) else part for part in parts)
        try:
            return self._split_reply(first_part + "".join(tagged_parts))
        except (ValueError, RecursionError):
            return [], text[start_index:]

    def _split_reply(self, text: str) -> tuple[list[dict[str, Any]], str]:
        """Return the calls of `text`, and the content around them. Raise ValueError if a tagged call is invalid."""
        with contextlib.suppress(ValueError):  # Without a start tag, nothing else may follow.
            values, index = _read_values(text, 0)
            is_allowed = not self._requires_tag or text.lstrip().startswith(START_TAGS)
            if is_allowed and _SEPARATOR_PATTERN.fullmatch(text, index):
                return list(map(self._convert_call, values)), ""
        calls: list[dict[str, Any]] = []
        index, content = 0, ""
        while (start := _START_PATTERN.search(text, index)) and start["bracket"]:
            content += text[index : start.start()].rstrip()
            values, index = _read_values(text, start.start())
            if index == start.start():
                raise ValueError("the bracket after a start tag begins [TOOL_CALLS], and no value follows")
            calls += map(self._convert_call, values)
        return calls, content + text[index:].rstrip()

    def _convert_call(self, value: msgspec.Raw) -> dict[str, Any]:
        """The arguments are never decoded, so their numbers keep the digits that the model wrote."""
        call = msgspec.json.decode(value, type=_Call)
        arguments = bytes(call.arguments or call.parameters).decode()
        if call.name not in self._tool_names or not arguments.startswith("{") or (call.description and call.parameters):
            raise ValueError("the value is not a call of a declared tool")
        function = {"name": call.name, "arguments": arguments}
        return {"id": secrets.token_hex()[:_CALL_ID_LENGTH], "type": "function", "function": function}


def _read_values(text: str, index: int) -> tuple[list[msgspec.Raw], int]:
    """Return the adjacent JSON values from `index` on, and the index after them and their end tag."""
    values: list[msgspec.Raw] = []
    while (separator := _SEPARATOR_PATTERN.match(text, index)) and text.startswith(("{", "["), separator.end()):
        if values and separator.group().rstrip().endswith(_END_TAGS):
            break
        _, index = _scanner.raw_decode(text, separator.end())
        value = text[separator.end() : index]
        values += msgspec.json.decode(value if value.startswith("[") else f"[{value}]", type=list[msgspec.Raw])
    end = _END_PATTERN.match(text, index)
    return values, end.end() if end else index
