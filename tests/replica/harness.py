"""A coordinator, a publisher and replicas in the test's event loop. Each loopback address is one machine."""

import asyncio
import shutil

from shardex.cache.layout import get_shard_keys
from shardex.cluster.client import provision_publisher
from shardex.model.standin import write_standin
from shardex.node.publishing import publish_model
from shardex.replica.service import run_replica
from shardex.trust.identity import Role
from tests.coordinator.harness import ControlPlane
from tests.support import wait_until


class ReplicaPlane(ControlPlane):
    def __init__(self, directory):
        super().__init__(directory, 1)
        self.replicas = {}

    async def start(self):
        self.coordinator = await self.start_coordinator(0)
        self.registry = self.coordinator.registry
        self.publisher = await self.start_publisher("publisher")

    async def start_publisher(self, name):
        await provision_publisher(self.operator, self.registry, self.directory / name)
        return await self.run_node(name)

    async def start_replica(self, name, machine_index=1, **settings):
        settings = {"listen_host": f"127.0.0.{machine_index}", "max_cores": 1, **settings}
        self.operator.provision_node(self.directory / name, Role.REPLICA, settings)
        self.replicas[name] = node = await self.run_node(name, run_replica)
        await wait_until(lambda: node.address in [each.address for each in self.registry.services.rows.values()])
        return node

    async def start_replicas(self, names, **settings):
        await asyncio.gather(*(self.start_replica(name, **settings) for name in names))

    async def restart_replica(self, name, **settings):
        await self.stop_node(name)
        return await self.start_replica(name, **settings)

    async def erase_cache(self, name):
        await self.stop_node(name)
        shutil.rmtree(self.directory / name / "cache")

    async def publish(self, index=0):
        write_standin(directory := self.directory / f"model-{index}", "tiny", index)
        manifest = await publish_model(self.publisher, directory, f"model-{index}")
        await self.registry.refresh()
        return manifest

    def list_shards(self, *names):
        """Return the names of the verified shards of the replicas `names`."""
        return {path.name for name in names for path in (self.directory / name / "cache").iterdir()}

    def get_metric(self, name):
        return (
            next(each for each in self.coordinator.metrics.collect() if each.name == f"shardex_{name}").samples[0].value
        )

    async def wait_until_redundant(self):
        await wait_until(lambda: self.get_metric("degraded_segments") == 0)


def list_shard_names(*manifests):
    return {key.file_name for each in manifests for file in each.content.files for key in get_shard_keys(each, file)}
