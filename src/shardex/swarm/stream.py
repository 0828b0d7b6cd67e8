"""Authenticated frames over plain TCP.

A frame is two 4-byte big-endian sizes, a MessagePack message, a MAC and an optional payload. The MAC covers the
frame's sequence number, the sizes and the message. A message authenticates its payload by containing the payload's
leaf hash, which both ends compute anyway, so authentication costs nothing per payload byte.
"""

import asyncio
import contextlib
import hmac
import logging
import os
import struct
from collections.abc import Callable
from typing import cast

import msgspec
from blake3 import blake3

from shardex.errors import ProtocolError, ShardexError, TooLargeError
from shardex.files import skip_bytes
from shardex.manifest.schema import CHUNK_SIZE_BYTES
from shardex.swarm.buffers import BufferPool
from shardex.swarm.messages import Chunk, LinkMessage
from shardex.transport.sockets import enable_keepalive

logger = logging.getLogger(__name__)

MAX_HANDSHAKE_SIZE_BYTES = 256
MAX_MESSAGE_SIZE_BYTES = 260 << 10  # The bitmap of the largest file that a manifest can describe.
MAX_UNSENT_SIZE_BYTES = 16 << 20
HANDSHAKE_KEY = bytes(32)
_MAC_SIZE_BYTES = 16
_READ_SIZE_BYTES = 2048
_MIN_UNLOCKED_WRITE_BYTES = 256 << 10
_HEADER = struct.Struct(">II")
_NO_PAYLOAD = memoryview(b"")
_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[LinkMessage] = msgspec.msgpack.Decoder(LinkMessage)


def _compute_mac(key: bytes, sequence_number: int, content: bytes | bytearray) -> bytes:
    return blake3(sequence_number.to_bytes(8) + content, key=key).digest(_MAC_SIZE_BYTES)


class FrameStream(asyncio.BufferedProtocol):
    """The owner sets `on_frame` and `on_close`. A ShardexError from `on_frame` closes the stream."""

    def __init__(self, buffers: BufferPool) -> None:
        self.peer_id = ""
        self.is_closed = False
        self.on_frame: Callable[[LinkMessage, memoryview], None] = self._reject_frame
        self.on_close: Callable[[], object] = lambda: None
        self._buffers = buffers
        self._transport: asyncio.Transport | None = None
        self._max_message_size_bytes = MAX_HANDSHAKE_SIZE_BYTES
        self._send_key = self._receive_key = HANDSHAKE_KEY
        self._sent_count = self._received_count = 0
        self._read_buffer = memoryview(bytearray(_READ_SIZE_BYTES))
        self._unparsed = bytearray()
        self._chunk: Chunk | None = None  # The message whose payload is being received.
        self._payload = _NO_PAYLOAD
        self._payload_offset = 0
        self._queued_parts: list[bytes | memoryview] = []
        self._is_flushed = asyncio.Event()
        self._is_flushed.set()

    @property
    def is_receiving_chunk(self) -> bool:
        return self._chunk is not None

    def set_keys(self, send_key: bytes, receive_key: bytes) -> None:
        self._send_key, self._receive_key = send_key, receive_key
        self._max_message_size_bytes = MAX_MESSAGE_SIZE_BYTES

    def send(self, message: LinkMessage, payload: memoryview = _NO_PAYLOAD) -> None:
        """Queue one frame. `payload` must not change until `drain` returns.

        The frames of one iteration of the event loop are written together, so that the peer wakes once.
        """
        if not self._transport or self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > MAX_UNSENT_SIZE_BYTES:
            self.close(f"the peer has not read {MAX_UNSENT_SIZE_BYTES} bytes")
            return
        body = _encoder.encode(message)
        head = _HEADER.pack(len(body), len(payload)) + body
        head += _compute_mac(self._send_key, self._sent_count, head)
        self._sent_count += 1
        if not self._queued_parts:
            asyncio.get_running_loop().call_soon(self._write_queued)
        self._queued_parts += (head, payload) if payload else (head,)

    async def drain(self) -> None:
        """Wait until the kernel has taken everything that was sent, or the stream is closed."""
        self._write_queued()
        while self._transport and self._transport.get_write_buffer_size():
            self._is_flushed.clear()
            await self._is_flushed.wait()

    def close(self, reason: object) -> None:
        """Close the stream, and discard the data that the kernel does not take at once."""
        if self.is_closed:
            return
        logger.debug("link to peer_id=%s closed: %s", self.peer_id[:12], reason)
        self.is_closed = True
        self._write_queued()
        if self._transport:
            self._transport.abort()
        self._transport = None
        self._is_flushed.set()
        self.on_close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if self.is_closed:
            transport.close()
        else:
            self._transport = cast(asyncio.Transport, transport)
            self._transport.set_write_buffer_limits(high=0)
            enable_keepalive(transport.get_extra_info("socket"))

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(exc or "closed by the peer")

    def resume_writing(self) -> None:
        self._is_flushed.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._payload[self._payload_offset :] if self._chunk else self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        try:
            if self._chunk:
                self._advance_payload(self._chunk, nbytes)
                return
            self._unparsed += self._read_buffer[:nbytes]
            while not self.is_closed and not self._chunk and self._parse_frame():
                pass
        except ShardexError as error:
            self.close(error)

    def _write_queued(self) -> None:
        parts, self._queued_parts = self._queued_parts, []
        if not parts or not self._transport or self._transport.is_closing():
            return
        if sum(map(len, parts)) >= _MIN_UNLOCKED_WRITE_BYTES and not self._transport.get_write_buffer_size():
            # uvloop holds the GIL during its first attempt to write, which stops every other thread for milliseconds.
            with contextlib.suppress(OSError):  # The transport waits for a full socket, and reports any other error.
                parts = skip_bytes(parts, os.writev(self._transport.get_extra_info("socket").fileno(), parts))
        self._transport.writelines(parts)

    def _parse_frame(self) -> bool:
        """Consume one frame up to its payload. Return False if more bytes are needed."""
        if len(self._unparsed) < _HEADER.size:
            return False
        message_size_bytes, payload_size_bytes = _HEADER.unpack_from(self._unparsed)
        if message_size_bytes > self._max_message_size_bytes or payload_size_bytes > CHUNK_SIZE_BYTES:
            raise TooLargeError(f"frame has {message_size_bytes=} and {payload_size_bytes=}")
        mac_offset = _HEADER.size + message_size_bytes
        stop = mac_offset + _MAC_SIZE_BYTES
        if len(self._unparsed) < stop:
            return False
        message = self._open_message(self._unparsed[:mac_offset], self._unparsed[mac_offset:stop])
        del self._unparsed[:stop]
        if isinstance(message, Chunk) and self._receive_key != HANDSHAKE_KEY:
            self._start_payload(message, payload_size_bytes)
        elif payload_size_bytes:
            raise ProtocolError(f"{type(message).__name__} has {payload_size_bytes=}")
        else:
            self.on_frame(message, _NO_PAYLOAD)
        return True

    def _open_message(self, head: bytearray, mac: bytearray) -> LinkMessage:
        if not hmac.compare_digest(mac, _compute_mac(self._receive_key, self._received_count, head)):
            raise ProtocolError(f"frame number {self._received_count} has an invalid MAC")
        self._received_count += 1
        try:
            return _decoder.decode(memoryview(head)[_HEADER.size :])
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"malformed frame: {error}") from None

    def _start_payload(self, chunk: Chunk, size_bytes: int) -> None:
        self._chunk, self._payload, self._payload_offset = chunk, self._buffers.acquire(size_bytes), 0
        prefix = self._unparsed[:size_bytes]
        del self._unparsed[:size_bytes]
        self._payload[: len(prefix)] = prefix
        self._advance_payload(chunk, len(prefix))

    def _advance_payload(self, chunk: Chunk, size_bytes: int) -> None:
        self._payload_offset += size_bytes
        if self._payload_offset == len(self._payload):
            payload, self._payload, self._chunk = self._payload, _NO_PAYLOAD, None
            self.on_frame(chunk, payload)

    def _reject_frame(self, message: LinkMessage, _: memoryview) -> None:
        raise ProtocolError(f"unexpected {type(message).__name__}")
