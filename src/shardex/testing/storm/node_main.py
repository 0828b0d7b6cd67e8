"""One process of a storm: the origin, the auditing replica or a joiner. It ends when the controller disconnects."""

import argparse
import asyncio
import contextlib
import logging
import os
import resource
import signal
import sys
import time
from pathlib import Path

import uvloop

from shardex.cache.layout import get_shard_keys
from shardex.cache.verification import verify_cache
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.config import load_config, parse_address
from shardex.node.directory import NodeDirectory
from shardex.node.runtime import Node, open_node
from shardex.replica.chunk_audit import ChunkAuditor
from shardex.swarm.bitmaps import encode_mask
from shardex.swarm.messages import FileId
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.testing.storm import content, faults
from shardex.testing.storm.messages import (
    SETUP_TIMEOUT_S,
    CrashProcess,
    FetchFinished,
    GetUsage,
    JoinStorm,
    NodePlan,
    NodeUsage,
    StormStatus,
    VerifyCache,
    WaitForStart,
)
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import verify_manifest

STATUS_INTERVAL_S = 1.0
TAMPER_PROBABILITY = 0.05
# Hundreds of joiners on the coordinator's machine would otherwise starve it of CPU until leases expire.
JOINER_NICENESS = 10


class _StormNode:
    def __init__(self, node: Node, plan: NodePlan, controller: Connection, endpoint: Endpoint) -> None:
        self._node = node
        self._plan = plan
        self._controller = controller
        self._endpoint = endpoint
        self._start_cpu_s = 0.0

    async def run(self) -> None:
        own_manifest = await self._seed_content() if self._node.config.role == Role.PUBLISHER else None
        self._apply_behavior()
        request = WaitForStart(own_manifest.signed if own_manifest else None)
        manifest = verify_manifest(await self._controller.call(request, SETUP_TIMEOUT_S))
        self._start_cpu_s = time.process_time()
        self._register_handlers(manifest)
        await run_together(
            run_periodically(lambda: self._send_status(manifest), STATUS_INTERVAL_S), self._fetch_file(manifest)
        )

    async def _seed_content(self) -> VerifiedManifest:
        node, plan = self._node, self._plan
        source = await asyncio.to_thread(content.RandomContent, node.data_directory / "source", plan.shard_size_bytes)
        sizes = (plan.shard_count * plan.shard_size_bytes, plan.shard_size_bytes, plan.chunk_size_bytes)
        file, leaves = await asyncio.to_thread(content.hash_content, source.read_into, *sizes)
        manifest = content.create_manifest(file, plan.chunk_size_bytes, node.identity)
        node.swarm.seed(manifest, file, leaves, source.read_into)
        return manifest

    def _apply_behavior(self) -> None:
        if self._plan.behavior == "tamper":
            faults.start_tampering(self._node.swarm, TAMPER_PROBABILITY)
        elif self._plan.behavior == "stall":
            faults.start_stalling(self._node.swarm)

    def _register_handlers(self, manifest: VerifiedManifest) -> None:
        async def get_usage(*_: object) -> NodeUsage:
            counters = self._node.swarm.counters
            cpu_s = time.process_time() - self._start_cpu_s
            return NodeUsage(cpu_s, _get_peak_rss_bytes(), counters.uploaded_bytes, counters.downloaded_bytes)

        async def check_cache(*_: object) -> bool:
            report = await asyncio.to_thread(verify_cache, self._node.data_directory)
            keys = get_shard_keys(manifest, manifest.content.blocks[0].file)
            directory = self._node.cache.layout.cache_directory
            return not report.failures and all((directory / key.file_name).exists() for key in keys)

        self._endpoint.on_request(GetUsage, get_usage, Role.OPERATOR)
        self._endpoint.on_request(VerifyCache, check_cache, Role.OPERATOR)

    async def _fetch_file(self, manifest: VerifiedManifest) -> None:
        if self._node.config.role == Role.MEMBER:
            await self._node.swarm.fetch(manifest, manifest.content.files, stall_timeout_s=float("inf"))
            transfer = self._node.swarm.exchange.transfers[_get_file_id(manifest)]
            self._controller.send(FetchFinished(get_monotonic_s() - transfer.received_at_s))
        await asyncio.Future()

    async def _send_status(self, manifest: VerifiedManifest) -> None:
        swarm = self._node.swarm
        if transfer := swarm.exchange.transfers.get(_get_file_id(manifest)):
            self._controller.send(StormStatus(encode_mask(transfer.held_mask), swarm.counters.uploaded_bytes))


def _get_file_id(manifest: VerifiedManifest) -> FileId:
    return FileId(manifest.manifest_id, manifest.content.blocks[0].file.path)


def _get_peak_rss_bytes() -> int:
    # On Linux, ru_maxrss includes the parent's memory before exec.
    with contextlib.suppress(FileNotFoundError):
        return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


async def _run_node(directory: Path, plan: NodePlan, controller: Connection, endpoint: Endpoint) -> None:
    settings = {
        "coordinators": plan.coordinators,
        "max_upload_bytes_per_s": plan.upload_bytes_per_s,
        "outbound_only": plan.is_outbound_only,
    }
    async with open_node(load_config(directory, settings), directory) as node:
        coroutines = [_StormNode(node, plan, controller, endpoint).run(), node.wait_for_failure()]
        if node.config.role == Role.REPLICA:
            ChunkAuditor(node)
        if node.config.role == Role.MEMBER and not plan.serves_inference:
            os.nice(JOINER_NICENESS)
        if plan.serves_inference:
            from shardex.member.service import run_member  # Loads NumPy, which a plain joiner does not need.

            coroutines.append(run_member(node))
        await run_together(*coroutines)


async def _join_storm(directory: Path, controller_address: str) -> None:
    address = parse_address(controller_address)
    endpoint = Endpoint(NodeDirectory(directory).load_credentials())
    endpoint.on_message(CrashProcess, lambda *_: os.kill(os.getpid(), signal.SIGKILL), Role.OPERATOR)
    async with asyncio.timeout(SETUP_TIMEOUT_S):
        controller = await retry_until_available(lambda: endpoint.connect(address.host, address.port, Role.OPERATOR))
    controller.on_close(lambda _: os._exit(0))
    await _run_node(directory, await controller.call(JoinStorm(), SETUP_TIMEOUT_S), controller, endpoint)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("controller", metavar="HOST:PORT")
    arguments = parser.parse_args()
    logging.basicConfig(level=load_config(arguments.data_directory).log_level.upper(), format="%(created)f %(message)s")
    try:
        uvloop.run(_join_storm(arguments.data_directory, arguments.controller))
    except UnavailableError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
