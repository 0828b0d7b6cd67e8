import pytest
from msgspec.structs import replace

from shardex.ledger.accounts import SETTLEMENT_AGE_S, SETTLEMENT_JOB_COUNT, Funding, Member
from shardex.ledger.batch import Batch, ClosedCheck
from shardex.ledger.conservation import check_conservation
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from shardex.ledger.state import MIN_SETTLEMENT_BATCH_JOB_COUNT, LedgerState
from tests.ledger.builders import create_job, create_resolution

GRANTED_CREDIT = 10**9


class Ledger:
    """LedgerState with one writer, one member and one requester whose whole grant is the writer's allowance."""

    def __init__(self):
        self.state = LedgerState()
        self.fundings = {"requester": Funding(GRANTED_CREDIT, GRANTED_CREDIT)}
        self.member = self.state.members["member"]
        self.apply_batch(Batch(withdrawals={"requester": GRANTED_CREDIT}))

    def apply_batch(self, batch):
        revision = self.state.revision + 1
        self.state.apply_batch(batch, "writer", revision, revision)

    def add_jobs(self, job_count, disposition=Disposition.UNDRAWN, account_id="requester", **fields):
        """Commit jobs of 1 credit, one per batch, and return the last with its revision."""
        for _ in range(job_count):
            job = create_job("member", 1, disposition)
            self.apply_batch(Batch(requests=[RequestRecord("id", account_id, 0.0, [job], **fields)]))
        return job, self.state.revision

    def close_check(self, job, revision, outcome):
        closed = ClosedCheck(create_resolution(job, outcome), revision)
        self.apply_batch(Batch(closed_checks=[closed]))

    def get_balance(self, account_id):
        return self.state.accounts[account_id].compute_balance(Funding())

    def settle_member(self, now_s=0.0):
        self.state.settle_members(now_s)
        return self.state.accounts["member"].settled_credit

    def get_net_spending(self):
        return GRANTED_CREDIT - self.state.accounts["requester"].compute_balance(self.fundings["requester"])

    def list_violations(self):
        return check_conservation(self.state, self.fundings, self.state.revision).violations


@pytest.fixture
def ledger():
    ledger = Ledger()
    yield ledger
    assert ledger.list_violations() == []


def test_credit_settles_after_the_next_2000_jobs(ledger):
    ledger.add_jobs(MIN_SETTLEMENT_BATCH_JOB_COUNT + SETTLEMENT_JOB_COUNT - 1)
    assert ledger.settle_member() == 0
    ledger.add_jobs(1)
    assert ledger.settle_member() == MIN_SETTLEMENT_BATCH_JOB_COUNT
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
    "fields", [{"disposition": Disposition.UNPAID}, {"account_id": TREASURY_ACCOUNT_ID, "is_screen": True}]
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
    ledger.close_check(*other_check, Outcome.EXCUSED)
    ledger.add_jobs(5)
    assert (ledger.member.pending_credit, ledger.member.voided_credit) == (0, SETTLEMENT_JOB_COUNT + 7)
    assert ledger.list_violations() == []
    for _ in range(2):
        ledger.state.refund_voided_credit("member", {"requester": SETTLEMENT_JOB_COUNT + 2})
    assert ledger.get_net_spending() == ledger.settle_member(SETTLEMENT_AGE_S) == 100


def test_treasury_receives_voided_credit_whose_history_expired(ledger):
    ledger.add_jobs(10)
    ledger.state.convict_members(["member"])
    ledger.state.refund_voided_credit("member", {"requester": 3})
    assert ledger.state.accounts[TREASURY_ACCOUNT_ID].refunded_credit == 7


def test_only_a_passed_check_of_one_block_is_counted(ledger):
    for outcome in (Outcome.PASSED, Outcome.SPAN_PASSED, Outcome.EXCUSED):
        ledger.close_check(*ledger.add_jobs(1, Disposition.REPLICA), outcome)
    assert (ledger.member.passed_check_count, ledger.settle_member(SETTLEMENT_AGE_S)) == (1, 3)


def test_self_dealing_gains_nothing(ledger):
    funding = ledger.fundings["member"] = Funding(100, 100)
    ledger.apply_batch(Batch(withdrawals={"member": 100}))
    ledger.add_jobs(100, account_id="member")
    ledger.settle_member(SETTLEMENT_AGE_S)
    assert ledger.state.accounts["member"].compute_balance(funding) == 100


def test_fee_and_subsidy_are_booked_to_the_treasury(ledger):
    jobs = [create_job("member", 5), create_job("member", 7)]
    ledger.apply_batch(Batch(requests=[RequestRecord("id", "requester", 0.0, jobs, fee=3, subsidized_job_count=1)]))
    assert ledger.get_net_spending() == 8
    assert ledger.state.accounts[TREASURY_ACCOUNT_ID].compute_balance(Funding()) == -4


@pytest.mark.parametrize(
    ("corrupt_ledger", "expected_text"),
    [
        (lambda ledger: ledger.member.settlement_batches.pop(), "totals sum to -1"),
        (lambda ledger: setattr(ledger.state.accounts["member"], "settled_credit", 1), "totals sum to 1"),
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


@pytest.mark.parametrize("member_count", [20, 200, 500])
def test_pending_credit_of_a_medium_co_op_needs_few_settlement_batches(ledger, member_count):
    ledger.state.members.update((str(index), Member()) for index in range(member_count))
    ledger.add_jobs(SETTLEMENT_JOB_COUNT + 250)
    assert ledger.settle_member() > 0
    assert member_count * len(ledger.member.settlement_batches) <= 5000


@pytest.mark.parametrize(("later_job_count", "expected"), [(1, (0, 5)), (2 * SETTLEMENT_JOB_COUNT, (5, 0))])
def test_later_close_after_a_conviction_has_the_state_of_its_job(later_job_count, expected):
    ledger = Ledger()
    job, revision = ledger.add_jobs(1)
    ledger.add_jobs(later_job_count)
    settled_credit = ledger.settle_member()
    ledger.state.convict_members(["member"])
    voided_credit, raised_job = ledger.member.voided_credit, replace(job, credit=6, prior_credit=1)
    ledger.apply_batch(Batch(requests=[RequestRecord("id", "requester", 0.0, [raised_job], final_revision=revision)]))
    added_credits = ledger.settle_member() - settled_credit, ledger.member.voided_credit - voided_credit
    assert (added_credits, ledger.list_violations()) == (expected, [])
