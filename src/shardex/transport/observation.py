"""Tells a client the address from which it connects, which behind NAT is its router's.

The client sends OBSERVATION_REQUEST to a node's port in place of a TLS handshake, which would cost that node
milliseconds for each link of each member. The answer is one line of JSON. Its MAC lets the client prove to the same
node, over TLS, that the address is its own. A forged answer fails that proof.
"""

import hmac
import os
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from shardex.clock import get_monotonic_s
from shardex.errors import UnauthorizedError

OBSERVATION_REQUEST = b"shardex observe 1\n"
MAX_ANSWER_SIZE_BYTES = 256
VALIDITY_S = 60  # A dynamic address may then belong to someone else.


class Observation(Struct, frozen=True, array_like=True):
    host: Annotated[str, Meta(max_length=64, pattern=r"\A[0-9a-f.:]+\Z")]
    port: Annotated[int, Meta(ge=1, le=65535)]
    expiry_s: int  # On the observer's clock.
    mac: Annotated[bytes, Meta(max_length=16)]


class Observer:
    def __init__(self) -> None:
        self._key = os.urandom(32)

    def create_answer(self, host: str, port: int) -> bytes:
        expiry_s = int(get_monotonic_s()) + VALIDITY_S
        return msgspec.json.encode(Observation(host, port, expiry_s, self._compute_mac(host, port, expiry_s))) + b"\n"

    def verify_observation(self, observation: Observation) -> None:
        host, port, expiry_s, mac = msgspec.structs.astuple(observation)
        if not hmac.compare_digest(mac, self._compute_mac(host, port, expiry_s)) or expiry_s < get_monotonic_s():
            raise UnauthorizedError(f"this node has not recently observed host={host} port={port}")

    def _compute_mac(self, host: str, port: int, expiry_s: int) -> bytes:
        return blake3(f"{host} {port} {expiry_s}".encode(), key=self._key).digest(16)
