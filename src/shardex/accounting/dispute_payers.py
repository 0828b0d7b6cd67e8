"""Finds who paid for a disputed job whose check does not say, as a check of ledger format 2 does not.

Such a dispute names the treasury and no revision. Until the job's record is found, none of its member's credit settles,
so a conviction refunds the job through the payer index. The member's readmission does not wait for the search.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from shardex.accounting.history import History
from shardex.ledger.accounts import DisputedJob
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.segment import RequestQuery


class DisputePayers:
    def __init__(self, history: History) -> None:
        self._history = history
        self._payer_ids: dict[tuple[str, str], str | None] = {}  # By member ID and hex ticket ID; None until found.

    def complete_jobs(self, disputed_jobs: Mapping[str, dict[str, DisputedJob]]) -> set[str]:
        """Set the payers that were found, and return the IDs of the members with a job whose payer was not yet."""
        previous_ids, self._payer_ids = self._payer_ids, {}
        for member_id, jobs in disputed_jobs.items():
            for ticket_id, job in jobs.items():
                if not job.revision and job.payer_id == TREASURY_ACCOUNT_ID:
                    payer_id = self._payer_ids[member_id, ticket_id] = previous_ids.get((member_id, ticket_id))
                    jobs[ticket_id] = replace(job, payer_id=payer_id or job.payer_id)
        return {member_id for (member_id, _), payer_id in self._payer_ids.items() if payer_id is None}

    async def find_payers(self) -> None:
        for key in [key for key, payer_id in self._payer_ids.items() if payer_id is None]:
            payer_id = await self._find_payer(*key)
            if key in self._payer_ids:
                self._payer_ids[key] = payer_id

    async def _find_payer(self, member_id: str, ticket_id: str) -> str:
        """The treasury receives the credit of a job whose record has expired."""
        async for logged in self._history.iterate_requests(RequestQuery(member_id=member_id)):
            if any(job.signed_receipt.receipt.ticket_id.hex() == ticket_id for job in logged.record.jobs):
                return logged.record.get_check_payer_id()
        return TREASURY_ACCOUNT_ID
