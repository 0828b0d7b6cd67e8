"""The encoding of every stored ledger value: a version byte, then MessagePack."""

import functools
from typing import Any, TypeVar

import msgspec

from shardex.errors import UnavailableError, VerificationError

ValueT = TypeVar("ValueT")

FORMAT_VERSION = b"\x03"
PREVIOUS_FORMAT_VERSION = b"\x01"  # The version that needs a migration.
# Version 3 only adds keys, and trailing fields with defaults, so version 2 is read in place.
_READABLE_VERSIONS = (FORMAT_VERSION, b"\x02")
_encoder = msgspec.msgpack.Encoder()


def encode_value(value: object) -> bytes:
    return FORMAT_VERSION + _encoder.encode(value)


def set_current_version(encoded: bytes) -> bytes:
    """Make a value of version 1 decodable. The caller must decode it with that version's type."""
    return FORMAT_VERSION + encoded[1:] if encoded.startswith(PREVIOUS_FORMAT_VERSION) else encoded


def decode_value(encoded: bytes, value_type: type[ValueT]) -> ValueT:
    if encoded[:1] == PREVIOUS_FORMAT_VERSION:
        raise UnavailableError("the ledger has format version=1 until a coordinator migrates it")
    if encoded[:1] not in _READABLE_VERSIONS:
        raise VerificationError(
            f"ledger value has format version=0x{encoded[:1].hex()}; expected 0x{FORMAT_VERSION.hex()}"
        )
    try:
        value: ValueT = _get_decoder(value_type).decode(memoryview(encoded)[1:])  # type: ignore[arg-type]
    except msgspec.DecodeError as error:
        raise VerificationError(f"ledger value is not a valid {value_type.__name__}: {error}") from None
    return value


@functools.cache
def _get_decoder(value_type: type) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)
