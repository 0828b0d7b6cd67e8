"""Validates a tool call's arguments. A client chooses the schema, so a service runs this only in a limited worker."""

import json
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import jsonschema
import referencing
import regex
from blake3 import blake3

_MAX_CHECKED_COUNT = 4096
_checked_digests: set[bytes] = set()  # Every turn repeats its tools, and a check takes about 1 ms per property.


def check_schemas(_: object, schemas: list[Any]) -> None:
    """Raise an exception of any type if one of `schemas` is malformed."""
    for schema in schemas:
        if (digest := blake3(json.dumps(schema).encode()).digest()) not in _checked_digests:
            _select_validator_type(schema).check_schema(schema, format_checker=None)
            if len(_checked_digests) == _MAX_CHECKED_COUNT:
                _checked_digests.clear()
            _checked_digests.add(digest)


def matches_schema(_: object, arguments: str, schema: dict[str, Any]) -> bool:
    """An unusable `schema` raises an exception of any type."""
    validator_type = jsonschema.validators.extend(_select_validator_type(schema), {"pattern": _validate_pattern})
    # The default registry would download the target of a `$ref`.
    validator = validator_type(_parse_json(json.dumps(schema)), registry=referencing.Registry())
    return bool(validator.is_valid(_parse_json(arguments)))


def _select_validator_type(schema: Any) -> Any:
    return jsonschema.validators.validator_for(schema, jsonschema.Draft202012Validator)


def _validate_pattern(_validator: object, pattern: str, value: object, _schema: object) -> Iterator[Exception]:
    """Unlike `re`, `regex` has the property classes and named groups of ECMA-262."""
    if isinstance(value, str) and not regex.search(pattern, value):
        yield jsonschema.ValidationError("the value does not match `pattern`")


def _parse_json(text: str) -> Any:
    """In binary floating point, 19.99 would be no multiple of 0.01."""

    def parse_number(digits: str) -> Decimal | int:
        number = Decimal(digits)
        return int(number) if number == number.to_integral_value() else number

    return json.loads(text, parse_float=parse_number)
