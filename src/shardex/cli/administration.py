"""Operator commands that write to the registry: `revoke`, `lift-suspension`, `configure` and `service`."""

import re
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from shardex.audit.rates import derive_rates
from shardex.cli.options import ClusterOption, JsonOption, print_json, print_rows
from shardex.cli.registry_access import run_with_registry
from shardex.cluster.description import locate_cluster_file, read_cluster_file, write_cluster_file
from shardex.errors import InvalidInputError, NotFoundError
from shardex.node.config import format_address
from shardex.registry.records import ServiceRecord, Settings
from shardex.registry.registry import Registry
from shardex.registry.suspensions import lift_suspension
from shardex.registry.undecided_jobs import group_jobs_by_member
from shardex.trust.identity import SERVICE_ROLES, SHORT_ID_LENGTH, Role, expand_id, resolve_id
from shardex.trust.revocation import Revocation, RevocationKind

service_app = typer.Typer(no_args_is_help=True, help="List and remove gateways, coordinators and replicas.")


def revoke_subject(
    cluster_path: ClusterOption,
    manifest_id: Annotated[str | None, typer.Option("--manifest", metavar="ID")] = None,
    signer_id: Annotated[str | None, typer.Option("--signer", metavar="ID")] = None,
    member_id: Annotated[
        str | None, typer.Option("--member", metavar="ID", help="Has the effects of a conviction.")
    ] = None,
    service_id: Annotated[
        str | None, typer.Option("--service", metavar="ID", help="A gateway or replica; also removes it.")
    ] = None,
    force: Annotated[bool, typer.Option("--force", help="Revoke an ID that the co-op does not know.")] = False,
) -> None:
    """Permanently revoke a manifest, every manifest of a signer, a member or a service. Returns once durable."""
    given = {
        RevocationKind.MANIFEST: manifest_id,
        RevocationKind.SIGNER: signer_id,
        RevocationKind.MEMBER: member_id,
        RevocationKind.SERVICE: service_id,
    }
    subjects = [(kind, text) for kind, text in given.items() if text is not None]
    if len(subjects) != 1:
        raise InvalidInputError("give exactly one of --manifest, --signer, --member and --service")
    ((kind, text),) = subjects
    if not re.fullmatch(f"[0-9a-f]{{{SHORT_ID_LENGTH},64}}", text):
        raise InvalidInputError(
            f"--{kind} {text!r} is not an ID of {SHORT_ID_LENGTH} to 64 lowercase hexadecimal digits"
        )
    subject_id = run_with_registry(cluster_path, lambda each: _write_revocation(each, cluster_path, kind, text, force))
    print(f"Revoked {kind} {subject_id}")
    if service_id:
        print("Its store credentials stay valid until `shardex rotate store-credentials`.")


async def _write_revocation(
    registry: Registry, cluster_path: Path, kind: RevocationKind, text: str, force: bool
) -> str:
    known_ids = {
        RevocationKind.MANIFEST: registry.manifests.rows.keys(),
        RevocationKind.SIGNER: registry.publishers.rows.keys(),
        RevocationKind.MEMBER: registry.members.rows.keys(),
        RevocationKind.SERVICE: registry.services.rows.keys(),
    }
    subject_id = expand_id(text, known_ids[kind])
    revocation = Revocation(kind, subject_id)
    # A mistyped ID would otherwise succeed, and leave the intended subject trusted.
    if subject_id not in known_ids[kind] and not (
        (force and len(subject_id) == 64) or registry.has_revocation(revocation)
    ):
        raise NotFoundError(f"the co-op knows no {kind} with ID {subject_id}; --force revokes a full ID regardless")
    service = registry.services.rows.get(subject_id) if kind == RevocationKind.SERVICE else None
    if service and service.role == Role.COORDINATOR:
        raise InvalidInputError(
            f"{subject_id} is a coordinator, whose authority key issues certificates; run `shardex rotate authority`"
        )
    await registry.revoke(revocation, "revoked by the operator")
    if service:
        await _delete_service(registry, cluster_path, service)
    return subject_id


async def _delete_service(registry: Registry, cluster_path: Path, service: ServiceRecord) -> None:
    """Also drop a gateway's URL from the cluster file, so that commands no longer send it their key."""
    node_id = service.address.node_id
    await registry.services.delete(node_id)
    remaining_urls = {other.api_url for other_id, other in registry.services.rows.items() if other_id != node_id}
    description = read_cluster_file(cluster_path)
    other_gateways = {key: each for key, each in description.gateways.items() if each.id != node_id}
    remaining_urls.update(each.api_url for each in other_gateways.values())  # One may not have started yet.
    is_dropped = service.api_url in description.api_urls and service.api_url not in remaining_urls
    if is_dropped:
        description.api_urls.remove(service.api_url)
    if is_dropped or other_gateways != description.gateways:
        description.gateways = other_gateways
        write_cluster_file(locate_cluster_file(cluster_path), description)


def lift_member_suspension(member_id: str, cluster_path: ClusterOption) -> None:
    """End a member's suspension, disputes and undecided jobs without a verdict: its held credit settles."""

    async def lift_member(registry: Registry) -> None:
        member_ids = {*registry.suspensions.rows, *registry.disputes.rows}
        member_ids.update(group_jobs_by_member(registry.undecided_jobs.rows))
        await lift_suspension(registry, expand_id(member_id, member_ids))

    run_with_registry(cluster_path, lift_member)
    print(f"Lifted the suspension of {member_id}")


def configure_cooperative(
    cluster_path: ClusterOption,
    replica_budget: Annotated[
        float | None, typer.Option(metavar="FRACTION_OF_JOBS", help="Below 0.08, members screen jobs.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Change the co-op's settings, and print them. Running nodes follow the change."""

    async def update_settings(registry: Registry) -> Settings:
        settings = registry.get_settings()
        if replica_budget is not None:
            derive_rates(replica_budget)
            settings = msgspec.structs.replace(settings, replica_budget=replica_budget)
            await registry.save_settings(settings)
        return settings

    settings = run_with_registry(cluster_path, update_settings)
    if is_json:
        print_json(settings)
    else:
        print("\n".join(f"{key} = {value}" for key, value in msgspec.structs.asdict(settings).items()))


@service_app.command("list")
def list_services(cluster_path: ClusterOption, is_json: JsonOption = False) -> None:
    """List the services that have ever started and have not been removed."""

    async def read_services(registry: Registry) -> list[dict[str, object]]:
        return [
            {
                "id": service.address.node_id,
                "role": role,
                "address": format_address(service.address.host, service.address.port),
                **({"api_url": service.api_url} if role == Role.GATEWAY else {}),
            }
            for role in SERVICE_ROLES
            for service in registry.list_services(role)
        ]

    print_rows(run_with_registry(cluster_path, read_services), is_json)


@service_app.command("remove")
def remove_service(node_id: str, cluster_path: ClusterOption) -> None:
    """Forget a stopped service, so that nodes stop dialling it and other replicas take over its blocks."""

    async def delete_service(registry: Registry) -> None:
        services = registry.services.rows
        await _delete_service(registry, cluster_path, services[resolve_id("service", node_id, services)])

    run_with_registry(cluster_path, delete_service)
    print(f"Removed {node_id}")
