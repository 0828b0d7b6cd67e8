"""`shardex status` and `shardex balance`."""

import os
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlencode

import typer
from rich.console import Console
from rich.table import Column, Table

from shardex.cli.options import (
    CLUSTER_OPTION,
    DEFAULT_MEMBER_DIRECTORY,
    ApiKeyOption,
    ClusterOption,
    JsonOption,
    print_json,
    run_async,
)
from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import read_cluster_file

_BALANCE_COLUMNS = {
    "balance": "Balance",
    "pending_credit": "Pending",
    "granted_credit": "Grants+transfers",
    "settled_credit": "Earned",
    "spent_credit": "Spent",
    "refunded_credit": "Refunded",
}
_MAX_PRINTED_COUNT = 10

# The width keeps IDs and amounts from being truncated.
_console = Console(markup=False, highlight=False, emoji=False, width=400)


def show_status(
    cluster_path: Annotated[Path | None, CLUSTER_OPTION] = None,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", metavar="DIR", help="A member's. Default, without --cluster: ~/.shardex."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Show a co-op's models, members, audits and sanctions, or the state and earnings of your own member."""
    if data_directory or not cluster_path:
        from shardex.cli.member_status import show_member_status

        default_directory = Path(os.environ.get("SHARDEX_DATA_DIR", DEFAULT_MEMBER_DIRECTORY))
        show_member_status((data_directory or default_directory).expanduser(), is_json)
        return
    status = run_async(_fetch_report(cluster_path, "/v1/status"))
    del status["history"]
    if is_json:
        print_json(status)
        return
    table = Table("Model", "State", "Holders per block", "Manifest", box=None, pad_edge=False)
    for model in status["models"]:
        state = "servable" if model["is_servable"] else "unavailable"
        table.add_row(model["id"], state, " ".join(map(str, model["holder_counts"])), model["manifest_id"])
    _console.print(table, "")
    for label, text in _describe_status(status):
        _console.print(f"{label:<12}{text}", soft_wrap=True)


def _describe_status(status: dict[str, Any]) -> list[tuple[str, str]]:
    health = status["health"]
    lines = [("Health", f"{health['state']}: {health['description']}")]
    if status["audits"] is None:  # The store does not answer.
        return lines
    lines += [
        ("Members", ", ".join(f"{count:,} {state}" for state, count in status["member_counts"].items()) or "none"),
        ("Guarantee", status["guarantee"]["description"]),
        (
            "Audits",
            "{job_count:,} jobs, {replica_check_count:,} replica checks, {screen_count:,} screens, "
            "{escalation_count:,} escalations; oldest unresolved {oldest_unresolved_s:.1f} s".format(
                **status["audits"]
            ),
        ),
        (
            "Credit",
            "{pending_credit:,} pending, {settled_credit:,} settled, {voided_credit:,} voided".format(
                **status["credit"]
            ),
        ),
    ]
    lines += [
        ("Convicted", "{member_id}: {summary}".format(**conviction))
        for conviction in status["convictions"][:_MAX_PRINTED_COUNT]
    ]
    return lines + [
        ("Revoked", "{kind} {subject_id}".format(**revocation))
        for revocation in status["revocations"][:_MAX_PRINTED_COUNT]
    ]


def show_balance(
    cluster_path: ClusterOption,
    account: Annotated[str | None, typer.Argument(help="Another account or member ID; needs the admin key.")] = None,
    is_all: Annotated[bool, typer.Option("--all", help="Every account; needs the admin key.")] = False,
    api_key: ApiKeyOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show the credit of the API key's account."""
    path = "/v1/balances" if is_all else "/v1/balance" + (f"?{urlencode({'account_id': account})}" if account else "")
    report = run_async(_fetch_report(cluster_path, path, api_key, is_admin=is_all or account is not None))
    if is_json:
        print_json(report)
        return
    headings = (Column(heading, justify="right") for heading in _BALANCE_COLUMNS.values())
    table = Table("Account", *headings, box=None, pad_edge=False)
    for balance in report["data"] if is_all else [report]:
        table.add_row(balance["account_id"], *(f"{balance[field]:,}" for field in _BALANCE_COLUMNS))
    _console.print(table)


async def _fetch_report(cluster_path: Path, path: str, api_key: str | None = None, is_admin: bool = False) -> Any:
    description = read_cluster_file(cluster_path)
    default_key = (description.admin_key if is_admin else "") or description.api_key
    async with ApiClient(description.api_urls, api_key or default_key, description.api_authority_pem) as client:
        return await client.get_json(path)
