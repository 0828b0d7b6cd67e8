"""The `shardex` command."""

import importlib
import sys

import typer

from shardex.errors import ShardexError

# Each command is a function or a typer.Typer group, named as MODULE:ATTRIBUTE within shardex.cli.
# Only the module of the invoked command is imported, which keeps start-up short.
COMMANDS: dict[str, str] = {
    "store": "store:app",
}


def create_app(command_names: list[str]) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback(help="Verified model shards and spot-checked inference among untrusted peers.")(lambda: None)
    for name in command_names:
        module_name, attribute = COMMANDS[name].split(":")
        command = getattr(importlib.import_module(f"shardex.cli.{module_name}"), attribute)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name)
        else:
            app.command(name)(command)
    return app


def main() -> None:
    invoked_names = [name for name in sys.argv[1:2] if name in COMMANDS]
    try:
        create_app(invoked_names or list(COMMANDS))(prog_name="shardex")
    except (ShardexError, OSError) as error:
        sys.exit(f"error: {error}")
