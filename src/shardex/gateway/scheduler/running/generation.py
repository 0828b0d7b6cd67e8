"""Runs a request as a sequence of attempts, each of which continues from the tokens of those before it.

`RequestPolicy` decides whether another attempt follows. This module performs the waits, attempts and records.

- Every attempt with a committed token reaches `Billing`, however it ends, so no failure avoids a draw.
- A token is accepted only while its manifest is trusted.
- The unreleased tokens of a convicted member are discarded and computed again. If the client has a part of them, the
  request fails.
- An interim record is due every INTERIM_RECORD_INTERVAL_S, and FAILOVER_RECORD_DELAY_S after a failover or the end of
  the output, so that checks do not wait for a long stream or a slow client. A local stream has no other gateway that
  could close it, so its tokens are recorded sooner, as far as the load allows.
- A stream's last record charges the tokens that were sent. A buffered output is charged before it is sent.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable, Sequence

from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import (
    ConvictedOutputError,
    InsufficientCreditError,
    OverloadedError,
    ShardexError,
    UnavailableError,
    VerificationError,
)
from shardex.gateway.request import (
    MAX_FULLY_VERIFIED_TOKEN_COUNT,
    GenerationRequest,
    OutputSink,
)
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.billing import Billing
from shardex.gateway.scheduler.running.chains import Chains
from shardex.gateway.scheduler.running.first_token import FirstTokenTimer, Phase
from shardex.gateway.scheduler.running.policy import (
    FAILOVER_RECORD_DELAY_S,
    INTERIM_RECORD_INTERVAL_S,
    MAX_ATTEMPT_COUNT,
    RequestPolicy,
    RequestState,
    compute_local_record_interval_s,
)
from shardex.ledger.records import RequestRecord
from shardex.model.selection import SelectedToken, Selection
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

FULL_VERIFICATION_TIMEOUT_S = 120.0
# Each mismatch costs an attempt. If they are more frequent, as with tied experts, the replicas add tokens alone.
FREE_MISMATCH_COUNT = 4
MIN_TOKENS_PER_MISMATCH = 16
# A first token proves that all members have reserved their jobs. Asking them costs one call each, so it is done at once
# only for a prompt that takes this long, and for others once the token is this late.
MIN_EARLY_RESERVATION_S = 0.125
RESERVATION_DELAY_S = 1.5
FULL_MEMBER_RETRY_INTERVAL_S = 0.5  # It doubles with each failure, to a total of about a minute.
MAX_UNFUNDED_DURATION_S = 1.0  # Most reservations are renewed sooner after a fence, and a pause costs a failover.


class Generation:
    def __init__(self, request: GenerationRequest, model: Model, chains: Chains, sink: OutputSink) -> None:
        self.request = request
        self.token_ids = list(request.continuation.token_ids if request.continuation else ())
        self.first_token_timer = FirstTokenTimer(request.arrived_at_s)
        self._is_first_token_timed = request.continuation is not None
        self._confirmed_count = 0  # The leading tokens that are the replicas' own, after a mismatch.
        self._mismatch_count = 0
        # Added to the replicas' share. It doubles with each use, because each attempt generates all remaining tokens.
        self._extra_count = 0
        self._adding_duration_s = 0.0  # The replays that add tokens share one timeout.
        # The route of each attempt with unverified tokens in `token_ids`, by the index of its first one.
        self._routes: dict[int, Sequence[MemberState]] = {}
        if (continuation := request.continuation) and continuation.released_count < len(self.token_ids):
            self._routes[continuation.released_count] = list(map(chains.get_member, continuation.member_ids))
        self._model = model
        self._chains = chains
        self._sink = sink
        self._attempt: Attempt | None = None
        self._policy: RequestPolicy[Attempt] = RequestPolicy(sink.is_buffered, request.is_fully_verified)
        self._wait_timeout: asyncio.Timeout | None = None  # While it waits for the replicas, memory or the client.
        self._withdraw_record: Callable[[ShardexError], None] | None = None  # While a buffered output is charged.
        self._is_started = False  # The client may have received status 200.
        self._reservation_due_at_s = get_monotonic_s() + RESERVATION_DELAY_S
        self._record_timer: asyncio.TimerHandle | None = None
        self._record_task: asyncio.Task[None] | None = None
        self._billing: Billing | None = None  # From the start of `run` until the last record.
        self._retained: tuple[Ticket, list[int]] | None = None  # The attempt whose members keep its tokens' caches.
        self._local_timer: asyncio.TimerHandle | None = None  # While a local stream has an unrecorded token.
        self._recorded_count = 0  # The sent tokens at the latest interim record.
        self._renewal_task: asyncio.Task[None] | None = None  # While a fence has taken the reservation.

    def abort(self, error: ShardexError) -> None:
        self._policy.abort(error)
        self._sink.abort(error)
        if self._withdraw_record:
            self._withdraw_record(error)
        if self._attempt:
            self._attempt.end(error)
        if self._wait_timeout and not self._wait_timeout.expired():
            self._wait_timeout.reschedule(0)

    def renew_reservation(self) -> None:
        """Reserve the request's remaining credit again, if a fence has returned it to the account."""
        if self._billing and not (self._renewal_task or self._billing.is_funded):
            self._renewal_task = start_task(self._renew_or_abort(self._billing))

    async def run(self, billing: Billing, release_capacity: Callable[[], Awaitable[None]]) -> RequestRecord:
        """Return or raise once the committed jobs are durable. Call `release_capacity` before waiting for a client."""
        sink, self._job = self._sink, self._chains.admission.get_reservation(self.request)
        sink.has_convicted_tokens = self._has_convicted_tokens
        self._schedule_record(billing, INTERIM_RECORD_INTERVAL_S)
        self._billing = billing
        self.renew_reservation()
        try:
            await self._run_attempts(billing)
            self._schedule_record(billing, FAILOVER_RECORD_DELAY_S)  # The checks do not wait for the front end.
            # A member may be convicted while a tool call is validated.
            while not await sink.end_output(lambda: self._find_convicted_index() is not None):
                self._policy.reject_output(self._discard_convicted_tokens())
                await self._run_attempts(billing)
            await self._wait_for_sink(billing, release_capacity)
        except BaseException:
            await self._wait_for_sent_count(billing, release_capacity)
            await self._stop_interim_records()
            sink.report_failure(None)
            sink.report_failure(await self._charge_stream(billing))
            raise
        await self._wait_for_sent_count(billing, release_capacity)
        await self._stop_interim_records()
        if not sink.is_buffered:
            return await self._charge_stream(billing)
        record = await self._charge_buffered_output(billing)
        if self._retained:
            sink.is_sent.add_done_callback(
                lambda is_sent: self._add_prefix(sink.output_count if is_sent.result() else 0)
            )
        if self._find_convicted_index() is not None:
            sink.report_failure(record)
            raise ConvictedOutputError("a member was convicted while its output waited for the ledger")
        return record

    async def _wait_for_sink(self, billing: Billing, release_capacity: Callable[[], Awaitable[None]]) -> None:
        is_ready = self._sink.is_ready
        if is_ready is None or is_ready.is_set() or self._policy.abort_error or not self.token_ids:
            return
        self._schedule_record(billing, FAILOVER_RECORD_DELAY_S)  # The checks do not wait for the client.
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._wait_timeout:
                    await release_capacity()
                    await is_ready.wait()
        finally:
            self._wait_timeout = None

    async def _wait_for_sent_count(self, billing: Billing, release_capacity: Callable[[], Awaitable[None]]) -> None:
        if self.token_ids and (is_counted := self._sink.watch_sent_count()):
            self._schedule_record(billing, FAILOVER_RECORD_DELAY_S)
            await release_capacity()
            await asyncio.shield(is_counted)

    async def _stop_interim_records(self) -> None:
        assert self._record_timer
        self._record_timer.cancel()
        if self._local_timer:
            self._local_timer.cancel()
        self._attempt = self._record_timer = self._billing = self._sink.has_convicted_tokens = None
        self._policy.source = None  # An attempt refers to this object, and a cycle would keep its edges in memory.
        if self._renewal_task:
            self._renewal_task.cancel()  # The last record reserves only its own cost.
        if self._record_task:
            await self._record_task

    async def _charge_stream(self, billing: Billing) -> RequestRecord:
        record = await billing.commit_record(self._sink.sent_count, is_interim=False)
        self._add_prefix(self._sink.sent_count)
        return record

    def _add_prefix(self, paid_count: int) -> None:
        """A reused position is discounted, so only those behind `paid_count` tokens may be."""
        if self._retained and paid_count:
            (ticket, token_ids), position_count = self._retained, len(self.request.prompt_token_ids) + paid_count - 1
            self._chains.prefixes.add_prefix(self.request, ticket, token_ids[:position_count])

    async def _charge_buffered_output(self, billing: Billing) -> RequestRecord:
        """An abort before the record is sent to the store replaces it with one that charges nothing."""
        if self._find_convicted_index() is not None:
            self._policy.abort(ConvictedOutputError("a member was convicted while its output waited to be sent"))
        if not self._policy.abort_error:
            self._withdraw_record = billing.withdraw_record
            try:
                return await billing.commit_record(self._sink.output_count, False, self._sink.is_sent)
            except InsufficientCreditError as error:
                self._policy.abort(error)
            except ShardexError as error:
                if error is not self._policy.abort_error:
                    raise
            finally:
                self._withdraw_record = None
        assert self._policy.abort_error
        self._sink.report_failure(await billing.commit_record(0, is_interim=False))
        raise self._policy.abort_error

    async def _run_attempts(self, billing: Billing) -> None:
        policy = self._policy
        while policy.state is RequestState.READY:
            if policy.error:
                logger.debug("request_id=%s fails over: %s", self.request.request_id, policy.error)
                self._chains.failover_count += 1
                self.first_token_timer.end_phase(Phase.FAILED_ATTEMPTS)
                if not policy.failure_count:
                    self._schedule_record(billing, FAILOVER_RECORD_DELAY_S)
            if len(self.token_ids) == self.request.reserved_tokens:  # The attempt ended while it was paused.
                await self._wait_for_step(billing)
            if policy.state is RequestState.READY:
                await self._wait_for_recomputation()
            if policy.state is RequestState.READY:
                await self._run_attempt(billing)
            if self._is_started and policy.state is RequestState.READY and isinstance(policy.error, OverloadedError):
                await self._wait_for_capacity()
            if self._renewal_task and policy.state is RequestState.READY:
                await self._wait_for_renewal(self._renewal_task)
        if policy.error:
            raise policy.error

    async def _wait_for_step(self, billing: Billing) -> None:
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._wait_timeout:
                    if not await self._reserve_step(billing) and self._policy.state is RequestState.READY:
                        self._policy.truncate_output()
        finally:
            self._wait_timeout = None

    async def _reserve_step(self, billing: Billing) -> bool:
        return await self._chains.growth.reserve_step(self._model, self.request, billing, self._sink.is_buffered)

    def _handle_pause(self, billing: Billing, attempt: Attempt) -> None:
        async def extend_attempt() -> None:
            if await self._reserve_step(billing):
                await self._chains.growth.extend_attempt(attempt, self._job, self.request.reserved_position_count)
            else:
                attempt.end(None)

        task = start_task(extend_attempt())
        attempt.ended.add_done_callback(lambda _: task.cancel())

    async def _wait_for_recomputation(self) -> None:
        """Let a stream whose positions must be computed again wait for others, as long as it is on time."""
        is_admitted_now = self._attempt is None  # Admission has reserved the prompt of a continuation.
        source = self._policy.source
        is_retained = source is not None and source.ticket.is_retained  # A large block's streams are few.
        if is_admitted_now or not self.token_ids or is_retained or self.request.is_fully_verified:
            return
        self._job.resumed_count = self._chains.resumption.count_resumed_positions(source) if source else 0
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._wait_timeout:
                    await self._chains.admission.wait_for_recomputation(self._job)
        finally:
            self._wait_timeout = None

    async def _wait_for_capacity(self) -> None:
        """A started request can no longer be refused, so it waits for the jobs of a full replacement to end."""
        delay_s = FULL_MEMBER_RETRY_INTERVAL_S * (2 ** (self._policy.failure_count - 1) - 1)
        request, manifest_id = self.request, self.request.manifest.manifest_id
        prompt_count = len(request.prompt_token_ids) + len(self.token_ids)
        sizes = self._model.layout.list_job_sizes(max(request.reserved_position_count, prompt_count), prompt_count)
        try:
            with self._chains.admission.suspend_admission(manifest_id), contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._wait_timeout:
                    if await self._chains.growth.wait_for_room(manifest_id, sizes):
                        self._policy.failure_count = 0  # Other requests were the cause, and those end.
                    else:
                        await asyncio.sleep(delay_s)
        finally:
            self._wait_timeout = None

    async def _wait_for_renewal(self, task: asyncio.Task[None]) -> None:
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._wait_timeout:
                    await asyncio.shield(task)
        finally:
            self._wait_timeout = None

    async def _run_attempt(self, billing: Billing) -> None:
        policy = self._policy
        policy.start_attempt()
        first_index = len(self.token_ids)
        previous_members = self._chains.resumption.get_preferred_members(self._attempt) if self._attempt else []
        self._attempt = attempt = await self._chains.start_attempt(
            self._model,
            self.request,
            self.token_ids,
            previous_members,
            policy.failure_count,
            self._handle_token,
            policy.source,
            self._select_token if self.request.selector else None,
            lambda: policy.abort_error is not None,
        )
        self.first_token_timer.end_phase(Phase.ROUTE)
        if self.request.reserved_tokens < self.request.max_tokens:
            attempt.on_pause = functools.partial(self._handle_pause, billing)
        reservation_timer = self._schedule_reservation(attempt)
        if policy.abort_error:
            attempt.end(policy.abort_error)
        try:
            error = await attempt.ended
            attempt.may_be_resumed = error is not None and not policy.abort_error and self._is_resumable(attempt)
        finally:
            reservation_timer.cancel()
            if attempt.committed_count:
                billing.update_attempt(attempt.get_committed(), False, policy.needs_replay)
            self._chains.close_attempt(attempt)
        # A later turn would make a resumed job's member answer for the outputs that it inherited.
        if attempt.ticket.is_retained and not attempt.ticket.is_resumed and error is None:
            self._retained = attempt.ticket, (self.request.prompt_token_ids + self.token_ids)[: attempt.committed_count]
            if self.request.batch_id:
                self._chains.prefixes.add_prefix(self.request, *self._retained, is_paid=False)
        if not self.request.is_fully_verified and len(self.token_ids) > first_index:
            self._routes[first_index] = [*attempt.members, *self._chains.resumption.get_predecessors(attempt)]
        if self._find_convicted_index() is not None:
            await self._sink.update_progress()
        if self._find_convicted_index() is not None:
            conviction_error = self._discard_convicted_tokens()
            error = error or conviction_error
        policy.end_attempt(error, attempt.committed_count > 0, attempt if self._is_resumable(attempt) else None)
        if policy.state is RequestState.REPLAYING:
            policy.end_replay(await self._verify_tokens(attempt))

    def _find_convicted_index(self) -> int | None:
        """Return the index of the first unreleased token that a convicted member has computed."""
        for start, stop in itertools.pairwise([*self._routes, len(self.token_ids)]):
            if any(member.is_convicted for member in self._routes[start]) and self._sink.released_count < stop:
                return max(start, self._sink.released_count)
        return None

    def _has_convicted_tokens(self) -> bool:
        """Unlike `_find_convicted_index`, this includes the running attempt."""
        attempt = self._attempt
        members = [*attempt.members, *self._chains.resumption.get_predecessors(attempt)] if attempt else []
        return any(member.is_convicted for member in members) or self._find_convicted_index() is not None

    def _discard_convicted_tokens(self) -> UnavailableError:
        """Return the reason for the next attempt. Raise a ShardexError if the client has a part of those tokens."""
        first_index = self._find_convicted_index()
        assert first_index is not None
        if not self._sink.can_discard_tokens():
            raise self._policy.abort_error or UnavailableError("a member was convicted before its tool call was sent")
        self._routes = {index: route for index, route in self._routes.items() if index < first_index}
        self.token_ids, self._policy.source = self.token_ids[:first_index], None
        self._sink.discard_tokens(first_index)
        return UnavailableError("a member was convicted before its output was sent")

    def _schedule_reservation(self, attempt: Attempt) -> asyncio.TimerHandle:
        prompt = self._job.prompt
        is_early = prompt is not None and prompt.idle_s >= MIN_EARLY_RESERVATION_S
        delay_s = 0 if is_early else self._reservation_due_at_s - get_monotonic_s()
        return asyncio.get_running_loop().call_later(delay_s, lambda: start_task(self._reserve_jobs(attempt)))

    async def _reserve_jobs(self, attempt: Attempt) -> None:
        if not self._is_started and await attempt.reserve_jobs():
            self._report_start()

    def _report_start(self) -> None:
        if not self._is_started and self.request.on_started:
            self.request.on_started()
        self._is_started = True

    def _is_resumable(self, attempt: Attempt) -> bool:
        token_count = attempt.committed_count
        is_current = 0 < token_count == len(self.request.prompt_token_ids) + len(self.token_ids) - 1
        return is_current and (attempt.ticket.is_retained or self._job.costs.is_resumption_cheaper(token_count, 1))

    def _handle_token(self, attempt: Attempt, token_id: int) -> bool:
        self._chains.trust.require(self.request.manifest)
        if not self.request.selector:
            self._chains.admission.record_token(self._job, attempt.issued_at_s)
        if not self._is_started:
            self._report_start()
        self.token_ids.append(token_id)
        if attempt.ticket.is_retained and not self.request.is_fully_verified:
            self._chains.resumption.start_due_handover(attempt)
        if attempt.is_first_token:
            self._record_first_token_time()
            self._sink.start_attempt(attempt.ticket)
            is_bound = self._sink.is_buffered or self.request.selector or attempt.ticket.is_retained
            self._job.is_movable = not is_bound and len(self._routes) < MAX_ATTEMPT_COUNT // 4  # Faults need the rest.
        if self._sink.is_local and not (self._local_timer or self._sink.is_buffered):
            self._schedule_local_record()
        self._sink.spare_s = self._job.compute_delivery_deadline_s(self.request.arrived_at_s) - get_monotonic_s()
        return self._sink.add_token(token_id, attempt.edge_digests)

    def _record_first_token_time(self) -> None:
        if not self._is_first_token_timed:
            self._is_first_token_timed = True
            self.first_token_timer.end_phase(Phase.CHAIN)
            self._chains.first_token_totals.add_request(self.first_token_timer)

    async def _select_token(self, attempt: Attempt, row: bytes, latency_s: float) -> int:
        # Admission must not count the wait for a replica or a mask.
        self._chains.admission.record_token(self._job, get_monotonic_s() - latency_s)
        selector, layout = self.request.selector, self._model.layout.last_block
        assert selector
        (state,), plain_token_id = layout.read_output_states(row), layout.view_output_tokens(row).item()
        try:
            return await selector.select_token(self._call_replica, state, plain_token_id, self.token_ids)
        except ShardexError as error:
            self.abort(error)  # Other members would not help.
            raise

    async def _call_replica(self, states: bytes, selections: list[Selection]) -> list[SelectedToken]:
        return await self._chains.selections.select_tokens(self._model, states, selections)

    async def _replay_tokens(self, token_ids: list[int]) -> list[int]:
        """Return the confirmed tokens, then the replicas' own for `token_ids`, at least to the first mismatch."""
        request, judges = self.request, self._chains.auditor.judges
        prompt_ids, selector = request.prompt_token_ids, request.selector
        expected_ids = token_ids[: self._confirmed_count]
        if selector is None:
            replayed_ids = await judges.replay_tokens(self._model, prompt_ids, token_ids, request.sampling)
            return expected_ids + replayed_ids[len(expected_ids) :]
        scored_count = len(prompt_ids) - 1 if selector.scores_prompt and not expected_ids else 0
        read_rows = await judges.replay_states(
            self._model, prompt_ids + token_ids[:-1], len(prompt_ids) - scored_count, request.sampling
        )
        await selector.score_prompt(self._call_replica, read_rows, scored_count)
        states, plain_ids = read_rows(scored_count, scored_count + len(token_ids))
        for row, token_id in enumerate(token_ids[len(expected_ids) :], len(expected_ids)):
            expected_id = await selector.select_token(self._call_replica, states[row], plain_ids[row], expected_ids)
            expected_ids.append(expected_id)
            if expected_id != token_id:
                break
        return expected_ids

    async def _wait_for_replay(self, token_ids: list[int], waited_s: float = 0.0) -> list[int]:
        length_factor = max(
            1.0, len(self.request.prompt_token_ids) / MAX_FULLY_VERIFIED_TOKEN_COUNT
        )  # A scored prompt.
        timeout_s = length_factor * FULL_VERIFICATION_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s - waited_s) as self._wait_timeout:
                expected_ids = await self._replay_tokens(token_ids)
        except TimeoutError:
            error = UnavailableError(f"the replicas gave no verdict in {timeout_s:g} s")
            raise self._policy.abort_error or error from None
        finally:
            self._wait_timeout = None
        if self._policy.abort_error:
            raise self._policy.abort_error
        return expected_ids

    async def _verify_tokens(self, attempt: Attempt) -> VerificationError | None:
        """End the output at the replicas' first differing token, if any. Return an error if it must then continue."""
        expected_ids = await self._wait_for_replay(self.token_ids)
        if expected_ids == self.token_ids:
            return None
        index = next(index for index, token_id in enumerate(expected_ids) if token_id != self.token_ids[index])
        self.token_ids, self._confirmed_count = expected_ids[: index + 1], index + 1
        self._sink.discard_tokens()
        is_continued = all(map(self._sink.add_token, self.token_ids))
        self._mismatch_count += 1
        min_count = MIN_TOKENS_PER_MISMATCH * (self._mismatch_count - FREE_MISMATCH_COUNT)
        if self._confirmed_count < min_count + self._extra_count:
            self._extra_count = 2 * self._extra_count + 1
        min_count += self._extra_count
        while is_continued and self._confirmed_count < min(min_count, self.request.max_tokens):
            started_at_s, token_ids = get_monotonic_s(), [*self.token_ids, 0]  # The last token is not an input.
            self.token_ids = await self._wait_for_replay(token_ids, self._adding_duration_s)
            self._adding_duration_s += get_monotonic_s() - started_at_s
            self._confirmed_count += 1
            is_continued = self._sink.add_token(self.token_ids[-1])
        if not is_continued or len(self.token_ids) == self.request.max_tokens:
            return None
        for member in attempt.members:  # Any of them may have caused it.
            member.back_off()
        return VerificationError(f"the token at index={index} differs from the replicas' replay")

    def _schedule_record(self, billing: Billing, delay_s: float) -> None:
        """Start an interim record after `delay_s`, unless one is due sooner."""
        loop = asyncio.get_running_loop()
        if self._record_timer:
            if self._record_timer.when() <= loop.time() + delay_s:
                return
            self._record_timer.cancel()
        self._record_timer = loop.call_later(delay_s, self._start_record, billing)

    def _schedule_local_record(self) -> None:
        interval_s = compute_local_record_interval_s(self._chains.admission.running_count)
        self._local_timer = asyncio.get_running_loop().call_later(interval_s, self._start_local_record)

    def _start_local_record(self) -> None:
        """A slow client may read long after the last token, so this repeats until it has."""
        self._local_timer = None
        if self._billing:
            if self._sink.sent_count > self._recorded_count:
                self._schedule_record(self._billing, 0)
            if self._sink.sent_count < len(self.token_ids):
                self._schedule_local_record()

    def _start_record(self, billing: Billing) -> None:
        self._record_timer = None
        if self._record_task and not self._record_task.done():  # Its record lacks what has happened since it started.
            self._schedule_record(billing, FAILOVER_RECORD_DELAY_S)
            return
        self._schedule_record(billing, INTERIM_RECORD_INTERVAL_S)
        self._recorded_count = self._sink.sent_count
        if (attempt := self._attempt) and attempt.committed_count and not attempt.ended.done():
            billing.update_attempt(attempt.get_committed(), True, self.request.is_fully_verified)
        self._record_task = start_task(self._commit_interim_record(billing, self._sink.sent_count))

    async def _commit_interim_record(self, billing: Billing, delivered_count: int) -> None:
        if self._renewal_task:  # Otherwise both would need the credit.
            await asyncio.wait([self._renewal_task])
        try:
            record = await billing.commit_record(delivered_count, is_interim=True)
        except ShardexError as error:
            self.abort(error)  # Further work could not be paid.
            return
        if record.subsidized_job_count or record.loan_credit:
            self._abort_unfunded_request()

    async def _renew_or_abort(self, billing: Billing) -> None:
        pausing = start_task(self._pause_unfunded_stream(billing))
        try:
            if not await billing.renew_reservation():
                self._abort_unfunded_request()
        finally:
            pausing.cancel()
            self._renewal_task = None

    async def _pause_unfunded_stream(self, billing: Billing) -> None:
        """End the attempt while other gateways hold the credit, because the treasury may have to lend what it adds.

        A renewal that is merely slow pauses nothing: an overloaded gateway would recompute all of its streams at once.
        """
        while not self._sink.is_buffered:
            await asyncio.sleep(MAX_UNFUNDED_DURATION_S)
            if self._attempt and billing.is_starved:
                self._attempt.end(UnavailableError("a fence has taken the request's reservation"))

    def _abort_unfunded_request(self) -> None:
        message = f"account_id={self.request.account_id} has spent this request's reservation"
        self.abort(InsufficientCreditError(message))
