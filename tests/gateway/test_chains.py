import asyncio
import contextlib
import itertools
import math
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.errors import NoRouteError, OverloadedError, UnavailableError
from shardex.gateway.request import Continuation, GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import MAX_IDLE_REQUEST_COUNT
from shardex.gateway.scheduler.routing.links import MAX_LINK_WAIT_S
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import Route
from shardex.gateway.scheduler.running.chains import IDLE_WINDOW_TIMEOUT_S, Chains
from shardex.model.job import Sampling
from shardex.node.config import NodeConfig
from shardex.trust.identity import Role
from tests.gateway.test_router import create_router
from tests.virtual_time import run_in_virtual_time


class FakeAttempt:
    def __init__(self, _model, ticket, *_):
        self.ticket = ticket
        self.start = mock.Mock()


@pytest.fixture(autouse=True)
def _replace_attempts(monkeypatch):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.SpeculativeAttempt", FakeAttempt)


def create_members():
    return [MemberState(str(index)) for index in range(4)]


def create_mock_router(side_effect=None, linked_by_s=0.0):
    router = mock.Mock(select_members=mock.Mock(return_value=create_members(), side_effect=side_effect))
    router.create_route = lambda _, members, *__: Route(members, [True] * 5, linked_by_s)
    return router


def create_chains(data_directory, router, has_other_scheduler=False, is_changing_owner=False):
    auditor = mock.Mock(open_attempt=mock.Mock(side_effect=itertools.count()))
    auditor.replica_prober.unresponsive_ids = set()
    node = mock.Mock(data_directory=data_directory, config=NodeConfig(role=Role.GATEWAY, drafting="off"))
    directory = mock.Mock(
        has_other_scheduler=lambda _: has_other_scheduler, is_changing_owner=lambda *_: is_changing_owner
    )
    return Chains(node, directory, router, auditor, AdmissionControl(Deadlines()))


def admit_request(chains, model, max_tokens=1):
    request = GenerationRequest(object(), "account", model.manifest, [1], max_tokens, Sampling())
    chains.admission.admit_request(request, model)
    return request


def start_attempt(chains, model, max_tokens=1, generated_ids=(), previous_members=(), failure_count=0):
    request = admit_request(chains, model, max_tokens)
    return chains.start_attempt(model, request, list(generated_ids), previous_members, failure_count, None)


def add_load(chains, model):
    for _ in range(MAX_IDLE_REQUEST_COUNT):
        admit_request(chains, model)


async def test_only_the_tickets_of_a_busy_scheduler_are_paced(model, tmp_path):
    chains = create_chains(tmp_path, create_mock_router())
    attempts = [await start_attempt(chains, model) for _ in range(MAX_IDLE_REQUEST_COUNT + 1)]
    assert [each.ticket.batch_interval_s for each in attempts] == [0] * MAX_IDLE_REQUEST_COUNT + [0.12]


@pytest.mark.parametrize(("failure_count", "is_retry"), [(0, False), (1, True)])
async def test_attempt_after_a_failure_is_routed_as_a_retry(model, tmp_path, failure_count, is_retry):
    chains = create_chains(tmp_path, router := create_mock_router())
    await start_attempt(chains, model, failure_count=failure_count)
    assert router.select_members.call_args.args[2] == is_retry


@run_in_virtual_time
async def test_failover_of_a_stream_that_is_ahead_gets_a_longer_timeout(model, tmp_path):
    chains = create_chains(tmp_path, create_mock_router())
    requests = {token_count: admit_request(chains, model, 1000) for token_count in (0, 60, 900)}
    await asyncio.sleep(10)
    attempts = [await chains.start_attempt(model, each, [2] * count, (), 0, None) for count, each in requests.items()]
    assert [each.ticket.first_token_timeout_s for each in attempts] == pytest.approx([2, 4, 6])


@run_in_virtual_time
async def test_only_the_first_request_of_an_overload_waits_for_a_route(model, tmp_path):
    chains = create_chains(tmp_path, create_mock_router(OverloadedError("lag bound")))
    add_load(chains, model)
    loop, durations_s = asyncio.get_running_loop(), []
    for _ in range(20):
        started_at_s = loop.time()
        with pytest.raises(OverloadedError):
            await start_attempt(chains, model)
        durations_s.append(loop.time() - started_at_s)
        await asyncio.sleep(0.1)
    assert durations_s == pytest.approx([1.7] + [0] * 19, abs=0.01)


@pytest.mark.parametrize(
    ("error_type", "generated_ids", "has_other_scheduler", "expected_type", "expected_s"),
    [
        (NoRouteError, [2], False, NoRouteError, 10),
        (NoRouteError, [2], True, NoRouteError, 0),
        (NoRouteError, [], True, NoRouteError, 0),
        (OverloadedError, [2], True, NoRouteError, 0.25),
        (OverloadedError, [], True, OverloadedError, 0.25),
    ],
)
@run_in_virtual_time
async def test_request_without_a_route_leaves_for_another_scheduler(
    model, tmp_path, error_type, generated_ids, has_other_scheduler, expected_type, expected_s
):
    chains = create_chains(tmp_path, create_mock_router(error_type("no member")), has_other_scheduler)
    add_load(chains, model)
    started_at_s = (loop := asyncio.get_running_loop()).time()
    with pytest.raises(expected_type):
        await start_attempt(chains, model, 10, generated_ids, create_members() if generated_ids else ())
    assert loop.time() - started_at_s == pytest.approx(expected_s, abs=0.01)


@pytest.mark.parametrize(("error_type", "expected_s"), [(NoRouteError, 0), (OverloadedError, 3)])
@run_in_virtual_time
async def test_resumable_stream_waits_for_a_window_for_half_of_its_lead(model, tmp_path, error_type, expected_s):
    chains = create_chains(tmp_path, create_mock_router(error_type("no member")), has_other_scheduler=True)
    add_load(chains, model)
    request, source = admit_request(chains, model, 100), mock.Mock()
    job, source.ticket.is_retained = chains.admission.get_reservation(request), False
    job.token_count = job.resumed_count = 30
    started_at_s = (loop := asyncio.get_running_loop()).time()
    with pytest.raises(NoRouteError):
        await chains.start_attempt(model, request, [2] * 30, create_members(), 0, None, source)
    assert loop.time() - started_at_s == pytest.approx(expected_s, abs=0.01)


@pytest.mark.parametrize(("kept_count", "is_joined"), [(3, True), (1, False)])
async def test_resumed_stream_joins_the_route_of_new_jobs_if_that_is_similar(model, tmp_path, kept_count, is_joined):
    source = mock.Mock(members=create_members(), committed_count=1400)
    current_members = [*source.members[:kept_count], *create_members()[kept_count:]]
    router = create_mock_router(lambda _, previous_members=(), *__: list(previous_members or current_members))
    chains, source.ticket.is_retained = create_chains(tmp_path, router), False
    chains.resumption.can_resume, chains.resumption.start_resumed = lambda *_: True, mock.Mock()
    source.get_committed.return_value.edge_digests = [b""] * 5
    add_load(chains, model)
    job = chains.admission.get_reservation(request := admit_request(chains, model, 2000))
    job.resumed_count = 1400
    assert (await chains.start_attempt(model, request, [2] * 1400, source.members, 0, None, source)).ticket.is_resumed
    assert job.route.members == (current_members if is_joined else source.members)


@pytest.fixture
def create_full_chains(model, tmp_path):
    """Return a function that creates chains whose window is full for `duration_s`, and a function to send requests."""

    def create(duration_s, **directory_state):
        loop, request_ids = asyncio.get_running_loop(), itertools.count()
        free_at_s = loop.time() + duration_s

        def select_members(*_):
            if loop.time() < free_at_s:
                raise OverloadedError("lag bound")
            return create_members()

        async def send_request(delay_s=0.0, previous_members=(), **options):
            """Return the time until its attempt started, or the negative time until it was refused."""
            await asyncio.sleep(delay_s)
            request = GenerationRequest(str(next(request_ids)), "account", model.manifest, [1] * 16, 1, Sampling())
            started_at_s = loop.time()
            chains.admission.admit_request(request, model)
            try:
                await chains.start_attempt(model, request, [], previous_members, 0, None, **options)
            except OverloadedError:
                return started_at_s - loop.time()
            finally:
                chains.admission.release_request(request)
            return loop.time() - started_at_s

        chains = create_chains(tmp_path, create_mock_router(select_members), **directory_state)
        return chains, send_request

    return create


@pytest.mark.parametrize("previous_members", [(), [MemberState("lost")]], ids=["new", "failover"])
@pytest.mark.parametrize("duration_s", [1.5, 5, 25])
@run_in_virtual_time
async def test_request_on_an_idle_chain_waits_for_a_full_window(create_full_chains, duration_s, previous_members):
    _, send_request = create_full_chains(duration_s)
    assert await send_request(previous_members=previous_members) == pytest.approx(duration_s, abs=0.01)


@pytest.mark.parametrize(
    ("has_other_scheduler", "is_changing_owner", "expected_s"),
    [(True, True, -0.25), (True, False, 5), (False, True, 5)],
)
@run_in_virtual_time
async def test_request_waits_for_the_checks_of_moved_members_only_without_another_scheduler(
    create_full_chains, has_other_scheduler, is_changing_owner, expected_s
):
    _, send_request = create_full_chains(
        5, has_other_scheduler=has_other_scheduler, is_changing_owner=is_changing_owner
    )
    assert await send_request() == pytest.approx(expected_s, abs=0.01)


@run_in_virtual_time
async def test_requests_that_wait_for_a_window_do_not_close_their_model(create_full_chains):
    _, send_request = create_full_chains(20)
    delays_s = range(0, 20, 2)
    assert await asyncio.gather(*map(send_request, delays_s)) == pytest.approx([20 - s for s in delays_s], abs=0.01)


@pytest.mark.parametrize(
    ("request_count", "expected_s"), [(MAX_IDLE_REQUEST_COUNT, 20), (MAX_IDLE_REQUEST_COUNT + 1, -1.7)]
)
@run_in_virtual_time
async def test_only_an_idle_gateway_waits_past_the_deadline_for_a_window(create_full_chains, request_count, expected_s):
    _, send_request = create_full_chains(20)
    durations_s = await asyncio.gather(*(send_request() for _ in range(request_count)))
    assert durations_s[0] == pytest.approx(expected_s, abs=0.05)
    assert all(duration_s > -2 for duration_s in durations_s)


@run_in_virtual_time
async def test_wait_for_a_window_ends_at_its_timeout_an_abort_or_an_outage_of_replicas(create_full_chains, monkeypatch):
    chains, send_request = create_full_chains(math.inf)
    assert await send_request() == pytest.approx(-IDLE_WINDOW_TIMEOUT_S, abs=0.01)
    loop = asyncio.get_running_loop()
    aborted_at_s = loop.time() + 5
    assert await send_request(is_aborted=lambda: loop.time() > aborted_at_s) == pytest.approx(-5, abs=0.01)
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.list_holders", lambda *_: ["first", "second"])
    chains.auditor.replica_prober.unresponsive_ids = unresponsive_ids = {"first"}
    loop.call_later(5, unresponsive_ids.add, "second")
    assert await send_request() == pytest.approx(-5, abs=0.01)


@pytest.mark.parametrize("is_failover", [False, True])
@run_in_virtual_time
async def test_job_that_waits_for_a_larger_member_does_not_delay_smaller_ones(model, tmp_path, is_failover):
    router, directory = create_router(1)
    for member in directory.members.values():
        member.max_job_size = JobSize(1 << 20, 1 << 20)
    chains, loop = create_chains(tmp_path, router), asyncio.get_running_loop()
    model = model._replace(manifest=mock.Mock(manifest_id="model"))
    add_load(chains, model)
    previous_members = [MemberState("lost")] * 4 * is_failover
    large_task = asyncio.create_task(start_attempt(chains, model, 8000, (), previous_members))
    started_at_s = loop.time()
    await asyncio.sleep(0.1)
    await start_attempt(chains, model, 1, (), previous_members)
    assert loop.time() < started_at_s + 0.15
    with pytest.raises(UnavailableError):
        await large_task


@run_in_virtual_time
async def test_request_waits_for_a_late_member_but_not_for_a_disconnected_one(model, tmp_path):
    router = create_mock_router([UnavailableError("unreachable")] * 50 + [create_members()])
    chains = create_chains(tmp_path, router)
    router.is_servable.return_value = False
    with pytest.raises(UnavailableError):
        await start_attempt(chains, model)
    assert router.select_members.call_count == 1
    router.is_servable.return_value = True
    assert (await start_attempt(chains, model)).ticket.member_ids == list("0123")


@pytest.mark.parametrize(
    ("max_tokens", "link_delay_s", "expected_wait_s"),
    [(4, 0.2, 0), (200, 0.2, 0.2), (200, MAX_LINK_WAIT_S, MAX_LINK_WAIT_S)],
)
@run_in_virtual_time
async def test_only_a_long_stream_waits_for_links(model, tmp_path, max_tokens, link_delay_s, expected_wait_s):
    loop = asyncio.get_running_loop()
    started_at_s = loop.time()
    router = create_mock_router(linked_by_s=started_at_s + link_delay_s)
    router.select_members.return_value[1].round_trip_s = 0.04
    await start_attempt(create_chains(tmp_path, router), model, max_tokens)
    assert loop.time() - started_at_s == pytest.approx(expected_wait_s, abs=0.01)


@pytest.fixture
async def start_drafting_job(model, tmp_path):
    """Return a function that starts a job whose second member has `spool_bytes`, and returns its ticket."""
    chains = create_chains(tmp_path, router := create_mock_router())
    chains.speculation = mock.Mock(compute_max_rejected_count=mock.Mock(return_value=400))

    async def start_job(spool_bytes, generated_ids=()):
        router.select_members.return_value[1].max_job_size = JobSize(1 << 30, spool_bytes)
        return (await start_attempt(chains, model, 100, generated_ids)).ticket

    return start_job


def compute_spool_bytes(model, max_rejected_count=0):
    return model.layout.compute_job_size(1, 100, 1, max_rejected_count).spool_bytes


@pytest.mark.parametrize("spare_bytes", [0, 1000, 100_000, 1 << 30])
async def test_rejected_drafts_fit_every_members_spool(model, start_drafting_job, spare_bytes):
    limit_bytes = compute_spool_bytes(model) + spare_bytes
    count = (await start_drafting_job(limit_bytes)).max_rejected_count
    assert compute_spool_bytes(model, count) <= limit_bytes
    assert (count == 400) == (spare_bytes == 1 << 30)


async def test_failover_reserves_no_spool_for_drafts(start_drafting_job):
    assert (await start_drafting_job(1 << 30, [2])).max_rejected_count == 0


@run_in_virtual_time
async def test_job_that_every_member_can_hold_can_fail_over(model, tmp_path):
    router, directory = create_router(1)
    memory_bytes = max(size.memory_bytes for size in model.layout.list_job_sizes(1000, 1))
    for member in directory.members.values():
        member.max_job_size = JobSize(memory_bytes, 1 << 30)
    chains, model = create_chains(tmp_path, router), model._replace(manifest=mock.Mock(manifest_id="model"))
    attempt = await start_attempt(chains, model, 1000, [2] * 500, [MemberState("lost")] * 4)
    assert attempt.ticket.prompt_token_count == 501


@pytest.mark.parametrize(("age_s", "expected_timeout_s"), [(17, 5), (60, 2)])
@run_in_virtual_time
async def test_continued_stream_keeps_only_its_real_lead(model, tmp_path, age_s, expected_timeout_s):
    chains, token_ids = create_chains(tmp_path, create_mock_router()), [2] * 100
    options = {
        "continuation": Continuation("first", token_ids, 100, 100, []),
        "arrived_at_s": asyncio.get_running_loop().time() - age_s,
    }
    request = GenerationRequest("request", "account", model.manifest, [1], 1000, Sampling(), **options)
    chains.admission.admit_request(request, model)
    attempt = await chains.start_attempt(model, request, token_ids, (), 0, None)
    assert attempt.ticket.first_token_timeout_s == pytest.approx(expected_timeout_s)


@pytest.mark.parametrize(
    ("age_s", "is_overloaded", "is_admitted"), [(0.1, True, True), (3, True, False), (3, False, True)]
)
@run_in_virtual_time
async def test_only_an_overloaded_scheduler_refuses_a_request_that_is_already_late(
    model, age_s, is_overloaded, is_admitted
):
    admission = AdmissionControl(Deadlines())
    with (
        mock.patch.object(admission.limit, "has_room", return_value=not is_overloaded),
        contextlib.suppress(OverloadedError),
    ):
        admission.require_capacity("other model", "other account")
    arrived_at_s = asyncio.get_running_loop().time() - age_s
    request = GenerationRequest("request", "account", model.manifest, [1], 4, Sampling(), arrived_at_s=arrived_at_s)
    with contextlib.suppress(OverloadedError):
        admission.admit_request(request, model, 0, lambda _: create_members())
    assert admission.running_count == is_admitted
