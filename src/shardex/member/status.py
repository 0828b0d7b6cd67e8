"""A member's description of its own state, for its display and for `shardex status --data-dir`."""

import asyncio
import contextlib
from typing import TYPE_CHECKING, NoReturn

import msgspec

from shardex.node.config import format_address
from shardex.node.directory import MemberStatus

if TYPE_CHECKING:  # Importing the member would import NumPy before its thread count is set.
    from shardex.member.components import Member

SAVE_INTERVAL_S = 2.0


def describe_member(member: "Member") -> MemberStatus:
    assignment = member.follower.assignment
    status = MemberStatus(*_describe_state(member), warning=assignment.warning, network=_describe_network(member))
    if assignment.block and (manifest := member.follower.manifests.get(assignment.block)):
        block_count, name = len(manifest.content.blocks), manifest.content.name
        status.block = f"{assignment.block.block_index} of {name}, which has blocks 0 to {block_count - 1}"
        if assignment.screen_blocks:
            status.block += f", and {len(assignment.screen_blocks)} more as a screener or standby"
    return status


async def keep_status_saved(member: "Member") -> NoReturn:
    """Write the status whenever it changes. It is read only while this process runs, so it needs no fsync."""
    path, saved = member.node.directory.status_path, None
    while True:
        if (status := describe_member(member)) != saved:
            with contextlib.suppress(OSError):
                path.with_suffix(".partial").write_bytes(msgspec.json.encode(status))
                path.with_suffix(".partial").replace(path)
                saved = status
        await asyncio.sleep(SAVE_INTERVAL_S)


def _describe_state(member: "Member") -> tuple[str, str]:
    follower = member.follower
    assignment = follower.assignment
    if member.is_stopping.is_set():
        return "stopping", f"waiting for jobs ({member.worker.count_unreleased_jobs()}); another Ctrl-C abandons them"
    if member.node.trust.is_convicted(member.node.node_id):
        return "convicted", assignment.notice.removeprefix("convicted: ")
    if not member.node.trust.has_lease:
        return "idle", f"no trust lease ({member.node.link.last_error}); check this machine's network"
    if assignment.is_suspended:
        return "suspended", "a check awaits this member's tensors; stay online, and jobs resume within a minute"
    if assignment.block is None and follower.disk_shortage and follower.load_error:
        return "idle", follower.load_error
    if assignment.block is None:
        return "idle", assignment.notice or "waiting for an assignment"
    if assignment.block not in follower.loaded_blocks:
        if follower.load_error:
            return "idle", follower.load_error
        progress = follower.progress
        return "fetching", f"{progress.verified_bytes / max(progress.total_bytes, 1):.0%}" if progress else ""
    if assignment.block not in assignment.admitted_blocks:
        return "idle", assignment.notice or "waiting for the admission probe"
    if fault := member.worker.describe_job_fault(assignment.block):
        return "idle", fault
    if address := follower.find_unreachable_scheduler():
        return (
            "idle",
            f"cannot reach the gateway at {address.host}:{address.port}; check this machine's network and firewall",
        )
    return "active", ""


def _describe_network(member: "Member") -> str:
    config, reachability, mapper = member.node.config, member.node.reachability, member.port_mapper
    routes = sorted(reachability.routes.items())
    if not config.nat_traversal or not routes:
        return ""
    if addresses := [format_address(each.host, each.verified_ports[0]) for _, each in routes if each.verified_ports]:
        return f"every peer can connect, at {' and '.join(addresses)}" + ", which UPnP has mapped" * mapper.is_mapped
    if versions := [f"IPv{version}" for version, route in routes if route.is_traversable]:
        state = f"links directly with most peers, over {' and '.join(versions)}"
    else:
        state = "the router changes ports, so tensors are relayed unless a peer accepts connections"
    if ports := reachability.ports:
        advice = f"allow TCP ports {ports.listen_port} and {ports.swarm_port}, which no coordinator could dial"
    elif all(route.host == route.local_host for _, route in routes):
        advice = f"add `--public-host {routes[0][1].host}`"
    else:
        cause = f" ({mapper.error})" if mapper.error else ""
        mapping = f"enable UPnP on the router{cause}" if config.port_mapping else "add `--port-mapping`"
        advice = f"{mapping}, or forward two ports and add `--public-host`"
    return f"{state}; to link with all, {advice}"
