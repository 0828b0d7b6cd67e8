"""What a gateway admits. The server, engine and ledger are real; the tests emit the tokens."""

import asyncio
import contextlib
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.gateway.scheduler import engine
from shardex.gateway.scheduler.routing.member_state import MemberState
from tests.api.harness import API_KEYS, MODEL_NAME, start_gateway
from tests.api.test_billing import Exchange
from tests.support import wait_until

SLOT_COUNT = 4


class Clients:
    def __init__(self, exchange, clients):
        self.exchange, self.engine, self._clients = exchange, exchange.engine, clients
        self.tasks = []

    def start_request(self, account_id, **fields):
        body = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 2, **fields}
        self.tasks.append(asyncio.create_task(self._clients[account_id].post_json("/v1/completions", body)))
        return self.tasks[-1]

    async def require_admission(self, account_id, **fields):
        """Raise the ApiError of a refusal. An admitted request keeps running."""
        attempt_count, task = len(self.exchange.attempts), self.start_request(account_id, **fields)
        await wait_until(lambda: task.done() or len(self.exchange.attempts) > attempt_count)
        if task.done():
            task.result()


@pytest.fixture
async def clients(registry, packed_model, monkeypatch):
    monkeypatch.setattr(engine, "MAX_FULLY_VERIFIED_REQUEST_COUNT", SLOT_COUNT)
    monkeypatch.setattr(engine, "MAX_SELECTING_REQUEST_COUNT", SLOT_COUNT)
    monkeypatch.setattr(
        "shardex.gateway.scheduler.admission.control.get_monotonic_s", lambda: 0.0
    )  # No prompt is ever late.
    monkeypatch.setattr("shardex.gateway.scheduler.running.generation.Generation._reserve_jobs", mock.AsyncMock())
    async with start_gateway(registry, packed_model) as gateway, ApiClient([gateway.url], API_KEYS["admin"]) as admin:
        for account_id in ("alice", "bob"):
            await admin.post_json("/v1/grants", {"account_id": account_id, "credit": 10**9, "grant_id": account_id})
    exchange = Exchange()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(exchange.connection)
        gateway = await stack.enter_async_context(start_gateway(registry, packed_model, exchange.create_engine))
        api_clients = {
            account_id: await stack.enter_async_context(ApiClient([gateway.url], API_KEYS[account_id]))
            for account_id in ("alice", "bob")
        }
        await exchange.engine.writer.start()
        writing = asyncio.create_task(exchange.engine.writer.run())
        yield (clients := Clients(exchange, api_clients))
        for task in clients.tasks:
            task.cancel()
        await asyncio.gather(*clients.tasks, return_exceptions=True)
        await wait_until(lambda: not exchange.engine.unrecorded_count)
    writing.cancel()
    await exchange.engine.writer.close()


async def test_requests_that_wait_for_credit_hold_no_capacity(clients, monkeypatch):
    reserve, is_funded = clients.engine.writer.reserve, asyncio.Event()

    async def reserve_late(account_id, credit):
        if account_id == "alice":
            await is_funded.wait()
        return await reserve(account_id, credit)

    monkeypatch.setattr(clients.engine.writer, "reserve", reserve_late)
    for _ in range(SLOT_COUNT):
        clients.start_request("alice", verification="full")
    try:
        await wait_until(lambda: clients.engine.unrecorded_count == SLOT_COUNT)
        assert clients.engine.admission.running_count == 0
        await clients.require_admission("bob")
    finally:
        is_funded.set()
    await wait_until(lambda: clients.engine.admission.running_count == SLOT_COUNT + 1)


@pytest.mark.parametrize("fields", [{"verification": "full"}, {"frequency_penalty": 0.1}])
async def test_account_that_holds_every_slot_does_not_lock_out_another(clients, fields):
    for account_id, count in (("alice", SLOT_COUNT), ("bob", SLOT_COUNT // 2)):
        for _ in range(count):
            await clients.require_admission(account_id, **fields)
        with pytest.raises(ApiError, match=f"{count} of them for account_id={account_id}") as raised:
            await clients.require_admission(account_id, **fields)
        assert raised.value.status == 429
    await clients.require_admission("alice")  # Those refusals did not hold it to a share of the model.


async def test_refused_long_prompt_does_not_limit_another_account(clients):
    for _ in range(12):
        await clients.require_admission("alice")
    with pytest.raises(ApiError, match="HTTP 429"):
        for _ in range(6):
            await clients.require_admission("bob", prompt=[5] * 8000)
    for task in clients.tasks[12:]:
        task.cancel()
    await wait_until(lambda: clients.engine.admission.running_count == 12)
    await clients.require_admission("alice")


@pytest.mark.parametrize("fields", [{"prompt": [5] * 8000}, {"prompt": [[5], [5] * 8000]}])
async def test_request_that_no_member_can_hold_gets_400_before_any_work(clients, packed_model, fields):
    member = MemberState("member")
    member.max_job_size = JobSize(3_200_000, 1 << 30)
    clients.engine.directory.loaders[packed_model.manifest.manifest_id, 2].append(member)
    with pytest.raises(ApiError, match=r"block_index=2.*HTTP 400, context_length_exceeded"):
        await clients.require_admission("alice", **fields)
    await clients.require_admission("alice", max_tokens=8000)
