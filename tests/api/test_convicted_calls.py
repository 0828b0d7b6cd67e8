"""A streamed tool call whose member is convicted before the call is complete."""

import re
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.gateway.frontend.output import OutputBuffer
from shardex.gateway.frontend.streaming import EventStream
from tests.api.harness import MEMBER_ID
from tests.api.test_billing import exchange, is_remote, script_tool_call, uses_tls  # noqa: F401
from tests.support import wait_until


@pytest.mark.parametrize("has_token_ids", [False, True])
async def test_call_is_not_sent_after_a_conviction_during_its_validation(monkeypatch, exchange, has_token_ids):  # noqa: F811
    texts = [
        text
        for author in ("cheater", "honest")
        for text in ("Yes.", '<tool_call>{"name": "add",', f' "arguments": {{"{author}": 1}}}}', "</tool_call>")
    ]
    member = mock.Mock(is_convicted=False)

    async def convict_member(*_):
        member.is_convicted = True
        return False  # The call becomes content.

    fields = script_tool_call(monkeypatch, texts, is_strict=True)
    monkeypatch.setattr(OutputBuffer, "_follow_strict_schemas", convict_member)
    attempt = await exchange.start_stream(max_tokens=4, return_token_ids=has_token_ids, **fields)
    attempt.members.append(member)
    attempt.emit_tokens(3)
    await wait_until(lambda: exchange.final_records or exchange.attempts[1:])
    assert len(exchange.attempts) == (1 if has_token_ids else 2)
    if not has_token_ids:
        retry = exchange.attempts[1]  # The released token is part of its prompt.
        retry.ticket, retry.committed_count = replace(retry.ticket, prompt_token_count=2), 1
        retry.emit_tokens(3)
    response = await exchange.read_response()
    assert b"cheater" not in response and response.count(b"Yes.") == 1
    assert (b"a member was convicted" if has_token_ids else b"honest") in response
    (record,) = await wait_until(lambda: exchange.final_records)
    assert sum(job.credit for job in record.jobs) == 4


@pytest.mark.parametrize("call_count", [1, 2])
async def test_streamed_call_is_never_completed_after_a_conviction(monkeypatch, exchange, call_count):  # noqa: F811
    texts = ['<tool_call>{"name": "add", "arguments": {"x": 1', "}}</tool_call>"] * call_count
    fields, member = script_tool_call(monkeypatch, texts), mock.Mock(is_convicted=False)
    attempt = await exchange.start_stream(max_tokens=len(texts), return_token_ids=False, **fields)
    attempt.members.append(member)
    member.is_convicted = True
    attempt.emit_tokens(len(texts) - 1)
    response = await exchange.read_response()
    assert re.findall(rb'"arguments":"(.*?)"}}]', response) == [rb"{\"x\": 1"]
    assert b"a member was convicted" in response.split(b"\n\n")[-2]
    assert (len(exchange.attempts), await exchange.wait_for_paid_count()) == (1, 1)


async def test_call_that_has_not_begun_is_computed_again_after_a_conviction(monkeypatch, exchange):  # noqa: F811
    call = '<tool_call>{"name": "add", "arguments": {"%s": 1}}</tool_call>'
    fields = script_tool_call(monkeypatch, ["Yes.", call % "cheater", "Yes.", call % "honest"])
    attempt = await exchange.start_stream(max_tokens=2, return_token_ids=False, **fields)
    attempt.members.append(mock.Mock(is_convicted=True))
    attempt.emit_tokens(1)
    retry = await exchange.wait_for_attempt(1)
    retry.ticket, retry.committed_count = replace(retry.ticket, prompt_token_count=2), 1
    retry.emit_tokens(1)
    response = await exchange.read_response()
    assert b"cheater" not in response and b"honest" in response and response.endswith(b"[DONE]\n\n")


@pytest.mark.parametrize("call_count", [1, 2])
@pytest.mark.parametrize("is_convicted", [False, True])
async def test_queued_call_is_completed_only_without_a_conviction(monkeypatch, exchange, call_count, is_convicted):  # noqa: F811
    texts = ['<tool_call>{"name": "add", "arguments": {"x": 1', "}}</tool_call>"] * call_count
    fields, streams, is_writable = script_tool_call(monkeypatch, texts), [], False
    attempt = await exchange.start_stream(max_tokens=len(texts), return_token_ids=False, **fields)

    def poll_socket(stream):
        streams.append(stream)
        return is_writable

    monkeypatch.setattr("shardex.gateway.frontend.streaming.POLL_INTERVAL_BYTES", 0)
    monkeypatch.setattr(EventStream, "_poll_socket", poll_socket)
    attempt.emit_tokens(len(texts) - 1)
    await wait_until(
        lambda: streams and sum(each[0].count(b'"arguments":"}"') for each in streams[0]._queue) == call_count
    )
    if is_convicted:
        exchange.frontend.node.trust._convicted_ids.add(MEMBER_ID)
    is_writable = True
    response = await exchange.read_response()
    assert response.count(b'"arguments":"}"') == (0 if is_convicted else call_count)
    assert (b"a member was convicted" if is_convicted else b"[DONE]") in response.split(b"\n\n")[-2]
