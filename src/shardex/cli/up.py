"""Commands that run many nodes on this machine: `up` and `join-many`."""

import asyncio
import enum
import logging
import os
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from shardex.cli.node_main import run_until_signal
from shardex.cli.options import DataDirectoryOption, SetOption
from shardex.cluster.description import CLUSTER_FILE_NAME, ClusterDescription, write_cluster_file
from shardex.cluster.members import (
    BehaviorCounts,
    assign_member_indexes,
    list_member_settings,
    parse_behavior,
    start_members,
)
from shardex.cluster.options import LocalClusterOptions, merge_saved_options
from shardex.cluster.processes import open_node_group
from shardex.errors import InvalidInputError
from shardex.files import read_text_file
from shardex.node.config import ENVIRONMENT_PREFIX, parse_assignments
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

BehaviorOption = Annotated[
    list[str] | None,
    typer.Option("--behavior", metavar="COUNT:SPEC", help="Make COUNT members misbehave, as in 2:skip=0.05."),
]
OutboundOnlyOption = Annotated[
    int | None, typer.Option(min=0, metavar="COUNT", help="Members that accept no connection. Default: 0.")
]


class StandinKind(enum.StrEnum):
    TINY = "tiny"
    SMALL = "small"


class StoreKind(enum.StrEnum):
    SQLITE = "sqlite"
    ETCD = "etcd"


def run_local_cluster(
    data_directory: DataDirectoryOption,
    models: Annotated[
        list[str] | None, typer.Option("--model", metavar="HUB_NAME_OR_PATH", help="A model to publish; repeatable.")
    ] = None,
    draft_model: Annotated[
        str | None, typer.Option(metavar="HUB_NAME_OR_PATH", help="The draft model of each --model.")
    ] = None,
    standin: Annotated[StandinKind | None, typer.Option(help="The size of generated models. Default: tiny.")] = None,
    standin_count: Annotated[
        int | None, typer.Option(min=0, help="Generated models. Default: 1, or 0 with only --model.")
    ] = None,
    members: Annotated[int | None, typer.Option(min=0, help="Default: two per block.")] = None,
    outbound_only: OutboundOnlyOption = None,
    gateways: Annotated[int | None, typer.Option(min=1, help="Default: 1.")] = None,
    coordinators: Annotated[int | None, typer.Option(min=1, help="Default: 1, or 2 on etcd.")] = None,
    replicas: Annotated[int | None, typer.Option(min=1, help="Default: 1, or 2 on etcd.")] = None,
    store: Annotated[StoreKind | None, typer.Option(help="Default: sqlite.")] = None,
    drift: Annotated[
        float | None, typer.Option(metavar="RELATIVE_ERROR", help="Injected into members' results. Default: 1e-6.")
    ] = None,
    replica_budget: Annotated[
        float | None, typer.Option(metavar="FRACTION_OF_JOBS", help="Below the default of 0.08, members screen jobs.")
    ] = None,
    behaviors: BehaviorOption = None,
    assignments: SetOption = None,
) -> None:
    """Run a co-op on this machine until SIGINT or SIGTERM. On the same DIR, it resumes with the same options."""
    given = {
        "models": models,
        "draft_model": draft_model,
        "standin": standin and standin.value,
        "standin_count": 1 if standin and models and standin_count is None else standin_count,
        "member_count": members,
        "outbound_only_count": outbound_only,
        "gateway_count": gateways,
        "coordinator_count": coordinators,
        "replica_count": replicas,
        "store": store and store.value,
        "drift": drift,
        "replica_budget": replica_budget,
        "behaviors": _parse_behaviors(behaviors),
        "node_settings": assignments and _parse_node_settings(assignments),
    }
    options = merge_saved_options(data_directory, {key: value for key, value in given.items() if value is not None})
    _print_progress_messages()
    run_until_signal(_serve_local_cluster(options))


async def _serve_local_cluster(options: LocalClusterOptions) -> None:
    from shardex.cluster.local import start_local_cluster

    async with start_local_cluster(options) as cluster:
        description = cluster.description
        model_names = {manifest.content.name for manifest in cluster.registry.list_current_manifests()}
        logger.info("Ready: %d model(s) on %d members", len(model_names), len(cluster.list_nodes(Role.MEMBER)))
        logger.info("API and status page: %s", " ".join(description.api_urls))
        logger.info("Keys and nodes: %s", cluster.cluster_path)
        try:
            await asyncio.Event().wait()
        finally:
            logger.info("Stopping")


def run_member_group(
    invitations_path: Annotated[Path, typer.Argument(metavar="FILE", help="One invitation per line.")],
    data_directory: DataDirectoryOption,
    outbound_only: OutboundOnlyOption = None,
    behaviors: BehaviorOption = None,
    assignments: SetOption = None,
) -> None:
    """Run one member process per invitation until SIGINT or SIGTERM. DIR/cluster.json lists them."""
    invitations = read_text_file(invitations_path).split()
    if not invitations:
        raise InvalidInputError(f"{invitations_path} holds no invitation")
    settings = list_member_settings(
        len(invitations), outbound_only or 0, _parse_behaviors(behaviors), _parse_node_settings(assignments or [])
    )

    async def serve() -> None:
        async with open_node_group(data_directory.absolute()) as group:
            indexes = assign_member_indexes(group, invitations)
            nodes = await start_members(
                group, dict(zip(indexes, settings, strict=True)), dict(zip(indexes, invitations, strict=True))
            )
            write_cluster_file(data_directory / CLUSTER_FILE_NAME, ClusterDescription(nodes=nodes))
            logger.info("Started %d members; see %s", len(nodes), data_directory / CLUSTER_FILE_NAME)
            await asyncio.Event().wait()

    _print_progress_messages()
    run_until_signal(serve())


def _parse_node_settings(assignments: list[str]) -> dict[str, str]:
    """Nodes read these from config.toml, so also remove the variables that they would inherit and prefer."""
    settings = parse_assignments(assignments)
    for key in settings:
        os.environ.pop(ENVIRONMENT_PREFIX + key.upper(), None)
    return settings


def _parse_behaviors(texts: list[str] | None) -> BehaviorCounts:
    """Also construct each behavior once, so that a bad specification is refused before any node starts."""
    behaviors = [parse_behavior(text) for text in texts or []]
    for _, specification in behaviors:
        from shardex.testing.behaviors import create_behavior

        with tempfile.TemporaryDirectory() as directory:
            create_behavior(specification, Path(directory))
    return behaviors


def _print_progress_messages() -> None:
    logging.basicConfig(format="%(message)s")
    for name in ("shardex.cluster", __name__):
        logging.getLogger(name).setLevel(logging.INFO)
