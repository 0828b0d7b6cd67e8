"""A buffered answer, or a stream's withheld tool call, whose member is convicted before it is sent."""

import asyncio
from unittest import mock

import pytest

from shardex.errors import UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.generation import Generation
from shardex.model.job import Sampling
from tests.gateway.test_generation import create_billing
from tests.virtual_time import run_in_virtual_time


class ConvictedChain:
    """Attempt `i` has member `i`, and adds two tokens with ID `i`. Attempt 2 has `convicted_index` convicted."""

    def __init__(self, model, convicted_index, released_count=0, is_ready=None, is_resumed=False):
        self.members, self.sources, self.output_ids, self.convicted_index = [], [], [], convicted_index
        request = GenerationRequest("request", "account", model.manifest, [1], 6, Sampling())
        chains = mock.Mock(start_attempt=self.start_attempt, failover_count=0)
        job = mock.Mock(prompt=None, compute_delivery_deadline_s=lambda _: 0.0)
        chains.admission.get_reservation.return_value = job
        chains.admission.wait_for_recomputation = mock.AsyncMock()
        chains.resumption.get_predecessors = lambda attempt: attempt.predecessors if is_resumed else ()
        sink = mock.Mock(
            is_local=False,
            is_buffered=not released_count,
            is_ready=is_ready,
            sent_count=0,
            watch_sent_count=lambda: None,
        )
        sink.end_output, sink.update_progress = mock.AsyncMock(), mock.AsyncMock()
        sink.add_token, sink.released_count = lambda token_id, _: self.output_ids.append(token_id), released_count
        sink.discard_tokens = lambda kept_count: self.output_ids.__delitem__(slice(kept_count, None))
        self.billing = create_billing()
        self.task = asyncio.create_task(Generation(request, model, chains, sink).run(self.billing, mock.AsyncMock()))

    async def start_attempt(self, _model, request, token_ids, _members, _failure_count, handle_token, source, *_):
        index = len(self.members)
        self.members.append(MemberState(str(index)))
        self.sources.append(source)
        attempt = mock.Mock(
            ended=asyncio.get_running_loop().create_future(), issued_at_s=0.0, members=self.members[-1:]
        )
        attempt.predecessors = [*source.predecessors, *source.members] if source else []
        for _ in range(2):
            handle_token(attempt, index)
        attempt.committed_count = len(token_ids)
        if index == 2 and self.convicted_index is not None:
            self.members[self.convicted_index].is_convicted = True
        attempt.ended.set_result(UnavailableError("lost") if len(token_ids) < request.max_tokens else None)
        return attempt


@pytest.mark.parametrize(
    ("convicted_index", "released_count", "expected_ids"),
    [
        (0, 0, [3, 3, 4, 4, 5, 5]),
        (1, 0, [0, 0, 3, 3, 4, 4]),
        (2, 0, [0, 0, 1, 1, 3, 3]),
        (1, 4, [0, 0, 1, 1, 2, 2]),
        (0, 2, [0, 0, 1, 1, 2, 2]),
        (1, 2, [0, 0, 3, 3, 4, 4]),
        (1, 3, [0, 0, 1, 3, 3, 4, 4]),
    ],
)
@run_in_virtual_time
async def test_unreleased_tokens_of_a_convicted_member_are_computed_again(
    model, convicted_index, released_count, expected_ids
):
    chain = ConvictedChain(model, convicted_index, released_count)
    await chain.task
    assert chain.output_ids == expected_ids
    assert chain.sources[2] and not any(chain.sources[3:4])  # No cache of a discarded token is resumed.


@run_in_virtual_time
async def test_unreleased_tokens_that_inherit_from_a_convicted_member_are_computed_again(model):
    chain = ConvictedChain(model, 0, released_count=2, is_resumed=True)
    await chain.task
    assert chain.output_ids == [0, 0, 3, 3, 4, 4]


@run_in_virtual_time
async def test_choice_fails_without_a_charge_if_its_member_is_convicted_while_it_waits(model):
    is_ready = asyncio.Event()
    chain = ConvictedChain(model, None, is_ready=is_ready)
    await asyncio.sleep(0.5)
    chain.members[0].is_convicted = True
    is_ready.set()
    with pytest.raises(UnavailableError, match="convicted"):
        await chain.task
    chain.billing.commit_record.assert_awaited_once_with(0, is_interim=False)
