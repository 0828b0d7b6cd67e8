"""Rewrites a JSON schema so that every value that llguidance accepts for it is valid for the original.

llguidance holds numbers as float64, and reads patterns in Rust's dialect. What cannot be rewritten is refused.
"""

import decimal
import functools
import graphlib
import json
import math
import re
import urllib.parse
from collections.abc import Iterator
from decimal import Decimal
from typing import Any, NoReturn

from llguidance import LLMatcher, LLTokenizer

from shardex.errors import InvalidInputError
from shardex.model.text.json_pattern import CONTROL_CHARACTERS, translate_pattern

JSON_OPTIONS = {
    "whitespace_flexible": False,  # With free whitespace, a model can fill `max_tokens` with it.
    "item_separator": ", ",
    "key_separator": ": ",
    "json_allowed_escapes": 'nrbtf\\"',  # With \u, an additional property could repeat a declared property's name.
}
_BYTE_TOKENIZER = LLTokenizer("byte")
_SUBSCHEMA_KEYWORDS = ("allOf", "anyOf", "oneOf", "items", "prefixItems", "additionalItems", "additionalProperties")
_SUBSCHEMA_MAP_KEYWORDS = ("properties", "patternProperties", "$defs", "definitions")
_BOUND_KEYWORDS = frozenset({"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"})
_MAX_EXACT_INTEGER = 1 << 53
_MAX_EXACT_EXPONENT = 22  # Higher powers of ten are not float64 values, so llguidance's parser rounds twice.
_MAX_BOUND = 9e18  # llguidance saturates the bounds of an integer at 2^63.
_MAX_DIVISOR_SCALE = 10**8  # llguidance computes remainders in 32 bits.
_MAX_DIVISOR = 10**5
_MAX_BOUNDED_DIVISOR = 10**4
_LEAP_YEAR = "(?:[0-9]{2}(?:0[48]|[2468][048]|[13579][26])|(?:0[48]|[2468][048]|[13579][26])00)"
_YEAR = "(?:[1-9][0-9]{3}|0[1-9][0-9]{2}|00[1-9][0-9]|000[1-9])"
_DATE = f"(?:{_YEAR}-(?:(?:0[13-9]|1[0-2])-[0-9]{{2}}|02-(?:[01][0-9]|2[0-8]))|{_LEAP_YEAR}-02-29)"
_TIME = "[0-9]{2}:[0-9]{2}:[0-5]"
# llguidance's formats allow February 29 in every year, and a leap second in every minute.
_FORMAT_PATTERNS = {"date": f"^{_DATE}", "date-time": f"^{_DATE}[Tt]{_TIME}", "time": f"^{_TIME}"}


def prepare_schema(root: dict[str, Any]) -> dict[str, Any]:
    """Rewrite `root` in place, and return it. Malformed keywords are left for llguidance to refuse."""
    schemas = _list_subschemas(root)
    _check_divisors(schemas)
    _check_name_patterns(schemas)
    for schema in schemas:
        _check_literal([schema.get("const"), schema.get("enum"), schema.get("required")])
        _rewrite_bounds(schema, "minimum", "exclusiveMinimum", -1)
        _rewrite_bounds(schema, "maximum", "exclusiveMaximum", 1)
        _rewrite_string_keywords(schema)
        _rewrite_object_keywords(schema)
        _rewrite_array_keywords(schema)
    return root


def _refuse_schema(reason: str) -> NoReturn:
    raise InvalidInputError(f"the JSON schema is not supported: {reason[:500]}")


def _list_subschemas(root: dict[str, Any]) -> list[dict[str, Any]]:
    schemas: dict[int, dict[str, Any]] = {}  # By identity.
    pending: list[tuple[Any, dict[str, Any]]] = [(root, root)]  # With the resource that a `$ref` is relative to.
    sorter = graphlib.TopologicalSorter[int]()  # Of the schemas that apply to the same value.
    while pending:
        schema, resource = pending.pop()
        if not isinstance(schema, dict) or id(schema) in schemas:
            continue
        schemas[id(schema)] = schema
        if isinstance(schema_id := schema.get("$id"), str) and not schema_id.startswith("#"):
            resource = schema
        pending += [(child, resource) for child in _iterate_children(schema)]
        if isinstance(reference := schema.get("$ref"), str) and (reference == "#" or "#/" in reference):
            target = resource if reference == "#" else _resolve_pointer(resource, reference)
            pending.append((target, resource))
            sorter.add(id(schema), id(target))
        for keyword in ("allOf", "anyOf", "oneOf"):
            if isinstance(children := schema.get(keyword), list):
                sorter.add(id(schema), *map(id, children))
    try:
        sorter.prepare()
    except graphlib.CycleError:
        _refuse_schema("a `$ref` refers to itself without an array or object in between")
    return list(schemas.values())


def _iterate_children(schema: dict[str, Any]) -> Iterator[object]:
    for keyword in _SUBSCHEMA_KEYWORDS:
        value = schema.get(keyword)
        yield from value if isinstance(value, list) else [value]
    for keyword in _SUBSCHEMA_MAP_KEYWORDS:
        if isinstance(value := schema.get(keyword), dict):
            yield from value.values()


def _resolve_pointer(resource: dict[str, Any], reference: str) -> object:
    """A target may be under any key, as OpenAPI's `components` are."""
    base, _, pointer = reference.partition("#/")
    if base and base != resource.get("$id"):
        _refuse_schema(f"$ref={reference!r} points into another resource")
    target: Any = resource
    for part in urllib.parse.unquote(pointer).split("/"):
        try:
            target = target[int(part) if isinstance(target, list) else part.replace("~1", "/").replace("~0", "~")]
        except (LookupError, TypeError, ValueError):
            _refuse_schema(f"$ref={reference!r} has no target")
    return target


def _is_number(value: object) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool)


def _is_exact(number: float) -> bool:
    """Return whether llguidance parses `number`, and prints it again, without changing its value."""
    _, digits, exponent = Decimal(repr(number)).as_tuple()
    coefficient = int("".join(map(str, digits)))
    return max(abs(number), coefficient) <= _MAX_EXACT_INTEGER and int(exponent) >= -_MAX_EXACT_EXPONENT


def _check_literal(value: object) -> None:
    match value:
        case list():
            for item in value:
                _check_literal(item)
        case dict():
            _check_literal([*value, *value.values()])
        case str() if re.search(f"[{CONTROL_CHARACTERS}]", value):
            _refuse_schema(f"the string {value!r} has a control character without a two-character escape")
        case int() | float() if _is_number(value) and not _is_exact(value):
            _refuse_schema(f"the number {value!r} in `const` or `enum` exceeds 2^53, 15 digits or 22 decimal places")


def _rewrite_bounds(schema: dict[str, Any], keyword: str, exclusive_keyword: str, sign: int) -> None:
    """Leave one inclusive bound. `sign` is 1 for an upper bound and -1 for a lower one.

    0.99999999999999999 is below 1, but clients parse it as 1, so an exclusive bound moves inward by its 15th digit.
    """
    bound, exclusive_bound = schema.get(keyword), schema.get(exclusive_keyword)
    if exclusive_bound is True:  # Draft 4.
        exclusive_bound = bound
    bounds = [_round_inward(exclusive_bound, sign)] if _is_number(exclusive_bound) else []
    if _is_number(bound):
        bounds.append(bound if _is_exact(schema[keyword]) else _round_inward(bound, sign))
    if bounds:
        schema[keyword] = min(bounds, key=lambda each: sign * each)
        if sign * schema[keyword] < -_MAX_BOUND:
            _refuse_schema(f"`{keyword}` or `{exclusive_keyword}` allows only numbers beyond {_MAX_BOUND:g}")
        if _is_number(exclusive_bound):
            del schema[exclusive_keyword]


def _round_inward(bound: Any, sign: int) -> Any:
    """Return a number that is inside `bound` by more than the rounding errors of float64."""
    if isinstance(bound, int) and 10**14 <= abs(bound) < _MAX_EXACT_INTEGER:
        return bound - sign
    context = decimal.Context(15, decimal.ROUND_FLOOR, Emin=-50)
    return sign * float(context.next_minus(context.plus(Decimal(repr(sign * bound)))))


def _check_divisors(schemas: list[dict[str, Any]]) -> None:
    """llguidance searches all remainders to intersect a divisor with a range, and would fail during the output."""
    divided = [schema for schema in schemas if _is_number(schema.get("multipleOf"))]
    has_intersection = any(map(_is_intersection, schemas))
    for group in [divided] if divided and has_intersection else [[schema] for schema in divided]:
        divisors = [Decimal(repr(schema["multipleOf"])).normalize() for schema in group]
        scale = 10 ** max(0, *(-int(divisor.as_tuple().exponent) for divisor in divisors))
        is_bounded = has_intersection or not _BOUND_KEYWORDS.isdisjoint(group[0])
        limit = _MAX_BOUNDED_DIVISOR if is_bounded else _MAX_DIVISOR
        if (
            min(divisors) <= 0
            or scale > _MAX_DIVISOR_SCALE
            or math.lcm(*(int(each * scale) for each in divisors)) > limit
        ):
            values = ", ".join(dict.fromkeys(repr(schema["multipleOf"]) for schema in group))
            _refuse_schema(f"multipleOf={values} needs 1 to {limit} units of its last decimal place, at most the 8th")


def _is_intersection(schema: dict[str, Any]) -> bool:
    """Return whether `schema` may apply two subschemas to one number."""
    applicators = schema.keys() & {"anyOf", "oneOf", "$ref"}
    others = schema.keys() & {"multipleOf", *_BOUND_KEYWORDS, "properties", "$ref", *_SUBSCHEMA_KEYWORDS}
    return "allOf" in schema or "patternProperties" in schema or (bool(applicators) and len(others) > 1)


def _rewrite_string_keywords(schema: dict[str, Any]) -> None:
    if isinstance(pattern := schema.get("pattern"), str):
        schema["pattern"] = translate_pattern(pattern, is_complemented=False)
    if isinstance(name := schema.get("format"), str) and name in _FORMAT_PATTERNS:
        if pattern is None:
            schema["pattern"] = _FORMAT_PATTERNS[name]
        elif isinstance(children := schema.setdefault("allOf", []), list):
            children.append({"pattern": _FORMAT_PATTERNS[name]})


def _rewrite_object_keywords(schema: dict[str, Any]) -> None:
    if isinstance(properties := schema.get("properties"), dict):
        _check_literal(list(properties))
    if isinstance(patterns := schema.get("patternProperties"), dict):
        translated = {translate_pattern(pattern, is_complemented=True): child for pattern, child in patterns.items()}
        if len(translated) < len(patterns):
            _refuse_schema(f"the patterns of `patternProperties` overlap: {list(patterns)}")
        schema["patternProperties"] = translated
    required_count = len(set(map(str, required))) if isinstance(required := schema.get("required"), list) else 0
    if _is_number(count := schema.get("minProperties")) and schema["minProperties"] > required_count + 1:
        _refuse_schema(
            f"minProperties={count} needs two names beyond `required`, and a grammar cannot make them differ"
        )


def _check_name_patterns(schemas: list[dict[str, Any]]) -> None:
    """llguidance allows a comma before a pattern's names, and before additional ones, even if no such name is left.

    Where subschemas are merged, any of them may declare the names of an object.
    """
    merged_names = _list_declared_names(schemas) if any(map(_merges_subschemas, schemas)) else None
    is_exhausted = functools.cache(_is_exhausted)
    for schema in schemas:
        if isinstance(patterns := schema.get("patternProperties"), dict):
            declared_names = merged_names or _list_declared_names([schema])
            for pattern in patterns:
                if is_exhausted(declared_names, (pattern,), is_inverted=False):
                    _refuse_schema(f"the pattern {pattern!r} of `patternProperties` is finite, and has no spare name")
            if is_exhausted(declared_names, tuple(patterns), is_inverted=True):
                schema["additionalProperties"] = False


def _merges_subschemas(schema: dict[str, Any]) -> bool:
    applicators = schema.keys() & {"anyOf", "oneOf", "$ref"}
    others = schema.keys() & {"properties", "patternProperties", "required", "$ref", *_SUBSCHEMA_KEYWORDS}
    has_overlap = schema.keys() >= {"properties", "patternProperties"}
    return "allOf" in schema or has_overlap or (bool(applicators) and len(others) > 1)


def _list_declared_names(schemas: list[dict[str, Any]]) -> frozenset[str]:
    groups = (schema.get(keyword) for schema in schemas for keyword in ("properties", "required"))
    names = (name for group in groups if isinstance(group, dict | list) for name in group)
    return frozenset(name for name in names if isinstance(name, str))


def _is_exhausted(declared_names: frozenset[str], patterns: tuple[str, ...], is_inverted: bool) -> bool:
    """Return whether every name that matches a pattern, or no pattern if `is_inverted`, is declared.

    llguidance's own automaton decides. The result is False if it refuses the patterns, as it then does in the schema.
    """
    schema = {
        "type": "object",
        "properties": dict.fromkeys(sorted(declared_names), False),
        "patternProperties": {translate_pattern(each, is_complemented=True): not is_inverted for each in patterns},
        "additionalProperties": is_inverted,
        "x-guidance": JSON_OPTIONS,
    }
    matcher = LLMatcher(_BYTE_TOKENIZER, LLMatcher.grammar_from_json_schema(json.dumps(schema)), log_level=0)
    return not matcher.is_error() and not matcher.consume_tokens(list(b'{"'))


def _rewrite_array_keywords(schema: dict[str, Any]) -> None:
    """llguidance ignores `prefixItems` beside `additionalItems`, and `additionalItems` unless it follows `items`."""
    if not isinstance(schema.get("items"), list):
        schema.pop("additionalItems", None)
        return
    if "prefixItems" in schema:
        _refuse_schema("`prefixItems` cannot be combined with a list of `items`")
    for keyword in ("items", "additionalItems"):
        if keyword in schema:
            schema[keyword] = schema.pop(keyword)
