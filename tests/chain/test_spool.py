import collections
import errno
import os
import random
import time

import pytest

from shardex.chain import spool as spool_module
from shardex.chain.spool import Spool
from shardex.errors import NotFoundError, OverloadedError, UnavailableError
from shardex.member.prefixes import Prefixes

QUOTA_BYTES = 1 << 16
FIRST, SECOND = b"1" * 16, b"2" * 16


def get_disk_usage_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


def write_ticket(spool, ticket_id, payload):
    spool.reserve(ticket_id, len(payload))
    spool.append_parts([(ticket_id, 1, payload)])
    spool.end_ticket(ticket_id)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("min_private_size_bytes", [200, 400, 1000])
async def test_unreleased_edges_survive_restarts(tmp_path, monkeypatch, seed, min_private_size_bytes):
    monkeypatch.setattr(spool_module, "MIN_PRIVATE_RESERVATION_BYTES", 0)
    monkeypatch.setattr(spool_module, "MIN_PRIVATE_RECORD_SIZE_BYTES", min_private_size_bytes)
    generator = random.Random(seed)
    spool, edges, running_ids = Spool(tmp_path, QUOTA_BYTES * 4), {}, []
    for _ in range(300):
        action = generator.choices(["start", "append", "release", "restart"], [3, 10, 2, 0.3])[0]
        if action == "start":
            running_ids.append(generator.randbytes(16))
            spool.reserve(running_ids[-1], 100)
            edges[running_ids[-1]] = collections.defaultdict(bytes)
        elif action == "append" and running_ids:
            parts = [
                (generator.choice(running_ids), generator.randrange(2), generator.randbytes(200)) for _ in range(3)
            ]
            spool.append_parts(parts)
            for ticket_id, edge_index, payload in parts:
                edges[ticket_id][edge_index] += payload
        elif action == "release" and running_ids:
            ticket_id = running_ids.pop(generator.randrange(len(running_ids)))
            spool.release_ticket(ticket_id)
            del edges[ticket_id]
        elif action == "restart":
            spool.close_segment()
            spool, running_ids = Spool(tmp_path, QUOTA_BYTES * 4), []
    assert edges
    for ticket_id, tensors in edges.items():
        for edge_index, tensor in tensors.items():
            size_bytes = generator.randint(1, len(tensor))
            assert await spool.read_edge(ticket_id, edge_index, size_bytes) == tensor[:size_bytes]


async def test_prefix_is_served_after_a_power_cut_at_any_offset(tmp_path):
    spool = Spool(tmp_path, QUOTA_BYTES)
    spool.reserve(FIRST, 20)
    spool.append_parts([(FIRST, 1, b"a" * 10)])
    first_size_bytes = get_disk_usage_bytes(tmp_path)
    spool.append_parts([(FIRST, 1, b"b" * 10)])
    spool.close_segment()
    (path,) = tmp_path.iterdir()
    content = path.read_bytes()
    for size_bytes in range(len(content)):
        path.write_bytes(content[:size_bytes])
        spool = Spool(tmp_path, QUOTA_BYTES)
        with pytest.raises(NotFoundError):
            await spool.read_edge(FIRST, 1, 20)
        if size_bytes >= first_size_bytes:
            assert await spool.read_edge(FIRST, 1, 10) == b"a" * 10


async def test_full_spool_refuses_jobs_instead_of_dropping_evidence_of_any_age(tmp_path, monkeypatch):
    spool = Spool(tmp_path, QUOTA_BYTES)
    write_ticket(spool, FIRST, bytes(40_000))
    with pytest.raises(OverloadedError, match="max_spool_bytes"):
        spool.reserve(SECOND, 40_000)
    assert len(await spool.read_edge(FIRST, 1, 40_000)) == 40_000
    now_s = time.monotonic()
    with monkeypatch.context() as patch, pytest.raises(OverloadedError):
        patch.setattr(time, "monotonic", lambda: now_s + 100 * 86400)
        spool.reserve(SECOND, 40_000)
    assert len(await spool.read_edge(FIRST, 1, 40_000)) == 40_000
    spool.release_ticket(FIRST)
    write_ticket(spool, SECOND, bytes(40_000))
    assert get_disk_usage_bytes(tmp_path) == spool.used_bytes <= QUOTA_BYTES


def test_released_bytes_leave_the_disk(tmp_path):
    spool = Spool(tmp_path, QUOTA_BYTES)
    write_ticket(spool, FIRST, bytes(100))
    spool.release_ticket(FIRST)
    spool.close_segment()
    assert get_disk_usage_bytes(tmp_path) == spool.used_bytes == 0


async def test_full_disk_fails_one_batch_only(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    spool = Spool(tmp_path, QUOTA_BYTES)
    write_ticket(spool, FIRST, b"kept")
    with monkeypatch.context() as patch:
        patch.setattr(os, "write", fail_write)
        with pytest.raises(UnavailableError, match="No space"):
            write_ticket(spool, SECOND, b"lost")
    write_ticket(spool, b"3" * 16, b"later")
    assert (await spool.read_edge(FIRST, 1, 4), await spool.read_edge(b"3" * 16, 1, 5)) == (b"kept", b"later")
    spool.close_segment()


async def test_expiry_and_release_spare_retained_and_running_tickets(tmp_path):
    spool = Spool(tmp_path, QUOTA_BYTES)
    for ticket_id in (FIRST, SECOND):
        write_ticket(spool, ticket_id, bytes(QUOTA_BYTES // 4))
    spool.reserve(b"running", 1)
    spool.append_parts([(b"running", 1, b"x")])
    prefixes = Prefixes(spool, None)
    prefixes.expire_tickets(1000, [FIRST])
    assert await spool.read_edge(SECOND, 1, 1) == b"\0"
    prefixes.expire_tickets(0, [FIRST])
    prefixes.release_ticket(FIRST)
    with pytest.raises(NotFoundError):
        await spool.read_edge(SECOND, 1, 1)
    assert [await spool.read_edge(ticket_id, 1, 1) for ticket_id in (FIRST, b"running")] == [b"\0", b"x"]
    prefixes.expire_tickets(0, [])
    assert spool.get_edge_size_bytes(FIRST, 1) == 0
    spool.close_segment()


async def test_extended_edge_survives_a_restart_and_stays_within_the_quota(tmp_path):
    for payload in (b"first", b"second"):
        spool = Spool(tmp_path, QUOTA_BYTES)
        spool.extend_edge(FIRST, 0, payload)
        spool.close_segment()
    with pytest.raises(OverloadedError):
        spool.extend_edge(FIRST, 0, bytes(QUOTA_BYTES))
    assert await spool.read_edge(FIRST, 0, spool.get_edge_size_bytes(FIRST, 0)) == b"firstsecond"
    assert get_disk_usage_bytes(tmp_path) == spool.used_bytes


async def test_long_stream_does_not_keep_the_prompts_of_released_jobs(tmp_path):
    spool, prompt = Spool(tmp_path, 1 << 30), random.Random(0).randbytes(200_000)
    ticket_ids = [bytes([index]) * 16 for index in range(20)]
    for index, ticket_id in enumerate(ticket_ids):
        spool.reserve(ticket_id, 2 * len(prompt))
        spool.append_parts([(ticket_id, 1, prompt), *((each, 1, b"row") for each in ticket_ids[:index])])
    long_id = ticket_ids.pop(-3)
    spool.discard_tail(long_id, 1, 1)
    spool.append_parts([(long_id, 1, prompt[:10_000])])
    for ticket_id in ticket_ids:
        spool.release_ticket(ticket_id)
    spool.end_ticket(long_id)
    assert get_disk_usage_bytes(tmp_path) == spool.used_bytes < 1.1 * len(prompt)
    spool.close_segment()
    expected = prompt + b"rowro" + prompt[:10_000]
    assert await Spool(tmp_path, 1 << 30).read_edge(long_id, 1, len(expected)) == expected


async def test_reused_file_has_only_its_new_ticket_also_after_a_restart(tmp_path):
    spool, prompts = Spool(tmp_path, 1 << 30), {FIRST: b"a" * 300_000, SECOND: b"b" * 200_000}
    for ticket_id, prompt in prompts.items():
        spool.release_ticket(FIRST)
        spool.reserve(ticket_id, len(prompt))
        spool.append_parts([(ticket_id, 1, prompt)])
    assert (len(list(tmp_path.iterdir())), get_disk_usage_bytes(tmp_path)) == (1, spool.used_bytes)
    for reader in (spool, Spool(tmp_path, 1 << 30)):
        assert reader.get_edge_size_bytes(FIRST, 1) == 0
        assert await reader.read_edge(SECOND, 1, reader.get_edge_size_bytes(SECOND, 1)) == prompts[SECOND]


def test_spools_that_share_a_disk_refuse_jobs_before_it_is_full(tmp_path, monkeypatch):
    def measure_disk_usage(_):
        used_bytes = sum(map(get_disk_usage_bytes, tmp_path.iterdir()))
        return QUOTA_BYTES, used_bytes, QUOTA_BYTES - used_bytes

    monkeypatch.setattr(spool_module.shutil, "disk_usage", measure_disk_usage)
    monkeypatch.setattr(spool_module, "_DISK_MEASUREMENT_INTERVAL_S", 0)
    first, second = (Spool(tmp_path / name, QUOTA_BYTES) for name in "ab")
    write_ticket(first, FIRST, bytes(32_000))
    with pytest.raises(OverloadedError, match="the disk allows 30"):
        second.reserve(SECOND, 32_000)
    first.release_ticket(FIRST)
    write_ticket(second, SECOND, bytes(32_000))
