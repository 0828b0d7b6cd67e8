"""A gateway's audit epochs: it publishes each seed's digest before use, and the seed afterwards."""

import collections
import os
import time
from collections.abc import Callable

from msgspec.structs import replace

from shardex.audit.draw import SEED_SIZE_BYTES, AuditEpoch
from shardex.audit.rates import derive_rates
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.registry.registry import Registry
from shardex.store.interface import Selector, Store
from shardex.store.revision_clock import RevisionClock
from shardex.store.table import Table

EPOCH_DURATION_S = 600.0
MAX_EPOCH_OVERRUN_S = 30.0  # If the store does not take the next epoch.
LOST_GATEWAY_TIMEOUT_S = 60.0  # By then, a gateway without the store has ended its jobs.
EPOCH_RETENTION_S = 86400.0
_TABLE_NAME = "audit_epochs"


def _open_table(store: Store) -> Table[AuditEpoch]:
    return Table(store, _TABLE_NAME, AuditEpoch)


def _get_key(epoch: AuditEpoch) -> str:
    return f"{epoch.gateway_id}/{int(epoch.started_at_s * 1000):015d}"


async def list_epochs(store: Store, gateway_id: str, limit: int) -> list[AuditEpoch]:
    """Return a gateway's latest `limit` epochs, oldest first. The caller must not publish an open epoch's seed."""
    table = _open_table(store)
    epochs = [await table.get(key) for key in (await _list_keys(table, gateway_id))[-limit:]]
    return [epoch for epoch in epochs if epoch]


class PublicEpochs:
    """Like `list_epochs`, but the expired epochs of a lost gateway, which cannot close them, count as closed."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        # A gateway refreshes this table every few seconds, so its revision is the store's.
        self.clock = RevisionClock(registry.api_keys, EPOCH_DURATION_S + LOST_GATEWAY_TIMEOUT_S)

    async def list_epochs(self, gateway_id: str, limit: int) -> list[AuditEpoch]:
        registry, table = self._registry, _open_table(self._registry.store)
        rows = [await table.get_with_revision(key) for key in (await _list_keys(table, gateway_id))[-limit:]]
        _, reported_revision = await registry.demand.get_with_revision(gateway_id)
        await registry.api_keys.refresh()  # It reveals a rollback of the store.
        self.clock.observe_revision()
        is_lost = reported_revision <= self.clock.get_revision_before(LOST_GATEWAY_TIMEOUT_S)
        expired_revision = self.clock.get_revision_before(EPOCH_DURATION_S + LOST_GATEWAY_TIMEOUT_S)
        return [
            replace(epoch, is_closed=True) if is_lost and revision <= expired_revision else epoch
            for epoch, revision in rows
            if epoch
        ]


async def _list_keys(table: Table[AuditEpoch], gateway_id: str) -> list[str]:
    snapshot = await table.store.read(Selector(table.get_store_key(f"{gateway_id}/"), is_prefix=True, keys_only=True))
    return [key.removeprefix(table.get_store_key("")) for key in snapshot.entries]


class Epochs:
    current: AuditEpoch

    def __init__(
        self, registry: Registry, list_screened_blocks: Callable[[], dict[str, tuple[int, ...]]], gateway_id: str
    ) -> None:
        self._registry = registry
        self._list_screened_blocks = list_screened_blocks
        self._gateway_id = gateway_id
        self._table = _open_table(registry.store)
        self._open_epochs: list[AuditEpoch] = []  # The current one is last.
        self._ticket_counts: collections.Counter[bytes] = collections.Counter()  # By seed.
        self._expiry_s = self._pruning_due_s = 0.0

    async def start(self) -> None:
        """Close the epochs of this gateway's previous process, whose jobs ended with it, and open one."""
        epochs = await list_epochs(self._registry.store, self._gateway_id, limit=32)
        self._open_epochs = [epoch for epoch in epochs if not epoch.is_closed]
        await self.update()

    def open_ticket(self) -> tuple[bytes, AuditEpoch]:
        """Return a new ticket ID and its epoch, whose seed stays secret until `close_ticket`."""
        if get_monotonic_s() >= self._expiry_s + MAX_EPOCH_OVERRUN_S:  # Other gateways may publish the seed.
            raise UnavailableError("this gateway's audit epoch has expired, and the store has not taken the next one")
        self._ticket_counts[self.current.seed] += 1
        return self.current.epoch_id + os.urandom(8), self.current

    def close_ticket(self, epoch: AuditEpoch) -> None:
        self._ticket_counts[epoch.seed] -= 1

    async def update(self) -> None:
        """Open an epoch if the current one has expired or its modes are outdated, and close the idle ones."""
        rates = derive_rates(self._registry.get_settings().replica_budget)
        screened_blocks = self._list_screened_blocks() if rates.uses_screens else {}
        is_expired = get_monotonic_s() >= self._expiry_s
        if is_expired or (rates, screened_blocks) != (self.current.screen_mode_rates, self.current.screened_blocks):
            epoch = AuditEpoch(self._gateway_id, time.time(), os.urandom(SEED_SIZE_BYTES), rates, screened_blocks)
            await self._table.put(_get_key(epoch), epoch)
            self.current = epoch
            self._open_epochs.append(epoch)
            self._expiry_s = get_monotonic_s() + EPOCH_DURATION_S
        for epoch in self._open_epochs[:-1]:
            if not self._ticket_counts[epoch.seed]:
                await self._table.put(_get_key(epoch), replace(epoch, is_closed=True))
                self._open_epochs.remove(epoch)
                del self._ticket_counts[epoch.seed]
        if get_monotonic_s() >= self._pruning_due_s:  # No epoch expires while modes keep changing.
            await self._delete_old_epochs()

    async def _delete_old_epochs(self) -> None:
        oldest_key = _get_key(replace(self.current, started_at_s=time.time() - EPOCH_RETENTION_S))
        keys = await _list_keys(self._table, self._gateway_id)
        await self._table.write({}, [key for key in keys if key < oldest_key])
        self._pruning_due_s = get_monotonic_s() + EPOCH_DURATION_S
