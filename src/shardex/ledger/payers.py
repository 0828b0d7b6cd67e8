"""Who paid for a member's pending credit, without I/O. A payer is identified by its `Account.payer_number`."""

from msgspec import Struct

from shardex.ledger.accounts import Member

# Consecutive triples of job revision, payer number and credit. Format version 1 stored refunds as negative credit.
Payments = list[int]


class PayerTotals(Struct, array_like=True):
    """One member's payments, summed by tranche, because a tranche settles or is voided as a whole."""

    checkpoint_revision: int = 0  # The payments of the checkpoints up to this ledger revision are included.
    tranches: dict[int, dict[int, int]] = {}  # Credit by a revision in the tranche, then by payer number.

    def align_tranches(self, member: Member) -> None:
        """Drop the tranches that `member` has settled or refunded, and merge those that it has voided."""
        previous_tranches, self.tranches = self.tranches, {}
        for revision, credits in previous_tranches.items():
            if last_revision := _find_refundable_tranche(member, revision):
                merged = self.tranches.setdefault(last_revision, credits)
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
            if last_revision := _find_refundable_tranche(member, revision):
                credits = self.tranches.setdefault(last_revision, {})
                credits[payer_number] = credits.get(payer_number, 0) + credit


def _find_refundable_tranche(member: Member, revision: int) -> int | None:
    """Return the last revision of the tranche of `revision`; None if it is final. Voided credit is one tranche."""
    if revision <= member.settled_revision:
        return None
    if member.voided_revision is not None:
        return member.voided_revision if member.unrefunded_credit else None
    return member.find_tranche(revision).last_revision
