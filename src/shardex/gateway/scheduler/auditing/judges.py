"""A gateway's client of the replicas. Overload or failure delays a verdict, and never drops it.

An overload must not add work. So a call does not time out while the block's holders have similar backlogs, and a job
that moves is withdrawn from the first replica's queue and keeps its age in the next one.

A popular block needs more than its two holders, even while most replicas are idle. Once both holders' backlogs exceed
the time to download the block, its checks go to spares: the next replicas in the block's order.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

import numpy as np
from msgspec.structs import replace

from shardex.audit.evidence import Evidence
from shardex.audit.routing import RoutingClaim
from shardex.audit.routing_digests import DigestEdge, find_digest_edges, has_both_formats, select_verdict
from shardex.audit.span import judge_span_states, replay_span
from shardex.audit.verdict import Verdict
from shardex.chain.checks import (
    EndTransfer,
    GetBacklog,
    JudgeJobs,
    JudgeTokens,
    ReplayBlock,
    ReserveTransfer,
    SelectTokens,
    WithdrawJob,
)
from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S
from shardex.clock import get_monotonic_s
from shardex.errors import (
    InvalidInputError,
    OverloadedError,
    RevokedError,
    ShardexError,
    UnauthorizedError,
    UnavailableError,
)
from shardex.gateway.prober import ServiceProber
from shardex.gateway.scheduler.auditing.replica_status import ReplicaStatus
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.edges import copy_edge_suffix, prepare_job_input
from shardex.gateway.selector import ReadRows
from shardex.ledger.receipt import Receipt
from shardex.model.arrays import TOKEN_DTYPE, Array
from shardex.model.job import JobInput, Sampling
from shardex.model.job_layout import BlockLayout
from shardex.model.selection import SelectedToken, Selection
from shardex.registry.registry import Registry
from shardex.registry.replicas import has_declined, list_holders, rank_replicas
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.file_buffer import FileBuffer, cast_to_field
from shardex.transport.messages import Request
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
_JudgeRequest = JudgeJobs | JudgeTokens | ReplayBlock

MAX_CONCURRENT_CALL_COUNT = 64  # Per model.
MIN_VERDICT_TIMEOUT_S = 2.0
MAX_UNRESERVED_SIZE_BYTES = 4 << 20
BACKLOG_STEP_S = 5.0  # The second holder must load the block, so a smaller difference of backlogs is ignored.
BLOCK_DOWNLOAD_BYTES_PER_S = 10e6
# A busy member's window fills within a few seconds, so a call that is this late moves to a holder without a backlog.
MAX_VERDICT_DELAY_S = 0.5
SLOW_HOLDER_BACKOFF_S = 30.0
MAX_BACKLOG_RATIO = 4  # A call times out at a holder whose backlog is this many times that of another.
MAX_SPARE_COUNT = 8  # Per block.
MAX_SPARE_BACKLOG_SHARE = 2 / 3  # Of the holders' backlog.
# A backlog is reported late, so every waiting call would move to the same idle replica. A gateway moves none to one
# that has this much of its calls.
MAX_UNANSWERED_SIZE_BYTES = 2 << 20
_POLL_INTERVAL_S = 0.2
_MAX_TIMEOUT_DOUBLING_COUNT = 6
_MAX_TIMEOUT_EXTENSION_FACTOR = 8
_RETRY_INTERVAL_S = 0.5
_transfer_ids = itertools.count()
SELECTION_TIMEOUT_S = 60.0  # A replica may have to load the block first.
_SELECTION_CALL_TIMEOUT_S = 10.0


class _CallConditions(NamedTuple):
    is_avoided: Callable[[], bool]  # The call fails.
    is_slow: Callable[[], bool]  # The call moves to the next holder.
    is_queued: Callable[[], bool]  # The call outlasts its timeout, by up to _MAX_TIMEOUT_EXTENSION_FACTOR.


class Judges:
    def __init__(
        self, endpoint: Endpoint, registry: Registry, trust: TrustState, temporary_directory: Path | None = None
    ) -> None:
        self._temporary_directory = temporary_directory
        self._registry = registry
        self._trust = trust
        self._pool = ConnectionPool(endpoint, Role.REPLICA)
        self.prober = ServiceProber(registry, Role.REPLICA, self._pool.connections, GetBacklog())
        self.status = ReplicaStatus(registry, self._pool.connections)
        self._unanswered_bytes = collections.Counter[str]()  # By replica ID.
        self._failing_ids: set[str] = set()
        self._call_slots: dict[str, asyncio.Semaphore] = collections.defaultdict(
            lambda: asyncio.Semaphore(MAX_CONCURRENT_CALL_COUNT)
        )
        self._reply_counts: collections.Counter[tuple[str, str]] = collections.Counter()  # By replica and manifest.
        self._backoff_until_s: dict[tuple[str, str], float] = {}  # Likewise.
        registry.services.add_listener(lambda *_: self._update_replicas())
        self._update_replicas()

    def close(self) -> None:
        self._pool.close()

    async def judge_job(
        self,
        model: Model,
        evidence: Evidence,
        has_reused_prefix: bool = False,
        is_urgent: bool = False,
        age_s: float = 0.0,
    ) -> Verdict:
        """The only error is RevokedError, for the model or for the gateway that witnessed the receipt."""
        receipt = evidence.signed_receipt.receipt
        size_bytes = len(evidence.input) + len(evidence.output)
        request = JudgeJobs([evidence], has_reused_prefix, age_s, is_urgent)
        (verdict,) = await self._call_holders(model, receipt.block_index, receipt.token_count, request, size_bytes)
        return verdict

    async def judge_span(
        self, model: Model, receipts: Sequence[Receipt], input: bytes, output: bytes, age_s: float = 0.0
    ) -> Verdict:
        """Judge consecutive blocks by their outer edges, whose digests the caller has verified. Convict nobody."""
        manifest, receipt, stop_index = model.manifest.content, receipts[0], receipts[-1].block_index + 1
        job, mismatch = JobInput(input, receipt.prompt_token_count, receipt.sampling, receipt.prefix_commitment), None
        judge_edges = functools.partial(self._judge_span_edges, model, receipts, get_monotonic_s() - age_s)
        layouts = find_digest_edges(manifest, receipt, stop_index, input, output)
        if not layouts or layouts[0].has_forged_prefix(job):
            return await judge_edges(job, output)
        if has_both_formats(manifest, receipt, stop_index, output):
            mismatch = await judge_edges(job, output)
            if not mismatch.is_mismatch:
                return mismatch
        job = replace(
            job, payload=await asyncio.to_thread(self._convert_edge, layouts[0], input), prefix_commitment=b""
        )
        converted = await judge_edges(job, await asyncio.to_thread(self._convert_edge, layouts[1], output))
        return select_verdict(mismatch, converted, are_choices_known=False)

    def _convert_edge(self, layout: DigestEdge, edge: bytes) -> bytes:
        buffer = FileBuffer(self._temporary_directory)
        for rows in layout.convert_rows(edge):
            buffer.append_bytes(rows)
        return buffer[:] if isinstance(edge, bytes) else cast_to_field(buffer)

    async def _judge_span_edges(
        self, model: Model, receipts: Sequence[Receipt], opened_at_s: float, job: JobInput, output: bytes
    ) -> Verdict:
        block_indices = range(receipts[0].block_index, receipts[-1].block_index + 1)
        replay = functools.partial(self._replay_block, model, opened_at_s)
        verdict = await judge_span_states(replay, model.manifest.content, block_indices, job, output)
        if verdict.is_mismatch or verdict.has_unverified_token or block_indices.stop < model.layout.block_count:
            return verdict
        layout = BlockLayout(model.manifest.content, block_indices[-1])
        offset = layout.get_output_offset(job, output, receipts[-1].token_count)
        output = cast_to_field(await copy_edge_suffix(output, offset, self._temporary_directory))
        job, age_s = replace(job, payload=b""), get_monotonic_s() - opened_at_s
        request = JudgeTokens(model.manifest.manifest_id, block_indices[-1], job, output, age_s)
        token_verdict = await self._call_holders(
            model, block_indices[-1], receipts[-1].token_count, request, len(output)
        )
        return token_verdict if token_verdict.is_mismatch else verdict

    async def replay_tokens(
        self, model: Model, prompt_token_ids: Sequence[int], token_ids: Sequence[int], sampling: Sampling
    ) -> list[int]:
        """Return the replicas' own token at each index of `token_ids`, given the prompt and the earlier `token_ids`.

        Raise InvalidInputError if the model's own states for these tokens are outside its numeric contract.
        """
        if not token_ids:
            return []
        input_ids = [*prompt_token_ids, *token_ids[:-1]]
        read_rows = await self.replay_states(model, input_ids, len(prompt_token_ids), sampling)
        return read_rows(0, len(token_ids))[1]

    async def replay_states(
        self, model: Model, input_ids: list[int], prompt_token_count: int, sampling: Sampling
    ) -> ReadRows:
        """Return a reader of the replicas' own final states and tokens. Row 0 is position `prompt_token_count - 1`."""
        payload = np.array(input_ids, TOKEN_DTYPE).tobytes()
        job, block_indices = JobInput(payload, prompt_token_count, sampling), range(model.layout.block_count)
        replay = functools.partial(self._replay_block, model, get_monotonic_s())
        _, output = await replay_span(replay, block_indices, job)
        if not len(output):
            raise InvalidInputError(f"the prompt is outside the numeric contract of {model.manifest.content.name}")
        layout = BlockLayout(model.manifest.content, block_indices[-1])

        def read_rows(start: int, stop: int) -> tuple[Array, list[int]]:
            rows = output[start * layout.output_row_size_bytes : stop * layout.output_row_size_bytes]
            return layout.read_output_states(rows), layout.view_output_tokens(rows)[:, 0].tolist()

        return read_rows

    async def select_tokens(self, model: Model, states: bytes, selections: list[Selection]) -> list[SelectedToken]:
        """Ask a holder of the last block. A stream is waiting, so the call does not queue behind checks."""
        request, deadline_s = (
            SelectTokens(model.manifest.manifest_id, states, selections),
            get_monotonic_s() + SELECTION_TIMEOUT_S,
        )
        while get_monotonic_s() < deadline_s:
            self._trust.require(model.manifest)
            for replica_id in self._list_judges(model, model.layout.block_count - 1, 1):
                if (
                    connection := self._pool.connections.get(replica_id)
                ) and replica_id not in self.prober.unresponsive_ids:
                    with contextlib.suppress(ShardexError):
                        return await connection.call(request, _SELECTION_CALL_TIMEOUT_S)
            await asyncio.sleep(_RETRY_INTERVAL_S)
        raise UnavailableError(f"no replica applied the output head within {SELECTION_TIMEOUT_S:g} s")

    async def _replay_block(
        self,
        model: Model,
        opened_at_s: float,
        block_index: int,
        job: JobInput,
        noisy_run_index: int | None,
        routing: RoutingClaim | None,
    ) -> bytes:
        token_count = len(job.payload) // model.layout.row_sizes_bytes[block_index]
        size_bytes = model.layout.get_edge_size_bytes(block_index + 1, token_count, job.prompt_token_count)
        job = prepare_job_input(job, size_bytes, self._temporary_directory)
        request = ReplayBlock(
            model.manifest.manifest_id, block_index, job, noisy_run_index, routing, get_monotonic_s() - opened_at_s
        )
        return await self._call_holders(model, block_index, token_count, request, len(job.payload))

    async def _call_holders(
        self, model: Model, block_index: int, token_count: int, request: Request[ResultT], size_bytes: int
    ) -> ResultT:
        manifest_id = model.manifest.manifest_id
        multiplication_count = token_count * model.layout.parameter_counts[block_index]
        timeout_s = MIN_VERDICT_TIMEOUT_S + multiplication_count / MIN_MULTIPLICATIONS_PER_S
        opened_at_s = get_monotonic_s() - cast(_JudgeRequest, request).age_s
        for round_index in itertools.count():
            if self._trust.is_revoked(model.manifest):
                break
            holder_ids = list_holders(self._registry, manifest_id, block_index, self.prober.unresponsive_ids)
            replica_ids = self._list_judges(model, block_index, token_count)
            replica_ids.sort(key=lambda each: self._rank_replica(each, manifest_id))
            # No check may be dropped, so a holder with too little memory follows the others once they have all failed.
            have_failed = (self._failing_ids | self.prober.unresponsive_ids).issuperset(replica_ids)
            smaller_ids = [each for each in holder_ids if have_failed and each not in replica_ids]
            select_spare = functools.partial(self._select_spare, model, block_index, token_count, holder_ids)
            if spare_id := select_spare():
                replica_ids = [spare_id, *replica_ids]
            # A call leaves the holders for a spare only in a round that began without one, since that may refuse it.
            find_spare = (lambda: None) if spare_id else select_spare
            self.prober.record_use(holder_ids)
            is_overloaded = False
            for index, replica_id in enumerate(replica_ids + smaller_ids):
                if is_overloaded and replica_id in smaller_ids:
                    break  # A larger holder works again, although it is still in `_failing_ids`.
                if is_overloaded and find_spare():
                    break
                scale = 2 ** min(round_index, _MAX_TIMEOUT_DOUBLING_COUNT)
                is_avoided = functools.partial(self._is_avoided, replica_id, manifest_id, block_index)
                due_at_s = get_monotonic_s() + scale * (timeout_s - MIN_VERDICT_TIMEOUT_S + MAX_VERDICT_DELAY_S)
                is_slow = functools.partial(self._is_slow, due_at_s, replica_ids[index + 1 :], find_spare)
                is_queued = functools.partial(self._has_similar_backlog, replica_id, manifest_id, replica_ids)
                conditions = _CallConditions(is_avoided, is_slow, is_queued)
                request = replace(request, age_s=get_monotonic_s() - opened_at_s)
                self._unanswered_bytes[replica_id] += size_bytes
                try:
                    result = await self._call_replica(
                        replica_id, manifest_id, request, size_bytes, scale * timeout_s, conditions
                    )
                except OverloadedError:
                    is_overloaded |= replica_id in replica_ids
                    continue
                finally:
                    self._unanswered_bytes[replica_id] -= size_bytes
                if result is not None:
                    return result
            if not (is_overloaded and find_spare()):
                await asyncio.sleep(_RETRY_INTERVAL_S)
        raise RevokedError(f"manifest_id={manifest_id} is revoked")

    def _list_judges(self, model: Model, block_index: int, token_count: int) -> list[str]:
        holder_ids = list_holders(self._registry, model.manifest.manifest_id, block_index, self.prober.unresponsive_ids)
        return self.status.list_fitting_replicas(holder_ids, model.manifest, block_index, token_count) or holder_ids

    def _select_spare(self, model: Model, block_index: int, token_count: int, holder_ids: list[str]) -> str | None:
        """A holder that does not answer has no say."""
        manifest, responses = model.manifest, self.prober.responses
        backlogs_s = [responses[each].get(manifest.manifest_id, 0.0) for each in holder_ids if each in responses]
        backlog_s = min(backlogs_s, default=0.0)
        download_s = manifest.content.blocks[block_index].file.size_bytes / BLOCK_DOWNLOAD_BYTES_PER_S
        if backlog_s <= MAX_VERDICT_DELAY_S + download_s:
            return None
        candidate_ids = (
            each
            for each in self._rank_replicas(manifest.manifest_id, block_index)
            if each in responses
            and each not in holder_ids
            and not has_declined(self._registry, each, manifest.manifest_id, block_index)
            and self.status.list_fitting_replicas([each], manifest, block_index, token_count)
        )
        # Each spare downloads the block, so a large one has a single spare.
        spare_ids = list(itertools.islice(candidate_ids, MAX_SPARE_COUNT if download_s < BACKLOG_STEP_S else 1))
        self.prober.record_use(spare_ids)
        spare_ids = [each for each in spare_ids if self._has_room(each, backlog_s * MAX_SPARE_BACKLOG_SHARE)]
        return min(spare_ids, key=self._unanswered_bytes.__getitem__, default=None)

    def _is_avoided(self, replica_id: str, manifest_id: str, block_index: int) -> bool:
        """If no holder answers probes, they may only be slow, and cancelling their calls would starve the block."""
        prober = self.prober
        if replica_id not in prober.failure_counts and replica_id not in prober.unresponsive_ids:
            return False
        holder_ids = list_holders(self._registry, manifest_id, block_index, prober.unresponsive_ids)
        other_ids = set(holder_ids) - prober.unresponsive_ids
        return bool(other_ids if replica_id in prober.unresponsive_ids else other_ids & prober.responses.keys())

    def _is_slow(self, due_at_s: float, remaining_ids: list[str], find_spare: Callable[[], str | None]) -> bool:
        """Return whether a call is past `due_at_s` while one of `remaining_ids`, or a spare, has no backlog."""
        if get_monotonic_s() <= due_at_s:
            return False
        return any(self._has_room(each, MAX_VERDICT_DELAY_S) for each in remaining_ids) or find_spare() is not None

    def _has_room(self, replica_id: str, max_backlog_s: float) -> bool:
        backlogs_s = self.prober.responses.get(replica_id)
        return (
            backlogs_s is not None
            and replica_id not in self._failing_ids
            and self._unanswered_bytes[replica_id] < MAX_UNANSWERED_SIZE_BYTES
            and max(backlogs_s.values(), default=0.0) < max_backlog_s
        )

    def _has_similar_backlog(self, replica_id: str, manifest_id: str, replica_ids: list[str]) -> bool:
        """Return whether the replica reports a backlog of the model, and none of `replica_ids` a far shorter one."""
        responses = self.prober.responses
        if manifest_id not in responses.get(replica_id, ()):
            return False
        min_backlog_s = responses[replica_id][manifest_id] / MAX_BACKLOG_RATIO
        return all(responses[each].get(manifest_id, 0.0) >= min_backlog_s for each in replica_ids if each in responses)

    def _rank_replica(self, replica_id: str, manifest_id: str) -> tuple[bool, float, float]:
        backoff_s = max(0.0, self._backoff_until_s.get((replica_id, manifest_id), 0.0) - get_monotonic_s())
        backlog_s = self.prober.responses.get(replica_id, {}).get(manifest_id, 0.0)
        return replica_id in self._failing_ids, backlog_s // BACKLOG_STEP_S, backoff_s

    async def _call_replica(
        self,
        replica_id: str,
        manifest_id: str,
        request: Request[ResultT],
        size_bytes: int,
        timeout_s: float,
        conditions: _CallConditions,
    ) -> ResultT | None:
        async with self._call_slots[manifest_id]:
            connection = self._pool.connections.get(replica_id)
            if connection is None or conditions.is_avoided():
                return None
            try:
                call = asyncio.create_task(_send_call(connection, manifest_id, request, size_bytes, timeout_s))
                call.add_done_callback(functools.partial(_withdraw_unanswered_jobs, connection, request))
                return await self._wait_for_reply(call, (replica_id, manifest_id), timeout_s, conditions)
            except OverloadedError:
                raise
            except ShardexError as error:
                if isinstance(error, UnauthorizedError) and _is_witnessed(request):
                    raise RevokedError(f"the receipt's witness is no longer a gateway: {error}") from None
                if replica_id not in self._failing_ids:
                    logger.warning("replica_id=%s gave no verdict: %s", replica_id, error)
                    self._failing_ids.add(replica_id)
                    asyncio.get_running_loop().call_later(5 * timeout_s, self._failing_ids.discard, replica_id)
                return None

    async def _wait_for_reply(
        self, call: asyncio.Future[ResultT], key: tuple[str, str], timeout_s: float, conditions: _CallConditions
    ) -> ResultT:
        """Wait while the replica answers the model's other calls, or a failover would only join another backlog."""
        reply_count, deadline_s = self._reply_counts[key], get_monotonic_s() + timeout_s
        try:
            while not (await asyncio.wait([call], timeout=_POLL_INTERVAL_S))[0]:
                self.prober.record_use(key[:1])
                self.status.record_pending_call(key[0])
                if conditions.is_avoided():
                    raise UnavailableError("no reply to probes")
                if conditions.is_slow():
                    self._backoff_until_s[key] = get_monotonic_s() + SLOW_HOLDER_BACKOFF_S
                    raise OverloadedError("another holder has no backlog")
                if get_monotonic_s() >= deadline_s and not conditions.is_queued():
                    if self._reply_counts[key] == reply_count:
                        raise UnavailableError(f"no reply within timeout_s={timeout_s:.3g}")
                    reply_count, deadline_s = self._reply_counts[key], get_monotonic_s() + timeout_s
            result = call.result()
        finally:
            call.cancel()
        self._reply_counts[key] += 1
        return result

    def _update_replicas(self) -> None:
        addresses = [service.address for service in self._registry.list_services(Role.REPLICA)]
        self._pool.set_addresses(addresses)
        replica_ids = [address.node_id for address in addresses]
        self._rank_replicas = functools.cache(functools.partial(rank_replicas, replica_ids=replica_ids))


async def _send_call(
    connection: Connection, manifest_id: str, request: Request[ResultT], size_bytes: int, timeout_s: float
) -> ResultT:
    timeout_s *= _MAX_TIMEOUT_EXTENSION_FACTOR
    if size_bytes <= MAX_UNRESERVED_SIZE_BYTES:
        return await connection.call(request, timeout_s)
    transfer_id = next(_transfer_ids)
    try:
        await connection.call(ReserveTransfer(transfer_id, manifest_id, size_bytes), timeout_s)
        return await connection.call(request, timeout_s)
    finally:
        connection.send(EndTransfer(transfer_id))


def _withdraw_unanswered_jobs(connection: Connection, request: object, call: asyncio.Future[ResultT]) -> None:
    """The replica's handler outlives a call that was cancelled or timed out."""
    if isinstance(request, JudgeJobs) and (call.cancelled() or type(call.exception()) is UnavailableError):
        for evidence in request.evidence:
            connection.send(WithdrawJob(evidence.signed_receipt.receipt))


def _is_witnessed(request: object) -> bool:
    return isinstance(request, JudgeJobs) and request.evidence[0].signed_receipt.witness_id is not None
