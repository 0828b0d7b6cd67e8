"""Commands that create a co-op's directories: `init` and `provision`. Neither contacts a running node."""

import enum
from pathlib import Path
from typing import Annotated, Any

import typer

from shardex.cli.options import ClusterOption, DataDirectoryOption, SetOption
from shardex.cluster.description import (
    API_AUTHORITY_FILE_NAME,
    CLUSTER_FILE_NAME,
    PUBLISHER_DIRECTORY_NAME,
    ClusterDescription,
    GatewayDescription,
    locate_cluster_file,
    read_cluster_file,
    write_cluster_file,
)
from shardex.cluster.operator import Operator
from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.node.config import (
    CONFIG_FILE_NAME,
    NodeConfig,
    create_config,
    format_address,
    parse_address,
    parse_assignments,
    read_config_file,
)
from shardex.store.server.provisioning import load_store_cluster
from shardex.trust.api_certificates import list_https_hosts
from shardex.trust.identity import Role


class ServiceRole(enum.StrEnum):
    COORDINATOR = "coordinator"
    GATEWAY = "gateway"
    REPLICA = "replica"


def initialize_cooperative(
    data_directory: DataDirectoryOption,
    coordinators: Annotated[
        list[str], typer.Option("--coordinator", metavar="HOST:PORT", help="Where a coordinator will run; repeatable.")
    ],
) -> None:
    """Create the operator's directory and the co-op's certificate authority.

    The store is etcd if `shardex store init --output-dir DIR` has been run, and otherwise SQLite in DIR, which
    only nodes on this machine can use. Run it again to change the coordinators; the authority is kept.
    """
    data_directory = data_directory.absolute()
    store_cluster = load_store_cluster(data_directory)
    store_url = store_cluster.url if store_cluster else f"sqlite://{data_directory / 'store.sqlite'}"
    Operator.create(data_directory, coordinators, store_url)
    cluster_path = data_directory / CLUSTER_FILE_NAME
    if not cluster_path.exists():
        write_cluster_file(cluster_path, ClusterDescription(operator_dir=".", publisher_dir=PUBLISHER_DIRECTORY_NAME))
    print(f"Store: {store_url}\nCluster file: {cluster_path}")
    print(f"Back up {data_directory} and keep it private: it holds the key that admits every node.")


def provision_service(
    role: ServiceRole,
    cluster_path: ClusterOption,
    address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where peers reach it. A gateway or replica also uses PORT+1.")
    ],
    output_directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR")],
    listen_host: Annotated[str, typer.Option(help="The address to bind. Default: HOST.")] = "",
    api_address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Serves HTTPS unless on loopback. Default: 127.0.0.1:8400.")
    ] = "",
    is_moved: Annotated[
        bool, typer.Option("--move", help="Give the service in DIR another address. Never start its old copy again.")
    ] = False,
    assignments: SetOption = None,
) -> None:
    """Write the data directory of a trusted node, to be copied to its machine. An existing identity is kept."""
    if role != ServiceRole.GATEWAY and api_address:
        raise InvalidInputError(f"--api-address applies to a gateway, not to role={role}")
    peer_address = parse_address(address)
    host, port = peer_address.host, peer_address.port
    settings: dict[str, Any] = {"advertised_host": host, "listen_host": listen_host or host, "listen_port": port}
    if role != ServiceRole.COORDINATOR:
        settings["swarm_port"] = port + 1
    if api_address:
        api = parse_address(api_address)
        settings |= {"api_host": api.host, "api_port": api.port}
    settings |= parse_assignments(assignments or [])
    was_provisioned = (output_directory / CONFIG_FILE_NAME).exists()
    saved_settings = read_config_file(output_directory) if was_provisioned else {"role": role.value}
    previous_api_url = create_config(saved_settings).get_api_url() if was_provisioned else ""
    if was_provisioned and not is_moved:
        _require_same_address(output_directory, create_config(saved_settings), create_config(saved_settings | settings))
    if role == ServiceRole.GATEWAY:
        _check_api_scheme(create_config(saved_settings | settings))
    operator = Operator.from_cluster_file(cluster_path)
    node_id, config = operator.provision_node(output_directory, Role(role), settings)
    if role == ServiceRole.GATEWAY:
        description, api_url = read_cluster_file(cluster_path), config.get_api_url()
        # Commands would otherwise send their key to the previous URL first, possibly without TLS. Schemes are ignored,
        # because an earlier release derived another scheme from the same configuration.
        description.gateways = {key: each for key, each in description.gateways.items() if each.id != node_id}
        description.gateways[format_address(host, port)] = GatewayDescription(node_id, api_url)
        is_shared = any(each.api_url == previous_api_url for each in description.gateways.values())
        replaced = {url.partition("://")[2] for url in (api_url, api_url if is_shared else previous_api_url)}
        kept_urls = [url for url in description.api_urls if url == api_url or url.partition("://")[2] not in replaced]
        for url in set(description.api_urls).difference(kept_urls):
            print(f"Removed {url} from the cluster file; if another gateway still has it, provision that one again")
        description.api_urls = list(dict.fromkeys([*kept_urls, api_url]))
        if config.uses_api_tls and not config.api_certificate_file:
            description.api_authority_pem = operator.api_authority.create_root_pem()
            authority_path = operator.path.resolve() / API_AUTHORITY_FILE_NAME
            hosts = list_https_hosts(description.api_urls)
            write_atomically(authority_path, operator.api_authority.create_constrained_root_pem(hosts).encode())
            print(f"Clients of {api_url} must trust {authority_path}, as with SSL_CERT_FILE")
            print(f"It is valid only for {', '.join(hosts)}; an earlier copy is not valid for a new host")
        write_cluster_file(locate_cluster_file(cluster_path), description)
    print(f"Provisioned {role} {node_id}")
    print(f"Copy {output_directory} to {host} and run: shardex {role} --data-dir DIR")


def _require_same_address(directory: Path, saved: NodeConfig, config: NodeConfig) -> None:
    """Two machines with one identity register as one service, so neither is a second copy."""
    saved_address, address = (format_address(each.get_advertised_host(), each.listen_port) for each in (saved, config))
    if address != saved_address:
        raise InvalidInputError(
            f"{directory} holds the identity of the {saved.role} at {saved_address}; "
            f"choose another --output-dir for a new service, or pass --move to move this one to {address}"
        )


def _check_api_scheme(config: NodeConfig) -> None:
    if config.uses_api_tls and config.get_api_url().lower().startswith("http:"):
        raise InvalidInputError(
            f"api_url={config.api_url} is plain HTTP, but this gateway serves HTTPS; "
            "pass --set api_url=https://HOST:PORT, or --set api_plain_http=true"
        )
