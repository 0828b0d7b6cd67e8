"""Translates a JSON schema's regular expression, which is ECMA-262, for llguidance and for the `regex` module."""

import itertools
import json
import re

from shardex.errors import InvalidInputError

# An answer has no \u escapes, so it cannot hold these. Removing them from every class also avoids a bug of llguidance,
# which adds the backslash and the double quote to a class that has all control characters.
CONTROL_CHARACTERS = r"\x00-\x07\x0B\x0E-\x1F\x7F"
_ECMA_CLASSES = {"d": "0-9", "w": "0-9A-Za-z_", "s": r"\t-\r\uFEFF\p{Z}"}
_RUST_CLASSES = {"d": r"\p{Nd}", "w": r"\p{Alphabetic}\p{M}\p{Nd}\p{Pc}\p{Join_Control}", "s": r"\p{White_Space}"}
_PYTHON_CLASSES = _RUST_CLASSES | {"w": r"\p{L}\p{N}_"}
_ECMA_DOT = r"[^\n\r\u2028\u2029]"
_ESCAPE = r"\\(?:[pPxuU]\{[^}]*\}|[pP].|x..|u....|U.{8}|.)"
_QUANTIFIER = r"(?:[*+?]|\{[0-9]+(?:,[0-9]*)?\})\??"
_CLASS_ITEM_PATTERN = re.compile(rf"{_ESCAPE}|.", re.DOTALL)
_CLASS_RANGE_PATTERN = re.compile(rf"((?>{_ESCAPE})|.)(?:-((?>{_ESCAPE})|.))?", re.DOTALL)
_ATOM_PATTERN = re.compile(rf"\[(?:\\.|[^\]\\])*+\]|{_ESCAPE}|\(\?[a-zA-Z-]+[:)]|(?:{_QUANTIFIER})+|.", re.DOTALL)
_ECMA_ESCAPE_PATTERN = re.compile(
    r"\\(?:u\{(?P<code>[0-9A-Fa-f]+)\}|(?P<pair>u[Dd][89ABab][0-9A-Fa-f]{2}\\u[Dd][C-Fc-f][0-9A-Fa-f]{2})"
    r"|c(?P<letter>[A-Za-z])|k<(?P<name>\w+)>|.)",
    re.DOTALL,
)
# Only Rust reads these as a quantifier, as nested quantifiers, and as a POSIX class.
_RUST_ATOM_PATTERN = re.compile(rf"\{{|(?>{_QUANTIFIER}).+|\[(?:\\.|[^\\])*\[:\^?[a-z]+:\]", re.DOTALL)


def translate_pattern(pattern: str, is_complemented: bool) -> str:
    """Return a pattern whose matches also match `pattern` in ECMA-262, Python and Rust, where validators run it.

    If `is_complemented`, strings that do not match matter too, so the result follows ECMA-262 alone.
    """
    dialects = [_ECMA_CLASSES] if is_complemented else [_ECMA_CLASSES, _RUST_CLASSES, _PYTHON_CLASSES]
    atoms = _ATOM_PATTERN.findall(pattern)
    flags = "".join(atom for atom in atoms if atom.startswith("(?"))
    if "x" in flags or "u" in flags or "[" in atoms or "\\" in atoms or any(map(_RUST_ATOM_PATTERN.fullmatch, atoms)):
        raise InvalidInputError(f"the JSON schema has a malformed or unsupported pattern={pattern[:200]!r}")
    parts = []
    for atom in atoms:
        if atom == "." and "s" not in flags:
            atom = _ECMA_DOT  # noqa: PLW2901
        elif re.match(rf"\\[dDwWsSpPxuUav]|[{CONTROL_CHARACTERS}]", atom):
            atom = f"[{atom}]"  # noqa: PLW2901
        parts.append(_translate_class(atom, dialects) if atom.startswith("[") else atom)
    return "".join(parts)


def translate_for_validation(pattern: str) -> str:
    """Return a pattern for version 1 of the `regex` module that matches what `pattern` matches in ECMA-262."""
    atoms = _ATOM_PATTERN.findall(_ECMA_ESCAPE_PATTERN.sub(_translate_escape, pattern))
    flags = "".join(atom for atom in atoms if atom.startswith("(?"))
    replacements = {"{": r"\{", r"\b": r"(?a:\b)", r"\B": r"(?a:\B)", "[]": "(?!)", "[^]": "(?s:.)"}
    replacements |= {"$": "$" if "m" in flags else r"\Z", ".": "." if "s" in flags else _ECMA_DOT}

    def translate_atom(atom: str) -> str:
        if atom.startswith("\\"):
            return _translate_class_item(atom, _ECMA_CLASSES)
        if not atom.startswith("[") or atom == "[":
            return atom
        start = "[^" if atom.startswith("[^") else "["
        ranges = _CLASS_RANGE_PATTERN.findall(atom[len(start) : -1])
        return start + "".join("-".join(map(translate_item, filter(None, each))) for each in ranges) + "]"

    def translate_item(item: str) -> str:  # Doubled, these would be set operations.
        return f"\\{item}" if item in ("&", "|", "-") else _translate_class_item(item, _ECMA_CLASSES)

    return "".join(replacements.get(atom) or translate_atom(atom) for atom in atoms)


def _translate_escape(match: re.Match[str]) -> str:
    if match["name"]:
        return f"(?P={match['name']})"
    if match["code"]:
        return f"\\U{int(match['code'], 16):08X}"
    if match["pair"]:
        return str(json.loads(f'"{match[0]}"'))
    return f"\\x{ord(match['letter']) % 32:02X}" if match["letter"] else match[0]


def _translate_class(source: str, dialects: list[dict[str, str]]) -> str:
    negation = "^" if source.startswith("[^") else ""
    items = _CLASS_ITEM_PATTERN.findall(source[1 + len(negation) : -1])
    # Rust has set operations and a literal `]` where ECMA-262 has literals and an empty class.
    if not items or any(first == second and first in ("&", "-") for first, second in itertools.pairwise(items)):
        raise InvalidInputError(f"the JSON schema has a pattern with the ambiguous class {source[:200]!r}")
    variants = ("".join(_translate_class_item(item, classes) for item in items) for classes in dialects)
    operands = [f"[{negation}{variant}]" for variant in dict.fromkeys(variants)]
    return f"[{'&&'.join(operands)}&&[^{CONTROL_CHARACTERS}]]"


def _translate_class_item(item: str, classes: dict[str, str]) -> str:
    if len(item) == 2 and item[1].lower() in classes:
        return f"[{'^' if item[1].isupper() else ''}{classes[item[1].lower()]}]"
    return f"\\{item}" if item in ("[", "~") else item
