"""Operator commands on the ledger: `grant`, `tainted` and `check-ledger`."""

import datetime
import secrets
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import typer

from shardex.cli.options import ClusterOption, JsonOption, print_json, run_async
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.description import read_cluster_file
from shardex.errors import InvalidInputError, NotFoundError, UnavailableError, VerificationError

MemberArgument = Annotated[str, typer.Argument(metavar="MEMBER_ID")]


def grant_credit(
    account_id: Annotated[str, typer.Argument(metavar="ACCOUNT", help="An API key's account, or a member's ID.")],
    credit: Annotated[int, typer.Argument(metavar="CREDIT", min=1)],
    cluster_path: ClusterOption,
    grant_id: Annotated[str | None, typer.Option(help="A repeated grant with the same ID has no effect.")] = None,
    force: Annotated[bool, typer.Option("--force", help="Credit an account that has no API key yet.")] = False,
    is_json: JsonOption = False,
) -> None:
    """Transfer credit from the treasury to an account. It cannot be undone."""
    body = {"account_id": account_id, "credit": credit, "grant_id": grant_id or secrets.token_hex(8)}
    balance = _post_grant(cluster_path, {**body, "require_known_account": not force})
    if is_json:
        print_json(balance)
    else:
        print(f"Granted {credit:,} to {account_id}; its balance is {balance['balance']:,}")


def list_tainted_requests(member_id: MemberArgument, cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the requests that a convicted or suspended member served, newest first: end time, request ID and account."""
    report = run_async(_call_api(cluster_path, f"/v1/members/{quote(member_id, safe='')}/tainted-requests"))
    if is_json:
        print_json(report)
        return
    for request in report["data"]:
        ended_at = datetime.datetime.fromtimestamp(request["ended_at_s"], datetime.UTC)
        print(ended_at.isoformat(timespec="seconds"), request["request_id"], request["account_id"])
    typer.echo(f"{'More than ' * report['has_more']}{len(report['data']):,} tainted requests", err=True)


def check_ledger(cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """Check that credit is conserved to the unit and that no account is overdrawn."""
    report = run_async(_call_api(cluster_path, "/v1/ledger"))
    if is_json:
        print_json(report)
    else:
        for name, credit in (*report["totals"].items(), ("sum", sum(report["totals"].values()))):
            print(f"{name:<12}{credit:>28,}")
    if not report["is_conserved"]:
        raise VerificationError(f"credit is not conserved: {'; '.join(report['violations'])}")


def _post_grant(cluster_path: Path, body: Mapping[str, Any]) -> Any:
    try:
        return run_async(_call_api(cluster_path, "/v1/grants", body))
    except (ApiError, UnavailableError) as error:
        if isinstance(error, ApiError) and error.code == "not_found":
            raise NotFoundError(f"{error}; create its key first, or --force grants the credit regardless") from None
        if isinstance(error, ApiError) and error.status < 500:
            raise
        raise UnavailableError(
            f"{error}; the grant may have been made, so repeat it with --grant-id {body['grant_id']}"
        ) from None


async def _call_api(cluster_path: Path, path: str, body: Mapping[str, Any] | None = None) -> Any:
    description = read_cluster_file(cluster_path)
    if not description.admin_key:
        raise InvalidInputError(f"{cluster_path} has no admin_key; see `shardex api-key create --admin --save`")
    async with ApiClient(description.api_urls, description.admin_key, description.api_authority_pem) as client:
        return await (client.get_json(path) if body is None else client.post_json(path, body))
