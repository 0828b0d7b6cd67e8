"""A burst at an idle scheduler whose members share its machine."""

import asyncio
import contextlib
import time
from unittest import mock

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time

BURST_COUNT = 60


async def offer_burst(model, prompt_s, round_trip_s):
    """Return how long each admitted request waited. Each request has its own members."""
    admission, loop = AdmissionControl(Deadlines()), asyncio.get_running_loop()
    waits_s, started_at_s = [], loop.time()

    async def run_request(index):
        members = [MemberState(f"{index}/{block_index}") for block_index in range(model.layout.block_count)]
        for member in members:
            member.round_trip_s = round_trip_s
        request = GenerationRequest(f"{index}", f"{index}", model.manifest, [1] * 1000, 1, Sampling())
        with contextlib.suppress(OverloadedError):
            await admission.wait_for_admission(lambda: admission.admit_request(request, model, 0, lambda _: members))
            waits_s.append(loop.time() - started_at_s)
            await asyncio.sleep(prompt_s)
            admission.record_token(admission.get_reservation(request), loop.time() - prompt_s)

    await asyncio.gather(*map(run_request, range(BURST_COUNT)))
    return waits_s


@pytest.mark.parametrize(
    ("prompt_s", "round_trip_s", "expected_count", "max_wait_s"),
    [
        (0.04, 0.0, BURST_COUNT, 0.2),
        (3.0, 0.0, 9, 0.0),
        (1.0, 0.04, BURST_COUNT, 0.0),
    ],
    ids=["idle-cores", "slow-cores", "remote-members"],
)
@run_in_virtual_time
async def test_burst_is_admitted_as_fast_as_its_prompts_end(model, prompt_s, round_trip_s, expected_count, max_wait_s):
    loop = asyncio.get_running_loop()
    with mock.patch.object(time, "clock_gettime", lambda _: loop.time()):
        waits_s = await offer_burst(model, prompt_s, round_trip_s)
    assert len(waits_s) == expected_count
    assert max(waits_s) <= max_wait_s
