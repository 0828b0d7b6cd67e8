import asyncio
import itertools
import math
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import MAX_IDLE_REQUEST_COUNT, AdmissionControl
from shardex.gateway.scheduler.admission.schedule import Deadlines
from shardex.gateway.scheduler.routing.links import MAX_LINK_WAIT_S
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.chains import (
    IDLE_WINDOW_TIMEOUT_S,
    MAX_BATCH_INTERVAL_S,
    MAX_OVERLOAD_BATCH_INTERVAL_S,
    MAX_SHORT_OUTPUT_TOKEN_COUNT,
    MAX_STREAM_BATCH_INTERVAL_S,
    NEW_REQUEST_ROUTE_TIMEOUT_S,
    Chains,
)
from shardex.model.job import Sampling
from shardex.node.config import NodeConfig
from shardex.trust.identity import Role
from tests.gateway.test_router import create_router
from tests.virtual_time import run_in_virtual_time


class FakeAttempt:
    def __init__(self, _model, ticket, *_):
        self.ticket = ticket
        self.start = mock.Mock()


def create_chains(data_directory, router, is_saturated=False):
    admission = mock.Mock(is_saturated=is_saturated, is_idle=False)
    admission.get_reservation().schedule.base_latency_s = 0.0
    admission.compute_route_slack_s.return_value = 0.0
    auditor = mock.Mock(open_attempt=mock.Mock(side_effect=itertools.count()))
    auditor.replica_prober.unresponsive_ids = set()
    node = mock.Mock(data_directory=data_directory, config=NodeConfig(role=Role.GATEWAY, drafting="off"))
    node.registry.models.rows = {}
    return Chains(node, mock.Mock(), router, auditor, admission)


@pytest.mark.parametrize(
    ("model_count", "is_saturated", "max_tokens", "expected_interval_s"),
    [
        (3, True, 1, 0),
        (20, False, 1, MAX_BATCH_INTERVAL_S),
        (20, True, MAX_SHORT_OUTPUT_TOKEN_COUNT, MAX_OVERLOAD_BATCH_INTERVAL_S),
        (20, True, MAX_SHORT_OUTPUT_TOKEN_COUNT + 1, MAX_STREAM_BATCH_INTERVAL_S),
    ],
)
async def test_batch_interval_follows_the_active_models_and_the_output_length(
    model, tmp_path, monkeypatch, model_count, is_saturated, max_tokens, expected_interval_s
):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    route = mock.Mock(members=[MemberState("member")], linked_by_s=0.0)
    chains = create_chains(tmp_path, mock.Mock(select_route=mock.Mock(return_value=route)), is_saturated)
    request = mock.Mock(prompt_token_ids=[1], max_tokens=max_tokens, max_position_count=max_tokens)
    for _ in range(model_count):
        attempt = await chains.start_attempt(model._replace(manifest=mock.Mock()), request, [], (), 0, None)
    assert attempt.ticket.batch_interval_s == expected_interval_s


@pytest.mark.parametrize(("failure_count", "is_retry"), [(0, False), (1, True)])
async def test_attempt_after_a_failure_is_routed_as_a_retry(model, tmp_path, monkeypatch, failure_count, is_retry):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    select_route = mock.Mock(return_value=mock.Mock(members=[MemberState("member")], linked_by_s=0.0))
    chains = create_chains(tmp_path, mock.Mock(select_route=select_route))
    request = mock.Mock(prompt_token_ids=[1], max_tokens=1, max_position_count=1)
    await chains.start_attempt(model, request, [], (), failure_count, None)
    assert select_route.call_args.kwargs["is_retry"] == is_retry


@run_in_virtual_time
async def test_only_the_first_request_of_an_overload_waits_for_a_route(model, tmp_path):
    chains = create_chains(tmp_path, mock.Mock(select_route=mock.Mock(side_effect=OverloadedError("lag bound"))))
    loop, durations_s = asyncio.get_running_loop(), []
    for _ in range(20):
        started_at_s = loop.time()
        with pytest.raises(OverloadedError):
            await chains.start_attempt(
                model, mock.Mock(prompt_token_ids=[1], max_tokens=1, max_position_count=1), [], (), 0, None
            )
        durations_s.append(loop.time() - started_at_s)
        await asyncio.sleep(0.1)
    assert durations_s == pytest.approx([NEW_REQUEST_ROUTE_TIMEOUT_S] + [0] * 19, abs=0.01)


@pytest.fixture
def create_full_chains(model, tmp_path, monkeypatch):
    """Return a function that creates chains whose window is full for `duration_s`, and a function to send requests."""
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)

    def create(duration_s):
        loop, request_ids = asyncio.get_running_loop(), itertools.count()
        free_at_s = loop.time() + duration_s

        def select_route(*_, **__):
            if loop.time() < free_at_s:
                raise OverloadedError("lag bound")
            return mock.Mock(members=[MemberState("member")], linked_by_s=0.0)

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

        chains = create_chains(tmp_path, mock.Mock(select_route=select_route))
        chains.admission = AdmissionControl(Deadlines())
        return chains, send_request

    return create


@pytest.mark.parametrize("previous_members", [(), [MemberState("lost")]], ids=["new", "failover"])
@pytest.mark.parametrize("duration_s", [1.5, 5, 25])
@run_in_virtual_time
async def test_request_on_an_idle_chain_waits_for_a_full_window(create_full_chains, duration_s, previous_members):
    _, send_request = create_full_chains(duration_s)
    assert await send_request(previous_members=previous_members) == pytest.approx(duration_s, abs=0.01)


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
async def test_job_that_waits_for_a_larger_member_does_not_delay_smaller_ones(
    model, tmp_path, monkeypatch, is_failover
):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    router, directory = create_router(1)
    for member in directory.members.values():
        member.max_job_size = JobSize(1 << 20, 1 << 20)
    chains, loop = create_chains(tmp_path, router), asyncio.get_running_loop()
    model = model._replace(manifest=mock.Mock(manifest_id="model"))

    def start_attempt(max_tokens):
        request = mock.Mock(prompt_token_ids=[1], max_tokens=1, max_position_count=max_tokens)
        return chains.start_attempt(model, request, [], [MemberState("lost")] * 4 * is_failover, 0, None)

    large_task, started_at_s = asyncio.create_task(start_attempt(8000)), loop.time()
    await asyncio.sleep(0.1)
    await start_attempt(1)
    assert loop.time() < started_at_s + 0.15
    with pytest.raises(UnavailableError):
        await large_task


@run_in_virtual_time
async def test_request_waits_for_a_late_member_but_not_for_a_disconnected_one(model, tmp_path, monkeypatch):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    results = [UnavailableError("unreachable")] * 50 + [mock.Mock(members=[MemberState("member")], linked_by_s=0.0)]
    router = mock.Mock(select_route=mock.Mock(side_effect=results))
    chains = create_chains(tmp_path, router)
    request = mock.Mock(prompt_token_ids=[1], max_tokens=1, max_position_count=1)
    router.is_servable.return_value = False
    with pytest.raises(UnavailableError):
        await chains.start_attempt(model, request, [], (), 0, None)
    assert router.select_route.call_count == 1
    router.is_servable.return_value = True
    assert (await chains.start_attempt(model, request, [], (), 0, None)).ticket.member_ids == ["member"]


@pytest.mark.parametrize(
    ("max_tokens", "link_delay_s", "expected_wait_s"), [(4, 0.2, 0), (200, 0.2, 0.2), (200, math.inf, MAX_LINK_WAIT_S)]
)
@run_in_virtual_time
async def test_only_a_long_stream_waits_for_links(
    model, tmp_path, monkeypatch, max_tokens, link_delay_s, expected_wait_s
):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    loop = asyncio.get_running_loop()
    started_at_s = loop.time()
    route = mock.Mock(members=[MemberState("member")], linked_by_s=started_at_s + link_delay_s)
    chains = create_chains(tmp_path, mock.Mock(select_route=mock.Mock(return_value=route)))
    request = mock.Mock(prompt_token_ids=[1], max_tokens=max_tokens, max_position_count=max_tokens)
    await chains.start_attempt(model, request, [], (), 0, None)
    assert loop.time() - started_at_s == pytest.approx(expected_wait_s, abs=0.01)


@pytest.fixture
async def start_drafting_job(model, tmp_path, monkeypatch):
    """Return a function that starts a job whose second member has `spool_bytes`, and returns its ticket."""
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.SpeculativeAttempt", FakeAttempt)
    members = [MemberState(str(index)) for index in range(model.layout.block_count)]
    route = mock.Mock(members=members, linked_by_s=0.0)
    chains = create_chains(tmp_path, mock.Mock(select_route=mock.Mock(return_value=route)))
    chains.speculation = mock.Mock(compute_max_rejected_count=mock.Mock(return_value=400))
    request = GenerationRequest("request", "account", model.manifest, [1], 100, Sampling())

    async def start_job(spool_bytes, generated_ids=()):
        members[1].max_job_size = JobSize(1 << 30, spool_bytes)
        return (await chains.start_attempt(model, request, list(generated_ids), (), 0, None)).ticket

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
async def test_job_that_every_member_can_hold_can_fail_over(model, tmp_path, monkeypatch):
    monkeypatch.setattr("shardex.gateway.scheduler.running.chains.Attempt", FakeAttempt)
    router, directory = create_router(1)
    memory_bytes = max(size.memory_bytes for size in model.layout.list_job_sizes(1000, 1))
    for member in directory.members.values():
        member.max_job_size = JobSize(memory_bytes, 1 << 30)
    chains, model = create_chains(tmp_path, router), model._replace(manifest=mock.Mock(manifest_id="model"))
    request = GenerationRequest("request", "account", model.manifest, [1], 1000, Sampling())
    attempt = await chains.start_attempt(model, request, [2] * 500, [MemberState("lost")] * 4, 0, None)
    assert attempt.ticket.prompt_token_count == 501
