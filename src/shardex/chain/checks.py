"""Remote calls that check work."""

from msgspec import Struct

from shardex.audit.evidence import Evidence
from shardex.audit.verdict import Verdict
from shardex.model.job import JobInput
from shardex.transport.messages import Request


class JobTensors(Struct, array_like=True, gc=False):
    """The concatenated inputs and outputs of a job, as a member reports them; not yet verified."""

    input: bytes
    output: bytes


class FetchTensors(Request[JobTensors]):
    """Gateway to member. NotFoundError if the member does not hold the job."""

    ticket_id: bytes
    block_index: int


class ScreenResult(Struct, array_like=True, gc=False):
    output: bytes
    signature: bytes  # Of the receipt that the request and `output` determine.


class RunScreen(Request[ScreenResult]):
    """Gateway to member: recompute another member's job from its input alone."""

    ticket_id: bytes
    manifest_id: str
    block_index: int
    job: JobInput


class JudgeJobs(Request[list[Verdict]]):
    """Gateway to replica: one verdict per item. The member of a mismatch is convicted durably before the reply."""

    evidence: list[Evidence]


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
