"""The `shardex bench` group."""

import typer

from shardex.cli.bench_inference import bench_inference
from shardex.cli.bench_storm import bench_storm, run_storm_joiners

app = typer.Typer(no_args_is_help=True, help="Measure a co-op.")
app.command("inference")(bench_inference)
app.command("storm")(bench_storm)
app.command("storm-joiners")(run_storm_joiners)
