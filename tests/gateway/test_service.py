import asyncio
from unittest import mock

import pytest

from shardex.gateway import service
from shardex.tasks import wait_for_event
from tests.virtual_time import run_in_virtual_time


@run_in_virtual_time
async def test_api_opens_while_the_store_refuses_the_first_writes(monkeypatch):
    engine = mock.Mock(is_starting=True, unrecorded_count=0, start=asyncio.Event().wait)
    engine.auditor.drain, engine.closer.has_sealed_requests = mock.AsyncMock(), lambda: False
    serve_clients = mock.AsyncMock()
    monkeypatch.setattr(service, "Engine", lambda _: engine)
    monkeypatch.setattr(service, "_serve_clients", serve_clients)
    node = mock.Mock()
    node.registry.has_revocation.return_value = False
    await asyncio.wait_for(service.run_gateway(node), service.START_TIMEOUT_S + 1)
    serve_clients.assert_awaited_once()
    engine.writer.close.assert_not_called()


@pytest.mark.parametrize(("stall_s", "expected_count"), [(0, 0), (15, 0), (1000, 1)])
@run_in_virtual_time
async def test_cancelled_gateway_waits_for_its_records_and_closes_its_log(monkeypatch, stall_s, expected_count):
    async def close_writer():
        unrecorded_counts.append(engine.unrecorded_count)
        await wait_for_event(asyncio.Event(), 1.0)

    engine = mock.Mock(is_starting=False, unrecorded_count=1, start=mock.AsyncMock(), run=asyncio.Event().wait)
    engine.closer.has_sealed_requests = lambda: False
    engine.writer.close, engine.auditor.drain, unrecorded_counts = close_writer, asyncio.Event().wait, []
    monkeypatch.setattr(service, "Engine", lambda _: engine)
    monkeypatch.setattr(service, "_serve_clients", lambda *_: asyncio.Event().wait())
    node = mock.Mock()
    node.registry.ownership.list_owned_ids.return_value, node.registry.has_revocation.return_value = [], False
    gateway = asyncio.create_task(service.run_gateway(node))
    await asyncio.sleep(1)
    gateway.cancel()
    asyncio.get_running_loop().call_later(stall_s, setattr, engine, "unrecorded_count", 0)
    await asyncio.wait([gateway])
    assert unrecorded_counts == [expected_count]
    engine.auditor.close.assert_called_once()
