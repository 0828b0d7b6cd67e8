"""Tells a node of the previous protocol version to upgrade, through the error of each of its calls."""

import msgspec

from shardex.errors import ProtocolError, UnavailableError
from shardex.transport.messages import Failure, create_failure
from shardex.transport.tls import APPLICATION_PROTOCOL


class _MessagePrefix(msgspec.Struct, array_like=True):
    name: str
    first_field: object = None


def create_upgrade_notices(frame: memoryview) -> list[Failure]:
    try:
        messages = msgspec.msgpack.decode(frame, type=list[_MessagePrefix])
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise ProtocolError(f"malformed frame: {error}") from None
    notice = UnavailableError(f"the co-op uses protocol {APPLICATION_PROTOCOL}; upgrade shardex on this node")
    return [
        create_failure(message.first_field, notice)
        for message in messages
        if message.name == "Call" and isinstance(message.first_field, int)
    ]
