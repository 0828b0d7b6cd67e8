"""The points at which a test can make a member misbehave."""

from collections.abc import Iterable
from pathlib import Path

from shardex.chain.checks import FetchEdge, RunScreen
from shardex.chain.messages import Step
from shardex.ledger.receipt import Receipt
from shardex.member.job import Job, LoadedBlock
from shardex.model.execution.block import Block
from shardex.node.runtime import Node


class Behavior:
    """An honest member. A subclass overrides any of the hooks. Admission probes bypass them all.

    A hook that returns None withholds the value.
    """

    def __init__(self, argument: str = "", data_directory: Path = Path()) -> None:
        """`argument` is the text after `=` in the behavior's specification."""
        self.argument = argument
        self.data_directory = data_directory

    def attach(self, node: Node) -> None:
        """Receive the member's runtime, before any other hook."""

    def start_job(self, job: Job) -> Block:
        """Return the block that computes `job`."""
        return job.block

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        """Return the output of the step at position `job.computed_count`, to record and to send."""
        return step_output

    def alter_committed_tensors(self, job: Job, step_input: bytes, step_output: bytes) -> tuple[bytes, bytes]:
        """Return the bytes that the step adds to the digests of the input edge and the output edge."""
        return step_input, step_output

    def alter_prefix(self, job: Job, edge_index: int, part: bytes) -> bytes:
        """Return the bytes that `job` commits to in place of the next `part` of an edge's cached positions."""
        return part

    def alter_steps(self, job: Job, step: Step) -> Iterable[Step]:
        """Return the steps to send in place of `step`, which has the output and the commitments."""
        return (step,)

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes | None:
        """Return the bytes of an edge that a check receives."""
        return tensor

    def alter_signature(self, receipt: Receipt, signature: bytes) -> bytes | None:
        """Return the signature that a check receives."""
        return signature

    def alter_refusal(self, job: Job, reason: str | None) -> str | None:
        """Return the reason to refuse the latest step, or None to accept it."""
        return reason

    def alter_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        """Return the output of a screen, to sign and to send."""
        return output

    def alter_chunk(self, chunk: bytes) -> bytes:
        """Return the chunk that a peer receives."""
        return chunk
