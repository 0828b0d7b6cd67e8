"""One attempt: a request running along one route, until it ends or a member fails."""

import array
import asyncio
from collections.abc import Callable
from typing import NamedTuple

from shardex.audit.draw import AuditEpoch
from shardex.audit.evidence import Evidence
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import Commitment, FailureCause, JobFailed, Step
from shardex.chain.ticket import Ticket, seal_ticket
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, UnavailableError
from shardex.gateway.routing.router import Route
from shardex.manifest.schema import VerifiedManifest
from shardex.model.admissibility import is_admissible
from shardex.model.job import TOKEN_SIZE_BYTES


class Model(NamedTuple):
    manifest: VerifiedManifest
    layout: ChainLayout


class Attempt:
    """`handle_token` receives each token and returns whether to continue; a ShardexError from it ends the attempt."""

    def __init__(
        self,
        model: Model,
        ticket: Ticket,
        epoch: AuditEpoch,
        route: Route,
        handle_token: Callable[["Attempt", int], bool],
    ) -> None:
        self.model = model
        self.ticket = ticket
        self.epoch = epoch
        self.members = route.members
        self.ended: asyncio.Future[ShardexError | None] = asyncio.get_running_loop().create_future()
        # The tensors that passed through the gateway, by edge index; None for a direct edge.
        self.observed_edges: list[bytearray | None] = [bytearray() if flag else None for flag in route.relayed_edges]
        self.issued_count = 0  # Positions sent to the first block.
        self.completed_count = 0  # Positions that have passed through every block.
        self.issued_at_s = 0.0
        self.is_reported_slow = False
        self.commitments: tuple[Commitment | None, ...] = ()
        # The blocks that led to an inadmissible tensor, as far back as the gateway saw their inputs.
        self.suspect_indices = range(0)
        self.preserved_evidence: dict[int, Evidence] = {}  # By block index.
        self._handle_token = handle_token

    def start(self, gateway_id: str, token_ids: list[int]) -> None:
        """Send the prompt, in steps that follow one another through the chain."""
        session_keys = [member.session_key for member in self.members]
        self._sealed_ticket, self._custody_marks = seal_ticket(self.ticket, gateway_id, session_keys)
        step_token_count = self.model.layout.prefill_step_token_count
        for start in range(0, len(token_ids), step_token_count):
            self._issue_tokens(array.array("I", token_ids[start : start + step_token_count]).tobytes())

    @property
    def is_first_token(self) -> bool:
        return self.completed_count == self.ticket.prompt_token_count

    def end(self, error: ShardexError | None) -> None:
        if not self.ended.done():
            self.ended.set_result(error)

    def get_observed_count(self, edge_index: int) -> int:
        """Return the number of rows that the gateway saw on an edge."""
        return len(self.observed_edges[edge_index] or b"") // self.model.layout.row_sizes_bytes[edge_index]

    def get_observed_tensor(self, edge_index: int, token_count: int) -> bytes | None:
        """Return the first `token_count` positions of an edge, or None if it was direct."""
        observed = self.observed_edges[edge_index]
        if observed is None:
            return None
        size_bytes = self.model.layout.get_edge_size_bytes(edge_index, token_count, self.ticket.prompt_token_count)
        return bytes(memoryview(observed)[:size_bytes])

    def handle_step(self, member_id: str, step: Step) -> bool:
        """Return whether the attempt was waiting for that member, as does `handle_failure`."""
        if self.ended.done() or member_id not in self.ticket.member_ids:
            return False
        block_index = self.ticket.member_ids.index(member_id)
        observed = self.observed_edges[block_index + 1]
        try:
            if observed is None or step.edge_index != block_index + 1:
                raise ProtocolError(f"edge_index={step.edge_index} is not a relayed edge of this member")
            if step.edge_index == len(self.members):
                self._accept_token(step, observed)
            else:
                self._relay_step(step, observed)
        except ProtocolError as error:
            self.blame_block(block_index)
            self.fail_block(block_index, str(error))
        except ShardexError as error:
            self.end(error)
        return True

    def handle_failure(self, member_id: str, failure: JobFailed) -> bool:
        if self.ended.done() or member_id not in self.ticket.member_ids:
            return False
        block_index = self.ticket.member_ids.index(member_id)
        member = self.members[block_index]
        if failure.cause == FailureCause.INPUT:
            self.blame_block(block_index)
        elif failure.cause == FailureCause.LINK and not all(self.ticket.relayed_edges[block_index : block_index + 2]):
            member.watch(1)  # The retry relays both of its edges.
        else:
            member.back_off()
        self.fail_block(block_index, failure.reason)
        return True

    def blame_block(self, block_index: int) -> None:
        """Avoid the member at `block_index` or, if its input edge was direct, watch all that could be the cause."""
        first_index = block_index
        while not self._is_relayed(first_index):
            first_index -= 1
        for member in self.members[first_index : block_index + 1]:
            member.watch()
        if first_index == block_index:
            self.members[block_index].back_off()

    def fail_block(self, block_index: int, reason: str) -> None:
        member_id = self.ticket.member_ids[block_index]
        self.end(UnavailableError(f"member_id={member_id} failed at block_index={block_index}: {reason}"))

    def _issue_tokens(self, payload: bytes) -> None:
        self._send_step(Step(self.ticket.ticket_id, 0, self.issued_count, payload))
        self.issued_count += len(payload) // TOKEN_SIZE_BYTES
        self.issued_at_s = get_monotonic_s()

    def _send_step(self, step: Step) -> None:
        step.ticket = self._sealed_ticket if step.position == 0 else None
        observed = self.observed_edges[step.edge_index]
        assert observed is not None
        observed += step.payload
        self.members[step.edge_index].send(step)

    def _relay_step(self, step: Step, observed: bytearray) -> None:
        row_size_bytes = self.model.layout.row_sizes_bytes[step.edge_index]
        token_count, remainder = divmod(len(step.payload), row_size_bytes)
        position = self.get_observed_count(step.edge_index)
        if remainder or step.position != position or not 0 < token_count <= self.issued_count - position:
            raise ProtocolError(f"unexpected step with position={step.position} and {len(step.payload)} bytes")
        self._check_custody(step, position + token_count)
        if is_admissible(self.model.manifest.content, step.edge_index, step.payload):
            self._send_step(step)
        else:
            observed += step.payload
            self._suspect_blocks(step.edge_index)
            self.fail_block(step.edge_index - 1, f"the output at position={position} is outside the manifest's range")

    def _is_relayed(self, edge_index: int) -> bool:
        return self.ticket.relayed_edges[edge_index]

    def _suspect_blocks(self, edge_index: int) -> None:
        """Any earlier member can craft an admissible tensor that drives an honest member's output out of range."""
        first_index = edge_index
        while first_index > 0 and self._is_relayed(first_index - 1):
            first_index -= 1
            self.members[first_index].back_off()
        self.suspect_indices = range(first_index, edge_index)
        for member in self.members[:edge_index]:
            member.watch()

    def _check_custody(self, step: Step, token_count: int) -> None:
        # Colluders can exchange their marks, but cannot bypass an edge that the gateway relays.
        is_early = any(
            observed is not None and self.get_observed_count(edge_index) < token_count
            for edge_index, observed in enumerate(self.observed_edges[: step.edge_index])
        )
        if is_early or step.custody_mark != self.ticket.get_mark(self._custody_marks[step.edge_index - 1], token_count):
            raise ProtocolError(f"position={token_count - 1} has not passed through every earlier member")

    def _accept_token(self, step: Step, observed: bytearray) -> None:
        if step.position != self.issued_count - 1 or len(step.payload) != self.model.layout.row_sizes_bytes[-1]:
            raise ProtocolError(f"unexpected token with position={step.position} and {len(step.payload)} bytes")
        self._check_custody(step, self.issued_count)
        token_bytes = step.payload[-TOKEN_SIZE_BYTES:]
        token_id = int.from_bytes(token_bytes, "little")
        if token_id >= self.model.manifest.content.architecture.vocabulary_size:
            raise ProtocolError(f"token_id={token_id} is outside the vocabulary")
        observed += step.payload
        self.completed_count = self.issued_count
        self.commitments = step.commitments
        if self._handle_token(self, token_id) and self.completed_count < self.ticket.max_token_count:
            self._issue_tokens(token_bytes)
        else:
            self.end(None)
