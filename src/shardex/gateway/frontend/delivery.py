"""Decides whether buffered output was sent, and so whether its provisional charges stand."""

import asyncio

from aiohttp import web

from shardex.gateway.frontend.delivery_reports import REMOTE_DELIVERY_KEY


class Delivery:
    """The buffered choices of one response.

    Output is sent once it is handed to an open connection. A later point would let the client keep its charge
    provisional, by not reading, until a gateway's crash passes it to the treasury.
    """

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._results: list[asyncio.Future[bool | None]] = []

    def add_choice(self, is_sent: asyncio.Future[bool | None]) -> None:
        self._results.append(is_sent)

    def confirm_choices(self, offset_bytes: int = 0) -> None:
        """Call just before the output of the added choices is written at `offset_bytes` of the body."""
        is_open, remote = is_connection_open(self._request), self._request.get(REMOTE_DELIVERY_KEY)
        while self._results:
            if is_open and remote:
                remote.call_when_sent(offset_bytes, self._results.pop().set_result)
            else:
                self._results.pop().set_result(is_open)

    def close(self) -> None:
        while self._results:
            self._results.pop().set_result(False)


def is_connection_open(request: web.Request) -> bool:
    return request.transport is not None and not request.transport.is_closing()
