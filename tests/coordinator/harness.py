"""Real coordinators and nodes in the test's own event loop, on loopback and one SQLite store."""

import asyncio
import contextlib

from shardex.cluster.operator import Operator
from shardex.cluster.processes import PortAllocator
from shardex.coordinator.service import run_coordinator
from shardex.gateway.heartbeat import LoopMeter, send_heartbeats
from shardex.node.config import load_config
from shardex.node.runtime import open_node
from shardex.trust.identity import Role


class ControlPlane:
    def __init__(self, directory, coordinator_count):
        self.directory = directory
        self._allocator = PortAllocator()  # Its ports stay reserved only while it exists.
        self.ports = [self._allocator.allocate_port() for _ in range(coordinator_count)]
        self.store_path = directory / "store.sqlite"
        addresses = [f"127.0.0.1:{port}" for port in self.ports]
        self.operator = Operator.create(directory / "operator", addresses, f"sqlite://{self.store_path}")
        self._tasks = {}

    async def start_coordinator(self, index):
        name = f"coordinator-{index}"
        self.operator.provision_node(self.directory / name, Role.COORDINATOR, {"listen_port": self.ports[index]})
        return await self.run_node(name, run_coordinator)

    async def start_node(self, name, role=Role.MEMBER):
        self.operator.provision_node(self.directory / name, role, {})
        if role == Role.GATEWAY:
            return await self.run_node(
                name, lambda node: send_heartbeats(node, lambda: True, lambda: True, LoopMeter())
            )
        return await self.run_node(name)

    async def run_node(self, name, run_role=lambda _: asyncio.Event().wait()):
        """Start the node in the directory `name`, and return it once `open_node` has yielded."""
        started = asyncio.get_running_loop().create_future()

        async def serve():
            async with open_node(load_config(self.directory / name), self.directory / name) as node:
                started.set_result(node)
                await run_role(node)

        self._tasks[name] = task = asyncio.create_task(serve())
        await asyncio.wait([started, task], return_when=asyncio.FIRST_COMPLETED)
        if task.done():
            del self._tasks[name]
            task.result()
        return started.result()

    async def stop_node(self, name):
        task = self._tasks.pop(name)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def close(self):
        for name in reversed(list(self._tasks)):
            await self.stop_node(name)

    async def revoke(self, revocation):
        async with self.operator.open_registry() as registry:
            await registry.revoke(revocation)

    async def is_stored(self, revocation):
        async with self.operator.open_registry() as registry:
            return registry.has_revocation(revocation)

    def erase_store(self):
        """Stand in for the restoration of a backup that precedes every revocation."""
        for path in self.directory.glob(f"{self.store_path.name}*"):
            path.unlink()
