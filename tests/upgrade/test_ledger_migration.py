"""The migration of each released ledger, on the virtual clock, by coordinators that race and whose calls time out."""

import asyncio
import functools
import json
import tarfile
import time
from pathlib import Path

import msgspec
import pytest

from shardex.accounting import migration
from shardex.accounting.allowances import MIN_POOL_WRITER_COUNT
from shardex.accounting.revisions import pin_revisions
from shardex.accounting.transfers import transfer_credit
from shardex.errors import UnavailableError
from shardex.ledger.encoding import FORMAT_VERSION
from shardex.store.interface import Export, Selector, split_into_batches
from shardex.store.sqlite import SqliteStore
from shardex.tasks import retry_until_available
from tests.accounting.simulation import run_simulation
from tests.ledger.builders import create_job


def load_fixture(name, directory):
    """Return the release's ledger, and the balances that it reported."""

    async def read_ledger():
        snapshot = await (store := SqliteStore(directory / "co-op/store.sqlite")).read(Selector("ledger/", True))
        await store.close()
        return snapshot

    with tarfile.open(Path(__file__).with_name(f"release-{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 added it.
        archive.extractall(directory, [each for each in archive if "store.sqlite" in each.name or ".json" in each.name])
    return asyncio.run(read_ledger()), json.loads((directory / "responses.json").read_text())["/v1/balances"]["data"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", ["e11171c", "066d9f5", "066d9f5-sqlite"])
def test_gateway_may_serve_during_an_interrupted_migration(tmp_path, monkeypatch, name, seed):
    snapshot, released_balances = load_fixture(name, tmp_path)

    async def run_test(cooperative):
        cooperative.memory.revision, cooperative.memory.entries = snapshot
        with pytest.raises(UnavailableError, match="until a coordinator migrates it"):
            await cooperative.get_balance("local")
        gateway = await cooperative.start_gateway("new")
        for index in range(3):
            cooperative.start_coordinator(f"coordinator-{index}").store.timeout_probability = 0.02 * seed
        while True:
            try:
                await gateway.commit_request([create_job("new-member", 10)], "local")
                break
            except UnavailableError:
                pass
        await asyncio.sleep(60)
        for released in released_balances:
            cost = 10 * (released["account_id"] == "local")
            expected = released | {
                "balance": released["balance"] - cost,
                "spent_credit": released["spent_credit"] + cost,
            }
            assert msgspec.to_builtins(await cooperative.reader.get_balance(released["account_id"])) == expected

    monkeypatch.setattr("shardex.ledger.accounts.SETTLEMENT_AGE_S", float("inf"))
    monkeypatch.setattr(migration, "split_into_batches", functools.partial(split_into_batches, max_size_bytes=100))
    run_simulation(run_test, tmp_path, monkeypatch, seed)


@pytest.mark.parametrize("name", ["1cf7ee6", "e11171c", "066d9f5"])
def test_backup_of_an_earlier_ledger_has_no_later_version(tmp_path, name):
    snapshot, _ = load_fixture(name, tmp_path)
    values = dict(pin_revisions(Export(snapshot.revision, iter(snapshot.entries.items()))))
    versions = {entry.value[:1] for entry in snapshot.entries.values()}
    assert {value[:1] for value in values.values()} == versions and FORMAT_VERSION not in versions


@pytest.mark.parametrize("name", ["066d9f5", "066d9f5-sqlite"])
def test_released_account_gets_a_pool_and_can_then_spend_its_whole_balance(tmp_path, monkeypatch, name):
    snapshot, released_balances = load_fixture(name, tmp_path)
    (released_credit,) = [each["balance"] for each in released_balances if each["account_id"] == "local"]

    async def run_test(cooperative):
        cooperative.memory.revision, cooperative.memory.entries = snapshot
        cooperative.start_coordinator()
        gateways = [await cooperative.start_gateway(f"new-{index}") for index in range(MIN_POOL_WRITER_COUNT)]
        await asyncio.sleep(10)
        await gateways[0].commit_request([create_job("new-member", 10)], "local")
        await asyncio.sleep(3)
        for gateway in gateways[1:]:
            started_at_s = time.time()
            gateway.writer.release(await gateway.writer.reserve("local", 10))
            assert time.time() == started_at_s, "the reservation did not come from the pool"
            await gateway.commit_request([create_job("new-member", 10)], "local")
        remaining_credit = released_credit - 10 * len(gateways)
        assert await cooperative.get_balance("local") == remaining_credit
        await gateways[1].commit_request([create_job("new-member", remaining_credit)], "local")
        assert await cooperative.get_balance("local") == 0

    monkeypatch.setattr("shardex.ledger.accounts.SETTLEMENT_AGE_S", float("inf"))
    run_simulation(run_test, tmp_path, monkeypatch)


@pytest.mark.parametrize("name", ["e11171c", "066d9f5"])
def test_released_transfer_is_not_repeated_during_or_after_the_migration(tmp_path, monkeypatch, name):
    """The store of e11171c lists an account's transfers in one value."""
    snapshot, released_balances = load_fixture(name, tmp_path)
    assert any(key.startswith("ledger/transfers/") for key in snapshot.entries) == (name == "e11171c")

    async def run_test(cooperative):
        cooperative.memory.revision, cooperative.memory.entries = snapshot
        cooperative.start_coordinator().store.write_delay_s = 0.2
        repeat = functools.partial(transfer_credit, cooperative.store, "local", "admin", 700, "released-transfer")
        assert await retry_until_available(repeat, 0.05) == 700
        await asyncio.sleep(60)
        assert await repeat() == 700 and not cooperative.memory.count_keys("ledger/transfers/")
        for released in released_balances:
            assert await cooperative.get_balance(released["account_id"]) == released["balance"]

    monkeypatch.setattr("shardex.ledger.accounts.SETTLEMENT_AGE_S", float("inf"))
    monkeypatch.setattr(migration, "split_into_batches", functools.partial(split_into_batches, max_size_bytes=100))
    run_simulation(run_test, tmp_path, monkeypatch)
