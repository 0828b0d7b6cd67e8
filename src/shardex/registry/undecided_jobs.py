"""Jobs whose check decided nothing. While its row exists, a job is tainted and its credit stays pending."""

import collections
from collections.abc import Mapping

from shardex.ledger.accounts import DisputedJob
from shardex.ledger.receipt import Receipt
from shardex.registry.records import UndecidedJobRecord
from shardex.store.interface import Store
from shardex.store.table import Table

RECENT_UNDECIDED_AGE_S = 3600.0  # An older row neither shows in health nor raises draws at a restarted gateway.


def create_undecided_job_table(store: Store) -> Table[UndecidedJobRecord]:
    """Its rows are by `create_job_key`. A row is written before its check is resolved."""
    return Table(store, "undecided_jobs", UndecidedJobRecord)


def create_job_key(receipt: Receipt) -> str:
    return f"{receipt.member_id}/{receipt.ticket_id.hex()}"


def split_job_key(key: str) -> tuple[str, str]:
    """Return the member ID and the hex ticket ID."""
    member_id, _, ticket_id = key.partition("/")
    return member_id, ticket_id


def group_jobs_by_member(rows: Mapping[str, UndecidedJobRecord]) -> dict[str, dict[str, DisputedJob]]:
    """Return the jobs by member ID, then hex ticket ID."""
    jobs: dict[str, dict[str, DisputedJob]] = collections.defaultdict(dict)
    for key, row in rows.items():
        member_id, ticket_id = split_job_key(key)
        jobs[member_id][ticket_id] = row.job
    return dict(jobs)
