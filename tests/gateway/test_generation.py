"""A request whose client leaves during full verification, whose members are full, or whose replica is slow."""

import asyncio
import gc
import weakref
from unittest import mock

import pytest

from shardex.chain.spool import Spool
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.generation import Generation
from shardex.model.job import Sampling
from tests.gateway.test_attempt import Chain
from tests.virtual_time import run_in_virtual_time


def create_billing():
    return mock.Mock(commit_record=mock.AsyncMock(return_value=mock.Mock(subsidized_job_count=0, loan_credit=0)))


@pytest.mark.parametrize("is_replaying", [False, True])
@run_in_virtual_time
async def test_abort_stops_the_work_of_full_verification(model, is_replaying):
    loop = asyncio.get_running_loop()
    attempt = mock.Mock(ended=loop.create_future(), committed_count=1)
    attempt.end = lambda error: attempt.ended.done() or attempt.ended.set_result(error)
    replay = loop.create_future()

    async def replay_tokens(*_):
        await replay

    chains = mock.Mock(start_attempt=mock.AsyncMock(return_value=attempt))
    chains.admission.get_reservation().prompt = None
    chains.auditor.judges.replay_tokens = replay_tokens
    billing = create_billing()
    request = GenerationRequest("request", "account", model.manifest, [1], 5, Sampling(), is_fully_verified=True)
    generation = Generation(request, model, chains, mock.Mock(is_buffered=True, sent_count=0))
    task = asyncio.create_task(generation.run(billing, mock.AsyncMock()))
    if is_replaying:
        attempt.end(None)
    await asyncio.sleep(1)
    generation.abort(UnavailableError("disconnected"))
    with pytest.raises(UnavailableError, match="disconnected"):
        await asyncio.wait_for(task, 1)
    assert replay.cancelled() == is_replaying
    billing.update_attempt.assert_called_once_with(mock.ANY, False, is_replaying)  # Whether its checks are forced.
    billing.commit_record.assert_awaited_once_with(0, is_interim=False)


@run_in_virtual_time
async def test_spare_time_of_a_token_excludes_the_time_before_admission(model):
    loop, admission = asyncio.get_running_loop(), AdmissionControl(Deadlines())
    request = GenerationRequest("request", "account", model.manifest, [1], 5, Sampling(), arrived_at_s=loop.time())
    await asyncio.sleep(0.5)  # Other schedulers refuse it.
    admission.admit_request(request, model)
    admission.get_reservation(request).network_s = 0.1
    sink, spare_times_s = mock.Mock(is_buffered=False, is_ready=None, end_output=mock.AsyncMock()), []
    sink.watch_sent_count = lambda: None

    async def start_attempt(_model, _request, _token_ids, _members, _failure_count, handle_token, *_):
        attempt = mock.Mock(ended=loop.create_future(), committed_count=1, issued_at_s=loop.time(), members=[])
        for _ in range(2):
            await asyncio.sleep(0.25)
            handle_token(attempt, 7)
            spare_times_s.append(sink.spare_s)
        attempt.ended.set_result(None)
        return attempt

    chains = mock.MagicMock(start_attempt=start_attempt, admission=admission)
    await Generation(request, model, chains, sink).run(create_billing(), mock.AsyncMock())
    assert spare_times_s == pytest.approx([2.1 - 0.75, 2.4 - 1.0])


@run_in_virtual_time
async def test_ended_request_does_not_refer_to_its_resumable_attempt(model):
    """The attempt refers to the request. A busy gateway collects such a cycle only after minutes."""
    admission, attempts = AdmissionControl(Deadlines()), weakref.WeakSet()
    request = GenerationRequest("request", "account", model.manifest, [1], 1, Sampling())
    admission.admit_request(request, model)
    sink = mock.Mock(is_buffered=False, is_ready=None, end_output=mock.AsyncMock(), watch_sent_count=lambda: None)

    async def start_attempt(_model, _request, _token_ids, _members, _failure_count, handle_token, *_):
        attempt = mock.Mock(ended=asyncio.Future(), committed_count=1, issued_at_s=0.0, members=[])
        attempts.add(attempt)
        handle_token(attempt, 7)
        attempt.ended.set_result(None)
        return attempt

    chains = mock.MagicMock(start_attempt=start_attempt, admission=admission)
    await (generation := Generation(request, model, chains, sink)).run(create_billing(), mock.AsyncMock())
    chains.reset_mock()
    sink.reset_mock()
    gc.collect()  # Mocks are cycles.
    assert generation.token_ids == [7] and not attempts


class FullChain:
    """Its members are full until `free_at_s`, except for the first attempt if `has_first_token`."""

    def __init__(self, model, has_first_token, free_at_s):
        self.loop = asyncio.get_running_loop()
        self.has_first_token, self.free_at_s = has_first_token, self.loop.time() + free_at_s
        self.request = GenerationRequest("request", "account", model.manifest, [1], 5, Sampling())
        self.admission = AdmissionControl(Deadlines())
        self.admission.admit_request(self.request, model)
        chains = mock.MagicMock(start_attempt=self.start_attempt, admission=self.admission, failover_count=0)
        chains.growth.wait_for_room = mock.AsyncMock(return_value=False)  # The members' reports are the only sign.
        sink = mock.Mock(is_buffered=False, is_ready=None, watch_sent_count=lambda: None, end_output=mock.AsyncMock())
        generation = Generation(self.request, model, chains, sink)
        self.task = asyncio.create_task(generation.run(create_billing(), mock.AsyncMock()))

    async def start_attempt(self, _model, _request, token_ids, _members, _failure_count, handle_token, *_):
        attempt = mock.Mock(ended=self.loop.create_future(), committed_count=0, issued_at_s=self.loop.time())
        attempt.members = [MemberState("member")]
        self.admission.planner.end_attempt(self.admission.get_reservation(self.request))
        if self.has_first_token and not token_ids:
            attempt.committed_count = 1
            handle_token(attempt, 7)
            attempt.ended.set_result(UnavailableError("disconnected"))
        else:
            attempt.ended.set_result(OverloadedError("full") if self.loop.time() < self.free_at_s else None)
        return attempt


@run_in_virtual_time
async def test_new_request_is_refused_at_once_by_full_members(model):
    with pytest.raises(OverloadedError, match="full"):
        await asyncio.wait_for(FullChain(model, False, 20).task, 0.1)


@run_in_virtual_time
async def test_running_stream_waits_for_a_full_replacement_and_precedes_new_requests(model):
    chain = FullChain(model, True, 20)
    await asyncio.sleep(10)
    with pytest.raises(OverloadedError, match="wait for a member"):
        chain.admission.admit_request(chain.request, model)
    await chain.task
    chain.admission.admit_request(chain.request, model)


@run_in_virtual_time
async def test_mass_failover_is_spread_over_the_time_that_streams_can_spare(model):
    loop, admission = asyncio.get_running_loop(), AdmissionControl(Deadlines())
    failed_at_s, waits_s = loop.time(), {}

    async def start_attempt(_model, request, token_ids, _members, _failure_count, handle_token, *_):
        attempt = mock.Mock(ended=loop.create_future(), committed_count=1, issued_at_s=loop.time(), members=[])
        attempt.members, attempt.ticket = [MemberState("member")], mock.Mock(is_retained=False)
        job = admission.get_reservation(request)
        admission.planner.prepare_attempt(job, len(token_ids), 0)
        admission.planner.start_attempt(job, [MemberState(str(index)) for index in range(4)], loop.time())
        if token_ids:
            waits_s[request.request_id] = loop.time() - failed_at_s
            loop.call_later(1, handle_token, attempt, 7)
            loop.call_later(50, attempt.ended.set_result, None)
        else:
            for _ in range(request.max_tokens // 2):
                handle_token(attempt, 7)
            admission.planner.end_attempt(job)
            attempt.ended.set_result(UnavailableError("disconnected"))
        return attempt

    chains = mock.MagicMock(start_attempt=start_attempt, admission=admission, failover_count=0)
    generations, timer = {}, asyncio.create_task(admission.run())
    for request_id in ["first", "aborted", "ahead", "urgent"]:
        request = GenerationRequest(
            request_id,
            "",
            model.manifest,
            [1] * (8000 if request_id == "first" else 1),
            4 if request_id == "urgent" else 200,
            Sampling(),
        )
        admission.admit_request(request, model)
        generations[request_id] = Generation(
            request, model, chains, mock.Mock(is_buffered=False, is_ready=None, watch_sent_count=lambda: None)
        )
    loop.call_later(0.5, generations["aborted"].abort, UnavailableError("aborted"))
    billing = create_billing()
    await asyncio.gather(
        *(each.run(billing, mock.AsyncMock()) for each in generations.values()), return_exceptions=True
    )
    # Prompts that take 1 s show pressure, so the stream that is ahead also waits for the urgent one.
    assert waits_s == pytest.approx({"first": 0, "ahead": 1.3, "urgent": 0.3}, abs=0.11)
    assert admission.planner.has_recomputation_room() and not timer.done()


@run_in_virtual_time
async def test_requests_that_wait_for_a_replica_do_not_close_their_model(model, tmp_path):
    admission, spool = AdmissionControl(Deadlines()), Spool(tmp_path, 1 << 20)
    members, timer = [MemberState(str(index)) for index in range(4)], asyncio.create_task(admission.run())

    async def start_attempt(_model, request, _token_ids, _members, _failure_count, _handle_token, _source, select, *_):
        chain = Chain(model, spool, False, select_token=select)
        admission.planner.start_attempt(admission.get_reservation(request), members, asyncio.get_running_loop().time())
        asyncio.get_running_loop().call_later(0.01, chain.run_step)
        return chain.attempt

    chains = mock.Mock(start_attempt=start_attempt, admission=admission)
    selector = mock.Mock(select_token=mock.Mock(side_effect=lambda *_: asyncio.Event().wait()))
    generations = []
    for request_id in ("first", "second"):
        request = GenerationRequest(request_id, "alice", model.manifest, [1], 2, Sampling(), selector=selector)
        admission.admit_request(request, model)
        generations.append(Generation(request, model, chains, mock.Mock(is_buffered=True, sent_count=0)))
    results = asyncio.gather(
        *(each.run(create_billing(), mock.AsyncMock()) for each in generations), return_exceptions=True
    )
    await asyncio.sleep(10)
    assert selector.select_token.call_count == 2
    admission.admit_request(
        GenerationRequest("plain", "bob", model.manifest, [1], 2, Sampling()), model, 0, lambda _: members
    )
    assert not timer.done()
    for generation in generations:
        generation.abort(UnavailableError("disconnected"))
    assert [str(result) for result in await results] == ["disconnected"] * 2


async def run_full_verification(model, mismatch_interval, stop_index=None, replay_duration_s=0.0):
    """The replicas' token at each index is that index. Return the output, and the mocked chains."""
    request = GenerationRequest("request", "account", model.manifest, [1], 2000, Sampling(), is_fully_verified=True)
    output_ids = []

    def add_token(token_id):
        output_ids.append(token_id)
        return token_id != stop_index

    async def start_attempt(_model, _request, token_ids, _members, _failure_count, handle_token, *_):
        attempt = mock.Mock(ended=asyncio.get_running_loop().create_future(), committed_count=1, issued_at_s=0.0)
        attempt.members, attempt.ticket.batch_interval_s = [], 0.0
        for index in range(len(token_ids), request.max_tokens):
            token_ids.append(index if (index + 1) % mismatch_interval else -1)
        attempt.ended.set_result(None)
        return attempt

    async def replay_tokens(_model, _prompt_ids, token_ids, _sampling):
        await asyncio.sleep(replay_duration_s)
        return list(range(len(token_ids)))

    chains = mock.Mock(start_attempt=mock.AsyncMock(side_effect=start_attempt), failover_count=0)
    chains.admission.get_reservation().prompt = None
    chains.auditor.judges.replay_tokens = mock.AsyncMock(side_effect=replay_tokens)
    sink = mock.Mock(is_buffered=True, is_ready=None, add_token=add_token, discard_tokens=output_ids.clear)
    sink.end_output = mock.AsyncMock()
    sink.watch_sent_count.return_value = None
    await Generation(request, model, chains, sink).run(create_billing(), mock.AsyncMock())
    return output_ids, chains


@pytest.mark.parametrize(
    ("mismatch_interval", "stop_index", "max_attempt_count", "max_replay_count"),
    [(1, None, 16, 2000), (1, 777, 15, 778), (100, None, 20, 20)],
)
@run_in_virtual_time
async def test_full_verification_completes_however_many_tokens_are_replaced(
    model, mismatch_interval, stop_index, max_attempt_count, max_replay_count
):
    output_ids, chains = await run_full_verification(model, mismatch_interval, stop_index)
    assert output_ids == list(range(stop_index + 1 if stop_index else 2000))
    assert chains.start_attempt.call_count <= max_attempt_count
    assert chains.auditor.judges.replay_tokens.call_count <= max_replay_count


@run_in_virtual_time
async def test_replays_that_add_tokens_share_one_timeout(model):
    started_at_s = asyncio.get_running_loop().time()
    with pytest.raises(UnavailableError, match="no verdict"):
        await run_full_verification(model, 1, replay_duration_s=1.0)
    assert 120 < asyncio.get_running_loop().time() - started_at_s < 140
    assert len((await run_full_verification(model, 100, replay_duration_s=100.0))[0]) == 2000
