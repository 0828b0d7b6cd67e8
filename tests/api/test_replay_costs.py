"""Resuming is free, so replaying a stream's log probabilities must not block the event loop."""

# ruff: noqa: F811
import asyncio
import collections

import pytest

from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.gateway.frontend.output import MAX_PART_TOKEN_COUNT
from shardex.model.selection import SelectedToken
from shardex.proxy.events import EventJoiner
from tests.api.test_holds import CHAT, COMPLETION, cut_response, gateways, post_request, read_events, session  # noqa: F401

TOKEN_COUNT = 300
UNSENT_REPLAY = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="early-resume-stalls-gateway")


@pytest.mark.parametrize(
    ("path", "body"),
    [("/v1/chat/completions", CHAT | {"logprobs": True}), ("/v1/completions", COMPLETION | {"logprobs": 0})],
)
@pytest.mark.parametrize("missing_count", [5, pytest.param(TOKEN_COUNT - 5, marks=UNSENT_REPLAY)])
async def test_replay_encodes_few_log_probabilities_at_once(monkeypatch, gateways, session, path, body, missing_count):
    (scheduler, first, second), joiner, generate = gateways, EventJoiner(), gateways[0].engine.generate

    async def generate_with_selection(request, sink):
        for position in range(1, len(request.prompt_token_ids) + request.max_tokens):
            request.selector.tokens[position] = SelectedToken(500, -position / 8, [])
        return await generate(request, sink)

    scheduler.engine.generate, scheduler.engine.scripts = generate_with_selection, [[500] * TOKEN_COUNT]
    async with post_request(session, first, path, body, joiner) as response:
        content = await response.read()
    expected = joiner.add_bytes(content) + joiner.end_response()
    client, events = cut_response(content, len(content) * (TOKEN_COUNT - missing_count) // TOKEN_COUNT, joiner.hold_key)
    token_counts, iteration_count, get_text = collections.Counter(), 0, LogprobEncoder._get_text

    def count_token(encoder, token_id):
        token_counts[iteration_count] += 1
        return get_text(encoder, token_id)

    monkeypatch.setattr(LogprobEncoder, "_get_text", count_token)
    task = asyncio.create_task(read_events(session, second, path, body, client))
    while not task.done():
        iteration_count += 1
        await asyncio.sleep(0)
    assert events + task.result() == expected
    if max(token_counts.values(), default=0) > 2 * MAX_PART_TOKEN_COUNT:
        raise TimeoutError(f"one iteration of the event loop encoded token_count={max(token_counts.values())}")
