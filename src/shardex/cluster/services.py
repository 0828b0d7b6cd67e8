"""Sets up and starts the trusted nodes of a local co-op."""

import logging
from pathlib import Path
from typing import Any

from shardex.cluster.limits import compute_check_limits, compute_service_limits
from shardex.cluster.operator import Operator
from shardex.cluster.options import LocalClusterOptions
from shardex.cluster.processes import LOOPBACK_HOST, NodeGroup, PortAllocator
from shardex.errors import InvalidInputError
from shardex.node.config import CONFIG_FILE_NAME, create_config, format_address, read_config_file
from shardex.node.directory import NodeDirectory
from shardex.node.runtime import create_service_record
from shardex.registry.records import ServiceRecord
from shardex.registry.registry import Registry
from shardex.store.server.config import CLUSTER_SIZE, StoreNodeAddress
from shardex.store.server.process import find_etcd
from shardex.store.server.provisioning import create_store_cluster, load_store_cluster
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

logger = logging.getLogger(__name__)

OPERATOR_DIRECTORY_NAME = "operator"


def start_store(group: NodeGroup, options: LocalClusterOptions, ports: PortAllocator) -> str:
    """Start the store's nodes, if it has any, and return its URL."""
    operator_directory = options.data_directory / OPERATOR_DIRECTORY_NAME
    previous_url = _read_saved_config(operator_directory).get("store_url", options.store)
    if not previous_url.startswith(options.store):
        raise InvalidInputError(f"--store {options.store} cannot resume a co-op whose store is {previous_url}")
    if options.store == "sqlite":
        return f"sqlite://{options.data_directory / 'store.sqlite'}"
    find_etcd()
    cluster = load_store_cluster(operator_directory)
    if cluster is None:
        allocate = ports.allocate_port
        addresses = [StoreNodeAddress(LOOPBACK_HOST, allocate(), allocate(), allocate()) for _ in range(CLUSTER_SIZE)]
        cluster = create_store_cluster(operator_directory, addresses)
    for index, config_directory in enumerate(cluster.config_directories):
        arguments = ["--store-config-dir", str(config_directory)]
        group.start_node(config_directory.name, Role.STORE, group.get_directory(Role.STORE, index), "", arguments)
    return cluster.url


def provision_services(
    group: NodeGroup, options: LocalClusterOptions, ports: PortAllocator, store_url: str
) -> tuple[Operator, dict[Path, ServiceRecord]]:
    """Write the data directories of the coordinators, replicas and gateways. Each keeps its ports if they are free."""
    default_count = 2 if options.store == "etcd" else 1
    counts = {
        Role.COORDINATOR: options.coordinator_count or default_count,
        Role.REPLICA: options.replica_count or default_count,
        Role.GATEWAY: options.gateway_count or 1,
    }
    plans = []
    for role, count in counts.items():
        for index in range(count):
            directory = group.get_directory(role, index)
            saved = _read_saved_config(directory)
            settings = compute_service_limits(role, count) | options.node_settings
            settings["listen_port"] = ports.allocate_port(saved.get("listen_port", 0))
            if options.site_count > 1:
                settings["site"] = f"site-{index % options.site_count}"
            if role == Role.REPLICA:
                settings = compute_check_limits(options.node_settings) | settings
            if role == Role.GATEWAY:
                first_port = create_config({"role": role, "api_port": settings.get("api_port", 0)}).api_port
                settings["api_port"] = (
                    first_port + index if first_port else ports.allocate_port(saved.get("api_port", 0))
                )
            plans.append((role, directory, settings))
    coordinators = [
        format_address(LOOPBACK_HOST, settings["listen_port"])
        for role, _, settings in plans
        if role == Role.COORDINATOR
    ]
    operator = Operator.create(options.data_directory / OPERATOR_DIRECTORY_NAME, coordinators, store_url)
    return operator, {path: _provision_service(operator, path, role, settings) for role, path, settings in plans}


def replace_revoked_services(
    operator: Operator, registry: Registry, services: dict[Path, ServiceRecord]
) -> dict[Path, ServiceRecord]:
    """Return `services`, with a new identity for each revoked one, which could not start."""
    replacements = {}
    for directory, service in services.items():
        if registry.has_revocation(Revocation(RevocationKind.SERVICE, service.address.node_id)):
            logger.warning("%s was revoked; creating a new identity", directory.name)
            NodeDirectory(directory).identity_path.unlink()
            replacements[directory] = _provision_service(operator, directory, service.role, {})
    return services | replacements


def _provision_service(operator: Operator, directory: Path, role: Role, settings: dict[str, Any]) -> ServiceRecord:
    node_id, config = operator.provision_node(directory, role, settings)
    return create_service_record(config, NodeAddress(node_id, config.get_advertised_host(), config.listen_port))


def _read_saved_config(directory: Path) -> dict[str, Any]:
    return read_config_file(directory) if (directory / CONFIG_FILE_NAME).exists() else {}
