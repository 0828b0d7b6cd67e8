"""The reasoning and the cost that `shardex chat` prints."""

from unittest import mock

import pytest

from shardex.cli.chat import _stream_reply, run_chat
from shardex.errors import InvalidInputError, NotFoundError, UnavailableError

JOBS = [{"credit": 10, "state": "pending"}, {"credit": 20, "state": "voided"}]


@pytest.mark.parametrize(
    ("lookup_result", "expected"),
    [
        ({"jobs": JOBS, "fee": 3, "subsidized": False}, "13"),
        ({"jobs": JOBS, "fee": 0, "subsidized": True}, "0"),
        (UnavailableError("no quorum"), "at most 33"),
    ],
)
async def test_cost_excludes_what_the_ledger_has_refunded(capsys, lookup_result, expected):
    async def stream_events(*_):
        provenance = {"jobs": [{"credit": 10}, {"credit": 20}], "fee": 3}
        yield {"id": "id", "choices": [{"delta": {"content": "Hi"}}], "shardex": provenance}

    client = mock.Mock(stream_events=stream_events, get_json=mock.AsyncMock(side_effect=[lookup_result]))
    assert await _stream_reply(client, {"model": "model"}) == "Hi"
    assert capsys.readouterr().err == f"[model: 2 jobs, {expected} credit]\n"


async def test_reasoning_goes_to_standard_error(capsys):
    async def stream_events(*_):
        yield {"id": "id", "choices": [{"delta": {"content": "", "reasoning_content": "Why."}}]}
        yield {"id": "id", "choices": [{"delta": {"content": "Hi"}}], "shardex": {"jobs": []}}

    client = mock.Mock(stream_events=stream_events, get_json=mock.AsyncMock(return_value={"jobs": [], "fee": 0}))
    assert await _stream_reply(client, {"model": "model"}) == "Hi"
    assert capsys.readouterr() == ("Hi\n", "Why.\n[model: 0 jobs, 0 credit]\n")


INTERIM_RECORD = {"jobs": [{"credit": 4, "state": "pending"}], "fee": 0, "interim": True}


@pytest.mark.parametrize("error", [UnavailableError("a member failed"), None])
@pytest.mark.parametrize(
    ("lookup_results", "expected"),
    [
        ([NotFoundError("no record yet"), INTERIM_RECORD, {"jobs": JOBS, "fee": 3}], "2 jobs, 13 credit"),
        ([INTERIM_RECORD, INTERIM_RECORD, UnavailableError("no quorum")], "1 jobs, 4 credit so far"),
        ([UnavailableError("no quorum")] * 3, "cost unknown, request id"),
    ],
)
async def test_stream_that_fails_midway_shows_its_cost(capsys, monkeypatch, error, lookup_results, expected):
    async def stream_events(*_):
        yield {"id": "id", "choices": [{"delta": {"content": "Hi"}}]}
        if error:
            raise error

    monkeypatch.setattr("shardex.cli.chat.LOOKUP_ATTEMPT_COUNT", 3)
    monkeypatch.setattr("shardex.cli.chat.LOOKUP_RETRY_DELAY_S", 0)
    client = mock.Mock(stream_events=stream_events, get_json=mock.AsyncMock(side_effect=lookup_results))
    with pytest.raises(UnavailableError, match=str(error or "before its last event")):
        await _stream_reply(client, {"model": "model"})
    assert capsys.readouterr() == ("Hi\n", f"[model: {expected}]\n")


@pytest.mark.parametrize("finish_reason", ["stop", "length"])
async def test_cut_reply_is_reported(capsys, finish_reason):
    async def stream_events(*_):
        choice = {"delta": {"content": "Hi"}, "finish_reason": finish_reason}
        yield {"id": "id", "choices": [choice], "shardex": {"jobs": []}}

    client = mock.Mock(stream_events=stream_events, get_json=mock.AsyncMock(return_value={"jobs": [], "fee": 0}))
    await _stream_reply(client, {"model": "model"})
    assert ("--max-tokens" in capsys.readouterr().err) == (finish_reason == "length")


def test_undecodable_message_is_refused(monkeypatch):
    monkeypatch.setattr("shardex.cli.chat.read_cluster_file", mock.Mock())
    monkeypatch.setattr("sys.stdin", mock.Mock(encoding="utf-8"))
    with pytest.raises(InvalidInputError, match="encoding=utf-8"):
        run_chat(mock.Mock(), "caf\udce9")
