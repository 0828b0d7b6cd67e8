from types import SimpleNamespace

import pytest

from shardex.errors import UnavailableError
from shardex.gateway.auditing import epochs as epochs_module
from shardex.gateway.auditing.epochs import (
    EPOCH_DURATION_S,
    EPOCH_RETENTION_S,
    LOST_GATEWAY_TIMEOUT_S,
    Epochs,
    list_epochs,
    list_public_epochs,
)
from shardex.registry.records import DemandRecord, Settings
from shardex.registry.registry import Registry
from shardex.store.sqlite import SqliteStore


async def test_old_epochs_are_deleted_although_modes_keep_changing(tmp_path, monkeypatch):
    now_s, replica_budget = 2 * EPOCH_RETENTION_S, 0.005
    monkeypatch.setattr(epochs_module, "get_monotonic_s", lambda: now_s)
    monkeypatch.setattr(epochs_module, "time", SimpleNamespace(time=lambda: now_s))
    monkeypatch.setattr(epochs_module, "EPOCH_RETENTION_S", EPOCH_DURATION_S)
    store = SqliteStore(tmp_path / "store")
    registry = SimpleNamespace(store=store, get_settings=lambda: Settings(replica_budget=replica_budget))
    epochs = Epochs(registry, SimpleNamespace(loaders={}), "gateway")
    await epochs.start()
    for _ in range(10):
        now_s += EPOCH_DURATION_S / 2
        replica_budget += 0.001
        await epochs.update()
    assert [epoch.is_closed for epoch in await list_epochs(store, "gateway", limit=100)] == [True, True, False]
    await store.close()


async def test_seed_of_a_lost_gateway_is_published_only_once_it_can_draw_no_more(tmp_path, monkeypatch):
    async def is_published(reported_at_s):
        await registry.demand.put("gateway", DemandRecord(reported_at_s, {}))
        return (await list_public_epochs(registry, "gateway", limit=1))[0].is_closed

    started_at_s = now_s = 2 * EPOCH_RETENTION_S
    monkeypatch.setattr(epochs_module, "get_monotonic_s", lambda: now_s)
    monkeypatch.setattr(epochs_module, "time", SimpleNamespace(time=lambda: now_s))
    registry = Registry(SqliteStore(tmp_path / "store"))
    epochs = Epochs(registry, SimpleNamespace(loaders={}), "gateway")
    await epochs.start()
    now_s += EPOCH_DURATION_S
    assert epochs.open_ticket() and not await is_published(started_at_s)
    now_s += LOST_GATEWAY_TIMEOUT_S + 1
    assert (await is_published(now_s), await is_published(started_at_s)) == (False, True)
    with pytest.raises(UnavailableError, match="epoch has expired"):
        epochs.open_ticket()
    await registry.store.close()
