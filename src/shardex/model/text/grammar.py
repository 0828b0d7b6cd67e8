"""Constrained decoding. A client's schema chooses the cost of compiling it and of each mask, so both run in workers."""

import json
import secrets
import weakref
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from shardex.errors import InvalidInputError
from shardex.model.text.matchers import MatcherCache, create_matcher_cache
from shardex.model.text.reply_format import ReasoningState, ReplyFormat
from shardex.model.text.vocabulary import Vocabulary
from shardex.model.text.worker import Limits
from shardex.model.text.worker_pool import WorkerPool

INDEX_LIMITS = Limits("indexing the model's vocabulary", 20.0, 1 << 30)
COMPILE_LIMITS = Limits("the JSON schema", 2.0, 256 << 20)
MASK_LIMITS = Limits("the JSON schema", 6.0, 512 << 20)  # A worker may have to compile the schema again.

# By vocabulary, and then by the model's vocabulary size and end-of-sequence tokens.
_pools: weakref.WeakKeyDictionary[Vocabulary, dict[tuple[int, tuple[int, ...]], WorkerPool]] = (
    weakref.WeakKeyDictionary()
)


def create_json_grammar(
    content_schema: Mapping[str, Any] | None,
    tool_schemas: Mapping[str, Mapping[str, Any]],
    reply_format: ReplyFormat | None = None,
    reasoning_state: ReasoningState = ReasoningState.CLOSED,
) -> str:
    """Return a grammar for a value of `content_schema`, if that is set, or for one call of one of the tools.

    Any reasoning precedes that, and is not constrained.
    """
    try:
        return json.dumps([content_schema, tool_schemas, reply_format or ReplyFormat(), reasoning_state])
    except RecursionError:
        raise InvalidInputError("the JSON schema is nested too deeply") from None


class Constraint(NamedTuple):
    """The tokens that a grammar allows in one output."""

    pool: WorkerPool
    account_id: str
    grammar: str
    output_id: bytes = b""

    @classmethod
    async def compile_grammar(
        cls, vocabulary: Vocabulary, vocabulary_size: int, eos_token_ids: tuple[int, ...], account_id: str, grammar: str
    ) -> "Constraint":
        """Raise InvalidInputError if `grammar` is not supported. A model's first call also indexes its vocabulary."""
        vocabulary.require_vocabulary()
        pools = _pools.setdefault(vocabulary, {})
        if (key := (vocabulary_size, eos_token_ids)) not in pools:
            pools[key] = WorkerPool(INDEX_LIMITS, create_matcher_cache, vocabulary.table, *key)
        await pools[key].run_function(account_id, COMPILE_LIMITS, MatcherCache.check_grammar, grammar)
        return cls(pools[key], account_id, grammar)

    def copy(self) -> "Constraint":
        """Return the constraint of another output."""
        return self._replace(output_id=secrets.token_bytes(16))

    async def compute_mask(self, output_ids: Sequence[int]) -> bytes:
        """Return one bit per token that may follow `output_ids`. After a complete value, only EOS may."""
        arguments = self.grammar, self.output_id, list(output_ids)
        return await self.pool.run_function(self.account_id, MASK_LIMITS, MatcherCache.compute_mask, *arguments)
