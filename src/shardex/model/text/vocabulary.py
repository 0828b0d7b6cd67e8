"""Conversion of token IDs to text. Its cost is linear in the text's length, so it may run on an event loop."""

import json
import re
from typing import Any, NamedTuple, NoReturn

from tokenizers import Tokenizer, decoders

from shardex.errors import InvalidInputError

MAX_TOKEN_COUNT = 1 << 20
MAX_TOKEN_LENGTH = 1024
MAX_TEXT_LENGTH = 1 << 24  # Of all tokens of a vocabulary, and of one decoded sequence.
MAX_DECODER_LENGTH = 1024  # Of its JSON text.
# Byte-level BPE spells a printable byte as itself, and the others as consecutive characters from U+0100.
_PRINTABLE_BYTES = (*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100))
_BYTES_BY_CHARACTER = {chr(byte): byte for byte in _PRINTABLE_BYTES} | {
    chr(0x100 + index): byte for index, byte in enumerate(sorted(set(range(0x100)).difference(_PRINTABLE_BYTES)))
}
_MAX_CACHED_TEXT_COUNT = 4096


class TokenTable(NamedTuple):
    tokens: dict[int, str]  # As tokenizer.json spells them.
    special_texts: dict[int, str]
    decoder: decoders.Decoder | None
    decoder_types: frozenset[str]
    eos_token_id: int | None


def raise_tokenizer_error(error: BaseException, description: str) -> NoReturn:
    """A publisher's files can make the library raise any type, including a Rust panic, which is not an Exception."""
    if isinstance(error, KeyboardInterrupt | SystemExit | MemoryError):
        raise error
    raise InvalidInputError(f"the model's tokenizer {description}: {str(error)[:500]}") from error


def extract_token_table(tokenizer: Tokenizer, eos_token_id: int | None) -> TokenTable:
    """Raise InvalidInputError if holding the table or decoding with it would exceed a limit."""
    tokens = {token_id: str(tokenizer.id_to_token(token_id)) for token_id in tokenizer.get_vocab().values()}
    lengths = list(map(len, tokens.values()))
    decoder_json = tokenizer.decoder.__getstate__() if tokenizer.decoder else b"null"
    for name, value, limit in (
        ("token count", len(tokens), MAX_TOKEN_COUNT),
        ("maximum token length", max(lengths, default=0), MAX_TOKEN_LENGTH),
        ("total token length", sum(lengths), MAX_TEXT_LENGTH),
        ("`decoder` length", len(decoder_json), MAX_DECODER_LENGTH),
    ):
        if value > limit:
            raise InvalidInputError(f"the model's tokenizer has a {name} of {value}, above the limit of {limit}")
    added_tokens = tokenizer.get_added_tokens_decoder()
    # The library also skips a special token that was later declared as not special.
    special_texts = {
        token_id: token.content
        for token_id, token in added_tokens.items()
        if token.special or tokenizer.decode([token_id]) != tokenizer.decode([token_id], skip_special_tokens=False)
    }
    decoder_types = _list_decoder_types(json.loads(decoder_json))
    if any(decoder_types.count(name) > 1 for name in ("BPEDecoder", "ByteLevel", "WordPiece")):  # These can add text.
        raise InvalidInputError(f"the model's tokenizer repeats a `decoder` step: {decoder_types}")
    return TokenTable(tokens, special_texts, tokenizer.decoder, frozenset(decoder_types), eos_token_id)


def _list_decoder_types(decoder: dict[str, Any] | None) -> list[str]:
    """Refuse a step that runs a regular expression or multiplies the text's length."""
    match decoder:
        case None:
            return []
        case {"type": "Sequence", "decoders": steps}:
            return [name for step in steps for name in _list_decoder_types(step)]
        case {"type": "Replace", "pattern": {"String": pattern}, "content": content} if len(content) <= len(pattern):
            return ["Replace"]
        case {
            "type": "BPEDecoder" | "ByteFallback" | "ByteLevel" | "Fuse" | "Metaspace" | "Strip" | "WordPiece" as name
        }:
            return [name]
    raise InvalidInputError(f"the model's tokenizer has an unsupported `decoder` step: {json.dumps(decoder)}")


class Vocabulary:
    def __init__(self, table: TokenTable) -> None:
        self.table = table
        self.special_texts = table.special_texts
        self.eos_token_id = table.eos_token_id
        # Whether the text of a sequence is that of its tokens' concatenated bytes.
        self.is_concatenative = isinstance(table.decoder, decoders.ByteLevel)
        self._token_texts: dict[int, str] = {}

    def require_vocabulary(self) -> None:
        if not self.table.tokens:
            raise InvalidInputError("the model has no tokenizer.json, so it takes token IDs and no text")

    def get_token_bytes(self, token_id: int) -> bytes:
        """Return the bytes that a token adds in the middle of a text, or its ID if it has no text."""
        if special_text := self.special_texts.get(token_id):
            return special_text.encode()
        if (token := self.table.tokens.get(token_id)) is None:
            return b"token_id:%d" % token_id
        if "ByteLevel" in self.table.decoder_types:
            is_spelled_in_bytes = set(token) <= _BYTES_BY_CHARACTER.keys()
            return bytes(map(_BYTES_BY_CHARACTER.__getitem__, token)) if is_spelled_in_bytes else token.encode()
        if re.fullmatch(r"<0x[0-9A-F]{2}>", token):
            return bytes.fromhex(token[3:5])
        return token.replace("\u2581", " ").encode()

    def decode_token(self, token_id: int) -> str:
        """Like `decode_tokens`, but cached."""
        if (text := self._token_texts.get(token_id)) is None:
            if len(self._token_texts) >= _MAX_CACHED_TEXT_COUNT:
                self._token_texts.clear()
            text = self._token_texts[token_id] = self.decode_tokens([token_id])
        return text

    def decode_tokens(self, token_ids: list[int]) -> str:
        """Return the text of `token_ids`, without special tokens."""
        table = self.table
        tokens = [table.tokens[each] for each in token_ids if each in table.tokens and each not in self.special_texts]
        if sum(map(len, tokens)) > MAX_TEXT_LENGTH:
            raise InvalidInputError(f"the text of {len(tokens)} tokens exceeds {MAX_TEXT_LENGTH} characters")
        try:
            text: str = table.decoder.decode(tokens) if table.decoder else " ".join(tokens)
        except BaseException as error:
            raise_tokenizer_error(error, "cannot decode the output")
        return text
