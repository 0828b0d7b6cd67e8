"""A TLS 1.3 byte stream over a plain asyncio transport.

Memory BIOs cost about a quarter of the CPU of uvloop's own TLS layer per small frame.
"""

import asyncio
import socket
import ssl
import sys
from pathlib import Path
from typing import NamedTuple, cast

from shardex.errors import ShardexError, UnavailableError
from shardex.transport.handshake_pool import HandshakePool
from shardex.transport.observation import OBSERVATION_REQUEST, Observer
from shardex.transport.sockets import enable_keepalive
from shardex.trust.identity import Role

HANDSHAKE_TIMEOUT_S = 20.0
APPLICATION_PROTOCOL = "shardex/5"
_RECORD_SIZE_BYTES = 16384
# A memory BIO never shrinks, so large writes and reads pass through it in slices. See journal/memory.md.
_SLICE_SIZE_BYTES = _RECORD_SIZE_BYTES
_MAX_DEFERRED_SIZE_BYTES = 1 << 20  # Received while a handshake's step runs in a thread.
_ED25519_PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")  # Of a SubjectPublicKeyInfo; see RFC 8410.
_ED25519_KEY_SIZE_BYTES = 32
_TCPI_MIN_RTT_OFFSET = 148  # In Linux's `struct tcp_info`; microseconds, or all ones before the first sample.


class Credentials(NamedTuple):
    authority_pem: str
    certificate_path: Path | None  # The certificate and its private key; None for an anonymous client.

    def decode_authority_id(self) -> str:
        """Return the authority's public key, without the X.509 library that members do not load."""
        _, _, remainder = ssl.PEM_cert_to_DER_cert(self.authority_pem).partition(_ED25519_PUBLIC_KEY_PREFIX)
        return remainder[:_ED25519_KEY_SIZE_BYTES].hex()


def create_context(credentials: Credentials, is_server: bool, allow_anonymous: bool = False) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # A peer is identified by its node ID and role, not by its address.
    context.verify_mode = ssl.CERT_OPTIONAL if allow_anonymous else ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=credentials.authority_pem)
    context.set_alpn_protocols([APPLICATION_PROTOCOL])
    if is_server:
        context.num_tickets = 0
    if credentials.certificate_path:
        context.load_cert_chain(credentials.certificate_path)
    return context


class TlsStream(asyncio.Protocol):
    """Subclasses implement `_handle_open`, `_handle_plaintext` and `_handle_close`."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self.peer_id = ""
        self.peer_role = Role.ANONYMOUS
        self.peer_host = ""
        self.dialled_address = "", 0  # The host, which may be a name, and the port; only if this node dialled them.
        self.observer: Observer | None = None  # Only until the first bytes arrive at a listener.
        self.handshake_pool: HandshakePool | None = None  # Without one, the handshake runs on the event loop.
        self.is_closed = False
        self._peer_issuer: object = None  # `getpeercert` raises ValueError once the peer has sent an alert.
        self.close_reason = "closed by the peer"
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER  # The peer dialled this node.
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=self.is_server)
        self._handshake_timer: asyncio.TimerHandle | None = None
        # Not None while a thread uses `_tls` and its BIOs: the ciphertext that has arrived meanwhile.
        self._deferred_ciphertext: bytearray | None = None

    def close(self, reason: str = "closed locally") -> None:
        """Close the stream and discard unsent data."""
        if not self.is_closed:
            self.close_reason = reason
            self._transport.abort()
            self.connection_lost(None)

    def has_successor_authority(self) -> bool:
        """Whether the peer's certificate was issued not by this node's authority, but by one that it has certified."""
        return self._peer_issuer != self._tls.context.get_ca_certs()[0]["subject"]

    def read_min_round_trip_s(self) -> float:
        """Return the kernel's shortest round trip, which excludes both processes' delays, or 0 if it is unknown."""
        if sys.platform != "linux" or self._transport.is_closing():
            return 0.0
        peer_socket = self._transport.get_extra_info("socket")
        tcp_info = peer_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCPI_MIN_RTT_OFFSET + 4)
        return max(0, int.from_bytes(tcp_info[_TCPI_MIN_RTT_OFFSET:], sys.byteorder, signed=True)) / 1e6

    def create_closed_error(self) -> UnavailableError:
        return UnavailableError(f"connection to {self.peer_role} {self.peer_id[:12]} lost: {self.close_reason}")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close, "TLS handshake timed out")
        self.peer_host = (transport.get_extra_info("peername") or [""])[0]
        enable_keepalive(transport.get_extra_info("socket"))
        self.data_received(b"")

    def connection_lost(self, error: Exception | None) -> None:
        if not self.is_closed:
            self.is_closed = True
            if self._handshake_timer:
                self._handshake_timer.cancel()
            self._handle_close()

    def data_received(self, data: bytes) -> None:
        try:
            if len(data) <= _SLICE_SIZE_BYTES:
                self._decrypt(data)
            else:
                view = memoryview(data)
                for offset in range(0, len(view), _SLICE_SIZE_BYTES):
                    self._decrypt(view[offset : offset + _SLICE_SIZE_BYTES])
        except (ssl.SSLError, ShardexError) as error:
            self._send_ciphertext()  # The TLS alert, if any.
            self.close(str(error))

    def _decrypt(self, ciphertext: bytes | memoryview) -> None:
        if self.observer and ciphertext:
            observer, self.observer = self.observer, None
            if ciphertext == OBSERVATION_REQUEST:  # The stream never opens, and the handshake's timer closes it.
                if address := self._transport.get_extra_info("peername"):
                    self._transport.write(observer.create_answer(*address[:2]))
                return
        if self._handshake_timer and self.handshake_pool:
            self._defer_handshake(self.handshake_pool, ciphertext)
            return
        self._incoming.write(ciphertext)
        try:
            if self._handshake_timer:
                self._continue_handshake(self._handshake_timer)
            while self._incoming.pending and not self.is_closed:
                plaintext = self._tls.read(_RECORD_SIZE_BYTES)
                if not plaintext:
                    raise self.create_closed_error()
                self._handle_plaintext(plaintext)
        except ssl.SSLWantReadError:
            pass

    def _defer_handshake(self, pool: HandshakePool, ciphertext: bytes | memoryview) -> None:
        if self._deferred_ciphertext is not None:
            self._deferred_ciphertext += ciphertext
            if len(self._deferred_ciphertext) > _MAX_DEFERRED_SIZE_BYTES:
                self.close(f"the peer sent over {_MAX_DEFERRED_SIZE_BYTES} bytes during the handshake")
        elif ciphertext and not self.is_closed:
            self._incoming.write(ciphertext)
            self._deferred_ciphertext = bytearray()
            pool.start_step(self._tls.do_handshake).add_done_callback(self._end_handshake_step)

    def _end_handshake_step(self, step: asyncio.Future[None]) -> None:
        ciphertext, self._deferred_ciphertext, error = self._deferred_ciphertext or b"", None, step.exception()
        self._send_ciphertext()
        if error is None:
            self.handshake_pool = None  # A further `do_handshake` returns at once.
        elif not isinstance(error, ssl.SSLWantReadError):
            self.close(str(error))
        if not self.is_closed:
            self.data_received(bytes(ciphertext))

    def _continue_handshake(self, timer: asyncio.TimerHandle) -> None:
        try:
            self._tls.do_handshake()
        finally:
            self._send_ciphertext()
        if self._tls.selected_alpn_protocol() != APPLICATION_PROTOCOL:
            raise UnavailableError(f"the peer does not support protocol {APPLICATION_PROTOCOL}; upgrade the older node")
        if certificate := self._tls.getpeercert():
            subject = dict(cast(tuple[str, str], names[0]) for names in certificate["subject"])
            self.peer_id, self.peer_role = subject["commonName"], Role(subject["organizationalUnitName"])
            self._peer_issuer = certificate["issuer"]
        timer.cancel()
        self._handshake_timer = None
        self._handle_open()

    def _write(self, plaintext: bytearray) -> None:
        if len(plaintext) <= _SLICE_SIZE_BYTES:
            self._tls.write(plaintext)
            self._send_ciphertext()
            return
        view, records = memoryview(plaintext), []
        for offset in range(0, len(view), _SLICE_SIZE_BYTES):
            self._tls.write(view[offset : offset + _SLICE_SIZE_BYTES])
            records.append(self._outgoing.read())
        if not self._transport.is_closing():
            self._transport.writelines(records)

    def _send_ciphertext(self) -> None:
        # uvloop closes the transport inside a write that fails, and raises on any later one.
        if not self._transport.is_closing():
            self._transport.write(self._outgoing.read())

    def _handle_open(self) -> None:
        raise NotImplementedError

    def _handle_plaintext(self, plaintext: bytes) -> None:
        raise NotImplementedError

    def _handle_close(self) -> None:
        raise NotImplementedError
