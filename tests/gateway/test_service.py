import asyncio
from unittest import mock

from shardex.gateway import service
from tests.virtual_time import run_in_virtual_time


@run_in_virtual_time
async def test_api_opens_while_the_store_refuses_the_first_writes(monkeypatch):
    engine = mock.Mock(is_starting=True, unrecorded_count=0, start=asyncio.Event().wait)
    engine.auditor.drain = mock.AsyncMock()
    run_api = mock.AsyncMock()
    monkeypatch.setattr(service, "Engine", lambda _: engine)
    monkeypatch.setattr(service, "run_api", run_api)
    monkeypatch.setattr(service, "create_reader", mock.Mock())
    node = mock.Mock()
    node.registry.has_revocation.return_value = False
    await asyncio.wait_for(service.run_gateway(node), service.START_TIMEOUT_S + 1)
    run_api.assert_awaited_once()
    engine.writer.close.assert_not_called()
