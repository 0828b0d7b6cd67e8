"""Ledger records with only the fields that accounting reads filled in."""

import itertools

from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, Resolution
from shardex.model.job import Sampling

_ticket_numbers = itertools.count()


def create_job(member_id, credit=10, disposition=Disposition.UNDRAWN, block_index=0, ticket_id=None):
    ticket_id = ticket_id or next(_ticket_numbers).to_bytes(16)
    receipt = Receipt(ticket_id, "0" * 64, block_index, member_id, 28, 24, Sampling(), bytes(32), bytes(32), ticket_id)
    return JobRecord(SignedReceipt(receipt, bytes(64)), credit, disposition)


def create_chain_jobs(credits):
    """Return one attempt's jobs, with `credits` by member ID. Only the first is drawn."""
    ticket_id = next(_ticket_numbers).to_bytes(16)
    return [
        create_job(member_id, credit, Disposition.UNDRAWN if index else Disposition.REPLICA, index, ticket_id)
        for index, (member_id, credit) in enumerate(credits.items())
    ]


def create_resolution(job, outcome):
    receipt = job.signed_receipt.receipt
    return Resolution(receipt.ticket_id, receipt.block_index, receipt.member_id, outcome)
