"""Commands that run one node in the foreground: `join` and one per role."""

import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from shardex.cli.node_main import run_node
from shardex.cli.options import DEFAULT_MEMBER_DIRECTORY, DataDirectoryOption, SetOption, run_async
from shardex.errors import InvalidInputError
from shardex.files import read_text_file
from shardex.node.config import (
    CONFIG_FILE_NAME,
    RUNTIME_MEMORY_BYTES,
    load_config,
    parse_assignments,
    parse_size,
    read_config_file,
    update_config,
)
from shardex.node.directory import NodeDirectory
from shardex.node.enrolment import accept_invitation, replace_invitation
from shardex.trust.identity import Role

DEFAULT_MEMBER_PORT = 8410


def join_cooperative(
    invitation: Annotated[str, typer.Argument(help="The invitation, or @FILE to read it from a file.")] = "",
    data_directory: DataDirectoryOption = DEFAULT_MEMBER_DIRECTORY,
    memory: Annotated[str | None, typer.Option(metavar="SIZE", help="As in 8GiB. Default: half of the RAM.")] = None,
    cores: Annotated[int | None, typer.Option(help="Default: all, at low priority.")] = None,
    disk: Annotated[str | None, typer.Option(metavar="SIZE", help="The shard cache's quota.")] = None,
    upload: Annotated[str | None, typer.Option(metavar="SIZE", help="Shard bytes sent per second.")] = None,
    download: Annotated[str | None, typer.Option(metavar="SIZE", help="Shard bytes received per second.")] = None,
    public_host: Annotated[
        str | None, typer.Option(metavar="HOST", help="Accept connections, which peers make to HOST. Default: none.")
    ] = None,
    port: Annotated[
        int | None, typer.Option(min=1, max=65534, help="With --public-host: uses PORT and PORT+1. Default: 8410.")
    ] = None,
    port_mapping: Annotated[
        bool | None, typer.Option(help="Ask the router, by UPnP, to forward two ports while it runs. Default: on.")
    ] = None,
    assignments: SetOption = None,
) -> None:
    """Enrol with an invitation and serve as a member. The options are saved; run it without any to resume."""
    data_directory = data_directory.expanduser()
    limits = {
        "max_memory_bytes": _parse_limit("--memory", memory, f"{(RUNTIME_MEMORY_BYTES >> 20) + 1}MiB", "8GiB"),
        "max_cores": cores,
        "port_mapping": port_mapping,
        "max_disk_bytes": _parse_limit("--disk", disk, "1MB", "50GB"),
        "max_upload_bytes_per_s": _parse_limit("--upload", upload, "10KB", "2MB"),
        "max_download_bytes_per_s": _parse_limit("--download", download, "10KB", "10MB"),
    }
    settings: dict[str, Any] = {key: value for key, value in limits.items() if value is not None}
    # A directory that holds only a restored identity.key is new too.
    is_new = not (NodeDirectory(data_directory).identity_path.exists() and (data_directory / CONFIG_FILE_NAME).exists())
    if public_host:
        settings |= {"listen_host": "::", "advertised_host": public_host.strip("[]"), "outbound_only": False}
        if is_new or not read_config_file(data_directory).get("listen_port"):
            port = port or DEFAULT_MEMBER_PORT
    elif is_new:
        settings["outbound_only"] = True
    if port:
        settings |= {"listen_port": port, "swarm_port": port + 1}
    settings |= parse_assignments(assignments or [])
    if invitation:
        text = read_text_file(Path(invitation[1:]).expanduser()) if invitation.startswith("@") else invitation
        run_async(replace_invitation(data_directory, Role.MEMBER, text))
        accept_invitation(data_directory, Role.MEMBER, text, settings)
    elif is_new:
        raise InvalidInputError(f"{data_directory} holds no member; give the INVITATION from the co-op's operator")
    else:
        update_config(data_directory, Role.MEMBER, settings)
    _run_role(Role.MEMBER, data_directory, None, settings)


def run_member(data_directory: DataDirectoryOption, assignments: SetOption = None) -> None:
    """Run a member that `join` has set up."""
    _run_role(Role.MEMBER, data_directory, assignments)


def run_coordinator(data_directory: DataDirectoryOption, assignments: SetOption = None) -> None:
    """Run a coordinator: enrolment, trust leases, placement, the tracker and settlement."""
    _run_role(Role.COORDINATOR, data_directory, assignments)


def run_gateway(data_directory: DataDirectoryOption, assignments: SetOption = None) -> None:
    """Run a gateway: the HTTP API, routing and audit scheduling."""
    _run_role(Role.GATEWAY, data_directory, assignments)


def run_replica(data_directory: DataDirectoryOption, assignments: SetOption = None) -> None:
    """Run a replica: it seeds shards, recomputes jobs and judges them."""
    _run_role(Role.REPLICA, data_directory, assignments)


def _parse_limit(option: str, text: str | None, minimum: str, example: str) -> int | None:
    if text is None:
        return None
    if (size_bytes := parse_size(text, option)) < parse_size(minimum):
        raise InvalidInputError(
            f"{option} {text} is {size_bytes:,} bytes, and a member needs at least {minimum}; "
            f"give a unit, as in {option} {example}"
        )
    return size_bytes


def _run_role(
    role: Role, data_directory: Path, assignments: list[str] | None, settings: dict[str, Any] | None = None
) -> None:
    config = load_config(data_directory, settings or parse_assignments(assignments or []))
    if config.role != role:
        raise InvalidInputError(f"{data_directory} belongs to role={config.role}, not role={role}")
    if role == Role.MEMBER and sys.stdout.isatty():
        from shardex.cli.member_display import show_member

        log_path = NodeDirectory(data_directory).log_path
        print(f"Connecting to {', '.join(config.coordinators)}. Log: {log_path}")
        run_node(config, data_directory, log_path, show_member)
    else:
        run_node(config, data_directory)
