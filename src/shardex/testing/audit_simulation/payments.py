"""Drives the production `RequestPolicy`, `Billing` and `LedgerState`, and checks the promises about credit."""

import collections
import contextlib
from types import SimpleNamespace
from typing import Any, cast

from shardex.chain.ticket import Ticket
from shardex.errors import ShardexError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.running.billing import Billing
from shardex.gateway.scheduler.running.policy import INTERIM_RECORD_INTERVAL_S, RequestPolicy, RequestState
from shardex.ledger.accounts import SETTLEMENT_AGE_S, Funding
from shardex.ledger.batch import Batch, ClosedCheck
from shardex.ledger.conservation import check_conservation
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.ledger.state import LedgerState
from shardex.model.job import Sampling
from shardex.testing.audit_simulation.tally import CREDIT_PER_TOKEN, MAX_UNPAID_DURATION_S, compute_earnings
from shardex.testing.audit_simulation.world import Attempt, Process, World

BUFFERED_SHARE = 0.3
PREFIX_REUSE_SHARE = 0.2
RESUMABLE_SHARE = 0.5  # After a failover, their ticket counts the earlier attempts' positions as cached.
_ACCOUNT_ID = "requester"
_WRITER_ID = "writer"
_GRANTED_CREDIT = 1 << 60
_SETTLEMENT_INTERVAL_REVISION_COUNT = 256
_SAMPLING = Sampling()
_UNUSED: Any = None  # For arguments that billing only passes on.


class Ledger:
    """One log whose commits are immediate, and one requester with an allowance that is never exhausted."""

    def __init__(self, world: World) -> None:
        self.state = LedgerState()
        self.earned_credits: collections.Counter[str] = collections.Counter()  # By member ID, from the tally.
        content = SimpleNamespace(credit_per_token=CREDIT_PER_TOKEN, blocks=range(world.scenario.block_count))
        self.manifest: Any = SimpleNamespace(content=content)
        self._world = world
        self._members = [member for holders in world.holders for member in holders]
        self.apply_batch(Batch(withdrawals={_ACCOUNT_ID: _GRANTED_CREDIT}))

    def apply_batch(self, batch: Batch) -> None:
        revision = self.state.revision + 1
        self.state.apply_batch(batch, _WRITER_ID, revision, revision)
        if revision % _SETTLEMENT_INTERVAL_REVISION_COUNT == 0:
            self._settle_members(self._world.now_s)

    def close_check(self, attempt: Attempt, block_index: int, outcome: Outcome) -> None:
        resolution = Resolution(attempt.ticket_id, block_index, attempt.members[block_index].member_id, outcome)
        self.apply_batch(Batch(closed_checks=[ClosedCheck(resolution, attempt.job_revision)]))

    def check_balances(self) -> None:
        """Settle all mature credit, and compare each honest member's balance with the tally."""
        world, state, result = self._world, self.state, self._world.result
        self._settle_members(world.now_s + SETTLEMENT_AGE_S + 1)
        for member in self._members:
            entry, settled_credit = state.members[member.member_id], state.accounts[member.member_id].settled_credit
            result.counts["credit settled"] += settled_credit
            result.counts["credit voided"] += entry.voided_credit
            result.counts["credit pending"] += entry.pending_credit
            if member not in (world.cheater, world.accomplice):
                kept_credit = settled_credit + (entry.pending_credit if member.suspending_checks else 0)
                result.violations["honest member lost credit"] += kept_credit < self.earned_credits[member.member_id]
                result.violations["member overpaid"] += kept_credit > self.earned_credits[member.member_id]
        fundings = {_ACCOUNT_ID: Funding(_GRANTED_CREDIT, _GRANTED_CREDIT)}
        result.violations["credit not conserved"] += len(check_conservation(state, fundings, state.revision).violations)

    def _settle_members(self, now_s: float) -> None:
        self.state.settle_members(now_s, {member.member_id for member in self._members if member.suspending_checks})


class Request:
    """Calls `Billing` as `Generation` does, and is the stub of its writer and its auditor."""

    def __init__(self, world: World, ledger: Ledger, gateway_index: int, prompt_count: int, output_count: int) -> None:
        self.gateway_index = gateway_index
        self.attempts: list[Attempt] = []
        self.has_crashed = False
        self._world = world
        self._ledger = ledger
        self._is_buffered = world.request_random.random() < BUFFERED_SHARE
        self.policy: RequestPolicy[Attempt] = RequestPolicy(self._is_buffered)
        self._is_resumable = world.request_random.random() < RESUMABLE_SHARE
        has_prefix = world.request_random.random() < PREFIX_REUSE_SHARE
        self._cached_token_count = world.request_random.randrange(prompt_count) if has_prefix else 0
        self._paid_credits: collections.Counter[str] = collections.Counter()  # By member ID.
        self._charged_credit = 0
        self.charges_screens = False
        request = GenerationRequest("", _ACCOUNT_ID, ledger.manifest, [0] * prompt_count, output_count, _SAMPLING)
        self._billing = Billing(request, _UNUSED, cast(Any, self), cast(Any, self))
        self._record_process = self._record_periodically()
        world.resume_process(self._record_process, INTERIM_RECORD_INTERVAL_S)

    def end_attempt(self, error: ShardexError | None) -> None:
        """Record the last attempt, which has just ended."""
        attempt = self.attempts[-1]
        if has_tokens := attempt.token_count > 0:
            self._update_attempt(attempt, attempt.token_count, is_running=False)
        self.policy.end_attempt(error, has_tokens, attempt if has_tokens and self._is_resumable else None)
        if has_tokens:
            self._commit_record(is_interim=self.policy.state is not RequestState.SUCCEEDED)
            attempt.job_revision = self._ledger.state.revision

    def finish(self) -> None:
        """Compare the charge and the payments with the tally."""
        world, paid = self._world, self._paid_credits
        counts, violations = world.result.counts, world.result.violations
        world.stop_process(self._record_process)
        has_succeeded = self.policy.state is RequestState.SUCCEEDED
        if not (has_succeeded or self.has_crashed):
            self._commit_record(is_interim=False)
        delivered_attempts = self.attempts if has_succeeded or not self._is_buffered else []
        earned = required = compute_earnings(delivered_attempts, self._cached_token_count, world.now_s)
        counts["requests that failed over with committed tokens"] += any(a.token_count for a in self.attempts[:-1])
        if self.has_crashed and earned:
            until_s = world.now_s - MAX_UNPAID_DURATION_S
            required = compute_earnings(delivered_attempts, self._cached_token_count, until_s)
            counts["streams ended by a gateway crash"] += 1
            counts["streams ended by a gateway crash, with output older than 30 s"] += bool(required)
            counts["credit unpaid after a gateway crash"] += (earned - paid).total()
        if not earned and not has_succeeded:
            counts["errors without output"] += 1
            counts["errors without output, with committed tokens"] += any(a.token_count for a in self.attempts)
            violations["error without output charged"] += self._charged_credit != 0
        if paid.items() != earned.items():
            name = "gateway crash left over 30 s unpaid" if self.has_crashed else "delivered position unpaid"
            violations[name] += bool(required - paid)
            violations["position paid twice or without output"] += bool(paid - earned)
        violations["charge differs from payments"] += self._charged_credit != paid.total()
        self._ledger.earned_credits.update(paid & earned if self.has_crashed else earned)

    def draw_jobs(self, attempt: CommittedAttempt, is_running: bool, is_forced: bool) -> list[Disposition]:
        """The simulator makes a running job's provisional draw only if its gateway crashes."""
        return [Disposition.UNDRAWN] * len(attempt.ticket.member_ids) if is_running else self.attempts[-1].dispositions

    def start_checks(self, attempt: CommittedAttempt, jobs: list[JobRecord], payment: object) -> None:
        """The simulator has already scheduled them."""

    async def commit(self, record: RequestRecord, reservation: None, is_sent: None) -> int:
        ledger = self._ledger
        record.ended_at_s = self._world.now_s
        account = ledger.state.accounts[_ACCOUNT_ID]
        previously_spent_credit = account.spent_credit
        ledger.apply_batch(Batch(requests=[record]))
        self._charged_credit += account.spent_credit - previously_spent_credit
        for job in record.jobs:
            self._paid_credits[job.signed_receipt.receipt.member_id] += job.added_credit
        return ledger.state.revision

    def _record_periodically(self) -> Process:
        world = self._world
        while not self.has_crashed:
            if self.attempts and (attempt := self.attempts[-1]) in world.running_attempts:
                attempt.recorded_token_count = attempt.count_committed_positions(world.now_s)
                if attempt.recorded_token_count:
                    self._update_attempt(attempt, attempt.recorded_token_count, is_running=True)
            self._commit_record(is_interim=True)
            yield INTERIM_RECORD_INTERVAL_S

    def _update_attempt(self, attempt: Attempt, token_count: int, is_running: bool) -> None:
        member_ids = [member.member_id for member in attempt.members]
        cached_token_count = self._cached_token_count
        if attempt.prompt_count > self.attempts[0].prompt_count:
            cached_token_count = attempt.prompt_count - 1 if self.policy.source else 0
        ticket = Ticket(
            attempt.ticket_id,
            "",
            attempt.prompt_count,
            attempt.prompt_count + attempt.output_count - 1,
            _SAMPLING,
            member_ids,
            [],
            [],
            cached_token_count=cached_token_count,
        )
        digests = [b""] * (len(member_ids) + 1)
        self._billing.update_attempt(CommittedAttempt(_UNUSED, ticket, token_count, digests, _UNUSED), is_running)

    def _commit_record(self, is_interim: bool) -> None:
        delivered_count = 0
        if self.policy.is_output_delivered:
            now_s = self._world.now_s
            delivered_count = sum(each.count_generated_tokens(min(now_s, each.ended_at_s)) for each in self.attempts)
        with contextlib.suppress(StopIteration):
            self._billing.commit_record(delivered_count, is_interim).send(None)
            raise RuntimeError("Billing.commit_record was suspended, but the simulator has no event loop")
