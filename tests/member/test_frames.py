"""A wrong step fails only its own job, and never reaches the block."""

import asyncio
import math
import random
import time
from unittest import mock

import pytest

from shardex.chain.frames import create_frame, list_steps
from shardex.chain.hop_times import HopTimes
from shardex.chain.messages import FailureCause, JobFailed, Step
from shardex.errors import LeaseExpiredError, RevokedError
from shardex.member.hop_meter import HopMeter
from tests.member.test_reservations import compute_prompt, create_member, model  # noqa: F401

PROMPT_TOKEN_COUNT = 3


@pytest.fixture
async def member(create_member):  # noqa: F811
    """A member with five streams, which has sent nothing since their prompts."""
    member = create_member()
    member.jobs = [member.start_job(PROMPT_TOKEN_COUNT, 10) for _ in range(5)]
    await compute_prompt(member.jobs[-1])
    member.gateway.reset_mock()
    return member


async def run_frame(member, steps, source=None):
    """Return the frames that the member sends, and the causes of its failures by ticket ID."""
    member.gateway.reset_mock()
    member.runner._handle_frame(source or member.gateway, create_frame(1, steps))
    for _ in range(10):
        await asyncio.sleep(0)
    messages = [call.args[0] for call in member.gateway.send.call_args_list]
    causes = {message.ticket_id: message.cause for message in messages if isinstance(message, JobFailed)}
    return [call.args[0] for call in member.gateway.queue_message.call_args_list], causes


def list_next_steps(member):
    return [Step(job.ticket.ticket_id, job.received_count, member.row) for job in member.jobs]


async def test_frame_runs_in_one_pass_and_one_write_and_leaves_as_one_frame(member):
    executor = member.jobs[0].block._executor
    with (
        mock.patch.object(executor, "run_pass", wraps=executor.run_pass) as run_pass,
        mock.patch.object(member.spool, "_write_record", wraps=member.spool._write_record) as write_record,
    ):
        (frame,), causes = await run_frame(member, list_next_steps(member))
    assert (run_pass.call_count, write_record.call_count, causes) == (1, 1, {})
    assert list(frame.ticket_ids) == [job.ticket.ticket_id for job in member.jobs]


async def test_flood_of_frames_does_not_block_the_event_loop(member, monkeypatch):
    monkeypatch.setattr("shardex.member.batcher.get_monotonic_s", lambda: 1e9)
    for _ in range(4):
        member.runner._handle_frame(member.gateway, create_frame(1, list_next_steps(member)))
    assert {(job.computed_count, job.received_count) for job in member.jobs} == {(4, 7)}


FAULTS = {
    "earlier position": lambda step: setattr(step, "position", step.position - 1),
    "later position": lambda step: setattr(step, "position", step.position + 1),
    "no row": lambda step: setattr(step, "payload", b""),
    "two rows": lambda step: setattr(step, "payload", step.payload * 2),
    "partial row": lambda step: setattr(step, "payload", step.payload + b"x"),
    "NaN": lambda step: setattr(step, "payload", b"\xff" * len(step.payload)),
}


@pytest.mark.parametrize("seed", range(20))
async def test_wrong_steps_fail_only_their_jobs(member, seed):
    generator, steps = random.Random(seed), list_next_steps(member)
    wrong_steps = generator.sample(steps, generator.randrange(1, 4))
    for step in wrong_steps:
        FAULTS[generator.choice(list(FAULTS))](step)
    wrong_ids = [step.ticket_id for step in wrong_steps]
    (frame,), causes = await run_frame(member, [*steps, Step(b"unknown", 0, member.row)])
    assert causes == dict.fromkeys(wrong_ids, FailureCause.INPUT)
    assert list(frame.ticket_ids) == [step.ticket_id for step in steps if step.ticket_id not in wrong_ids]


async def test_rows_are_checked_at_the_offsets_at_which_they_run(member):
    """The matrix has three valid rows, but the victim's step starts in the middle of one."""
    victim_id, offset, matrix = member.jobs[0].ticket.ticket_id, 2, member.row * 3
    shifted_row = matrix[offset : offset + len(member.row)]
    assert not member.jobs[0].block.is_admissible(shifted_row)
    payloads = {b"a": matrix[:offset], victim_id: shifted_row, b"b": matrix[offset + len(member.row) :]}
    steps = [Step(ticket_id, PROMPT_TOKEN_COUNT, payload) for ticket_id, payload in payloads.items()]
    assert await run_frame(member, steps) == ([], {victim_id: FailureCause.INPUT})


async def test_replayed_frame_fails_its_jobs_and_no_other(member):
    steps = list_next_steps(member)
    await run_frame(member, steps[:2])
    (frame,), causes = await run_frame(member, steps)
    assert causes == {step.ticket_id: FailureCause.INPUT for step in steps[:2]}
    assert [step.position for step in list_steps(frame)] == [PROMPT_TOKEN_COUNT] * 3


async def test_frame_from_another_connection_is_ignored(member):
    assert await run_frame(member, list_next_steps(member), mock.Mock()) == ([], {})
    assert {job.received_count for job in member.jobs} == {PROMPT_TOKEN_COUNT}


@pytest.mark.parametrize(
    ("error_type", "cause"), [(RevokedError, FailureCause.BUSY), (LeaseExpiredError, FailureCause.NO_LEASE)]
)
async def test_no_step_of_an_untrusted_manifest_runs(member, error_type, cause):
    member.runner._node.trust.require.side_effect = error_type("untrusted")
    frames, causes = await run_frame(member, list_next_steps(member))
    assert (frames, list(causes.values())) == ([], [cause] * 5)


@pytest.mark.parametrize("is_regular", [False, True])
async def test_cpu_clock_is_not_read_between_a_pass_and_its_frame(member, monkeypatch, is_regular):
    sent_counts, steps = [], list_next_steps(member)
    member.runner._batcher._frame_ended_at_s = -math.inf if is_regular else math.inf
    (destination := member.jobs[0].destination).reset_mock()
    monkeypatch.setattr(time, "thread_time", lambda: sent_counts.append(destination.flush.call_count) or 0.0)
    await run_frame(member, steps)
    assert sent_counts == [0, 1]


async def test_member_reports_its_hop_since_the_previous_report(member):
    for _ in range(2):
        member.runner._meter._report_at_s = 0.0
        await run_frame(member, list_next_steps(member))
    (report,) = [call.args[0] for call in member.gateway.send.call_args_list if isinstance(call.args[0], HopTimes)]
    assert (report.frame_count, report.pass_count, report.decode_row_count, report.prompt_row_count) == (1, 1, 5, 0)
    assert report.cached_position_count == 5 * (PROMPT_TOKEN_COUNT + 1)
    assert min(report.queued_s, report.compute_s, report.spool_s) > 0
    assert member.runner._meter.get_totals().prompt_row_count == 5 * PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("clock_offset_s", [-500.0, 0.0, 1e6])
def test_link_time_does_not_depend_on_the_offset_between_the_clocks(clock_offset_s):
    meter, source = HopMeter(), mock.Mock(read_min_round_trip_s=lambda: 0.04)
    for index, delay_s in enumerate([0.02, 0.05, 0.02]):
        source.received_at_s = 1000 + index / 10 + delay_s
        meter.record_frame(source, 1000 + index / 10 + clock_offset_s)
    assert meter.current.link_s == pytest.approx(0.09, abs=0.001)
