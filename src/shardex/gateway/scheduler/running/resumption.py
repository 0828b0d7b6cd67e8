"""Failover that recomputes one block: healthy members keep their KV caches, and a replacement rebuilds its own.

The replacement fetches a direct edge from its neighbour, and any other through the gateway. If the old member of a
large block leaves gracefully, that happens while it still serves the request.
"""

import contextlib
import dataclasses
import logging
import operator
import weakref
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardex.chain.checks import FetchEdge
from shardex.chain.messages import FetchPrefix, PreparePrefix
from shardex.errors import NotFoundError, ShardexError, UnavailableError
from shardex.gateway.scheduler.admission.costs import CostModel
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import RoutedJob, Router
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.transport.connection import MIN_BYTES_PER_S, Connection
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

FETCH_TIMEOUT_S = 2.0
HANDOVER_TIMEOUT_S = 600.0


@dataclasses.dataclass(slots=True, eq=False)
class _Grant:
    """Lets each of `members` read its block's edges of the first `token_count` positions of `source`, once."""

    source: Attempt
    token_count: int
    members: Sequence[MemberState]
    read_counts: dict[tuple[int, int], int] = dataclasses.field(default_factory=dict)  # By block and edge index.


class Resumption:
    def __init__(self, node: Node, router: Router) -> None:
        self.resumed_count = 0
        self._router = router
        self._grants: dict[bytes, _Grant] = {}  # By the ID of the ticket whose jobs fetch.
        # The attempts whose handover or move has started, and their next route.
        self._handovers = weakref.WeakKeyDictionary[Attempt, Sequence[MemberState]]()
        # The members of the attempts that each one resumes, directly or not.
        self._predecessors = weakref.WeakKeyDictionary[Attempt, set[MemberState]]()
        node.endpoint.on_request(FetchPrefix, self._fetch_prefix, Role.MEMBER)

    def get_preferred_members(self, previous: Attempt) -> Sequence[MemberState]:
        return self._handovers.get(previous, previous.members)

    def can_resume(self, previous: Attempt, members: Sequence[MemberState]) -> bool:
        """A convicted member's outputs must not be reused, and the gateway must see every byte of a witnessed one."""
        if any(member.is_convicted or member.is_witnessed for member in (*previous.members, *members)):
            return False
        if self.has_convicted_predecessor(previous):
            return False
        return all(_list_holders(previous, edge_index, members) for edge_index in range(1, len(members)))

    def set_preferred_members(self, attempt: Attempt, members: Sequence[MemberState]) -> None:
        self._handovers[attempt] = members

    def should_resume(self, previous: Attempt, members: Sequence[MemberState], costs: CostModel) -> bool:
        """A suspect's edges are relayed to show who is at fault, which a resumed ticket's digests cannot."""
        if not previous.ticket.is_retained:
            replaced_count = sum(map(operator.is_not, previous.members, members))
            has_suspect = any(member.relayed_job_count > 1 for member in members)  # A broken link relays one job.
            if has_suspect or not costs.is_resumption_cheaper(previous.committed_count, replaced_count):
                return False
        return self.can_resume(previous, members)

    def count_resumed_positions(self, previous: Attempt) -> int:
        """Return 0 if a block has no member, so that the stream will continue at another scheduler."""
        is_servable = self._router.is_servable(previous.ticket.manifest_id, len(previous.members))
        return previous.committed_count if is_servable else 0

    def get_predecessors(self, attempt: Attempt) -> set[MemberState]:
        return self._predecessors.get(attempt, set())

    def has_convicted_predecessor(self, attempt: Attempt) -> bool:
        return any(member.is_convicted for member in self.get_predecessors(attempt))

    def start_resumed(self, previous: Attempt, attempt: Attempt) -> None:
        self._predecessors[attempt] = {*self.get_predecessors(previous), *previous.members}
        self.resumed_count += 1
        revoke_grant = self._add_grant(attempt.ticket.ticket_id, previous, attempt.members)
        attempt.ended.add_done_callback(lambda _: revoke_grant())

    def start_due_handover(self, attempt: Attempt) -> None:
        """If a member has withdrawn its block, prepare a replacement, and then end `attempt`."""
        if attempt in self._handovers or _are_blocks_offered(attempt.ticket.manifest_id, attempt.members):
            return
        self._handovers[attempt] = attempt.members
        task = start_task(self._hand_over(attempt))
        attempt.ended.add_done_callback(lambda _: task.cancel())

    async def _hand_over(self, attempt: Attempt) -> None:
        ticket, count = attempt.ticket, attempt.committed_count
        prefix_ticket = replace(ticket, prompt_token_count=count, max_token_count=count, cached_token_count=count)
        prefix_ticket = replace(prefix_ticket, prefix_ticket_id=ticket.ticket_id, unreserved_token_count=0)
        layout = attempt.model.layout
        job_sizes = layout.list_job_sizes(attempt.reserved_count, count + 1)
        try:
            members = self._router.select_members(RoutedJob(ticket.manifest_id, job_sizes), attempt.members)
            self._router.create_route(ticket.manifest_id, members, False, False)  # Its links open meanwhile.
            if not self.can_resume(attempt, members):
                return
            with contextlib.ExitStack() as stack:
                stack.callback(self._add_grant(ticket.ticket_id, attempt, members))
                for index, member in enumerate(members):
                    if member not in attempt.members:  # The prefix would replace its evidence of this ticket.
                        await member.call(PreparePrefix(prefix_ticket, index), HANDOVER_TIMEOUT_S)
        except ShardexError as error:  # The member serves the request until its drain times out.
            logger.debug("ticket_id=%s is not handed over: %s", ticket.ticket_id.hex(), error)
            return
        if not _are_blocks_offered(ticket.manifest_id, members):  # They were withdrawn during the preparation.
            return
        self._handovers[attempt] = members
        attempt.end(UnavailableError("a member is leaving, and has handed its job over"))

    def _add_grant(self, ticket_id: bytes, source: Attempt, members: Sequence[MemberState]) -> Callable[[], object]:
        """Return the function that revokes it."""
        self._grants[ticket_id] = _Grant(source, source.committed_count, members)
        return lambda: self._grants.pop(ticket_id, None)

    async def _fetch_prefix(self, connection: Connection, request: FetchPrefix) -> bytes:
        grant = self._consume_grant(connection.peer_id, request)
        row_size_bytes = grant.source.model.layout.row_sizes_bytes[request.edge_index]
        offset_bytes, size_bytes = request.position * row_size_bytes, request.token_count * row_size_bytes
        if request.edge_index == 0:
            return (await grant.source.get_committed().read_edge(0) or b"")[offset_bytes : offset_bytes + size_bytes]
        fetch = FetchEdge(grant.source.ticket.ticket_id, request.edge_index, size_bytes, offset_bytes)
        for holder in _list_holders(grant.source, request.edge_index, grant.members):
            with contextlib.suppress(ShardexError):
                rows = await holder.call(fetch, FETCH_TIMEOUT_S + size_bytes / MIN_BYTES_PER_S, size_bytes)
                if len(rows) == size_bytes:
                    return rows
        raise NotFoundError(f"no member supplied edge_index={request.edge_index} at position={request.position}")

    def _consume_grant(self, member_id: str, request: FetchPrefix) -> _Grant:
        grant = self._grants.get(request.ticket_id)
        if grant and member_id in (member_ids := [member.member_id for member in grant.members]):
            layout = grant.source.model.layout
            key = block_index, edge_index = member_ids.index(member_id), request.edge_index
            stop_position = request.position + request.token_count
            if (
                block_index <= edge_index <= min(block_index + 1, layout.block_count - 1)
                and 0 < request.token_count <= layout.fetch_token_count
                and grant.read_counts.get(key, 0) <= request.position
                and stop_position <= grant.token_count
            ):
                grant.read_counts[key] = stop_position
                return grant
        raise NotFoundError(f"member_id={member_id} may not read these rows of edge_index={request.edge_index}")


def _are_blocks_offered(manifest_id: str, members: Sequence[MemberState]) -> bool:
    return all((manifest_id, index) in member.loaded_blocks for index, member in enumerate(members))


def _list_holders(source: Attempt, edge_index: int, members: Sequence[MemberState]) -> list[MemberState]:
    """Return the reachable ends of an inner edge, beginning with those that are among `members`."""
    ends = source.members[edge_index - 1 : edge_index + 1]
    holders = [member for member in ends if member.connection and not member.is_unresponsive]
    return sorted(holders, key=lambda member: member not in members)
