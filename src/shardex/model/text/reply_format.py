"""The tags with which a model separates its reasoning, its content and its tool calls.

A tag that is a special token counts only as that token, and not if the model spells it. Decoded text omits special
tokens, so the parser receives each as a marker: one lone surrogate, which no decoder produces.
"""

import enum
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from shardex.model.text.vocabulary import Vocabulary

THINK_TAGS = ("<think>", "</think>")
MISTRAL_THINK_TAGS = ("[THINK]", "[/THINK]")
CALL_START_TAGS = ("<tool_call>", "<|tool_call|>", "[TOOL_CALLS]", "<|python_tag|>")
CALL_END_TAGS = ("</tool_call>", "<|/tool_call|>")
FUNCTION_TAGS = ("<function=", "</function>")
PARAMETER_TAGS = ("<parameter=", "</parameter>")
KEY_TAGS = ("<arg_key>", "</arg_key>")
VALUE_TAGS = ("<arg_value>", "</arg_value>")
CALL_ID_TAG, ARGUMENTS_TAG = "[CALL_ID]", "[ARGS]"
_PROMPT_SUFFIX_TOKEN_COUNT = 16  # Enough for a tag and its whitespace in byte tokens.


class HarmonyTag(enum.StrEnum):
    START = "<|start|>"
    CHANNEL = "<|channel|>"
    CONSTRAIN = "<|constrain|>"
    MESSAGE = "<|message|>"
    END = "<|end|>"
    CALL = "<|call|>"


_TAGS = (
    *THINK_TAGS,
    *MISTRAL_THINK_TAGS,
    *CALL_START_TAGS,
    *CALL_END_TAGS,
    *FUNCTION_TAGS,
    *PARAMETER_TAGS,
    *KEY_TAGS,
    *VALUE_TAGS,
    CALL_ID_TAG,
    ARGUMENTS_TAG,
    *HarmonyTag,
)
_MARKERS = {tag: chr(0xD800 + index) for index, tag in enumerate(_TAGS)}
MARKER_REMOVAL_TABLE = dict.fromkeys(map(ord, _MARKERS.values()))  # For `str.translate`, as is the next.
MARKER_SPELLING_TABLE = {ord(marker): tag for tag, marker in _MARKERS.items()}


class ReasoningState(enum.StrEnum):
    """Where the prompt leaves the reasoning."""

    UNOPENED = enum.auto()
    OPEN = enum.auto()
    CLOSED = enum.auto()


class ReplyFormat(NamedTuple):
    special_ids: Mapping[str, int] = {}  # By tag.
    reasoning_tags: tuple[str, str] = THINK_TAGS
    has_reasoning: bool = False  # The chat template has `reasoning_tags`.
    is_harmony: bool = False
    call_tag: str | None = None  # The one of CALL_START_TAGS that the chat template has.
    has_function_tags: bool = False

    def get_marker(self, tag: str) -> str:
        """Return `tag` as the parser receives it."""
        return _MARKERS[tag] if tag in self.special_ids else tag

    def get_marker_texts(self) -> dict[int, str]:
        """Return the marker of each special token that is a tag, by its ID."""
        return {token_id: _MARKERS[tag] for tag, token_id in self.special_ids.items()}

    def find_reasoning_state(self, vocabulary: Vocabulary, prompt_token_ids: Sequence[int]) -> ReasoningState:
        suffix = b"".join(map(vocabulary.get_token_bytes, prompt_token_ids[-_PROMPT_SUFFIX_TOKEN_COUNT:])).rstrip()
        start_tag, end_tag = self.reasoning_tags
        if suffix.endswith(start_tag.encode()):
            return ReasoningState.OPEN
        return ReasoningState.CLOSED if suffix.endswith(end_tag.encode()) else ReasoningState.UNOPENED


def detect_reply_format(template_source: str, special_texts: Mapping[int, str]) -> ReplyFormat:
    is_harmony = HarmonyTag.CHANNEL in template_source and HarmonyTag.MESSAGE in template_source
    reasoning_tags = MISTRAL_THINK_TAGS if MISTRAL_THINK_TAGS[0] in template_source else THINK_TAGS
    tags = set(_TAGS) if is_harmony else set(_TAGS) - set(HarmonyTag)  # Phi also has a special token `<|end|>`.
    return ReplyFormat(
        {text: token_id for token_id, text in special_texts.items() if text in tags},
        reasoning_tags,
        any(tag in template_source for tag in reasoning_tags),
        is_harmony,
        next((tag for tag in CALL_START_TAGS if tag in template_source), None),
        FUNCTION_TAGS[0] in template_source,
    )
