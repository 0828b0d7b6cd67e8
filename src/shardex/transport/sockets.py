"""Turns a host, which may be a name, into a connected socket or into listening sockets."""

import asyncio
import collections
import concurrent.futures
import contextlib
import errno
import ipaddress
import logging
import socket
import threading

import aiohappyeyeballs

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 5.0  # Excludes the lookup.
LOOKUP_TIMEOUT_S = 30.0  # glibc gives each of three name servers two tries of 5 s.
STALE_ANSWER_DELAY_S = 1.0  # After this, a name's previous addresses are used, as in RFC 8767.
NEXT_ADDRESS_DELAY_S = 0.25  # RFC 8305.
DEAD_PEER_TIMEOUT_S = 20
KEEPALIVE_IDLE_S = 4
MAX_REMEMBERED_NAME_COUNT = 1024
WILDCARD_HOSTS = ("0.0.0.0", "::")

_lookups: dict[str, concurrent.futures.Future[list[str]]] = {}  # The latest of each name.
_answers: collections.OrderedDict[str, list[str]] = collections.OrderedDict()


def get_family(host: str) -> socket.AddressFamily:
    """`host` is an IP address."""
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def enable_keepalive(peer_socket: socket.socket, idle_s: int = KEEPALIVE_IDLE_S) -> None:
    """Make the kernel close a connection whose peer has been unreachable for DEAD_PEER_TIMEOUT_S.

    After `idle_s` without traffic, a probe also draws a reset from a peer or a NAT router that has rebooted.
    """
    peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {"TCP_KEEPIDLE": idle_s, "TCP_KEEPINTVL": 1, "TCP_USER_TIMEOUT": DEAD_PEER_TIMEOUT_S * 1000}
    for name, value in options.items():
        if hasattr(socket, name):
            peer_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


async def connect_socket(host: str, port: int) -> socket.socket:
    """Look `host` up again, since a name may move, and race its addresses. Raise OSError."""
    address_infos = [
        socket.getaddrinfo(address, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)[0]
        for address in await resolve_host(host)
    ]
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        return await aiohappyeyeballs.start_connection(address_infos, happy_eyeballs_delay=NEXT_ADDRESS_DELAY_S)


async def resolve_host(host: str) -> list[str]:
    """Return the IP addresses of `host`. A lookup outlives its callers, so a later one gets a slow server's answer."""
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    if (lookup := _lookups.get(host)) is None or lookup.done():
        if lookup:
            _remember_answer(host, lookup)
        lookup = _lookups[host] = _start_lookup(host)
    with contextlib.suppress(OSError):  # `lookup` keeps its error.
        async with asyncio.timeout(STALE_ANSWER_DELAY_S if host in _answers else LOOKUP_TIMEOUT_S):
            await asyncio.wrap_future(lookup)
    if not lookup.done() and host not in _answers:
        raise TimeoutError(f"no name server answered for host={host} within {LOOKUP_TIMEOUT_S:g} s")
    if lookup.done():
        _lookups.pop(host, None)
        _remember_answer(host, lookup)
    return _answers.get(host) or lookup.result()


def _remember_answer(host: str, lookup: concurrent.futures.Future[list[str]]) -> None:
    if not lookup.exception():
        _answers[host] = lookup.result()
        _answers.move_to_end(host)
        if len(_answers) > MAX_REMEMBERED_NAME_COUNT:
            _answers.popitem(last=False)


def _start_lookup(host: str) -> concurrent.futures.Future[list[str]]:
    """In a pool, a few slow lookups would delay all others, and the process's exit."""
    lookup: concurrent.futures.Future[list[str]] = concurrent.futures.Future()
    lookup.set_running_or_notify_cancel()  # No caller can cancel it now.

    def complete_lookup() -> None:
        try:
            lookup.set_result(_look_up_addresses(host))
        except OSError as error:
            lookup.set_exception(error)

    threading.Thread(target=complete_lookup, name="lookup", daemon=True).start()
    return lookup


def _look_up_addresses(host: str) -> list[str]:
    try:
        address_infos = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except ValueError as error:  # An empty or overlong label, or a null character.
        raise socket.gaierror(f"host={host!r} is not a valid name: {error}") from None
    return list(dict.fromkeys(str(info[4][0]) for info in address_infos))


def list_listen_addresses(host: str) -> list[str]:
    """Return this machine's addresses to bind for `host`; `::` means all of both families. Blocks; raises OSError."""
    addresses = list(WILDCARD_HOSTS) if host == "::" else _look_up_addresses(host)
    is_alias = host not in addresses and "localhost" not in host.lower()
    if is_alias and (loopback := [each for each in addresses if ipaddress.ip_address(each).is_loopback]):
        # Debian maps a machine's own name to 127.0.1.1, while its peers resolve that name to another address.
        logger.warning("host=%s is the loopback address %s on this machine; listening on all", host, loopback[0])
        addresses = list(WILDCARD_HOSTS)
    if local_addresses := list(filter(_can_bind, addresses)):
        return local_addresses
    raise OSError(
        errno.EADDRNOTAVAIL, f"this machine has no address {' or '.join(addresses)}; behind NAT, listen on ::"
    )


def _can_bind(address: str) -> bool:
    with contextlib.suppress(OSError), socket.socket(get_family(address)) as probe:
        probe.bind((address, 0))
        return True
    return False


def bind_listeners(host: str, port: int, backlog: int) -> list[socket.socket]:
    """Return non-blocking sockets on one port. An IPv6 one accepts no IPv4, so no peer has a mapped address."""
    listeners = []
    with contextlib.ExitStack() as resources:
        for address in list_listen_addresses(host):
            listener = socket.create_server((address, port), family=get_family(address), backlog=backlog)
            listeners.append(resources.enter_context(listener))
            listener.setblocking(False)
            port = listener.getsockname()[1]
        resources.pop_all()
    return listeners
