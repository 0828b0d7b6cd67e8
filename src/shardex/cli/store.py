"""`shardex store`: set up and run the replicated store; back up and restore any store."""

import enum
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import typer

from shardex.accounting.revisions import decode_revision_offset, pin_revisions
from shardex.cli.node_main import run_until_signal
from shardex.cli.options import DataDirectoryOption, run_async
from shardex.cli.session import continue_in_own_session
from shardex.errors import InvalidInputError, NotFoundError
from shardex.node.config import load_config, parse_address, parse_size
from shardex.node.logs import configure_logging
from shardex.registry.access import expire_uncertain_access, has_uncertain_access
from shardex.registry.registry import Registry
from shardex.store.backup import BackupSummary, create_backup, restore_backup
from shardex.store.connect import load_store_credentials, open_store
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.interface import Store
from shardex.store.server.config import StoreNodeAddress
from shardex.store.server.guard import Action
from shardex.store.server.provisioning import create_store_cluster
from shardex.store.server.service import StoreNode
from shardex.store.versions import require_current_format
from shardex.trust.identity import Role

BACKUP_TIMEOUT_S = 120.0
_REISSUE_STEPS = """\
{} API keys and {} unused invitations have expired, because they may have been deleted or used after the backup.
Balances are kept. Now:
  - Create keys again, yours first: `shardex api-key create ACCOUNT --admin --save`. Members run `api-key claim`.
  - Send new invitations, also to members and publishers that enrolled after the backup. They keep their keys.
  - Repeat any later `service remove` and `publish`."""
_RESTORED_MODELS = """\
The backup publishes these models: {}.
A coordinator repeats each later `unpublish` that its data directory records. Check the result with `shardex status`."""
_OMITTED_FILES = """\
A backup holds balances, but not the receipt archive, which `tainted` and the lookup of past requests need.
That is in archive/ of the coordinators and replicas. Model files and large evidence files are on the replicas."""

app = typer.Typer(no_args_is_help=True, help="Run, back up and restore the store.")

TrustedDirectoryOption = Annotated[
    Path, typer.Option("--data-dir", metavar="DIR", help="A coordinator's data directory, which names the store.")
]


class GuardOverride(enum.StrEnum):
    RESUME = "resume"
    RESET_MEMBERSHIP = "reset-membership"


@app.command("init")
def initialize_cluster(
    nodes: Annotated[
        list[str], typer.Option("--node", metavar="HOST:PORT", help="Give 3. Each uses PORT, PORT+1 and PORT+2.")
    ],
    output_directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR")],
) -> None:
    """Create the certificates and configuration of 3 store nodes."""
    cluster = create_store_cluster(output_directory, [_parse_node_address(node) for node in nodes])
    for node, directory in zip(nodes, cluster.config_directories, strict=True):
        print(f"Copy {directory} to {node} and run: shardex store run --config-dir {directory.name} --data-dir DIR")
    print(f"Store URL: {cluster.url}")
    print(f"Client credentials: {output_directory / CREDENTIALS_FILE_NAME}")
    print(f"Commands and services use this store once you run `shardex init --data-dir {output_directory}`.")


@app.command("run")
def run_store_node(
    config_directory: Annotated[
        Path, typer.Option("--config-dir", metavar="DIR", help="This node's directory from `shardex store init`.")
    ],
    data_directory: DataDirectoryOption,
    listen_host: Annotated[str, typer.Option(help="The address to bind. Default: the node's host.")] = "",
    override_guard: Annotated[
        GuardOverride | None, typer.Option(help="Start from this disk without asking the peers. May lose writes.")
    ] = None,
    quota: Annotated[str, typer.Option(metavar="SIZE", help="etcd's size at which requests get 503.")] = "8GiB",
) -> None:
    """Run one store node: etcd with TLS, compaction and the start-up guard."""
    configure_logging("info", Role.STORE, config_directory.name, None)

    async def serve() -> None:
        node = StoreNode(
            config_directory.absolute(), data_directory.absolute(), listen_host, parse_size(quota, "--quota")
        )
        await node.run(Action[override_guard.name] if override_guard else None)

    run_until_signal(serve())


@app.command("backup")
def back_up_store(file: Path, data_directory: TrustedDirectoryOption) -> None:
    """Write a consistent copy of the running store to FILE."""
    url = _get_store_url(data_directory)
    if url.startswith("sqlite://") and not Path(url.removeprefix("sqlite://")).exists():
        raise NotFoundError(f"store url={url} does not exist")
    continue_in_own_session()  # The store reuses no space during the read, so that must not be paused.

    async def expire_access_and_back_up(store: Store, path: Path) -> BackupSummary:
        # A backup has no revisions, so it cannot show which keys precede a rollback that no coordinator has handled.
        if await has_uncertain_access(registry := Registry(store)):
            await require_current_format(store)
            counts = await expire_uncertain_access(registry)
            print("The store has lost writes, so {} API keys and {} unused invitations have expired.".format(*counts))
        return await create_backup(store, path, pin_revisions, decode_revision_offset)

    summary = run_async(_transfer_backup(expire_access_and_back_up, url, data_directory, file))
    print(f"Wrote {summary.key_count} keys ({summary.size_bytes} bytes) to {file}")
    print(f"{_OMITTED_FILES}\nCopy those separately.")


@app.command("restore")
def restore_store(
    file: Path,
    data_directory: TrustedDirectoryOption,
    keeps_access: Annotated[
        bool, typer.Option("--keep-access", help="Keep keys and invitations valid: nothing changed after the backup.")
    ] = False,
) -> None:
    """Copy FILE into an empty store. Stop the coordinators, gateways and replicas first."""

    async def restore_and_expire_access(store: Store, path: Path) -> BackupSummary:
        summary = await restore_backup(store, path, is_rollback=not keeps_access)
        print(f"Restored {summary.key_count} keys from {file}")
        print(f"{_OMITTED_FILES}\nIf every copy was lost, put yours back before you start the services.")
        if not keeps_access:
            registry = Registry(store)
            print(_REISSUE_STEPS.format(*await expire_uncertain_access(registry)))
            await registry.models.refresh()
            if registry.models.rows:
                print(_RESTORED_MODELS.format(", ".join(map(repr, sorted(registry.models.rows)))))
        return summary

    run_async(_transfer_backup(restore_and_expire_access, _get_store_url(data_directory), data_directory, file))


async def _transfer_backup(
    function: Callable[[Store, Path], Awaitable[BackupSummary]], url: str, data_directory: Path, file: Path
) -> BackupSummary:
    credentials = load_store_credentials(data_directory)
    store = open_store(url, credentials, BACKUP_TIMEOUT_S, is_quota_exempt=True, can_migrate=False)
    try:
        return await function(store, file)
    finally:
        await store.close()


def _get_store_url(data_directory: Path) -> str:
    if url := load_config(data_directory).store_url:
        return url
    raise InvalidInputError(f"--data-dir {data_directory} has no store_url; use a coordinator's data directory")


def _parse_node_address(text: str) -> StoreNodeAddress:
    address = parse_address(text)
    if address.port + 2 > 65535:
        raise InvalidInputError(f"--node {text} needs ports {address.port} to {address.port + 2}")
    return StoreNodeAddress(address.host, address.port, address.port + 1, address.port + 2)
