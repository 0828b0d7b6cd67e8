"""Remote calls that check work."""

from msgspec import Struct

from shardex.audit.evidence import Evidence
from shardex.audit.routing import RoutingClaim
from shardex.audit.verdict import Verdict
from shardex.chain.layout import ChainLayout
from shardex.ledger.receipt import Receipt
from shardex.model.job import JobInput
from shardex.model.selection import SelectedToken, Selection
from shardex.transport.messages import Message, Request

SCREEN_SALT = b"screen"  # A receipt without a salt has format version 1, whose rule for tokens is more lenient.


class FetchEdge(Request[bytes]):
    """Gateway to the member at either end of an edge: `size_bytes` of it. NotFoundError if they are not held."""

    ticket_id: bytes
    edge_index: int
    size_bytes: int
    offset_bytes: int = 0


class SignReceipt(Request[bytes]):
    """Gateway to member: its signature of `receipt`. NotFoundError unless it holds tensors with those digests."""

    receipt: Receipt


class RunScreen(Request[bytes]):
    """Gateway to member: recompute another member's job from its input alone.

    The reply is the output, followed by the signature of its receipt. As one byte string, it can go to disk.
    """

    ticket_id: bytes
    manifest_id: str
    block_index: int
    job: JobInput

    def create_receipt(self, member_id: str, layout: ChainLayout, input_digest: bytes, output_digest: bytes) -> Receipt:
        """The digests are those of `job.payload` and of the output, with SCREEN_SALT. A gateway hashes in parts."""
        return Receipt(
            self.ticket_id,
            self.manifest_id,
            self.block_index,
            member_id,
            len(self.job.payload) // layout.row_sizes_bytes[self.block_index],
            self.job.prompt_token_count,
            self.job.sampling,
            input_digest,
            output_digest,
            SCREEN_SALT,
        )


class GetBacklog(Request[dict[str, float]]):
    """Gateway to replica: the age in seconds of its oldest unanswered job, by manifest ID."""


class JudgeStatus(Struct, array_like=True):
    max_check_memory_bytes: int  # The limit on `audit.judge.estimate_check_memory_bytes`.
    suspect_ids: frozenset[str]  # The members with a job that is being judged, and will almost surely convict.


class GetJudgeStatus(Request[JudgeStatus]):
    """Gateway to replica."""


class ReserveTransfer(Request[bool]):
    """Gateway to replica, before a large call. OverloadedError if the replica has no memory to receive it."""

    transfer_id: int
    manifest_id: str
    size_bytes: int


class EndTransfer(Message):
    """Gateway to replica: the call has ended, or will not be made."""

    transfer_id: int


class JudgeJobs(Request[list[Verdict]]):
    """Gateway to replica: one verdict per item. A signed mismatch convicts its member durably before the reply."""

    evidence: list[Evidence]
    has_reused_prefix: bool = False  # The replica then keeps the KV caches, for the checks of later turns.
    age_s: float = 0.0  # Of their checks. Replicas serve older ones first.
    is_urgent: bool = False  # Their members may have to wait for the verdicts.


class WithdrawJob(Message):
    """Gateway to replica: remove a job of a JudgeJobs call from the queue, unless it has started."""

    receipt: Receipt


class ReplayBlock(Request[bytes]):
    """Gateway to replica: the result of `audit.judge.replay_job`."""

    manifest_id: str
    block_index: int
    job: JobInput
    noisy_run_index: int | None
    routing: RoutingClaim | None = None
    age_s: float = 0.0  # As in JudgeJobs.


class JudgeTokens(Request[Verdict]):
    """Gateway to replica: the result of `audit.judge.judge_tokens`. A mismatch convicts nobody."""

    manifest_id: str
    block_index: int
    job: JobInput  # Its payload is ignored.
    output: bytes
    age_s: float = 0.0  # As in JudgeJobs.


class SelectTokens(Request[list[SelectedToken]]):
    """Gateway to replica: the result of `model.selection.select_token` for each of up to 64 final float32 states."""

    manifest_id: str
    states: bytes
    selections: list[Selection]


class RunProbe(Request[bytes]):
    """Coordinator to member: return the block's output for the probe input of `seed`."""

    manifest_id: str
    block_index: int
    seed: int


class JudgeProbe(Request[Verdict]):
    """Coordinator to replica: judge the response to a RunProbe. A mismatch convicts nobody."""

    manifest_id: str
    block_index: int
    seed: int
    output: bytes
