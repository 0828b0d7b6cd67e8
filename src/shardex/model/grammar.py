"""Constrained decoding with llguidance. The functions and methods block, and release the GIL."""

import json
import threading
from collections.abc import Mapping, Sequence
from typing import Any

from llguidance import LLMatcher, LLTokenizer

from shardex.errors import InvalidInputError

# With free whitespace, a model can fill `max_tokens` with it.
_JSON_OPTIONS = {"x-guidance": {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}}


def create_json_grammar(content_schema: Mapping[str, Any] | None, tool_schemas: Mapping[str, Mapping[str, Any]]) -> str:
    """Return a grammar for a value of `content_schema`, if that is set, or for one call of one of the tools."""

    def create_rule(schema: Mapping[str, Any]) -> str:
        return f"%json {json.dumps({**schema, **_JSON_OPTIONS})}"

    rules = [] if content_schema is None else [create_rule(content_schema)]
    for name, schema in tool_schemas.items():
        prefix = f'{{"name": {json.dumps(name)}, "arguments": '
        rules.append(f'{json.dumps(prefix)} {create_rule({**schema, "type": "object"})} "}}"')
    return LLMatcher.grammar_from_lark("start: " + " | ".join(rules))


class Constraint:
    """The tokens that a grammar allows. It is thread-safe."""

    def __init__(self, matcher: LLMatcher) -> None:
        self._matcher = matcher
        self._consumed_ids: list[int] = []
        self._lock = threading.Lock()

    @classmethod
    def compile_grammar(cls, tokenizer: LLTokenizer, grammar: str) -> "Constraint":
        constraint = cls(LLMatcher(tokenizer, grammar, log_level=0))
        constraint.compute_mask([])
        return constraint

    def copy(self) -> "Constraint":
        """Return an independent constraint. This one must have been used only with empty outputs."""
        return Constraint(self._matcher.deep_copy())

    def compute_mask(self, output_ids: Sequence[int]) -> bytes:
        """Return one bit per token that may follow `output_ids`. After a complete value, only EOS may."""
        with self._lock:
            if output_ids[: len(self._consumed_ids)] != self._consumed_ids:
                self._matcher.reset()
                self._consumed_ids = []
            self._matcher.consume_tokens(list(output_ids[len(self._consumed_ids) :]))
            self._consumed_ids = list(output_ids)
            mask = self._matcher.compute_bitmask()
            if self._matcher.is_error():
                message = self._matcher.get_error().partition("\n")[0]
                raise InvalidInputError(f"the JSON schema is not supported: {message[:500]}")
            return mask
