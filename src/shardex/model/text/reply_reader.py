"""Reads a text that arrives in parts.

Each `read_` method is a generator that yields when it needs more text. It decides only on text that later parts cannot
change, so a parser built from these methods gives the same result for any split, and scans each character once.
"""

import functools
import re
from collections.abc import Callable, Generator
from typing import TypeVar

from shardex.model.text.detokenizer import find_partial_match

ResultT = TypeVar("ResultT")
Steps = Generator[None, None, ResultT]
WriteText = Callable[[str], None]

_WHITESPACE_PATTERN = re.compile(r"\s*")
_JSON_SCALAR_PATTERN = re.compile(r"[^\s,\]}]*")
_JSON_DELIMITER_PATTERN = re.compile(r'[{}\[\]"\\]')


@functools.lru_cache(maxsize=256)
def _compile_tags(tags: tuple[str, ...]) -> tuple[re.Pattern[str], re.Pattern[str], int]:
    """Return the patterns of the tags and of their first characters, and the length of the longest tag."""
    first_characters = re.escape("".join(tag[0] for tag in tags))
    return re.compile("|".join(map(re.escape, tags))), re.compile(f"[{first_characters}]"), max(map(len, tags))


class ReplyReader:
    def __init__(self) -> None:
        self.unread_text = ""
        self.is_ended = False
        self.recorded_texts: list[str] = []  # What was read since its user last cleared it.

    def peek_character(self) -> Steps[str]:
        """Return the next character without reading it, or "" at the end."""
        while not (self.unread_text or self.is_ended):
            yield
        return self.unread_text[:1]

    def read_tag(self, *tags: str) -> Steps[str]:
        """Read and return the one of `tags` that follows, or return "". No tag may be a prefix of another."""
        while True:
            for tag in tags:
                if self.unread_text.startswith(tag):
                    return self._take_text(len(tag))
            if self.is_ended or not any(tag.startswith(self.unread_text) for tag in tags):
                return ""
            yield

    def read_run(self, pattern: re.Pattern[str] = _WHITESPACE_PATTERN) -> Steps[str]:
        """Read and return the characters that match `pattern`, which is a repeated class."""
        parts = []
        while True:
            match = pattern.match(self.unread_text)
            assert match
            parts.append(self._take_text(match.end()))
            if self.unread_text or self.is_ended:
                return "".join(parts)
            yield

    def read_until(self, tags: tuple[str, ...], write_text: WriteText) -> Steps[str]:
        """Write the text before the first of `tags`. Read and return that tag, or return "" at the end."""
        pattern, first_pattern, max_length = _compile_tags(tags)
        while not (match := pattern.search(self.unread_text)):
            index = len(self.unread_text)
            if not self.is_ended and (first := first_pattern.search(self.unread_text, max(0, index - max_length))):
                index = first.start() + find_partial_match(self.unread_text[first.start() :], tags)
            write_text(self._take_text(index))
            if self.is_ended:
                return ""
            yield
        write_text(self._take_text(match.start()))
        return self._take_text(len(match.group()))

    def read_rest(self, write_text: WriteText) -> Steps[None]:
        while (yield from self.peek_character()):
            write_text(self._take_text(len(self.unread_text)))

    def read_json_value(self, write_text: WriteText, depth: int = 0) -> Steps[str]:
        """Write a value except its closing bracket or quote, and return that. Only its nesting is checked.

        `depth` is the number of its opening brackets that were already read.
        """
        if not depth and (yield from self.peek_character()) not in ("{", "[", '"'):
            write_text((yield from self.read_run(_JSON_SCALAR_PATTERN)))
            return ""
        is_in_string, escaped_index = False, -1
        while (yield from self.peek_character()):
            for match in _JSON_DELIMITER_PATTERN.finditer(self.unread_text):
                if match.start() == escaped_index:
                    continue
                if (character := match.group()) == "\\":
                    escaped_index = match.end()
                elif character == '"':
                    is_in_string = not is_in_string
                elif not is_in_string:
                    depth += 1 if character in "{[" else -1
                if not (depth or is_in_string):
                    write_text(self._take_text(match.start()))
                    return self._take_text(1)
            escaped_index -= len(self.unread_text)
            write_text(self._take_text(len(self.unread_text)))
        return ""

    def _take_text(self, length: int) -> str:
        text, self.unread_text = self.unread_text[:length], self.unread_text[length:]
        if text:
            self.recorded_texts.append(text)
        return text
