"""`shardex publish`, `shardex unpublish` and `shardex fetch`."""

from pathlib import Path
from typing import Annotated

import typer
from rich import progress
from rich.console import Console

from shardex.cli.options import ClusterOption, JsonOption, print_json, run_async
from shardex.cluster.client import open_client_node, open_publisher_node
from shardex.cluster.description import read_cluster_file
from shardex.manifest.schema import DEFAULT_KV_DTYPE, KvDtype, Quantization, VerifiedManifest, WireDtype
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.checkpoints.packing import PackingOptions
from shardex.node.export import export_model
from shardex.node.messages import GetModelCommandId, UnpublishModel
from shardex.node.publishing import publish_model
from shardex.registry.commands import Command


def run_publish(
    model: Annotated[str, typer.Argument(metavar="HUB_NAME_OR_PATH", help="A safetensors model or a GGUF file.")],
    cluster_path: ClusterOption,
    name: Annotated[str | None, typer.Option(help="The name that clients use. Default: HUB_NAME_OR_PATH.")] = None,
    block_count: Annotated[int | None, typer.Option("--blocks", help="4 to 8. Default: chosen by size.")] = None,
    credit_per_token: Annotated[int, typer.Option(help="Paid to each block's member per position.")] = 1,
    quantization: Annotated[
        Quantization | None,
        typer.Option("--quantize", help="Q8_0 or Q4_0. The default name gets :q8 or :q4."),
    ] = None,
    draft_model: Annotated[
        str | None, typer.Option(metavar="HUB_NAME_OR_PATH", help="A small model with the same tokenizer, for drafts.")
    ] = None,
    wire_dtype: Annotated[
        WireDtype | None, typer.Option(help="Of activations between members. Default: int16; with experts, float32.")
    ] = None,
    kv_dtype: Annotated[
        KvDtype, typer.Option(help="Of members' KV caches. int16 halves them, if the model can be audited with it.")
    ] = DEFAULT_KV_DTYPE,
    is_immediate: Annotated[
        bool, typer.Option("--immediate", help="Retire the name's previous manifest before this one is servable.")
    ] = False,
    allows_revoked_weights: Annotated[
        bool, typer.Option("--allow-revoked-weights", help="Although a revoked manifest has this name and weights.")
    ] = False,
    is_json: JsonOption = False,
) -> None:
    """Sign a model and upload it. Returns once the replicas hold it."""

    async def publish_directory() -> VerifiedManifest:
        async with open_publisher_node(cluster_path) as node:
            with _create_progress_bar() as bar:
                task_id = bar.add_task("hashing", total=None)
                return await publish_model(
                    node,
                    directory,
                    default_name if name is None else name,
                    PackingOptions(
                        block_count,
                        credit_per_token,
                        wire_dtype=wire_dtype,
                        kv_dtype=kv_dtype,
                        quantization=quantization,
                        draft_directory=draft_directory,
                    ),
                    lambda phase, completed, total: bar.update(
                        task_id, description=phase, completed=completed, total=total
                    ),
                    is_immediate,
                    allows_revoked_weights,
                )

    default_name = f"{model}:{quantization}" if quantization else model
    read_cluster_file(cluster_path)  # Fails before a long download.
    directory = resolve_model_directory(model)
    draft_directory = resolve_model_directory(draft_model) if draft_model else None
    _print_manifest("Published", run_async(publish_directory()), is_json)


def run_unpublish(
    name: Annotated[str, typer.Argument(metavar="MODEL", help="A name that this publisher's key owns.")],
    cluster_path: ClusterOption,
) -> None:
    """Stop serving a model without revoking it. Running requests finish, and their credit is paid."""

    async def unpublish_model() -> None:
        async with open_publisher_node(cluster_path) as node:
            command = Command(await node.call_coordinator(GetModelCommandId(name)))
            await node.call_coordinator(UnpublishModel(name, command))

    run_async(unpublish_model())
    print(f"Unpublished {name}")


def run_fetch(
    model: Annotated[str, typer.Argument(metavar="MODEL", help="A model name or a manifest ID.")],
    output_directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR", help="Must be absent or empty.")],
    cluster_path: ClusterOption,
    is_json: JsonOption = False,
) -> None:
    """Download a model from its peers, verified, into a directory that transformers loads."""

    async def fetch_model() -> VerifiedManifest:
        async with open_client_node(cluster_path) as node:
            manifest = await node.resolve_model(model)
            with _create_progress_bar() as bar:
                task_id = bar.add_task("downloading", total=None)
                await export_model(
                    node,
                    manifest,
                    output_directory,
                    lambda state: bar.update(task_id, completed=state.verified_bytes, total=state.total_bytes),
                )
            return manifest

    _print_manifest("Fetched", run_async(fetch_model()), is_json)


def _create_progress_bar() -> progress.Progress:
    console = Console(stderr=True)
    return progress.Progress(
        progress.TextColumn("{task.description}"),
        progress.BarColumn(),
        progress.DownloadColumn(binary_units=True),
        progress.TransferSpeedColumn(),
        progress.TimeRemainingColumn(),
        console=console,
        transient=True,
        disable=not console.is_terminal,
    )


def _print_manifest(action: str, manifest: VerifiedManifest, is_json: bool) -> None:
    content = manifest.content
    size_bytes = sum(file.size_bytes for file in content.files)
    if is_json:
        print_json(
            {
                "name": content.name,
                "manifest_id": manifest.manifest_id,
                "signer_id": content.signer_id,
                "block_count": len(content.blocks),
                "size_bytes": size_bytes,
            }
        )
    else:
        print(f"{action} {content.name}: {len(content.blocks)} blocks, {size_bytes / 2**20:,.1f} MiB")
        print(f"manifest {manifest.manifest_id}\nsigner   {content.signer_id}")
