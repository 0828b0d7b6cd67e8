"""Runs one store node: reports to its peers, and starts or restarts etcd when the guard allows."""

import asyncio
import contextlib
import fcntl
import logging
import shutil
import socket
import subprocess
from pathlib import Path
from typing import NoReturn

import grpc
from aetcd import rpc

from shardex.errors import InvalidInputError, UnavailableError
from shardex.files import sync_directory
from shardex.store.credentials import StoreCredentials
from shardex.store.etcd import REQUIRE_LEADER, open_channel
from shardex.store.server import config
from shardex.store.server.guard import Action, NodeReport, choose_action
from shardex.store.server.process import create_flags, find_etcd, get_member_name, start_etcd
from shardex.store.server.quota import DEFAULT_QUOTA_BYTES, recover_from_quota_alarm
from shardex.store.server.wal import EMPTY_LOG, read_log_position
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import Request
from shardex.trust.identity import Role

POLL_INTERVAL_S = 0.2
QUOTA_INTERVAL_S = 0.5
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
        # etcd listens only on IP addresses.
        self._listen_host = str(socket.getaddrinfo(listen_host or self._config.address.host, None)[0][4][0])
        self._flags = create_flags(self._config, config_directory, self._listen_host, quota_bytes)
        certificate_path = config_directory / config.CERTIFICATE_FILE_NAME
        authority_pem = (config_directory / config.AUTHORITY_FILE_NAME).read_text()
        credentials = StoreCredentials(authority_pem, certificate_path.read_text())
        self._channels = [open_channel(node.client_address, credentials) for node in self._config.nodes]
        self._endpoint = Endpoint(Credentials(authority_pem, certificate_path))
        self._endpoint.on_request(GetStoreNodeReport, self._handle_report_request, Role.STORE)
        self._process: subprocess.Popen[bytes] | None = None

    async def run(self, override: Action | None = None) -> NoReturn:
        """Run until cancelled. An operator's `override` replaces the guard's first decision."""
        find_etcd()
        self._data_directory.mkdir(0o700, parents=True, exist_ok=True)
        with open(self._data_directory / "lock", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InvalidInputError(f"data directory {self._data_directory} is in use") from None
            try:
                await self._endpoint.listen(self._listen_host, self._config.address.guard_port)
                if override:
                    await self._run_etcd(self._get_override_flags(override))
                while True:
                    await self._run_etcd(await self._wait_for_guard())
            finally:
                await self._stop()

    async def _run_etcd(self, start_flags: dict[str, object]) -> None:
        self._process = start_etcd({**self._flags, "data-dir": self._etcd_directory, **start_flags})
        has_served = False
        while self._process.poll() is None:
            await asyncio.sleep(QUOTA_INTERVAL_S if has_served else POLL_INTERVAL_S)
            with contextlib.suppress(grpc.aio.AioRpcError):
                if has_served:
                    await recover_from_quota_alarm(self._channels[self._config.index], self._quota_bytes)
                else:
                    await self._read_linearizably(self._config.index)
                    has_served = True
                    logger.info("store node is serving")  # A rolling restart waits for this line.
        logger.error("etcd exited with status=%d", self._process.returncode)
        self._process = None
        await asyncio.sleep(RESTART_DELAY_S)

    def _get_override_flags(self, action: Action) -> dict[str, object]:
        if read_log_position(self._etcd_directory) == EMPTY_LOG:
            raise InvalidInputError(f"cannot override the guard: {self._etcd_directory} holds no log")
        logger.warning("guard overridden with action=%s; writes that this disk lacks may be lost", action.name)
        return {"force-new-cluster": str(action == Action.RESET_MEMBERSHIP).lower()}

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
                    return await self._rejoin(next(index for index in reports if reports[index].voter_indexes))
                except grpc.aio.AioRpcError as error:
                    logger.warning("cannot replace this member: %s", error.details())
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _rejoin(self, peer_index: int) -> dict[str, object]:
        """Replace this node's member with a new, empty one. Every step can be repeated after a crash."""
        stub, peer_url = rpc.ClusterStub(self._channels[peer_index]), self._config.address.peer_url
        for member in (await stub.MemberList(rpc.MemberListRequest(), timeout=ETCD_CALL_TIMEOUT_S)).members:
            if peer_url in member.peerURLs:
                await stub.MemberRemove(rpc.MemberRemoveRequest(ID=member.ID), timeout=ETCD_CALL_TIMEOUT_S)
        await asyncio.to_thread(self._discard_etcd_directory)
        response = await stub.MemberAdd(rpc.MemberAddRequest(peerURLs=[peer_url]), timeout=ETCD_CALL_TIMEOUT_S)
        peer_urls = {url for member in response.members for url in member.peerURLs}
        await self._wait_for_peers_to_apply(peer_urls)
        return self._get_cluster_flags("existing", self._get_node_indexes(peer_urls))

    async def _wait_for_peers_to_apply(self, peer_urls: set[str]) -> None:
        """A joining etcd exits if the peer that it asks has not applied the new configuration."""
        for index in self._get_node_indexes(peer_urls) - {self._config.index}:
            with contextlib.suppress(grpc.aio.AioRpcError):
                await self._read_linearizably(index)

    def _discard_etcd_directory(self) -> None:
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
        reports = await asyncio.gather(*map(self._fetch_report, range(config.CLUSTER_SIZE)))
        return {index: report for index, report in enumerate(reports) if report}

    async def _fetch_report(self, index: int) -> NodeReport | None:
        if index == self._config.index:
            return await self._create_report()
        node = self._config.nodes[index]
        try:
            async with asyncio.timeout(REPORT_TIMEOUT_S):
                with contextlib.closing(await self._endpoint.connect(node.host, node.guard_port, Role.STORE)) as peer:
                    return await peer.call(GetStoreNodeReport(), REPORT_TIMEOUT_S)
        except (UnavailableError, TimeoutError):
            return None

    async def _handle_report_request(self, connection: Connection, request: GetStoreNodeReport) -> NodeReport:
        return await self._create_report()

    async def _create_report(self) -> NodeReport:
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
        position = await asyncio.to_thread(read_log_position, self._etcd_directory)
        return NodeReport(position, self._process is not None, is_leader, frozenset(voter_indexes))

    async def _read_linearizably(self, index: int) -> None:
        stub = rpc.KVStub(self._channels[index])
        await stub.Range(rpc.RangeRequest(key=b"\0"), timeout=ETCD_CALL_TIMEOUT_S, metadata=REQUIRE_LEADER)

    def _summarize_reports(self, reports: dict[int, NodeReport]) -> str:
        states = dict.fromkeys(range(config.CLUSTER_SIZE), "unreachable")
        for index, report in reports.items():
            stopped_state = "stopped(term={},index={})".format(*report.log_position)
            states[index] = "serving" if report.voter_indexes else "no-quorum" if report.is_running else stopped_state
        return " ".join(f"{get_member_name(index)}={state}" for index, state in states.items())

    async def _stop(self) -> None:
        self._endpoint.close()
        if self._process:
            self._process.terminate()  # A leader hands over its leadership first.
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(STOP_TIMEOUT_S)
            self._process.kill()
            self._process.wait()
        for channel in self._channels:
            await channel.close()
