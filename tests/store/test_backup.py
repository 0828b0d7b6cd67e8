import pytest

from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.store.backup import create_backup, restore_backup
from shardex.store.connect import open_store
from shardex.store.interface import Selector
from shardex.store.table import Table

ROWS = {str(index): index for index in range(1500)}


def get_values(snapshot):
    return {key: entry.value for key, entry in snapshot.entries.items()}


@pytest.fixture
async def backup_path(tmp_path):
    source = open_store(f"sqlite://{tmp_path}/source.db")
    await Table(source, "table", int).write(ROWS)
    await create_backup(source, tmp_path / "backup", get_values)
    await source.close()
    return tmp_path / "backup"


async def test_backup_restores_into_either_store(store, backup_path, tmp_path):
    await restore_backup(store, backup_path)
    table = Table(store, "table", int)
    await table.refresh()
    assert table.rows == ROWS
    await create_backup(store, tmp_path / "second", get_values)
    assert (tmp_path / "second").read_bytes() == backup_path.read_bytes()


async def test_restore_never_overwrites_a_store(sqlite_store, backup_path):
    await sqlite_store.transact({}, {"revocation": b""})
    with pytest.raises(InvalidInputError, match="not empty"):
        await restore_backup(sqlite_store, backup_path)


async def test_damaged_backup_writes_nothing(sqlite_store, backup_path):
    backup_path.write_bytes(backup_path.read_bytes()[:-1])
    with pytest.raises(VerificationError):
        await restore_backup(sqlite_store, backup_path)
    assert not (await sqlite_store.read(Selector("", is_prefix=True))).entries


async def test_interrupted_restore_is_detected_and_repeatable(sqlite_store, backup_path, tmp_path, monkeypatch):
    transact, revisions = sqlite_store.transact, []

    async def fail_third_transaction(*arguments):
        if len(revisions) == 2:
            raise UnavailableError("injected")
        revisions.append(await transact(*arguments))

    monkeypatch.setattr(sqlite_store, "transact", fail_third_transaction)
    with pytest.raises(UnavailableError):
        await restore_backup(sqlite_store, backup_path)
    monkeypatch.undo()
    with pytest.raises(InvalidInputError, match="interrupted restore"):
        await create_backup(sqlite_store, tmp_path / "second", get_values)
    await restore_backup(sqlite_store, backup_path)
    await create_backup(sqlite_store, tmp_path / "second", get_values)
    assert (tmp_path / "second").read_bytes() == backup_path.read_bytes()
