"""Time one step's bytes around a ring of plain TCP connections: the network's share of a token.

Run it on each member's machine with the next one's host, and on the gateway's machine also with --round-count.
"""

import argparse
import contextlib
import socket
import statistics
import time

CONNECT_TIMEOUT_S = 60


def connect_to_host(host: str, port: int) -> socket.socket:
    deadline_s = time.monotonic() + CONNECT_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection((host, port))
        time.sleep(0.2)
    raise TimeoutError(f"nothing listens on host={host} and port={port}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("next_host")
    parser.add_argument("--port", type=int, default=8500)
    parser.add_argument("--size-bytes", type=int, default=10_880, help="default: one int16 row of 5,120 channels")
    parser.add_argument("--interval-s", type=float, default=0.17, help="an idle machine takes longer to wake")
    parser.add_argument("--round-count", type=int, default=0)
    arguments = parser.parse_args()
    with (
        socket.create_server(("", arguments.port)) as server,
        connect_to_host(arguments.next_host, arguments.port) as destination,
        server.accept()[0] as source,
    ):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not arguments.round_count:
            while payload := source.recv(arguments.size_bytes, socket.MSG_WAITALL):
                destination.sendall(payload)
            return
        durations_ms = []
        for _ in range(arguments.round_count):
            time.sleep(arguments.interval_s)
            started_at_s = time.perf_counter()
            destination.sendall(bytes(arguments.size_bytes))
            if len(source.recv(arguments.size_bytes, socket.MSG_WAITALL)) < arguments.size_bytes:
                raise ConnectionError("the ring closed")
            durations_ms.append(1000 * (time.perf_counter() - started_at_s))
        print(f"ms per round: median {statistics.median(durations_ms):.1f}, minimum {min(durations_ms):.1f}")


if __name__ == "__main__":
    main()
