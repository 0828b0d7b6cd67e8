"""Decides which attempts speculate, and creates their drafters."""

from shardex.chain.layout import ChainLayout
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.drafting.drafter import DraftCounts, Drafter
from shardex.gateway.scheduler.drafting.model_pool import DraftModelPool
from shardex.node.runtime import Node

# Beyond these loads the gateway or a member has no idle time, and the attempt takes the plain path.
MAX_ATTEMPT_COUNT = 64
MAX_MEMBER_JOB_COUNT = 8
# With smaller blocks a rejected draft costs as much as a token, so only the request of an idle gateway speculates.
MIN_BLOCK_PARAMETER_COUNT = 8_000_000
_MIN_REMAINING_TOKEN_COUNT = 6
# These bound a member's unpaid work, and the spool space that a job reserves for it.
_MAX_REJECTED_COUNT_PER_TOKEN = 4
_MAX_REJECTED_COUNT = 4096


class Speculation:
    def __init__(self, node: Node) -> None:
        self.counts = DraftCounts()
        self._node = node
        self._models = DraftModelPool(node)

    def compute_max_rejected_count(
        self,
        request: GenerationRequest,
        layout: ChainLayout,
        generated_count: int,
        attempt_count: int,
        member_job_count: int,
    ) -> int:
        """Return a new ticket's `max_rejected_count`, given the load on this gateway and on the busiest member."""
        remaining_count = request.max_tokens - generated_count
        is_small = max(layout.parameter_counts) < MIN_BLOCK_PARAMETER_COUNT
        if (
            attempt_count > (0 if is_small else MAX_ATTEMPT_COUNT)
            or member_job_count > MAX_MEMBER_JOB_COUNT
            or remaining_count < _MIN_REMAINING_TOKEN_COUNT
            or self._node.config.drafting == "off"
            or request.selector
        ):
            return 0
        return min(_MAX_REJECTED_COUNT, _MAX_REJECTED_COUNT_PER_TOKEN * remaining_count)

    def create_drafter(self, request: GenerationRequest, token_ids: list[int]) -> Drafter:
        stream = self._models.open_stream(request) if self._node.config.drafting == "all" else None
        return Drafter(token_ids, self.counts, stream)
