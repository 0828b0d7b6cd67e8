"""Request IDs. An ID says where to search for its record, so the ledger needs no index entry per request."""

import re
import secrets
from typing import NamedTuple

from blake3 import blake3

from shardex.errors import NotFoundError

_PATTERN = re.compile(r"(?:[a-z]{1,16}-)?(([0-9a-f]{16})([0-9a-f]{10})([0-9a-f]{12})[0-9a-f]{16})")


class ParsedRequestId(NamedTuple):
    text: str  # Without a prefix such as "cmpl-".
    writer_id: str
    sequence: int  # The record is in a later batch than this one.
    created_at_ms: int  # Unix time, by the writer's clock.


def compute_writer_id(gateway_id: str) -> str:
    return blake3(gateway_id.encode()).hexdigest(8)


def create_request_id(writer_id: str, sequence: int, created_at_s: float) -> str:
    return f"{writer_id}{sequence:010x}{int(created_at_s * 1000):012x}{secrets.token_hex(8)}"


def parse_request_id(request_id: str) -> ParsedRequestId:
    match = _PATTERN.fullmatch(request_id)
    if match is None:
        raise NotFoundError(f"request_id={request_id[:100]!r} was not issued by a gateway")
    return ParsedRequestId(match[1], match[2], int(match[3], 16), int(match[4], 16))
