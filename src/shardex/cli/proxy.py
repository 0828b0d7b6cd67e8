"""`shardex proxy`."""

import asyncio
import signal
from typing import Annotated

import typer

from shardex.cli.options import ApiKeyOption, ClusterOption, run_async
from shardex.cluster.description import read_cluster_file
from shardex.proxy.server import PLACEHOLDER_KEY, serve_proxy

DEFAULT_PORT = 8420


def run_proxy(
    cluster_path: ClusterOption,
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1; 0 selects a free one.")] = DEFAULT_PORT,
    api_key: ApiKeyOption = None,
) -> None:
    """Serve the co-op's API on this machine, and continue the answers whose gateway is lost."""
    description = read_cluster_file(cluster_path)

    async def serve_until_stopped() -> None:
        stopped = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stopped.set)
        async with serve_proxy(description, api_key or description.api_key, port) as url:
            typer.echo(f"The API and the status page are at {url}")
            typer.echo(f"OpenAI clients:    OPENAI_BASE_URL={url}/v1 OPENAI_API_KEY={PLACEHOLDER_KEY}")
            typer.echo(f"Anthropic clients: ANTHROPIC_BASE_URL={url} ANTHROPIC_API_KEY={PLACEHOLDER_KEY}")
            await stopped.wait()

    run_async(serve_until_stopped())
