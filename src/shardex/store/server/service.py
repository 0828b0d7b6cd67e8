"""Runs one store node: reports to its peers, and starts or restarts etcd when the guard allows."""

import asyncio
import contextlib
import fcntl
import logging
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

import grpc
from aetcd import rpc

from shardex.errors import InvalidInputError, UnavailableError
from shardex.files import sync_directory, write_atomically
from shardex.store.credentials import StoreCredentials
from shardex.store.etcd import open_channel, read_store_id
from shardex.store.server import config
from shardex.store.server.copies import CopyQuarantine, SnapshotBarrier, remove_blocked_snapshots
from shardex.store.server.disk import DiskScanner
from shardex.store.server.guard import Action, DiskSummary, NodeReport, choose_action
from shardex.store.server.inspection import CONFLICT_RETRY_DELAY_S, Inspector
from shardex.store.server.process import create_flags, find_etcd, get_member_name, start_etcd
from shardex.store.server.quota import DEFAULT_QUOTA_BYTES, recover_from_quota_alarm
from shardex.store.server.wal import EMPTY_LOG, commit_whole_log, read_log_position
from shardex.tasks import run_together
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import Request, ResponseT
from shardex.trust.identity import Role

POLL_INTERVAL_S = 0.2
QUOTA_INTERVAL_S = 0.5
INSPECTION_POLL_INTERVAL_S = 2.0
ETCD_CALL_TIMEOUT_S = 2.0
REPORT_TIMEOUT_S = 10.0
STOP_TIMEOUT_S = 2.0
RESTART_DELAY_S = 1.0

logger = logging.getLogger(__name__)


class GetStoreNodeReport(Request[NodeReport]):
    pass


class StoreNode:
    def __init__(
        self,
        config_directory: Path,
        data_directory: Path,
        listen_host: str = "",
        quota_bytes: int = DEFAULT_QUOTA_BYTES,
    ) -> None:
        self._quota_bytes = quota_bytes
        self._config = config.load_store_node_config(config_directory)
        self._data_directory = data_directory
        self._etcd_directory = data_directory / "etcd"
        self._reset_marker_path = data_directory / "reset-in-progress"  # Exists until the store records the rollback.
        self._listen_host = listen_host or self._config.address.host
        self._flags = create_flags(self._config, config_directory, self._listen_host, quota_bytes)
        certificate_path = config_directory / config.CERTIFICATE_FILE_NAME
        authority_pem = (config_directory / config.AUTHORITY_FILE_NAME).read_text()
        self._quarantine = CopyQuarantine(data_directory, certificate_path, self._config.address.host)
        credentials = StoreCredentials(authority_pem + self._quarantine.authority_pem, certificate_path.read_text())
        self._channels = [open_channel(node.client_address, credentials) for node in self._config.nodes]
        self._endpoint = Endpoint(Credentials(authority_pem, certificate_path))
        self._endpoint.on_request(GetStoreNodeReport, self._handle_report_request, Role.STORE)
        self._process: subprocess.Popen[bytes] | None = None
        self._barrier: SnapshotBarrier | None = None  # None while etcd may install the leader's database.
        self._source_indexes: list[int] = []  # The peers of the last `REJOIN`.
        self._scanner = DiskScanner(self._etcd_directory, self._config.address.peer_url)
        self._peer_errors: dict[int, str] = {}  # Why each peer was last unreachable.
        self._disk = DiskSummary()
        self._is_disk_scanned = asyncio.Event()  # Cleared from etcd's exit until `_disk` describes what it left.
        self._inspector = Inspector(
            self._config.index,
            self._channels,
            self._endpoint,
            data_directory,
            self._call_guard,
            self._stop_etcd,
            lambda: self._quarantine.is_active,
        )

    async def run(self, override: Action | None = None) -> NoReturn:
        """Run until cancelled. An operator's `override` replaces the guard's first decision."""
        if sys.platform != "linux":
            raise InvalidInputError(f"a store node needs Linux's directory notifications; platform={sys.platform}")
        find_etcd()
        self._data_directory.mkdir(0o700, parents=True, exist_ok=True)
        with open(self._data_directory / "lock", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InvalidInputError(f"data directory {self._data_directory} is in use") from None
            try:
                await self._endpoint.listen(self._listen_host, self._config.address.guard_port)
                if override and await self._is_override_applicable(override):
                    if is_reset := override == Action.RESET_MEMBERSHIP:
                        write_atomically(self._reset_marker_path, b"")
                        commit_whole_log(self._etcd_directory)
                    await self._run_etcd({"force-new-cluster": str(is_reset).lower()})
                while True:
                    await self._run_etcd(await self._wait_for_guard())
            finally:
                await self._stop()

    async def _run_etcd(self, start_flags: dict[str, object]) -> None:
        cluster_state = start_flags.get("initial-cluster-state")
        if cluster_state != "existing":
            self._quarantine.end()  # A copy resumes only if no third disk can confirm it.
        # A node that resumes needs a copy only if a disk is lost. The leader's is then the only one with every write.
        may_receive_copy = cluster_state != "new"
        while True:
            remove_blocked_snapshots(self._etcd_directory)
            if (
                self._reset_marker_path.exists()
            ):  # A client would take deleted keys as valid until it sees the rollback.
                start_flags = start_flags | self._quarantine.hide_etcd()
            self._process = process = start_etcd({**self._flags, "data-dir": self._etcd_directory, **start_flags})
            self._barrier = None if may_receive_copy else SnapshotBarrier(self._etcd_directory, process.pid)
            try:
                await run_together(_wait_for_exit(process), self._maintain_etcd(process))
            finally:
                if self._barrier:
                    _stop_process(process)
                    self._barrier.close()
            if not (self._barrier and self._barrier.is_defragmentation_complete):
                break
            logger.info("restarting etcd from its defragmented database")
            start_flags, may_receive_copy = {}, False
        if self._barrier and self._barrier.has_blocked_snapshot:
            logger.warning("etcd was too far behind, and was stopped before it installed the leader's database")
        logger.error("etcd exited with status=%d", process.returncode)
        self._is_disk_scanned.clear()
        self._process = None
        await asyncio.sleep(RESTART_DELAY_S)

    async def _maintain_etcd(self, process: subprocess.Popen[bytes]) -> None:
        await self._wait_until_current()
        self._barrier = barrier = self._barrier or SnapshotBarrier(self._etcd_directory, process.pid)
        if self._quarantine.is_active:
            if not await self._verify_copy():
                await self._stop_etcd()
                return
            self._quarantine.end()
        channel, store_id = self._channels[self._config.index], ""
        while not store_id:
            with contextlib.suppress(grpc.aio.AioRpcError):
                if self._reset_marker_path.exists():
                    await self._inspector.replace_store_id()
                    self._reset_marker_path.unlink()
                    sync_directory(self._data_directory)
                    self._quarantine.reveal_etcd()
                    logger.warning(
                        "deletions may be lost, so every API key and unused invitation expires; reissue them"
                    )
                if not (store_id := await self._read_linearizably(self._config.index)):
                    await self._verify_voters()
            if not store_id:
                await asyncio.sleep(POLL_INTERVAL_S)
        if store_id != self._disk.store_id:
            self._disk = DiskSummary(store_id)
        logger.info("store node is serving")  # A rolling restart waits for this line.

        async def recover_from_alarms() -> NoReturn:
            while True:
                await asyncio.sleep(QUOTA_INTERVAL_S)
                with contextlib.suppress(grpc.aio.AioRpcError):
                    await recover_from_quota_alarm(channel, self._quota_bytes, barrier.record_defragmentation_start)

        async def verify_when_due() -> NoReturn:
            while True:
                await asyncio.sleep(INSPECTION_POLL_INTERVAL_S)
                if self._inspector.is_inspection_due:
                    await self._verify_voters()

        await run_together(recover_from_alarms(), verify_when_due())

    async def _verify_voters(self) -> None:
        """Only the leader starts an inspection."""
        is_leader, voter_indexes = await self._query_etcd()
        if is_leader and voter_indexes:
            try:
                await self._inspector.verify_voters(voter_indexes)
            except (grpc.aio.AioRpcError, UnavailableError) as error:
                logger.warning("cannot compare the store nodes' data: %s", error)

    async def _wait_until_current(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(grpc.aio.AioRpcError):
                await self._read_linearizably(self._config.index)
                return

    async def _verify_copy(self) -> bool:
        """Return whether this node and those that it joined hold the same data. Give up once one of them stops."""
        indexes = all_indexes = [self._config.index, *self._source_indexes]
        while True:
            try:
                summaries = await self._inspector.inspect_nodes(indexes, self._config.index)
            except grpc.aio.AioRpcError as error:
                logger.warning("cannot compare the received database: %s", error.details())
                summaries = {}
            if len(set(summaries.values())) > 1 or any(summary.damage for summary in summaries.values()):
                logger.error("stopping etcd, whose database or that of a peer is damaged: %s", summaries)
                return False
            if len(summaries) == len(all_indexes):
                return True
            # A scan is costly, so the others repeat theirs, at a common revision, only after every node has answered.
            indexes = [index for index in indexes if index not in summaries] or all_indexes
            await asyncio.sleep(RESTART_DELAY_S)
            # A stopped peer can start only after this node has stopped.
            reports = await asyncio.gather(*map(self._fetch_report, self._source_indexes))
            if not all(report and report.is_running for report in reports):
                logger.error("stopping etcd, whose database cannot be compared with a stopped peer's")
                return False

    async def _is_override_applicable(self, action: Action) -> bool:
        reports = await self._collect_reports()
        report = reports.pop(self._config.index)
        if report.disk.damage:
            raise InvalidInputError(f"cannot override the guard: the disk is damaged: {report.disk.damage}")
        if report.log_position == EMPTY_LOG:
            raise InvalidInputError(f"cannot override the guard: {self._etcd_directory} holds no log")
        if action == Action.RESET_MEMBERSHIP and any(peer.has_history for peer in reports.values()):
            logger.warning("ignoring --override-guard reset-membership: another node has an intact disk")
            return False
        logger.warning("guard overridden with action=%s; writes that this disk lacks may be lost", action.name)
        return True

    async def _wait_for_guard(self) -> dict[str, object]:
        """Return the flags with which etcd may start."""
        last_summary = ""
        while True:
            reports = await self._collect_reports()
            action = choose_action(self._config.index, reports)
            if (summary := f"action={action.name} {self._summarize_reports(reports)}") != last_summary:
                logger.info("guard: %s", summary)
                last_summary = summary
            if action == Action.RESUME:
                return {}
            if action == Action.BOOTSTRAP:
                return self._get_cluster_flags("new", set(reports))
            if action == Action.REJOIN:
                try:
                    peer_indexes = [index for index in reports if reports[index].voter_indexes]
                    if source := await self._verify_peers(peer_indexes):
                        self._source_indexes = peer_indexes
                        return await self._rejoin(peer_indexes[0], source.store_id)
                except grpc.aio.AioRpcError as error:
                    logger.warning("cannot replace this member: %s", error.details())
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _verify_peers(self, peer_indexes: list[int]) -> DiskSummary | None:
        """Return what the peers hold if all are intact and agree. Until then, the local disk may be the good copy."""
        summaries = await self._inspector.inspect_nodes(peer_indexes, peer_indexes[0])
        if len(summaries) < len(peer_indexes) or any(summary.damage for summary in summaries.values()):
            await asyncio.sleep(RESTART_DELAY_S)
            return None
        if len(set(summaries.values())) > 1:
            logger.error("keeping this disk, because the peers hold different data: %s", summaries)
            await asyncio.sleep(CONFLICT_RETRY_DELAY_S)
            return None
        return summaries[peer_indexes[0]]

    async def _rejoin(self, peer_index: int, store_id: str) -> dict[str, object]:
        """Replace this node's member with a new, empty one. Every step can be repeated after a crash."""
        stub, peer_url = rpc.ClusterStub(self._channels[peer_index]), self._config.address.peer_url
        for member in (await stub.MemberList(rpc.MemberListRequest(), timeout=ETCD_CALL_TIMEOUT_S)).members:
            # A member of a replaced host can never vote, and etcd refuses to join a cluster with an unknown member.
            if peer_url in member.peerURLs or not self._get_node_indexes(set(member.peerURLs)):
                await stub.MemberRemove(rpc.MemberRemoveRequest(ID=member.ID), timeout=ETCD_CALL_TIMEOUT_S)
        await asyncio.to_thread(self._discard_etcd_directory, store_id)
        self._disk = DiskSummary(store_id)
        response = await stub.MemberAdd(rpc.MemberAddRequest(peerURLs=[peer_url]), timeout=ETCD_CALL_TIMEOUT_S)
        peer_urls = {url for member in response.members for url in member.peerURLs}
        await self._wait_for_peers_to_apply(peer_urls)
        return self._get_cluster_flags("existing", self._get_node_indexes(peer_urls)) | self._quarantine.start()

    async def _wait_for_peers_to_apply(self, peer_urls: set[str]) -> None:
        """A joining etcd exits if the peer that it asks has not applied the new configuration."""
        for index in self._get_node_indexes(peer_urls) - {self._config.index}:
            with contextlib.suppress(grpc.aio.AioRpcError):
                await self._read_linearizably(index)

    def _discard_etcd_directory(self, store_id: str) -> None:
        if self._disk.is_foreign_to(store_id):
            foreign_directory = self._etcd_directory.rename(self._data_directory / f"foreign-{time.time_ns()}")
            sync_directory(self._data_directory)
            logger.warning("moved the disk of another store to %s; delete it unless you need it", foreign_directory)
        discarded_directory = self._data_directory / "discarded"
        shutil.rmtree(discarded_directory, ignore_errors=True)
        if self._etcd_directory.exists():
            self._etcd_directory.rename(discarded_directory)
            sync_directory(self._data_directory)
            shutil.rmtree(discarded_directory)

    def _get_cluster_flags(self, state: str, indexes: set[int]) -> dict[str, object]:
        members = [f"{get_member_name(index)}={self._config.nodes[index].peer_url}" for index in sorted(indexes)]
        return {"initial-cluster-state": state, "initial-cluster": ",".join(members)}

    def _get_node_indexes(self, peer_urls: set[str]) -> set[int]:
        return {index for index, node in enumerate(self._config.nodes) if node.peer_url in peer_urls}

    async def _collect_reports(self) -> dict[int, NodeReport]:
        self._disk = await asyncio.to_thread(self._scanner.scan_disk)
        self._is_disk_scanned.set()
        reports = await asyncio.gather(*map(self._fetch_report, range(config.CLUSTER_SIZE)))
        return {index: report for index, report in enumerate(reports) if report}

    async def _fetch_report(self, index: int) -> NodeReport | None:
        if index == self._config.index:
            return await self._create_report()
        try:
            return await self._call_guard(index, GetStoreNodeReport(), REPORT_TIMEOUT_S)
        except UnavailableError as error:
            self._peer_errors[index] = str(error)
            return None

    async def _call_guard(self, index: int, request: Request[ResponseT], timeout_s: float) -> ResponseT:
        node = self._config.nodes[index]
        try:
            async with asyncio.timeout(timeout_s):
                with contextlib.closing(await self._endpoint.connect(node.host, node.guard_port, Role.STORE)) as peer:
                    return await peer.call(request, timeout_s)
        except TimeoutError:
            raise UnavailableError(f"no answer within timeout_s={timeout_s:.0f}") from None

    async def _handle_report_request(self, connection: Connection, request: GetStoreNodeReport) -> NodeReport:
        return await self._create_report()

    async def _create_report(self) -> NodeReport:
        is_leader, voter_indexes = await self._query_etcd()
        await self._is_disk_scanned.wait()
        disk = self._disk
        position = EMPTY_LOG if disk.damage else await asyncio.to_thread(read_log_position, self._etcd_directory)
        is_copy = self._quarantine.is_active
        if is_copy or not self._barrier:  # No peer may discard its disk for one that is, or can still become, a copy.
            voter_indexes = frozenset()
        return NodeReport(position, self._process is not None, is_leader, voter_indexes, disk, is_copy)

    async def _query_etcd(self) -> tuple[bool, frozenset[int]]:
        """Return the fields `is_leader` and `voter_indexes` of this node's report."""
        is_leader, voter_indexes = False, set[int]()
        channel = self._channels[self._config.index]
        if self._process:
            with contextlib.suppress(grpc.aio.AioRpcError):  # A restarted etcd serves nothing before its first quorum.
                status = await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=ETCD_CALL_TIMEOUT_S)
                is_leader = status.leader == status.header.member_id
                await self._read_linearizably(self._config.index)
                listing = await rpc.ClusterStub(channel).MemberList(
                    rpc.MemberListRequest(), timeout=ETCD_CALL_TIMEOUT_S
                )
                voter_indexes = self._get_node_indexes({url for member in listing.members for url in member.peerURLs})
        return is_leader, frozenset(voter_indexes)

    async def _read_linearizably(self, index: int) -> str:
        """Return the store's ID."""
        store_id, _ = await read_store_id(self._channels[index], ETCD_CALL_TIMEOUT_S)
        return store_id

    def _summarize_reports(self, reports: dict[int, NodeReport]) -> str:
        states = {index: f"unreachable({self._peer_errors.get(index)})" for index in range(config.CLUSTER_SIZE)}
        for index, report in reports.items():
            disk = report.disk
            content = f"store_id={disk.store_id[:8]},revision={disk.revision},digest={disk.digest[:4].hex()}"
            stopped_state = "stopped(term={},index={},{})".format(*report.log_position, content)
            if disk.damage:
                stopped_state = f"damaged({disk.damage})"
            states[index] = "serving" if report.voter_indexes else "no-quorum" if report.is_running else stopped_state
        return " ".join(f"{get_member_name(index)}={state}" for index, state in states.items())

    async def _stop(self) -> None:
        self._endpoint.close()
        if self._process:
            _stop_process(self._process)
        for channel in self._channels:
            await channel.close()

    async def _stop_etcd(self) -> None:
        if self._process:
            await asyncio.to_thread(_stop_process, self._process)


async def _wait_for_exit(process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        await asyncio.sleep(POLL_INTERVAL_S)


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()  # A leader hands over its leadership first.
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(STOP_TIMEOUT_S)
    process.kill()
    process.wait()
