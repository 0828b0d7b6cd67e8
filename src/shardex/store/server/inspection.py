"""Verifies and compares the databases of running store nodes, and gives a store its ID."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import grpc
from aetcd import rpc
from blake3 import blake3

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError, VerificationError
from shardex.store import checksums
from shardex.store.etcd import create_comparison, create_exempt_transaction, create_put_operation, read_store_id
from shardex.store.etcd_database import download_database
from shardex.store.interface import BATCH_SIZE_BYTES, ROLLBACK_KEY
from shardex.store.server.guard import DiskSummary, find_outliers
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Request
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MIN_INSPECTION_INTERVAL_S = 30.0
MAX_INSPECTION_TIME_SHARE = 0.01
# Small records are scanned at under 8 MB/s on an idle core. A scan cannot be cancelled, so its retry would be slower
# still. The connection's own timeouts detect a lost peer.
MIN_INSPECTION_BYTES_PER_S = 128 << 10
MIN_INSPECTION_TIMEOUT_S = 10.0
CALL_TIMEOUT_S = 2.0
CONFLICT_RETRY_DELAY_S = 5.0


class InspectStoreDisk(Request[DiskSummary]):
    revision: int
    timeout_s: float
    is_vote: bool = False  # Whether the answer may outvote another node.


class RejectStoreDisk(Request[None]):
    """The two other nodes agree on a state that differs from the receiver's."""

    revision: int


class Inspector:
    """`call_guard(index, request, timeout_s)` reaches any node's guard. `stop_etcd` ends this node's etcd."""

    def __init__(
        self,
        index: int,
        channels: Sequence[Any],
        endpoint: Endpoint,
        data_directory: Path,
        call_guard: Callable[[int, Request[Any], float], Awaitable[Any]],
        stop_etcd: Callable[[], Awaitable[None]],
        is_unverified_copy: Callable[[], bool],
    ) -> None:
        self._index = index
        self._channels = channels
        self._data_directory = data_directory
        self._call_guard = call_guard
        self._stop_etcd = stop_etcd
        self._is_unverified_copy = is_unverified_copy
        self._next_inspection_at_s = get_monotonic_s() + MIN_INSPECTION_INTERVAL_S
        self._legacy_checksums: dict[DiskSummary, bytes] = {}  # Of the last inspection.
        endpoint.on_request(InspectStoreDisk, self._handle_inspection, Role.STORE)
        endpoint.on_request(RejectStoreDisk, self._handle_rejection, Role.STORE)

    @property
    def is_inspection_due(self) -> bool:
        return get_monotonic_s() >= self._next_inspection_at_s

    async def inspect_nodes(
        self, indexes: Iterable[int], source_index: int, is_vote: bool = False
    ) -> dict[int, DiskSummary]:
        """Return the summaries, at the current revision of node `source_index`, of those nodes that answer."""
        channel = self._channels[source_index]
        _, revision = await read_store_id(channel, CALL_TIMEOUT_S)
        status = await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=CALL_TIMEOUT_S)
        timeout_s = MIN_INSPECTION_TIMEOUT_S + status.dbSize / MIN_INSPECTION_BYTES_PER_S
        request = InspectStoreDisk(revision, timeout_s, is_vote)
        summaries = {}

        async def inspect_node(index: int) -> None:
            try:
                summaries[index] = await self._call_guard(index, request, request.timeout_s)
            except UnavailableError as error:
                logger.warning("cannot inspect the disk of node index=%d: %s", index, error)

        await asyncio.gather(*map(inspect_node, indexes))
        return summaries

    async def verify_voters(self, voter_indexes: frozenset[int]) -> None:
        """Stop a voter that differs from the two others. If a majority answers and agrees, give the store its ID."""
        summaries = await self.inspect_nodes(voter_indexes, self._index, is_vote=True)
        for index in find_outliers(summaries):
            await self._call_guard(index, RejectStoreDisk(summaries.pop(index).revision), MIN_INSPECTION_TIMEOUT_S)
        intact_summaries = [summary for summary in summaries.values() if not summary.damage]
        if len(set(intact_summaries)) > 1:
            logger.error("the store nodes hold different data, and no majority agrees: %s", summaries)
            await asyncio.sleep(CONFLICT_RETRY_DELAY_S)
        elif 2 * len(intact_summaries) > len(voter_indexes) and not intact_summaries[0].store_id:
            await self._write_identity(intact_summaries[0])
            await self.inspect_nodes(summaries, self._index)  # Makes each etcd commit the ID to its database file.

    async def replace_store_id(self) -> None:
        """Start a new history, in which the disks of the previous one are foreign, and tell the store's clients."""
        rollback = create_put_operation(ROLLBACK_KEY.encode(), secrets.token_bytes(16))
        is_absent = create_comparison(checksums.STORE_ID_KEY, 0)
        await self._write_transaction(
            rpc.TxnRequest(compare=[is_absent], success=[rollback], failure=[_create_id_operation(), rollback])
        )

    async def _write_identity(self, summary: DiskSummary) -> None:
        content = self._legacy_checksums.get(summary)
        if content is None:
            raise UnavailableError(f"this node has no inspection at revision={summary.revision}")
        for offset in range(0, len(content), BATCH_SIZE_BYTES):
            part = content[offset : offset + BATCH_SIZE_BYTES]
            key = checksums.LEGACY_CHECKSUMS_PREFIX + blake3(part).hexdigest().encode()
            await self._write_transaction(rpc.TxnRequest(success=[create_put_operation(key, part)]))
        puts = [_create_id_operation(), create_put_operation(checksums.LEGACY_REVISION_KEY, b"%d" % summary.revision)]
        is_absent = create_comparison(checksums.STORE_ID_KEY, 0)
        await self._write_transaction(rpc.TxnRequest(compare=[is_absent], success=puts))

    async def _write_transaction(self, transaction: Any) -> None:
        stub = rpc.KVStub(self._channels[self._index])
        await stub.Txn(create_exempt_transaction(transaction), timeout=MIN_INSPECTION_TIMEOUT_S)

    async def _handle_inspection(self, connection: Connection, request: InspectStoreDisk) -> DiskSummary:
        if request.is_vote and self._is_unverified_copy():
            raise UnavailableError("its database is a copy that has not been compared with its peers'")
        channel, started_at_s = self._channels[self._index], get_monotonic_s()
        try:
            await read_store_id(channel, CALL_TIMEOUT_S)  # Waits until this node has applied `request.revision`.
            async with download_database(
                channel, self._data_directory, request.revision, request.timeout_s
            ) as database:
                summary = DiskSummary(database.store_id, database.revision, database.digest)
                self._legacy_checksums = {summary: database.legacy_checksums}
                return summary
        except VerificationError as error:
            logger.error("stopping etcd, whose disk is damaged: %s", error)
            await self._stop_etcd()
            return DiskSummary(damage=str(error))
        except grpc.aio.AioRpcError as error:
            raise UnavailableError(f"etcd does not answer: {error.details()}") from None
        except OSError as error:
            raise UnavailableError(f"cannot copy the database: {error}") from None
        finally:
            interval_s = (get_monotonic_s() - started_at_s) / MAX_INSPECTION_TIME_SHARE
            self._next_inspection_at_s = get_monotonic_s() + max(interval_s, MIN_INSPECTION_INTERVAL_S)

    async def _handle_rejection(self, connection: Connection, request: RejectStoreDisk) -> None:
        logger.error("stopping etcd, whose data at revision=%d differs from that of both peers", request.revision)
        await self._stop_etcd()


def _create_id_operation() -> Any:
    return create_put_operation(checksums.STORE_ID_KEY, secrets.token_hex(16).encode())
