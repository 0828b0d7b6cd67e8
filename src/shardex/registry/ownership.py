"""Which scheduler owns which members, according to the registry's mirrors. A gateway's have only its own members.

- A member is in at most one partition, and a partition has exactly one scheduler. Only placement writes either.
- A member keeps its partition when it loses its block, so that its evidence stays reachable.
- A member's epoch rises with each write that can change its scheduler.

Each change of a row costs time in proportion to the members that it affects, and no lookup scans the co-op.
"""

import collections
from collections.abc import Callable, Set

from shardex.registry.records import Epoch, MemberRecord, PartitionRecord, ServiceRecord
from shardex.store.table import Table
from shardex.transport.messages import NodeAddress

_NO_IDS = frozenset[str]()


class Ownership:
    def __init__(
        self, members: Table[MemberRecord], partitions: Table[PartitionRecord], services: Table[ServiceRecord]
    ) -> None:
        self._members = members
        self._partitions = partitions
        self._services = services
        self._indexed_members: dict[str, MemberRecord] = {}
        self._indexed_partitions: dict[str, PartitionRecord] = {}
        self._scheduler_ids: dict[str, str] = {}  # By member ID.
        self._member_ids = collections.defaultdict[str, set[str]](set)  # By partition ID.
        self._partition_ids = collections.defaultdict[str, set[str]](set)  # By manifest ID.
        self._partition_counts = collections.Counter[tuple[str, str]]()  # By manifest ID and scheduler ID.
        self._listeners: list[Callable[[str, str], None]] = []
        members.add_listener(self._index_member)
        partitions.add_listener(self._index_partition)

    def add_listener(self, listener: Callable[[str, str], None]) -> None:
        """Call `listener(member_id, previous_scheduler_id)` when a member's scheduler changes. Either ID may be ""."""
        self._listeners.append(listener)

    def get_scheduler_id(self, member_id: str) -> str:
        """Return the node ID of the gateway that owns the member, or ""."""
        return self._scheduler_ids.get(member_id, "")

    def get_scheduler_address(self, member_id: str) -> NodeAddress | None:
        service = self._services.rows.get(self.get_scheduler_id(member_id))
        return service.address if service else None

    def get_epoch(self, member_id: str) -> Epoch:
        record = self._members.rows.get(member_id)
        partition_revision = self._partitions.revisions.get(record.partition_id, 0) if record else 0
        service_revision = self._services.revisions.get(self.get_scheduler_id(member_id), 0)
        revisions = self._members.revisions.get(member_id, 0), partition_revision, service_revision
        store_ids = self._members.store_id, self._partitions.store_id, self._services.store_id
        return Epoch(b"/".join(store_ids), revisions)

    def get_member_ids(self, partition_id: str) -> Set[str]:
        return self._member_ids.get(partition_id, _NO_IDS)

    def list_owned_ids(self, scheduler_id: str) -> list[str]:
        """Return the members of the scheduler's partitions."""
        rows = self._partitions.rows
        return [
            each for key, row in rows.items() if row.scheduler_id == scheduler_id for each in self.get_member_ids(key)
        ]

    def has_partition(self, manifest_id: str, scheduler_id: str) -> bool:
        return self._partition_counts[manifest_id, scheduler_id] > 0

    def map_schedulers(self, manifest_id: str) -> dict[str, str]:
        """Return the scheduler ID of each partition of a model, by partition ID."""
        return {key: self._indexed_partitions[key].scheduler_id for key in self._partition_ids.get(manifest_id, ())}

    def _index_member(self, member_id: str, record: MemberRecord | None) -> None:
        if previous := self._indexed_members.pop(member_id, None):
            _discard_id(self._member_ids, previous.partition_id, member_id)
        if record:
            self._indexed_members[member_id] = record
            self._member_ids[record.partition_id].add(member_id)
        self._set_scheduler(member_id, self._indexed_partitions.get(record.partition_id) if record else None)

    def _index_partition(self, partition_id: str, partition: PartitionRecord | None) -> None:
        if previous := self._indexed_partitions.pop(partition_id, None):
            _discard_id(self._partition_ids, previous.manifest_id, partition_id)
            self._partition_counts[previous.manifest_id, previous.scheduler_id] -= 1
        if partition:
            self._indexed_partitions[partition_id] = partition
            self._partition_ids[partition.manifest_id].add(partition_id)
            self._partition_counts[partition.manifest_id, partition.scheduler_id] += 1
        for member_id in self.get_member_ids(partition_id):
            self._set_scheduler(member_id, partition)

    def _set_scheduler(self, member_id: str, partition: PartitionRecord | None) -> None:
        previous_id, scheduler_id = self.get_scheduler_id(member_id), partition.scheduler_id if partition else ""
        if scheduler_id != previous_id:
            self._scheduler_ids[member_id] = scheduler_id
            for listener in self._listeners:
                listener(member_id, previous_id)


def _discard_id(index: dict[str, set[str]], key: str, value: str) -> None:
    index[key].remove(value)
    if not index[key]:
        del index[key]
