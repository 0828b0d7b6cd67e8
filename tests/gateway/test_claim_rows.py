"""The delivery of claims, with concurrent writers whose calls time out."""

import asyncio
import contextlib
import random

import pytest

from shardex.audit.lag import Claim
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.claim_rows import GUEST_PREFIX, ClaimRows
from shardex.store.table import Table
from tests.accounting.simulation import MemoryStore, StoreClient
from tests.virtual_time import run_in_virtual_time

WRITER_IDS, MEMBER_IDS = "ABCD", "mnop"


@run_in_virtual_time
async def test_claim_reaches_only_the_claimants_of_its_member():
    client, events = StoreClient(MemoryStore(), random.Random(0)), []
    rows = {each: ClaimRows(client, each, lambda *event, each=each: events.append((each, *event))) for each in "ABC"}

    async def write_claim(writer_id, member_id, claim):
        events.clear()
        await rows[writer_id].write_claims({member_id: claim})
        await asyncio.gather(*(each.refresh() for each in rows.values()))
        return sorted(events)

    await write_claim("C", "other", Claim(True))
    await write_claim("A", "m", Claim(False, 3))
    assert await write_claim("B", "m", Claim(True)) == [
        ("A", "m", "B", Claim(True)),
        ("B", "m", "A", Claim(True)),
        ("B", "m", "B", Claim(True)),
    ]
    assert await write_claim("A", "m", Claim(False, 3)) == [(each, "m", "A", Claim(False, 3)) for each in "AB"]
    assert await write_claim("A", "m", None) == [("A", "m", "A", None), ("A", "m", "B", None), ("B", "m", "A", None)]


@pytest.mark.parametrize("seed", range(10))
@run_in_virtual_time
async def test_every_claimant_has_each_claim_or_an_exclusive_one(seed):
    generator, store = random.Random(seed), MemoryStore()
    clients = {each: StoreClient(store, generator) for each in WRITER_IDS}
    rows = {each: ClaimRows(clients[each], each, lambda *_: None) for each in WRITER_IDS}
    claimants = Table(StoreClient(store, generator), "claimants", frozenset[str])

    async def change_claims(writer_id):
        for _ in range(5):
            member_ids = generator.sample(MEMBER_IDS, 2)
            with contextlib.suppress(UnavailableError):
                if generator.random() < 0.2:
                    await rows[writer_id].remove_claims(generator.choice(WRITER_IDS), member_ids, {})
                else:
                    choices = [None, Claim(True), Claim(False, generator.randrange(1, 100))]
                    await rows[writer_id].write_claims({each: generator.choice(choices) for each in member_ids})

    shared_count = 0
    for _ in range(10):
        for client in clients.values():
            client.timeout_probability = 0.1
        await asyncio.gather(*map(change_claims, WRITER_IDS))
        for client in clients.values():
            client.timeout_probability = 0.0
        await asyncio.sleep(100)  # For the writes that are applied late.
        await asyncio.gather(claimants.refresh(), *(each.refresh() for each in rows.values()))
        for member_id in MEMBER_IDS:
            claimant_ids = claimants.rows.get(member_id, frozenset())
            shared_count += len(claimant_ids) > 1
            for writer_id in WRITER_IDS:
                claims = rows[writer_id].claims.get(member_id, {})
                assert claims.keys() == (claimant_ids if writer_id in claimant_ids else set())
                assert all(claim in (Claim(True), rows[key].get_own_claim(member_id)) for key, claim in claims.items())
    assert shared_count


@pytest.mark.parametrize("seed", range(20))
@run_in_virtual_time
async def test_every_claimant_has_exactly_the_claims_of_claimants_and_guests(seed):
    generator, store = random.Random(seed), MemoryStore()
    clients = {each: StoreClient(store, generator) for each in WRITER_IDS}
    rows = {each: ClaimRows(clients[each], each, lambda *_: None) for each in WRITER_IDS}
    claimants = Table(StoreClient(store, generator), "claimants", frozenset[str])
    choices = [None, None, Claim(True), Claim(False, 5), Claim(True, is_guest=True), Claim(False, is_guest=True)]

    async def change_claims(writer_id):
        for _ in range(5):
            member_ids = generator.sample(MEMBER_IDS, 2)
            with contextlib.suppress(UnavailableError):
                if generator.random() < 0.3:
                    await rows[writer_id].remove_claims(generator.choice(WRITER_IDS), member_ids, {})
                else:
                    await rows[writer_id].write_claims({each: generator.choice(choices) for each in member_ids})

    guest_count = 0
    for _ in range(10):
        for client in clients.values():
            client.timeout_probability = 0.1
        await asyncio.gather(*map(change_claims, WRITER_IDS))
        for client in clients.values():
            client.timeout_probability = 0.0
        await asyncio.sleep(100)  # For the writes that are applied late.
        await asyncio.gather(claimants.refresh(), *(each.refresh() for each in rows.values()))
        for member_id in MEMBER_IDS:
            claimant_ids = claimants.rows.get(member_id, frozenset())
            own_claims = {key: claim for key, each in rows.items() if (claim := each.get_own_claim(member_id))}
            guest_ids = {each for each in WRITER_IDS if f"{GUEST_PREFIX}{member_id}/{each}" in store.entries}
            assert claimant_ids <= own_claims.keys() and guest_ids == own_claims.keys() - claimant_ids
            assert all(own_claims[each].is_guest for each in guest_ids)
            guest_count += len(guest_ids) * len(claimant_ids)
            for claims in (rows[each].claims[member_id] for each in claimant_ids):
                assert claims.keys() == own_claims.keys()
                assert all(claim in (Claim(True), own_claims[key]) for key, claim in claims.items())
    assert guest_count


@run_in_virtual_time
async def test_guests_of_one_member_do_not_conflict(monkeypatch):
    monkeypatch.setattr("shardex.gateway.scheduler.auditing.claim_rows.MAX_ATTEMPT_COUNT", 1)
    generator, store = random.Random(0), MemoryStore()
    owner, *guests = (ClaimRows(StoreClient(store, generator), str(index), lambda *_: None) for index in range(31))
    await owner.write_claims({"m": Claim(True)})
    for claim, claim_count in ((Claim(False, is_guest=True), 31), (None, 1)):
        await asyncio.gather(*(each.write_claims({"m": claim}) for each in guests))
        await asyncio.gather(*(each.refresh() for each in (owner, *guests)))
        assert len(owner.claims["m"]) == claim_count


@pytest.mark.parametrize("seed", range(3))
@run_in_virtual_time
async def test_adopter_claims_every_member_while_other_writers_join_and_leave(seed):
    """After a gateway's loss, each front end that closes one of its requests claims a few of its members."""
    generator, store = random.Random(seed), MemoryStore()
    member_ids = [f"member-{index}" for index in range(40)]

    def create_rows(writer_id):
        client = StoreClient(store, generator)
        client.write_delay_s = 0.1
        return ClaimRows(client, writer_id, lambda *_: None)

    async def join_and_leave(writer_id):
        rows, member_id = create_rows(writer_id), generator.choice(member_ids)
        await asyncio.sleep(generator.uniform(0, 3))
        for claim in (Claim(True), None):
            await rows.write_claims({member_id: claim})
            await rows.refresh()

    async def claim_all_members():
        rows = create_rows("adopter")
        await asyncio.sleep(0.5)
        await rows.write_claims(dict.fromkeys(member_ids, Claim(True)))
        await rows.refresh()
        assert [rows.get_own_claim(each) for each in member_ids] == [Claim(True)] * len(member_ids)

    await asyncio.gather(claim_all_members(), *(join_and_leave(f"closer-{index}") for index in range(60)))
