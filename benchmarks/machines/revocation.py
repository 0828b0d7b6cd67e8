"""Revokes a model that the load does not use, and records when every gateway and every holder stops serving it."""

import asyncio
import contextlib
import random
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.machines.provisioning import get_cluster_path
from shardex.cli.options import run_async
from shardex.cluster.description import ClusterDescription, read_cluster_file
from shardex.cluster.operator import Operator
from shardex.errors import UnavailableError
from shardex.node.config import read_config_file
from shardex.registry.registry import Registry
from shardex.testing.faults import history
from shardex.testing.faults.checkers import REVOCATION_DEADLINE_S
from shardex.testing.faults.observer import PROBE_TIMEOUT_S, ObservedNode, open_endpoint
from shardex.testing.faults.recorder import open_recorder
from shardex.testing.load_client import LoadTarget, RequestResult, TargetModel, send_arrivals
from shardex.testing.workloads import Arrival
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

LEAD_S = 15.0  # Streams and probes start this long before the revocation,
AFTERMATH_S = 8.0  # and end this long after its deadline.
PROBE_INTERVAL_S = 2.0
PROMPT_TOKEN_COUNT = 16
OUTPUT_TOKEN_COUNT = 2000


class RemoteMember(ObservedNode):
    async def _connect(self, endpoint: Endpoint) -> Connection | None:
        config = read_config_file(self._directory)
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                return await endpoint.connect(
                    config["advertised_host"], config["listen_port"], Role.MEMBER, self.node_id
                )
        return None


async def probe_member(member: RemoteMember, endpoint: Endpoint, registry: Registry, deadline_s: float) -> None:
    while time.time() < deadline_s + AFTERMATH_S:
        await asyncio.sleep(random.uniform(0.5, 1.5) * PROBE_INTERVAL_S)
        await member.probe_blocks(endpoint, registry)


async def probe_gateway(target: LoadTarget, deadline_s: float, record_event: history.RecordEvent) -> None:
    """Keep one stream open across the revocation, and start another after `deadline_s`, the schedule's time 0."""
    times_s = -REVOCATION_DEADLINE_S - random.uniform(1, LEAD_S), random.uniform(1, 2)
    arrivals = [Arrival(each, 0, PROMPT_TOKEN_COUNT, OUTPUT_TOKEN_COUNT, random.getrandbits(63)) for each in times_s]
    for result in await send_arrivals(target, arrivals, deadline_s - time.time(), AFTERMATH_S):
        if result.error != "ConnectError":
            record_event(create_request_event(result, target, deadline_s))


def create_request_event(result: RequestResult, target: LoadTarget, deadline_s: float) -> history.Request:
    """A stream's end stands in for its last token, unless it outlasted `deadline_s` without a further token."""
    sent_at_s = deadline_s + result.arrival.arrival_s
    ended_at_s = sent_at_s + result.ended_s
    is_stalled = ended_at_s > deadline_s and not result.measured_token_count
    last_token_s = result.first_token_s if is_stalled else result.ended_s
    return history.Request(
        target.models[0].name,
        Arrival(0, 0, PROMPT_TOKEN_COUNT, OUTPUT_TOKEN_COUNT, result.arrival.seed),
        target.temperature,
        sent_at_s,
        target.api_urls[0],
        token_ids=list(result.token_ids[:1]),
        last_token_at_s=sent_at_s + last_token_s if result.token_ids else 0.0,
        ended_at_s=ended_at_s,
        error=result.error,
    )


def map_member_directories(plan_directory: Path, description: ClusterDescription) -> dict[str, Path]:
    directories = {path.name: path for path in plan_directory.glob("hosts/*/nodes/member-*")}
    member_ids = [node.id for node in description.nodes if node.role == Role.MEMBER]
    return {member_id: directories[f"member-{index}"] for index, member_id in enumerate(member_ids)}


def revoke_model(
    plan_directory: Path,
    model_name: str,
    output_path: Annotated[Path, typer.Option("--output", help="The history file to create.")],
    at_s: Annotated[float, typer.Option(help=f"Unix time. By default, in {LEAD_S:g} s.")] = 0,
) -> None:
    """Revoke MODEL_NAME for good, with a stream open at each gateway and probes of its holders."""
    cluster_path = get_cluster_path(plan_directory)
    description, operator = read_cluster_file(cluster_path), Operator.from_cluster_file(cluster_path)
    directories = map_member_directories(plan_directory, description)

    async def observe_revocation(endpoint: Endpoint, record_event: history.RecordEvent) -> None:
        async with open_recorder(description, record_event) as recorder, operator.open_registry() as registry:
            await recorder.add_models({model_name: Path()})
            (model,) = recorder.models
            revoked_at_s = max(at_s, time.time() + LEAD_S)
            deadline_s = revoked_at_s + REVOCATION_DEADLINE_S
            models = [TargetModel(model_name, model.vocabulary_size, PROMPT_TOKEN_COUNT + OUTPUT_TOKEN_COUNT)]
            async with asyncio.TaskGroup() as task_group:
                for url in description.api_urls:
                    target = LoadTarget([url], description.api_key, models)
                    task_group.create_task(probe_gateway(target, deadline_s, record_event))
                for member_id, record in registry.members.rows.items():
                    if record.block and record.block.manifest_id == model.manifest_id:
                        member = RemoteMember(directories[member_id], record_event)
                        task_group.create_task(probe_member(member, endpoint, registry, deadline_s))
                await asyncio.sleep(revoked_at_s - time.time())
                await registry.revoke(Revocation(RevocationKind.MANIFEST, model.manifest_id))
                recorder.record_revocation([model])

    async def run_observer(record_event: history.RecordEvent) -> None:
        with open_endpoint(operator, Role.GATEWAY) as endpoint:  # Members run screens only for a gateway.
            await observe_revocation(endpoint, record_event)

    time.sleep(max(0.0, at_s - LEAD_S - time.time()))
    with history.create_history(output_path) as record_event:
        run_async(run_observer(record_event))
