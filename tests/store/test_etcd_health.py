"""A store node that does not answer."""

from unittest import mock

from shardex.gateway.health import Cause, HealthMonitor
from shardex.gateway.prober import MAX_FAILED_PROBE_COUNT
from shardex.store.connect import open_store
from tests.store.etcd_cluster import find_free_ports


async def test_health_names_a_store_node_until_it_answers(shared_etcd_cluster, etcd_store, monkeypatch):
    monkeypatch.setattr("shardex.gateway.health.PROBE_TIMEOUT_S", 60)
    stopped_address = f"127.0.0.1:{find_free_ports(1)[0]}"
    addresses = [stopped_address, *(address.client_address for address in shared_etcd_cluster.addresses[1:])]
    store = open_store("etcd://" + ",".join(addresses), shared_etcd_cluster.cluster.credentials, 60)
    node = mock.Mock(store=store, **{"registry.list_current_manifests.return_value": [], "registry.outages.rows": {}})
    node.registry.undecided_jobs.rows = {}
    prober = mock.Mock(unresponsive_ids=set(), responses={})
    scheduler = mock.Mock(get_replica_prober=lambda: prober, is_store_failing=lambda: False)
    monitor = HealthMonitor(node, scheduler, list)
    for _ in range(MAX_FAILED_PROBE_COUNT + 1):
        assert monitor.assess_health().state == "ok"
        await monitor._probe_store_nodes()
    (problem,) = monitor.assess_health().problems
    assert problem.cause == Cause.STORE_NODE_UNRESPONSIVE and stopped_address in problem.description
    node.store = etcd_store
    await monitor._probe_store_nodes()
    assert monitor.assess_health().state == "ok"
    await store.close()
