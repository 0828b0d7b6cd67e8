"""The cost that `shardex chat` prints."""

from unittest import mock

import pytest

from shardex.cli.chat import _stream_reply
from shardex.errors import UnavailableError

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
