"""Each checker of benchmarks/machines/check.py passes a right history, and fails a corrupted one."""

import copy
import dataclasses
import random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.machines import check, export
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, RequestRecord
from shardex.ledger.request_id import create_request_id
from shardex.ledger.views import BalanceView, JobState, JobView
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.model.standin import write_standin
from shardex.testing.faults import history
from shardex.testing.load import ACCOUNT_CREDIT
from shardex.testing.load_client import LoadTarget, RequestResult, TargetModel
from shardex.testing.load_history import Ending, HistoryOptions, write_load_history, write_table
from shardex.testing.load_processes import LoadRun
from shardex.testing.workloads import Arrival, create_prompt

REQUEST_COUNT = 120
TARGET = LoadTarget([], "key", [TargetModel("standin-0", 1024, 8192)])
JOB_CREDIT = 8  # 5 prompt tokens and 4 output tokens.
RESUMED_INDEX, CLOSED_INDEX, CHEATED_INDEX = 0, 1, 2


def create_record(result, credit, prior_credit=None, **fields):
    receipts = (
        Receipt(b"", "", index, each, 0, 0, Sampling(), b"", b"") for index, each in enumerate(result.member_ids)
    )
    jobs = [JobRecord(SignedReceipt(each, b""), credit, Disposition.UNDRAWN, prior_credit) for each in receipts]
    return RequestRecord(result.request_id, f"benchmark-{result.account_index}", 0, jobs, **fields)


@pytest.fixture(scope="module")
def right_run(tmp_path_factory):
    """Two machines. Each request has an interim record, which one machine exports, and a final one for the other."""
    directory = tmp_path_factory.mktemp("history")
    write_standin(directory / "model", "tiny", 0)
    arrival = Arrival(0, 0, 5, 4, 1)
    token_ids = ReferenceModel(directory / "model").generate_tokens(create_prompt(arrival, 1024), 4, Sampling(0))
    result = RequestResult(arrival, "completed", token_ids=tuple(token_ids), member_ids=("first", "last"))
    result.block_indexes, result.job_credits = (0, 1), (JOB_CREDIT, JOB_CREDIT)
    results = [
        replace(result, request_id=create_request_id("0" * 16, 0, 1), account_index=index % 2)
        for index in range(REQUEST_COUNT)
    ]
    results[RESUMED_INDEX].interruption_count = 1
    results[CHEATED_INDEX].member_ids, results[CHEATED_INDEX].token_ids = ("first", "cheater"), (1, 2, 3, 4)
    records = [
        [create_record(each, 6, is_interim=True) for each in results],
        [create_record(each, 8, 6) for each in results],
    ]
    results[CLOSED_INDEX].outcome, results[CLOSED_INDEX].token_ids = "open", tuple(token_ids[:3])
    spent_credit = JOB_CREDIT * REQUEST_COUNT
    accounts = export.Accounts(
        [
            history.MemberAccount("first", "active", REQUEST_COUNT, spent_credit, 0, 0),
            history.MemberAccount("last", "active", REQUEST_COUNT - 1, spent_credit - 2 * JOB_CREDIT, JOB_CREDIT, 0),
            history.MemberAccount("cheater", "convicted", 1, 0, 0, JOB_CREDIT),
        ],
        [
            BalanceView(f"benchmark-{index}", ACCOUNT_CREDIT - spent_credit + refund, 0, 0, 0, spent_credit, refund)
            for index, refund in enumerate((JOB_CREDIT, 0))
        ],
    )
    jobs = [JobView("first", 0, JOB_CREDIT, JobState.PENDING), JobView("last", 1, JOB_CREDIT, JobState.SETTLED)]
    for index in range(2):
        path = directory / f"load-{index}.npz"
        write_load_history(HistoryOptions(path, index, 2), TARGET, LoadRun(results[index::2], 0, {}, 0, 0))
        charges, totals = export.reduce_records(records[index], export.Share(index, 2, 0, frozenset({"cheater"})))
        summary = export.LedgerSummary(
            *(index, 0, accounts, True, totals, {"log": [index + 1]}, {"log": 2}, [], 0),
            *({"standin-0": 2}, {"cheater": "skip=0.05"}, [history.RequestLookup(results[3].request_id, jobs)]),
        )
        write_table(export.get_export_path(path), summary, charges)
    with history.create_history(directory / "history.jsonl") as record_event:
        for event in (
            history.CacheScan("first", 50, 1, 4, []),
            history.CacheScan("first", 60, None, 4, []),
            history.Model("revoked", "manifest", "", "", 1024, 2),
            history.Revoked(["manifest"], 100),
            history.BlockProbe("first", "manifest", 99, True),
            history.BlockProbe("first", "manifest", 131, False),
            history.Request("revoked", arrival, 0, 90, "url", token_ids=[1], last_token_at_s=101),
            history.Request("revoked", arrival, 0, 131, "url"),
        ):
            record_event(event)
    return check.read_run(sorted(directory.iterdir()))


@pytest.fixture
def run(right_run):
    return dataclasses.replace(copy.deepcopy(right_run))


def change_member(run, index, **fields):
    for ledger in run.ledgers:
        ledger.accounts.members[index] = replace(ledger.accounts.members[index], **fields)


def change_balance(run, **changes):
    balances = run.ledgers[0].accounts.balances
    balances[0] = replace(balances[0], **{name: getattr(balances[0], name) + each for name, each in changes.items()})


def change_request(run, ending, /, **fields):
    row = run.requests[np.flatnonzero(run.requests["ending"] == ending)[-1]]
    for name, value in fields.items():
        row[name] = value


def add_charge(run, ending=Ending.COMPLETED, **fields):
    request, charge = run.requests[run.requests["ending"] == ending][-1], np.zeros(1, export.CHARGE_DTYPE)
    for name, value in ({"key": request["key"], "account_index": request["account_index"]} | fields).items():
        charge[name] = value
    run.charges = export.merge_charges([run.charges, charge])


def change_event(run, event_type, index, **fields):
    events = run.history.list_events(event_type)
    events[index] = replace(events[index], **fields)


def change_lookup(run, **fields):
    jobs = run.ledgers[0].lookups[0].jobs
    jobs[0] = replace(jobs[0], **fields)


def repeat_resumed_token(run):
    result = next(each for each in run.loads[0].sample if each.interruption_count)
    result.token_ids = (result.token_ids[0], *result.token_ids[:-1])


CORRUPTIONS = {
    "missing export": ("coverage", lambda run: run.ledgers.pop()),
    "little traffic": ("coverage", lambda run: setattr(run, "requests", run.requests[:50])),
    "changing ledger": ("coverage", lambda run: setattr(run.ledgers[0], "is_idle", False)),
    "crashed node": (
        "coverage",
        lambda run: run.history.list_events(history.Incident).append(history.Incident(0, "x")),
    ),
    "bad shard while running": ("P1", lambda run: change_event(run, history.CacheScan, 0, invalid_names=["a"])),
    "bad shard after a kill": ("P2", lambda run: change_event(run, history.CacheScan, 1, invalid_names=["a"])),
    "late member": ("P3", lambda run: change_event(run, history.BlockProbe, 1, is_served=True)),
    "late gateway": ("P3", lambda run: change_event(run, history.Request, 0, last_token_at_s=131)),
    "probes that never work": ("P3", lambda run: change_event(run, history.BlockProbe, 0, is_served=False)),
    "no late request": ("P3", lambda run: run.history.list_events(history.Request).pop()),
    "convicted honest member": ("P4", lambda run: change_member(run, 0, state="convicted")),
    "late conviction": ("P4", lambda run: change_member(run, 2, job_count=2001)),
    "no conviction": ("P4", lambda run: change_member(run, 2, state="active")),
    "stuck check": ("P4", lambda run: setattr(run.ledgers[-1], "oldest_check_s", 31)),
    "lost record": ("P5 charges", lambda run: setattr(run, "charges", run.charges[1:])),
    "position paid twice": ("P5 charges", lambda run: add_charge(run, credit=1)),
    "unpaid position": ("P5 charges", lambda run: add_charge(run, credit=-1)),
    "unpaid closed stream": ("P5 charges", lambda run: add_charge(run, Ending.CLOSED, credit=-3)),
    "overpaid closed stream": ("P5 charges", lambda run: add_charge(run, Ending.CLOSED, credit=1)),
    "unsent token before an error": (
        "P5 charges",
        lambda run: change_request(run, Ending.CLOSED, ending=Ending.ERROR_EVENT),
    ),
    "another member paid": ("P5 charges", lambda run: add_charge(run, jobs_digest=1)),
    "another account charged": ("P5 charges", lambda run: change_request(run, Ending.COMPLETED, account_index=7)),
    "excessive fee": ("P5 charges", lambda run: add_charge(run, fee=17)),
    "invented request": ("P5 unseen charges", lambda run: add_charge(run, key=random.getrandbits(63), credit=1)),
    "lost batch": ("P5 logs", lambda run: run.ledgers[0].sequences["log"].clear()),
    "repeated batch": ("P5 logs", lambda run: run.ledgers[0].sequences["log"].append(2)),
    "overcharged account": ("P5 accounts", lambda run: change_balance(run, spent_credit=1, balance=-1)),
    "missing refund": ("P5 accounts", lambda run: change_balance(run, refunded_credit=-1, balance=-1)),
    "invented refund": ("P5 accounts", lambda run: change_balance(run, refunded_credit=1, balance=1)),
    "wrong balance": ("P5 accounts", lambda run: change_balance(run, balance=1)),
    "created credit": ("P5 accounts", lambda run: run.ledgers[1].conservation_violations.append("sum=1")),
    "lost pending credit": ("P5 members", lambda run: change_member(run, 0, pending_credit=959)),
    "invented pending credit": ("P5 members", lambda run: change_member(run, 0, pending_credit=961)),
    "lost job": ("P5 members", lambda run: change_member(run, 0, job_count=119)),
    "paid cheater": ("P5 members", lambda run: change_member(run, 2, pending_credit=8, voided_credit=0)),
    "lookup with other credit": ("P5 lookups", lambda run: change_lookup(run, credit=7)),
    "voided honest job": ("P5 lookups", lambda run: change_lookup(run, state=JobState.VOIDED)),
    "missing token": ("lengths", lambda run: change_request(run, Ending.COMPLETED, received_token_count=3)),
    "repeated token": ("answers", repeat_resumed_token),
}


@pytest.mark.parametrize("name", check.CHECKERS)
def test_right_history_passes(run, name):
    findings = list(check.CHECKERS[name](run))
    assert findings
    assert not any(findings)


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corrupted_history_fails(run, corruption):
    name, corrupt_run = CORRUPTIONS[corruption]
    corrupt_run(run)
    assert any(check.CHECKERS[name](run))


def test_shares_divide_revisions():
    shares = [export.Share(index, 3, 0, frozenset()) for index in range(3)]
    for revision in range(0, 4 * export.REVISIONS_PER_SHARE, 1024):
        assert sum(share.has_revisions(revision, revision) for share in shares) == 1
    assert [share.has_revisions(1, export.REVISIONS_PER_SHARE) for share in shares] == [True, True, False]
