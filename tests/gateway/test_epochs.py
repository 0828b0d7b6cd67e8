from types import SimpleNamespace

from shardex.gateway.auditing import epochs as epochs_module
from shardex.gateway.auditing.epochs import EPOCH_DURATION_S, EPOCH_RETENTION_S, Epochs, list_epochs
from shardex.registry.records import Settings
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
