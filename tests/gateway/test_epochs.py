from types import SimpleNamespace

import pytest

from shardex.errors import UnavailableError
from shardex.gateway import epochs as epochs_module
from shardex.gateway.epochs import (
    EPOCH_DURATION_S,
    EPOCH_RETENTION_S,
    LOST_GATEWAY_TIMEOUT_S,
    Epochs,
    PublicEpochs,
    list_epochs,
)
from shardex.registry.records import DemandRecord, Settings
from shardex.registry.registry import Registry
from shardex.store import revision_clock
from shardex.store.sqlite import SqliteStore


async def test_old_epochs_are_deleted_although_modes_keep_changing(tmp_path, monkeypatch):
    now_s, replica_budget = 2 * EPOCH_RETENTION_S, 0.005
    monkeypatch.setattr(epochs_module, "get_monotonic_s", lambda: now_s)
    monkeypatch.setattr(epochs_module, "time", SimpleNamespace(time=lambda: now_s))
    monkeypatch.setattr(epochs_module, "EPOCH_RETENTION_S", EPOCH_DURATION_S)
    store = SqliteStore(tmp_path / "store")
    registry = SimpleNamespace(store=store, get_settings=lambda: Settings(replica_budget=replica_budget))
    epochs = Epochs(registry, dict, "gateway")
    await epochs.start()
    for _ in range(10):
        now_s += EPOCH_DURATION_S / 2
        replica_budget += 0.001
        await epochs.update()
    assert [epoch.is_closed for epoch in await list_epochs(store, "gateway", limit=100)] == [True, True, False]
    await store.close()


async def test_seed_of_a_lost_gateway_is_published_only_once_it_can_draw_no_more(tmp_path, monkeypatch):
    async def list_published(has_reported=False):
        if has_reported:
            await registry.demand.put("gateway", DemandRecord(0.0, {}))
        return [epoch.is_closed for epoch in await public_epochs.list_epochs("gateway", limit=2)]

    now_s = 2 * EPOCH_RETENTION_S
    for module in (epochs_module, revision_clock):
        monkeypatch.setattr(module, "get_monotonic_s", lambda: now_s)
    monkeypatch.setattr(epochs_module, "time", SimpleNamespace(time=lambda: now_s))  # Decades slow.
    registry = Registry(SqliteStore(tmp_path / "store"))
    epochs, public_epochs = Epochs(registry, dict, "gateway"), PublicEpochs(registry)
    await epochs.start()
    assert await list_published(has_reported=True) == [False]
    now_s += EPOCH_DURATION_S
    assert epochs.open_ticket() and await list_published() == [False]
    now_s += LOST_GATEWAY_TIMEOUT_S + 1
    assert (await list_published(), await list_published(has_reported=True)) == ([True], [False])
    now_s += LOST_GATEWAY_TIMEOUT_S
    await Epochs(registry, dict, "gateway").start()  # A restart, before its first report.
    assert await list_published() == [True, False]
    with pytest.raises(UnavailableError, match="epoch has expired"):
        epochs.open_ticket()
    await registry.store.close()


def test_rollback_of_the_store_restarts_the_age_of_revisions(monkeypatch):
    now_s, table = 0.0, SimpleNamespace(revision=100, rollback_revision=0)
    monkeypatch.setattr(revision_clock, "get_monotonic_s", lambda: now_s)
    clock = revision_clock.RevisionClock(table, 60)
    clock.observe_revision()
    now_s = 60.0
    assert clock.get_revision_before(60) == 100
    table.revision, table.rollback_revision = 120, 50
    clock.observe_revision()
    assert clock.get_revision_before(60) == 0
