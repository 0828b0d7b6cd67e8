"""Collects the receipts of an attempt that has ended, and only then draws its checks."""

import asyncio
from collections.abc import Container

from shardex.audit.draw import compute_draw, select_check
from shardex.audit.probation import compute_check_weight, compute_probation_rate
from shardex.chain.messages import Commitment, EndJob
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError, VerificationError
from shardex.gateway.attempt import Attempt
from shardex.ledger.receipt import SignedReceipt, compute_digest, sign_receipt, verify_receipt
from shardex.ledger.records import Disposition, JobRecord
from shardex.trust.identity import Identity

RECEIPT_TIMEOUT_S = 0.5
RECEIPT_CALL_COUNT = 4  # The timeout doubles with each call.
DISPUTE_WATCH_JOB_COUNT = 2000
_NO_DIGEST = b""


async def collect_receipts(attempt: Attempt, should_retry_unresponsive: bool = False) -> list[SignedReceipt | None]:
    """Return each member's verified receipt for the positions that passed through the whole chain."""
    block_count = len(attempt.members)
    receipts: list[SignedReceipt | None] = [None] * block_count
    if attempt.completed_count == 0:
        return receipts
    for block_index, commitment in enumerate(attempt.commitments[:block_count]):
        if commitment:
            receipts[block_index] = _verify_commitment(attempt, block_index, commitment)
    # A commitment that arrived with the last step passed through other members, so its absence blames nobody.
    missing_indices = [index for index, receipt in enumerate(receipts) if receipt is None]
    if missing_indices:
        requests = [_request_receipt(attempt, index, should_retry_unresponsive) for index in missing_indices]
        requested = await asyncio.gather(*requests)
        for block_index, receipt in zip(missing_indices, requested, strict=True):
            receipts[block_index] = receipt
    return receipts


async def _request_receipt(attempt: Attempt, block_index: int, should_retry_unresponsive: bool) -> SignedReceipt | None:
    member = attempt.members[block_index]
    for call_index in range(RECEIPT_CALL_COUNT):
        try:
            request = EndJob(attempt.ticket.ticket_id, attempt.completed_count)
            commitment = await member.call(request, RECEIPT_TIMEOUT_S * 2**call_index)
        except UnavailableError:
            if member.is_unresponsive and not should_retry_unresponsive:
                break
        except ShardexError:
            break
        else:
            return _verify_commitment(attempt, block_index, commitment)
    return None


def _verify_commitment(attempt: Attempt, block_index: int, commitment: Commitment) -> SignedReceipt | None:
    receipt = attempt.ticket.create_receipt(
        block_index, attempt.completed_count, commitment.input_digest, commitment.output_digest
    )
    signed = SignedReceipt(receipt, commitment.signature)
    try:
        verify_receipt(signed)
    except VerificationError:
        return None
    return signed


class ReceiptReview:
    """Compares an attempt's receipts with one another and with the gateway's own observations."""

    def __init__(self, attempt: Attempt, receipts: list[SignedReceipt | None], witness: Identity) -> None:
        self._attempt = attempt
        self._receipts = receipts
        self._witness = witness
        self._false_indices: set[int] = set()  # Blocks whose digest differs from a tensor that the gateway saw.
        self._disputed_edge_indices: set[int] = set()  # Direct edges whose two ends signed different digests.
        for edge_index in range(len(receipts) + 1):
            self._compare_edge(edge_index)
        self._is_finished = attempt.ended.result() is None  # No retry follows.

    def is_output_tainted(self, can_blame: bool) -> bool:
        """Return whether digests disagree, or the request's last token passed through a job that escapes its draw."""
        has_escaped_job = self._is_finished and any(
            receipt is None and not self._is_unpaid_job_accountable(index, can_blame)
            for index, receipt in enumerate(self._receipts)
        )
        return bool(self._false_indices or self._disputed_edge_indices or has_escaped_job)

    def create_records(
        self, supervised_ids: Container[str], can_blame: bool, should_check_all: bool
    ) -> list[JobRecord]:
        """Return the attempt's jobs with their draws. Credit is 1 for a job that earns it, and otherwise 0."""
        attempt, ticket = self._attempt, self._attempt.ticket
        for edge_index in self._disputed_edge_indices:
            # Either end can be the one that lied. On a relayed edge, the next false digest is attributable.
            for member in attempt.members[edge_index - 1 : edge_index + 1]:
                member.extend_watch(DISPUTE_WATCH_JOB_COUNT)
        records = []
        is_input_accountable = True
        now_s = get_monotonic_s()
        stake_counts = [member.stake.get_token_count(now_s) for member in attempt.members]
        for index, member_id in enumerate(ticket.member_ids):
            if attempt.completed_count or index in attempt.suspect_indices:
                draw = compute_draw(attempt.epoch.seed, ticket.ticket_id, index, member_id)
                rates = attempt.epoch.get_rates(ticket.manifest_id, index)
                # The later members gain from a skipped job too, so the smallest of the stakes counts.
                can_convict = self._receipts[index] or self._is_witnessed(index)
                min_rate = (
                    compute_probation_rate(attempt.completed_count, min(stake_counts[index:])) if can_convict else 0
                )
                check = (
                    Disposition.ESCALATION
                    if should_check_all
                    else select_check(draw, rates, member_id in supervised_ids, min_rate)
                )
                record = self._create_record(index, check, can_blame)
                if record.disposition.opens_check:
                    rate = max(min_rate, rates.total_rate)
                    record.has_extra_check, record.check_weight = draw >= rate, compute_check_weight(rate)
                if not record.credit:
                    is_input_accountable &= self._is_unpaid_job_accountable(index, can_blame)
                elif not is_input_accountable:
                    # An earlier member could choose, at no risk, an input whose right output this one already knows.
                    record.credit, record.is_forfeited = 0, True
                else:
                    attempt.members[index].stake.add_job(attempt.completed_count, now_s)
                records.append(record)
        return records

    def _is_unpaid_job_accountable(self, block_index: int, can_blame: bool) -> bool:
        """Return whether a draw could convict the job's member of a wrong output, or the co-op prevented that."""
        return self._is_witnessed(block_index) or (self._receipts[block_index] is None and not can_blame)

    def _is_witnessed(self, block_index: int) -> bool:
        return all(self._attempt.ticket.relayed_edges[block_index : block_index + 2])

    def _compare_edge(self, edge_index: int) -> None:
        digests = {}
        if edge_index > 0 and (sender := self._receipts[edge_index - 1]):
            digests[edge_index - 1] = sender.receipt.output_digest
        if edge_index < len(self._receipts) and (receiver := self._receipts[edge_index]):
            digests[edge_index] = receiver.receipt.input_digest
        if observed_digest := self._compute_observed_digest(edge_index, self._attempt.completed_count):
            self._false_indices.update(index for index, digest in digests.items() if digest != observed_digest)
        elif len(set(digests.values())) > 1:
            self._disputed_edge_indices.add(edge_index)

    def _compute_observed_digest(self, edge_index: int, token_count: int) -> bytes:
        tensor = self._attempt.get_observed_tensor(edge_index, token_count)
        return _NO_DIGEST if tensor is None else compute_digest(tensor)

    def _create_record(self, block_index: int, check: Disposition, can_blame: bool) -> JobRecord:
        attempt, ticket = self._attempt, self._attempt.ticket
        signed = self._receipts[block_index]
        is_suspect = block_index in attempt.suspect_indices
        is_false = block_index in self._false_indices
        if signed and not is_suspect and not is_false:
            # A check of a disputed edge's sender shows whether it did its work. One of the receiver does not,
            # because it could sign the input and output of an earlier job.
            is_input_disputed = block_index in self._disputed_edge_indices
            return JobRecord(signed, 0, Disposition.UNVERIFIABLE) if is_input_disputed else JobRecord(signed, 1, check)
        if self._is_finished and not self._is_unpaid_job_accountable(block_index, can_blame):
            attempt.members[block_index].extend_watch()  # The later members lose their credit for good.
        else:
            attempt.members[block_index].watch()  # One pause fails all running attempts, and their retries are paid.
        token_count = (
            attempt.get_observed_count(attempt.suspect_indices.stop) if is_suspect else attempt.completed_count
        )
        digests = [self._compute_observed_digest(edge, token_count) for edge in (block_index, block_index + 1)]
        receipt = ticket.create_receipt(block_index, token_count, *digests)
        if all(digests):
            # The gateway saw both edges, so the job can be checked without its member.
            signed = sign_receipt(receipt, self._witness)
            if is_suspect or check.opens_check:
                return JobRecord(signed, 0, Disposition.ESCALATION if is_suspect else check)
            return JobRecord(signed, 0, Disposition.FAULTED if is_false else Disposition.UNVERIFIABLE)
        is_faulted = is_false or (check.opens_check and can_blame)
        disposition = Disposition.FAULTED if is_faulted else Disposition.UNVERIFIABLE
        return JobRecord(signed or SignedReceipt(receipt, b""), 0, disposition)
