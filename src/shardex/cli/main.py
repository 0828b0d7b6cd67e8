"""The `shardex` command."""

import gc
import importlib
import sys
from typing import Annotated

import typer

from shardex.errors import ShardexError

# Each command is a function or a typer.Typer group, named as MODULE:ATTRIBUTE within shardex.cli.
# Only the module of the invoked command is imported, which keeps start-up short.
COMMANDS = {
    "up": "up:run_local_cluster",
    "demo": "demo:run_demo",
    "chat": "chat:run_chat",
    "proxy": "proxy:run_proxy",
    "status": "status:show_status",
    "balance": "status:show_balance",
    "publish": "models:run_publish",
    "unpublish": "models:run_unpublish",
    "fetch": "models:run_fetch",
    "audit": "evidence:app",
    "join": "roles:join_cooperative",
    "join-many": "up:run_member_group",
    "init": "setup:initialize_cooperative",
    "provision": "setup:provision_service",
    "coordinator": "roles:run_coordinator",
    "gateway": "roles:run_gateway",
    "replica": "roles:run_replica",
    "member": "roles:run_member",
    "selftest": "selftest:run_selftest",
    "invite": "invitations:create_invitations",
    "invitation": "invitations:app",
    "rotate": "rotation:app",
    "revoke": "administration:revoke_subject",
    "lift-suspension": "administration:lift_member_suspension",
    "configure": "administration:configure_cooperative",
    "service": "administration:service_app",
    "api-key": "keys:api_key_app",
    "publisher-key": "keys:publisher_key_app",
    "grant": "ledger:grant_credit",
    "transfer": "ledger:transfer_credit",
    "tainted": "ledger:list_tainted_requests",
    "check-ledger": "ledger:check_ledger",
    "store": "store:app",
    "faults": "faults:app",
    "bench": "bench:app",
    "cache": "cache:app",
}


def print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"shardex {version('shardex')}")
        raise typer.Exit


def accept_global_options(
    _: Annotated[bool, typer.Option("--version", callback=print_version, help="Print the version.")] = False,
) -> None:
    """Verified model shards and spot-checked inference among untrusted peers."""


def create_app(command_names: list[str]) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(accept_global_options)
    for name in command_names:
        module_name, attribute = COMMANDS[name].split(":")
        command = getattr(importlib.import_module(f"shardex.cli.{module_name}"), attribute)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name)
        else:
            app.command(name)(command)
    return app


def main() -> None:
    if sys.argv[1:2] == ["audit"]:
        from shardex.cli.node_main import set_thread_count

        set_thread_count(1)  # The judge runs its own threads, and those of BLAS would slow it 2.5-fold.
    invoked_names = [name for name in sys.argv[1:2] if name in COMMANDS]
    # Modules are never garbage, so no collection needs to scan them, during their import or at exit.
    gc.disable()
    app = create_app(invoked_names or list(COMMANDS))
    gc.freeze()
    gc.enable()
    try:
        app(prog_name="shardex")
    except (ShardexError, OSError) as error:
        sys.exit(f"error: {error}")
