"""Continues a streamed choice at the next scheduler, when its own is lost or no longer has the model.

- The continuation is a request of its own, in the next scheduler's log. It starts after the last token that was sent,
  and pays only for later positions. So it need not wait for the close of the earlier part, which pays for the rest.
- If the client may resume, another front end may have taken over. The next scheduler then fences this one; see
  `ledger.ownership`.
- The tokens that were withheld as part of a tool call are discarded, and computed again.
- It reserves the rest of the earlier part's reservation. If the account lacks that even once the earlier parts are
  recorded, the output ends with `length`, as at any step that the account cannot pay for. Until they are, their
  cost counts against the balance, as does that of the account's other interrupted streams at this gateway.
- A stream that was admitted must not fail for load. So after OVERDUE_AFTER_S, a full scheduler takes it too. A choice
  that has only been refused never gets that exemption.
- The response keeps its first request ID, which finds every part. It ends once the records of all parts are durable.
- While this gateway has no lease, the stream pauses, for up to OUTAGE_TIMEOUT_S. A stream that has sent every token
  waits as long for its records, and then ends without its jobs instead of failing.
"""

import asyncio
import functools
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.errors import InsufficientCreditError, OutageError, OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.errors import StreamFencedError
from shardex.gateway.frontend.scheduler_links import SchedulerLink, UnpaidCredit
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.frontend.streaming import OUTAGE_TIMEOUT_S
from shardex.gateway.frontend.token_stream import StreamInterruptedError
from shardex.gateway.request import Continuation
from shardex.gateway.streams.checkpoint import merge_part_records
from shardex.gateway.streams.messages import HoldKey, KeepEarlierRecord
from shardex.ledger.records import RequestRecord
from shardex.tasks import start_task

CONTINUATION_TIMEOUT_S = 30.0  # Since the last token. A takeover takes seconds, and then all its streams recompute.
OVERDUE_AFTER_S = 10.0  # Until then it waits for capacity, because it would make other streams late.
RETRY_DELAY_S = 0.5
# The delay doubles while the model is full, because the retries of a lost chain's streams can saturate its gateways.
MAX_RETRY_DELAY_S = 2.0
# The fault may end the next part too, and nobody continues a stream while its client moves to another front end.
STABLE_AFTER_S = 5.0

FutureRecord = asyncio.Future[RequestRecord | None]
Result = RequestRecord | ShardexError
Dispatch = Callable[[Callable[[SchedulerLink], Awaitable[Result]]], Awaitable[Result]]


class ContinuedChoice:
    """`dispatch` tries the model's schedulers, until its argument raises no refusal.

    `require_running` raises an error if this gateway is stopping, or no longer trusts the model.
    `on_stable` is called once a part has run for about STABLE_AFTER_S.
    """

    def __init__(
        self,
        choice: Choice,
        sink: ChoiceSink,
        dispatch: Dispatch,
        require_running: Callable[[], None],
        on_stable: Callable[[SchedulerLink], None] = lambda _: None,
        list_unpaid_credits: Callable[[str], list[UnpaidCredit]] = lambda _: [],
    ) -> None:
        self._list_unpaid_credits = list_unpaid_credits
        self._on_stable = on_stable
        self._stable_timer: asyncio.TimerHandle | None = None
        self._choice = choice
        self._sink = sink
        self._dispatch = dispatch
        self._require_running = require_running

    async def generate(self, interruption: StreamInterruptedError) -> RequestRecord | None:
        """Return what `join_part_records` does."""
        try:
            last_records = await self._run_parts(interruption)
        except ShardexError as error:
            if not isinstance(error, StreamFencedError):  # Its last part continues at another front end.
                self._sink.report_failure(_merge_records(self._choice.list_part_records(), []))
            raise
        return await join_part_records(self._choice, last_records)

    async def _run_parts(self, interruption: StreamInterruptedError) -> list[RequestRecord]:
        """Return the last part's record, unless that part was interrupted too."""
        result: Result = interruption
        self._sink.stop_pausing()
        while isinstance(result, StreamInterruptedError):
            if result.is_complete:
                return []
            self._prepare_continuation(result)
            try:
                result = await self._run_next_part(result)
            except InsufficientCreditError:
                if self._sink.output.is_in_call or not self._sink.sent_count:
                    raise
                await self._sink.output.end_output()
                self._sink.release_output()
                return []
        if isinstance(result, ShardexError):
            raise result
        return [result]

    def _prepare_continuation(self, interruption: StreamInterruptedError) -> None:
        choice, sink = self._choice, self._sink
        if sink.accepted_count > sink.sent_count:
            sink.discard_tokens(sink.sent_count)
        is_unrecorded = any(each.done() and not each.result() for each in choice.part_records[-1:])
        if sink.is_stopped or sink.accepted_count == choice.max_tokens or is_unrecorded:
            raise interruption.cause
        if choice.request_id:
            choice.continuation = Continuation(
                choice.request_id,
                list(sink.output.token_ids),
                max(sink.sent_count, choice.continuation.paid_count if choice.continuation else 0),
                sink.released_count,
                list(interruption.member_ids),
            )

    async def _run_next_part(self, error: UnavailableError) -> Result:
        deadline_s = get_monotonic_s() + CONTINUATION_TIMEOUT_S
        outage_deadline_s = get_monotonic_s() + OUTAGE_TIMEOUT_S
        backoff_s = RETRY_DELAY_S
        await asyncio.sleep(0)  # The other streams of a lost link end in this iteration.
        while True:
            delay_s = RETRY_DELAY_S
            try:
                self._require_running()
            except OutageError:
                if get_monotonic_s() >= outage_deadline_s:
                    raise
                deadline_s = get_monotonic_s() + CONTINUATION_TIMEOUT_S
            else:
                if get_monotonic_s() >= deadline_s:
                    break
                waited_s = get_monotonic_s() - (deadline_s - CONTINUATION_TIMEOUT_S)
                if self._choice.continuation and self._choice.is_admitted and waited_s >= OVERDUE_AFTER_S:
                    self._choice.continuation = replace(self._choice.continuation, is_overdue=True)
                is_recorded = self._count_unpaid_credit()
                try:
                    return await self._dispatch(self._try_scheduler)
                except UnavailableError as refusal:
                    error = refusal
                except InsufficientCreditError:
                    if is_recorded:  # Otherwise an earlier part may still hold its reservation.
                        raise
                if isinstance(error, OverloadedError):
                    delay_s, backoff_s = backoff_s, min(2 * backoff_s, MAX_RETRY_DELAY_S)
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
        raise UnavailableError(f"no scheduler has continued the stream within {CONTINUATION_TIMEOUT_S:g} s: {error}")

    def _count_unpaid_credit(self) -> bool:
        """Update the continuation. Return whether the balance includes all that the account owes here."""
        choice = self._choice
        own_records, credits = choice.list_part_records(), self._list_unpaid_credits(choice.account_id)
        choice.other_records = [each.paid for each in credits]
        is_recorded = not choice.other_records and all(each.done() for each in own_records)
        if choice.continuation:
            other_credit = sum(each.credit for each in credits)  # Counting its own part twice only makes it wait.
            choice.continuation = replace(choice.continuation, is_recorded=is_recorded, other_credit=other_credit)
        return is_recorded

    async def _try_scheduler(self, link: SchedulerLink) -> Result:
        """A failure is a refusal only if it has changed nothing."""
        choice, sink = self._choice, self._sink
        await sink.confirm_client()
        paid_count = choice.continuation.paid_count if choice.continuation else 0
        token_ids, sent_count = list(sink.output.token_ids), sink.sent_count
        sending = start_task(_send_earlier_record(link, choice.hold, paid_count, choice.list_part_records()))
        try:
            return await link.generate(choice, sink, [], functools.partial(self._set_request_id, link))
        except StreamFencedError as error:  # It runs, for another front end.
            return error
        except ShardexError as error:
            sending.cancel()
            if (sink.output.token_ids, sink.sent_count) == (token_ids, sent_count) and not sink.is_stopped:
                raise
            return error
        finally:
            if self._stable_timer:
                self._stable_timer.cancel()

    def _set_request_id(self, link: SchedulerLink, request_id: str, has_started: bool) -> None:
        if not self._choice.continuation:
            self._choice.request_id = request_id
        if has_started:
            delay_s = STABLE_AFTER_S * random.uniform(1.0, 2.0)
            self._stable_timer = asyncio.get_running_loop().call_later(delay_s, self._on_stable, link)


async def _send_earlier_record(
    link: SchedulerLink, hold: HoldKey | None, paid_count: int, records: list[FutureRecord]
) -> None:
    """It outlives the response, because the client may move to another front end before the records are durable."""
    if hold and records:
        await asyncio.wait(records, timeout=OUTAGE_TIMEOUT_S)
        if record := _merge_records(records, []):
            link.send(KeepEarlierRecord(hold, paid_count, record))


async def join_part_records(choice: Choice, last_records: list[RequestRecord]) -> RequestRecord | None:
    """Return one record with the jobs of all parts, or None if one of theirs is not durable."""
    if records := choice.list_part_records():
        await asyncio.wait(records, timeout=OUTAGE_TIMEOUT_S)
    return _merge_records(records, last_records)


def _merge_records(futures: list[FutureRecord], last_records: list[RequestRecord]) -> RequestRecord | None:
    earlier_records = [each.result() if each.done() else None for each in futures]
    records = [*filter(None, earlier_records), *last_records]
    return merge_part_records(records) if records and None not in earlier_records else None
