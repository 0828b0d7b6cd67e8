"""Each rule of each checker, on a history that is correct but for one event."""

import pytest
from blake3 import blake3
from msgspec.structs import replace

from shardex.audit.rates import derive_rates
from shardex.errors import InvalidInputError
from shardex.ledger.request_id import create_request_id
from shardex.ledger.views import JobState, JobView
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.model.standin import write_standin
from shardex.testing.faults import history as events
from shardex.testing.faults.checkers import MIN_COMPLETED_COUNT, run_checkers
from shardex.testing.faults.credit_checker import check_credit
from shardex.testing.faults.history import FaultKind, History, MemberAccount, create_history, read_history
from shardex.testing.faults.report import create_report
from shardex.testing.faults.schedule import NODE_ROLES, ROLES_BY_KIND, create_schedule
from shardex.testing.workloads import Arrival, create_prompt
from shardex.trust.identity import Role

NO_WITNESSED_MEMBERS = events.WitnessedMembers({})
ARRIVAL = Arrival(0.0, 0, prompt_tokens=3, output_tokens=2, seed=1)
JOB = JobView("honest", 0, 4, JobState.PENDING)
TOTAL_CREDIT = MIN_COMPLETED_COUNT * JOB.credit
HONEST = MemberAccount("honest", "active", MIN_COMPLETED_COUNT, TOTAL_CREDIT, 0, 0)
CHEATER = MemberAccount("cheater", "convicted", 2000, 0, 0, 8000)
BIT_ROT = events.Fault(FaultKind.BIT_ROT, Role.MEMBER, "other", 10.0, 11.0, file_name="rotted")


@pytest.fixture(scope="module")
def correct_events(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model") / "standin"
    write_standin(directory, "tiny", 0)
    token_ids = ReferenceModel(directory).generate_tokens(create_prompt(ARRIVAL, 1024), 2, Sampling())
    named_events = {
        "model": events.Model("model", "manifest", "signer", str(directory), 1024, 1),
        "cheater": events.Misbehavior("cheater", "skip=0.05"),
        "tamperer": events.Misbehavior("tamperer", "tamper=0.2"),
        "first": events.LedgerSnapshot(0.0, [], 0, 0, 0.0, []),
        "last": events.LedgerSnapshot(200.0, [HONEST, CHEATER], TOTAL_CREDIT, 0, 0.0, []),
        "fault": BIT_ROT,
        "health": events.HealthSample("gateway", 21.0, "ok"),
        "scan": events.CacheScan("other", 50.0, 5.0, 1, ["rotted"]),
        "stopped scan": events.CacheScan("other", 50.0, None, 1, ["rotted"]),
        "download": events.Download(["manifest"], 20.0, True, [], ["tamperer"]),
        "revoked": events.Revoked(["manifest"], 100.0),
        "probe": events.BlockProbe("honest", "manifest", 129.0, True),
        "late probe": events.BlockProbe("honest", "manifest", 131.0, False),
    }
    jobs = [events.PaidJob(JOB.member_id, JOB.block_index, JOB.credit)]
    for index in range(MIN_COMPLETED_COUNT):
        request = events.Request("model", ARRIVAL, 0.0, 1.0, "gateway", 200, str(index), token_ids, 2.0, 2.0, jobs)
        named_events |= {f"request {index}": request, f"lookup {index}": events.RequestLookup(str(index), [JOB])}
    return named_events


def list_failed_checks(event_list):
    return [result.name for result in run_checkers(History(event_list)) if result.violations]


def test_correct_history_passes_after_a_round_trip(correct_events, tmp_path):
    with create_history(tmp_path / "history") as record_event:
        for event in correct_events.values():
            record_event(event)
    with (tmp_path / "history").open("a") as file:
        file.write('{"event": "Requ')
    report = create_report(read_history([tmp_path / "history"]))
    assert report.is_passed and all(check.observation_count for check in report.checks)
    assert report.last_use_after_revocation_s == 29.0


@pytest.mark.parametrize(
    ("check_name", "event_name", "changes"),
    [
        ("P1", "scan", {"invalid_names": ["downloaded"]}),
        ("P1", "download", {"banned_ids": ["honest"]}),
        ("P1", "download", {"invalid_names": ["downloaded"]}),
        ("P1", "download", {"corrupted_chunk_count": 1}),
        ("P2", "stopped scan", {"invalid_names": ["partial"]}),
        ("P2", "scan", {"process_started_at_s": 15.0}),
        ("P3", "late probe", {"is_served": True}),
        ("P3", "request 0", {"last_token_at_s": 131.0}),
        ("P4", "last", {"members": [HONEST, CHEATER, replace(CHEATER, id="another honest member")]}),
        ("P4", "last", {"members": [HONEST, replace(CHEATER, job_count=2001)]}),
        ("P4", "last", {"members": [replace(HONEST, state="suspended")]}),
        ("P4", "last", {"members": [replace(HONEST, is_disputed=True)]}),
        ("P5", "lookup 0", {"fee": 1}),
        ("P5", "lookup 0", {"is_subsidized": True}),
        ("P5", "request 0", {"cached_token_count": 2}),
        ("P5", "lookup 0", {"jobs": None}),
        ("P5", "lookup 0", {"jobs": [JOB, JOB]}),
        ("P5", "lookup 0", {"jobs": [replace(JOB, state=JobState.VOIDED)]}),
        ("P5", "lookup 0", {"jobs": [replace(JOB, state=JobState.UNVERIFIABLE)]}),
        ("P5", "last", {"members": [replace(HONEST, pending_credit=TOTAL_CREDIT - 1)]}),
        ("P5", "last", {"members": [replace(HONEST, pending_credit=TOTAL_CREDIT + 1)]}),
        ("P5", "last", {"members": [HONEST, replace(CHEATER, pending_credit=1)]}),
        ("P5", "last", {"net_spent_credit": TOTAL_CREDIT + 1}),
        ("P5", "last", {"conservation_violations": ["the totals sum to 1"]}),
        ("P5", "last", {"oldest_unresolved_s": 31.0}),
        ("answers", "request 0", {"token_ids": [0, 0]}),
        ("answers", "request 0", {"arrival": replace(ARRIVAL, output_tokens=3)}),
        ("recovery", "request 0", {"jobs": None}),
    ],
)
def test_one_wrong_event_fails_its_check(correct_events, check_name, event_name, changes):
    changed_events = correct_events | {event_name: replace(correct_events[event_name], **changes)}
    assert list_failed_checks(changed_events.values()) == [check_name]


@pytest.mark.parametrize(
    ("token_count", "credit", "expected"), [(0, 0, []), (1, 3, []), (0, 3, ["P5"]), (1, 0, ["P5"])]
)
def test_failed_request_pays_for_its_delivered_positions(correct_events, token_count, credit, expected):
    request = replace(correct_events["request 0"], request_id="failed", jobs=None, has_error_response=True)
    member = replace(HONEST, pending_credit=TOTAL_CREDIT + credit)
    changed_events = correct_events | {
        "failed request": replace(request, token_ids=request.token_ids[:token_count]),
        "failed lookup": events.RequestLookup("failed", [replace(JOB, credit=credit)]),
        "last": replace(correct_events["last"], members=[member], net_spent_credit=member.pending_credit),
    }
    assert list_failed_checks(changed_events.values()) == expected


@pytest.mark.parametrize(
    ("seed", "is_complete", "cached_count", "expected"),
    [(1, True, 2, []), (1, True, 0, ["P5"]), (1, False, 0, []), (2, False, 0, ["P5"]), (2, True, 2, ["P5"])],
)
def test_discount_needs_a_reported_prefix_or_a_failed_repeat(correct_events, seed, is_complete, cached_count, expected):
    request = replace(
        correct_events["request 0"],
        request_id="discounted",
        arrival=replace(ARRIVAL, seed=seed),
        jobs=[events.PaidJob("honest", 0, 2)] if is_complete else None,
        has_error_response=not is_complete,
        cached_token_count=cached_count,
    )
    member = replace(HONEST, pending_credit=TOTAL_CREDIT + 2)
    changed_events = correct_events | {
        "discounted request": request,
        "discounted lookup": events.RequestLookup("discounted", [replace(JOB, credit=2)]),
        "last": replace(correct_events["last"], members=[member], net_spent_credit=member.pending_credit),
    }
    assert [name for name in list_failed_checks(changed_events.values()) if name != "answers"] == expected


@pytest.mark.parametrize(("has_error_response", "expected"), [(True, []), (False, ["hangs"])])
def test_request_without_an_answer_or_an_error_has_hung(correct_events, has_error_response, expected):
    request = events.Request("other", ARRIVAL, 0.0, 1.0, "gateway", ended_at_s=121.0)
    model = replace(correct_events["model"], name="other", manifest_id="other")
    event_list = [*correct_events.values(), model, replace(request, has_error_response=has_error_response)]
    assert list_failed_checks(event_list) == expected


@pytest.mark.parametrize(
    ("failure_times_s", "state", "token_at_s", "expected"),
    [
        (range(10, 25), "ok", 2.0, ["health"]),
        (range(10, 25), "ok", 24.5, []),  # A stream that began before the failures outlasts them.
        (range(10, 25), "ok", 15.5, []),
        (range(10, 25), "degraded", 2.0, []),
        (range(12, 25), "ok", 2.0, []),
        (range(10, 21), "ok", 2.0, []),
        (range(0, 30, 5), "ok", 2.0, []),
    ],
)
def test_health_is_not_ok_while_a_model_fails_every_request(
    correct_events, failure_times_s, state, token_at_s, expected
):
    changed_events = correct_events | {
        "health": replace(correct_events["health"], state=state),
        "request 0": replace(correct_events["request 0"], last_token_at_s=token_at_s, ended_at_s=token_at_s),
    }
    failures = [
        events.Request("model", ARRIVAL, 0.0, time_s, "gateway", 429, ended_at_s=time_s, has_error_response=True)
        for time_s in failure_times_s
    ]
    assert list_failed_checks([*changed_events.values(), *failures]) == expected


def test_unfinished_history_and_incident_fail(correct_events):
    assert list_failed_checks(event for name, event in correct_events.items() if name != "last") == ["P5"]
    assert list_failed_checks([*correct_events.values(), events.Incident(1.0, "member-0 exited")]) == ["recovery"]


@pytest.mark.parametrize("line", [b'{"event": "Header", "format_version": 2}', b"{}", b"\xff"])
def test_malformed_history_is_refused(tmp_path, line):
    (tmp_path / "history").write_bytes(line + b"\n")
    with pytest.raises(InvalidInputError, match="line 1"):
        read_history([tmp_path / "history"])


def test_schedule_depends_only_on_its_seed_and_covers_every_fault():
    pairs = {(kind, role) for kind, roles in ROLES_BY_KIND.items() for role in roles}
    first, repeated, other = (create_schedule(seed, len(pairs), list(FaultKind), NODE_ROLES) for seed in (1, 1, 2))
    assert first == repeated != other
    assert {(fault.kind, fault.role) for fault in first} == pairs


def test_stall_that_starts_with_the_fault_is_measured(correct_events):
    stalled = [replace(correct_events[f"request {index}"], sent_at_s=9.5 + index, ended_at_s=12.5) for index in (0, 1)]
    changed_events = correct_events | {f"request {request.request_id}": request for request in stalled}
    [cost] = create_report(History(list(changed_events.values()))).fault_costs.values()
    assert cost.longest_stall_s == 12.5 - BIT_ROT.started_at_s


@pytest.mark.parametrize(("fault_at_s", "spent_credit", "expected"), [(3, 0, []), (3, 4, ["P5"]), (60, 0, ["P5"])])
def test_subsidy_needs_a_gateway_fault_and_costs_the_requester_nothing(
    correct_events, fault_at_s, spent_credit, expected
):
    changed_events = correct_events | {
        "request 0": replace(correct_events["request 0"], is_streamed=False),
        "lookup 0": replace(correct_events["lookup 0"], is_subsidized=True),
        "last": replace(correct_events["last"], net_spent_credit=TOTAL_CREDIT - JOB.credit + spent_credit),
        "kill": events.Fault(FaultKind.KILL, Role.GATEWAY, "gateway", fault_at_s, fault_at_s + 1),
    }
    assert list_failed_checks(changed_events.values()) == expected


@pytest.mark.parametrize(
    ("screened_indexes", "is_on_probation", "added_events", "valid_fees"),
    [
        ([0, 1], False, [NO_WITNESSED_MEMBERS], [20]),
        ([0, 1], False, [NO_WITNESSED_MEMBERS, events.Misbehavior("a", "skip=0.05")], [20]),
        ([0, 1], False, [events.WitnessedMembers({"a": 50.0, "b": 110.0})], [20, 60]),
        ([0, 1], False, [events.WitnessedMembers({"a": 50.0, "b": 50.0})], [20, 60, 100]),
        ([0, 1], False, [NO_WITNESSED_MEMBERS, events.Misbehavior("a", "nan=0.05")], [20, 60, 100]),
        ([0, 1], False, [], [20, 60, 100]),
        ([1], False, [events.WitnessedMembers({"a": 50.0})], [10]),
        ([], False, [], [0]),
        ([1], True, [NO_WITNESSED_MEMBERS], range(10, 101)),
    ],
)
def test_screen_fee_is_recomputed_from_the_epoch_and_the_stakes(
    screened_indexes, is_on_probation, added_events, valid_fees
):
    """Each of two blocks has 100 positions. Screens take 9.68%, 49.68% under suspicion, or 99.68% in probation."""
    jobs = [events.PaidJob(member_id, index, 100) for index, member_id in enumerate("ab")]
    request_id = create_request_id(blake3(b"gateway").hexdigest(8), 0, 100.0)
    arrival = replace(ARRIVAL, prompt_tokens=99)
    request = events.Request("model", arrival, 0.0, 100.0, "url", 200, request_id, [1, 2], 101.0, 101.0, jobs)
    history_events = [
        events.Model("model", "manifest", "signer", "", 1024, 2),
        events.Epoch("gateway", 0.0, derive_rates(0.005), {"manifest": screened_indexes}),
        *[events.LedgerSnapshot(0.0, [], 0, 0, 0.0, [])] * 2,
        *[replace(request, request_id="", sent_at_s=0.0, ended_at_s=1.0)] * (0 if is_on_probation else 20),
        *added_events,
        request,
    ]

    def is_valid(fee):
        job_views = [JobView(job.member_id, job.block_index, job.credit, JobState.PENDING) for job in jobs]
        history = History([*history_events, events.RequestLookup(request_id, job_views, fee=fee)])
        return not any(violation and "has fee=" in violation for violation in check_credit(history))

    assert list(filter(is_valid, range(202))) == list(valid_fees)


@pytest.mark.parametrize(
    ("changes", "is_accepted"),
    [
        ({}, False),
        ({"job_count": 199}, True),
        ({"gateway_id": "other"}, True),
        ({"started_at_s": 56.0}, True),
        ({"started_at_s": 0.0}, True),
        ({"started_at_s": 30.0}, True),
        ({"interval_s": 0.05}, True),
        ({"faults": [events.Fault(FaultKind.KILL, Role.GATEWAY, "gateway", 57.0, 58.0)]}, True),
        ({"faults": [events.Fault(FaultKind.KILL, Role.GATEWAY, "other", 57.0, 58.0)]}, False),
    ],
    ids=[
        "200 jobs",
        "199 jobs",
        "jobs of another gateway",
        "jobs before the gateway knew the period",
        "repeated period",
        "possible suspension before the jobs",
        "possible suspension after the jobs",
        "restart of the gateway",
        "restart of another gateway",
    ],
)
def test_raised_screen_rate_ends_after_the_witnessed_jobs(changes, is_accepted):
    """The member's earlier jobs start at 60 s. The last request, at 100 s, has the fee of the 50% rate."""

    def create_request(gateway_id, sent_at_s):
        request_id = create_request_id(blake3(gateway_id.encode()).hexdigest(8), 0, sent_at_s)
        arrival, jobs = replace(ARRIVAL, prompt_tokens=99), [events.PaidJob("a", 0, 100)]
        return events.Request("model", arrival, 0.0, sent_at_s, "url", 200, request_id, [1, 2], 0, sent_at_s + 1, jobs)

    def create_events(started_at_s=50.0, gateway_id="gateway", job_count=200, interval_s=0.15, faults=()):
        return [
            events.Model("model", "manifest", "signer", "", 1024, 1),
            *(events.Epoch(each, 0.0, derive_rates(0.005), {"manifest": [0]}) for each in ("gateway", "other")),
            *[events.LedgerSnapshot(0.0, [], 0, 0, 0.0, [])] * 2,
            events.WitnessedMembers({"a": started_at_s}),
            *(create_request(gateway_id, 60.0 + index * interval_s) for index in range(job_count)),
            *faults,
        ]

    request = create_request("gateway", 100.0)
    lookup = events.RequestLookup(request.request_id, [JobView("a", 0, 100, JobState.PENDING)], fee=50)
    violations = check_credit(History([*create_events(**changes), request, lookup]))
    assert any(violation and "has fee=50" in violation for violation in violations) != is_accepted
