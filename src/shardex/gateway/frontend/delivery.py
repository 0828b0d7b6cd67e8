"""Decides whether buffered output was sent, and so whether its provisional charges stand."""

import asyncio

from aiohttp import web


class Delivery:
    """The buffered choices of one response.

    Output is sent once it is handed to an open connection. A later point would let the client keep its charge
    provisional, by not reading, until a gateway's crash passes it to the treasury.
    """

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._results: list[asyncio.Future[bool]] = []

    def add_choice(self, is_sent: asyncio.Future[bool]) -> None:
        self._results.append(is_sent)

    def confirm_choices(self) -> None:
        """Call just before the output of the added choices is written."""
        transport = self._request.transport
        while self._results:
            self._results.pop().set_result(transport is not None and not transport.is_closing())

    def close(self) -> None:
        while self._results:
            self._results.pop().set_result(False)
