"""Decides from an attempt's receipts which jobs are paid, and only then draws their checks."""

from collections.abc import Container

from shardex.audit.draw import compute_draw, select_check
from shardex.audit.probation import compute_check_weight, compute_probation_rate
from shardex.clock import get_monotonic_s
from shardex.gateway.running.attempt import Attempt
from shardex.ledger.receipt import SignedReceipt, compute_digest, sign_receipt
from shardex.ledger.records import Disposition, JobRecord
from shardex.trust.identity import Identity

DISPUTE_WATCH_JOB_COUNT = 2000
_NO_DIGEST = b""


class ReceiptReview:
    """Compares an attempt's receipts with one another and with the gateway's own observations.

    `can_blame` is False if the co-op may be the cause of a missing receipt.
    """

    def __init__(
        self, attempt: Attempt, receipts: list[SignedReceipt | None], witness: Identity, can_blame: bool
    ) -> None:
        self._attempt = attempt
        self._receipts = receipts
        self._witness = witness
        self._can_blame = can_blame
        self._is_finished = attempt.ended.result() is None  # No retry follows.
        self._job_indices = range(len(receipts)) if attempt.completed_count else attempt.suspect_indices
        self._false_indices: set[int] = set()  # Blocks whose digest differs from a tensor that the gateway saw.
        self._disputed_edge_indices: set[int] = set()  # Direct edges whose two ends signed different digests.
        for edge_index in range(len(receipts) + 1):
            self._compare_edge(edge_index)

    @property
    def is_output_tainted(self) -> bool:
        """Whether digests disagree, or the request's last token passed through a job that escapes its draw."""
        has_escaped_job = self._is_finished and any(map(self._has_escaped_draw, self._job_indices))
        return bool(self._false_indices or self._disputed_edge_indices or has_escaped_job)

    def create_records(self, supervised_ids: Container[str], should_check_all: bool) -> list[JobRecord]:
        """Return the attempt's jobs with their draws, and update their members' watches and stakes.

        Credit is 1 for a job that earns it, and otherwise 0.
        """
        self._watch_members()
        now_s = get_monotonic_s()
        paid_indices = self._list_paid_indices()
        min_rates = self._compute_probation_rates(paid_indices, now_s)
        records = []
        for index in self._job_indices:
            member = self._attempt.members[index]
            record = self._draw_job(index, min_rates[index], member.member_id in supervised_ids, should_check_all)
            if index in paid_indices:
                record.credit = 1
                member.stake.add_job(self._attempt.completed_count, now_s)
            else:
                record.is_forfeited = self._is_payable(index)
            records.append(record)
        return records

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

    def _get_accepted_receipt(self, block_index: int) -> SignedReceipt | None:
        is_rejected = block_index in self._false_indices or block_index in self._attempt.suspect_indices
        return None if is_rejected else self._receipts[block_index]

    def _is_payable(self, block_index: int) -> bool:
        # A check of a disputed edge's sender shows whether it did its work. One of the receiver does not,
        # because it could sign the input and output of an earlier job.
        return self._get_accepted_receipt(block_index) is not None and block_index not in self._disputed_edge_indices

    def _is_witnessed(self, block_index: int) -> bool:
        return all(self._attempt.ticket.relayed_edges[block_index : block_index + 2])

    def _has_escaped_draw(self, block_index: int) -> bool:
        """Return whether no draw can convict the job's member of a wrong output, and the co-op is not the cause."""
        if self._is_payable(block_index) or self._is_witnessed(block_index):
            return False
        return self._can_blame or self._receipts[block_index] is not None

    def _list_paid_indices(self) -> list[int]:
        paid_indices = []
        for index in self._job_indices:
            if self._is_payable(index):
                paid_indices.append(index)
            elif self._has_escaped_draw(index):
                break  # Its member could choose, at no risk, a tensor whose right outputs the later members know.
        return paid_indices

    def _watch_members(self) -> None:
        members = self._attempt.members
        for edge_index in self._disputed_edge_indices:
            # Either end can be the one that lied. On a relayed edge, the next false digest is attributable.
            for member in members[edge_index - 1 : edge_index + 1]:
                member.extend_watch(DISPUTE_WATCH_JOB_COUNT)
        for index in self._job_indices:
            if self._get_accepted_receipt(index):
                continue
            if self._is_finished and self._has_escaped_draw(index):
                members[index].extend_watch()  # No retry pays the later members.
            else:
                members[index].watch()  # One pause fails all running attempts, and their retries are paid.

    def _compute_probation_rates(self, paid_indices: list[int], now_s: float) -> list[float]:
        """Return each block's rate: the highest among the paid jobs from it onward, which all gain if it is skipped.

        An unpaid job gains nothing and adds no stake, so counting it would let its member raise the rates forever.
        """
        attempt = self._attempt
        rates = [0.0] * len(attempt.members)
        for index in paid_indices:
            stake_token_count = attempt.members[index].stake.get_token_count(now_s)
            rates[index] = compute_probation_rate(attempt.completed_count, stake_token_count)
        return [max(rates[index:]) for index in range(len(rates))]

    def _draw_job(self, block_index: int, min_rate: float, is_supervised: bool, is_check_forced: bool) -> JobRecord:
        epoch, ticket = self._attempt.epoch, self._attempt.ticket
        draw = compute_draw(epoch.seed, ticket.ticket_id, block_index, ticket.member_ids[block_index])
        rates = epoch.get_rates(ticket.manifest_id, block_index)
        check = Disposition.ESCALATION if is_check_forced else select_check(draw, rates, is_supervised, min_rate)
        if signed := self._get_accepted_receipt(block_index):
            record = JobRecord(signed, 0, check if self._is_payable(block_index) else Disposition.UNVERIFIABLE)
        else:
            record = self._create_observed_record(block_index, check)
        if record.disposition.opens_check:
            rate = max(min_rate, rates.total_rate)
            record.has_extra_check, record.check_weight = draw >= rate, compute_check_weight(rate)
        return record

    def _create_observed_record(self, block_index: int, check: Disposition) -> JobRecord:
        """Describe a job that has no accepted receipt by the tensors that the gateway saw."""
        attempt = self._attempt
        is_suspect = block_index in attempt.suspect_indices
        is_false = block_index in self._false_indices
        token_count = (
            attempt.get_observed_count(attempt.suspect_indices.stop) if is_suspect else attempt.completed_count
        )
        digests = [self._compute_observed_digest(edge, token_count) for edge in (block_index, block_index + 1)]
        receipt = attempt.ticket.create_receipt(block_index, token_count, *digests)
        if self._is_witnessed(block_index):
            # The gateway saw both edges, so the job can be checked without its member.
            signed = sign_receipt(receipt, self._witness)
            if is_suspect or check.opens_check:
                return JobRecord(signed, 0, Disposition.ESCALATION if is_suspect else check)
            return JobRecord(signed, 0, Disposition.FAULTED if is_false else Disposition.UNVERIFIABLE)
        is_faulted = is_false or (check.opens_check and self._can_blame)
        disposition = Disposition.FAULTED if is_faulted else Disposition.UNVERIFIABLE
        return JobRecord(self._receipts[block_index] or SignedReceipt(receipt, b""), 0, disposition)
