"""A restored backup precedes an `unpublish`."""

import asyncio

import msgspec
import pytest

from shardex.coordinator import unpublished
from shardex.registry.records import ModelRecord
from shardex.store.interface import ROLLBACK_KEY
from tests.support import run_shardex, wait_until

SIGNER_ID = "1" * 64


def create_row(published_at_s):
    return ModelRecord("0" * 64, SIGNER_ID, published_at_s)


@pytest.fixture(autouse=True)
def short_polls(monkeypatch):
    monkeypatch.setattr(unpublished, "POLL_INTERVAL_S", 0.01)


async def publish_rows(plane, coordinator, **rows):
    async with plane.operator.open_registry() as registry:
        await registry.models.write(rows)
    await wait_until(lambda: rows.items() <= coordinator.registry.models.rows.items())


async def unpublish_name(plane, coordinator, name):
    async with plane.operator.open_registry() as registry:
        await registry.unpublish(name, SIGNER_ID)
    path = coordinator.data_directory / unpublished.FILE_NAME
    await wait_until(lambda: path.exists() and name.encode() in path.read_bytes())


async def test_restore_does_not_undo_a_later_unpublish(plane, tmp_path):
    (coordinator,), arguments = plane.coordinators, (tmp_path / "backup", "--data-dir", plane.operator.path)
    await publish_rows(plane, coordinator, republished=create_row(1))
    await unpublish_name(plane, coordinator, "republished")
    await publish_rows(plane, coordinator, kept=create_row(2), republished=create_row(2), withdrawn=create_row(2))
    assert "not the receipt archive" in await asyncio.to_thread(run_shardex, "store", "backup", *arguments)
    await publish_rows(plane, coordinator, withdrawn=create_row(3))
    await unpublish_name(plane, coordinator, "withdrawn")
    await plane.stop_node("coordinator-0")
    plane.erase_store()
    output = await asyncio.to_thread(run_shardex, "store", "restore", *arguments)
    assert "'kept', 'republished', 'withdrawn'" in output and "not the receipt archive" in output

    coordinator = await plane.start_coordinator(0)
    models = coordinator.registry.models
    await wait_until(lambda: "withdrawn" not in models.rows)
    await publish_rows(plane, coordinator, withdrawn=create_row(0))  # By a coordinator whose clock is slow.
    await asyncio.sleep(10 * unpublished.POLL_INTERVAL_S)
    await models.refresh()
    assert sorted(models.rows) == ["kept", "republished", "withdrawn"]


async def test_name_that_a_rollback_removes_is_not_recorded_as_unpublished(plane):
    (coordinator,) = plane.coordinators
    await publish_rows(plane, coordinator, lost=create_row(1), withdrawn=create_row(1))
    models = coordinator.registry.models
    await coordinator.store.transact({}, {ROLLBACK_KEY: b"rollback"}, [models.get_store_key("lost")])
    await wait_until(lambda: "lost" not in models.rows)
    await asyncio.sleep(10 * unpublished.POLL_INTERVAL_S)
    await unpublish_name(plane, coordinator, "withdrawn")
    assert b"lost" not in (coordinator.data_directory / unpublished.FILE_NAME).read_bytes()


async def test_restore_keeps_a_manifest_that_was_published_again(plane, tmp_path):
    (coordinator,), arguments = plane.coordinators, (tmp_path / "backup", "--data-dir", plane.operator.path)
    path, names = coordinator.data_directory / unpublished.FILE_NAME, ("same", "replaced", "withdrawn")
    await publish_rows(plane, coordinator, **dict.fromkeys(names, create_row(1)))
    await asyncio.to_thread(run_shardex, "store", "backup", *arguments)
    for name in names:
        await unpublish_name(plane, coordinator, name)
    other_row = ModelRecord("2" * 64, SIGNER_ID, 2)
    await publish_rows(plane, coordinator, same=create_row(2), replaced=other_row, withdrawn=create_row(2))
    await unpublish_name(plane, coordinator, "withdrawn")
    await wait_until(lambda: msgspec.msgpack.decode(path.read_bytes())["published_at_s"]["withdrawn"] == 2)
    await plane.stop_node("coordinator-0")
    plane.erase_store()
    await asyncio.to_thread(run_shardex, "store", "restore", *arguments)

    models = (await plane.start_coordinator(0)).registry.models
    await wait_until(lambda: models.rows.keys().isdisjoint({"replaced", "withdrawn"}))
    await asyncio.sleep(10 * unpublished.POLL_INTERVAL_S)
    await models.refresh()
    assert list(models.rows) == ["same"]


def test_file_of_version_1_is_read(tmp_path):
    path = tmp_path / "names"
    path.write_bytes(msgspec.msgpack.encode({"format_version": 1, "published_at_s": {"a": 3.0}}))
    assert unpublished._load_names(path) == unpublished._SavedNames(2, {"a": 3.0}, {})
