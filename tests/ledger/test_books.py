import pytest

from shardex.audit.rates import REPLICA_MODE_RATE, SCREEN_MODE_RATE, compute_detection_rate
from shardex.ledger.accounts import FINE_FACTOR, SETTLEMENT_AGE_S, SETTLEMENT_JOB_COUNT, SUPERVISION_JOB_COUNT, Funding
from shardex.ledger.batch import Batch, ClosedCheck, list_new_checks
from shardex.ledger.books import MIN_TRANCHE_JOB_COUNT, Books
from shardex.ledger.conservation import check_conservation
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from tests.ledger.builders import create_chain_jobs, create_job, create_resolution

GRANTED_CREDIT = 10**9


class Ledger:
    """Books with one writer, one member and one requester whose whole grant is the writer's allowance."""

    def __init__(self):
        self.books = Books()
        self.fundings = {"requester": Funding(GRANTED_CREDIT, GRANTED_CREDIT)}
        self.member = self.books.members["member"]
        self.apply_batch(Batch(withdrawals={"requester": GRANTED_CREDIT}))

    def apply_batch(self, batch):
        revision = self.books.revision + 1
        self.books.apply_batch(batch, "writer", revision, revision)

    def add_jobs(self, job_count, disposition=Disposition.UNDRAWN, account_id="requester", **fields):
        """Commit jobs of 1 credit, one per batch, and return the last with its revision."""
        for _ in range(job_count):
            job = create_job("member", 1, disposition)
            self.apply_batch(Batch(requests=[RequestRecord("id", account_id, 0.0, [job], **fields)]))
        return job, self.books.revision

    def close_check(self, job, revision, outcome):
        closed = ClosedCheck(create_resolution(job, outcome), "requester", job.credit, revision)
        self.apply_batch(Batch(closed_checks=[closed]))

    def add_unverifiable_check(self):
        self.close_check(*self.add_jobs(1, Disposition.REPLICA), Outcome.UNVERIFIABLE)

    def commit_jobs(self, jobs):
        """Commit one request, and return its open checks."""
        requests = [RequestRecord("id", "requester", 0.0, jobs)]
        self.apply_batch(Batch(requests=requests))
        return list(list_new_checks(requests, self.books.revision))

    def resolve_checks(self, checks, outcome):
        for check in checks:
            self.apply_batch(Batch(closed_checks=[check.create_closed_check(create_resolution(check.job, outcome))]))

    def get_owed_credits(self):
        return {member_id: member.owed_credit for member_id, member in self.books.members.items() if member.owed_credit}

    def get_balance(self, account_id):
        return self.books.accounts[account_id].compute_balance(Funding())

    def settle_member(self, now_s=0.0):
        self.books.settle_members(now_s)
        return self.books.accounts["member"].settled_credit

    def get_net_spending(self):
        return GRANTED_CREDIT - self.books.accounts["requester"].compute_balance(self.fundings["requester"])

    def list_violations(self):
        return check_conservation(self.books, self.fundings, self.books.revision).violations


@pytest.fixture
def ledger():
    ledger = Ledger()
    yield ledger
    assert ledger.list_violations() == []


def test_credit_settles_after_the_next_2000_jobs(ledger):
    ledger.add_jobs(MIN_TRANCHE_JOB_COUNT + SETTLEMENT_JOB_COUNT - 1)
    assert ledger.settle_member() == 0
    ledger.add_jobs(1)
    assert ledger.settle_member() == MIN_TRANCHE_JOB_COUNT
    assert ledger.member.pending_credit == SETTLEMENT_JOB_COUNT


def test_open_check_holds_back_its_own_job_and_the_2000_before_it(ledger):
    ledger.add_jobs(SETTLEMENT_JOB_COUNT + 500)
    check = ledger.add_jobs(1, Disposition.REPLICA)
    ledger.add_jobs(2 * SETTLEMENT_JOB_COUNT - 1)
    assert ledger.settle_member() == 500
    ledger.close_check(*check, Outcome.PASSED)
    assert ledger.settle_member() == SETTLEMENT_JOB_COUNT + 2500


def test_credit_settles_by_age_only_with_no_open_check(ledger):
    ledger.add_jobs(50)
    check = ledger.add_jobs(1, Disposition.SCREEN)
    assert ledger.settle_member(SETTLEMENT_AGE_S) == 0
    ledger.close_check(*check, Outcome.EXCUSED)
    assert ledger.settle_member(SETTLEMENT_AGE_S - 1) == 0
    assert ledger.settle_member(SETTLEMENT_AGE_S) == 51


@pytest.mark.parametrize(
    "fields", [{"disposition": Disposition.UNVERIFIABLE}, {"account_id": TREASURY_ACCOUNT_ID, "is_screen": True}]
)
def test_padding_with_unpaid_jobs_or_screens_does_not_settle_credit(ledger, fields):
    ledger.add_jobs(100)
    ledger.add_jobs(2 * SETTLEMENT_JOB_COUNT, **fields)
    assert ledger.settle_member() == 0
    assert ledger.get_net_spending() == 100


def test_conviction_voids_pending_credit_and_refunds_once(ledger):
    ledger.add_jobs(SETTLEMENT_JOB_COUNT + 100)
    assert ledger.settle_member() == 100
    other_check = ledger.add_jobs(1, Disposition.REPLICA)
    ledger.close_check(*ledger.add_jobs(1, Disposition.REPLICA), Outcome.CONVICTED)
    ledger.close_check(*other_check, Outcome.UNVERIFIABLE)
    ledger.add_jobs(5)
    assert (ledger.member.pending_credit, ledger.member.voided_credit) == (0, SETTLEMENT_JOB_COUNT + 7)
    assert ledger.list_violations() == []
    for _ in range(2):
        ledger.books.refund_voided_credit("member", {"requester": SETTLEMENT_JOB_COUNT + 2})
    assert ledger.get_net_spending() == ledger.settle_member(SETTLEMENT_AGE_S) == 100


def test_treasury_receives_voided_credit_whose_history_expired(ledger):
    ledger.add_jobs(10)
    ledger.books.convict_members(["member"])
    ledger.books.refund_voided_credit("member", {"requester": 3})
    assert ledger.books.accounts[TREASURY_ACCOUNT_ID].refunded_credit == 7


def test_unverifiable_check_is_refunded_and_suspends_settlement(ledger):
    ledger.add_jobs(SETTLEMENT_JOB_COUNT)
    ledger.add_unverifiable_check()
    assert ledger.get_net_spending() == SETTLEMENT_JOB_COUNT
    ledger.add_jobs(SUPERVISION_JOB_COUNT - 1)
    assert ledger.settle_member(SETTLEMENT_AGE_S) == 0
    ledger.add_jobs(1)
    assert not ledger.member.is_supervised
    assert ledger.settle_member(SETTLEMENT_AGE_S) == SETTLEMENT_JOB_COUNT + SUPERVISION_JOB_COUNT


def test_third_supervision_is_permanent_until_lifted(ledger):
    for expected_is_supervised in (False, False, True):
        ledger.add_jobs(4, Disposition.FAULTED)  # One crash.
        ledger.add_jobs(SUPERVISION_JOB_COUNT)
        assert ledger.member.is_supervised == ledger.member.is_supervision_permanent == expected_is_supervised
    assert ledger.settle_member() == 0
    assert len(ledger.member.tranches) <= SETTLEMENT_JOB_COUNT // MIN_TRANCHE_JOB_COUNT + 1
    ledger.member.lift_supervision()
    assert ledger.settle_member() == 3 * SUPERVISION_JOB_COUNT - SETTLEMENT_JOB_COUNT


def test_expected_fine_is_twice_the_credit_of_a_job_at_the_lowest_draw_rate():
    assert FINE_FACTOR * min(REPLICA_MODE_RATE, SCREEN_MODE_RATE) == 2


def test_fine_is_collected_only_from_credit_as_it_settles(ledger):
    ledger.add_jobs(7)
    ledger.settle_member(SETTLEMENT_AGE_S)
    ledger.add_jobs(MIN_TRANCHE_JOB_COUNT)
    ledger.add_unverifiable_check()
    ledger.settle_member(SETTLEMENT_AGE_S)
    assert (ledger.member.owed_credit, ledger.member.pending_credit) == (FINE_FACTOR, MIN_TRANCHE_JOB_COUNT)
    assert (ledger.get_balance("member"), ledger.get_balance(TREASURY_ACCOUNT_ID)) == (7, 0)

    ledger.add_jobs(SUPERVISION_JOB_COUNT + MIN_TRANCHE_JOB_COUNT)
    first_credit = ledger.settle_member() - 7
    assert 0 < first_credit < FINE_FACTOR
    assert (ledger.member.owed_credit, ledger.get_balance("member")) == (FINE_FACTOR - first_credit, 7)
    assert ledger.list_violations() == []

    settled_credit = ledger.settle_member(SETTLEMENT_AGE_S)
    assert (ledger.member.owed_credit, ledger.get_balance(TREASURY_ACCOUNT_ID)) == (0, FINE_FACTOR)
    assert ledger.get_balance("member") == settled_credit - FINE_FACTOR


def test_only_an_unverifiable_check_is_fined(ledger):
    ledger.add_jobs(1, Disposition.FAULTED)
    ledger.add_jobs(1, Disposition.UNVERIFIABLE)
    for outcome in (Outcome.PASSED, Outcome.EXCUSED):
        ledger.close_check(*ledger.add_jobs(1, Disposition.REPLICA), outcome)
    assert ledger.member.owed_credit == 0
    for _ in range(2):
        ledger.add_unverifiable_check()
    assert ledger.member.owed_credit == 2 * FINE_FACTOR


def test_lifting_supervision_cancels_the_owed_fine(ledger):
    ledger.add_jobs(100)
    ledger.add_unverifiable_check()
    ledger.member.lift_supervision()
    assert ledger.settle_member(SETTLEMENT_AGE_S) == ledger.get_balance("member") == 100


def test_conviction_refunds_the_requester_in_full_and_cancels_the_owed_fine(ledger):
    ledger.add_jobs(100)
    ledger.add_unverifiable_check()
    ledger.books.convict_members(["member"])
    assert (ledger.member.owed_credit, ledger.member.unrefunded_credit) == (0, 100)


def test_forfeited_jobs_neither_settle_credit_nor_shorten_supervision(ledger):
    ledger.add_jobs(100)
    jobs = [create_job("member", 0) for _ in range(2 * SETTLEMENT_JOB_COUNT)]
    for job in jobs:
        job.is_forfeited = True
    ledger.commit_jobs(jobs)
    assert ledger.settle_member() == 0
    ledger.add_jobs(1, Disposition.FAULTED)
    ledger.commit_jobs(jobs)
    assert ledger.member.supervised_job_count == SUPERVISION_JOB_COUNT


def test_fine_factor_suffices_for_a_coalition_at_the_lowest_detection_rate():
    assert FINE_FACTOR * min(REPLICA_MODE_RATE, compute_detection_rate(0.0, SCREEN_MODE_RATE)) >= 1.5


FAILURES = [Outcome.CONVICTED, Outcome.UNVERIFIABLE]
CHAIN_CREDITS = {"member": 2, "second": 1, "third": 3}


@pytest.mark.parametrize("outcome", FAILURES)
@pytest.mark.parametrize("leader_credit", [2, 0], ids=["paid", "witnessed"])
def test_followers_of_a_leader_without_stake_pay_as_their_credit_settles(ledger, outcome, leader_credit):
    ledger.commit_jobs([create_job("second", 100), create_job("third", 100)])
    ledger.resolve_checks(ledger.commit_jobs(create_chain_jobs(CHAIN_CREDITS | {"member": leader_credit})), outcome)
    second, third = ledger.books.members["second"], ledger.books.members["third"]
    assert (second.owed_credit, third.owed_credit) == (FINE_FACTOR, 3 * FINE_FACTOR)
    assert (second.pending_credit, second.supervision_count) == (101, 0)
    third.lift_supervision()
    ledger.settle_member(SETTLEMENT_AGE_S)
    balances = [ledger.get_balance(account_id) for account_id in ("second", "third", TREASURY_ACCOUNT_ID)]
    assert balances == [101 - FINE_FACTOR, 103, FINE_FACTOR]


@pytest.mark.parametrize(
    ("outcome", "expected"), [(Outcome.CONVICTED, {}), (Outcome.UNVERIFIABLE, {"member": 6 * FINE_FACTOR})]
)
def test_established_leader_covers_the_later_jobs_alone(ledger, outcome, expected):
    ledger.commit_jobs([create_job("member", 1000)])
    ledger.resolve_checks(ledger.commit_jobs(create_chain_jobs(CHAIN_CREDITS)), outcome)
    assert ledger.get_owed_credits() == expected


@pytest.mark.parametrize("conviction_index", range(3))
@pytest.mark.parametrize("outcome", FAILURES)
def test_stake_is_used_once_whenever_the_conviction_is_applied(ledger, outcome, conviction_index):
    # The stake covers the first check, the leader's own share of the second, and 20 more.
    voided_job_credit = 4 if outcome is Outcome.CONVICTED else 0
    ledger.commit_jobs([create_job("member", 8 * FINE_FACTOR + 20 - voided_job_credit)])
    checks = ledger.commit_jobs(create_chain_jobs(CHAIN_CREDITS) + create_chain_jobs(CHAIN_CREDITS))
    ledger.resolve_checks(checks[:conviction_index], outcome)
    ledger.books.convict_members(["member"])
    ledger.resolve_checks(checks[conviction_index:], outcome)
    assert ledger.get_owed_credits() == {"second": FINE_FACTOR - 5, "third": 3 * FINE_FACTOR - 15}


@pytest.mark.parametrize("outcome", [Outcome.PASSED, Outcome.EXCUSED])
def test_convicted_members_job_that_does_not_fail_costs_nobody(ledger, outcome):
    checks = ledger.commit_jobs(create_chain_jobs(CHAIN_CREDITS))
    ledger.books.convict_members(["member"])
    ledger.resolve_checks(checks, outcome)
    assert (ledger.get_owed_credits(), ledger.member.stake_credit) == ({}, 2)


def test_earlier_jobs_other_attempts_and_convicted_followers_owe_nothing(ledger):
    jobs = create_chain_jobs({"earlier": 1} | CHAIN_CREDITS)
    jobs[0].disposition, jobs[1].disposition = Disposition.UNDRAWN, Disposition.SCREEN
    checks = ledger.commit_jobs([*jobs, create_job("retry", block_index=3)])
    ledger.books.convict_members(["third"])
    ledger.resolve_checks(checks, Outcome.CONVICTED)
    assert ledger.get_owed_credits() == {"second": FINE_FACTOR}


def test_extra_check_is_not_liable_for_later_jobs(ledger):
    jobs = create_chain_jobs(CHAIN_CREDITS)
    jobs[0].has_extra_check = True
    ledger.resolve_checks(ledger.commit_jobs(jobs), Outcome.CONVICTED)
    assert ledger.get_owed_credits() == {}


def test_check_under_probation_stands_for_fewer_jobs(ledger):
    jobs = create_chain_jobs(CHAIN_CREDITS)
    jobs[0].check_weight = 3
    ledger.resolve_checks(ledger.commit_jobs(jobs), Outcome.UNVERIFIABLE)
    assert ledger.get_owed_credits() == {"member": 6, "second": 3, "third": 9}


def test_self_dealing_gains_nothing(ledger):
    funding = ledger.fundings["member"] = Funding(100, 100)
    ledger.apply_batch(Batch(withdrawals={"member": 100}))
    ledger.add_jobs(100, account_id="member")
    ledger.settle_member(SETTLEMENT_AGE_S)
    assert ledger.books.accounts["member"].compute_balance(funding) == 100


def test_fee_and_subsidy_are_booked_to_the_treasury(ledger):
    jobs = [create_job("member", 5), create_job("member", 7)]
    ledger.apply_batch(Batch(requests=[RequestRecord("id", "requester", 0.0, jobs, fee=3, subsidized_job_count=1)]))
    assert ledger.get_net_spending() == 8
    assert ledger.books.accounts[TREASURY_ACCOUNT_ID].compute_balance(Funding()) == -4


@pytest.mark.parametrize(
    ("corrupt_ledger", "expected_text"),
    [
        (lambda ledger: ledger.member.tranches.pop(), "totals sum to -1"),
        (lambda ledger: setattr(ledger.books.accounts["member"], "settled_credit", 1), "totals sum to 1"),
        (lambda ledger: ledger.apply_batch(Batch(withdrawals={"requester": 1})), "has withdrawn_credit="),
        (lambda ledger: ledger.add_jobs(1, account_id="unfunded"), "account_id=unfunded is overdrawn by 1"),
        (lambda ledger: ledger.close_check(*ledger.add_jobs(1), Outcome.PASSED), "negative credit or open_check"),
    ],
)
def test_conservation_check_detects_corruption(corrupt_ledger, expected_text):
    ledger = Ledger()
    ledger.add_jobs(1)
    corrupt_ledger(ledger)
    assert any(expected_text in violation for violation in ledger.list_violations())
