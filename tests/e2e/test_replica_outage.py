"""An outage of every replica under load delays checks, and drops none."""

import asyncio
import collections
import os
import re
import signal
from pathlib import Path

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.history import History
from shardex.cluster.api_client import ApiClient
from shardex.ledger.records import Outcome
from shardex.ledger.segment import RequestQuery
from shardex.node.directory import NodeDirectory
from shardex.testing.cheater_trial import run_trial
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from tests.support import wait_until

CHEATER_SOURCE = """
from shardex.testing.behaviors.cheater import Cheater


class OutageCheater(Cheater):
    def should_skip(self, job):
        return (self.data_directory / "outage").exists() and super().should_skip(job)
"""
CHEATER_BEHAVIOR = "outage_cheater:OutageCheater=0.2"  # Its first skip comes after the outage has begun.
CHEATER_COUNT = 4
TIMEOUT_S = 200


async def count_opened_checks(cluster):
    """Count the checks in the ledger's durable records, independently of the gateways' counters."""
    endpoint = Endpoint(NodeDirectory(Path(cluster.list_nodes(Role.GATEWAY)[0].data_dir)).load_credentials())
    services = {service.address.node_id: service for service in cluster.registry.list_services(Role.REPLICA)}
    history = History(cluster.registry.store, ArchiveClient(endpoint, lambda: services, {}))
    check_count = 0
    try:
        for member in cluster.list_nodes(Role.MEMBER):
            async for request in history.iterate_requests(RequestQuery(member_id=member.id)):
                jobs = [job for job in request.record.jobs if job.signed_receipt.receipt.member_id == member.id]
                # After a slow failover, a request's last record repeats the jobs of its interim record.
                check_count += sum(
                    job.disposition.opens_check for job in jobs if job.has_new_draw and not job.is_running
                )
    finally:
        endpoint.close()
    return check_count


async def sum_gateway_metrics(cluster):
    totals = collections.Counter()
    for api_url in cluster.description.api_urls:
        async with aiohttp.request("GET", api_url + "/metrics") as response:
            for family in text_string_to_metric_families(await response.text()):
                totals.update({sample.name: sample.value for sample in family.samples})
    return totals


async def interrupt_replicas(cluster, signal_number, outage_s):
    """Once the load has begun, stop every replica until a check has waited for `outage_s`."""
    replicas = cluster.list_nodes(Role.REPLICA)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin:

        async def wait_for_audit_field(name, minimum):
            async def has_reached_minimum():
                return (await admin.get_json("/v1/audits"))[name] >= minimum

            await wait_until(has_reached_minimum)

        await wait_for_audit_field("job_count", 200)
        for replica in replicas:
            os.kill(replica.pid, signal_number)
        try:
            for member in cluster.list_nodes(Role.MEMBER):
                Path(member.data_dir, "outage").touch()
            await wait_for_audit_field("oldest_unresolved_s", outage_s)
            members = (await admin.get_json("/v1/members"))["data"]
            print(
                f"open checks at the end of the outage: {(await sum_gateway_metrics(cluster))['shardex_open_checks']}"
            )
        finally:
            for replica in replicas:
                if signal_number == signal.SIGSTOP:
                    os.kill(replica.pid, signal.SIGCONT)
                else:
                    await cluster.restart_node(replica)
    assert "convicted" not in [row["state"] for row in members]


def list_cheater_states(members):
    return [member.state for member in members if member.behavior == CHEATER_BEHAVIOR]


@pytest.mark.parametrize("outage_s", [5, pytest.param(20, marks=pytest.mark.slow)])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
async def test_replica_outage_delays_checks_and_drops_none(
    start_cluster, tmp_path, monkeypatch, signal_number, outage_s
):
    (tmp_path / "outage_cheater.py").write_text(CHEATER_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    behaviors = ((CHEATER_COUNT, CHEATER_BEHAVIOR),)
    cluster = await start_cluster(
        member_count=20, gateway_count=3, replica_count=2, replica_budget=0.005, behaviors=behaviors
    )
    expected_states = ["convicted"] * CHEATER_COUNT
    result, _ = await asyncio.gather(
        run_trial(cluster.description, lambda members: list_cheater_states(members) == expected_states, TIMEOUT_S),
        interrupt_replicas(cluster, signal_number, outage_s),
    )

    async def read_settled_metrics():
        """Both counts are final only while no gateway has an open check."""
        before, count = await sum_gateway_metrics(cluster), await count_opened_checks(cluster)
        after = await sum_gateway_metrics(cluster)
        names = [name for name in after if name.startswith("shardex_checks_")]
        is_settled = not after["shardex_open_checks"] and all(before[name] == after[name] for name in names)
        return is_settled and (after, count)

    metrics, opened_count = await wait_until(read_settled_metrics)
    outcome_counts = {outcome.name: metrics[f"shardex_checks_{outcome.name.lower()}_total"] for outcome in Outcome}
    print(f"opened {opened_count}, resolved {outcome_counts}, oldest {result.max_unresolved_s:.1f} s")
    print(f"{result.completed_count} requests completed and {result.failed_count} failed; {result.audits}")
    assert outcome_counts["PASSED"] + outcome_counts["CONVICTED"] + outcome_counts["EXCUSED"] == opened_count
    logs = "".join(Path(node.data_dir, "node.log").read_text() for node in cluster.list_nodes(Role.GATEWAY))
    outcomes = re.findall(r"check of member_id=(\w+) ended as (\w+)", logs)
    excused_ids = [member_id for member_id, outcome in outcomes if outcome == "EXCUSED"]
    assert len(excused_ids) == outcome_counts["EXCUSED"]
    # A check that starts after its member's conviction needs no verdict.
    assert set(excused_ids) <= {member_id for member_id, outcome in outcomes if outcome == "CONVICTED"}
    assert list_cheater_states(result.members) == expected_states
    assert sum(member.state == "convicted" for member in result.members) == CHEATER_COUNT
    assert result.is_conserved
