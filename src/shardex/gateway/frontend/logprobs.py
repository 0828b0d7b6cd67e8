"""Log probabilities, in the formats of both completion routes."""

import codecs
import re
import unicodedata
from collections.abc import Mapping, Sequence
from typing import Any

from shardex.model.selection import SelectedToken
from shardex.model.text.vocabulary import Vocabulary

_MAX_COMPOSED_COUNT = 16  # The characters that NFC may remove from one token's text.
_NON_SPACE_PATTERN = re.compile(r"\S")


class LogprobEncoder:
    """Encodes consecutive ranges of one choice's tokens."""

    def __init__(
        self,
        tokenizer: Vocabulary,
        tokens: Mapping[int, SelectedToken],
        is_chat: bool,
        prompt_token_count: int,
        echo_text: str,
        first_needed_position: int = 0,
    ) -> None:
        """`tokens` is by position. The first token of a prompt has no entry."""
        self._first_needed_position = first_needed_position  # The tokens before it only advance the offset.
        self._tokenizer = tokenizer
        self._tokens = tokens
        self._is_chat = is_chat
        self._prompt_token_count = prompt_token_count
        self._echo_text = echo_text
        self._text_offset = 0
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def encode_tokens(self, first_position: int, token_ids: Sequence[int]) -> dict[str, Any]:
        positions = range(first_position, first_position + len(token_ids))
        if positions and positions[-1] < self._first_needed_position:
            for position, token_id in zip(positions, token_ids, strict=True):
                self._advance_offset(position, token_id)
            return {}
        if self._is_chat:
            return {"content": [self._encode_chat_token(self._tokens[position]) for position in positions]}
        texts, offsets = list(map(self._get_text, token_ids)), list(map(self._advance_offset, positions, token_ids))
        tokens = list(map(self._tokens.get, positions))
        return {
            "tokens": texts,
            "token_logprobs": [token and token.log_probability for token in tokens],
            "top_logprobs": [token and self._encode_alternatives(token) for token in tokens],
            "text_offset": offsets,
        }

    def _advance_offset(self, position: int, token_id: int) -> int:
        """Return the token's offset in the choice's text. The tokens of one character share its offset."""
        if position == self._prompt_token_count:
            self._text_offset = len(self._echo_text)
        offset, text = self._text_offset, self._decoder.decode(self._tokenizer.get_token_bytes(token_id))
        length = self._measure_echoed_text(text, offset) if position < self._prompt_token_count else None
        if length is None and 0 < position < self._prompt_token_count:  # An added token may have stripped whitespace.
            later_offset = match.start() if (match := _NON_SPACE_PATTERN.search(self._echo_text, offset)) else offset
            if (length := self._measure_echoed_text(text, later_offset)) is not None:
                offset = later_offset
        if length is None:  # The text has a special token only if the client's prompt spelled it.
            length = 0 if token_id in self._tokenizer.special_texts else len(text)
        self._text_offset = offset + length
        return offset

    def _measure_echoed_text(self, text: str, offset: int) -> int | None:
        """Return the length of `text` at `offset`. The tokenizer may have added a space, or applied NFC."""
        for candidate in (text, text.removeprefix(" ")):
            if self._echo_text.startswith(candidate, offset):
                return len(candidate)
            for length in range(len(candidate), len(candidate) + _MAX_COMPOSED_COUNT + 1):
                if unicodedata.normalize("NFC", self._echo_text[offset : offset + length]) == candidate:
                    return length
        return None

    def _encode_chat_token(self, token: SelectedToken) -> dict[str, Any]:
        def describe_token(token_id: int, log_probability: float) -> dict[str, Any]:
            content = self._tokenizer.get_token_bytes(token_id)
            return {"token": self._get_text(token_id), "logprob": log_probability, "bytes": list(content)}

        alternatives = [describe_token(*alternative) for alternative in token.alternatives]
        return {**describe_token(token.token_id, token.log_probability), "top_logprobs": alternatives}

    def _encode_alternatives(self, token: SelectedToken) -> dict[str, float]:
        alternatives: dict[str, float] = {}
        for token_id, log_probability in (*token.alternatives, (token.token_id, token.log_probability)):
            alternatives.setdefault(self._get_text(token_id), log_probability)
        return alternatives

    def _get_text(self, token_id: int) -> str:
        """A token that is not whole characters is spelled as OpenAI spells it, so distinct tokens stay distinct."""
        content = self._tokenizer.get_token_bytes(token_id)
        try:
            return content.decode()
        except UnicodeDecodeError:
            return "bytes:" + "".join(f"\\x{byte:02x}" for byte in content)
