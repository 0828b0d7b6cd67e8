"""Who paid for a member's pending credit, without I/O. A payer is identified by its `Account.payer_number`."""

from msgspec import Struct

from shardex.ledger.accounts import Member

# Consecutive triples of job revision, payer number and credit. Format version 1 stored refunds as negative credit.
Payments = list[int]


class PayerTotals(Struct, array_like=True):
    """One member's payments, summed by settlement batch, which settles or is voided as a whole."""

    checkpoint_revision: int = 0  # The payments of the checkpoints up to this ledger revision are included.
    settlement_batches: dict[int, dict[int, int]] = {}  # Credit by a revision in the batch, then by payer number.

    def align_settlement_batches(self, member: Member) -> None:
        """Drop the batches that `member` has settled or refunded, and merge those that it has voided."""
        previous_settlement_batches, self.settlement_batches = self.settlement_batches, {}
        for revision, credits in previous_settlement_batches.items():
            if last_revision := _find_refundable_settlement_batch(member, revision):
                merged = self.settlement_batches.setdefault(last_revision, credits)
                if merged is not credits:
                    for payer_number, credit in credits.items():
                        merged[payer_number] = merged.get(payer_number, 0) + credit

    def add_payments(self, member: Member, checkpoint_revision: int, payments: Payments) -> None:
        """Add a checkpoint's payments, unless they are included. Call this in the order of `checkpoint_revision`."""
        if checkpoint_revision <= self.checkpoint_revision:
            return
        self.checkpoint_revision = checkpoint_revision
        values = iter(payments)
        for revision, payer_number, credit in zip(values, values, values, strict=True):
            if last_revision := _find_refundable_settlement_batch(member, revision):
                credits = self.settlement_batches.setdefault(last_revision, {})
                credits[payer_number] = credits.get(payer_number, 0) + credit


def _find_refundable_settlement_batch(member: Member, revision: int) -> int | None:
    """Return the last revision of the batch of `revision`; None if it is final. Voided credit is one batch."""
    if revision <= member.settled_revision:
        return None
    if member.voided_revision is not None:
        return member.voided_revision if member.unrefunded_credit else None
    return member.find_settlement_batch(revision).last_revision
