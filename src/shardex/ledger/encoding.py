"""The encoding of every stored ledger value: a version byte, then MessagePack, which zlib may have compressed."""

import functools
import zlib
from typing import Any, TypeVar

import msgspec

from shardex.errors import UnavailableError, VerificationError

ValueT = TypeVar("ValueT")

FORMAT_VERSION = b"\x05"
_READABLE_VERSIONS = (b"\x04", FORMAT_VERSION)  # Version 5 only added keys, and trailing fields with defaults.
EARLIER_FORMAT_VERSIONS = (b"\x01", b"\x02", b"\x03")  # See `accounting.migration` and `ledger.migration`.
MIN_COMPRESSED_SIZE_BYTES = 512
_COMPRESSION_MARKER = b"\xc1"  # MessagePack never uses this byte.
_encoder = msgspec.msgpack.Encoder()


def encode_value(value: object) -> bytes:
    return FORMAT_VERSION + _encoder.encode(value)


def encode_compressed_value(value: object) -> bytes:
    """Like `encode_value`, for rows with hexadecimal IDs and similar numbers, which shrink to about half."""
    encoded = _encoder.encode(value)
    if len(encoded) < MIN_COMPRESSED_SIZE_BYTES:
        return FORMAT_VERSION + encoded
    return FORMAT_VERSION + _COMPRESSION_MARKER + zlib.compress(encoded, 1)


def decode_value(encoded: bytes, value_type: type[ValueT]) -> ValueT:
    if encoded[:1] in EARLIER_FORMAT_VERSIONS:
        raise UnavailableError(f"the ledger has format version={encoded[0]} until a coordinator migrates it")
    if encoded[:1] not in _READABLE_VERSIONS:
        raise VerificationError(
            f"ledger value has format version=0x{encoded[:1].hex()}; expected 0x{FORMAT_VERSION.hex()}"
        )
    try:
        content = zlib.decompress(encoded[2:]) if encoded[1:2] == _COMPRESSION_MARKER else memoryview(encoded)[1:]
        value: ValueT = _get_decoder(value_type).decode(content)  # type: ignore[arg-type]
    except (msgspec.DecodeError, zlib.error) as error:
        raise VerificationError(f"ledger value is not a valid {value_type.__name__}: {error}") from None
    return value


@functools.cache
def _get_decoder(value_type: type) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)
