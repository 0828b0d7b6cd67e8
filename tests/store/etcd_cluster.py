"""Three store nodes on loopback, each run by `shardex store run`."""

import asyncio
import contextlib
import subprocess
from pathlib import Path

import grpc
import psutil
from aetcd import rpc

from shardex.cluster.processes import PortAllocator
from shardex.errors import NotFoundError, UnavailableError
from shardex.store.connect import open_store
from shardex.store.etcd import open_channel, read_store_id
from shardex.store.server.config import StoreNodeAddress
from shardex.store.server.process import find_etcd
from shardex.store.server.provisioning import create_store_cluster
from tests.support import COMMAND, skip_missing_dependency

START_TIMEOUT_S = 90
_SHARED_ALLOCATOR = PortAllocator()  # Its ports stay reserved only while it exists.


def find_free_ports(count):
    return [_SHARED_ALLOCATOR.allocate_port() for _ in range(count)]


def require_etcd():
    """Skip the test on a machine without etcd. CI fails earlier, in `make etcd`."""
    try:
        find_etcd()
    except NotFoundError as error:
        skip_missing_dependency(str(error))


class EtcdCluster:
    def __init__(self, directory: Path, arguments=()):
        self.arguments = arguments
        require_etcd()
        self._allocator = PortAllocator()  # It keeps other tests off the ports of a stopped node.
        ports = [self._allocator.allocate_port() for _ in range(9)]
        self.directory = directory
        self.addresses = [StoreNodeAddress("127.0.0.1", *ports[offset : offset + 3]) for offset in (0, 3, 6)]
        self.cluster = create_store_cluster(directory / "config", self.addresses)
        self.processes = {}

    def __enter__(self):
        self.start_nodes(0, 1, 2)
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)

    def move_node(self, index):
        """Give a stopped cluster's node new ports, as `store init` with another host does."""
        self.addresses[index] = StoreNodeAddress("127.0.0.1", *(self._allocator.allocate_port() for _ in range(3)))
        self.cluster = create_store_cluster(self.directory / "config", self.addresses)

    def get_data_directory(self, index):
        return self.directory / f"data-{index}"

    def read_log(self, index):
        return (self.directory / f"node-{index}.log").read_text()

    def start_nodes(self, *indexes, arguments=()):
        for index in indexes:
            command = [*COMMAND, "store", "run", "--config-dir", self.cluster.config_directories[index]]
            command += ["--data-dir", self.get_data_directory(index), *self.arguments, *arguments]
            with open(self.directory / f"node-{index}.log", "w") as log_file:
                self.processes[index] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def get_etcd_processes(self, index):
        return psutil.Process(self.processes[index].pid).children()

    def kill_nodes(self, *indexes):
        children = [child for index in indexes for child in self.get_etcd_processes(index)]
        for process in [*(self.processes[index] for index in indexes), *children]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for index in indexes:
            self.processes.pop(index).wait()

    def open_store(self, *indexes, timeout_s=5.0, is_quota_exempt=False):
        addresses = [self.addresses[index].client_address for index in indexes or range(3)]
        return open_store("etcd://" + ",".join(addresses), self.cluster.credentials, timeout_s, is_quota_exempt)

    async def wait_until_serving(self, *indexes):
        for index in indexes or range(3):
            store = self.open_store(index, timeout_s=START_TIMEOUT_S)
            try:
                await store.read()
            except UnavailableError as error:
                raise AssertionError(f"node index={index} is not serving:\n{self.read_log(index)}") from error
            finally:
                await store.close()

    async def wait_for_store_id(self):
        """The leader writes the ID shortly after etcd first answers. After that, only clients change the revision."""
        await self.wait_until_serving()
        address = self.addresses[0].client_address
        async with open_channel(address, self.cluster.credentials) as channel, asyncio.timeout(START_TIMEOUT_S):
            while True:
                with contextlib.suppress(grpc.aio.AioRpcError):
                    store_id, _ = await read_store_id(channel, START_TIMEOUT_S)
                    if store_id:
                        return
                await asyncio.sleep(0.1)

    async def find_leader(self):
        async with asyncio.timeout(START_TIMEOUT_S):
            while True:
                for index in self.processes:
                    async with open_channel(self.addresses[index].client_address, self.cluster.credentials) as channel:
                        status = await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=10)
                    if status.leader == status.header.member_id:
                        return index
