"""Starts many members on one machine."""

import asyncio
import itertools
from collections.abc import Mapping, Sequence
from typing import Any

from shardex.clock import get_monotonic_s
from shardex.cluster.description import NodeDescription
from shardex.cluster.processes import NodeGroup
from shardex.errors import InvalidInputError
from shardex.node.config import update_config
from shardex.node.directory import NodeDirectory
from shardex.node.enrolment import accept_invitation
from shardex.trust.identity import Role
from shardex.trust.invitation import decode_invitation

# New members start as earlier ones get their first lease, so that their handshakes do not starve the coordinators.
MAX_STARTING_MEMBER_COUNT = 32
MAX_START_WAIT_S = 10.0
_POLL_INTERVAL_S = 0.05

BehaviorCounts = Sequence[tuple[int, str]]


def parse_behavior(text: str) -> tuple[int, str]:
    count, _, specification = text.partition(":")
    if not count.isdecimal() or not specification:
        raise InvalidInputError(f"--behavior {text!r} is not COUNT:SPEC, such as 2:skip=0.05")
    return int(count), specification


def list_member_settings(
    member_count: int, outbound_only_count: int, behaviors: BehaviorCounts, common_settings: Mapping[str, Any]
) -> list[dict[str, Any]]:
    """Return each member's settings. The last members misbehave; the outbound-only ones are spread evenly."""
    specifications = [specification for count, specification in behaviors for _ in range(count)]
    for option, count in (("--behavior", len(specifications)), ("--outbound-only", outbound_only_count)):
        if count > member_count:
            raise InvalidInputError(f"{option} applies to {count} members, but there are only {member_count}")
    return [
        {
            "behavior": specification,
            "outbound_only": (index + 1) * outbound_only_count % member_count < outbound_only_count,
            "nat_traversal": False,  # The launcher knows who listens, and --outbound-only stands for relayed members.
            **common_settings,
        }
        for index, specification in enumerate([""] * (member_count - len(specifications)) + specifications)
    ]


def needs_invitation(group: NodeGroup, index: int) -> bool:
    return not NodeDirectory(group.get_directory(Role.MEMBER, index)).certificate_path.exists()


def assign_member_indexes(group: NodeGroup, invitations: Sequence[str]) -> list[int]:
    """Return the index of the member that has saved each invitation, or an unused index."""
    saved_indexes = {}
    for path in group.list_directories(Role.MEMBER):
        if invitation := NodeDirectory(path).load_invitation():
            saved_indexes[invitation.secret] = int(path.name.rpartition("-")[2])
    new_indexes = itertools.count(max(saved_indexes.values(), default=-1) + 1)
    secrets = [decode_invitation(text).secret for text in invitations]
    return [saved_indexes.pop(secret) if secret in saved_indexes else next(new_indexes) for secret in secrets]


async def start_members(
    group: NodeGroup, settings_by_index: Mapping[int, Mapping[str, Any]], invitations: Mapping[int, str]
) -> list[NodeDescription]:
    """Start the members with these indexes, in order. One without an invitation must have enrolled before."""

    def prepare_member(index: int) -> str:
        directory = group.get_directory(Role.MEMBER, index)
        if index in invitations:
            return accept_invitation(directory, Role.MEMBER, invitations[index], settings_by_index[index])
        update_config(directory, Role.MEMBER, settings_by_index[index])
        return NodeDirectory(directory).load_or_create_identity().node_id

    # Threads overlap the fsync calls.
    node_ids = await asyncio.gather(*(asyncio.to_thread(prepare_member, index) for index in settings_by_index))
    nodes = []
    deadlines_s: dict[NodeDirectory, float] = {}  # Of the members that are starting.
    for (index, settings), node_id in zip(settings_by_index.items(), node_ids, strict=True):
        while len(deadlines_s) >= MAX_STARTING_MEMBER_COUNT:
            await asyncio.sleep(_POLL_INTERVAL_S)
            deadlines_s = {
                directory: deadline_s
                for directory, deadline_s in deadlines_s.items()
                if not directory.started_path.exists() and get_monotonic_s() < deadline_s
            }
        directory = NodeDirectory(group.get_directory(Role.MEMBER, index))
        directory.started_path.unlink(missing_ok=True)
        nodes.append(group.start_node(node_id, Role.MEMBER, directory.path, settings.get("behavior", "")))
        deadlines_s[directory] = get_monotonic_s() + MAX_START_WAIT_S
    return nodes
