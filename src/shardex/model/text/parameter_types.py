"""XML formats write a string without quotes, so only the tool's schema says whether `1` is a number."""

import collections

import msgspec

_MAX_VISITED_COUNT = 64  # Of subschemas. A client writes the schema, and its references may form a cycle.
_MAX_ENUM_COUNT = 1024
_TYPE_NAMES = {str: "string", bool: "boolean", int: "number", float: "number", list: "array", dict: "object"}
_TYPES_BY_FIRST_CHARACTER = {"{": "object", "[": "array", "t": "boolean", "f": "boolean", "n": "null", '"': "string"}
_PYTHON_LITERALS = {"True": "true", "False": "false", "None": "null"}  # Qwen's templates write them.


def list_parameter_types(schema: object, key: str) -> set[str]:
    """Return the JSON types that `schema` names for the property `key`, with "number" for "integer"."""
    types: set[str] = set()
    pending = collections.deque([_resolve_path(schema, ["properties", key])])
    for _ in range(_MAX_VISITED_COUNT):
        match pending.popleft() if pending else None:
            case {"type": str(name)}:
                types.add(name)
            case {"type": list(names)}:
                types.update(name for name in names[: len(_TYPE_NAMES) + 1] if isinstance(name, str))
            case {"const": value}:
                types.add(_TYPE_NAMES.get(type(value), "null"))
            case {"enum": list(values)}:
                types.update(_TYPE_NAMES.get(type(value), "null") for value in values[:_MAX_ENUM_COUNT])
            case {"$ref": str(reference)}:
                pending.append(_resolve_path(schema, reference.split("/", _MAX_VISITED_COUNT)[1:]))
            case {"anyOf": list(children)} | {"oneOf": list(children)} | {"allOf": list(children)}:
                pending += children[:_MAX_VISITED_COUNT]
        if not pending:
            break
    return {"number" if name == "integer" else name for name in types}


def convert_parameter_value(text: str, types: set[str]) -> str:
    """Return `text` as JSON. It is a string if it is no other value, or if `types` has "string" and not its type."""
    value = _PYTHON_LITERALS.get(text.strip(), text.strip())
    value_type = _TYPES_BY_FIRST_CHARACTER.get(value[:1], "number")
    if value_type != "string" and (value_type in types or "string" not in types):
        try:
            msgspec.json.decode(value, type=msgspec.Raw)
        except (msgspec.DecodeError, RecursionError):
            pass
        else:
            return value
    return msgspec.json.encode(text).decode()


def _resolve_path(value: object, keys: list[str]) -> object:
    for key in keys:
        value = value.get(key) if isinstance(value, dict) else None
    return value
