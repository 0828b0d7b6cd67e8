import contextlib
import os
import signal
import subprocess
import threading
import time
import tracemalloc
from unittest import mock

import msgspec
import psutil
import pytest
from blake3 import blake3

from shardex.accounting.revisions import decode_revision_offset, pin_revisions
from shardex.cluster.operator import Operator
from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.registry.access import add_api_key, find_api_key
from shardex.registry.registry import Registry
from shardex.store.backup import BACKUP_COUNT_PREFIX, MAGIC, _read_backup, create_backup, restore_backup
from shardex.store.connect import open_store
from shardex.store.interface import ROLLBACK_KEY, Selector
from shardex.store.table import Table
from shardex.store.versions import require_current_format
from tests.support import COMMAND, run_shardex, wait_until

ROWS = {str(index): index for index in range(1500)}


def get_values(export):
    return ((key, entry.value) for key, entry in export.entries)


def get_revision(values):
    return 0


@pytest.fixture
async def backup_path(tmp_path):
    source = open_store(f"sqlite://{tmp_path}/source.db")
    await require_current_format(source)
    await Table(source, "table", int).write(ROWS)
    await create_backup(source, tmp_path / "backup", get_values, get_revision)
    await source.close()
    return tmp_path / "backup"


def require_same_content(path, restored_path):
    """A backup of a restored store adds only its own count."""
    values, restored_values = (_read_backup(each).values for each in (path, restored_path))
    (count_key,) = values.keys() - restored_values.keys()
    assert count_key.startswith(BACKUP_COUNT_PREFIX) and values.pop(count_key) == (1).to_bytes(8)
    assert list(values.items()) == list(restored_values.items())


async def test_backup_restores_into_either_store(store, backup_path, tmp_path):
    await restore_backup(store, backup_path)
    table = Table(store, "table", int)
    await table.refresh()
    assert table.rows == ROWS
    await create_backup(store, tmp_path / "second", get_values, get_revision)
    require_same_content(tmp_path / "second", backup_path)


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
        await create_backup(sqlite_store, tmp_path / "second", get_values, get_revision)
    await restore_backup(sqlite_store, backup_path)
    await create_backup(sqlite_store, tmp_path / "second", get_values, get_revision)
    require_same_content(tmp_path / "second", backup_path)


async def back_up_ledger(store, path):
    await create_backup(store, path, pin_revisions, decode_revision_offset)


async def test_emptied_store_does_not_replace_its_backup(store, backup_path):
    content = backup_path.read_bytes()
    with pytest.raises(InvalidInputError, match="is empty"):
        await back_up_ledger(store, backup_path)
    await store.transact({}, {"services/written": b""})  # A service that kept running registers again.
    with pytest.raises(InvalidInputError, match="another store"):
        await back_up_ledger(store, backup_path)
    assert backup_path.read_bytes() == content


async def test_backup_replaces_only_an_earlier_one(sqlite_store, tmp_path):
    await sqlite_store.transact({}, {"key": b""})
    await back_up_ledger(sqlite_store, tmp_path / "old")
    for _ in range(10):
        await sqlite_store.transact({}, {"key": b""})
        await back_up_ledger(sqlite_store, tmp_path / "new")
    restored_store = open_store(f"sqlite://{tmp_path}/restored.db")
    await restore_backup(restored_store, tmp_path / "old")
    with pytest.raises(InvalidInputError, match="later state"):
        await back_up_ledger(restored_store, tmp_path / "new")
    await back_up_ledger(restored_store, tmp_path / "old")
    await restored_store.close()


@pytest.mark.parametrize("is_rollback", [False, True])
async def test_backup_of_lost_writes_is_kept_when_the_revision_passes_it(sqlite_store, tmp_path, is_rollback):
    await require_current_format(sqlite_store)
    for name in ("old", "new"):
        await sqlite_store.transact({}, {name: b""})
        await back_up_ledger(sqlite_store, tmp_path / name)
    content, restored_store = (tmp_path / "new").read_bytes(), open_store(f"sqlite://{tmp_path}/restored.db")
    try:
        await restore_backup(restored_store, tmp_path / "old", is_rollback)
        for _ in range(3):
            for _ in range(10):
                await restored_store.transact({}, {"later": b""})
            await back_up_ledger(restored_store, tmp_path / "old")
            with pytest.raises(InvalidInputError, match="later state"):
                await back_up_ledger(restored_store, tmp_path / "new")
    finally:
        await restored_store.close()
    assert (tmp_path / "new").read_bytes() == content


async def test_store_that_cannot_write_is_backed_up(sqlite_store, backup_path, tmp_path, monkeypatch):
    await restore_backup(sqlite_store, backup_path)
    monkeypatch.setattr(sqlite_store, "transact", mock.AsyncMock(side_effect=[None, UnavailableError("disk is full")]))
    await create_backup(sqlite_store, tmp_path / "second", get_values, get_revision)
    assert (tmp_path / "second").read_bytes() == backup_path.read_bytes()


async def test_backup_after_lost_writes_holds_no_valid_earlier_key(sqlite_store, tmp_path):
    operator = Operator.create(tmp_path / "operator", ["127.0.0.1:8401"], f"sqlite://{tmp_path}/survivor.db")
    async with operator.open_registry() as registry:
        await add_api_key(registry, "before", "alice")
        await registry.store.transact({}, {ROLLBACK_KEY: b"random"})  # As `reset-membership` leaves it.
        await add_api_key(registry, "after", "alice")
    run_shardex("store", "backup", tmp_path / "backup", "--data-dir", tmp_path / "operator")
    await restore_backup(sqlite_store, tmp_path / "backup", is_rollback=False)
    registry = Registry(sqlite_store)
    await registry.refresh()
    assert find_api_key(registry, "before").expires_at_s < time.time()
    assert find_api_key(registry, "after").expires_at_s is None


async def test_backup_and_restore_hold_few_values_in_memory(store, tmp_path):
    body = msgspec.msgpack.encode({f"blobs/{index}": bytes(1 << 20) for index in range(40)})
    content = MAGIC + blake3(body).digest() + body
    os.mkfifo(tmp_path / "pipe")
    threading.Thread(target=(tmp_path / "pipe").write_bytes, args=(content,), daemon=True).start()
    tracemalloc.start()
    try:
        await restore_backup(store, tmp_path / "pipe")
        summary = await create_backup(store, tmp_path / "backup", get_values, get_revision)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < len(body) / 2 < len(body) < summary.size_bytes


async def test_restore_transactions_fit_etcds_memory(sqlite_store, tmp_path):
    body = msgspec.msgpack.encode({str(index): bytes(32 << 10) for index in range(64)})
    (tmp_path / "backup").write_bytes(MAGIC + blake3(body).digest() + body)
    with mock.patch.object(sqlite_store, "transact", wraps=sqlite_store.transact) as transact:
        await restore_backup(sqlite_store, tmp_path / "backup")
    max_size_bytes = max(sum(map(len, call.args[1].values())) for call in transact.call_args_list)
    assert 2 * 5500 * max_size_bytes < 4 << 30  # etcd keeps 5,500 transactions, and Go's heap grows to twice its data.


def have_ended(processes):
    with contextlib.suppress(psutil.NoSuchProcess):
        return all(process.status() == psutil.STATUS_ZOMBIE for process in processes)
    return True


@pytest.fixture
async def running_backup(tmp_path):
    """Yield the store, and the process of a `store backup` that has begun to write its file."""
    store = open_store(url := f"sqlite://{tmp_path / 'source.db'}")
    Operator.create(tmp_path / "operator", ["127.0.0.1:1"], url)
    await require_current_format(store)
    for index in range(60):
        await store.transact({}, {f"{index}/{key}": b"" for key in range(1000)})
    (tmp_path / "output").mkdir()
    command = [*COMMAND, "store", "backup", tmp_path / "output/backup", "--data-dir", tmp_path / "operator"]
    with subprocess.Popen(command, process_group=0) as process:
        while not any((tmp_path / "output").iterdir()):
            assert process.poll() is None
            time.sleep(0.001)
        yield store, process
        process.kill()
    await store.close()


async def test_stopped_command_finishes_its_backup_and_the_log_stays_bounded(tmp_path, running_backup):
    store, process = running_backup
    os.killpg(process.pid, signal.SIGSTOP)
    await wait_until(lambda: have_ended(psutil.Process(process.pid).children()))
    assert (tmp_path / "output/backup").exists()
    for index in range(24):
        await store.transact({}, {"key": bytes([index]) * (512 << 10)})
    assert (tmp_path / "source.db-wal").stat().st_size < 8 << 20  # Twice SQLite's threshold for a checkpoint.
    os.killpg(process.pid, signal.SIGCONT)
    assert process.wait(30) == 0


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
async def test_ended_command_ends_its_backup(tmp_path, running_backup, signal_number):
    _, process = running_backup
    children = psutil.Process(process.pid).children()
    os.killpg(process.pid, signal_number)
    process.wait(30)
    await wait_until(lambda: have_ended(children))
    assert [path.name for path in (tmp_path / "output").iterdir()] in ([], ["backup"])  # No temporary file.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="paused-backup-child: its read transaction stays open")
async def test_log_stays_bounded_while_the_reader_of_a_backup_is_paused(tmp_path):
    store = open_store(f"sqlite://{tmp_path}/source.db")
    await Table(store, "table", int).write(ROWS)
    async with store.export_entries(tmp_path) as export:
        next(iter(export.entries))  # A stopped `create_backup` reads no further.
        for index in range(24):
            await store.transact({}, {"key": bytes([index]) * (512 << 10)})
        size_bytes = (tmp_path / "source.db-wal").stat().st_size
    await store.close()
    assert size_bytes < 8 << 20  # Twice SQLite's threshold for a checkpoint.
