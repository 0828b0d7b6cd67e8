"""Coordinators under thousands of simulated members. Run: python -m benchmarks.control_plane --members 6000

A simulated member is the real CoordinatorLink with its own certificate and TLS connections. It reports and is
placed, but loads no block, so thousands fit in one process. The store, coordinators and gateways are real.
Each process of simulated members has a core of its own, so that it is not the bottleneck; the rest share the others.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import os
import resource
import signal
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.errors import UnavailableError
from shardex.member.assignment import REPORT_INTERVAL_S
from shardex.node.config import parse_address
from shardex.node.directory import NodeDirectory, load_key
from shardex.node.link import CoordinatorLink
from shardex.node.messages import AnnounceMember, AssignmentChanged, ReportMember, SchedulerChanged
from shardex.registry.records import Capacity
from shardex.tasks import wait_for_event
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role
from shardex.trust.revocation import Revocation, RevocationKind
from shardex.trust.state import TrustState

COUNTER_NAMES = ("leased", "assigned", "connections", "revoked", "lease_losses")


class SimulatedMember:
    def __init__(self, directory, authority, authority_pem, coordinators):
        identity = Identity.generate()
        directory = NodeDirectory(directory / identity.node_id)
        directory.create()
        directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, Role.MEMBER))
        endpoint = Endpoint(Credentials(authority_pem, directory.certificate_path))
        endpoint._create_connection(False, False)  # Builds the TLS context before the measurement.
        self.trust = TrustState()
        self.link = CoordinatorLink(endpoint, self.trust, directory, coordinators, identity.node_id)
        self.lease_loss_count = 0
        self.is_assigned = False
        self._must_report = asyncio.Event()
        self.trust.add_listener(self._count_lease_loss)
        endpoint.on_message(SchedulerChanged, lambda *_: None, Role.COORDINATOR)
        endpoint.on_message(AssignmentChanged, lambda *_: self._must_report.set(), Role.COORDINATOR)
        endpoint.on_connect(lambda connection: connection.send(AnnounceMember()))
        endpoint.on_connect(self._handle_connect)

    def _handle_connect(self, connection):
        connection.on_close(lambda _: self._must_report.set())
        self._must_report.set()

    def _count_lease_loss(self):
        self.lease_loss_count += not self.trust.has_lease

    async def run(self, delay_s):
        await asyncio.sleep(delay_s)
        await asyncio.gather(self.link.run(is_connected_to_all=False), self._keep_reporting())

    async def _keep_reporting(self):
        await self.link.wait_for_lease()
        while True:
            self._must_report.clear()
            try:
                assignment = await self.link.call(ReportMember(Capacity(1 << 30, 1 << 30), []))
                self.is_assigned = assignment.block is not None
                await wait_for_event(self._must_report, REPORT_INTERVAL_S)
            except UnavailableError:
                await asyncio.sleep(1)

    def get_counters(self):
        connection_count = len(self.link.pool.connections)
        return (
            self.trust.has_lease,
            self.is_assigned,
            connection_count,
            bool(self.trust.revocations),
            self.lease_loss_count,
        )


def run_members(operator_path, coordinators, member_count, ramp_s, counters, barrier):
    async def simulate():
        operator = NodeDirectory(operator_path)
        authority, authority_pem = Authority(load_key(operator.authority_key_path)), operator.authority_path.read_text()
        addresses = [parse_address(address) for address in coordinators]
        directory = operator_path.parent / "simulated"
        members = [SimulatedMember(directory, authority, authority_pem, addresses) for _ in range(member_count)]
        gc.freeze()
        gc.disable()
        barrier.wait()
        tasks = [asyncio.create_task(each.run(ramp_s * index / member_count)) for index, each in enumerate(members)]
        while not any(task.done() and task.result() for task in tasks):
            counters[:] = [sum(column) for column in zip(*(member.get_counters() for member in members), strict=True)]
            await asyncio.sleep(0.2)

    logging.disable(logging.WARNING)
    uvloop.run(simulate())


async def measure_phases(cluster, member_count, get_total, is_join_only, restart_count):
    async def measure_phase(name, counter_name, expected):
        reported_at_s = started_at_s = time.monotonic()
        while get_total(counter_name) != expected and time.monotonic() - started_at_s < 300:
            await asyncio.sleep(0.05)
            if time.monotonic() - reported_at_s > 20:
                reported_at_s = time.monotonic()
                print(f"  {reported_at_s - started_at_s:.0f} s: {get_total(counter_name)} of {expected}")
        totals = {each: get_total(each) for each in COUNTER_NAMES}
        print(f"{name}: {time.monotonic() - started_at_s:.1f} s {totals}")

    async def measure_cpu(name, nodes):
        processes = [psutil.Process(node.pid) for node in nodes]
        for process in processes:
            process.cpu_percent()
        await asyncio.sleep(25)
        usage = [
            f"{process.cpu_percent():.0f}% of a core, {process.memory_info().rss >> 20} MiB" for process in processes
        ]
        print(f"{name}: {usage}, lease_losses={get_total('lease_losses')}")

    coordinators = cluster.list_nodes(Role.COORDINATOR)
    await measure_phase("all leased", "leased", member_count)
    await measure_phase("then all assigned", "assigned", member_count)
    await measure_phase("then all connected twice", "connections", 2 * member_count)
    for _ in range(restart_count):
        await asyncio.sleep(10)
        previous_loss_count = get_total("lease_losses")
        for coordinator in coordinators:
            os.kill(coordinator.pid, signal.SIGKILL)
        started_at_s = time.monotonic()
        await asyncio.gather(*map(cluster.restart_node, coordinators))
        await asyncio.sleep(started_at_s + 25 - time.monotonic())
        await measure_phase("25 s after restarting all, connected twice", "connections", 2 * member_count)
        print(f"leases lost in the restart: {get_total('lease_losses') - previous_loss_count}")
    if is_join_only:
        return
    await measure_cpu("steady state", coordinators)
    await cluster.registry.revoke(Revocation(RevocationKind.SIGNER, "0" * 64))
    await measure_phase("revocation known to all", "revoked", member_count)
    os.kill(coordinators[0].pid, signal.SIGKILL)
    await measure_cpu("one coordinator killed", coordinators[1:])
    await cluster.restart_node(coordinators[0])
    await measure_phase("all reconnected after its restart", "connections", 2 * member_count)
    os.kill(coordinators[1].pid, signal.SIGSTOP)
    await measure_cpu("another paused", coordinators[:1])


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--ramp-s", type=float, default=0.0, help="Spread the members' start over this time.")
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--join-only", action="store_true")
    parser.add_argument("--restarts", type=int, default=0, help="Restart all coordinators at once, this many times.")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: -arguments.processes])
    context = multiprocessing.get_context("spawn")
    arrays = [context.Array("q", len(COUNTER_NAMES)) for _ in range(arguments.processes)]
    barrier = context.Barrier(arguments.processes + 1)
    share_count = arguments.members // arguments.processes
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            Path(directory), standin_count=10, member_count=60, store="etcd", coordinator_count=arguments.coordinators
        )
        async with start_local_cluster(options) as cluster:
            common = (cluster.operator.path, cluster.operator.config.coordinators, share_count, arguments.ramp_s)
            processes = [context.Process(target=run_members, args=(*common, array, barrier)) for array in arrays]
            try:
                for process, core in zip(processes, reversed(cores), strict=False):
                    process.start()
                    os.sched_setaffinity(process.pid, [core])
                await asyncio.to_thread(barrier.wait)
                await measure_phases(
                    cluster,
                    share_count * arguments.processes,
                    lambda name: sum(array[COUNTER_NAMES.index(name)] for array in arrays),
                    arguments.join_only,
                    arguments.restarts,
                )
            finally:
                for process in processes:
                    process.kill()


if __name__ == "__main__":
    uvloop.run(main())
