"""A fully verified request whose client leaves. It no longer holds one of the gateway's slots, and pays nothing."""

import asyncio
from unittest import mock

import pytest

from shardex.errors import UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.running.generation import Generation
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize("is_replaying", [False, True])
@run_in_virtual_time
async def test_abort_stops_the_work_of_full_verification(model, is_replaying):
    loop = asyncio.get_running_loop()
    attempt = mock.Mock(ended=loop.create_future(), committed_count=1)
    attempt.end = lambda error: attempt.ended.done() or attempt.ended.set_result(error)
    replay = loop.create_future()

    async def replay_tokens(*_):
        await replay

    chains = mock.Mock(start_attempt=mock.AsyncMock(return_value=attempt))
    chains.auditor.judges.replay_tokens = replay_tokens
    billing = mock.Mock(commit_record=mock.AsyncMock())
    request = GenerationRequest("request", "account", model.manifest, [1], 5, Sampling(), is_fully_verified=True)
    generation = Generation(request, model, chains, mock.Mock(is_buffered=True, sent_count=0))
    task = asyncio.create_task(generation.run(billing, mock.AsyncMock()))
    if is_replaying:
        attempt.end(None)
    await asyncio.sleep(1)
    generation.abort(UnavailableError("disconnected"))
    with pytest.raises(UnavailableError, match="disconnected"):
        await asyncio.wait_for(task, 1)
    assert replay.cancelled() == is_replaying
    billing.update_attempt.assert_called_once_with(mock.ANY, False, is_replaying)  # Whether its checks are forced.
    billing.commit_record.assert_awaited_once_with(0, is_interim=False)
