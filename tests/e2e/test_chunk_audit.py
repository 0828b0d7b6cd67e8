"""A report leads to a trusted fetch, on a running co-op."""

import asyncio

import pytest

from shardex.cluster.client import open_client_node
from shardex.node.runtime import open_node
from shardex.swarm.messages import FileId, ReportTampering
from shardex.testing.storm.faults import start_tampering
from shardex.trust.identity import Role
from tests.support import wait_until


@pytest.mark.parametrize("is_outbound_only", [False, True])
async def test_report_convicts_a_tampering_source_and_no_honest_one(start_cluster, tmp_path, is_outbound_only):
    cluster = await start_cluster(member_count=4)
    settings = {"outbound_only": is_outbound_only}
    _, config = cluster.operator.provision_node(tmp_path / "source", Role.MEMBER, settings)
    async with open_node(config, tmp_path / "source") as source, open_client_node(cluster.cluster_path) as reporter:
        manifest = await source.resolve_model("standin-0")
        file = manifest.content.blocks[0].file
        await source.swarm.fetch(manifest, [file])
        report = ReportTampering(FileId(manifest.manifest_id, file.path), source.node_id, 0)

        reporter.swarm.exchange.peers.tracker.broadcast(report)
        await wait_until(lambda: source.swarm.counters.uploaded_bytes >= 64 * file.size_bytes)
        await cluster.registry.refresh()
        assert not cluster.registry.convictions.rows

        start_tampering(source.swarm, 1.0)
        async with asyncio.timeout(60):
            while not reporter.trust.is_convicted(source.node_id):
                reporter.swarm.exchange.peers.tracker.broadcast(report)
                await asyncio.sleep(0.5)
    await cluster.registry.refresh()
    assert list(cluster.registry.convictions.rows) == [source.node_id]
    assert "tampered chunk" in cluster.registry.convictions.rows[source.node_id].reason
