"""Prices, draws and records the streams that this gateway's front end delivered for a lost scheduler.

`accounting.closes` makes this gateway the only writer of such a request, and `ledger.closing` builds its record.

The lost scheduler had the only trusted copies of the outer edges. The first edge is the checkpoint's token IDs. Only
the last member has the last edge. A check that finds the first edge saved therefore disputes its job if the last one is
missing, and does not excuse it (see `audit.policy`).
"""

import array
import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Callable

from shardex.accounting.closes import Close, Closes
from shardex.accounting.writer import LedgerWriter
from shardex.chain.commitments import split_digests
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.auditing.auditor import Auditor
from shardex.gateway.scheduler.committed import CommittedAttempt, Model
from shardex.gateway.scheduler.pricing import (
    compute_max_credit,
    compute_screen_credit,
    get_cached_token_count,
    price_attempts,
)
from shardex.gateway.streams.checkpoint import Checkpoint, get_first_request_id
from shardex.gateway.streams.messages import HoldKey
from shardex.ledger.closing import DeliveredAttempt, create_close, create_reversal
from shardex.ledger.ownership import Ownership, close_part, create_ownership, raise_paid_count
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import Disposition, RequestRecord
from shardex.ledger.segment import LoggedRequest
from shardex.tasks import start_task


class Closer:
    def __init__(self, closes: Closes, writer: LedgerWriter, auditor: Auditor) -> None:
        self.closed_count = 0
        self._closes = closes
        self._writer = writer
        self._auditor = auditor
        self.unwritten_count = 0  # The streams whose sent tokens may be neither paid nor drawn.

    async def close_stream(self, model: Model, checkpoint: Checkpoint) -> RequestRecord | None:
        """Return the final record, whichever gateway wrote it, or None if the close has expired.

        A cancellation does not end a close that may have the seal, because no other gateway could write it.
        """
        close = self._closes.create_close(checkpoint.request_id, checkpoint.process_id, checkpoint.is_connected)
        write_close = (
            self._pay_tokens(model, checkpoint, close)
            if checkpoint.attempts
            else self._reverse_charge(checkpoint, close)
        )
        task = start_task(write_close)
        self.unwritten_count += 1
        task.add_done_callback(self._count_ended_close)
        try:
            return await asyncio.shield(task)
        finally:
            if not close.may_be_sealed:
                task.cancel()

    def _count_ended_close(self, _: object) -> None:
        self.unwritten_count -= 1

    async def _pay_tokens(self, model: Model, checkpoint: Checkpoint, close: Close) -> RequestRecord | None:
        stream = _LostStream(model, checkpoint, self._writer, self._auditor)

        async def acquire_close() -> bool:
            is_closer, stream.sent_count = await self._close_part(checkpoint, close.may_take_over)
            return is_closer

        if checkpoint.hold:
            close.acquire = acquire_close
            with contextlib.suppress(UnavailableError):  # `acquire_close` repeats it.
                await self._report_sent_count(checkpoint)
        with stream.claims:
            record = await self._closes.write_close(close, stream.create_record)
        self.closed_count += record is not None
        return close.record

    async def _reverse_charge(self, checkpoint: Checkpoint, close: Close) -> RequestRecord | None:
        """A front end that has attached since may send the answer, so only that one may reverse its charge."""
        while checkpoint.hold and get_monotonic_s() < close.expiry_s:
            with contextlib.suppress(UnavailableError):
                if (await self._close_part(checkpoint, lambda _: False))[0]:
                    break
                return None
        return await self._closes.write_close(close, _create_reversal)

    async def _report_sent_count(self, checkpoint: Checkpoint) -> None:
        """If another front end is to close the stream, it must learn of this one's tokens before it does."""
        owner_id = _get_hold(checkpoint).owner_id

        def change(ownership: Ownership) -> Ownership:
            is_closer = ownership.parts[-1].closer_id == owner_id
            return ownership if is_closer else raise_paid_count(ownership, checkpoint.request_id, checkpoint.sent_count)

        await self._update_ownership(checkpoint, change)

    async def _close_part(self, checkpoint: Checkpoint, may_take_over: Callable[[bool], bool]) -> tuple[bool, int]:
        """Return whether this front end may write the close, and for how many tokens that pays."""
        request_id, owner_id = checkpoint.request_id, _get_hold(checkpoint).owner_id

        def change(ownership: Ownership) -> Ownership:
            is_forced = may_take_over(checkpoint.sent_count >= ownership.get_end_count(request_id))
            return close_part(ownership, request_id, owner_id, checkpoint.sent_count, is_forced)

        ownership = await self._update_ownership(checkpoint, change)
        if (part := ownership.find_part(request_id)) is None:  # A rollback of the store has lost it.
            return True, checkpoint.sent_count
        return part.closer_id == owner_id, ownership.get_end_count(request_id)

    async def _update_ownership(self, checkpoint: Checkpoint, change: Callable[[Ownership], Ownership]) -> Ownership:
        key = _get_hold(checkpoint)
        first_request_id = get_first_request_id(key, checkpoint.continuation, checkpoint.request_id)
        default = create_ownership(first_request_id, key.owner_id)
        return await self._closes.owners.update_ownership(key.hold_id, key.request_digest, default, change)


def _get_hold(checkpoint: Checkpoint) -> HoldKey:
    assert checkpoint.hold
    return checkpoint.hold


async def _create_reversal(previous: LoggedRequest | None) -> RequestRecord | None:
    return create_reversal(previous)


class _LostStream:
    def __init__(self, model: Model, checkpoint: Checkpoint, writer: LedgerWriter, auditor: Auditor) -> None:
        self.sent_count = checkpoint.sent_count  # Of a held stream, its `Ownership` replaces this.
        self.claims = contextlib.ExitStack()  # On the drawn members, until their checks start.
        self._model = model
        self._checkpoint = checkpoint
        self._writer = writer
        self._auditor = auditor
        self._request = GenerationRequest(
            checkpoint.request_id,
            checkpoint.account_id,
            checkpoint.manifest,
            checkpoint.prompt_token_ids,
            checkpoint.max_tokens,
            checkpoint.attempts[0].ticket.sampling,
            continuation=checkpoint.continuation,
        )
        self._attempts = {
            each.ticket.ticket_id: CommittedAttempt(
                model,
                each.ticket,
                each.position_count,
                split_digests(each.edge_digests),
                functools.partial(self._read_edge, index),
            )
            for index, each in enumerate(checkpoint.attempts)
        }

    async def create_record(self, previous: LoggedRequest | None) -> RequestRecord | None:
        request, attempts = self._request, list(self._attempts.values())
        if previous is None or previous.record.is_interim:  # A draw depends on the member's stake.
            await self._writer.load_standings({each for attempt in attempts for each in attempt.ticket.member_ids})
        delivered = []
        for attempt, credit in zip(attempts, price_attempts(request, attempts, self.sent_count), strict=True):
            receipts = list(map(attempt.create_receipt, range(self._model.layout.block_count)))
            delivered.append(DeliveredAttempt(receipts, [credit] * len(receipts)))
        record = create_close(request.request_id, request.account_id, previous, delivered, self._draw_jobs, time.time())
        if record is None:
            return None
        record.first_request_id = request.first_request_id
        if not record.final_revision:
            record.cached_token_count = get_cached_token_count(request, attempts)
            record.fee = self._compute_screen_fee(record) if self._auditor.charges_screens else 0
            await self._prepare_checks(record)
        return record

    def _draw_jobs(self, receipts: list[Receipt]) -> list[Disposition]:
        return [self._draw_job(receipt)[0] for receipt in receipts]

    def _draw_job(self, receipt: Receipt) -> tuple[Disposition, float]:
        attempt = self._attempts.get(receipt.ticket_id)
        computed_count = receipt.token_count - (attempt.ticket.cached_token_count if attempt else 0)
        return self._auditor.draw_lost_job(receipt, computed_count * self._model.manifest.content.credit_per_token)

    def _compute_screen_fee(self, record: RequestRecord) -> int:
        """An interim record has no fee, so this covers the attempts that ended earlier too."""
        price = self._model.manifest.content.credit_per_token
        fees = (
            self._draw_job(job.signed_receipt.receipt)[1] * compute_screen_credit(job, price) for job in record.jobs
        )
        return min(math.ceil(sum(fees)), compute_max_credit(self._request))

    async def _prepare_checks(self, record: RequestRecord) -> None:
        drawn_jobs = [job for job in record.jobs if job.has_new_draw and job.disposition.opens_check]
        receipts = [job.signed_receipt.receipt for job in drawn_jobs]
        for ticket_id in self._attempts.keys() & {receipt.ticket_id for receipt in receipts}:
            await self._auditor.save_first_edge(self._attempts[ticket_id])
        await self._auditor.claim_members(receipts, self.claims)

    async def _read_edge(self, attempt_index: int, edge_index: int, offset_bytes: int = 0) -> bytes | None:
        if edge_index:
            return None
        return array.array("I", self._checkpoint.list_inputs()[attempt_index]).tobytes()[offset_bytes:]
