"""The operator's steps: create every node's directory, and later publish the stand-ins."""

import asyncio
import collections
import random
import time
from pathlib import Path
from typing import Annotated

import typer

from shardex.accounting.operations import grant_credit
from shardex.cli.options import run_async
from shardex.cli.setup import API_AUTHORITY_FILE_NAME
from shardex.cluster.client import open_publisher_node, open_registry
from shardex.cluster.description import (
    CLUSTER_FILE_NAME,
    PUBLISHER_DIRECTORY_NAME,
    ClusterDescription,
    ModelDescription,
    NodeDescription,
    read_cluster_file,
    write_cluster_file,
)
from shardex.cluster.local import ADMIN_ACCOUNT_ID, INITIAL_CREDIT, USER_ACCOUNT_ID
from shardex.cluster.members import list_member_settings
from shardex.cluster.operator import Operator
from shardex.cluster.readiness import find_unreached_service
from shardex.cluster.services import OPERATOR_DIRECTORY_NAME
from shardex.model.checkpoints.packing import PackingOptions
from shardex.model.standin import get_standin_name, write_standin
from shardex.node.publishing import publish_model
from shardex.node.runtime import Node
from shardex.registry.access import add_api_key, generate_api_key
from shardex.registry.records import Settings
from shardex.store.server.config import StoreNodeAddress
from shardex.store.server.provisioning import create_store_cluster
from shardex.tasks import retry_until_available
from shardex.trust.identity import SERVICE_ROLES, Role

PORTS_PER_NODE = 4
CHEATER_BEHAVIOR = "skip=0.05"
MEMBER_SETTINGS = {"max_cores": 1, "drift": 1e-6}
POLL_INTERVAL_S = 2.0
READY_SHARE = 0.98
READY_DURATION_S = 12.0

HostsOption = Annotated[str, typer.Option(metavar="HOST[=COUNT],...")]


def parse_hosts(text: str) -> list[str]:
    """Return one host per node, with the hosts interleaved."""
    counts = {host: int(count or 1) for host, _, count in (entry.partition("=") for entry in text.split(","))}
    return [host for index in range(max(counts.values())) for host, count in counts.items() if index < count]


def assign_sites(host_lists: list[str], site_count: int) -> dict[str, str]:
    """Return the site of each host. A host that has several roles gets its site from the first."""
    sites = {}
    for text in host_lists:
        for index, host in enumerate(dict.fromkeys(parse_hosts(text))):
            sites.setdefault(host, f"site-{index % site_count}")
    return sites


def get_cluster_path(plan_directory: Path) -> Path:
    return plan_directory.absolute() / OPERATOR_DIRECTORY_NAME / CLUSTER_FILE_NAME


def get_host_directory(plan_directory: Path, host: str) -> Path:
    return plan_directory.absolute() / "hosts" / host


def provision_machines(
    plan_directory: Path,
    stores: HostsOption,
    coordinators: HostsOption,
    replicas: HostsOption,
    gateways: HostsOption,
    members: HostsOption,
    site_count: Annotated[int, typer.Option(help="Divide each role's trusted machines among this many sites.")] = 0,
    replica_cores: int = 1,
    cheater_share: float = 0.01,
    outbound_only_share: float = 0.0,
    first_port: int = 9000,
    listen_host: str = "0.0.0.0",
) -> None:
    """Write PLAN_DIRECTORY, to be copied to every machine. It holds all of the co-op's keys."""
    node_counts = collections.Counter()

    def allocate_ports(host: str) -> range:
        start = first_port + PORTS_PER_NODE * node_counts[host]
        node_counts[host] += 1
        return range(start, start + PORTS_PER_NODE)

    cluster_path = get_cluster_path(plan_directory)
    store_addresses = [StoreNodeAddress(host, *allocate_ports(host)[:3]) for host in parse_hosts(stores)]
    store_url = create_store_cluster(cluster_path.parent, store_addresses).url
    hosts_by_role = {Role.COORDINATOR: coordinators, Role.REPLICA: replicas, Role.GATEWAY: gateways}
    sites = assign_sites([stores, *hosts_by_role.values()], site_count) if site_count else {}
    addresses = {
        role: [(host, allocate_ports(host)) for host in parse_hosts(text)]
        for role, text in (hosts_by_role | {Role.MEMBER: members}).items()
    }
    coordinator_addresses = [f"{host}:{ports[0]}" for host, ports in addresses[Role.COORDINATOR]]
    operator = Operator.create(cluster_path.parent, coordinator_addresses, store_url)
    description = ClusterDescription(
        api_key=generate_api_key(),
        admin_key=generate_api_key(),
        api_authority_pem=operator.api_authority.create_root_pem(),
        operator_dir=".",
        publisher_dir=PUBLISHER_DIRECTORY_NAME,
    )
    member_count = len(addresses[Role.MEMBER])
    behaviors = [(round(cheater_share * member_count), CHEATER_BEHAVIOR)]
    outbound_only_count = round(outbound_only_share * member_count)
    member_settings = list_member_settings(member_count, outbound_only_count, behaviors, MEMBER_SETTINGS)
    random.shuffle(member_settings)
    for role, role_addresses in addresses.items():
        for index, (host, ports) in enumerate(role_addresses):
            settings = member_settings[index] if role == Role.MEMBER else {"metrics_port": ports[2]}
            settings |= {"advertised_host": host, "listen_host": listen_host}
            settings |= {"listen_port": ports[0], "swarm_port": ports[1]}
            if sites and role != Role.MEMBER:
                settings["site"] = sites[host]
            if role == Role.GATEWAY:
                settings |= {"api_host": listen_host, "api_port": ports[3]}
            elif role == Role.REPLICA:
                settings["max_cores"] = replica_cores
            directory = get_host_directory(plan_directory, host) / "nodes" / f"{role}-{index}"
            node_id, config = operator.provision_node(directory, role, settings)
            description.nodes.append(NodeDescription(node_id, role, 0, "", [], config.behavior or None))
            if role == Role.GATEWAY:
                description.api_urls.append(config.get_api_url())
    cluster_path.with_name(API_AUTHORITY_FILE_NAME).write_text(description.api_authority_pem)
    write_cluster_file(cluster_path, description)
    for site in sorted(set(sites.values())):
        print(f"{site}:", *(host for host in sites if sites[host] == site))


def publish_models(plan_directory: Path, standin_count: int = 40, replica_budget: float = 0.08) -> None:
    """Add the API keys and the `tiny` stand-ins, and wait until the members have loaded their blocks."""
    cluster_path = get_cluster_path(plan_directory)
    description = read_cluster_file(cluster_path)
    service_ids = {node.id for node in description.nodes if node.role in SERVICE_ROLES}

    async def initialize_store() -> None:
        async with open_registry(cluster_path) as registry:
            await registry.save_settings(Settings(replica_budget=replica_budget))
            for account_id, api_key in {
                USER_ACCOUNT_ID: description.api_key,
                ADMIN_ACCOUNT_ID: description.admin_key,
            }.items():
                await add_api_key(registry, api_key, account_id, is_admin=account_id == ADMIN_ACCOUNT_ID)
                await grant_credit(registry.store, account_id, INITIAL_CREDIT, grant_id=f"initial-{account_id}")
            while not service_ids <= registry.services.rows.keys():  # The replicas determine who gets each block.
                await asyncio.sleep(POLL_INTERVAL_S)
                await registry.refresh()
            print("Services by site:", dict(collections.Counter(each.site for each in registry.services.rows.values())))

    async def publish_standin(node: Node, index: int) -> ModelDescription:
        name = get_standin_name(index)
        directory = plan_directory.absolute() / "models" / name
        await asyncio.to_thread(write_standin, directory, "tiny", index)
        manifest = await publish_model(node, directory, name, PackingOptions(), is_immediate=True)
        return ModelDescription(name, manifest.manifest_id, str(directory), manifest.content.signer_id)

    async def publish_and_wait() -> None:
        await retry_until_available(initialize_store)
        async with open_publisher_node(cluster_path) as node:
            description.models = await asyncio.gather(*(publish_standin(node, index) for index in range(standin_count)))
        write_cluster_file(cluster_path, description)
        await retry_until_available(lambda: wait_for_members(cluster_path, description))

    run_async(publish_and_wait())


async def wait_for_members(cluster_path: Path, description: ClusterDescription) -> None:
    """With churn, a large co-op always has a few members that are loading. Standbys are assigned after holders."""
    member_count = sum(node.role == Role.MEMBER for node in description.nodes)
    unready_at_s = time.monotonic()
    async with open_registry(cluster_path) as registry:
        while time.monotonic() < unready_at_s + READY_DURATION_S:
            await registry.refresh()
            records = registry.members.rows.values()
            ready_count = sum(
                each.is_admitted and {*each.assigned_blocks} <= {*each.admitted_blocks} for each in records
            )
            print(f"{ready_count} of {member_count} members have loaded their blocks", flush=True)
            if ready_count < READY_SHARE * member_count:
                unready_at_s = time.monotonic()
            await asyncio.sleep(POLL_INTERVAL_S)
    while condition := await find_unreached_service(description):
        print(f"Waiting: {condition}", flush=True)
        await asyncio.sleep(POLL_INTERVAL_S)
