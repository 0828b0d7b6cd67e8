"""Reads tool calls. The text after the start tag shows which syntax the model uses.

JSON     <tool_call>{"name": "f", "arguments": {"x": 1}}</tool_call>, or an array of such objects
XML      <tool_call><function=f><parameter=x>1</parameter></function></tool_call>
GLM      <tool_call>f<arg_key>x</arg_key><arg_value>1</arg_value></tool_call>
Mistral  [TOOL_CALLS]f[ARGS]{"x": 1}

JSON is never decoded and encoded again, so a number keeps the digits that the model wrote.
"""

import re
from collections.abc import Mapping
from typing import Any

import msgspec

from shardex.model.text.parameter_types import ParameterType
from shardex.model.text.reply_deltas import DeltaKind, DeltaQueue
from shardex.model.text.reply_format import (
    ARGUMENTS_TAG,
    CALL_END_TAGS,
    CALL_ID_TAG,
    FUNCTION_TAGS,
    KEY_TAGS,
    MARKER_SPELLING_TABLE,
    PARAMETER_TAGS,
    VALUE_TAGS,
    ReplyFormat,
)
from shardex.model.text.reply_reader import ReplyReader, Steps

_NAME_PATTERN = re.compile(r"[^\s<\[{\ud800-\udfff]*")
_SEPARATOR_PATTERN = re.compile(r"[\s;]*")
_ARGUMENTS_KEYS = ("arguments", "parameters")  # The second is Llama's.


class InvalidCallError(Exception):
    """The model wrote text that begins as a call, but is no valid call of a declared tool."""


def _spell_markers(text: str) -> str:
    return text if text.isascii() else text.translate(MARKER_SPELLING_TABLE)


def _encode_string(text: str) -> str:
    return msgspec.json.encode(_spell_markers(text)).decode()


def _decode_json(text: str, value_type: Any) -> Any:
    try:
        return msgspec.json.decode(text, type=value_type)
    except (ValueError, RecursionError):
        raise InvalidCallError from None


class CallReader:
    """Each `read_` method raises InvalidCallError."""

    def __init__(
        self,
        reader: ReplyReader,
        queue: DeltaQueue,
        reply_format: ReplyFormat,
        tool_schemas: Mapping[str, object],
        max_call_count: int | None,
    ) -> None:
        self._reader = reader
        self._queue = queue
        self._get_marker = reply_format.get_marker
        self._tool_schemas = tool_schemas
        self._max_call_count = max_call_count
        self._parameter_texts: dict[str, str] = {}  # Of the current call, by key.
        self._end_tags = tuple(map(self._get_marker, CALL_END_TAGS))

    def read_tagged_calls(self, start_tag: str) -> Steps[str | None]:
        """Read what follows `start_tag`. If the model has only mentioned that tag, return the text that was read."""
        reader, function_tag = self._reader, self._get_marker(FUNCTION_TAGS[0])
        text = yield from reader.read_run()
        if start_tag == function_tag or (yield from reader.read_tag(function_tag)):
            yield from self._read_xml_call()
            return None
        if (yield from reader.peek_character()) in ("{", "["):
            yield from self.read_json_calls(can_stream=True)
            return None
        text += (name := (yield from reader.read_run(_NAME_PATTERN)))
        if name not in self._tool_schemas:
            return text
        text += yield from reader.read_run()
        tags = [self._get_marker(tag) for tag in (KEY_TAGS[0], CALL_ID_TAG, ARGUMENTS_TAG)]
        if not (tag := (yield from reader.read_tag(*tags, *self._end_tags))):
            return text
        if tag == tags[0] or tag in self._end_tags:
            yield from self._read_glm_call(name, tag)
            return None
        if tag == tags[1]:
            yield from self._read_text_until(tags[2])
        yield from self.read_named_call(name)
        return None

    def read_named_call(self, name: str) -> Steps[None]:
        """Read the JSON arguments of a call of `name`."""
        yield from self._read_json_arguments(name, can_stream=True)
        self._queue.end_call()

    def read_json_calls(self, can_stream: bool) -> Steps[None]:
        """Read adjacent objects or arrays, and their end tag."""
        reader, separator = self._reader, ""
        while (character := (yield from reader.peek_character())) in ("{", "["):
            yield from reader.read_tag("[")
            yield from self._read_json_call(can_stream)
            while character == "[" and (yield from self._require_tag(",", "]")) == ",":
                self._queue.end_call()
                yield from self._read_json_call(can_stream)
            separator = yield from reader.read_run(_SEPARATOR_PATTERN)
            end_tag = yield from reader.read_tag(*self._end_tags)
            self._queue.end_call()
            if end_tag:
                return
        self._queue.add_text(DeltaKind.CONTENT, separator.replace(";", ""), None)

    def _read_json_call(self, can_stream: bool) -> Steps[None]:
        values: dict[str, str] = {}
        name, delimiter = None, (yield from self._require_tag("{"))
        while delimiter != "}":
            key = _decode_json((yield from self._read_json_value()), str)
            yield from self._require_tag(":")
            if key in values:
                raise InvalidCallError
            if key in _ARGUMENTS_KEYS and name is None and "name" in values and "description" not in values:
                name, values[key] = _decode_json(values["name"], str), "{}"
                yield from self._read_json_arguments(name, can_stream)
            else:
                values[key] = yield from self._read_json_value()
            delimiter = yield from self._require_tag(",", "}")
        arguments = [values[key] for key in _ARGUMENTS_KEYS if key in values]
        is_definition = "description" in values and "parameters" in values
        if is_definition or len(arguments) != 1 or not arguments[0].startswith("{"):
            raise InvalidCallError
        if name is None:
            self._begin_call(_decode_json(values.get("name", ""), str), can_stream)
            self._queue.add_arguments(arguments[0][1:-1])

    def _read_json_value(self) -> Steps[str]:
        parts: list[str] = []
        yield from self._reader.read_run()
        parts.append((yield from self._reader.read_json_value(parts.append)))
        _decode_json(text := _spell_markers("".join(parts)), msgspec.Raw)
        return text

    def _read_json_arguments(self, name: str, can_stream: bool) -> Steps[None]:
        parts: list[str] = []

        def write_text(text: str) -> None:
            parts.append(_spell_markers(text))
            self._queue.add_arguments(parts[-1])

        yield from self._require_tag("{")
        self._begin_call(name, can_stream)
        closing = yield from self._reader.read_json_value(write_text, depth=1)
        _decode_json("".join(["{", *parts, closing]), msgspec.Raw)

    def _read_xml_call(self) -> Steps[None]:
        reader, separator = self._reader, ""
        start_tag, end_tag = map(self._get_marker, PARAMETER_TAGS)
        next_tags = (start_tag, self._get_marker(FUNCTION_TAGS[1]))
        name = yield from self._read_text_until(">")
        self._begin_call(name, can_stream=True)
        tag = yield from self._require_tag(*next_tags)
        while tag == start_tag:
            key = yield from self._read_text_until(">")
            yield from reader.read_tag("\n")
            tag = yield from self._read_parameter(name, key, separator, ("\n" + end_tag, end_tag), next_tags)
            separator = ", "
        whitespace = yield from reader.read_run()
        has_end_tag = yield from reader.read_tag(*self._end_tags)
        self._queue.end_call()
        self._queue.add_text(DeltaKind.CONTENT, "" if has_end_tag else whitespace, None)

    def _read_glm_call(self, name: str, tag: str) -> Steps[None]:
        key_tag, key_end_tag, value_tag, value_end_tag = map(self._get_marker, (*KEY_TAGS, *VALUE_TAGS))
        self._begin_call(name, can_stream=True)
        separator = ""
        while tag == key_tag:
            key = yield from self._read_text_until(key_end_tag)
            yield from self._require_tag(value_tag)
            tag = yield from self._read_parameter(name, key, separator, (value_end_tag,), (key_tag, *self._end_tags))
            separator = ", "
        self._queue.end_call()

    def _read_parameter(
        self, name: str, key: str, separator: str, end_tags: tuple[str, ...], next_tags: tuple[str, ...]
    ) -> Steps[str]:
        """Read a value up to one of `end_tags` that one of `next_tags` follows, and return the latter.

        These formats have no escapes, so any other end tag is part of the value.
        """
        reader, add_arguments, parts = self._reader, self._queue.add_arguments, list[str]()
        value_type = ParameterType(self._tool_schemas[name], key, self._parameter_texts)
        is_string = value_type.is_string

        def write_text(text: str) -> None:
            parts.append(text)
            if is_string:
                add_arguments(_encode_string(text)[1:-1])

        add_arguments(f"{separator}{_encode_string(key)}: " + '"' * is_string)
        while end_tag := (yield from reader.read_until(end_tags, write_text)):
            whitespace = yield from reader.read_run()
            if tag := (yield from reader.read_tag(*next_tags)):
                self._parameter_texts[key] = text = _spell_markers("".join(parts))
                add_arguments('"' if is_string else value_type.encode_value(text))
                return tag
            write_text(end_tag + whitespace)
        raise InvalidCallError

    def _begin_call(self, name: str, can_stream: bool) -> None:
        if name not in self._tool_schemas:
            raise InvalidCallError
        self._parameter_texts = {}
        is_allowed = self._max_call_count is None or self._queue.count_excess_calls(self._max_call_count) < 0
        self._queue.begin_call(name, can_stream and is_allowed)

    def _require_tag(self, *tags: str) -> Steps[str]:
        yield from self._reader.read_run()
        if not (tag := (yield from self._reader.read_tag(*tags))):
            raise InvalidCallError
        return tag

    def _read_text_until(self, tag: str) -> Steps[str]:
        parts: list[str] = []
        if not (yield from self._reader.read_until((tag,), parts.append)):
            raise InvalidCallError
        return "".join(parts).strip()
