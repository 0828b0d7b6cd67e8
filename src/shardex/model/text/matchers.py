"""llguidance's matchers. Their time, memory and stack depth are unbounded; services use `Constraint`."""

import json
import time
from types import SimpleNamespace
from typing import Any, Generic, NamedTuple, TypeVar

from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

from shardex.errors import InvalidInputError
from shardex.model.text.lark_grammar import create_lark_grammar
from shardex.model.text.reply_format import ReasoningState, ReplyFormat
from shardex.model.text.vocabulary import TokenTable, Vocabulary

MAX_CACHED_COUNT = 512  # Of grammars, and of outputs.
CACHE_TIMEOUT_S = 10.0
# The default limits per step fail only once an output reaches a wide object. The worker's limits replace them.
_PARSER_LIMITS = LLParserLimits(
    max_items_in_row=1 << 24, step_lexer_fuel=1 << 30, step_max_items=1 << 30, max_lexer_states=1 << 24
)

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class _ExpiringCache(Generic[KeyT, ValueT]):
    def __init__(self) -> None:
        self._entries: dict[KeyT, tuple[float, ValueT]] = {}  # Least recently stored first.

    def take_value(self, key: KeyT) -> ValueT | None:
        entry = self._entries.pop(key, None)
        return entry[1] if entry else None

    def store_value(self, key: KeyT, value: ValueT) -> None:
        now_s, entries = time.monotonic(), self._entries
        entries[key] = now_s + CACHE_TIMEOUT_S, value
        while len(entries) > MAX_CACHED_COUNT or next(iter(entries.values()))[0] < now_s:
            del entries[next(iter(entries))]


class _Output(NamedTuple):
    matcher: LLMatcher
    consumed_ids: list[int]


class MatcherCache:
    """Each call has all the input that it needs, so any worker can answer it."""

    def __init__(self, tokenizer: LLTokenizer) -> None:
        self._tokenizer = tokenizer
        self._initial_matchers = _ExpiringCache[str, LLMatcher]()  # By grammar.
        self._outputs = _ExpiringCache[bytes, _Output]()

    def check_grammar(self, grammar: str) -> None:
        self._get_initial_matcher(grammar)

    def compute_mask(self, grammar: str, output_id: bytes, token_ids: list[int]) -> bytes:
        output = self._outputs.take_value(output_id)
        if output is None or token_ids[: len(output.consumed_ids)] != output.consumed_ids:
            output = _Output(self._get_initial_matcher(grammar).deep_copy(), [])
        output.matcher.consume_tokens(token_ids[len(output.consumed_ids) :])
        mask = _compute_mask(output.matcher)
        self._outputs.store_value(output_id, _Output(output.matcher, token_ids))
        return mask

    def _get_initial_matcher(self, grammar: str) -> LLMatcher:
        if (matcher := self._initial_matchers.take_value(grammar)) is None:
            content_schema, tool_schemas, format_fields, state = json.loads(grammar)
            lark = create_lark_grammar(content_schema, tool_schemas, ReplyFormat(*format_fields), ReasoningState(state))
            source = LLMatcher.grammar_from_lark(lark)
            matcher = LLMatcher(self._tokenizer, source, log_level=0, limits=_PARSER_LIMITS)
            _compute_mask(matcher)
        self._initial_matchers.store_value(grammar, matcher)
        return matcher


def create_matcher_cache(
    table: TokenTable, vocabulary_size: int, eos_token_ids: tuple[int, ...]
) -> tuple[MatcherCache, None]:
    """Index the tokens below `vocabulary_size` by the bytes that they add to an answer. The tokenizer may have more."""
    stop_ids = sorted(
        each for each in {*eos_token_ids, table.eos_token_id} if each is not None and each < vocabulary_size
    )
    if not stop_ids:
        raise InvalidInputError("the model has no end-of-sequence token, so its output cannot be constrained")
    if table.decoder_types.isdisjoint({"ByteLevel", "ByteFallback"}):
        raise InvalidInputError("the model's tokenizer has no byte tokens, so its output cannot be constrained")
    vocabulary, token_ids = Vocabulary(table), range(vocabulary_size)
    source: Any = SimpleNamespace(
        tokens=[vocabulary.get_token_bytes(token_id) for token_id in token_ids],
        special_token_ids=[
            *stop_ids,
            *(each for each in token_ids if each in table.special_texts or each not in table.tokens),
        ],
        eos_token_id=stop_ids[0],
        bos_token_id=None,
    )
    return MatcherCache(LLTokenizer(TokenizerWrapper(source), eos_token=stop_ids)), None


def _compute_mask(matcher: LLMatcher) -> bytes:
    mask = matcher.compute_bitmask()
    if matcher.is_error():
        message = matcher.get_error().partition("\n")[0]
        raise InvalidInputError(f"the JSON schema is not supported: {message[:500]}")
    return mask
