"""Operator commands on the ledger: `grant`, `transfer`, `tainted` and `check-ledger`."""

import secrets
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import typer

from shardex.cli.options import ApiKeyOption, ClusterOption, JsonOption, format_time, print_json, run_async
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
    try:
        balance = _post_once(cluster_path, "grant", {**body, "require_known_account": not force})
    except ApiError as error:
        if error.code == "not_found":
            raise NotFoundError(f"{error}; create its key first, or --force grants the credit regardless") from None
        raise
    if is_json:
        print_json(balance)
    else:
        print(f"Granted {credit:,} to {balance['account_id']}; its balance is {balance['balance']:,}")


def transfer_credit(
    account_id: Annotated[str, typer.Argument(metavar="ACCOUNT", help="The recipient: an account or a member's ID.")],
    credit: Annotated[str, typer.Argument(metavar="CREDIT", help="A number, or `all`.")],
    cluster_path: ClusterOption,
    source_id: Annotated[
        str | None, typer.Option("--from", metavar="ACCOUNT", help="As for a lost key; needs the admin key.")
    ] = None,
    transfer_id: Annotated[str | None, typer.Option(help="A repeated transfer with the same ID has no effect.")] = None,
    api_key: ApiKeyOption = None,
    is_json: JsonOption = False,
) -> None:
    """Move spendable credit from the API key's account to another. It cannot be undone."""
    if credit != "all" and not credit.isdecimal():
        raise InvalidInputError(f"CREDIT={credit!r} must be a whole number or `all`")
    body = {
        "to_account_id": account_id,
        "credit": credit if credit == "all" else int(credit),
        "from_account_id": source_id,
        "transfer_id": transfer_id or secrets.token_hex(8),
    }
    if not (api_key or source_id):
        api_key = read_cluster_file(cluster_path).api_key
    result = _post_once(cluster_path, "transfer", body, api_key)
    if is_json:
        print_json(result)
        return
    print("Transferred {credit:,} to {to_account_id}".format(**result))
    print("{account_id} has {balance:,} left, and {pending_credit:,} pending".format(**result["from_account"]))


def list_tainted_requests(member_id: MemberArgument, cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the requests that a convicted or suspended member served, newest first: end time, request ID and account."""
    report = run_async(_call_api(cluster_path, f"/v1/members/{quote(member_id, safe='')}/tainted-requests"))
    if is_json:
        print_json(report)
    else:
        for request in report["data"]:
            print(format_time(request["ended_at_s"]), request["request_id"], request["account_id"])
        typer.echo(f"{'More than ' * report['has_more']}{len(report['data']):,} tainted requests", err=True)
    if count := report["lost_segment_count"]:
        raise UnavailableError(f"the list is incomplete: {count:,} archive segments have no copy; restore `archive/`")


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


def _post_once(cluster_path: Path, kind: str, body: Mapping[str, Any], api_key: str | None = None) -> Any:
    try:
        return run_async(_call_api(cluster_path, f"/v1/{kind}s", body, api_key))
    except (ApiError, UnavailableError) as error:
        if isinstance(error, ApiError) and error.status < 500:
            raise
        raise UnavailableError(
            f"{error}; the {kind} may have been made, so repeat it with --{kind}-id {body[f'{kind}_id']}"
        ) from None


async def _call_api(
    cluster_path: Path, path: str, body: Mapping[str, Any] | None = None, api_key: str | None = None
) -> Any:
    description = read_cluster_file(cluster_path)
    api_key = description.admin_key if api_key is None else api_key
    if not api_key:
        raise InvalidInputError(f"{cluster_path} has no admin_key; see `shardex api-key create --admin --save`")
    async with ApiClient(description.api_urls, api_key, description.api_authority_pem) as client:
        return await (client.get_json(path) if body is None else client.post_json(path, body))
