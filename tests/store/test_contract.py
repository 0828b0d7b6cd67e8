"""The contract of Store, on SQLite and on etcd."""

import asyncio
import contextlib

import pytest

from shardex.errors import InvalidInputError, NotFoundError, TooLargeError, UnavailableError
from shardex.store.blob import PART_SIZE_BYTES, get_blob, put_blob
from shardex.store.interface import MAX_TRANSACTION_OPERATION_COUNT, MAX_TRANSACTION_SIZE_BYTES, Entry, Selector


async def read_keys(store, *arguments, **options):
    return list((await store.read(Selector(*arguments, **options))).entries)


async def test_write_is_read_with_its_revision(store):
    first_revision = await store.transact({}, {"a": b"1", "empty": b""})
    second_revision = await store.transact({}, {"b": b"2"})
    snapshot = await store.read(Selector("a"), Selector("b"), Selector("empty"), Selector("absent"))
    assert 0 < first_revision < second_revision == snapshot.revision
    assert snapshot.entries == {
        "a": Entry(b"1", first_revision),
        "b": Entry(b"2", second_revision),
        "empty": Entry(b"", first_revision),
    }


async def test_failed_condition_prevents_every_write(store):
    revision = await store.transact({"a": 0}, {"a": b"1", "b": b"1"})
    assert await store.transact({"a": 0}, {"c": b"2"}, ["b"]) is None
    assert await store.transact({"a": revision, "b": revision + 1}, {"c": b"2"}, ["b"]) is None
    assert await store.transact({"absent": revision}, {"c": b"2"}, ["b"]) is None
    assert await read_keys(store, "", is_prefix=True) == ["a", "b"]
    assert await store.transact({"a": revision, "c": 0}, {"c": b"2"}, ["b"]) > revision
    assert await read_keys(store, "", is_prefix=True) == ["a", "c"]


async def test_etcd_watch_yields_each_transactions_changes_under_a_prefix(etcd_store):
    await etcd_store.transact({}, {"p/a": b"1", "p/b": b"1"})
    async with asyncio.timeout(60), contextlib.aclosing(etcd_store.watch_prefixes(["p/"])) as writes:
        assert await anext(writes) is None
        revision = await etcd_store.transact({}, {"p/a": b"2", "p/c": b"3", "q": b"4"}, ["p/b"])
        puts, put_counts, deleted_keys = await anext(writes)
    assert puts == (revision, {"p/a": Entry(b"2", revision), "p/c": Entry(b"3", revision)})
    assert (put_counts, deleted_keys) == ({"p/a": 2, "p/c": 1}, ["p/b"])


async def test_recreated_key_has_a_new_revision(store):
    revision = await store.transact({}, {"a": b"1"})
    await store.transact({}, {}, ["a"])
    await store.transact({"a": 0}, {"a": b"1"})
    assert await store.transact({"a": revision}, {"a": b"2"}) is None


async def test_selectors(store):
    await store.transact({}, dict.fromkeys(["p", "p/", "p/b", "p/é", "p/🙂", "p0", "p%"], b"old"))
    revision = await store.transact({}, {"p/c": b"new", "p/a": b"new"})
    assert await read_keys(store, "p") == ["p"]
    assert await read_keys(store, "p/", is_prefix=True) == ["p/", "p/a", "p/b", "p/c", "p/é", "p/🙂"]
    assert await read_keys(store, "p/", is_prefix=True, limit=2) == ["p/", "p/a"]
    assert await read_keys(store, "p/", is_prefix=True, min_revision=revision, limit=2) == ["p/a", "p/c"]
    assert await read_keys(store, "p", min_revision=revision) == []
    assert (await store.read(Selector("p/a", keys_only=True))).entries == {"p/a": Entry(b"", revision)}


async def test_concurrent_transfers_are_atomic_and_never_lost(store):
    await store.transact({}, {"from": b"0", "to": b"0"})

    async def transfer_one_unit():
        while True:
            entries = (await store.read(Selector("from"), Selector("to"))).entries
            source, destination = int(entries["from"].value), int(entries["to"].value)
            assert source + destination == 0
            puts = {"from": b"%d" % (source - 1), "to": b"%d" % (destination + 1)}
            if await store.transact({"from": entries["from"].revision}, puts):
                return

    await asyncio.gather(*(transfer_one_unit() for _ in range(24)))
    assert (await store.read(Selector("to"))).entries["to"].value == b"24"


async def test_transaction_at_both_limits_is_accepted(store):
    keys = [f"{index:04d}" for index in range(MAX_TRANSACTION_OPERATION_COUNT)]
    value = bytes(MAX_TRANSACTION_SIZE_BYTES // len(keys) - 8)
    assert await store.transact(dict.fromkeys(keys, 0), dict.fromkeys(keys, value))
    entries = (await store.read(Selector("", is_prefix=True))).entries
    assert {key: entry.value for key, entry in entries.items()} == dict.fromkeys(keys, value)


@pytest.mark.parametrize(
    ("puts", "deletes", "error_type"),
    [
        ({"a": bytes(MAX_TRANSACTION_SIZE_BYTES)}, [], TooLargeError),
        ({"a": b""}, [str(index) for index in range(MAX_TRANSACTION_OPERATION_COUNT)], TooLargeError),
        ({"a": b""}, ["a"], InvalidInputError),
        ({"": b""}, [], InvalidInputError),
        ({"a\0": b""}, [], InvalidInputError),
    ],
)
async def test_invalid_transaction_is_refused(store, puts, deletes, error_type):
    with pytest.raises(error_type):
        await store.transact({}, puts, deletes)
    assert await read_keys(store, "", is_prefix=True) == []


async def test_unencodable_key_is_refused_on_read(store):
    with pytest.raises(InvalidInputError):
        await store.read(Selector("\ud800"))


@pytest.mark.parametrize("size_bytes", [0, PART_SIZE_BYTES, MAX_TRANSACTION_SIZE_BYTES + 1])
async def test_blob_round_trip(store, size_bytes):
    content = (bytes(range(251)) * (size_bytes // 251 + 1))[:size_bytes]
    blob_id = await put_blob(store, content)
    assert await get_blob(store, blob_id) == content


async def test_incomplete_blob_is_not_found(store):
    blob_id = await put_blob(store, bytes(PART_SIZE_BYTES + 1))
    await store.transact({}, {}, (await read_keys(store, "", is_prefix=True))[-1:])
    with pytest.raises(NotFoundError):
        await get_blob(store, blob_id)


async def test_closed_sqlite_store_is_unavailable(sqlite_store):
    await sqlite_store.close()
    with pytest.raises(UnavailableError):
        await sqlite_store.read(Selector("a"))
