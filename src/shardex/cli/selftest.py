"""`shardex selftest`."""

import asyncio
import secrets
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from shardex.cli.options import JsonOption, print_json, run_async
from shardex.cluster.client import open_client_node
from shardex.errors import VerificationError
from shardex.manifest.schema import DEFAULT_KV_DTYPE
from shardex.member.selftest import SelftestResult, check_block
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.execution.block import Block
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.node.loading import load_block
from shardex.node.runtime import Node

LOCAL_BLOCK_COUNT = 4


def run_selftest(
    model: Annotated[
        str, typer.Option(help="A published model with --cluster; otherwise a Hub name or directory.")
    ] = "",
    cluster_path: Annotated[
        Path | None, typer.Option("--cluster", metavar="FILE", help="With --model, fetch it from this co-op.")
    ] = None,
    drift: Annotated[float, typer.Option(min=0, max=0.5, help="Inject this relative error.")] = 0.0,
    is_json: JsonOption = False,
) -> None:
    """Predict whether this machine's arithmetic passes audits. Without --model, it tests a generated model."""
    seed = secrets.randbits(62)
    if model and cluster_path:
        results = run_async(_check_published_model(cluster_path, model, drift, seed))
    elif model:
        results = _check_directory(resolve_model_directory(model), drift, seed)
    else:
        with tempfile.TemporaryDirectory() as directory:
            write_standin(Path(directory), "small", 0)
            results = _check_directory(Path(directory), drift, seed)
    failures = [result for result in results if result.failure]
    if is_json:
        print_json({"is_passed": not failures, "blocks": [result._asdict() for result in results]})
    else:
        for result in results:
            outcome = "FAIL" if result.failure else "pass"
            print(
                f"block {result.block_index}: {outcome}, score {result.max_score:.1e}, floor {result.tolerance_floor}"
            )
        if not failures:
            print("This machine is expected to pass audits.")
    if failures:
        raise VerificationError(f"audits would fail on block {failures[0].block_index}: {failures[0].failure}")


def _check_directory(directory: Path, drift: float, seed: int) -> list[SelftestResult]:
    manifest, tensors = open_model(directory, LOCAL_BLOCK_COUNT, kv_dtype=DEFAULT_KV_DTYPE)
    return [
        check_block(Block(manifest, index, tensors, drift), Block(manifest, index, tensors), seed)
        for index in range(len(manifest.blocks))
    ]


async def _check_published_model(cluster_path: Path, name: str, drift: float, seed: int) -> list[SelftestResult]:
    async def check_published_block(node: Node, index: int) -> SelftestResult:
        reference_block = await load_block(node, manifest, index)
        block = await load_block(node, manifest, index, drift) if drift else reference_block
        return await asyncio.to_thread(check_block, block, reference_block, seed)

    async with open_client_node(cluster_path) as node:
        manifest = await node.resolve_model(name)
        return [await check_published_block(node, index) for index in range(len(manifest.content.blocks))]
