"""The components of a running member, which its observers read."""

import asyncio
from typing import NamedTuple

from shardex.member.assignment import AssignmentFollower
from shardex.member.port_mapping import PortMapper
from shardex.member.worker import Worker
from shardex.node.runtime import Node


class Member(NamedTuple):
    node: Node
    worker: Worker
    follower: AssignmentFollower
    is_stopping: asyncio.Event
    port_mapper: PortMapper
