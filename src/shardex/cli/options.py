"""Options and output functions that several commands share."""

import datetime
from collections.abc import Coroutine
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
import typer
import uvloop

ResultT = TypeVar("ResultT")

DAY_S = 86400
DEFAULT_MEMBER_DIRECTORY = Path("~/.shardex")
CLUSTER_OPTION = typer.Option("--cluster", envvar="SHARDEX_CLUSTER", metavar="FILE", help="The co-op's cluster.json.")
ClusterOption = Annotated[Path, CLUSTER_OPTION]
DataDirectoryOption = Annotated[
    Path, typer.Option("--data-dir", envvar="SHARDEX_DATA_DIR", metavar="DIR", help="The data directory.")
]
ApiKeyOption = Annotated[
    str | None, typer.Option("--api-key", envvar="SHARDEX_API_KEY", help="Default: the key in the cluster file.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
SetOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A node configuration key; repeatable.")
]


def run_async(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    return uvloop.run(coroutine)


def format_time(time_s: float) -> str:
    return datetime.datetime.fromtimestamp(time_s, datetime.UTC).isoformat(timespec="seconds")


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def print_rows(rows: list[dict[str, object]], is_json: bool) -> None:
    if is_json:
        print_json({"data": rows})
    else:
        for row in rows:
            print("  ".join(f"{key}={value}" for key, value in row.items() if value not in (None, "")))
