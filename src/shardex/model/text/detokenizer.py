"""Incremental decoding of output tokens, and stop strings."""

from collections.abc import Mapping, Sequence

from shardex.model.text.vocabulary import Vocabulary

_REPLACEMENT_CHARACTER = "\ufffd"
_CONTEXT_TOKEN_COUNT = 4  # Enough for one UTF-8 character in byte tokens.
_MAX_PENDING_TOKEN_COUNT = 64


def find_partial_match(text: str, patterns: Sequence[str]) -> int:
    """Return the index of the longest suffix of `text` that is a prefix of a pattern; len(text) if there is none."""
    index = 0
    while index < len(text) and not any(pattern.startswith(text[index:]) for pattern in patterns):
        index += 1
    return index


class _StopFilter:
    """Finds stop strings in the output text, as vLLM does, and in the text with special tokens, as transformers."""

    def __init__(self, stop_strings: Sequence[str]) -> None:
        self.withheld_text = ""
        self.matched_string: str | None = None
        self._stop_strings = stop_strings
        self._raw_text = ""  # The suffix, with special tokens, that is a prefix of a stop string.
        self._output_mask: list[bool] = []  # Whether each character of `_raw_text` is output.

    def filter_text(self, new_text: str, is_output: bool) -> tuple[str, bool]:
        """Return the text that can be released, and whether a stop string follows it."""
        text = self.withheld_text + new_text if is_output else self.withheld_text
        raw_text, mask = self._raw_text + new_text, self._output_mask + [is_output] * len(new_text)
        stops = self._stop_strings
        matches = [(index, stop) for stop in stops if (index := text.find(stop)) >= 0]
        matches += [(len(text) - sum(mask[index:]), stop) for stop in stops if (index := raw_text.find(stop)) >= 0]
        if matches:
            self.withheld_text, (index, self.matched_string) = "", min(matches)
            return text[:index], True
        raw_index = find_partial_match(raw_text, stops)
        self._raw_text, self._output_mask = raw_text[raw_index:], mask[raw_index:]
        index = min(find_partial_match(text, stops), len(text) - sum(self._output_mask))
        self.withheld_text = text[index:]
        return text[:index], False

    def release_text(self) -> str:
        """Return the withheld text. A stop string that begins in it still matches if it names the special tokens."""
        text, self.withheld_text, self._output_mask = self.withheld_text, "", [False] * len(self._output_mask)
        return text


class Detokenizer:
    """Decodes one token at a time, withholding incomplete characters and any prefix of a stop string.

    The text of a token depends on its predecessor (a leading space, the rest of a character), so each step decodes
    the pending tokens after a short context and subtracts the text of the context.
    """

    def __init__(
        self,
        tokenizer: Vocabulary,
        stop_strings: Sequence[str] = (),
        context_token_ids: Sequence[int] = (),
        marker_texts: Mapping[int, str] | None = None,
    ) -> None:
        """`context_token_ids` is the prompt that the output continues; it is empty for a chat reply.

        Special tokens add no text, except those in `marker_texts`.
        """
        self._marker_texts = marker_texts or {}
        self.is_stopped = False
        self._tokenizer = tokenizer
        self._stop_filter = _StopFilter(stop_strings) if stop_strings else None
        self._pending_token_ids: list[int] = []
        last_ids = context_token_ids[-_MAX_PENDING_TOKEN_COUNT:]
        text_ids = [token_id for token_id in last_ids if token_id not in tokenizer.special_texts]
        # Byte fallback replaces a whole run of byte tokens if it starts inside a character.
        suffixes = [text_ids[-token_count:] for token_count in range(_CONTEXT_TOKEN_COUNT, 0, -1)]
        self._set_context(suffixes[0])
        if self._context_text.endswith(_REPLACEMENT_CHARACTER):
            self._set_context(min(suffixes, key=lambda ids: tokenizer.decode_tokens(ids).count(_REPLACEMENT_CHARACTER)))

    @property
    def matched_stop_string(self) -> str | None:
        return self._stop_filter.matched_string if self._stop_filter else None

    def add_token(self, token_id: int) -> str:
        """Return the text that `token_id` releases. Sets `is_stopped` when a stop string is complete."""
        if special_text := self._tokenizer.special_texts.get(token_id):
            marker = self._marker_texts.get(token_id)
            text = self._flush_pending() if self._stop_filter or marker else ""
            text += self._filter_text(special_text, is_output=False)
            return text + self.flush_text() + marker if marker and not self.is_stopped else text
        if self._tokenizer.is_concatenative and not self._pending_token_ids:
            text = self._tokenizer.decode_token(token_id)
            if text and _REPLACEMENT_CHARACTER not in text:  # Whole characters, which no context changes.
                self._context_token_ids, self._context_text = [token_id], text
                return self._filter_text(text, is_output=True)
        self._pending_token_ids.append(token_id)
        text = self._decode_pending()
        if not text.endswith(_REPLACEMENT_CHARACTER):
            return self._release_pending(text)
        if len(self._pending_token_ids) < _MAX_PENDING_TOKEN_COUNT:
            return ""
        if not self._tokenizer.is_concatenative:  # Byte fallback has a token boundary after every character.
            return self._release_pending(text)
        # Every token may end inside a character. Only the last character can still change, so the rest is context.
        token_ids = self._pending_token_ids[-_CONTEXT_TOKEN_COUNT:]
        self._context_token_ids, self._pending_token_ids = token_ids[:-1], token_ids[-1:]
        self._context_text = self._tokenizer.decode_tokens(token_ids)[:-1]
        return self._filter_text(text[:-1], is_output=True)

    def flush_text(self) -> str:
        """Return the withheld text, after the last token or before a marker."""
        return self._flush_pending() + (self._stop_filter.release_text() if self._stop_filter else "")

    def _set_context(self, token_ids: list[int]) -> None:
        self._context_token_ids, self._context_text = token_ids, self._tokenizer.decode_tokens(token_ids)

    def _decode_pending(self) -> str:
        text = self._tokenizer.decode_tokens(self._context_token_ids + self._pending_token_ids)
        if text.startswith(self._context_text):
            return text[len(self._context_text) :]
        # An invalid pending byte made byte fallback replace the context's valid bytes too.
        return self._tokenizer.decode_tokens(self._pending_token_ids)

    def _flush_pending(self) -> str:
        return self._release_pending(self._decode_pending()) if self._pending_token_ids else ""

    def _release_pending(self, text: str) -> str:
        if text or not self._context_text:  # A first token that is only a space decodes to no text.
            self._set_context(self._pending_token_ids)
        self._pending_token_ids = []
        return self._filter_text(text, is_output=True)

    def _filter_text(self, text: str, is_output: bool) -> str:
        if self._stop_filter and not self.is_stopped:
            text, self.is_stopped = self._stop_filter.filter_text(text, is_output)
            return text
        return text if is_output else ""
