"""A message's content as a list of text parts, which only some chat templates read."""

import re
import secrets
from collections.abc import Mapping, Sequence
from typing import Any

from shardex.errors import InvalidInputError
from shardex.model.text.tokenizer import ModelTokenizer


def join_unread_parts(
    tokenizer: ModelTokenizer, messages: Sequence[Mapping[str, Any]], variables: Mapping[str, object]
) -> list[Mapping[str, Any]]:
    """Return `messages`, with the parts joined by newlines wherever the template would fail, drop or quote them.

    A template may read parts for some roles only, so the conversation is rendered with a marker in each part.
    """
    prefix = secrets.token_hex(4)
    markers = {
        index: [f"{prefix}m{index}p{number}e" for number in range(len(message["content"]))]
        for index, message in enumerate(messages)
        if isinstance(message["content"], list)
    }
    result = list(messages)
    for index, texts in markers.items():
        result[index] = {**messages[index], "content": [{"type": "text", "text": text} for text in texts]}
    try:
        text = tokenizer.render_chat(result, **variables) if markers else ""
    except InvalidInputError:
        text = ""
    read_markers = set(re.findall(rf"""{prefix}m\d+p\d+e(?!["'])""", text))
    for index, texts in markers.items():
        result[index] = message = messages[index]
        if not read_markers.issuperset(texts):
            result[index] = {**message, "content": "\n".join(part["text"] for part in message["content"])}
    return result
