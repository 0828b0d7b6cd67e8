"""Takes both halves of streams away from a gateway whose event loop lags, as on a machine that has lost CPU time.

- A first token passes through each loop about ten times, and has no slack. So a front end that lags redirects new
  requests at once, and `dispatch.py` tries such a scheduler last.
- Running streams lose slack as the lag exceeds BREAK_EVEN_LAG_S. A gateway's **delay** estimates the loss so far.
- A stream's slack grows with its age. So it leaves once its age is under MAX_AGE_PER_DELAY times that delay.
- A scheduler's streams are continued at another. A front end closes its resuming clients' connections, and they attach
  to their holds elsewhere, which recomputes nothing.
- Moves would add to a general overload. So nothing moves unless most other gateways are fast.

For example, a lag of 0.14 s adds 0.5 s of delay per second. Three seconds after its first report, the streams of the
last 18 s have left. If that ends the lag, the older ones stay. See journal/site-loss.md.
"""

import dataclasses

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.frontend.continuation import STABLE_AFTER_S
from shardex.gateway.frontend.scheduler_links import SchedulerLink, SchedulerLinks
from shardex.gateway.frontend.token_stream import StreamInterruptedError, TokenStream

MAX_LAG_S = 0.1
BREAK_EVEN_LAG_S = 0.07  # At which the tokens of a busy scheduler just meet their deadlines.
MAX_FAST_LAG_S = 0.05  # Beyond it, a gateway has no room for the streams of another.
MIN_FAST_SHARE = 2 / 3  # Of the other gateways.
DETECTION_TIME_S = 1.5  # A lag has lasted about this long when it is first reported.
MAX_AGE_PER_DELAY = 8.0  # A stream may gain only 0.2 s of slack per second, and needs some of that to move.


@dataclasses.dataclass(slots=True)
class _Lag:
    reported_at_s: float  # First.
    counted_until_s: float
    delay_s: float = 0.0


class LagMonitor:
    def __init__(self, links: SchedulerLinks) -> None:
        self.moved_client_count = self.moved_stream_count = 0
        self._links = links
        self._lags: dict[SchedulerLink, _Lag] = {}

    def check_lags(self) -> None:
        """Call this after each sample of this gateway's lag."""
        now_s, links = get_monotonic_s(), [self._links.local_link, *self._links.remote_links]
        for link in self._lags:
            link.is_slow = False
        self._lags = {
            link: self._lags.get(link) or _Lag(now_s, now_s - DETECTION_TIME_S)
            for link in links
            if link.lag_s > MAX_LAG_S
        }
        is_lag_rare = bool(self._lags) and self._is_lag_rare(links)
        for link, lag in self._lags.items():
            elapsed_s, lag.counted_until_s, link.is_slow = now_s - lag.counted_until_s, now_s, is_lag_rare
            if is_lag_rare:
                lag.delay_s += elapsed_s * (1 - BREAK_EVEN_LAG_S / link.lag_s)
                min_opened_at_s = now_s - MAX_AGE_PER_DELAY * lag.delay_s
                if link.is_local:
                    self._move_clients(min_opened_at_s)
                else:
                    self._move_streams(link, min_opened_at_s, lag.reported_at_s)

    def _is_lag_rare(self, links: list[SchedulerLink]) -> bool:
        """An idle link's reply may be seconds old. It counts only if it followed the start of the latest lag."""
        since_s = max(lag.reported_at_s for lag in self._lags.values()) - DETECTION_TIME_S
        lags_s = [
            link.lag_s
            for link in links
            if link.is_local or link in self._lags or (link.is_reachable() and link.replied_at_s >= since_s)
        ]
        return sum(lag_s <= MAX_FAST_LAG_S for lag_s in lags_s) >= max(1, MIN_FAST_SHARE * (len(lags_s) - 1))

    def _move_clients(self, min_opened_at_s: float) -> None:
        """The stream of a slow scheduler would gain nothing, and may lose its hold while its client moves."""
        stable_at_s = get_monotonic_s() - STABLE_AFTER_S
        for link in [each for each in self._links.remote_links if each.is_answering() and each not in self._lags]:
            for stream in _list_young_streams(link, min_opened_at_s):
                choice = stream.choice
                if choice.move_client and not (choice.continuation and stream.opened_at_s > stable_at_s):
                    choice.move_client()
                    choice.move_client = None
                    self.moved_client_count += 1

    def _move_streams(self, link: SchedulerLink, min_opened_at_s: float, max_opened_at_s: float) -> None:
        """One that was opened after `max_opened_at_s` has found no other scheduler, and would only return."""
        for stream in _list_young_streams(link, min_opened_at_s):
            if (
                stream.is_repeatable
                and stream.opened_at_s < max_opened_at_s
                and self._links.has_other_scheduler(stream.choice.manifest, link)
            ):
                stream.interrupt(StreamInterruptedError(UnavailableError("the model's gateway is slow")))
                self.moved_stream_count += 1


def _list_young_streams(link: SchedulerLink, min_opened_at_s: float) -> list[TokenStream]:
    return [each for each in link.streams.values() if each.opened_at_s > min_opened_at_s and each.is_receiving]
