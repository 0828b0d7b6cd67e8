"""How a command reaches the registry."""

from collections.abc import Awaitable, Callable
from pathlib import Path

from shardex.cli.options import ResultT, run_async
from shardex.cluster.operator import Operator
from shardex.registry.registry import Registry


def run_with_registry(cluster_path: Path, function: Callable[[Registry], Awaitable[ResultT]]) -> ResultT:
    async def run_function() -> ResultT:
        async with Operator.from_cluster_file(cluster_path).open_registry() as registry:
            return await function(registry)

    return run_async(run_function())
