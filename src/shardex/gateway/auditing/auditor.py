"""A gateway's open checks, each from its commit or adoption to its resolution."""

import asyncio
import functools
from collections.abc import Callable

from shardex.accounting.writer import LedgerWriter
from shardex.audit.probation import CERTAIN_CHECK_WEIGHT
from shardex.errors import FencedError, RevokedError
from shardex.gateway.auditing.check_batches import CheckBatches
from shardex.gateway.auditing.checker import Check, Checker
from shardex.gateway.auditing.epochs import Epochs
from shardex.gateway.auditing.judges import Judges
from shardex.gateway.auditing.releases import Releases
from shardex.gateway.routing.directory import Directory
from shardex.gateway.running.attempt import Attempt, Model
from shardex.ledger.batch import CheckId, get_check_id
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import JobRecord, Outcome
from shardex.node.runtime import Node
from shardex.tasks import start_task


class Auditor:
    def __init__(
        self,
        directory: Directory,
        epochs: Epochs,
        judges: Judges,
        writer: LedgerWriter,
        node: Node,
        get_lag_share: Callable[[], int],
    ) -> None:
        self.open_checks: set[asyncio.Task[Outcome]] = set()
        self._checker = Checker(directory, epochs, judges, writer, node)
        self.outcome_counts = self._checker.outcome_counts
        self.releases = Releases()
        self.batches = CheckBatches(get_lag_share)
        self._early_checks: dict[CheckId, asyncio.Task[Outcome]] = {}  # Those of jobs that await their commit.
        self._directory = directory

    def start_early_check(self, attempt: Attempt, job: JobRecord, jobs: list[JobRecord]) -> asyncio.Task[Outcome]:
        """Check `job` before its commit. `start_checks` then records the outcome, or `abandon_checks` drops it."""
        check = start_task(self._run_check(Check(attempt.model, job, attempt, jobs), is_awaited=True))
        self._early_checks[get_check_id(job.signed_receipt.receipt)] = check
        return check

    def start_checks(self, attempt: Attempt, jobs: list[JobRecord]) -> None:
        """Start the checks of an attempt's committed `jobs`; release its tensors once they are all resolved."""
        checks = [
            self._start_check(Check(attempt.model, job, attempt, jobs)) for job in jobs if job.disposition.opens_check
        ]
        if checks:
            start_task(self._release_after_checks(attempt, checks))
        else:
            self.releases.release_attempt(attempt)
        self.batches.observe_lags(attempt.ticket.manifest_id, (member.lag for member in attempt.members))

    def abandon_checks(self, jobs: list[JobRecord]) -> None:
        """Forget the checks of `jobs`, whose commit failed."""
        for job in jobs:
            self._close_window(job.signed_receipt.receipt)
            if check := self._early_checks.pop(get_check_id(job.signed_receipt.receipt), None):
                check.cancel()

    def adopt_check(self, model: Model | None, job: JobRecord) -> None:
        """Take over a check that a lost gateway committed. `model` is None if the registry lacks it."""
        receipt = job.signed_receipt.receipt
        if model is None:
            self._checker.record_outcome(receipt, Outcome.EXCUSED)
            return
        self._directory.get_member(receipt.member_id).lag.adopt_check(get_check_id(receipt))
        self._start_check(Check(model, job, None, []))

    def drop_checks(self) -> None:
        """Forget every check, because this gateway was fenced and they belong to their adopter."""
        for check in self.open_checks:
            check.cancel()

    def _close_window(self, receipt: Receipt) -> None:
        self._directory.get_member(receipt.member_id).lag.resolve_check(get_check_id(receipt))

    async def _release_after_checks(self, attempt: Attempt, checks: list[asyncio.Task[Outcome]]) -> None:
        for check in checks:
            await check  # A dropped check cancels this task too: its adopter needs the tensors.
        self.releases.release_attempt(attempt)

    def _start_check(self, check: Check) -> asyncio.Task[Outcome]:
        receipt = check.job.signed_receipt.receipt
        task = self._early_checks.pop(get_check_id(receipt), None) or start_task(self._run_check(check))
        self.open_checks.add(task)
        task.add_done_callback(functools.partial(self._finish_check, receipt))
        return task

    def _finish_check(self, receipt: Receipt, check: asyncio.Task[Outcome]) -> None:
        self.open_checks.discard(check)
        self._close_window(receipt)
        if not check.cancelled() and not check.exception():
            self._checker.record_outcome(receipt, check.result())

    async def _run_check(self, check: Check, is_awaited: bool = False) -> Outcome:
        receipt = check.job.signed_receipt.receipt
        if not is_awaited and _can_wait_for_batch(check):
            await self.batches.wait_for_batch(receipt.manifest_id, self._directory.get_member(receipt.member_id).lag)
        try:
            return await self._checker.check_job(check)
        except RevokedError:
            return Outcome.EXCUSED
        except FencedError:
            raise asyncio.CancelledError from None


def _can_wait_for_batch(check: Check) -> bool:
    """An adopted check blocks its member. A suspect or a new member may be corrupting every request meanwhile."""
    if check.attempt is None or check.attempt.suspect_indices:
        return False
    return check.job.check_weight != CERTAIN_CHECK_WEIGHT
