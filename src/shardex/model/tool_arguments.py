"""Validates a tool call's arguments. A client chooses the schema, so a service runs this only in a limited worker."""

import json
from typing import Any

import jsonschema
import referencing


def matches_schema(_: object, arguments: str, schema: dict[str, Any]) -> bool:
    """An unusable `schema` raises an exception of any type."""
    validator_type = jsonschema.validators.validator_for(schema, jsonschema.Draft202012Validator)
    # The default registry would download the target of a `$ref`.
    return bool(validator_type(schema, registry=referencing.Registry()).is_valid(json.loads(arguments)))
