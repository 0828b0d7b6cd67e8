"""Decides when a local co-op is ready."""

import asyncio
import collections
import functools
import random
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

from shardex.audit.rates import derive_rates
from shardex.cluster.api_client import create_connector
from shardex.cluster.description import ClusterDescription
from shardex.coordinator.placement.holders import create_slots, divide_slots
from shardex.coordinator.placement.model import Member, ModelLoad, estimate_block_costs
from shardex.coordinator.placement.partitions import Partitioner
from shardex.coordinator.placement.rosters import RosterPublisher
from shardex.coordinator.placement.screeners import LOADED_COUNT_PER_BLOCK
from shardex.coordinator.placement.standbys import assign_standbys
from shardex.registry.records import MemberRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Role

_HTTP_TIMEOUT = aiohttp.ClientTimeout(total=10)


async def find_unmet_condition(
    registry: Registry, rosters: RosterPublisher, description: ClusterDescription
) -> str | None:
    """Return what the co-op is waiting for, or None once every model is servable and every member is active."""
    await registry.refresh()
    manifests = registry.list_current_manifests()
    manifest_ids = {manifest.manifest_id for manifest in manifests}
    model_names = {manifest.content.name for manifest in manifests}
    member_ids = {node.id for node in description.nodes if node.role == Role.MEMBER} - registry.convictions.rows.keys()
    if not model_names:
        member_ids = set()  # Without a model, no member can become active.
    records = [registry.members.rows.get(member_id) for member_id in member_ids]
    admitted_records = [record for record in records if record and _is_admitted(record, manifest_ids)]
    if len(admitted_records) < len(records):
        return f"{len(admitted_records)} of {len(records)} members admitted"
    if condition := find_pending_placement(registry):
        return condition
    if not await rosters.is_published():
        return "gateways' rosters are being published"
    return await _check_gateways(description, functools.partial(_check_members_and_models, model_names, member_ids))


async def find_unreached_service(description: ClusterDescription) -> str | None:
    """Return what the co-op is waiting for, or None once every coordinator and replica answers every gateway."""
    return await _check_gateways(description, _check_services)


def find_pending_placement(registry: Registry) -> str | None:
    """Return what a dry run of placement, without demand, would still do with the online members."""
    partitions, generator = registry.partitions.rows, random.Random()
    gateway_ids = [service.address.node_id for service in registry.list_services(Role.GATEWAY)]
    if registry.outages.rows or not {each.scheduler_id for each in partitions.values()}.issubset(gateway_ids):
        return "a gateway is down"
    models = [ModelLoad(each.manifest_id, estimate_block_costs(each), 0) for each in registry.list_current_manifests()]
    manifest_ids = {model.manifest_id for model in models}
    records = {
        member_id: record
        for member_id, record in registry.members.rows.items()
        if record.is_online and record.block and record.block.manifest_id in manifest_ids
    }
    members = [Member(*item) for item in records.items()]
    partitioner = Partitioner(partitions, members, models, gateway_ids, len(gateway_ids), generator)
    partitioner.assign_partitions([each for each in members if each.member_id not in registry.suspensions.rows])
    if any(member.record != records[member.member_id] for member in members):
        return "members are moving between partitions"
    had_extra_blocks = any(record.screen_blocks for record in records.values())
    slots = create_slots(models, members, partitions)
    if derive_rates(registry.get_settings().replica_budget).uses_screens:
        return "screeners are being assigned" if _lacks_screeners(list(records.values())) else None
    assign_standbys(slots, divide_slots(slots, partitions), generator)
    if not had_extra_blocks and any(member.record.screen_blocks for member in members):
        return "standbys are being assigned"
    return None


def _is_admitted(record: MemberRecord, manifest_ids: set[str]) -> bool:
    has_current_block = record.block is not None and record.block.manifest_id in manifest_ids
    return has_current_block and set(record.assigned_blocks) <= set(record.admitted_blocks)


def _lacks_screeners(records: list[MemberRecord]) -> bool:
    loaded_counts = collections.Counter(block for record in records for block in record.assigned_blocks)
    return any(count < min(LOADED_COUNT_PER_BLOCK, len(records)) for count in loaded_counts.values())


async def _check_gateways(
    description: ClusterDescription, check_gateway: Callable[[aiohttp.ClientSession, str], Awaitable[str | None]]
) -> str | None:
    async def check_url(url: str) -> str | None:
        try:
            return await check_gateway(session, url)
        except (aiohttp.ClientError, TimeoutError) as error:
            return f"{url} does not answer yet: {error}"

    headers = {"Authorization": f"Bearer {description.admin_key}"}
    async with aiohttp.ClientSession(
        connector=create_connector(description.api_authority_pem),
        headers=headers,
        timeout=_HTTP_TIMEOUT,
        raise_for_status=True,
    ) as session:
        return next(filter(None, await asyncio.gather(*map(check_url, description.api_urls))), None)


async def _get_json(session: aiohttp.ClientSession, url: str) -> Any:
    async with session.get(url) as response:
        return await response.json()


async def _check_services(session: aiohttp.ClientSession, url: str) -> str | None:
    health = await _get_json(session, f"{url}/healthz")
    return None if health["are_services_responsive"] else f"{url} has not reached every coordinator and replica"


async def _check_members_and_models(
    model_names: set[str], member_ids: set[str], session: aiohttp.ClientSession, url: str
) -> str | None:
    members, models = [(await _get_json(session, f"{url}/v1/{name}"))["data"] for name in ("members", "models")]
    active_ids = {member["id"] for member in members if member["state"] in ("active", "suspended")}
    if inactive_ids := member_ids - active_ids:
        return f"{len(inactive_ids)} members are not active at {url}"
    if unservable_names := model_names - {model["id"] for model in models if model["is_servable"]}:
        return f"{len(unservable_names)} models are not servable at {url}, such as {min(unservable_names)}"
    return None
