"""A gateway's client of the replicas. Overload or failure delays a verdict, and never drops it."""

import asyncio
import itertools
import logging

from shardex.audit.evidence import Evidence
from shardex.audit.verdict import Verdict
from shardex.chain.checks import JudgeJobs
from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S
from shardex.errors import RevokedError, ShardexError, UnauthorizedError
from shardex.gateway.committed import Model
from shardex.registry.registry import Registry
from shardex.registry.replicas import select_replicas
from shardex.transport.connection import LARGE_MESSAGE_SIZE_BYTES
from shardex.transport.endpoint import Endpoint
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)

MAX_CONCURRENT_CALL_COUNT = 128
MIN_VERDICT_TIMEOUT_S = 2.0
_MAX_TIMEOUT_DOUBLING_COUNT = 6
_RETRY_INTERVAL_S = 0.5


class Judges:
    def __init__(self, endpoint: Endpoint, registry: Registry, trust: TrustState) -> None:
        self._registry = registry
        self._trust = trust
        self._pool = ConnectionPool(endpoint, Role.REPLICA)
        self._replica_ids: list[str] = []
        self._failing_ids: set[str] = set()
        self._call_slots = asyncio.Semaphore(MAX_CONCURRENT_CALL_COUNT)
        registry.services.add_listener(lambda *_: self._update_replicas())
        self._update_replicas()

    def close(self) -> None:
        self._pool.close()

    async def judge_job(self, model: Model, evidence: Evidence) -> Verdict:
        """The only error is RevokedError, for the model or for the gateway that witnessed the receipt."""
        receipt = evidence.signed_receipt.receipt
        multiplication_count = receipt.token_count * model.layout.parameter_counts[receipt.block_index]
        timeout_s = MIN_VERDICT_TIMEOUT_S + multiplication_count / MIN_MULTIPLICATIONS_PER_S
        for round_index in itertools.count():
            if self._trust.is_revoked(model.manifest):
                break
            replica_ids = select_replicas(receipt.manifest_id, receipt.block_index, self._replica_ids)
            for replica_id in sorted(replica_ids, key=self._failing_ids.__contains__):
                scale = 2 ** min(round_index, _MAX_TIMEOUT_DOUBLING_COUNT)
                if verdict := await self._call_replica(replica_id, evidence, scale * timeout_s):
                    return verdict
            await asyncio.sleep(_RETRY_INTERVAL_S)
        raise RevokedError(f"manifest_id={receipt.manifest_id} is revoked")

    async def _call_replica(self, replica_id: str, evidence: Evidence, timeout_s: float) -> Verdict | None:
        async with self._call_slots:
            connection = self._pool.connections.get(replica_id)
            if connection is None:
                return None
            try:
                if len(evidence.input) + len(evidence.output) > LARGE_MESSAGE_SIZE_BYTES:
                    await connection.wait_until_writable(timeout_s)
                (verdict,) = await connection.call(JudgeJobs([evidence]), timeout_s)
            except ShardexError as error:
                if isinstance(error, UnauthorizedError) and evidence.signed_receipt.witness_id:
                    raise RevokedError(f"the receipt's witness is no longer a gateway: {error}") from None
                if replica_id not in self._failing_ids:
                    logger.warning("replica_id=%s gave no verdict: %s", replica_id, error)
                    self._failing_ids.add(replica_id)
                    asyncio.get_running_loop().call_later(5 * timeout_s, self._failing_ids.discard, replica_id)
                return None
            return verdict

    def _update_replicas(self) -> None:
        addresses = [service.address for service in self._registry.list_services(Role.REPLICA)]
        self._replica_ids = [address.node_id for address in addresses]
        self._pool.set_addresses(addresses)
