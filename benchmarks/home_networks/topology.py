"""A small internet of network namespaces, with nftables routers and delays. It needs no privileges.

Every site's uplink is a TUN device. One process carries packets between them after the delay of their two sites, and
drops those for any other address, so no packet leaves. The calling process's namespace is site 0, the services'.
"""

import contextlib
import fcntl
import heapq
import itertools
import json
import os
import select
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from typing import NamedTuple

ISOLATION_COMMAND = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
MTU_BYTES = 16000  # At 1,500, the forwarding process could not carry a storm.
_TUNSETIFF, _IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
_IPV4_PREFIX, _IPV6_PREFIX = bytes([198, 18]), bytes.fromhex("20010db800")

# By kind: the router's translation, and its verdict on unsolicited packets. A "public" host has no router.
ROUTER_RULES = {
    "preserving": ("masquerade", "drop"),
    "rejecting": ("masquerade", "meta l4proto tcp reject with tcp reset"),
    "unfiltered": ("masquerade", "accept"),
    "random": ("masquerade fully-random", "drop"),
}
_RULESET = """
table inet router {{
    chain input {{ type filter hook input priority filter; iifname wan {1}; }}
    chain forward {{
        type filter hook forward priority filter; policy drop
        iifname lan accept; ct state established,related accept; ct status dnat accept
    }}
    chain mappings {{ type nat hook prerouting priority dstnat; }}
    chain postrouting {{ type nat hook postrouting priority srcnat; meta nfproto ipv4 oifname wan {0}; }}
}}
"""


class Site(NamedTuple):
    index: int
    kind: str
    host: list[str]  # The prefix of a command that runs on the site's machine.
    router: list[str]
    local_address: str


def get_public_address(index: int, suffix: int = 1) -> str:
    return f"198.18.{index}.{suffix}"


def get_ipv6_address(index: int) -> str:
    return f"2001:db8:{index:x}::2"


def parse_site_counts(arguments: list[str]) -> list[str]:
    """Return each site's kind, from arguments such as preserving=12."""
    return [kind for kind, count in (argument.split("=") for argument in arguments) for _ in range(int(count))]


def enter_isolation() -> None:
    """Run this program again in new namespaces, whose processes all end with it."""
    if os.getpid() != 1:
        os.execvp(ISOLATION_COMMAND[0], [*ISOLATION_COMMAND, sys.executable, *sys.orig_argv[1:]])
    if json.loads(subprocess.check_output(["ip", "-json", "route"])):
        sys.exit("error: this network namespace has routes, so it is not a new one")


def run_script(prefix: list[str], script: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Internet:
    def __init__(self, get_delay_s: Callable[[int, int], float]) -> None:
        """`get_delay_s` gives the one-way delay between two sites' indexes."""
        self._get_delay_s = get_delay_s
        self._descriptors: list[int] = []
        self._create_uplink(os.getpid())
        run_script([], _get_uplink_script(0) + f"; ip address add {get_ipv6_address(0)} dev wan nodad")

    def add_site(self, kind: str, has_ipv6: bool = False) -> Site:
        index, (edge_pid, edge) = len(self._descriptors), _create_namespace()
        self._create_uplink(edge_pid)
        run_script(edge, _get_uplink_script(index))
        if kind == "public":
            run_script(edge, f"ip address add {get_ipv6_address(index)} dev wan nodad" * has_ipv6)
            return Site(index, kind, edge, [], get_public_address(index))
        host_pid, host = _create_namespace()
        run_script(
            edge,
            f"ip link add lan mtu {MTU_BYTES} type veth peer name eth0 mtu {MTU_BYTES} netns {host_pid}; "
            "ip address add 192.168.1.1/24 dev lan; ip link set lan up; "
            "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding",
        )
        subprocess.run([*edge, "nft", "-f", "-"], input=_RULESET.format(*ROUTER_RULES[kind]), text=True, check=True)
        run_script(
            host,
            "ip link set lo up; ip address add 192.168.1.2/24 dev eth0; ip link set eth0 up; "
            "ip route add default via 192.168.1.1",
        )
        if has_ipv6:
            router_address = f"2001:db8:{index:x}::1"
            run_script(
                edge, f"ip address add {router_address}/64 dev lan nodad; ip address add fe80::1/64 dev lan nodad"
            )
            run_script(
                host,
                f"ip address add {get_ipv6_address(index)}/64 dev eth0 nodad; ip route add ::/0 via {router_address}",
            )
        return Site(index, kind, host, edge, "192.168.1.2")

    def start(self) -> None:
        """Call this after the last `add_site`."""
        if not os.fork():
            try:
                _forward_packets(self._descriptors, self._get_delay_s)
            finally:
                os._exit(1)

    def _create_uplink(self, namespace_pid: int) -> None:
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", b"new", _IFF_TUN_WITHOUT_HEADER))
        run_script([], f"ip link set new netns {namespace_pid} name wan mtu {MTU_BYTES} txqueuelen 10000")
        self._descriptors.append(descriptor)


def restart_router(site: Site, address_suffix: int, outage_s: float) -> None:
    """Linux forgets a device's translated connections when the device goes down."""
    run_script(site.router, "ip link set wan down; ip -4 address flush dev wan")
    time.sleep(outage_s)
    run_script(site.router, _get_uplink_script(site.index, address_suffix))


def _get_uplink_script(index: int, address_suffix: int = 1) -> str:
    return (
        f"ip link set lo up; ip address add {get_public_address(index, address_suffix)} dev wan; ip link set wan up; "
        "ip route add default dev wan; ip route add ::/0 dev wan"
    )


def _create_namespace() -> tuple[int, list[str]]:
    process = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    process.stdout.readline()
    return process.pid, ["nsenter", f"--target={process.pid}", "--net"]


def _find_destination(packet: bytes) -> int | None:
    prefix, offset = (_IPV4_PREFIX, 16) if packet[0] >> 4 == 4 else (_IPV6_PREFIX, 24)
    return packet[offset + len(prefix)] if packet.startswith(prefix, offset) else None


def _forward_packets(descriptors: list[int], get_delay_s: Callable[[int, int], float]) -> None:
    indexes = {descriptor: index for index, descriptor in enumerate(descriptors)}
    queue: list[tuple[float, int, int, bytes]] = []
    numbers = itertools.count()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            with contextlib.suppress(BlockingIOError):
                while packet := os.read(descriptor, 65536):
                    if (index := _find_destination(packet)) is not None and index < len(descriptors):
                        due_s = time.monotonic() + get_delay_s(indexes[descriptor], index)
                        heapq.heappush(queue, (due_s, next(numbers), descriptors[index], packet))
        while queue and queue[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):  # The uplink is down.
                os.write(*heapq.heappop(queue)[2:])
