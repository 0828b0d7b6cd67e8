"""Checks and screens on a running co-op, when the member belongs to another gateway than the check."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

from shardex.audit.lag import MIN_WINDOW_JOB_COUNT
from shardex.cluster.api_client import ApiClient
from shardex.errors import ShardexError
from shardex.store.table import Table
from shardex.testing.behaviors.job_log import read_entries
from shardex.testing.cheater_trial import CONTROL_BEHAVIOR, list_violations, run_trial
from shardex.trust.identity import Role
from tests.support import wait_until

BODY = {"model": "standin-0", "prompt": [5, 6], "max_tokens": 1}
TAKEOVER_TIMEOUT_S = 10


async def test_takeover_gives_only_its_reserve_to_a_member_with_an_open_check(start_cluster):
    cluster = await start_cluster(member_count=4, gateway_count=3, behaviors=((1, "skip=1"), (3, CONTROL_BEHAVIOR)))
    registry, members, (replica,) = cluster.registry, cluster.list_nodes(Role.MEMBER), cluster.list_nodes(Role.REPLICA)
    (cheater,) = [node for node in members if node.behavior == "skip=1"]
    scheduler_id = registry.ownership.get_scheduler_id(cheater.id)
    (scheduler,) = [node for node in cluster.list_nodes(Role.GATEWAY) if node.id == scheduler_id]
    api_urls = [each.api_url for each in registry.list_services(Role.GATEWAY) if each.address.node_id != scheduler_id]
    async with ApiClient(api_urls, cluster.description.admin_key) as client:
        os.kill(replica.pid, signal.SIGSTOP)
        try:
            response = await client.post_json("/v1/completions", BODY)  # A member's first job is always drawn.
            os.kill(scheduler.pid, signal.SIGKILL)

            async def send_request():
                with contextlib.suppress(ShardexError):
                    return await client.post_json("/v1/completions", BODY)

            await wait_until(send_request, 60)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TAKEOVER_TIMEOUT_S):
                    while True:
                        await send_request()
                        await asyncio.sleep(0.1)
            await registry.refresh()
            assert registry.ownership.get_scheduler_id(cheater.id) != scheduler_id
            job_count = len(read_entries(Path(cheater.data_dir)))
            assert 1 < job_count <= 1 + MIN_WINDOW_JOB_COUNT
            # A fresh window would allow as many jobs, but not count them in the store.
            assert job_count - 1 <= (await Table(registry.store, "window-reserves", int).get(cheater.id) or 0)
        finally:
            os.kill(replica.pid, signal.SIGCONT)

        async def is_resolved():
            return not (await client.get_json("/v1/audits"))["oldest_unresolved_s"]

        await wait_until(is_resolved, 60)
        assert (await client.get_json(f"/v1/requests/{response['id']}"))["tainted"]
    await registry.refresh()
    assert (list(registry.convictions.rows), registry.witness_periods.rows) == ([cheater.id], {})


async def test_members_of_another_scheduler_screen_jobs_and_are_paid(start_cluster):
    cluster = await start_cluster(
        member_count=32, gateway_count=2, replica_budget=0.005, behaviors=((32, CONTROL_BEHAVIOR),)
    )
    nodes, get_scheduler_id = cluster.list_nodes(Role.MEMBER), cluster.registry.ownership.get_scheduler_id

    def list_remote_screener_ids():
        entries = [(node.id, entry) for node in nodes for entry in read_entries(Path(node.data_dir))]
        # A ticket ID begins with the ID of its gateway's audit epoch.
        gateway_ids = {entry.ticket_id[:16]: get_scheduler_id(each) for each, entry in entries if not entry.is_screen}
        screens = [(each, gateway_ids.get(entry.ticket_id[:16])) for each, entry in entries if entry.is_screen]
        return {each for each, gateway_id in screens if gateway_id not in (None, get_scheduler_id(each))}

    result = await run_trial(cluster.description, lambda _: len(list_remote_screener_ids()) >= 8, 120, concurrency=4)
    screener_ids = list_remote_screener_ids()
    assert len(screener_ids) >= 8 and list_violations(result) == []
    # Only a screen earns more than the credit that responses acknowledged.
    assert all(each.kept_credit > each.acknowledged_credit for each in result.members if each.member_id in screener_ids)
