"""Which gateway gets a request, in virtual time."""

import asyncio
import contextlib
import random

import pytest

from shardex.proxy.events import EventJoiner
from shardex.proxy.gateways import ConnectError, DisconnectedError, GatewayPool
from tests.virtual_time import run_in_virtual_time


class Gateways:
    """Each URL has a state: `up`, `slow`, `unready`, `hung`, `down`, `draining`, `crashing` or an HTTP status.

    One that is `exiting` crashes once, and is `down` from that instant.
    """

    def __init__(self, **states):
        self.states, self.requests = states, []
        self.pool = GatewayPool(states, self._probe)

    async def send_request(self, seed=0, duration_s=0.0, is_held=True, **options):
        joiner = EventJoiner(is_held)

        async def send(gateway, headers):
            if self.states[gateway.url] in ("down", "draining"):
                raise ConnectError(gateway.url)
            self.requests.append((gateway.url, headers.get("Last-Event-ID")))
            if isinstance(status := self.states[gateway.url], int):
                return status
            joiner.add_bytes(b"id: 0:1.a\n\n")
            for _ in range(2 * int(duration_s)):
                await asyncio.sleep(0.5)
                await self._wait_if_hung(gateway.url)
                gateway.silent_tick_count = 0  # A token has arrived.
            if (state := self.states[gateway.url]) in ("crashing", "exiting"):
                self.states[gateway.url] = "down" if state == "exiting" else state
                raise DisconnectedError(gateway.url)
            await self._wait_if_hung(gateway.url)
            return 200

        return await self.pool.send_request(send, joiner, seed, **options)

    async def _probe(self, url):
        if self.states[url] in ("down", "draining"):
            raise ConnectError(url)
        await asyncio.sleep(1.5 if self.states[url] == "slow" else 0)
        await self._wait_if_hung(url)
        return 503 if self.states[url] == "unready" else 200

    async def _wait_if_hung(self, url):
        while self.states[url] == "hung":
            await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def open_gateways(**states):
    async with (gateways := Gateways(**states)).pool:
        yield gateways


def get_time_s():
    return asyncio.get_running_loop().time()


@pytest.mark.parametrize(("age_s", "min_delay_s", "max_delay_s"), [(0, 1, 1.8), (20.1, 2.5, 3.5)])
@run_in_virtual_time
async def test_silent_gateway_loses_its_young_requests_before_its_old_ones(age_s, min_delay_s, max_delay_s):
    async with open_gateways(a="up", b="up") as gateways:
        request = asyncio.create_task(gateways.send_request(duration_s=30))
        await asyncio.sleep(age_s)
        gateways.states["a"], hung_at_s = "hung", get_time_s()
        while len(gateways.requests) < 2:
            await asyncio.sleep(0.01)
        assert min_delay_s < get_time_s() - hung_at_s < max_delay_s
        assert await request == 200 and gateways.requests == [("a", None), ("b", "0:1.a")]


@pytest.mark.parametrize("seed", range(0, 90, 9))
@run_in_virtual_time
async def test_interrupted_request_skips_the_idle_gateways_that_were_lost_with_its_own(seed):
    async with open_gateways(**dict.fromkeys("abcdefgh", "hung"), i="up") as gateways:
        assert await gateways.send_request(seed) == 200
        assert [url for url, _ in gateways.requests] == ["a", "i"]


@run_in_virtual_time
async def test_redirected_request_reaches_another_site_in_few_tries():
    states = {str(index): 421 if index < 50 else "up" for index in range(100)}
    async with open_gateways(**states) as gateways:
        for seed in range(0, 20_000, 100):
            assert await gateways.send_request(seed) == 200
        assert len(gateways.requests) < 3.3 * 200


@pytest.mark.parametrize("state", ["slow", "unready", "draining"])
@run_in_virtual_time
async def test_gateway_keeps_its_streams_but_gets_no_new_request_until_it_recovers(state):
    async with open_gateways(a="up", b="up") as gateways:
        stream = asyncio.create_task(gateways.send_request(duration_s=60))
        await asyncio.sleep(1)
        gateways.states["a"] = state
        await asyncio.sleep(30)
        await gateways.send_request()
        gateways.states["a"] = "up"
        await stream
        await gateways.send_request()
        assert gateways.requests == [("a", None), ("b", None), ("a", None)]


@run_in_virtual_time
async def test_one_ready_gateway_does_not_get_the_load_of_all_others():
    async with open_gateways(a="up", b="unready", c="unready") as gateways:
        await asyncio.gather(*(gateways.send_request(seed, duration_s=5) for seed in range(3)))
        await asyncio.gather(*map(gateways.send_request, range(9)))
        assert {url for url, _ in gateways.requests[3:]} == {"a", "b", "c"}


@run_in_virtual_time
async def test_only_gateway_keeps_its_request_through_a_short_pause():
    async with open_gateways(a="hung") as gateways:
        asyncio.get_running_loop().call_later(15, gateways.states.update, {"a": "up"})
        assert await gateways.send_request() == 200 and len(gateways.requests) == 1


@pytest.mark.parametrize(
    ("status", "is_repeatable", "request_count"), [(503, True, 3), (503, False, 1), (429, True, 1)]
)
@run_in_virtual_time
async def test_refusal_of_a_new_request_is_not_multiplied(status, is_repeatable, request_count):
    async with open_gateways(**dict.fromkeys("abcdef", status)) as gateways:
        assert await gateways.send_request(is_repeatable=is_repeatable) == status
        assert len(set(gateways.requests)) == len(gateways.requests) == request_count


@pytest.mark.parametrize("state", ["down", 503, 429])
@pytest.mark.parametrize("outage_s", [20, 40, 140, 160])
@run_in_virtual_time
async def test_interrupted_request_keeps_trying_for_as_long_as_it_is_held(state, outage_s):
    random.seed(0)  # The retry delays have jitter.
    async with open_gateways(a="exiting", b=state) as gateways:
        loop, status = asyncio.get_running_loop(), None
        loop.call_later(outage_s, gateways.states.update, {"b": "up"})
        with contextlib.suppress(ConnectError):
            status = await gateways.send_request(duration_s=1)
        assert (status == 200) == (outage_s < (30 if state == "down" else 150))
        assert len(gateways.requests) < 50 + (state != "down") * max(0, outage_s - 40)


@run_in_virtual_time
async def test_request_without_a_hold_is_not_sent_twice():
    async with open_gateways(a="crashing", b="up") as gateways:
        with pytest.raises(DisconnectedError):
            await gateways.send_request(is_held=False)
        assert gateways.requests == [("a", None)]


@pytest.mark.parametrize("seed", range(20))
def test_events_are_passed_on_once_however_the_bytes_are_divided_and_cut(seed):
    generator, joiner, received = random.Random(seed), EventJoiner(), []
    groups = [[b"data: id: %d %d" % (index, each) for each in range(generator.randint(1, 3))] for index in range(30)]
    while True:
        first_index = int(joiner.get_headers().get("Last-Event-ID", "start").replace("start", "0:0").split(":")[1])
        lines = [line for index in range(first_index, 30) for line in (*groups[index], b"id: 0:%d" % (index + 1))]
        content = b"".join(line + b"\n\n" for line in [*lines, b"data: last"])
        size_bytes = generator.randrange(min(300, 2 * len(content)))
        cuts = sorted(generator.choices(range(size_bytes + 1), k=4))
        for start, stop in zip([0, *cuts], [*cuts, size_bytes], strict=True):
            received += joiner.add_bytes(content[start:stop])
        if size_bytes > len(content):
            break
        joiner.interrupt_response()
    assert received + joiner.end_response() == [*(line for group in groups for line in group), b"data: last"]
