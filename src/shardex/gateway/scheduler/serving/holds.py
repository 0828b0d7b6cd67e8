"""A scheduler's holds: it finds them for front ends, and ends those that no client attaches to.

A held generation keeps its account's reservation and its share of the model. It also takes capacity that nobody may
pay for, so it is evicted before a request of its model is refused.
"""

import collections
from collections.abc import Callable

from shardex.gateway.scheduler.serving.hold import Hold
from shardex.gateway.scheduler.serving.sink import MessageSink, Outbox
from shardex.gateway.streams import messages
from shardex.gateway.streams.states import HoldState

# Sweeps are a second apart. They are counted and not timed, so that a pause of this process expires nothing.
HOLD_SWEEP_COUNT = 30
# The loss of a machine overloads the others just when its clients attach again, which takes them a few seconds.
MIN_EVICTED_SWEEP_COUNT = 5
# Per account. The oldest is released first. A stream that has ended takes only memory.
MAX_HOLD_COUNTS = {HoldState.HELD: 256, HoldState.DELIVERED: 1024, HoldState.INTERRUPTED: 1024}


class Holds:
    def __init__(self) -> None:
        self.attached_count = self.evicted_count = 0
        self._holds: dict[bytes, dict[str, Hold]] = {}  # By hold ID and request ID, until they are released.
        self._sweep_count = 0
        # These have the holds that wait for a front end, oldest first.
        self._start_counts = collections.OrderedDict[Hold, int]()  # The sweep count when each began to wait.
        self._holds_by_account: dict[tuple[HoldState, str], dict[Hold, None]] = {}
        self._holds_by_manifest: dict[tuple[HoldState, str], dict[Hold, None]] = {}

    def count_held_streams(self) -> int:
        return sum(len(holds) for (state, _), holds in self._holds_by_manifest.items() if state is HoldState.HELD)

    def create_hold(
        self,
        opening: messages.OpenStream,
        outbox: Outbox,
        create_sink: Callable[[Outbox], MessageSink],
        on_done: Callable[[], None],
    ) -> Hold:
        """It replaces no other: a delayed opening may follow the one whose tokens the client has."""
        hold = Hold(opening, outbox, create_sink, self._handle_change, on_done)
        self._holds.setdefault(hold.key.hold_id, {})[hold.request_id] = hold
        return hold

    def find_holds(self, hold_id: bytes, request_digest: bytes) -> list[Hold]:
        holds = self._holds.get(hold_id, {}).values()
        return [hold for hold in holds if hold.key.request_digest == request_digest and hold.is_attachable]

    def release_holds(self, hold_id: bytes) -> None:
        for hold in list(self._holds.get(hold_id, {}).values()):
            hold.release()

    def release_all_holds(self) -> None:
        for hold_id in list(self._holds):
            self.release_holds(hold_id)

    def evict_hold(self, manifest_id: str) -> bool:
        """Return whether a generation of the model was cancelled."""
        hold = next(iter(self._holds_by_manifest.get((HoldState.HELD, manifest_id), ())), None)
        if hold is None or self._sweep_count - self._start_counts[hold] <= MIN_EVICTED_SWEEP_COUNT:
            return False
        self.evicted_count += 1
        hold.release()
        return True

    def expire_holds(self) -> None:
        """Call this once per sweep."""
        self._sweep_count += 1
        while self._start_counts:
            hold, start_count = next(iter(self._start_counts.items()))
            if self._sweep_count - start_count <= HOLD_SWEEP_COUNT:
                break
            hold.release()

    def _handle_change(self, hold: Hold, previous_state: HoldState) -> None:
        state, indexes = hold.machine.state, (self._holds_by_account, self._holds_by_manifest)
        names = hold.account_id, hold.manifest_id
        if previous_state in MAX_HOLD_COUNTS:
            del self._start_counts[hold]
            for index, name in zip(indexes, names, strict=True):
                del index[previous_state, name][hold]
                if not index[previous_state, name]:
                    del index[previous_state, name]
        if state in MAX_HOLD_COUNTS:
            self._start_counts[hold] = self._sweep_count
            for index, name in zip(indexes, names, strict=True):
                index.setdefault((state, name), {})[hold] = None
            if len(holds := self._holds_by_account[state, hold.account_id]) > MAX_HOLD_COUNTS[state]:
                next(iter(holds)).release()
        elif state is HoldState.RELEASED:
            del self._holds[hold.key.hold_id][hold.request_id]
            if not self._holds[hold.key.hold_id]:
                del self._holds[hold.key.hold_id]
