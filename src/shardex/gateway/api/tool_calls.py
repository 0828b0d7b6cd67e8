"""Extracts tool calls from a reply's text.

Two formats cover the templates that write calls as JSON: objects between `<tool_call>` tags after any text (Qwen,
Hermes), and a reply that is only objects or an array of them (Llama, and Mistral and Phi after a special token).
"""

import json
import re
import secrets
from collections.abc import Collection
from typing import Any

from shardex.model.detokenizer import find_partial_match

_START_TAG = "<tool_call>"
_SEPARATOR_PATTERN = re.compile(r"(?:[\s;]|</?tool_call>|<\|/?tool_call\|>|\[TOOL_CALLS\])*")
_CALL_ID_LENGTH = 9  # Mistral's templates refuse any other length.


class ToolCallParser:
    """Withholds text from where a call may begin. If that text is not valid calls, it is content after all."""

    def __init__(self, tool_names: Collection[str]) -> None:
        self._tool_names = tool_names
        self._withheld_text = ""
        self._has_content = False
        self._is_in_call = False

    def filter_text(self, new_text: str) -> str:
        """Return the text that is certainly content."""
        text = self._withheld_text = self._withheld_text + new_text
        self._is_in_call |= not self._has_content and text.lstrip().startswith(("{", "[", "<|"))
        if self._is_in_call:
            return ""
        self._is_in_call = _START_TAG in text
        index = text.index(_START_TAG) if self._is_in_call else find_partial_match(text, [_START_TAG])
        content = text[:index].rstrip()
        self._withheld_text = text[len(content) :]
        self._has_content |= bool(content)
        return content

    def finish_reply(self, last_text: str) -> tuple[str, list[dict[str, Any]]]:
        """Return the remaining content, and the calls in OpenAI's format."""
        content = self.filter_text(last_text)
        try:
            calls = [self._convert_call(value) for value in _parse_values(self._withheld_text)]
        except (ValueError, RecursionError):
            calls = []
        return (content if calls else content + self._withheld_text), calls

    def _convert_call(self, value: object) -> dict[str, Any]:
        match value:
            case {"name": str(name), "arguments": dict(arguments)} | {"name": str(name), "parameters": dict(arguments)}:
                if name in self._tool_names:
                    function = {"name": name, "arguments": json.dumps(arguments, allow_nan=False)}
                    return {"id": secrets.token_hex()[:_CALL_ID_LENGTH], "type": "function", "function": function}
        raise ValueError("the value is not a call of a declared tool")


def _parse_values(text: str) -> list[object]:
    values: list[object] = []
    index = 0
    while (separator := _SEPARATOR_PATTERN.match(text, index)) and separator.end() < len(text):
        value, index = json.JSONDecoder().raw_decode(text, separator.end())
        values += value if isinstance(value, list) else [value]
    return values
