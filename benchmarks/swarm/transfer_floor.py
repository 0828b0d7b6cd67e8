"""The least CPU that a verified transfer can cost: read, hash and send; receive, hash and write. No protocol.

Usage: transfer_floor.py SCRATCH_DIRECTORY
"""

import os
import socket
import sys
import tempfile
import time
from pathlib import Path

from shardex.manifest.merkle import hash_leaf

CHUNK_SIZE_BYTES = 1 << 20
CHUNK_COUNT_PER_GIB = 1024
SIZE_GIB = 4


def send_file(path, address):
    chunk = bytearray(CHUNK_SIZE_BYTES)
    with socket.create_connection(address) as connection, open(path, "rb") as file:
        for index in range(SIZE_GIB * CHUNK_COUNT_PER_GIB):
            os.preadv(file.fileno(), [chunk], index % CHUNK_COUNT_PER_GIB * CHUNK_SIZE_BYTES)
            hash_leaf(chunk)
            connection.sendall(chunk)


def receive_file(path, connection):
    chunk = bytearray(CHUNK_SIZE_BYTES)
    with open(path, "wb", buffering=0) as file:
        while connection.recv_into(chunk, CHUNK_SIZE_BYTES, socket.MSG_WAITALL):
            hash_leaf(chunk)
            file.write(chunk)
        os.fsync(file.fileno())


def main():
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name, socket.create_server(("127.0.0.1", 0)) as server:
        source = Path(name, "source")
        with open(source, "wb", buffering=0) as file:
            for _ in range(CHUNK_COUNT_PER_GIB):
                file.write(os.urandom(CHUNK_SIZE_BYTES))
            os.fsync(file.fileno())
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        if not (pid := os.fork()):
            send_file(source, server.getsockname())
            os._exit(0)
        receive_file(Path(name, "copy"), server.accept()[0])
        elapsed_s, usage = time.monotonic() - start_s, os.wait4(pid, 0)[2]
        sender_cpu_s, receiver_cpu_s = usage.ru_utime + usage.ru_stime, time.process_time() - start_cpu_s
        print(f"{elapsed_s:.2f} s; CPU s/GiB: {sender_cpu_s / SIZE_GIB:.2f} + {receiver_cpu_s / SIZE_GIB:.2f}")


if __name__ == "__main__":
    main()
