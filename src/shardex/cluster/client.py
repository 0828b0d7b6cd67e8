"""Short-lived nodes and store connections for commands."""

import asyncio
import contextlib
import shutil
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from shardex.cluster.description import locate_cluster_file, read_cluster_file
from shardex.cluster.operator import Operator
from shardex.errors import InvalidInputError, UnavailableError
from shardex.node.config import NodeConfig, load_config
from shardex.node.directory import NodeDirectory
from shardex.node.runtime import Node, open_node
from shardex.registry.records import PublisherRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Role

CONNECT_TIMEOUT_S = 20.0


def open_registry(cluster_path: Path) -> contextlib.AbstractAsyncContextManager[Registry]:
    return Operator.from_cluster_file(cluster_path).open_registry()


def get_publisher_directory(cluster_path: Path) -> Path:
    publisher_directory = read_cluster_file(cluster_path).publisher_dir
    if not publisher_directory:
        raise InvalidInputError(f"{cluster_path} has no publisher_dir; see `shardex publisher-key --help`")
    return locate_cluster_file(cluster_path).parent / publisher_directory


async def provision_publisher(operator: Operator, registry: Registry, directory: Path) -> NodeConfig:
    """Enrol the operator's own publisher key, which is created in `directory` if necessary."""
    signer_id, config = operator.provision_node(directory, Role.PUBLISHER, {"outbound_only": True})
    await registry.publishers.insert(signer_id, PublisherRecord(time.time()))
    return config


@contextlib.asynccontextmanager
async def open_publisher_node(cluster_path: Path) -> AsyncIterator[Node]:
    """Run the cluster file's publisher, whose identity signs manifests."""
    directory = get_publisher_directory(cluster_path)
    if read_cluster_file(cluster_path).operator_dir:
        operator = Operator.from_cluster_file(cluster_path)
        async with operator.open_registry() as registry:
            await provision_publisher(operator, registry, directory)
    async with connect_node(load_config(directory), directory) as node:
        yield node


@contextlib.asynccontextmanager
async def open_client_node(cluster_path: Path) -> AsyncIterator[Node]:
    """Run a node that can download. An operator's has a temporary identity; a member's shares that of the member."""
    description = read_cluster_file(cluster_path)
    if description.publisher_dir and not description.operator_dir:
        async with open_publisher_node(cluster_path) as node:
            yield node
        return
    with tempfile.TemporaryDirectory(prefix="shardex-") as directory:
        if description.operator_dir:
            operator = Operator.from_cluster_file(cluster_path)
            _, config = operator.provision_node(Path(directory), Role.MEMBER, {"outbound_only": True})
        else:
            config = _copy_member_credentials(locate_cluster_file(cluster_path).parent, Path(directory))
        async with connect_node(config, Path(directory)) as node:
            yield node


def _copy_member_credentials(member_directory: Path, directory: Path) -> NodeConfig:
    """The member may be running, so its own directory and ports cannot be used."""
    source = NodeDirectory(member_directory)
    if not source.certificate_path.exists():
        raise InvalidInputError(
            f"only enrolled nodes can download, and {member_directory} holds none; use the cluster file in the "
            "directory of an operator, a publisher or a member, which `shardex api-key claim` writes"
        )
    for path in (*source.credential_paths, source.trust_path):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(path, directory)
    return NodeConfig(role=Role.MEMBER, coordinators=load_config(member_directory).coordinators, outbound_only=True)


@contextlib.asynccontextmanager
async def connect_node(config: NodeConfig, directory: Path) -> AsyncIterator[Node]:
    """Like `open_node`, but raise UnavailableError instead of waiting indefinitely for a coordinator."""
    async with contextlib.AsyncExitStack() as resources:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                node = await resources.enter_async_context(open_node(config, directory))
        except TimeoutError:
            raise UnavailableError(
                f"no coordinator at {', '.join(config.coordinators)} granted a lease within {CONNECT_TIMEOUT_S:g} s"
            ) from None
        yield node
