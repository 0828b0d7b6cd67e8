"""Validates a tool call's arguments. A client chooses the schema, so a service runs this only in a limited worker."""

import functools
import json
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import jsonschema
import referencing
import regex
from blake3 import blake3

from shardex.model.text.json_pattern import translate_for_validation

_MAX_CHECKED_COUNT = 4096
_checked_digests: set[bytes] = set()  # Every turn repeats its tools, and a check takes about 1 ms per property.


def check_schemas(_: object, schemas: list[Any]) -> None:
    """Raise an exception of any type if one of `schemas` is malformed."""
    format_checker = jsonschema.FormatChecker(formats=())
    format_checker.checks("regex")(lambda value: not isinstance(value, str) or bool(compile_pattern(value)))
    for schema in schemas:
        if (digest := blake3(json.dumps(schema).encode()).digest()) not in _checked_digests:
            _select_validator_type(schema).check_schema(schema, format_checker=format_checker)
            if len(_checked_digests) == _MAX_CHECKED_COUNT:
                _checked_digests.clear()
            _checked_digests.add(digest)


def matches_schema(_: object, arguments: str, schema: dict[str, Any]) -> bool:
    """An unusable `schema` raises an exception of any type."""
    keywords = {
        "pattern": _validate_pattern,
        "patternProperties": _validate_pattern_properties,
        "additionalProperties": _validate_additional_properties,
    }
    validator_type = jsonschema.validators.extend(_select_validator_type(schema), keywords)
    schema = _parse_json(json.dumps(schema))
    schema.pop("$schema", None)  # A `$ref` to the root would select the validator without `keywords`.
    # The default registry would download the target of a `$ref`.
    validator = validator_type(schema, registry=referencing.Registry())
    return bool(validator.is_valid(_parse_json(arguments)))


def _select_validator_type(schema: Any) -> Any:
    return jsonschema.validators.validator_for(schema, jsonschema.Draft202012Validator)


@functools.lru_cache(256)
def compile_pattern(pattern: str) -> regex.Pattern[str]:
    """Unlike `re`, which jsonschema uses, `regex` has the property classes and named groups of ECMA-262."""
    return regex.compile(translate_for_validation(pattern), regex.VERSION1, cache_pattern=False)


def _validate_pattern(_validator: object, pattern: str, value: object, _schema: object) -> Iterator[Exception]:
    if isinstance(value, str) and not compile_pattern(pattern).search(value):
        yield jsonschema.ValidationError("the value does not match `pattern`")


def _validate_pattern_properties(validator: Any, children: Any, value: object, _schema: object) -> Iterator[Exception]:
    for name, item in value.items() if isinstance(value, dict) else ():
        for pattern, child in children.items():
            if compile_pattern(pattern).search(name):
                yield from validator.descend(item, child)


def _validate_additional_properties(validator: Any, child: object, value: object, schema: Any) -> Iterator[Exception]:
    patterns = list(map(compile_pattern, schema.get("patternProperties", ())))
    for name, item in value.items() if isinstance(value, dict) else ():
        if name not in schema.get("properties", ()) and not any(pattern.search(name) for pattern in patterns):
            yield from validator.descend(item, child)


def _parse_json(text: str) -> Any:
    """In binary floating point, 19.99 would be no multiple of 0.01."""

    def parse_number(digits: str) -> Decimal | int:
        number = Decimal(digits)
        return int(number) if number == number.to_integral_value() else number

    return json.loads(text, parse_float=parse_number)
