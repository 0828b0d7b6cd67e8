"""`shardex api-key` and `shardex publisher-key`."""

import re
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from shardex.accounting.closed_accounts import open_closed_accounts
from shardex.accounting.operations import MAX_GRANTED_CREDIT
from shardex.accounting.transfers import transfer_credit
from shardex.cli.options import (
    DAY_S,
    DEFAULT_MEMBER_DIRECTORY,
    ClusterOption,
    DataDirectoryOption,
    JsonOption,
    format_time,
    print_json,
    print_rows,
    run_async,
)
from shardex.cli.registry_access import run_with_registry
from shardex.cluster.description import (
    API_AUTHORITY_FILE_NAME,
    CLUSTER_FILE_NAME,
    ClusterDescription,
    locate_cluster_file,
    read_cluster_file,
    write_cluster_file,
)
from shardex.errors import InsufficientCreditError, InvalidInputError
from shardex.files import write_atomically
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.node.config import load_config
from shardex.node.directory import NodeDirectory
from shardex.node.enrolment import accept_invitation, call_coordinator_once, enrol_node, replace_invitation
from shardex.node.messages import GetApiKeyCommandId, ReplaceMemberApiKey
from shardex.registry.access import compute_secret_digest, generate_api_key, list_account_ids
from shardex.registry.commands import Command
from shardex.registry.records import ApiKeyRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Role, expand_id, resolve_id
from shardex.trust.revocation import Revocation, RevocationKind

KEY_ID_LENGTH = 16  # A key's ID is this prefix of its digest.

api_key_app = typer.Typer(no_args_is_help=True, help="Create, list and delete API keys.")
publisher_key_app = typer.Typer(
    no_args_is_help=True, help="Keys that sign manifests. The operator's own is created by its first `publish`."
)


@api_key_app.command("create")
def create_api_key(
    account_id: Annotated[str, typer.Argument(metavar="ACCOUNT", help="The account that pays for the key's requests.")],
    cluster_path: ClusterOption,
    is_admin: Annotated[bool, typer.Option("--admin", help="May grant credit and read every request.")] = False,
    should_save: Annotated[
        bool, typer.Option("--save", help="Also make it the cluster file's api_key or admin_key.")
    ] = False,
    valid_days: Annotated[float | None, typer.Option(min=0, max=36500, help="Default: no expiry.")] = None,
    max_credit: Annotated[
        int | None,
        typer.Option(
            min=1, max=MAX_GRANTED_CREDIT, help="A spending cap, which is set aside from the account's credit now."
        ),
    ] = None,
) -> None:
    """Print a new API key. The co-op stores only its digest."""
    if not re.fullmatch(r"[\w.@-]{1,64}", account_id, re.ASCII) or account_id == TREASURY_ACCOUNT_ID:
        raise InvalidInputError(
            f"account={account_id!r} must be 1 to 64 letters, digits or _.@- and not {TREASURY_ACCOUNT_ID!r}"
        )
    if is_admin and max_credit:
        raise InvalidInputError("--max-credit cannot limit an admin key, which can grant credit")
    api_key, now_s = generate_api_key(), time.time()
    digest = compute_secret_digest(api_key)
    record = ApiKeyRecord(account_id, is_admin, now_s, None if valid_days is None else now_s + valid_days * DAY_S)

    async def add_key(registry: Registry) -> None:
        owner_id = expand_id(account_id, await list_account_ids(registry))
        if not max_credit:
            await registry.api_keys.insert(digest, replace(record, account_id=owner_id))
            return
        # The key comes first: after an interruption, deleting it returns the credit.
        capped_id = f"{owner_id}:{digest[:KEY_ID_LENGTH]}"
        capped = replace(record, account_id=capped_id, owner_id=owner_id, max_credit=max_credit)
        await registry.api_keys.insert(digest, capped)
        try:
            await transfer_credit(registry.store, owner_id, capped_id, max_credit)
        except InsufficientCreditError:
            await registry.api_keys.delete(digest)
            raise

    run_with_registry(cluster_path, add_key)
    if should_save:
        description = read_cluster_file(cluster_path)
        setattr(description, "admin_key" if is_admin else "api_key", api_key)
        write_cluster_file(locate_cluster_file(cluster_path), description)
    print(api_key)


@api_key_app.command("list")
def list_api_keys(cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the keys by ID."""

    async def read_keys(registry: Registry) -> list[dict[str, object]]:
        return [
            {
                "id": digest[:KEY_ID_LENGTH],
                "account_id": key.account_id,
                "is_admin": key.is_admin,
                "expires_at": key.expires_at_s and format_time(key.expires_at_s),
                "max_credit": key.max_credit,
            }
            for digest, key in sorted(registry.api_keys.rows.items(), key=lambda item: item[1].created_at_s)
        ]

    print_rows(run_with_registry(cluster_path, read_keys), is_json)


@api_key_app.command("delete")
def delete_api_key(key_id: Annotated[str, typer.Argument(metavar="ID_OR_KEY")], cluster_path: ClusterOption) -> None:
    """Make every gateway refuse a key. Its account keeps its credit, and regains what a capped key has left."""
    prefix = key_id if re.fullmatch("[0-9a-f]{12,64}", key_id) else compute_secret_digest(key_id)

    async def delete_key(registry: Registry) -> None:
        digest = resolve_id("API key", prefix, registry.api_keys.rows)
        key = registry.api_keys.rows[digest]
        if key.owner_id:  # First, so that an interruption strands no credit.
            await open_closed_accounts(registry.store).put(key.account_id, key.owner_id)
        await registry.api_keys.delete(digest)
        print(f"Deleted API key {digest[:KEY_ID_LENGTH]}")
        if key.owner_id:
            credit = await transfer_credit(registry.store, key.account_id, key.owner_id, None)
            print(f"Returned {credit:,} to {key.owner_id}; what gateways still hold follows, as do later refunds")

    run_with_registry(cluster_path, delete_key)


@api_key_app.command("claim")
def claim_member_api_key(
    data_directory: DataDirectoryOption = DEFAULT_MEMBER_DIRECTORY, is_json: JsonOption = False
) -> None:
    """As a member, get a key that spends your settled credit. It replaces your previous key."""
    directory = NodeDirectory(data_directory.expanduser())
    config, api_key = load_config(directory.path), generate_api_key()
    credentials = directory.load_credentials()
    command = Command(run_async(call_coordinator_once(directory, config, credentials, GetApiKeyCommandId())))
    request = ReplaceMemberApiKey(compute_secret_digest(api_key), command)
    api = run_async(call_coordinator_once(directory, config, credentials, request))
    cluster_path = directory.path / CLUSTER_FILE_NAME
    write_cluster_file(cluster_path, ClusterDescription(api.urls, api_key, api_authority_pem=api.authority_pem))
    authority_path = directory.path / API_AUTHORITY_FILE_NAME
    if api.authority_pem:
        write_atomically(authority_path, api.constrained_authority_pem.encode())
    if is_json:
        print_json({"api_urls": api.urls, "api_key": api_key, "api_authority_pem": api.constrained_authority_pem})
    else:
        print(f"API key: {api_key}\nAPI: {' '.join(api.urls)}\nTry: shardex balance --cluster {cluster_path}")
        if api.authority_pem:
            print(f"Other clients must trust {authority_path}; the volunteer guide shows how")


@publisher_key_app.command("enrol")
def enrol_publisher(invitation: str, data_directory: DataDirectoryOption) -> None:
    """Create a publisher key in DIR, and enrol it with an invitation from `shardex invite --role publisher`."""
    run_async(replace_invitation(data_directory, Role.PUBLISHER, invitation))
    signer_id = accept_invitation(data_directory, Role.PUBLISHER, invitation, {"outbound_only": True})
    run_async(enrol_node(NodeDirectory(data_directory), load_config(data_directory)))
    cluster_path = Path(data_directory, CLUSTER_FILE_NAME)
    write_cluster_file(cluster_path, ClusterDescription(publisher_dir="."))
    print(f"Enrolled signer {signer_id}\nPublish with: shardex publish MODEL --cluster {cluster_path}")


@publisher_key_app.command("list")
def list_publishers(cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the enrolled signers and their models. `shardex revoke --signer ID` withdraws one."""

    async def read_publishers(registry: Registry) -> list[dict[str, object]]:
        return [
            {
                "signer_id": signer_id,
                "is_revoked": registry.has_revocation(Revocation(RevocationKind.SIGNER, signer_id)),
                "models": [name for name, model in registry.models.rows.items() if model.signer_id == signer_id],
            }
            for signer_id in registry.publishers.rows
        ]

    print_rows(run_with_registry(cluster_path, read_publishers), is_json)
