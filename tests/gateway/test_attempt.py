"""The gateway's view of one attempt, with scripted members."""

import asyncio

import numpy as np
import pytest

from shardex.audit.draw import AuditEpoch
from shardex.audit.probation import StakeWindow
from shardex.audit.rates import REPLICA_MODE_RATES
from shardex.chain.messages import Commitment, FailureCause, JobFailed, Step
from shardex.chain.ticket import Ticket, TicketVerifier
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError
from shardex.gateway.auditing.review import DISPUTE_WATCH_JOB_COUNT, ReceiptReview
from shardex.gateway.routing.directory import WATCH_JOB_COUNT, MemberState
from shardex.gateway.routing.router import Route
from shardex.gateway.running.attempt import Attempt
from shardex.gateway.running.receipts import collect_receipts
from shardex.ledger.receipt import compute_digest, sign_receipt, verify_receipt
from shardex.ledger.records import Disposition
from shardex.model.job import Sampling
from shardex.trust.identity import Identity

TICKET_ID = b"t" * 16
PROMPT = [1, 2, 3]


class ScriptedMember(MemberState):
    def __init__(self):
        self.identity = Identity.generate()
        super().__init__(self.identity.node_id)
        self.session_key = self.identity.seed
        self.received = []
        self.direct_commitment = None
        self.stake.add_job(1000, get_monotonic_s())  # Ends its probation.

    def send(self, message):
        self.received.append(message)

    async def call(self, request, timeout_s):
        if self.direct_commitment is None:
            raise NotFoundError("withheld")
        return self.direct_commitment


class Chain:
    """Four members that run a prompt and sample one token. `is_relayed` is one flag, or one per inner edge."""

    def __init__(self, model, is_relayed, is_drawn, monkeypatch):
        monkeypatch.setattr("shardex.gateway.auditing.review.compute_draw", lambda *_: 0.0 if is_drawn else 0.99)
        self.members = [ScriptedMember() for _ in range(4)]
        self.witness = Identity.generate()
        relayed_edges = [True, *(is_relayed if isinstance(is_relayed, tuple) else [is_relayed] * 3), True]
        member_ids = [member.member_id for member in self.members]
        ticket = Ticket(TICKET_ID, model.manifest.manifest_id, 3, 3, Sampling(), member_ids, [1] * 4, relayed_edges)
        epoch = AuditEpoch("gateway", 0, bytes(32), REPLICA_MODE_RATES, {})
        self.token_ids = []
        route = Route(self.members, relayed_edges)
        self.attempt = Attempt(model, ticket, epoch, route, lambda _, token_id: not self.token_ids.append(token_id))
        self.attempt.start("gateway", PROMPT)
        states = [np.full((3, 128), index + 1, np.float32).tobytes() for index in range(3)]
        self.edges = [np.array(PROMPT, np.uint32).tobytes(), *states, states[0][:512] + (7).to_bytes(4, "little")]
        self.commitments = [self.sign(index, *self.edges[index : index + 2]) for index in range(4)]

    def sign(self, block_index, job_input, job_output):
        digests = compute_digest(job_input), compute_digest(job_output)
        receipt = self.attempt.ticket.create_receipt(block_index, 3, *digests)
        return Commitment(*digests, sign_receipt(receipt, self.members[block_index].identity).signature)

    def send_output(self, block_index, payload=None, position=None, bypassed_index=None):
        position = 2 * (block_index == 3) if position is None else position
        step = Step(TICKET_ID, block_index + 1, position, payload or self.edges[block_index + 1])
        for index, member in enumerate(self.members[: block_index + 1]):
            ticket, marks = TicketVerifier(member.session_key).verify_ticket(self.members[0].received[0].ticket, index)
            step.custody_mark ^= 0 if index == bypassed_index else ticket.get_mark(marks, 3)
        step.commitments = tuple(self.commitments)
        self.attempt.handle_step(self.members[block_index].member_id, step)

    async def review(self, can_blame=True, supervised_ids=(), error=None):
        """With `error`, the attempt counts as having failed after its token."""
        for block_index in range(4):
            if self.attempt.ticket.relayed_edges[block_index + 1]:
                self.send_output(block_index)
        if error:
            self.attempt.ended = asyncio.Future()
            self.attempt.end(error)
        review = ReceiptReview(self.attempt, await collect_receipts(self.attempt), self.witness, can_blame)
        self.is_tainted = review.is_output_tainted
        self.jobs = review.create_records(supervised_ids, should_check_all=False)
        return [(job.disposition, job.credit) for job in self.jobs]


@pytest.fixture
def create_chain(model, monkeypatch):
    return lambda is_relayed=False, is_drawn=False: Chain(model, is_relayed, is_drawn, monkeypatch)


PAID = (Disposition.UNDRAWN, 1)
FORFEITED = (Disposition.UNDRAWN, 0)
UNVERIFIABLE = (Disposition.UNVERIFIABLE, 0)


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_honest_chain_is_paid(create_chain, is_relayed):
    chain = create_chain(is_relayed)
    assert await chain.review() == [PAID] * 4
    assert (chain.token_ids, chain.attempt.ended.result(), chain.is_tainted) == ([7], None, False)


@pytest.mark.parametrize("is_drawn", [False, True])
@pytest.mark.parametrize("liar_index", [1, 2], ids=["sender", "receiver"])
async def test_dispute_on_a_direct_edge_supervises_nobody_and_relays_both_ends(create_chain, liar_index, is_drawn):
    chain = create_chain(is_drawn=is_drawn)
    tensors = [*chain.edges[:2], b"other", *chain.edges[3:]]
    chain.commitments[liar_index] = chain.sign(liar_index, *tensors[liar_index : liar_index + 2])
    chain.members[2].watch(5)
    paid = (Disposition.REPLICA, 1) if is_drawn else PAID
    assert await chain.review() == [paid, paid, UNVERIFIABLE, (paid[0], 0)]
    watch_job_counts = [member.watch_job_count for member in chain.members]
    assert watch_job_counts == [0, DISPUTE_WATCH_JOB_COUNT, DISPUTE_WATCH_JOB_COUNT + 5, 0]
    assert chain.is_tainted


async def test_misquoting_a_relayed_input_supervises_only_the_liar_and_escalates_nothing(create_chain):
    chain = create_chain(is_relayed=True)
    chain.commitments[2] = chain.sign(2, b"other", chain.edges[3])
    assert await chain.review() == [PAID, PAID, (Disposition.FAULTED, 0), PAID]
    assert [bool(member.watch_job_count) for member in chain.members] == [False, False, True, False]


async def test_signing_another_output_on_a_relayed_edge_is_judged_on_the_gateways_copy(create_chain):
    chain = create_chain(is_relayed=True, is_drawn=True)
    chain.commitments[1] = chain.sign(1, chain.edges[1], b"other")
    assert await chain.review() == [(Disposition.REPLICA, credit) for credit in (1, 0, 1, 1)]
    signed = chain.jobs[1].signed_receipt
    verify_receipt(signed)
    assert (signed.witness_id, signed.receipt.output_digest) == (chain.witness.node_id, compute_digest(chain.edges[2]))


async def test_receipt_corrupted_by_a_downstream_member_is_requested_again(create_chain):
    chain = create_chain()
    chain.members[1].direct_commitment = chain.commitments[1]
    chain.commitments[1] = chain.commitments[2]
    assert await chain.review() == [PAID] * 4


@pytest.mark.parametrize(
    ("is_relayed", "is_drawn", "expected"),
    [
        (False, False, Disposition.UNVERIFIABLE),
        (False, True, Disposition.FAULTED),
        (True, False, Disposition.UNVERIFIABLE),
        (True, True, Disposition.REPLICA),
    ],
)
async def test_withheld_receipt_earns_nothing_and_does_not_escape_the_draw(
    create_chain, is_relayed, is_drawn, expected
):
    chain = create_chain(is_relayed, is_drawn)
    chain.commitments[1] = None
    assert (await chain.review())[1] == (expected, 0)
    assert [bool(member.watch_job_count) for member in chain.members] == [False, True, False, False]


@pytest.mark.parametrize("is_relayed", [False, (True, False, True), (False, True, True)])
@pytest.mark.parametrize(("is_drawn", "check"), [(False, Disposition.UNDRAWN), (True, Disposition.REPLICA)])
async def test_jobs_after_a_receipt_withheld_on_a_direct_edge_keep_their_draws_and_earn_nothing(
    create_chain, is_relayed, is_drawn, check
):
    chain = create_chain(is_relayed, is_drawn)
    chain.commitments[1] = None
    withheld = (Disposition.FAULTED, 0) if is_drawn else UNVERIFIABLE
    assert await chain.review() == [(check, 1), withheld, (check, 0), (check, 0)]
    assert [job.is_forfeited for job in chain.jobs] == [False, False, True, True]
    assert [bool(member.watch_job_count) for member in chain.members] == [False, True, False, False]


async def test_jobs_after_a_misquoted_direct_input_earn_nothing_even_if_relayed(create_chain):
    chain = create_chain(is_relayed=(False, True, True))
    chain.commitments[1] = chain.sign(1, b"other", chain.edges[2])
    assert await chain.review() == [PAID, UNVERIFIABLE, FORFEITED, FORFEITED]


@pytest.mark.parametrize("false_edge_index", [1, 2])
async def test_jobs_after_a_false_digest_with_one_direct_edge_earn_nothing(create_chain, false_edge_index):
    chain = create_chain(is_relayed=(false_edge_index == 1, false_edge_index == 2, False))
    tensors = [b"other" if index == false_edge_index else chain.edges[index] for index in (1, 2)]
    chain.commitments[1] = chain.sign(1, *tensors)
    # `can_blame` is False whenever no receipt is missing.
    assert await chain.review(can_blame=False) == [PAID, (Disposition.FAULTED, 0), FORFEITED, FORFEITED]


async def test_witnessed_job_does_not_restore_the_credit_of_later_jobs(create_chain):
    chain = create_chain(is_relayed=(False, True, True))
    chain.commitments[0] = chain.commitments[2] = None
    assert await chain.review() == [UNVERIFIABLE, FORFEITED, UNVERIFIABLE, FORFEITED]


@pytest.mark.parametrize(("is_relayed", "can_blame"), [((True, True, False), True), (False, False)])
async def test_jobs_after_a_witnessed_or_excused_missing_receipt_are_paid(create_chain, is_relayed, can_blame):
    chain = create_chain(is_relayed)
    chain.commitments[1] = None
    assert await chain.review(can_blame) == [PAID, UNVERIFIABLE, PAID, PAID]


@pytest.mark.parametrize(
    ("is_relayed", "options", "has_escaped"),
    [
        (False, {}, True),
        (True, {}, False),
        (False, {"can_blame": False}, False),
        (False, {"error": UnavailableError("paused")}, False),
    ],
    ids=["escaped", "witnessed", "excused", "failover"],
)
async def test_only_a_draw_escaped_in_a_finished_attempt_taints_it_and_extends_the_watch(
    create_chain, is_relayed, options, has_escaped
):
    chain = create_chain(is_relayed)
    chain.commitments[1] = None
    chain.members[1].watch()
    await chain.review(**options)
    assert chain.is_tainted == has_escaped
    assert chain.members[1].watch_job_count == (1 + has_escaped) * WATCH_JOB_COUNT


async def test_first_job_of_a_member_is_checked_with_those_before_it(create_chain):
    chain = create_chain()
    chain.members[2].stake = StakeWindow()
    assert await chain.review() == [(Disposition.ESCALATION, 1)] * 3 + [PAID]
    assert {(job.check_weight, job.has_extra_check) for job in chain.jobs[:3]} == {(3, False)}
    assert chain.members[2].stake.get_token_count(get_monotonic_s()) == len(PROMPT)


async def test_missing_receipt_of_a_new_member_neither_supervises_it_nor_adds_stake(create_chain):
    chain = create_chain()
    chain.commitments[2] = None
    for member in chain.members[2:]:
        member.stake = StakeWindow()
    assert (await chain.review())[2] == (Disposition.UNVERIFIABLE, 0)
    assert [member.stake.get_token_count(get_monotonic_s()) for member in chain.members[2:]] == [0, 0]


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_member_that_is_never_paid_does_not_keep_earlier_members_on_probation(create_chain, is_relayed):
    chain = create_chain(is_relayed)
    chain.members[3].stake = StakeWindow()
    chain.commitments[3] = None
    assert await chain.review() == [PAID, PAID, PAID, UNVERIFIABLE]


async def test_false_digest_supervises_a_member_without_stake(create_chain):
    chain = create_chain(is_relayed=True)
    chain.members[2].stake = StakeWindow()
    chain.commitments[2] = chain.sign(2, b"other", chain.edges[3])
    assert await chain.review() == [PAID, PAID, (Disposition.FAULTED, 0), PAID]


async def test_unpaid_job_before_the_first_job_of_a_member_is_checked(create_chain):
    chain = create_chain(is_relayed=True)
    chain.members[1].stake = StakeWindow()
    chain.commitments[0] = None
    assert await chain.review() == [(Disposition.ESCALATION, 0), (Disposition.ESCALATION, 1), PAID, PAID]


@pytest.mark.parametrize(("draw", "has_extra_check"), [(0.07, False), (0.09, True)])
async def test_only_the_draws_that_supervision_adds_are_extra_checks(create_chain, monkeypatch, draw, has_extra_check):
    chain = create_chain(is_relayed=True)
    monkeypatch.setattr("shardex.gateway.auditing.review.compute_draw", lambda *_: draw)
    await chain.review(supervised_ids={chain.members[0].member_id})
    assert [job.has_extra_check for job in chain.jobs] == [has_extra_check, False, False, False]


async def test_nan_on_a_relayed_edge_is_not_forwarded_and_forces_checks_of_the_blocks_before_it(create_chain):
    chain = create_chain(is_relayed=True)
    chain.edges[2] = np.full((3, 128), np.nan, np.float32).tobytes()
    assert await chain.review() == [(Disposition.ESCALATION, 0)] * 2
    assert [job.signed_receipt.receipt.block_index for job in chain.jobs] == [0, 1]
    assert chain.members[2].received == []


async def test_false_refusal_blames_nobody_until_the_edge_is_relayed(create_chain):
    failure = JobFailed(TICKET_ID, FailureCause.INPUT, "hostile input")
    direct, relayed = create_chain(), create_chain(is_relayed=True)
    for chain in (direct, relayed):
        chain.attempt.handle_failure(chain.members[1].member_id, failure)
    assert [bool(member.watch_job_count) for member in direct.members] == [True, True, False, False]
    assert not any(member.backoff_until_s for member in direct.members)
    assert [bool(member.backoff_until_s) for member in relayed.members] == [False, True, False, False]


@pytest.mark.parametrize(
    ("payload", "position"), [(b"short", 2), (bytes(512) + b"\xff" * 4, 2), (bytes(516), 3), (bytes(1032), 2)]
)
async def test_malformed_token_fails_the_attempt(create_chain, payload, position):
    chain = create_chain()
    chain.send_output(3, payload, position)
    assert chain.token_ids == []
    assert "block_index=3" in str(chain.attempt.ended.result())


@pytest.mark.parametrize("bypassed_index", [0, 1, 2])
async def test_token_that_bypassed_a_member_is_refused(create_chain, bypassed_index):
    chain = create_chain()
    chain.send_output(3, bypassed_index=bypassed_index)
    assert chain.token_ids == []
    assert "has not passed through" in str(chain.attempt.ended.result())


async def test_colluders_that_bypass_their_relayed_edge_are_refused(create_chain):
    chain = create_chain(is_relayed=True)
    for block_index in (0, 1, 3):
        chain.send_output(block_index)
    assert chain.token_ids == []
    assert "has not passed through" in str(chain.attempt.ended.result())


async def test_token_from_a_member_outside_the_route_is_ignored(create_chain):
    chain = create_chain()
    chain.attempt.handle_step("stranger", Step(TICKET_ID, 4, 2, chain.edges[4]))
    assert chain.token_ids == []
    assert not chain.attempt.ended.done()
