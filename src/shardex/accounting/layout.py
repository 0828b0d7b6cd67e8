"""The ledger's keys in the store, and the values that are not defined in `shardex.ledger`."""

import math
import zlib
from typing import TypeVar

from msgspec import Struct, field

from shardex.ledger.aging_clock import AgingClock
from shardex.ledger.batch import CheckCounts, CheckId
from shardex.ledger.encoding import decode_value
from shardex.ledger.segment import Span
from shardex.store.interface import Snapshot

ValueT = TypeVar("ValueT")

HEAD_PREFIX = "ledger/head/"  # + writer ID: Head. Never deleted, so a sequence is never reused.
FENCE_KEY = "ledger/fence"  # Rewritten by every batch that closes a writer. Its value is empty.
RECALL_PREFIX = "ledger/recall/"  # + writer ID: the accounts whose allowances it recalls, if any.
ADOPTION_LEASE_PREFIX = "ledger/adoption/"  # + the ID of a writer whose log is being adopted. Its value is empty.
OVERVIEW_KEY = "ledger/overview"
STANDING_PREFIX = "ledger/standing/"  # + member ID: Standing.
BATCH_PREFIX = "ledger/batch/"  # + writer ID and sequence: a packed Batch, until it is archived.
GRANTED_PREFIX = "ledger/granted/"  # + account ID: the sum of its grants and net transfers.
WITHDRAWALS_PREFIX = "ledger/lane/"  # + account ID and partition index: the sum of the partition's withdrawals.
POOLED_PREFIX = "ledger/pooled/"  # + account ID: the part of its withdrawals that went into pools.
GRANT_PREFIX = "ledger/grant/"  # + grant ID: Grant.
TRANSFER_PREFIX = "ledger/transfer/"  # + source account ID and transfer ID: Transfer. Never deleted.
TRANSFER_USAGE_PREFIX = "ledger/transfer-usage/"  # + source account ID: TransferUsage.
UNVERIFIABLE_PREFIX = "ledger/unverifiable/"  # + member, ticket and block: a job that format version 1 refunded.
REVISION_OFFSET_KEY = "ledger/revision-offset"  # Written only by a restore; see `revisions`.
MIGRATED_KEY = "ledger/migrated"  # Its version is that of every value but batches; see `migration`.
SUMMARY_KEY = "ledger/summary"
SETTLER_HEARTBEAT_KEY = "ledger/settler"  # Rewritten while the settler's next checkpoint is late. Its value is empty.
ACCOUNTS_PREFIX = "ledger/accounts/"  # + partition, as are the next three; see `checkpoint`.
ALLOWANCES_PREFIX = "ledger/allowances/"
MEMBERS_PREFIX = "ledger/members/"
CLOSED_BATCHES_PREFIX = "ledger/closed-batches/"
PROVISIONAL_PREFIX = "ledger/provisional/"  # + writer ID: ProvisionalCharge by request ID.
ADOPTED_TICKETS_KEY = "ledger/adopted-tickets"  # AdoptedTicket by hex ticket ID.
POOL_TABLE_KEY = "ledger/pools"
SUBSIDIZED_PREFIX = "ledger/subsidized/"  # + a request ID: it, and similar IDs, whose charges the treasury took over.
LOG_INDEX_PREFIX = "ledger/index/"  # + writer ID and bucket index: IndexBucket.
SEAL_PREFIX = "ledger/seal/"  # + request ID: a request ID of the log that closes it; see `closes`.
CONTINUATION_PREFIX = "ledger/continuation/"  # + a first request ID and that of a continuation. Its value is empty.
OWNER_PREFIX = "ledger/owner/"  # + a hold's ID and digest, and a first request ID: Ownership; see `owners`.
PAYMENTS_PREFIX = "ledger/payments/"  # + partition and checkpoint revision: Payments by member ID, until compacted.
PAYERS_PREFIX = "ledger/payers/"  # + partition and member ID: PayerTotals.
ARCHIVE_KEY = "ledger/archive"
CATALOG_PREFIX = "ledger/catalog/"  # + the page's first revision: a list of Segment.

# Their values are stamped with a ledger revision, and expire with the archive.
EXPIRING_PREFIXES = UNVERIFIABLE_PREFIX, SEAL_PREFIX, CONTINUATION_PREFIX, OWNER_PREFIX

PARTITION_COUNT = 64


class Head(Struct, frozen=True, array_like=True):
    """The end of a gateway's log. Every append requires this key's revision, so rewriting it fences the writer."""

    incarnation_id: bytes = b""
    write_count: int = 0  # Makes each written head unique, so a writer can tell whether a timed-out write was applied.
    sequence: int = 0
    replay_sequence: int = 1  # Replaying the log from this batch yields all open checks and running requests.
    oldest_check_opened_at_s: float | None = None  # By the same clock as `written_at_s`, also after a step.
    is_active: bool = False
    written_at_s: float = 0.0  # Unix time, by the writer's clock.
    ended_incarnations: tuple[tuple[bytes, int], ...] = ()  # The ID and last sequence of the latest ones, oldest first.
    first_check_id: CheckId | None = None  # The checks that precede it in batch `replay_sequence` were adopted.
    last_reversal_sequence: int = 0  # No later batch reverses a charge, so a lookup need not read those.
    fenced_revision: int = 0  # Set by an adopter: the store revision of the writer's own last head.
    # Of the members with an adopted provisional check. Every append writes this, and a collision only delays credit.
    provisional_member_hashes: tuple[int, ...] = ()
    # The store once lost the batches after this sequence, which request IDs from before this Unix time may name.
    rewound_sequence: int = 0
    rewound_at_s: float = 0.0
    process_id: bytes = b""  # Of the latest claim. A fenced process keeps it, and its requests.
    pool_generation: int = 0  # Of a `PoolTable`. The log has all of the writer's draws on the pools that it lacks.

    @property
    def has_duties(self) -> bool:
        """Whether a writer must run this log, or adopt it."""
        return self.is_active or self.oldest_check_opened_at_s is not None

    def get_evidence_time_s(self) -> float:
        """Return the Unix time before which no job ended that this log has drawn, or may still draw."""
        return min(self.written_at_s, self.oldest_check_opened_at_s or math.inf)

    def list_incarnations(self) -> tuple[tuple[bytes, int], ...]:
        return (*self.ended_incarnations, (self.incarnation_id, self.sequence))


class Overview(Struct, frozen=True, array_like=True):
    """What one writer has read in all heads; see `overview`. Its times are Unix times by that writer's clock."""

    evidence_time_s: float = 0.0  # The least `Head.get_evidence_time_s` of the logs with duties.
    oldest_check_opened_at_s: float | None = None
    settlement_stall_s: float = 0.0  # For how long batches have waited while none was applied.
    built_at_s: float = 0.0


class Grant(Struct, frozen=True, array_like=True):
    account_id: str
    credit: int


class Summary(Struct, array_like=True):
    """The root of the checkpoint. Every checkpoint requires this key's revision, which fences a stale settler."""

    settler_id: str = ""
    revision: int = 0
    sequences: dict[str, int] = {}
    check_counts: CheckCounts = field(default_factory=CheckCounts)
    conviction_count: int = 0  # The registry's convictions that are applied.
    has_unrefunded_credit: bool = False
    has_orphaned_charges: bool = False
    job_count: int = 0  # Of all members. This and the next field are 0 from a migration to the first checkpoint.
    row_count: int = 0  # Of accounts and members.
    has_pools: bool = False
    aging_clock: AgingClock = AgingClock()


class Segment(Struct, frozen=True, array_like=True):
    name: str
    span: Span
    holder_ids: tuple[str, ...]


class CatalogPage(Struct, frozen=True, array_like=True):
    span: Span
    created_at_s: float
    updated_at_s: float


class ArchiveState(Struct, array_like=True):
    sequences: dict[str, int] = {}  # The last batch archived from each writer.
    pages: list[CatalogPage] = []  # Oldest first.
    expired_revision: int = 0  # History up to this revision is deleted.
    archiver_id: str = ""  # The coordinator that sealed the last segment.


def get_batch_key(writer_id: str, sequence: int) -> str:
    return f"{BATCH_PREFIX}{writer_id}/{sequence:012}"


def hash_account_id(account_id: str) -> int:
    return zlib.crc32(account_id.encode())


def get_partition(account_id: str) -> int:
    return hash_account_id(account_id) % PARTITION_COUNT


def get_payments_prefix(partition: int) -> str:
    return f"{PAYMENTS_PREFIX}{partition}/"


def get_payers_prefix(partition: int) -> str:
    return f"{PAYERS_PREFIX}{partition}/"


def get_withdrawals_prefix(account_id: str) -> str:
    return f"{WITHDRAWALS_PREFIX}{account_id}/"


def get_subsidized_prefix(request_id: str) -> str:
    """Return the prefix that the requests of one writer's 4,096 consecutive batches share."""
    return SUBSIDIZED_PREFIX + request_id[:23]


def get_continuation_prefix(first_request_id: str) -> str:
    return f"{CONTINUATION_PREFIX}{first_request_id}/"


def get_owner_prefix(hold_id: bytes, request_digest: bytes) -> str:
    return f"{OWNER_PREFIX}{hold_id.hex()}{request_digest.hex()}/"


def get_unverifiable_key(check_id: CheckId) -> str:
    ticket_id, block_index, member_id = check_id
    return f"{UNVERIFIABLE_PREFIX}{member_id}/{ticket_id.hex()}/{block_index}"


def get_page_key(page: CatalogPage) -> str:
    return f"{CATALOG_PREFIX}{page.span.first_revision:020}"


def get_revision(snapshot: Snapshot, key: str) -> int:
    """Return the revision that wrote `key`, or 0 if it is absent."""
    return entry.revision if (entry := snapshot.entries.get(key)) else 0


def decode_entry(snapshot: Snapshot, key: str, value_type: type[ValueT]) -> ValueT:
    """Return the value of `key`, or `value_type()` if it is absent."""
    return decode_value(entry.value, value_type) if (entry := snapshot.entries.get(key)) else value_type()


def decode_entries(snapshot: Snapshot, prefix: str, value_type: type[ValueT]) -> dict[str, ValueT]:
    """Return the values under `prefix`, by the rest of their keys."""
    return {
        key.removeprefix(prefix): decode_value(entry.value, value_type)
        for key, entry in snapshot.entries.items()
        if key.startswith(prefix)
    }
