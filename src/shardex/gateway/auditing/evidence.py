"""Collects the tensors of a drawn job. Each is held by both ends of its edge, and either copy serves."""

import asyncio
import contextlib

from shardex.audit.evidence import Evidence
from shardex.chain.checks import FetchTensors
from shardex.errors import ShardexError
from shardex.gateway.routing.directory import MemberState
from shardex.gateway.running.attempt import Attempt, Model
from shardex.ledger.receipt import SignedReceipt, compute_digest
from shardex.ledger.records import JobRecord
from shardex.model.admissibility import is_admissible
from shardex.transport.connection import MIN_BYTES_PER_S

FETCH_TIMEOUT_S = 1.0
# The deadline is a number of rounds, not a time, so that a pause of the gateway does not use it up.
FETCH_ROUND_COUNT = 4
_ROUND_INTERVAL_S = 1.0
# Processors round an RMS differently, so an honest member may have accepted an input just outside the range.
_RANGE_FACTOR = 1.001


async def collect_evidence(
    model: Model,
    signed: SignedReceipt,
    member: MemberState,
    attempt: Attempt | None,
    round_count: int = FETCH_ROUND_COUNT,
) -> Evidence | None:
    """Return the tensors that match the receipt's digests, or None if nobody supplies them in time.

    Without `attempt`, as for an adopted check, only `member` can be asked.
    """
    receipt = signed.receipt
    index = receipt.block_index
    if attempt and index in attempt.preserved_evidence:
        return attempt.preserved_evidence[index]
    digests = (receipt.input_digest, receipt.output_digest)
    sizes_bytes = [
        model.layout.get_edge_size_bytes(edge, receipt.token_count, receipt.prompt_token_count)
        for edge in (index, index + 1)
    ]
    tensors: list[bytes | None] = [None, None]

    def offer_tensors(*candidates: bytes | None) -> Evidence | None:
        for side, candidate in enumerate(candidates):
            is_needed = tensors[side] is None and candidate is not None and len(candidate) == sizes_bytes[side]
            if is_needed and compute_digest(candidate or b"") == digests[side]:
                tensors[side] = candidate
        job_input, job_output = tensors
        return None if job_input is None or job_output is None else Evidence(signed, job_input, job_output)

    async def search_tensors() -> Evidence | None:
        sources = [member]
        if attempt:
            observed = [attempt.get_observed_tensor(edge, receipt.token_count) for edge in (index, index + 1)]
            if evidence := offer_tensors(*observed):
                return evidence
            sources += [*attempt.members[max(0, index - 1) : index], *attempt.members[index + 1 : index + 2]]
        request = FetchTensors(receipt.ticket_id, receipt.token_count)
        max_size_bytes = 2 * receipt.token_count * model.layout.row_sizes_bytes[-1]
        for _ in range(round_count):
            for source in sources:
                with contextlib.suppress(ShardexError):
                    timeout_s = FETCH_TIMEOUT_S + max_size_bytes / MIN_BYTES_PER_S
                    held = await source.call(request, timeout_s, max_size_bytes)
                    candidates = (held.input, held.output) if source is member else (held.output, held.input)
                    if evidence := offer_tensors(*candidates):
                        return evidence
            await asyncio.sleep(_ROUND_INTERVAL_S)
        return None

    found = await search_tensors()
    # An honest member refuses an inadmissible input, and no output can be judged against one.
    return found if found and is_admissible(model.manifest.content, index, found.input, _RANGE_FACTOR) else None


async def preserve_evidence(attempt: Attempt, jobs: list[JobRecord]) -> None:
    """Store the tensors of the drawn `jobs` in `attempt`, in case their members leave before the checks start."""

    async def preserve_job(signed: SignedReceipt) -> None:
        index = signed.receipt.block_index
        if evidence := await collect_evidence(attempt.model, signed, attempt.members[index], attempt):
            attempt.preserved_evidence[index] = evidence

    await asyncio.gather(*(preserve_job(job.signed_receipt) for job in jobs if job.disposition.opens_check))
