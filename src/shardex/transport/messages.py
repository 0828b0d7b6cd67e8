"""Base classes of wire messages, and the messages of the transport itself."""

import enum
import functools
import types
import typing
from typing import Annotated, Any, Generic, TypeVar

import msgspec
from msgspec import Meta, Raw, Struct

from shardex import errors

ResponseT = TypeVar("ResponseT")
MAX_ERROR_LENGTH = 1000

_ERROR_TYPES = {name: value for name, value in vars(errors).items() if isinstance(value, type)}


class Priority(enum.IntEnum):
    """Messages of one priority arrive in order. On a saturated link, each gets four times the share of the next."""

    CONTROL = 0
    DECODE = 1
    PREFILL = 2
    BULK = 3


class NodeAddress(Struct, frozen=True, array_like=True):
    node_id: Annotated[str, Meta(max_length=64)]
    host: Annotated[str, Meta(max_length=253)]
    port: Annotated[int, Meta(ge=0, le=65535)]


class Message(Struct, array_like=True, tag=True):
    """A one-way message. The class name is its tag on the wire."""


class Request(Struct, Generic[ResponseT], array_like=True, tag=True):
    """The body of a remote call that returns a `ResponseT`. The class name is its tag on the wire."""


class MessageChunk(Message):
    """Part of an array of messages, or of the response to `reply_call_id` if that is not 0.

    A `total_size_bytes` of 0 aborts the incomplete array of this priority.
    """

    priority: Priority
    reply_call_id: int
    total_size_bytes: Annotated[int, Meta(ge=0)]
    offset: int
    content: memoryview


class Checkpoint(Message):
    """Asks the peer to acknowledge the frames so far."""


class Acknowledgement(Message):
    checkpoint_count: Annotated[int, Meta(ge=1)]  # Received since the previous acknowledgement.
    time_s: Annotated[float, Meta(ge=-1e12, le=1e12)]  # On the receiver's monotonic clock.


class Call(Message):
    call_id: Annotated[int, Meta(ge=1)]
    body: Raw
    max_response_size_bytes: int = 0


class CancelCall(Message):
    call_id: int


class Reply(Message):
    call_id: int
    body: Raw


class Failure(Message):
    call_id: int
    error_type: str
    text: str

    def create_error(self) -> errors.ShardexError:
        error: errors.ShardexError = _ERROR_TYPES.get(self.error_type, errors.ShardexError)(
            self.text[:MAX_ERROR_LENGTH]
        )
        return error


TRANSPORT_MESSAGE_TYPES = frozenset({MessageChunk, Checkpoint, Acknowledgement, Call, CancelCall, Reply, Failure})


def create_failure(call_id: int, error: errors.ShardexError) -> Failure:
    """Describe `error` by its nearest base class that every node knows."""
    error_type = next(base.__name__ for base in type(error).__mro__ if base.__name__ in _ERROR_TYPES)
    return Failure(call_id, error_type, str(error)[:MAX_ERROR_LENGTH])


@functools.cache
def get_response_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
    """Return the decoder of `T` for a direct subclass of `Request[T]`."""
    (base,) = request_type.__orig_bases__  # type: ignore[attr-defined]
    (response_type,) = typing.get_args(base)
    return msgspec.msgpack.Decoder(None if response_type is types.NoneType else response_type)
