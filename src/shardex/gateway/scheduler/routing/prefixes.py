"""Returns a conversation to the members that retain its prefix. A forgotten prefix only costs a prefill."""

from collections.abc import Sequence
from typing import NamedTuple

from shardex.chain.ticket import Ticket
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.prefix_index import PrefixIndex, RetainedPrefix, compute_prefix_hashes
from shardex.node.runtime import Node

# A popular system prompt must not draw all its requests to one chain. The next chain then retains it too.
MAX_RUNNING_JOB_COUNT = 8


class Prefix(NamedTuple):
    ticket_id: bytes
    token_count: int
    members: list[MemberState]
    digests: tuple[bytes, ...] = ()  # Those of a failed attempt, by edge index.


class RetainedPrefixes:
    def __init__(self, node: Node, directory: Directory) -> None:
        self._directory = directory
        self._min_multiplication_count = node.config.min_prefix_multiplication_count
        self._index = PrefixIndex()

    def is_worth_retaining(self, model: Model, token_count: int) -> bool:
        return token_count * sum(model.layout.parameter_counts) >= self._min_multiplication_count

    def find_prefix(self, model: Model, request: GenerationRequest) -> Prefix | None:
        """Return a prefix of the prompt that omits at least its last position, from which a token is sampled."""
        token_ids = request.prompt_token_ids
        if request.is_fully_verified or not self.is_worth_retaining(model, len(token_ids)):
            return None
        scopes = {request.account_id, request.account_id + request.batch_id}
        hash_lists = (compute_prefix_hashes(each, model.manifest.manifest_id, token_ids[:-1]) for each in scopes)
        match = max(filter(None, map(self._index.find_prefix, hash_lists)), key=lambda each: each[1], default=None)
        token_count = match[1] - match[1] % model.layout.prefix_stride if match else 0
        if match is None or not token_count or not self.is_worth_retaining(model, token_count):
            return None
        members = [self._directory.get_member(member_id) for member_id in match[0].member_ids]
        # The gateway must see every byte of a suspect's edges.
        if any(
            member.is_witnessed or member.relayed_job_count or member.lag.running_count >= MAX_RUNNING_JOB_COUNT
            for member in members
        ):
            return None
        return Prefix(match[0].ticket_id, token_count, members)

    def add_prefix(
        self, request: GenerationRequest, ticket: Ticket, token_ids: Sequence[int], is_paid: bool = True
    ) -> None:
        """`token_ids` are those at the ticket's committed positions. Only their batch finds unpaid ones."""
        hashes = compute_prefix_hashes(
            request.account_id + ("" if is_paid else request.batch_id), ticket.manifest_id, token_ids
        )
        self._index.add_entry(RetainedPrefix(ticket.ticket_id, ticket.member_ids, ticket.prompt_token_count, hashes))

    def forget_prefix(self, ticket_id: bytes) -> None:
        self._index.remove_entry(ticket_id)
