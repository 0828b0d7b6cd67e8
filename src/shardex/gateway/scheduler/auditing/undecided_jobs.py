"""Writes the rows of undecided jobs. Only the owner of a job's check may, because its adopter judges the job again."""

import collections
import logging
import time

from msgspec.structs import replace

from shardex.accounting.writer import LedgerWriter
from shardex.gateway.scheduler.committed import Model
from shardex.ledger.accounts import DisputedJob
from shardex.ledger.receipt import Receipt
from shardex.registry.records import BlockId, UndecidedJobRecord
from shardex.registry.registry import Registry
from shardex.registry.undecided_jobs import create_job_key
from shardex.tasks import retry_until_available

logger = logging.getLogger(__name__)


class UndecidedJobs:
    def __init__(self, registry: Registry, writer: LedgerWriter) -> None:
        self.counts = collections.Counter[tuple[str, ...]]()  # By model name, block index and member ID.
        self._table = registry.undecided_jobs
        self._writer = writer

    async def record_job(self, model: Model, receipt: Receipt, job: DisputedJob) -> None:
        name, key = model.manifest.content.name, create_job_key(receipt)
        self.counts[name, str(receipt.block_index), receipt.member_id] += 1
        logger.warning("the check of job=%s in block_index=%d of %s is undecided", key, receipt.block_index, name)
        await self._write_row(
            key, UndecidedJobRecord(BlockId(receipt.manifest_id, receipt.block_index), time.time(), job)
        )

    async def update_job(self, receipt: Receipt, job: DisputedJob) -> None:
        """Change the row's `job`, unless an operator has deleted the row."""
        if row := await retry_until_available(lambda: self._table.get(create_job_key(receipt))):
            await self._write_row(create_job_key(receipt), replace(row, job=job))

    async def delete_job(self, receipt: Receipt) -> None:
        await self._write_row(create_job_key(receipt), None)

    async def _write_row(self, key: str, row: UndecidedJobRecord | None) -> None:
        puts, deletes = ({}, [key]) if row is None else ({key: row}, [])

        async def write_once() -> bool:
            return await self._table.write(puts, deletes, await self._writer.read_fence_conditions())

        while not await retry_until_available(write_once):
            pass
        await retry_until_available(self._table.refresh)  # This gateway's draws follow the row from its verdict on.
