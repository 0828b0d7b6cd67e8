"""Bounds the large calls that gateways send at once. The judge queue can refuse one only after it has arrived."""

import sys
from collections.abc import Callable
from typing import NamedTuple

from shardex.chain.checks import EndTransfer, ReserveTransfer
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.transport.connection import Connection

RESERVATION_TIMEOUT_S = 600.0  # A paused gateway never ends its transfers.


class _Reservation(NamedTuple):
    manifest_id: str
    size_bytes: int
    expires_at_s: float


class TransferBudget:
    """As in the judge queue, a model's own usage counts twice, and one call counts as at most half of the budget."""

    def __init__(self, max_size_bytes: int, get_spare_bytes: Callable[[], int] = lambda: sys.maxsize) -> None:
        self._get_spare_bytes = get_spare_bytes
        self._max_size_bytes = max_size_bytes
        self._reservations: dict[tuple[Connection, int], _Reservation] = {}

    async def answer_reservation(self, connection: Connection, request: ReserveTransfer) -> bool:
        now_s = get_monotonic_s()
        self._reservations = {
            key: each for key, each in self._reservations.items() if each.expires_at_s > now_s and not key[0].is_closed
        }
        size_bytes = min(request.size_bytes, self._max_size_bytes // 2)
        reserved_bytes = sum(
            each.size_bytes * (1 + (each.manifest_id == request.manifest_id)) for each in self._reservations.values()
        )
        total_bytes = request.size_bytes + sum(each.size_bytes for each in self._reservations.values())
        lacks_memory = self._reservations and total_bytes > self._get_spare_bytes()
        if lacks_memory or reserved_bytes + size_bytes > self._max_size_bytes:
            raise OverloadedError(f"reserved_bytes={reserved_bytes} leave no room for size_bytes={request.size_bytes}")
        reservation = _Reservation(request.manifest_id, size_bytes, now_s + RESERVATION_TIMEOUT_S)
        self._reservations[connection, request.transfer_id] = reservation
        return True

    def handle_end(self, connection: Connection, message: EndTransfer) -> None:
        self._reservations.pop((connection, message.transfer_id), None)
