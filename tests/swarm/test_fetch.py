import asyncio
import errno
import os

import pytest

from shardex.cache import stored_shard
from shardex.cache.verification import verify_cache
from shardex.clock import get_monotonic_s
from shardex.errors import (
    InvalidInputError,
    LeaseExpiredError,
    OverloadedError,
    RevokedError,
    UnavailableError,
    VerificationError,
)
from shardex.swarm import peers, scheduler
from shardex.trust.identity import Role
from shardex.trust.revocation import RevocationKind
from tests.support import wait_until
from tests.swarm.harness import CHUNK_SIZE_BYTES, Sample, corrupt_file, flip_first_bit

SLOW_BYTES_PER_S = 10 * CHUNK_SIZE_BYTES


@pytest.fixture
def disable_starvation(monkeypatch):
    """Keep a slow test machine from making a downloader fall back on the origin."""
    monkeypatch.setattr(scheduler, "STARVATION_TIMEOUT_S", 1000)
    monkeypatch.setattr(peers, "STARVATION_TIMEOUT_S", 1000)


async def start_slow_fetch(network, sample, **options):
    source = await network.add_source(sample, upload_bytes_per_s=SLOW_BYTES_PER_S)
    member = await network.add_peer(**options)
    task = asyncio.create_task(member.fetch(sample))
    await wait_until(lambda: member.swarm.counters.downloaded_bytes)
    return source, member, task


async def test_fetch_stores_verified_shards_and_reports_progress(network, sample):
    origin = await network.add_source(sample, Role.REPLICA)
    member = await network.add_peer()
    progress = await member.fetch(sample)
    assert progress.verified_bytes == progress.total_bytes == len(sample.content)
    assert progress.source_ids == {origin.node_id}
    assert verify_cache(member.directory.path).verified_count == 3
    assert not list(member.cache.layout.staging_directory.iterdir())
    await wait_until(lambda: not member.swarm.exchange.peers.links and not origin.swarm.exchange.peers.links)


@pytest.mark.parametrize("max_write_bytes", [None, 0, 100_000])
async def test_fetch_handles_full_size_chunks(network, monkeypatch, max_write_bytes):
    monkeypatch.setattr(os, "writev", lambda descriptor, parts: os.write(descriptor, b"".join(parts)[:max_write_bytes]))
    sample = Sample(os.urandom(9 << 20), 4 << 20, 1 << 20)
    await network.add_source(sample)
    assert (await (await network.add_peer()).fetch(sample)).verified_bytes == 9 << 20


@pytest.fixture
def output_path(tmp_path):
    (path := tmp_path / "output").touch()
    return path


async def test_export_bypasses_the_cache_and_rejects_tampered_chunks(network, output_path, monkeypatch):
    monkeypatch.setattr(stored_shard, "MIN_DIRECT_SHARD_SIZE_BYTES", 0)
    sample = Sample(os.urandom(8 * CHUNK_SIZE_BYTES) * 3 + b"unaligned")
    await network.add_source(sample, Role.REPLICA)
    tamperer, member = await network.add_source(sample), await network.add_peer()
    tamperer.swarm.alter_chunk = flip_first_bit
    await member.swarm.export(sample.manifest, {sample.file: output_path})
    assert output_path.read_bytes() == sample.content
    assert member.swarm.banned_ids == {tamperer.node_id}
    assert not [path for directory in member.cache.layout.directories for path in directory.iterdir()]
    await member.fetch(sample)
    with pytest.raises(InvalidInputError, match="serves it"):
        await member.swarm.export(sample.manifest, {sample.file: output_path})


async def test_export_fails_if_its_file_is_deleted(network, sample, output_path):
    await network.add_source(sample, upload_bytes_per_s=SLOW_BYTES_PER_S)
    member = await network.add_peer()
    task = asyncio.create_task(member.swarm.export(sample.manifest, {sample.file: output_path}))
    await wait_until(lambda: member.swarm.counters.downloaded_bytes)
    output_path.unlink()
    with pytest.raises(UnavailableError, match="No such file"):
        await task
    assert not member.swarm.exchange.transfers


async def test_exporting_node_serves_its_verified_chunks(network, sample, output_path):
    source = await network.add_source(sample, Role.REPLICA, upload_bytes_per_s=4 * SLOW_BYTES_PER_S)
    exporter, member = await network.add_peer(), await network.add_peer()
    task = asyncio.create_task(exporter.swarm.export(sample.manifest, {sample.file: output_path}))
    await wait_until(lambda: exporter.swarm.counters.downloaded_bytes > 9 * CHUNK_SIZE_BYTES)
    source.swarm.release(sample.manifest.manifest_id, [sample.file])
    fetch_task = asyncio.create_task(member.fetch(sample))
    await wait_until(lambda: member.swarm.counters.downloaded_bytes > 9 * CHUNK_SIZE_BYTES)
    source.seed(sample)
    _, progress = await asyncio.gather(task, fetch_task)
    assert exporter.node_id in progress.source_ids
    assert output_path.read_bytes() == sample.content


async def test_fetch_handles_a_shard_that_occurs_twice(network):
    sample = Sample(os.urandom(8 * CHUNK_SIZE_BYTES) * 3)
    await network.add_source(sample)
    member = await network.add_peer()
    await member.fetch(sample)
    assert verify_cache(member.directory.path).verified_count == 1


@pytest.mark.usefixtures("disable_starvation")
async def test_later_member_fetches_from_a_member_and_not_the_origin(network, sample):
    await network.add_source(sample, Role.REPLICA)
    first, second = await network.add_peer(), await network.add_peer()
    await first.fetch(sample)
    assert (await second.fetch(sample)).source_ids == {first.node_id}


@pytest.mark.usefixtures("disable_starvation")
async def test_origin_sends_about_one_copy_to_simultaneous_members(network):
    sample = Sample(os.urandom(200 * CHUNK_SIZE_BYTES))
    origin = await network.add_source(sample, Role.REPLICA)
    members = [await network.add_peer(is_listening=index % 2 == 0) for index in range(6)]
    await asyncio.gather(*(member.fetch(sample) for member in members))
    assert origin.swarm.counters.uploaded_bytes <= 1.5 * len(sample.content)


async def test_outbound_only_member_downloads_and_uploads(network, sample):
    origin = await network.add_source(sample, Role.REPLICA)
    outbound = await network.add_peer(is_listening=False)
    await outbound.fetch(sample)
    origin.close()
    assert (await (await network.add_peer()).fetch(sample)).source_ids == {outbound.node_id}


async def test_two_outbound_only_members_link_by_a_rendezvous(network, sample):
    source = await network.add_source(sample, is_listening=False)
    member = await network.add_peer(is_listening=False)
    await asyncio.gather(source.start_traversal(), member.start_traversal())
    assert (await member.fetch(sample)).source_ids == {source.node_id}


async def test_two_outbound_only_members_without_traversal_fall_back_on_the_origin(network, sample):
    origin = await network.add_source(sample, Role.REPLICA)
    members = [await network.add_peer(is_listening=False) for _ in range(2)]
    for progress in await asyncio.gather(*(member.fetch(sample) for member in members)):
        assert progress.source_ids == {origin.node_id}


async def test_chunks_are_passed_on_before_their_shard_is_complete(network, sample):
    source, first, task = await start_slow_fetch(network, sample)
    source.close()
    second = await network.add_peer()
    second_task = asyncio.create_task(second.fetch(sample))
    await wait_until(lambda: second.swarm.counters.downloaded_bytes == first.swarm.counters.downloaded_bytes)
    assert not task.done()
    await network.add_source(sample)
    await asyncio.gather(task, second_task)


async def test_restarted_member_resumes_from_its_staged_chunks(network, sample):
    _, member, task = await start_slow_fetch(network, sample, name="member")
    member.close()
    with pytest.raises(UnavailableError, match="stopping"):
        await task
    await network.add_source(sample)
    restarted = await network.add_peer(name="member")
    await restarted.fetch(sample)
    assert restarted.swarm.counters.downloaded_bytes < len(sample.content)


async def test_restarted_source_serves_a_peer_that_has_its_old_ticket(network, sample):
    other = Sample(os.urandom(100))
    source, member = await network.add_source(other, name="source"), await network.add_peer()
    await member.fetch(other)
    source.close()
    await network.add_source(sample, name="source")
    assert (await member.fetch(sample)).source_ids == {source.node_id}


async def test_new_tracker_learns_the_existing_holders(network, sample):
    source = await network.add_source(sample)
    network.coordinator.close()
    await network.start_tracker()
    await network.connect_to_tracker(source)
    assert (await (await network.add_peer()).fetch(sample)).source_ids == {source.node_id}


@pytest.mark.parametrize("limit_name", ["upload_bytes_per_s", "download_bytes_per_s"])
async def test_bandwidth_limit_is_not_exceeded(network, sample, limit_name):
    bytes_per_s = 20 * CHUNK_SIZE_BYTES
    await network.add_source(sample, **{limit_name: bytes_per_s})
    member = await network.add_peer(**{limit_name: bytes_per_s})
    started_at_s = get_monotonic_s()
    await member.fetch(sample)
    burst_bytes = 0.25 * bytes_per_s + CHUNK_SIZE_BYTES
    assert len(sample.content) <= burst_bytes + bytes_per_s * (get_monotonic_s() - started_at_s)


async def test_rotten_shard_is_not_served_and_is_fetched_again(network, sample):
    origin = await network.add_source(sample, Role.REPLICA)
    first, second = await network.add_peer(), await network.add_peer()
    await first.fetch(sample)
    for path in first.cache.layout.cache_directory.iterdir():
        corrupt_file(path, CHUNK_SIZE_BYTES)
    origin.swarm.release(sample.manifest.manifest_id, [sample.file])
    task = asyncio.create_task(second.fetch(sample))
    await wait_until(lambda: not list(first.cache.layout.cache_directory.iterdir()))
    origin.seed(sample)
    assert not (await task).banned_ids
    await wait_until(lambda: verify_cache(first.directory.path).verified_count == 3)


async def test_fetch_repairs_a_shard_that_a_read_evicted(network, sample):
    await network.add_source(sample)
    member = await network.add_peer()
    await member.fetch(sample)
    corrupt_file(next(member.cache.layout.cache_directory.iterdir()))
    with pytest.raises(VerificationError):
        member.cache.read_file(sample.manifest, sample.file)
    await member.fetch(sample)


async def test_source_file_that_changed_is_not_served(network, sample):
    await network.add_source(sample, Role.PUBLISHER)
    sample.content[:] = bytes(len(sample.content))
    member = await network.add_peer()
    with pytest.raises(UnavailableError, match="no peer has supplied"):
        await member.fetch(sample, stall_timeout_s=0.5)
    assert not member.swarm.banned_ids


async def test_quota_keeps_files_in_use_and_evicts_released_ones(network, sample):
    other = Sample(os.urandom(len(sample.content)))
    (await network.add_source(sample)).seed(other)
    member = await network.add_peer(quota_bytes=len(sample.content) * 3 // 2)
    await member.fetch(sample)
    with pytest.raises(OverloadedError, match="quota_bytes"):
        await member.fetch(other)
    member.swarm.release(sample.manifest.manifest_id, [sample.file])
    await member.fetch(other)
    assert verify_cache(member.directory.path).verified_bytes <= len(sample.content) * 3 // 2


async def test_cancelled_fetch_releases_its_quota(network, sample):
    other = Sample(os.urandom(len(sample.content)))
    await network.add_source(other)
    _, member, task = await start_slow_fetch(network, sample, quota_bytes=len(sample.content) * 11 // 10)
    task.cancel()
    await asyncio.wait([task])
    await member.fetch(other)


@pytest.mark.parametrize("function_name", ["pwritev", "fsync"])
async def test_full_disk_fails_the_fetch_and_blames_no_source(network, sample, monkeypatch, function_name):
    def fail(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await network.add_source(sample)
    member = await network.add_peer()
    with monkeypatch.context() as patch:
        patch.setattr(os, function_name, fail)
        with pytest.raises(OverloadedError, match="No space left"):
            await member.fetch(sample)
    assert not (await member.fetch(sample)).banned_ids


@pytest.mark.parametrize("kind", [RevocationKind.MANIFEST, RevocationKind.SIGNER])
async def test_revocation_stops_a_running_download_and_deletes_its_files(network, sample, kind):
    _, member, task = await start_slow_fetch(network, sample)
    manifest = sample.manifest
    member.revoke(kind, manifest.manifest_id if kind == RevocationKind.MANIFEST else manifest.content.signer_id)
    with pytest.raises(RevokedError):
        await task
    await wait_until(
        lambda: not [path for directory in member.cache.layout.directories for path in directory.iterdir()]
    )


async def test_shared_shard_is_served_only_under_the_valid_manifest(network, sample):
    twin = Sample(sample.content)
    origin, holder = await network.add_source(sample, Role.REPLICA), await network.add_peer()
    await holder.fetch(sample)
    origin.close()
    await holder.fetch(twin)
    holder.revoke(RevocationKind.MANIFEST, sample.manifest.manifest_id)
    member = await network.add_peer()
    with pytest.raises(UnavailableError, match="no peer has supplied"):
        await member.fetch(sample, stall_timeout_s=0.5)
    assert (await member.fetch(twin)).source_ids == {holder.node_id}


@pytest.mark.parametrize("side", ["source", "member"])
async def test_transfer_pauses_without_a_lease_and_resumes_with_one(network, sample, side):
    source, member, task = await start_slow_fetch(network, sample)
    peer = source if side == "source" else member
    peer.expire_lease()
    await wait_until(lambda: not peer.swarm.exchange.peers.links)
    await asyncio.sleep(0.1)  # Chunks that arrived under the lease are still being stored.
    downloaded_bytes = member.swarm.counters.downloaded_bytes
    await asyncio.sleep(0.6)
    assert member.swarm.counters.downloaded_bytes == downloaded_bytes < len(sample.content)
    peer.renew_lease()
    await task


async def test_stalled_fetch_names_a_missing_lease(network, sample):
    await network.add_source(sample)
    member = await network.add_peer()
    member.expire_lease()
    with pytest.raises(LeaseExpiredError):
        await member.fetch(sample, stall_timeout_s=0.1)
