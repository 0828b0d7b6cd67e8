"""Decides whether two members can link, and asks them to. An edge without a link is relayed by the scheduler."""

from collections.abc import Callable

from shardex.chain.messages import OpenLink
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.transport.messages import NodeAddress
from shardex.transport.traversal_messages import Introduction, OpenIntroducedLink

MAX_LINK_WAIT_S = 0.4
MIN_LINK_WAIT_S = 0.05  # Two handshakes' computation.
MIN_RETRY_INTERVAL_S = 0.5  # It doubles with each request that opens no link.
MAX_RETRY_INTERVAL_S = 60.0
_LINK_ROUND_TRIP_COUNT = 10  # Opening a link and reporting it takes five, or nine with a rendezvous.

# Returns the address of either member, which the other can dial, or else an introduction of the second.
WayFinder = Callable[[MemberState, MemberState], NodeAddress | Introduction | None]


def is_linked(first: MemberState, second: MemberState) -> bool:
    return second.member_id in first.linked_ids and first.member_id in second.linked_ids


class LinkRequests:
    def __init__(self, find_way: WayFinder) -> None:
        self._find_way = find_way
        # The times of the first and the latest request for each link that is not open yet.
        self._times_s: dict[tuple[MemberState, MemberState], tuple[float, float]] = {}

    def can_link(self, sender: MemberState, receiver: MemberState) -> bool:
        """A request that failed does not count: a member could otherwise refuse every neighbour but its colluder."""
        return is_linked(sender, receiver) or self._find_way(sender, receiver) is not None

    def request_link(self, sender: MemberState, receiver: MemberState, now_s: float) -> float:
        """Return when the link should be open, or 0 if it is impossible. One that fails is thus awaited only once."""
        # A member that has not yet noticed the loss of the link would ignore the request.
        first, second = (receiver, sender) if receiver.member_id in sender.linked_ids else (sender, receiver)
        if not (way := self._find_way(first, second)):
            return 0.0
        first_s, latest_s = self._times_s.get((sender, receiver), (now_s, -MAX_RETRY_INTERVAL_S))
        if now_s >= latest_s + min(MAX_RETRY_INTERVAL_S, max(MIN_RETRY_INTERVAL_S, latest_s - first_s)):
            self._times_s[sender, receiver] = first_s, now_s
            dialler = sender if way.node_id == receiver.member_id else receiver
            dialler.send(OpenIntroducedLink(way) if isinstance(way, Introduction) else OpenLink(way))
        round_trip_s = max(sender.round_trip_s, receiver.round_trip_s)
        return first_s + min(MAX_LINK_WAIT_S, MIN_LINK_WAIT_S + _LINK_ROUND_TRIP_COUNT * round_trip_s)

    def remove_ended(self, now_s: float) -> None:
        """Forget the requests whose link is open, whose member has left, or that nobody has repeated."""
        self._times_s = {
            pair: times_s
            for pair, times_s in self._times_s.items()
            if not is_linked(*pair)
            and all(member.usable_blocks for member in pair)
            and now_s < times_s[1] + 2 * MAX_RETRY_INTERVAL_S
        }
