"""The latest record of each ticket whose check another gateway adopted while its credit could still change.

A fenced gateway writes a request's later records to its own log, so the owner of the check does not see them.
"""

from msgspec import Struct
from msgspec.structs import replace

from shardex.ledger.accounts import DisputedJob
from shardex.ledger.batch import Batch, OpenCheck
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, RequestRecord, Resolution


class AdoptedTicket(Struct, array_like=True):
    job: DisputedJob  # All jobs of a ticket earn the same.
    provisional_request_id: str  # As in `OpenCheck`.
    # By the writer ID and block index of each open check: whether that writer's next record of the job replaces it.
    checks: dict[str, bool] = {}

    def get_disputed_job(self) -> DisputedJob:
        return replace(self.job, payer_id=TREASURY_ACCOUNT_ID) if self.provisional_request_id else self.job


class AdoptedTickets:
    """A ticket is kept while an adopted check of it is open. A check outlasts its disputes, as a suspension check."""

    def __init__(self) -> None:
        self.entries: dict[str, AdoptedTicket] = {}  # By hex ticket ID.

    def apply_checks(self, batch: Batch, writer_id: str) -> None:
        """Apply the checks that `batch` closes, adopts or carries. Call this before `apply_request`."""
        closed_keys = {_get_check_key(writer_id, each.resolution) for each in batch.closed_checks if self.entries}
        for check in batch.carried_checks:
            ticket_id, check_key = key = _get_check_key(writer_id, check.job.signed_receipt.receipt)
            closed_keys.discard(key)  # It continues as a suspension check.
            if batch.closed_writer_id is not None:
                self._adopt_check(check, batch.closed_writer_id, writer_id)
            if (ticket := self.entries.get(ticket_id)) and check_key in ticket.checks:
                ticket.checks[check_key] = check.job.is_running and check.job.disposition.opens_check
        for key in closed_keys:
            self._remove_check(*key)

    def apply_request(self, request: RequestRecord, writer_id: str, revision: int) -> None:
        """Apply a record that is no reversal."""
        for job in request.jobs:
            ticket_id, check_key = _get_check_key(writer_id, job.signed_receipt.receipt)
            if ticket := self.entries.get(ticket_id):
                ticket.job = DisputedJob(job.credit, request.get_check_payer_id(), request.final_revision or revision)
                ticket.provisional_request_id = request.request_id if request.is_provisional else ""
                if ticket.checks.get(check_key):
                    self._remove_check(ticket_id, check_key)

    def finalize_charge(self, request_id: str, is_reversed: bool) -> None:
        """Apply the confirmation or reversal of a provisional charge that the treasury has not taken over."""
        for ticket in self.entries.values():
            if ticket.provisional_request_id == request_id:
                ticket.provisional_request_id = ""
                if is_reversed:
                    ticket.job = replace(ticket.job, credit=0)

    def select_latest_job(self, ticket_id: str, job: DisputedJob) -> DisputedJob:
        """`job` is from a dispute, whose owner may lack the ticket's later records."""
        return ticket.get_disputed_job() if (ticket := self.entries.get(ticket_id)) else job

    def _adopt_check(self, check: OpenCheck, previous_writer_id: str, writer_id: str) -> None:
        receipt = check.job.signed_receipt.receipt
        ticket_id, check_key = _get_check_key(writer_id, receipt)
        if ticket_id not in self.entries and (check.is_interim or check.provisional_request_id):
            job = DisputedJob(check.job.credit, check.payer_id, check.record_revision)
            self.entries[ticket_id] = AdoptedTicket(job, check.provisional_request_id)
        if ticket := self.entries.get(ticket_id):
            ticket.checks.pop(_get_check_key(previous_writer_id, receipt)[1], None)
            ticket.checks[check_key] = False

    def _remove_check(self, ticket_id: str, check_key: str) -> None:
        if ticket := self.entries.get(ticket_id):
            ticket.checks.pop(check_key, None)
            if not ticket.checks:
                del self.entries[ticket_id]


def _get_check_key(writer_id: str, record: Receipt | Resolution) -> tuple[str, str]:
    """Return the keys in `AdoptedTickets.entries` and in `AdoptedTicket.checks`."""
    return record.ticket_id.hex(), f"{writer_id}/{record.block_index}"
