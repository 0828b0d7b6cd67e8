"""An attempt that keeps draft tokens in the chain behind the last released one, and rolls back the rejected ones."""

import collections

from shardex.chain.branches import MAX_UNCOMMITTED_COUNT, RollbackHasher, compute_rollback_tags
from shardex.chain.frames import FrameOutbox
from shardex.chain.messages import Step
from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.drafting.drafter import Drafter
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.attempt import Attempt, TokenHandler
from shardex.model.job import TOKEN_SIZE_BYTES


class SpeculativeAttempt(Attempt):
    """Each decode position is a step of its own, and is committed like a plain one. Only its input is a guess."""

    def __init__(
        self,
        model: Model,
        ticket: Ticket,
        members: list[MemberState],
        outbox: FrameOutbox,
        handle_token: TokenHandler,
        drafter: Drafter,
    ) -> None:
        super().__init__(model, ticket, members, outbox, handle_token)
        self._drafter = drafter
        self.ended.add_done_callback(lambda _: drafter.close())
        self._rollback_hashers: dict[int, RollbackHasher] = {}  # By edge index, from the first token on.
        self._issue_times_s: collections.deque[float] = collections.deque()  # Of the uncommitted decode positions.
        self._rejected_count = 0
        self._stale_counts = [0] * (len(members) + 1)  # Steps of earlier branches that may still arrive, by edge index.
        self._job_count = 1  # The most jobs that a member reported with the last token.
        self._stops_drafts = False

    def _accept_step(self, edge_index: int, step: Step, is_checked: bool) -> None:
        if step.branch == self.branch:
            if edge_index == len(self.members):
                self._job_count = max(1, step.job_count)
                self._stops_drafts |= step.stops_drafts
            super()._accept_step(edge_index, step, is_checked)
        elif self._stale_counts[edge_index]:
            self._stale_counts[edge_index] -= 1
        else:
            raise ProtocolError(f"unexpected step with branch={step.branch}; expected branch={self.branch}")

    def _get_digest(self, edge_index: int, token_count: int) -> bytes:
        if hasher := self._rollback_hashers.get(edge_index):
            return hasher.get_prefix_digest(token_count)
        return super()._get_digest(edge_index, token_count)

    def _send_step(self, edge_index: int, step: Step) -> None:
        step.branch = self.branch
        if step.position == self.branch > 0:
            step.rollback_tags = compute_rollback_tags(self._job_keys, self.branch)
        super()._send_step(edge_index, step)

    def _continue_after(self, token_bytes: bytes) -> None:
        if self.is_first_token:
            for index, hasher in self._hashers.items():
                self._hashers[index] = self._rollback_hashers[index] = RollbackHasher(hasher, self.committed_count)
        else:
            self._issue_times_s.popleft()
        if self._drafter.confirm_token(int.from_bytes(token_bytes, "little")):
            self.issued_at_s = self._issue_times_s[0]
        else:
            if self.issued_count > self.committed_count:
                self._roll_back()
            self._issue_position(token_bytes)
        self._issue_drafts()

    def _issue_drafts(self) -> None:
        ticket = self.ticket
        max_draft_count = min(MAX_UNCOMMITTED_COUNT - 1, ticket.max_rejected_count - self._rejected_count)
        stop_count = min(self.reserved_count, self.committed_count + 1 + max_draft_count)
        while self.issued_count < stop_count and not (self._stops_drafts or self.ended.done()):
            token_id = self._drafter.take_draft(self._job_count, self._issue_drafts)
            if token_id is None:
                return
            self._issue_position(token_id.to_bytes(TOKEN_SIZE_BYTES, "little"))

    def _issue_position(self, token_bytes: bytes) -> None:
        self._issue_tokens(token_bytes)
        self.send_steps()  # Drafts use idle time, so they never wait for a batch.
        self._issue_times_s.append(get_monotonic_s())
        self.issued_at_s = self._issue_times_s[0]

    def _roll_back(self) -> None:
        position = self.committed_count
        rejected_count = self.issued_count - position
        self._rejected_count += rejected_count
        self._copies.discard_rows(0, rejected_count)
        for index, hasher in self._rollback_hashers.items():
            hasher.truncate(position)
            self._stale_counts[index] += rejected_count
            if 0 < index < len(self.members):
                self._copies.discard_rows(index, self.relayed_counts[index] - position)
                self.relayed_counts[index] = position
        self._issue_times_s.clear()
        self.branch = self.issued_count = position
