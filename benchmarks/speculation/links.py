"""Emulates home links inside a network namespace, with a TUN device. It needs neither netem nor a change in programs.

A packet to REMOTE_HOST waits for its flow's bandwidth and the delay, and returns with its addresses swapped, which
keeps its checksums. So a server that listens on LOCAL_HOST is reached over the link at REMOTE_HOST.
"""

import contextlib
import fcntl
import heapq
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections.abc import Iterator
from typing import Any

LOCAL_HOST, REMOTE_HOST = "10.213.0.1", "10.213.0.2"
_DEVICE_NAME = "link0"
_MTU_BYTES = 9000
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def forward_packets(descriptor: int, settings: Any, sites_by_port: Any) -> None:
    queue: list[tuple[float, int, bytes]] = []
    idle_times_s: dict[bytes, float] = {}  # When each flow, named by its ports, has sent its queue.
    packet_count = 0
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet, now_s = os.read(descriptor, _MTU_BYTES), time.monotonic()
            delay_s, bits_per_s, remote_delay_s = settings
            if len({sites_by_port[port] for port in struct.unpack_from("!HH", packet, 20)}) > 1:
                delay_s = remote_delay_s
            sent_at_s = max(now_s, idle_times_s.get(packet[20:24], 0)) + 8 * len(packet) / bits_per_s
            idle_times_s[packet[20:24]] = sent_at_s
            packet_count += 1
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            heapq.heappush(queue, (sent_at_s + delay_s, packet_count, swapped))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[2])


class Links:
    def __init__(self) -> None:
        self.settings = multiprocessing.RawArray("d", [0, float("inf"), 0])
        self.sites_by_port = multiprocessing.RawArray("B", 1 << 16)

    def set_conditions(
        self, round_trip_ms: float = 0, mbit_per_s: float = float("inf"), remote_round_trip_ms: float = 0
    ) -> None:
        """`remote_round_trip_ms` applies between ports of different sites."""
        self.settings[:] = [round_trip_ms / 2000, mbit_per_s * 1e6, remote_round_trip_ms / 2000]


@contextlib.contextmanager
def start_links() -> Iterator[Links]:
    """Yield links without delay or limit. The process must be in a network namespace of its own."""
    if subprocess.run(["ip", "-o", "address"], capture_output=True, check=True).stdout:
        raise SystemExit("this needs an empty network namespace; run it under `unshare --net`")
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", _DEVICE_NAME.encode(), _IFF_TUN | _IFF_NO_PI))
        for command in (
            "link set lo up",
            f"address add {LOCAL_HOST} peer {REMOTE_HOST} dev {_DEVICE_NAME}",
            f"link set {_DEVICE_NAME} up mtu {_MTU_BYTES} txqueuelen 10000",
        ):
            subprocess.run(["ip", *command.split()], check=True)
        links = Links()
        context = multiprocessing.get_context("fork")
        process = context.Process(
            target=forward_packets, args=(device.fileno(), links.settings, links.sites_by_port), daemon=True
        )
        process.start()
        try:
            yield links
        finally:
            process.kill()
