"""A prefix is retained for longer if it saves more work per byte."""

import asyncio
from unittest import mock

import pytest

from shardex.chain.spool import Spool
from shardex.member.job import LoadedBlock
from shardex.member.prefixes import Prefixes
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
    prefixes.retain_job(job, None)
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
    prefixes.retain_job(job, None)
    assert prefixes.expire_tickets(0, []) == [b"ticket"]
    assert spool.get_edge_size_bytes(b"ticket", 0) == 4
    prefixes.discard_unusable([])
    assert spool.used_bytes == 0
