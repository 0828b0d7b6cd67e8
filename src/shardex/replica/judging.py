"""The replica's answers to the calls that judge or replay jobs."""

import asyncio
import functools
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from shardex.audit.evidence import Evidence, encode_evidence_file, verify_digests
from shardex.audit.judge import BIAS_SIGNS, estimate_check_memory_bytes, judge_jobs, judge_tokens, replay_job
from shardex.audit.probe import create_probe_input
from shardex.audit.routing_digests import find_digest_edges, judge_any_format
from shardex.audit.verdict import Verdict
from shardex.chain.checks import (
    GetBacklog,
    GetJudgeStatus,
    JudgeJobs,
    JudgeProbe,
    JudgeStatus,
    JudgeTokens,
    ReplayBlock,
    WithdrawJob,
)
from shardex.chain.layout import BlockKey
from shardex.errors import InvalidInputError, LeaseExpiredError, OverloadedError, TooLargeError, UnauthorizedError
from shardex.ledger.receipt import Receipt, compute_digest, verify_receipt
from shardex.manifest.schema import VerifiedManifest
from shardex.model.execution.block import Block
from shardex.model.job import JobInput
from shardex.model.job_layout import BlockLayout
from shardex.node.evidence import convict_with_evidence
from shardex.node.loading import get_block_file
from shardex.node.runtime import Node
from shardex.replica.judge_queue import Claim, JudgeQueue, compute_claim_key
from shardex.replica.prefix_cache import PrefixCache
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MAX_EVIDENCE_COUNT = 1024
# Below this, hashing takes a few milliseconds at most, and a thread would only add to its cost.
_MAX_INLINE_SIZE_BYTES = 4 << 20


class Judge:
    def __init__(self, node: Node, queue: JudgeQueue, prefixes: PrefixCache) -> None:
        self.position_count = 0
        self.mismatch_count = 0
        self._node = node
        self._queue = queue
        self._oversized_keys: set[BlockKey] = set()  # Each is logged once.
        self._member_ids: dict[int, str] = {}  # Of the unanswered jobs, by `id(job)`.
        self._suspected_job_ids: set[int] = set()  # The judging threads add to it.
        # The queue batches claims that have the same function.
        self._judge_jobs = functools.partial(judge_jobs, on_suspicion=self._suspect_job)
        self._judge_extensions = functools.partial(prefixes.judge_jobs, on_suspicion=self._suspect_job)
        self._conviction_lock = asyncio.Lock()  # Concurrent convictions of one member would each store evidence.

    async def answer_jobs(self, connection: Connection, request: JudgeJobs) -> list[Verdict]:
        """Convict the member of each signed mismatch before returning, or nobody if one of them is not authentic.

        A pass proves nothing to others, so it needs no signature.
        """
        if len(request.evidence) > MAX_EVIDENCE_COUNT:
            raise TooLargeError(f"evidence count={len(request.evidence)} exceeds {MAX_EVIDENCE_COUNT}")
        for evidence in request.evidence:
            await self._check_witness(connection, evidence.signed_receipt.witness_id)
        await _verify_batch(request.evidence)
        claims = [await self._create_claim(evidence, request) for evidence in request.evidence]
        for claim, evidence in zip(claims, request.evidence, strict=True):
            self._member_ids[id(claim.job)] = evidence.signed_receipt.receipt.member_id
        try:
            verdicts = await self._queue.judge_claims(claims)
        finally:
            for claim in claims:
                del self._member_ids[id(claim.job)]
                self._suspected_job_ids.discard(id(claim.job))
        self.position_count += sum(each.signed_receipt.receipt.token_count for each in request.evidence)
        mismatch_indices = [
            index
            for index, verdict in enumerate(verdicts)
            if verdict.is_mismatch and request.evidence[index].signed_receipt.signature
        ]
        for index in mismatch_indices:
            verify_receipt(request.evidence[index].signed_receipt)
        for index in mismatch_indices:
            async with self._conviction_lock:
                await self._convict_member(claims[index].manifest, request.evidence[index], verdicts[index])
        return verdicts

    def handle_withdrawal(self, connection: Connection, message: WithdrawJob) -> None:
        receipt = message.receipt
        self._queue.withdraw_claim(receipt.manifest_id, receipt.block_index, compute_claim_key(receipt))

    async def answer_backlog(self, connection: Connection, request: GetBacklog) -> dict[str, float]:
        return self._queue.measure_backlogs_s()

    async def answer_status(self, connection: Connection, request: GetJudgeStatus) -> JudgeStatus:
        if not self._node.trust.has_lease:  # Otherwise gateways would admit requests that only this replica can check.
            raise LeaseExpiredError("this replica has no trust lease, and judges nothing")
        suspect_ids = frozenset(each for key, each in self._member_ids.items() if key in self._suspected_job_ids)
        return JudgeStatus(self._node.config.get_check_memory_limit_bytes(), suspect_ids)

    async def answer_probe(self, connection: Connection, request: JudgeProbe) -> Verdict:
        manifest = await self._get_manifest(request.manifest_id, request.block_index)
        job = create_probe_input(manifest.content, request.block_index, request.seed)
        self._require_memory(manifest, request.block_index, job)
        key = compute_claim_key(request.manifest_id, request.block_index, request.seed, compute_digest(request.output))
        # A loss of members fills the queue with checks just when placement needs new holders, and a probe is short.
        claim = Claim(key, manifest, request.block_index, job, request.output, is_urgent=True)
        verdict: Verdict = (await self._queue.judge_claims([claim]))[0]
        return verdict

    async def answer_replay(self, connection: Connection, request: ReplayBlock) -> bytes:
        manifest = await self._get_manifest(request.manifest_id, request.block_index)
        job, run_index = request.job, request.noisy_run_index
        if run_index is not None and not 0 <= run_index < len(BIAS_SIGNS):
            raise InvalidInputError(f"noisy_run_index={run_index} is not 0 to {len(BIAS_SIGNS) - 1}")
        key = await asyncio.to_thread(compute_claim_key, replace(request, age_s=0.0))
        claim = Claim(
            key,
            manifest,
            request.block_index,
            job,
            b"",
            lambda block, _: [replay_job(block, job, run_index, request.routing)],
            request.age_s,
        )
        output: bytes = (await self._queue.judge_claims([claim]))[0]
        return output

    async def answer_tokens(self, connection: Connection, request: JudgeTokens) -> Verdict:
        manifest = await self._get_manifest(request.manifest_id, request.block_index)
        key = compute_claim_key(replace(request, age_s=0.0))
        claim = Claim(key, manifest, request.block_index, request.job, request.output, judge_tokens, request.age_s)
        verdict: Verdict = (await self._queue.judge_claims([claim]))[0]
        return verdict

    def _judge_digest_jobs(
        self, receipt: Receipt, block: Block, claims: Sequence[tuple[JobInput, bytes]]
    ) -> list[Verdict]:
        """Judge a job that ran before an upgrade from evidence format version 1. `claims` has only that job."""
        judge_claims = functools.partial(judge_jobs, on_suspicion=lambda _: self._suspect_job(claims[0][0]))
        return [judge_any_format(block, receipt, claims[0], judge_claims)]

    def _suspect_job(self, job: JobInput) -> None:
        self._suspected_job_ids.add(id(job))

    def _require_memory(self, manifest: VerifiedManifest, block_index: int, job: JobInput) -> None:
        """Only a probe is refused. Gateways refuse a request before it opens a check, which must get its verdict."""
        position_count = BlockLayout(manifest.content, block_index).count_positions(job.payload)
        size_bytes = estimate_check_memory_bytes(manifest.content, block_index, position_count)
        if size_bytes > (limit_bytes := self._node.config.get_check_memory_limit_bytes()):
            error = OverloadedError(
                f"a check of block_index={block_index} of {manifest.content.name} needs {size_bytes} bytes, "
                f"but the replica's max_memory_bytes leaves {limit_bytes}"
            )
            if (key := (manifest.manifest_id, block_index)) not in self._oversized_keys:
                self._oversized_keys.add(key)
                logger.warning("%s", error)
            raise error

    async def _check_witness(self, connection: Connection, witness_id: str | None) -> None:
        """Any key can sign as a witness, so only a gateway's signature may stand for the member's."""
        if witness_id is None or witness_id == connection.peer_id:
            return
        services = self._node.registry.services
        service = services.rows.get(witness_id) or await services.get(witness_id)
        if service is None or service.role != Role.GATEWAY:
            raise UnauthorizedError(f"witness_id={witness_id[:64]} is not an enrolled gateway")

    async def _get_manifest(self, manifest_id: str, block_index: int) -> VerifiedManifest:
        manifest = self._node.registry.get_manifest(manifest_id) or await self._node.get_manifest(manifest_id)
        self._node.trust.require(manifest)
        get_block_file(manifest, block_index)
        return manifest

    async def _create_claim(self, evidence: Evidence, request: JudgeJobs) -> Claim:
        receipt = evidence.signed_receipt.receipt
        manifest = await self._get_manifest(receipt.manifest_id, receipt.block_index)
        key, job = compute_claim_key(receipt), evidence.create_job_input()
        compute_verdicts = self._judge_extensions if request.has_reused_prefix else self._judge_jobs
        if find_digest_edges(manifest.content, receipt, receipt.block_index + 1, evidence.input, evidence.output):
            compute_verdicts = functools.partial(self._judge_digest_jobs, receipt)
        return Claim(
            key, manifest, receipt.block_index, job, evidence.output, compute_verdicts, request.age_s, request.is_urgent
        )

    async def _convict_member(self, manifest: VerifiedManifest, evidence: Evidence, verdict: Verdict) -> None:
        receipt = evidence.signed_receipt.receipt
        self.mismatch_count += 1
        convictions = self._node.registry.convictions
        # The mirror may not have this replica's own latest conviction yet.
        if receipt.member_id not in convictions.rows and await convictions.get(receipt.member_id) is None:
            reason = f"block {receipt.block_index} of {manifest.content.name}: {verdict.reason}"
            content = encode_evidence_file(manifest.signed, evidence)
            await convict_with_evidence(self._node, receipt.member_id, reason, content)
            logger.warning("convicted member_id=%s: %s", receipt.member_id, reason)


async def _verify_batch(batch: list[Evidence]) -> None:
    def verify_each() -> None:
        for evidence in batch:
            verify_digests(evidence)

    size_bytes = sum(len(evidence.input) + len(evidence.output) for evidence in batch)
    if size_bytes <= _MAX_INLINE_SIZE_BYTES:
        verify_each()
    else:
        await asyncio.to_thread(verify_each)
