"""The `shardex bench` group."""

import typer

from shardex.cli.bench_inference import bench_inference

app = typer.Typer(no_args_is_help=True, help="Measure a co-op.")
app.command("inference")(bench_inference)
