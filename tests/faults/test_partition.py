import concurrent.futures
import socket
import subprocess
import sys

import pytest

from shardex.testing.faults.partition import partition_node

SERVER_PROGRAM = """
import socket
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], flush=True)
while True:
    listener.accept()[0].close()
"""


@pytest.mark.skipif(sys.platform != "linux", reason="partitions need Linux")
def test_partition_drops_packets_until_it_heals():
    with subprocess.Popen([sys.executable, "-c", SERVER_PROGRAM], stdout=subprocess.PIPE) as server:
        try:
            address = ("127.0.0.1", int(server.stdout.readline()))
            with concurrent.futures.ThreadPoolExecutor() as executor:
                partition = executor.submit(partition_node, [server.pid], [], 0, 2.0)
                with pytest.raises(TimeoutError):
                    while not concurrent.futures.wait([partition], 0.05).done:
                        socket.create_connection(address, 0.5).close()
                partition.result()
            socket.create_connection(address, 30).close()
        finally:
            server.kill()
