"""A stream's two halves are at different sites, and it leaves a silent site without trying its other schedulers."""

import asyncio
import contextlib
import itertools
import math
from unittest import mock

import pytest

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.proxy.upstream import ResumingClient
from tests.api.harness import (
    API_KEYS,
    BLOCK,
    MODEL_NAME,
    register_gateway,
    register_partition,
    start_gateway,
    wait_for_link,
)
from tests.support import wait_until

BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 2, "return_token_ids": True}


@pytest.fixture
async def start_sites(registry, packed_model):
    """Start a gateway for each letter, which names its site. Those with a capital have a partition."""
    async with contextlib.AsyncExitStack() as resources:

        async def start(letters):
            gateways = []
            for letter in letters:
                gateway = await resources.enter_async_context(
                    start_gateway(registry, packed_model, site=letter.lower())
                )
                gateway.engine.has_chain = letter.isupper()
                await register_gateway(gateway)
                if letter.isupper():
                    await register_partition(registry, packed_model.manifest, gateway.node.node_id)
                gateways.append(gateway)
            for frontend, scheduler in itertools.permutations(gateways, 2):
                await wait_for_link(frontend, scheduler)
            return gateways

        yield start


async def read_tokens(gateways):
    """The client begins at the first gateway."""
    async with ResumingClient([each.url for each in gateways], API_KEYS["alice"]) as client:
        with mock.patch("shardex.proxy.gateways.random.getrandbits", return_value=0):
            events = [event async for event in client.stream_events("/v1/completions", BODY)]
    return [token_id for event in events for choice in event["choices"] for token_id in choice["token_ids"]]


def count_streams(frontend, scheduler):
    return len(frontend.api._links.get_link(scheduler.node.node_id).streams)


async def test_request_for_a_model_at_one_site_is_redirected_to_another(start_sites):
    *near, scheduler, far = gateways = await start_sites("aaaaAb")
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    tokens = asyncio.create_task(read_tokens(gateways))
    await wait_until(lambda: scheduler.engine.requests)
    assert count_streams(far, scheduler) == 1 and not any(each.api._links.remote_stream_count for each in near)
    scheduler.engine.unblocked.set()
    assert await tokens == [501, 502]


@pytest.mark.parametrize("is_continuation", [False, True])
async def test_client_moves_if_only_a_scheduler_of_its_own_site_takes_the_stream(
    monkeypatch, start_sites, is_continuation
):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.STABLE_AFTER_S", 0.01)
    first, near, far = await start_sites("aAB")
    near.engine.scripts = [[501, BLOCK, 502]]
    if is_continuation:
        far.engine.scripts, far.engine.is_moving = [[501, UnavailableError("the partition has moved")]], True
        near.engine.scripts, far.engine.step_duration_s = [[BLOCK, 502]], 0.1
    generate = far.engine.generate

    async def generate_once(*arguments):
        if not far.engine.scripts:
            raise OverloadedError("full")
        return await generate(*arguments)

    far.engine.generate = generate_once
    tokens = asyncio.create_task(read_tokens([first, far]))
    await wait_until(lambda: count_streams(far, near) and not count_streams(first, near))
    near.engine.unblocked.set()
    assert await tokens == [501, 502] and len(near.engine.requests) == 1


@pytest.mark.parametrize("reuses_prefixes", [False, True])
async def test_young_stream_leaves_a_silent_site_in_one_try(monkeypatch, start_sites, reuses_prefixes):
    """The links stay connected, so only the stream's age can move it. A reused prefix would be lost with the move."""
    monkeypatch.setattr("shardex.gateway.frontend.scheduler_links.MAX_SILENT_HEARTBEAT_COUNT", 1000)
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.Dispatcher._create_affinity_key", lambda *_: None)
    frontend, *lost = await start_sites("ABBB")
    frontend.engine.reuses_prefixes = reuses_prefixes
    with contextlib.ExitStack() as patches:
        for each in lost:
            patches.enter_context(mock.patch.object(each.api._scheduler, "handle_message"))
        tokens = asyncio.create_task(read_tokens([frontend]))
        links = [frontend.api._links.get_link(each.node.node_id) for each in lost]
        await wait_until(lambda: not any(link.is_answering() for link in links))
        if not reuses_prefixes:
            assert await tokens == [500, 500]
    assert frontend.api._links.remote_stream_count == 1 and len(frontend.engine.requests) == (not reuses_prefixes)
    tokens.cancel()


async def report_lag(frontend, lagging, lag_s=1.0):
    """Return once `frontend` has acted on a reply of every other gateway."""
    lagging.api.loop_meter.lag_s, started_at_s, links = lag_s, get_monotonic_s(), frontend.api._links.remote_links
    for link in links:
        link.send_heartbeat()
    await wait_until(lambda: all(each.replied_at_s > started_at_s and each._heartbeat_time_s is None for each in links))
    await wait_until(lambda: frontend.api._links.get_link(lagging.node.node_id).lag_s == lag_s)
    frontend.api._lag.check_lags()


@pytest.mark.parametrize("has_other_scheduler", [False, True])
async def test_stream_leaves_a_slow_scheduler_only_for_another(monkeypatch, start_sites, has_other_scheduler):
    frontend, slow = await start_sites("AB" if has_other_scheduler else "aB")
    slow.engine.scripts, frontend.engine.scripts = [[501, BLOCK]], [[BLOCK]]
    monkeypatch.setattr("shardex.gateway.frontend.token_stream.TokenStream.is_receiving", True)
    tokens = asyncio.create_task(read_tokens([frontend]))
    link = frontend.api._links.get_link(slow.node.node_id)
    await wait_until(lambda: any(each.sink.sent_count for each in link.streams.values()))
    await report_lag(frontend, slow, 0.05)
    assert not frontend.api._lag.moved_stream_count
    await report_lag(frontend, slow)
    await (wait_until(lambda: frontend.engine.requests) if has_other_scheduler else asyncio.sleep(0.1))
    assert [each.continuation.token_ids for each in frontend.engine.requests] == [[501]] * has_other_scheduler
    assert bool(link.streams) != has_other_scheduler and len(slow.engine.requests) == 1
    tokens.cancel()


async def test_slow_front_end_sends_its_resuming_clients_to_another_without_a_recomputation(monkeypatch, start_sites):
    slow, other, scheduler = await start_sites("aaB")
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    monkeypatch.setattr("shardex.gateway.frontend.token_stream.TokenStream.is_receiving", True)
    tokens, link = asyncio.create_task(read_tokens([slow, other])), slow.api._links.get_link(scheduler.node.node_id)
    await wait_until(lambda: any(each.sink.sent_count for each in link.streams.values()))
    await report_lag(slow, slow, 0.2)
    await wait_until(lambda: count_streams(other, scheduler) and not link.streams)
    scheduler.engine.unblocked.set()
    assert await tokens == [501, 502] and len(scheduler.engine.requests) == 1
    assert await read_tokens([slow, other]) == [500, 500] and link.opened_count == 1
    assert await read_tokens([slow]) == [500, 500] and link.opened_count == 2


async def test_saturated_front_end_sends_a_resuming_client_to_another(start_sites):
    saturated, other, _ = await start_sites("aaB")
    saturated.api._load_limit.record_lag = lambda *_: None
    saturated.api._load_limit._saturated_at_s = math.inf
    saturated.api._load_limit._limit.has_room = lambda *_: False
    assert await read_tokens([saturated, other]) == [500, 500] and saturated.api._load_limit.refusal_count == 1


async def test_no_try_begins_after_the_timeout(monkeypatch, start_sites):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0.05)
    gateways = await start_sites("AAA")
    for each in gateways:
        each.engine.scripts, each.engine.step_duration_s = [[OverloadedError("full")]], 0.1
    with pytest.raises(Exception, match="full"):
        await read_tokens(gateways[:1])
    assert sum(len(each.engine.requests) for each in gateways) == 1


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_client_leaves_its_scheduler_only_while_another_site_is_reachable(start_sites, is_cut_off):
    """A client may reach the other site, whose gateways could not attach it to the hold."""
    scheduler, near, far = await start_sites("Aab")
    scheduler.api._links.get_link(far.node.node_id).is_answering = lambda: not is_cut_off
    assert await read_tokens([scheduler, near, far]) == [500, 500]
    assert far.api._links.remote_stream_count + near.api._links.remote_stream_count == (not is_cut_off)
