"""`shardex invite` and `shardex invitation`."""

import enum
import time
from typing import Annotated

import typer

from shardex.cli.options import DAY_S, ClusterOption, JsonOption, format_time, print_rows
from shardex.cli.registry_access import run_with_registry
from shardex.cluster.operator import Operator
from shardex.errors import InvalidInputError
from shardex.registry.access import compute_secret_digest
from shardex.registry.records import InvitationRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import SHORT_ID_LENGTH, Role, resolve_id
from shardex.trust.invitation import decode_invitation

MAX_INVITATION_COUNT = 100_000
MAX_LABEL_LENGTH = 100
MAX_CREDIT = 10**15

app = typer.Typer(no_args_is_help=True, help="List and cancel invitations.")


class InvitedRole(enum.StrEnum):
    MEMBER = "member"
    PUBLISHER = "publisher"


def create_invitations(
    cluster_path: ClusterOption,
    count: Annotated[int, typer.Option(min=1, max=MAX_INVITATION_COUNT)] = 1,
    role: InvitedRole = InvitedRole.MEMBER,
    valid_days: Annotated[float, typer.Option(min=0, max=3650, help="Until an unused invitation expires.")] = 7,
    label: Annotated[str, typer.Option(help="Whom it is for. Shown to admins and to the member.")] = "",
    credit: Annotated[
        int, typer.Option(min=0, max=MAX_CREDIT, help="Granted once to each member, when it is first admitted.")
    ] = 0,
    force: Annotated[bool, typer.Option("--force", help="Invite a label that has a convicted member.")] = False,
) -> None:
    """Print single-use invitations, one per line. Each is a secret."""
    label = label.strip()
    if len(label) > MAX_LABEL_LENGTH or not label.isprintable():
        raise InvalidInputError(f"--label must have at most {MAX_LABEL_LENGTH} printable characters")
    if credit and role != InvitedRole.MEMBER:
        raise InvalidInputError(f"--credit applies to a member, not to role={role}")
    operator = Operator.from_cluster_file(cluster_path)

    async def write_invitations(registry: Registry) -> list[str]:
        if label and not force:
            for member_id, member_label in (await registry.read_member_labels()).items():
                if member_label.casefold() == label.casefold() and member_id in registry.convictions.rows:
                    raise InvalidInputError(
                        f"label={label!r} belongs to the convicted member {member_id[:SHORT_ID_LENGTH]}; "
                        "--force invites it regardless"
                    )
        return await operator.create_invitations(registry, Role(role), count, valid_days * DAY_S, label, credit)

    print("\n".join(run_with_registry(cluster_path, write_invitations)))


@app.command("list")
def list_invitations(cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the invitations, with the node that used each, and whether it was convicted."""

    async def read_invitations(registry: Registry) -> list[dict[str, object]]:
        await registry.invitations.refresh()
        return [
            {
                "id": digest[:SHORT_ID_LENGTH],
                "label": record.label,
                "role": record.role,
                "state": _get_state(registry, record),
                "expires_at": format_time(record.expires_at_s),
                "node_id": record.node_id,
                "credit": record.credit,
            }
            for digest, record in sorted(registry.invitations.rows.items(), key=lambda item: item[1].expires_at_s)
        ]

    print_rows(run_with_registry(cluster_path, read_invitations), is_json)


@app.command("cancel")
def cancel_invitation(
    text: Annotated[str, typer.Argument(metavar="ID_OR_INVITATION")], cluster_path: ClusterOption
) -> None:
    """Make an unused invitation unusable."""
    prefix = compute_secret_digest(decode_invitation(text).secret) if text.startswith("shardex") else text

    async def delete_invitation(registry: Registry) -> None:
        table = registry.invitations
        await table.refresh()
        digest = resolve_id("invitation", prefix, table.rows)
        conditions = {table.get_store_key(digest): table.revisions[digest]}
        if table.rows[digest].node_id or not await table.write({}, [digest], conditions):
            raise InvalidInputError("the invitation was used; see `shardex invitation list` and `shardex revoke`")

    run_with_registry(cluster_path, delete_invitation)
    print(f"Cancelled invitation {prefix[:SHORT_ID_LENGTH]}")


def _get_state(registry: Registry, record: InvitationRecord) -> str:
    if record.node_id:
        return "convicted" if record.node_id in registry.convictions.rows else "used"
    return "expired" if record.expires_at_s < time.time() else "unused"
