"""XML formats write a string without quotes, so only the tool's schema says whether `1` is a number.

A client writes the schema, and it is read on the event loop. So the work for one parameter is bounded, and what lies
beyond a bound says nothing about the type.
"""

import functools
import math
import re
import urllib.parse
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from shardex.model.text.tool_arguments import compile_pattern

_MAX_VISITED_COUNT = 4096  # Of subschemas, values of `enum` and segments of references.
_MAX_DEPTH = 32  # References may form a cycle.
_MAX_PATTERN_COUNT = 8
_MAX_PATTERN_SIZE = 4096  # Its length, times the copies of each repetition, because compiling unrolls them.
_REPETITION_PATTERN = re.compile(r"\{(\d+)|\+")  # Each makes one copy more than its minimal count.
_FLAG_PATTERN = re.compile(r"\(\?[^:=!<]")  # Case folding and verbose mode invalidate the size of a pattern.
_MAX_PATTERN_LENGTH = 256  # Also of a key that a pattern is applied to.
_PATTERN_TIMEOUT_S = 0.002
_TYPE_NAMES = {str: "string", bool: "boolean", int: "integer", float: "number", list: "array", dict: "object"}
_TYPES_BY_FIRST_CHARACTER = {"{": "object", "[": "array", "t": "boolean", "f": "boolean", "n": "null", '"': "string"}
_PYTHON_LITERALS = {"True": "true", "False": "false", "None": "null"}  # Qwen's templates write them.

_Types = set[str] | None  # None if the schema does not restrict the type.


class ParameterType:
    """What `schema` says of the property `key`. `earlier_texts` has the call's previous values, by key."""

    def __init__(self, schema: object, key: str, earlier_texts: Mapping[str, str]) -> None:
        self._root = schema
        self._earlier_texts = earlier_texts
        self._listed_strings: set[str] = set()  # Of `const` and `enum`.
        self._remaining_count, self._remaining_pattern_count = _MAX_VISITED_COUNT, _MAX_PATTERN_COUNT
        self._types = self._find_types(schema, key, 0) or set()

    @property
    def is_string(self) -> bool:
        """Any other value has its type only once it is complete."""
        return self._types == {"string"}

    def encode_value(self, text: str) -> str:
        """Return `text` as JSON. It is a string if it is no other value, or if only a string may have that text."""
        value = _PYTHON_LITERALS.get(text.strip(), text.strip())
        number_type = "integer" if value.removeprefix("-").isdigit() else "number"
        value_type = _TYPES_BY_FIRST_CHARACTER.get(value[:1], number_type)
        is_allowed = value_type in self._types and text not in self._listed_strings
        if value_type != "string" and (is_allowed or "string" not in self._types):
            try:
                msgspec.json.decode(value, type=msgspec.Raw)
            except (msgspec.DecodeError, RecursionError):
                pass
            else:
                return value
        return msgspec.json.encode(text).decode()

    def _find_types(self, schema: object, key: str | None, depth: int) -> _Types:
        """Return the types of the property `key`, or with None, of the value itself."""
        if not isinstance(schema, dict) or depth > _MAX_DEPTH or (key is not None and self._is_contradicted(schema)):
            return set() if schema is False else None

        def find_each(children: object, key: str | None) -> list[_Types]:
            return [self._find_types(child, key, depth + 1) for child in self._take_items(children)]

        if key is None:
            restrictions = self._list_own_types(schema)
        else:
            children, candidates = self._select_property_schemas(schema, key)
            restrictions = [*find_each(children, None), _unite_types(find_each(candidates, None))]
        if isinstance(reference := schema.get("$ref"), str):
            restrictions += find_each([self._resolve_reference(reference)], key)
        restrictions += find_each(schema.get("allOf"), key)
        conditional_schemas = [schema[name] for name in ("then", "else") if name in schema]
        for alternatives in (schema.get("anyOf"), schema.get("oneOf"), conditional_schemas):
            restrictions.append(_unite_types(find_each(alternatives, key)))
        known = [types for types in restrictions if types is not None]
        # A conflict keeps the earlier types: the later ones may be those of an alternative that does not apply.
        return functools.reduce(lambda earlier, later: earlier & later or earlier, known) if known else None

    def _list_own_types(self, schema: dict[str, Any]) -> list[_Types]:
        declared, values = schema.get("type"), self._take_values(schema)
        names = [declared] if isinstance(declared, str) else self._take_items(declared)
        self._listed_strings.update(value for value in values if isinstance(value, str))
        groups = [name for name in names if isinstance(name, str)], [_TYPE_NAMES.get(type(x), "null") for x in values]
        return [{*group, "integer"} if "number" in group else set(group) for group in groups if group]

    def _select_property_schemas(self, schema: dict[str, Any], key: str) -> tuple[list[object], list[object]]:
        """Return those that apply to `key`, and those of which one does."""
        properties, patterns = schema.get("properties"), schema.get("patternProperties")
        children = [properties[key]] if isinstance(properties, dict) and key in properties else []
        candidates = []
        for pattern, child in self._take_entries(patterns):
            self._remaining_pattern_count -= 1
            is_skipped = self._remaining_pattern_count < 0 or max(len(pattern), len(key)) > _MAX_PATTERN_LENGTH
            if is_skipped or (is_match := _search_pattern(pattern, key)) is None:
                candidates.append(child)
            elif is_match:
                children.append(child)
        other = schema.get("additionalProperties", schema.get("unevaluatedProperties") or None)
        return (children, []) if children else ([], [*candidates, other])

    def _is_contradicted(self, schema: dict[str, Any]) -> bool:
        """Return whether an earlier value rules out this alternative, as the tag of a discriminated union does."""
        if schema is self._root or not isinstance(properties := schema.get("properties"), dict):
            return False
        for key, text in self._take_entries(self._earlier_texts):
            values = self._take_values(child) if isinstance(child := properties.get(key), dict) else []
            if values and all(isinstance(value, str) and value != text for value in values):
                return True
        return False

    def _resolve_reference(self, reference: str) -> object:
        value = self._root
        if len(reference) > _MAX_VISITED_COUNT or not (reference == "#" or reference.startswith("#/")):
            return None
        for segment in self._take_items(urllib.parse.unquote(reference).split("/")[1:]):
            if isinstance(value, list) and segment.isdecimal() and int(segment) < len(value):
                value = value[int(segment)]
            else:
                value = value.get(segment.replace("~1", "/").replace("~0", "~")) if isinstance(value, dict) else None
        return value

    def _take_values(self, schema: dict[str, Any]) -> list[Any]:
        return self._take_items([schema["const"]] if "const" in schema else schema.get("enum"))

    def _take_items(self, items: object) -> list[Any]:
        return items if isinstance(items, list) and self._reserve_visits(len(items)) else []

    def _take_entries(self, entries: object) -> Iterable[tuple[str, Any]]:
        return entries.items() if isinstance(entries, dict) and self._reserve_visits(len(entries)) else ()

    def _reserve_visits(self, count: int) -> bool:
        if is_available := count <= self._remaining_count:
            self._remaining_count -= count
        return is_available


def _unite_types(alternatives: Iterable[_Types]) -> _Types:
    """An alternative that does not describe the value is not the one that the model has followed."""
    known = [types for types in alternatives if types]
    return set.union(*known) if known else None


@functools.lru_cache(1024)
def _search_pattern(pattern: str, key: str) -> bool | None:
    """Return None if `pattern` is malformed, or costs too much."""
    copy_count = math.prod(int(count or 1) + 1 for count in _REPETITION_PATTERN.findall(pattern))
    if len(pattern) * copy_count > _MAX_PATTERN_SIZE or _FLAG_PATTERN.search(pattern):
        return None
    try:
        return compile_pattern(pattern).search(key, timeout=_PATTERN_TIMEOUT_S) is not None
    except Exception:  # Besides its own error, `regex` raises those of its parser, such as OverflowError.
        return None
