"""Dialling and listening by name. Names resolve through `records`, to loopback addresses only."""

import asyncio
import contextlib
import socket
import threading

import pytest

from shardex.transport import sockets
from shardex.transport.sockets import bind_listeners, connect_socket, list_listen_addresses, resolve_host

NAME = "node.invalid"
needs_ipv6 = pytest.mark.skipif(not sockets._can_bind("::1"), reason="this machine has no IPv6")


@pytest.fixture
def records(monkeypatch):
    """By name: its addresses, or a function that returns them."""
    records, get_address_infos = {}, socket.getaddrinfo

    def look_up(host, port, *arguments, **options):
        answer = records.get(host, [host])
        options["flags"] = socket.AI_NUMERICHOST
        addresses = answer() if callable(answer) else answer
        return [info for address in addresses for info in get_address_infos(address, port, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    sockets._answers.clear()
    sockets._lookups.clear()
    return records


async def get_dialled_host(host, port):
    with await connect_socket(host, port) as connection:
        return connection.getpeername()[0]


async def test_first_address_that_drops_packets_is_skipped(records):
    records[NAME] = ["127.0.0.2", "127.0.0.1"]
    with socket.create_server(("127.0.0.1", 0)) as working:
        port = working.getsockname()[1]
        # A listener with a full backlog drops each SYN.
        with socket.create_server(("127.0.0.2", port), backlog=0), socket.create_connection(("127.0.0.2", port)):
            assert await get_dialled_host(NAME, port) == "127.0.0.1"


async def test_name_that_moves_is_followed_and_one_that_fails_keeps_its_address(records):
    for address in ("127.0.0.1", "127.0.0.2"):
        records[NAME] = [address]
        assert await resolve_host(NAME) == [address]
    del records[NAME]
    assert await resolve_host(NAME) == ["127.0.0.2"]
    for name in ("unknown.invalid", "a..b"):
        with pytest.raises(OSError):
            await resolve_host(name)


async def test_slow_name_server_delays_neither_other_names_nor_later_dials(records, monkeypatch):
    monkeypatch.setattr(sockets, "STALE_ANSWER_DELAY_S", 0.01)
    answers = threading.Semaphore(0)
    records[NAME] = lambda: ["127.0.0.1"] if answers.acquire(timeout=60) else []
    records["fast.invalid"] = ["127.0.0.2"]
    for _ in range(50):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(resolve_host(NAME), 0.001)
    assert await resolve_host("fast.invalid") == ["127.0.0.2"]
    answers.release()
    for _ in range(3):
        assert await resolve_host(NAME) == ["127.0.0.1"]
    answers.release()


@needs_ipv6
@pytest.mark.parametrize("host", ["::", "localhost"])
async def test_both_families_are_served_on_one_port(records, host):
    records["localhost"] = ["::1", "192.0.2.1", "127.0.0.1"]  # This machine lacks the second address.
    with contextlib.ExitStack() as resources:
        listeners = [resources.enter_context(each) for each in bind_listeners(host, 0, 8)]
        for address in ("127.0.0.1", "::1"):
            assert await get_dialled_host(address, listeners[0].getsockname()[1]) == address
        assert {listener.accept()[1][0] for listener in listeners} == {"127.0.0.1", "::1"}


def test_name_that_is_loopback_only_here_listens_on_every_address(records, caplog):
    records[NAME] = records["localhost"] = ["127.0.1.1"]
    assert list_listen_addresses("localhost") == list_listen_addresses("127.0.1.1") == ["127.0.1.1"]
    assert not caplog.text
    assert "0.0.0.0" in list_listen_addresses(NAME)
    assert "loopback address 127.0.1.1" in caplog.text


def test_address_of_another_machine_is_named(records):
    records[NAME] = ["192.0.2.1"]
    with pytest.raises(OSError, match=r"no address 192\.0\.2\.1; behind NAT"):
        list_listen_addresses(NAME)
