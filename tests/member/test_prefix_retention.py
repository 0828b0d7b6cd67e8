"""A prefix is retained for longer if it saves more work per byte."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.chain.messages import Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket
from shardex.member.job import Job, LoadedBlock
from shardex.member.prefixes import FAILED_JOB_RETENTION_S, Prefixes
from shardex.member.rebuilding import rebuild_cache
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize(
    ("parameter_count", "position_size_bytes", "expected_retention_s"),
    [(200_000, 2048, 120), (10_000_000, 10_000, 1000), (2_000_000_000, 100_000, 1800)],
)
@run_in_virtual_time
async def test_prefix_expires_by_its_work_per_byte(parameter_count, position_size_bytes, expected_retention_s):
    layout = mock.Mock(parameter_counts=[parameter_count], position_sizes_bytes=[position_size_bytes])
    layout.compute_job_memory_bytes.return_value = position_size_bytes
    job, prefixes = mock.Mock(loaded=LoadedBlock(None, 0, None, layout)), Prefixes(mock.Mock(), None)
    job.ticket.is_resumed = False
    job.computed_count = job.ticket.prompt_token_count = 1
    prefixes.end_job(job, None)
    for delay_s, expected_size_bytes in [(expected_retention_s - 1, position_size_bytes), (2, 0)]:
        await asyncio.sleep(delay_s)
        prefixes.discard_unusable([job.loaded])
        assert prefixes.size_bytes == expected_size_bytes


def test_edges_of_a_retained_prefix_expire_only_with_it(tmp_path):
    layout = mock.Mock(parameter_counts=[1], position_sizes_bytes=[1], compute_job_memory_bytes=lambda *_: 1)
    job, spool = mock.Mock(loaded=LoadedBlock(None, 0, None, layout)), Spool(tmp_path, 1 << 20)
    job.ticket.ticket_id, job.ticket.is_resumed, prefixes = b"ticket", False, Prefixes(spool, None)
    spool.extend_edge(b"ticket", 0, b"rows")
    spool.close_segment()
    job.computed_count = job.ticket.prompt_token_count = 1
    prefixes.end_job(job, None)
    assert prefixes.expire_tickets(0, []) == [b"ticket"]
    assert spool.get_edge_size_bytes(b"ticket", 0) == 4
    prefixes.discard_unusable([])
    assert spool.used_bytes == 0


def create_job(loaded, ticket_id, computed_count, may_be_resumed, prefix_ticket_id=b""):
    ticket = Ticket(ticket_id, "", 101 if prefix_ticket_id else 50, 400, Sampling(), [], [], [])
    if prefix_ticket_id:
        ticket = replace(ticket, cached_token_count=100, prefix_ticket_id=prefix_ticket_id, prefix_digests=(b"",))
    counts = {"computed_count": computed_count, "received_count": computed_count}
    return mock.Mock(ticket=ticket, loaded=loaded, may_be_resumed=may_be_resumed, **counts)


@run_in_virtual_time
async def test_small_cache_is_kept_only_after_a_failure_and_counts_once_while_it_is_resumed():
    loaded = LoadedBlock(None, 0, None, mock.Mock(compute_job_memory_bytes=lambda _, token_count, __: token_count))
    prefixes = Prefixes(mock.Mock(), None)
    prefixes.end_job(create_job(loaded, b"finished", 100, False), None)
    assert prefixes.size_bytes == 0
    prefixes.end_job(create_job(loaded, b"failed", 100, True), None)
    # The first resumed job fails before its token, so the second needs the same cache.
    for computed_count, expected_size_bytes in [(100, 100), (200, 0)]:
        prefixes.share_memory(job := create_job(loaded, b"resumed", computed_count, False, b"failed"))
        assert prefixes.size_bytes == 1
        prefixes.end_job(job, None)
        assert prefixes.size_bytes == expected_size_bytes
    prefixes.end_job(create_job(loaded, b"abandoned", 100, True), None)
    for delay_s, expected_size_bytes in [(FAILED_JOB_RETENTION_S - 1, 100), (2, 0)]:
        await asyncio.sleep(delay_s)
        prefixes.discard_unusable([loaded])
        assert prefixes.size_bytes == expected_size_bytes


async def test_step_that_arrives_during_a_rebuild_waits_for_its_end():
    layout = mock.Mock(row_sizes_bytes=[1] * 5, fetch_token_count=1000, block_count=4)
    ticket = Ticket(b"resumed", "", 101, 400, Sampling(), [], [], [True] * 5, cached_token_count=100)
    gateway = mock.Mock(call=mock.AsyncMock(return_value=bytes(100)))
    job = Job(ticket, b"", LoadedBlock(None, 1, mock.Mock(), layout), gateway, None)
    job.cache, job.computed_count = mock.Mock(), 0

    def run_steps(_):
        job.accept_step(Step(b"resumed", 100, b"x"))
        job.take_prompt_step(job.count_pending_prompt_rows())
        job.complete_cached_step()

    await rebuild_cache(job, mock.Mock(), run_steps)
    job.end_restoring()
    assert (job.computed_count, [step.payload for step in job.pending_steps]) == (100, [b"x"])
