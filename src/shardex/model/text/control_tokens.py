"""Keeps a client's text from spelling a control token, as mistral-common does for a model with only tekken.json.

The chat template renders the client's text and its own control tokens into one string. So before rendering, the first
character of every possible control token in the client's text gets a suffix, and encoding removes it again:

    [INST]a<~^s>[/INST]    is encoded as the token [INST], the text "a<s>" and the token [/INST]
"""

import re
from collections.abc import Iterator, Mapping
from typing import Any

# What `publish` writes as tokenizer_config.json of a translated vocabulary.
TEKKEN_SETTINGS = {"tokenizer_class": "PreTrainedTokenizerFast", "bos_token": "<s>", "eos_token": "</s>"}
TEKKEN_USER_TAG = "[INST]"
_SUFFIX = "~^"  # JSON and Python's `repr` keep it.


class ControlTokenEscaper:
    def __init__(self, texts_by_id: Mapping[int, str]) -> None:
        self._ids = {text: token_id for token_id, text in texts_by_id.items()}
        first = f"[{re.escape(''.join({text[0] for text in self._ids}))}]"
        alternatives = "|".join(map(re.escape, sorted(self._ids, key=len, reverse=True)))
        self._first_pattern = re.compile(f"(?<={first})")
        self._suffix_pattern = re.compile(f"(?<={first}){re.escape(_SUFFIX)}")
        self._token_pattern = re.compile(f"(?={first}(?!{re.escape(_SUFFIX)}))({alternatives})")

    def escape_value(self, value: Any) -> Any:
        """Return a copy of a JSON value, whose strings and keys spell no control token, even when concatenated."""
        if isinstance(value, str):
            return self._first_pattern.sub(_SUFFIX, value)
        if isinstance(value, Mapping):
            return {self.escape_value(key): self.escape_value(item) for key, item in value.items()}
        return list(map(self.escape_value, value)) if isinstance(value, list | tuple) else value

    def unescape_text(self, text: str) -> str:
        return self._suffix_pattern.sub("", text)

    def split_prompt(self, text: str) -> Iterator[str | int]:
        """Yield the plain texts, and the IDs of the template's control tokens."""
        for index, part in enumerate(self._token_pattern.split(text)):
            yield self._ids[part] if index % 2 else self.unescape_text(part)
