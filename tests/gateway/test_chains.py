import asyncio
import itertools
import math
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.admission.control import AdmissionControl
from shardex.gateway.admission.schedule import Deadlines
from shardex.gateway.request import GenerationRequest
from shardex.gateway.routing.directory import MemberState
from shardex.gateway.routing.router import MAX_LINK_WAIT_S
from shardex.gateway.running.chains import (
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
    admission = mock.Mock(is_saturated=is_saturated)
    admission.get_reservation().schedule.base_latency_s = 0.0
    admission.compute_route_slack_s.return_value = 0.0
    auditor = mock.Mock(open_attempt=mock.Mock(side_effect=itertools.count()))
    node = mock.Mock(data_directory=data_directory, config=NodeConfig(role=Role.GATEWAY, drafting="off"))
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
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
    route = mock.Mock(members=[MemberState("member")], linked_by_s=0.0)
    chains = create_chains(tmp_path, mock.Mock(select_route=mock.Mock(return_value=route)), is_saturated)
    request = mock.Mock(prompt_token_ids=[1], max_tokens=max_tokens, max_position_count=max_tokens)
    for _ in range(model_count):
        attempt = await chains.start_attempt(model._replace(manifest=mock.Mock()), request, [], (), 0, None)
    assert attempt.ticket.batch_interval_s == expected_interval_s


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


@pytest.mark.parametrize(
    "full_duration_s",
    [
        1.5,
        pytest.param(
            5,
            marks=pytest.mark.xfail(
                strict=True,
                raises=OverloadedError,
                reason="window-refusals: a sole holder takes no job while a check of several seconds fills its window",
            ),
        ),
    ],
)
@run_in_virtual_time
async def test_request_on_an_idle_chain_waits_for_a_full_window(model, tmp_path, monkeypatch, full_duration_s):
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
    loop = asyncio.get_running_loop()
    free_at_s = loop.time() + full_duration_s

    def select_route(*_, **__):
        if loop.time() < free_at_s:
            raise OverloadedError("lag bound")
        return mock.Mock(members=[MemberState("member")], linked_by_s=0.0)

    chains = create_chains(tmp_path, mock.Mock(select_route=select_route))
    chains.admission = AdmissionControl(Deadlines())
    request = GenerationRequest("request", "account", model.manifest, [1] * 16, 1, Sampling())
    chains.admission.admit_request(request, model, 1)
    assert (await chains.start_attempt(model, request, [], (), 0, None)).ticket.member_ids == ["member"]


@pytest.mark.parametrize("is_failover", [False, True])
@run_in_virtual_time
async def test_job_that_waits_for_a_larger_member_does_not_delay_smaller_ones(
    model, tmp_path, monkeypatch, is_failover
):
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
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
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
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
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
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
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
    monkeypatch.setattr("shardex.gateway.running.chains.SpeculativeAttempt", FakeAttempt)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="drafts-refuse-request-that-fits: gateways know no spool's free space"
)
async def test_drafts_leave_room_for_a_second_job_that_fits(model, start_drafting_job):
    limit_bytes = 4 * compute_spool_bytes(model)
    tickets = [await start_drafting_job(limit_bytes) for _ in range(2)]
    assert sum(compute_spool_bytes(model, ticket.max_rejected_count) for ticket in tickets) <= limit_bytes


@pytest.mark.xfail(
    strict=True,
    raises=UnavailableError,
    reason="failover-outgrows-member-limit: a failover reserves its generated tokens as prompt rows too",
)
@run_in_virtual_time
async def test_job_that_every_member_can_hold_can_fail_over(model, tmp_path, monkeypatch):
    monkeypatch.setattr("shardex.gateway.running.chains.Attempt", FakeAttempt)
    router, directory = create_router(1)
    memory_bytes = max(size.memory_bytes for size in model.layout.list_job_sizes(1000, 1))
    for member in directory.members.values():
        member.max_job_size = JobSize(memory_bytes, 1 << 30)
    chains, model = create_chains(tmp_path, router), model._replace(manifest=mock.Mock(manifest_id="model"))
    request = GenerationRequest("request", "account", model.manifest, [1], 1000, Sampling())
    attempt = await chains.start_attempt(model, request, [2] * 500, [MemberState("lost")] * 4, 0, None)
    assert attempt.ticket.prompt_token_count == 501
