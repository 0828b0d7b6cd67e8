"""Decides when a local co-op is ready."""

import asyncio
import collections
import functools
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

from shardex.audit.rates import derive_rates
from shardex.cluster.api_client import create_connector
from shardex.cluster.description import ClusterDescription
from shardex.coordinator.placement.model import MIN_HOLDER_COUNT
from shardex.coordinator.placement.screeners import LOADED_COUNT_PER_BLOCK
from shardex.coordinator.placement.standbys import are_first_standbys_pending
from shardex.registry.records import MemberRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Role

_HTTP_TIMEOUT = aiohttp.ClientTimeout(total=10)


async def find_unmet_condition(registry: Registry, description: ClusterDescription) -> str | None:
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
    block_count = sum(len(manifest.content.blocks) for manifest in manifests)
    cells = registry.list_cells()
    if lacks_chains(admitted_records, len(cells) * block_count):
        return "members are moving between cells"
    uses_screens = derive_rates(registry.get_settings().replica_budget).uses_screens
    if uses_screens and _lacks_screeners(admitted_records):
        return "screeners are being assigned"
    if not uses_screens and are_first_standbys_pending(registry.members.rows, manifests, cells):
        return "standbys are being assigned"
    return await _check_gateways(description, functools.partial(_check_members_and_models, model_names, member_ids))


async def find_unreached_service(description: ClusterDescription) -> str | None:
    """Return what the co-op is waiting for, or None once every coordinator and replica answers every gateway."""
    return await _check_gateways(description, _check_services)


def lacks_chains(records: list[MemberRecord], slot_count: int) -> bool:
    """Whether placement has enough members to host every block in every cell, and has not done so yet."""
    held_slots = {(record.cell, record.block) for record in records}
    return len(records) >= MIN_HOLDER_COUNT * slot_count and len(held_slots) < slot_count


def _is_admitted(record: MemberRecord, manifest_ids: set[str]) -> bool:
    has_current_block = record.block is not None and record.block.manifest_id in manifest_ids
    return has_current_block and set(record.assigned_blocks) <= set(record.admitted_blocks)


def _lacks_screeners(records: list[MemberRecord]) -> bool:
    cell_sizes = collections.Counter(record.cell for record in records)
    loaded_counts = collections.Counter((record.cell, block) for record in records for block in record.assigned_blocks)
    return any(count < min(LOADED_COUNT_PER_BLOCK, cell_sizes[cell]) for (cell, _), count in loaded_counts.items())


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
