"""A streamed tool call whose member is convicted while its arguments are validated."""

from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.gateway.frontend.output import OutputBuffer
from tests.api.test_billing import exchange, is_forwarded, uses_tls  # noqa: F401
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
        return False  # The call becomes text, which is all that this route sends.

    monkeypatch.setattr("shardex.model.text.detokenizer.Detokenizer.add_token", mock.Mock(side_effect=texts))
    monkeypatch.setattr("shardex.gateway.frontend.parameters.Parameters.get_callable_tool_names", lambda _: ["add"])
    monkeypatch.setattr(OutputBuffer, "_follow_strict_schemas", convict_member)
    attempt = await exchange.start_stream(max_tokens=4, return_token_ids=has_token_ids)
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
