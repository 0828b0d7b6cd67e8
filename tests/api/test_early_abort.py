"""A stream that is aborted between queuing its first token and sending its headers."""

# ruff: noqa: F811
import asyncio

from shardex.errors import InsufficientCreditError
from shardex.gateway.frontend.token_stream import TokenStream
from shardex.gateway.streams import messages
from shardex.transport.messages import create_failure
from tests.api.test_billing import exchange, is_remote, uses_tls  # noqa: F401


async def test_abort_that_drops_the_first_token_ends_the_request(monkeypatch, exchange):
    add_tokens, error = TokenStream.add_tokens, InsufficientCreditError("the reservation is spent")

    def add_tokens_and_abort(stream, *arguments):
        add_tokens(stream, *arguments)
        stream.handle_message(messages.AbortStream(stream.stream_id, create_failure(0, error)))
        attempt.end(error)

    monkeypatch.setattr(TokenStream, "add_tokens", add_tokens_and_abort)
    attempt = await exchange.send_request(stream=True, max_tokens=1)
    attempt.emit_tokens(1)
    assert (await asyncio.wait_for(exchange.read_response(), 30)).startswith(b"HTTP/1.0 402")
    assert await exchange.wait_for_paid_count() == 0
