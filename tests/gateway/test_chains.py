import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.gateway.admission import INTERVAL_S, LONG_STREAM_TOKEN_COUNT, AdmissionControl
from shardex.gateway.running.chains import MAX_BATCH_INTERVAL_S, MAX_OVERLOAD_BATCH_INTERVAL_S, Chains


@pytest.mark.parametrize(
    ("model_count", "loop_delay_s", "max_tokens", "expected_interval_s"),
    [
        (3, 0.1, 1, 0),
        (20, 0.0, 1, MAX_BATCH_INTERVAL_S),
        (20, 0.1, LONG_STREAM_TOKEN_COUNT, MAX_OVERLOAD_BATCH_INTERVAL_S),
        (20, 0.1, LONG_STREAM_TOKEN_COUNT + 1, MAX_BATCH_INTERVAL_S),
    ],
)
async def test_only_short_outputs_on_a_saturated_gateway_get_the_longer_batch_interval(
    monkeypatch, model_count, loop_delay_s, max_tokens, expected_interval_s
):
    ended = asyncio.get_running_loop().create_future()

    class FakeAttempt(SimpleNamespace):
        def __init__(self, _model, ticket, *_):
            super().__init__(ticket=ticket, ended=ended, start=mock.Mock())

    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
    admission = AdmissionControl()
    admission.update_limit(INTERVAL_S + loop_delay_s)
    epochs = SimpleNamespace(open_ticket=mock.Mock(side_effect=[(index, None) for index in range(model_count)]))
    chains = Chains(mock.Mock(), mock.Mock(), mock.MagicMock(), epochs, admission, mock.Mock())
    request = mock.Mock(prompt_token_ids=[1], max_tokens=max_tokens)
    running = asyncio.gather(*(chains.run_attempt(mock.Mock(), request, [], (), 0, None) for _ in range(model_count)))
    await asyncio.sleep(0)
    ended.set_result(None)
    attempts = await running
    assert attempts[-1].ticket.batch_interval_s == expected_interval_s
    assert not chains.attempts
