"""What one hop of a model costs, at any block size, and the deadlines that follow. No I/O and no clock.

    hop = half a round trip + overhead + pass + rows x row time + cached positions x position time

The block's shapes give a first estimate of each time, and the members' reports of their CPU time correct it. CPU time
excludes waiting, so an overload never looks like a slow model. `route_load` measures the waits, and the links.
"""

import collections
import math
from collections.abc import Hashable
from typing import NamedTuple

from shardex.chain.hop_times import HopTimes
from shardex.chain.layout import ROWS_PER_MEMORY_READ, ChainLayout

HOP_OVERHEAD_S = 0.0004  # Waking a member, and receiving and sending a frame.
INITIAL_MULTIPLICATIONS_PER_S = 4e10
CHAT_PROMPT_TOKEN_COUNT = 1024
MAX_TIMEOUT_SHARE = 0.6  # Of a first token's timeout, that predictions may fill.
# A model or a prompt that is too large for the configured deadlines gets these multiples of its time on an idle chain.
PROMPT_TIMEOUT_FACTOR = 8
TOKEN_INTERVAL_FACTOR = 4
_STEP_OVERHEAD_S = 0.00002  # Its digests and its commitment.
# A resumed job's member reads its edges from its spool, or a replacement fetches them. A fetched byte counts three
# times, because the scheduler relays those between two replacements. See journal/resumed-failover.md.
_RESTORE_OVERHEAD_S = 0.0005
_FETCHED_BYTE_S = 3 * 4e-9
_COMPUTE_BOUND_PASS_S = 4 * HOP_OVERHEAD_S
_MAX_ERROR_FACTOR = 4.0  # Bounds the effect of one member's false reports.
# The times average over a growing number of reports. A burst of page faults must not move them far.
_MIN_REPORT_COUNT = 4
_MAX_REPORT_COUNT = 100
_COUNT_PER_REPORT = 0.25  # The first estimate may be far off, so early reports are forgotten.


class Deadlines(NamedTuple):
    """Token `i` is on time within `first_token_s + i * token_interval_s`, plus the network's time."""

    first_token_s: float = 2.0
    token_interval_s: float = 0.2


class PromptCost(NamedTuple):
    hop_s: float  # Of each member's time.
    idle_s: float  # Until the first token, on an idle chain. The prompt's steps overlap along it.


class CostModel:
    """Times are those of the model's mean block, on its typical member."""

    def __init__(self, layout: ChainLayout, deadlines: Deadlines) -> None:
        self.block_count = layout.block_count
        self.max_step_token_count = layout.prefill_step_token_count
        self.min_timeout_s = deadlines.first_token_s
        self._deadlines = deadlines
        self._fetched_row_s = _FETCHED_BYTE_S * 2 * sum(layout.row_sizes_bytes[:-1]) / layout.block_count
        row_s = sum(layout.parameter_counts) / layout.block_count / INITIAL_MULTIPLICATIONS_PER_S
        self._attention_s = sum(layout.attention_counts) / layout.block_count / INITIAL_MULTIPLICATIONS_PER_S
        # Of a pass, a decode row, a prompt row and a cached position. Each correction is within _MAX_ERROR_FACTOR of 1.
        self._initial_times_s = (
            ROWS_PER_MEMORY_READ * row_s,
            row_s + _STEP_OVERHEAD_S,
            row_s,
            ROWS_PER_MEMORY_READ * self._attention_s,
        )
        self._corrections = [1.0] * len(self._initial_times_s)
        self._common_correction = 1.0
        self._report_count: float = _MIN_REPORT_COUNT
        self._recent_reporters = collections.deque[Hashable](maxlen=layout.block_count // 2)  # Of the counted reports.
        self._recent_reports = collections.deque[HopTimes](maxlen=layout.block_count // 4 * 2 + 1)
        self._update_times()

    def compute_step_s(self, position_count: int) -> float:
        """Return what one stream adds to a decode pass."""
        return self._decode_row_s + position_count * self._position_s

    def compute_prompt_cost(self, token_count: int, cached_count: int = 0) -> PromptCost:
        row_count = token_count - cached_count
        step_row_count = min(row_count, self.max_step_token_count)
        attention_s = self._attention_s * self._common_correction * self._corrections[2]
        hop_s = row_count * (self._prompt_row_s + attention_s * (cached_count + row_count / 2))
        last_step_s = step_row_count * (self._prompt_row_s + attention_s * (token_count - step_row_count / 2))
        return PromptCost(hop_s, hop_s + self.block_count * self.pass_s + (self.block_count - 1) * last_step_s)

    def compute_resumption_cost(self, token_count: int) -> PromptCost:
        """The replacement takes about twice as long as the mean member. The others restore their caches meanwhile."""
        hop_s = _RESTORE_OVERHEAD_S + token_count * self._fetched_row_s / 2
        return PromptCost(hop_s, 2 * hop_s + self.block_count * self.pass_s)

    def is_resumption_cheaper(self, token_count: int, replaced_count: int) -> bool:
        """Return whether replacing that many members of a stream costs less than computing every block again."""
        saved_s = (self.block_count - replaced_count) * self.compute_prompt_cost(token_count).hop_s
        return saved_s > self.block_count * _RESTORE_OVERHEAD_S + replaced_count * token_count * self._fetched_row_s

    def compute_timeout_s(self, prompt: PromptCost) -> float:
        timeout_s = self._deadlines.first_token_s
        if self.is_large or prompt.idle_s > MAX_TIMEOUT_SHARE * timeout_s:
            return max(timeout_s, PROMPT_TIMEOUT_FACTOR * prompt.idle_s)
        return timeout_s

    def record_report(self, member: Hashable, report: HopTimes) -> float:
        """Count one member's report. Return its time divided by the predicted one.

        Half a chain's reports must lie between two of one member, and the median of the latest ones corrects the times.
        So in a chain of 4 or more blocks, a false report has no effect unless it lies between two other members'.
        """
        if not (report.compute_s and sum(self._list_terms_s(report))):
            return 1.0
        ratio = _clamp_factor(self._compute_ratio(report))
        if member not in self._recent_reporters:
            self._recent_reporters.append(member)
            self._recent_reports.append(report)
            if len(reports := self._recent_reports) == reports.maxlen:
                self._apply_report(sorted(reports, key=self._compute_ratio)[len(reports) // 2])
        return ratio

    def _compute_ratio(self, report: HopTimes) -> float:
        return report.compute_s / sum(self._list_terms_s(report))

    def _apply_report(self, report: HopTimes) -> None:
        terms_s = self._list_terms_s(report)
        predicted_s = sum(terms_s)
        self._report_count = min(self._report_count + _COUNT_PER_REPORT, _MAX_REPORT_COUNT)
        factor = _clamp_factor(report.compute_s / predicted_s) ** (1 / self._report_count)
        self._common_correction *= factor
        corrections = [
            correction * factor ** (term_s / predicted_s)
            for correction, term_s in zip(self._corrections, terms_s, strict=True)
        ]
        mean = math.prod(corrections) ** (1 / len(corrections))
        self._corrections = [_clamp_factor(correction / mean) for correction in corrections]
        self._common_correction *= mean
        self._update_times()

    def _list_terms_s(self, report: HopTimes) -> list[float]:
        """A report sums the cached positions of prompts' steps and of streams' steps, which differ in their rows."""
        prompt_step_count = report.prompt_row_count / self.max_step_token_count
        mean_position = report.cached_position_count / (report.decode_row_count + prompt_step_count or 1)
        attention_s = self._attention_s * self._common_correction * self._corrections[2]
        return [
            report.pass_count * (self.pass_s - HOP_OVERHEAD_S),
            report.decode_row_count * self._decode_row_s,
            report.prompt_row_count * (self._prompt_row_s + attention_s * mean_position),
            report.decode_row_count * mean_position * self._position_s,
        ]

    def _update_times(self) -> None:
        read_s, self._decode_row_s, self._prompt_row_s, self._position_s = (
            time_s * correction * self._common_correction
            for time_s, correction in zip(self._initial_times_s, self._corrections, strict=True)
        )
        self.pass_s = HOP_OVERHEAD_S + read_s
        # A faster member then gains more than a larger batch, and a draft is cheap.
        self.is_compute_bound = read_s > _COMPUTE_BOUND_PASS_S
        self.idle_step_s = self.block_count * (self.pass_s + self._decode_row_s)
        self.token_interval_s = max(self._deadlines.token_interval_s, TOKEN_INTERVAL_FACTOR * self.idle_step_s)
        self.chat_prompt = self.compute_prompt_cost(CHAT_PROMPT_TOKEN_COUNT)
        self.is_large = self.chat_prompt.idle_s > MAX_TIMEOUT_SHARE * self._deadlines.first_token_s


def _clamp_factor(factor: float) -> float:
    return min(_MAX_ERROR_FACTOR, max(1 / _MAX_ERROR_FACTOR, factor))
