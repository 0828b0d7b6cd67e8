"""The ring of writers, through which each one finds dead ones while it reads a constant number of heads. It has no I/O.

The ring holds every log that has duties, in the order of writer ID. Its rules:

- A writer watches the WATCHED_WRITER_COUNT logs that precede its own.
- A watched log is suspect once its head has stayed unchanged for ADOPTION_TIMEOUT_S, while the observer's own writes
  succeeded. SILENT_TIMEOUT_S suffices if others have found its writer silent too. A closed log that still has open
  checks is suspect at once, as is that of an evicted writer, which runs but cannot end them. It stays suspect until its
  head changes. An evicted writer suspects nobody.
- A watcher adopts a suspect only after it has acquired that log's lease, and it holds one lease at a time. So a log is
  replayed once, and logs that die together go to different watchers, the least busy first.
- A lease ends with its adoption, or ADOPTION_LEASE_DURATION_S after a watcher first saw it. It only avoids duplicate
  work: an adoption is safe because it is conditional on the head's revision.
- A log gains or loses its duties only in a transaction that rewrites FENCE_KEY, so only then are all heads read.

In the ring A, B, C, D, the writers A and B die. After 4 s, C and D race for A's lease. C wins, so D adopts B.
"""

import bisect
import math

from shardex.accounting import layout
from shardex.accounting.adoption import ADOPTION_TIMEOUT_S, Suspect
from shardex.accounting.log import decode_heads
from shardex.store.interface import Selector, Snapshot

HEARTBEAT_INTERVAL_S = 1.0
SILENT_TIMEOUT_S = 1.5 * HEARTBEAT_INTERVAL_S
ADOPTION_LEASE_DURATION_S = 8.0  # An adoption takes about four writes, and a loaded store may need 1 s for each.
MAX_OBSERVATION_GAP_S = 2.5
# A log waits for a second timeout only if this many successors died with it: 1 in 6,500 when a third of all die.
WATCHED_WRITER_COUNT = 8
RING_SELECTORS = Selector(layout.FENCE_KEY), Selector(layout.ADOPTION_LEASE_PREFIX, is_prefix=True)


class WriterRing:
    def __init__(self, writer_id: str) -> None:
        self.writer_count = 1  # Of the running writers.
        self.is_first = False  # No running writer has a lower ID.
        self.silent_ids: set[str] = set()
        self.evicted_ids: set[str] = set()
        self._writer_id = writer_id
        self._watched_ids: list[str] = []  # The furthest predecessor first, because it has the fewest watchers left.
        self._fence_revision = -1
        self._changed_at_s: dict[tuple[str, int], float] = {}  # When each (writer ID, revision) was first seen.
        self._suspect_revisions: dict[str, int] = {}  # Of the heads, by writer ID.
        self._own_write_at_s = -math.inf

    def list_selectors(self) -> list[Selector]:
        """Return what `find_suspects` and `is_outdated` need."""
        return [*RING_SELECTORS, *(Selector(layout.HEAD_PREFIX + each) for each in self._watched_ids)]

    def is_outdated(self, snapshot: Snapshot) -> bool:
        return layout.get_revision(snapshot, layout.FENCE_KEY) != self._fence_revision

    def update_writers(self, snapshot: Snapshot) -> None:
        """`snapshot` must hold RING_SELECTORS and every head."""
        heads = {key: head for key, head in decode_heads(snapshot).items() if key != self._writer_id}
        writer_ids = sorted(key for key, head in heads.items() if head.has_duties)
        index = bisect.bisect(writer_ids, self._writer_id)
        self._watched_ids = (writer_ids[index:] + writer_ids[:index])[-WATCHED_WRITER_COUNT:]
        self._fence_revision = layout.get_revision(snapshot, layout.FENCE_KEY)
        self.writer_count = 1 + sum(head.is_active for head in heads.values())
        self.is_first = not any(heads[each].is_active for each in writer_ids[:index])

    def record_own_write(self, now_s: float) -> None:
        self._reset_timers_after_gap(now_s)
        self._own_write_at_s = now_s

    def is_still_suspect(self, suspect: Suspect) -> bool:
        return self._suspect_revisions.get(suspect.writer_id) == suspect.head_revision

    def find_suspects(self, snapshot: Snapshot, now_s: float) -> list[Suspect]:
        """Record the watched heads in `snapshot`, which was read at `now_s`, and return the writers to adopt."""
        self._reset_timers_after_gap(now_s)
        previous_times_s, self._changed_at_s = self._changed_at_s, {}
        previous_revisions, self._suspect_revisions = self._suspect_revisions, {}
        suspects = []

        def record_age_s(writer_id: str, revision: int) -> float:
            self._changed_at_s[writer_id, revision] = previous_times_s.get((writer_id, revision), now_s)
            return now_s - self._changed_at_s[writer_id, revision]

        for writer_id in self._watched_ids:
            head = layout.decode_entry(snapshot, layout.HEAD_PREFIX + writer_id, layout.Head)
            head_revision = layout.get_revision(snapshot, layout.HEAD_PREFIX + writer_id)
            lease_revision = layout.get_revision(snapshot, layout.ADOPTION_LEASE_PREFIX + writer_id)
            silence_s, lease_age_s = record_age_s(writer_id, head_revision), record_age_s(writer_id, lease_revision)
            is_leased = lease_revision > head_revision and lease_age_s < ADOPTION_LEASE_DURATION_S
            timeout_s = SILENT_TIMEOUT_S if writer_id in self.silent_ids else ADOPTION_TIMEOUT_S
            is_silent = silence_s >= timeout_s * head.is_active or previous_revisions.get(writer_id) == head_revision
            is_evicted = writer_id in self.evicted_ids and head.oldest_check_opened_at_s is not None
            if head.has_duties and (is_silent or is_evicted) and self._writer_id not in self.evicted_ids:
                self._suspect_revisions[writer_id] = head_revision
                suspects += [] if is_leased else [Suspect(writer_id, head, head_revision, lease_revision)]
        return suspects

    def _reset_timers_after_gap(self, now_s: float) -> None:
        """After a store outage or a pause of this process, the others need time to show that they are alive."""
        if now_s - self._own_write_at_s > MAX_OBSERVATION_GAP_S:
            self._changed_at_s.clear()
