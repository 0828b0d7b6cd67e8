"""Selects the tokens of a request that has penalties, biases, a grammar or log probabilities.

The last member commits to its state and to a token for the ticket's plain `Sampling`, and is checked as always. A
replica then applies the output head to that state. See journal/token-selection.md.
"""

import array
from collections.abc import Awaitable, Callable

from shardex.model.arrays import Array
from shardex.model.execution.head import MAX_BATCH_ROW_COUNT
from shardex.model.job import Sampling
from shardex.model.selection import Adjustments, SelectedToken, Selection, SelectorOptions

# Takes float32 states, and one selection for each.
CallReplica = Callable[[bytes, list[Selection]], Awaitable[list[SelectedToken]]]
# Returns the final states and tokens of a replay, from a start row to a stop row. A long replay stays on disk.
ReadRows = Callable[[int, int], tuple[Array, list[int]]]
# Returns one bit per token that may follow the given output.
ComputeMask = Callable[[list[int]], Awaitable[bytes]]


class TokenSelector:
    def __init__(
        self,
        prompt_token_ids: list[int],
        sampling: Sampling,
        options: SelectorOptions,
        compute_mask: ComputeMask,
    ) -> None:
        adjustments = options.adjustments
        self.scores_prompt = options.scores_prompt
        self.tokens: dict[int, SelectedToken] = {}  # By position, if `top_count` is set.
        self._prompt_token_ids = prompt_token_ids
        self._sampling = sampling
        self._adjustments = adjustments
        self._compute_mask = compute_mask if options.is_constrained else None
        self._top_count = options.top_count
        self._penalized_prompt_ids = set(prompt_token_ids if adjustments.repetition_penalty != 1 else ())
        self._prompt_ids = array.array("I", self._penalized_prompt_ids).tobytes()
        self._is_plain = not options.is_constrained and adjustments == Adjustments()
        # The token with the largest key still has it after other logits were lowered, unless a cut-off depends on them.
        is_truncated = sampling.temperature and (sampling.top_p < 1 or sampling.top_k or sampling.min_p)
        self._keeps_unaffected_token = not (is_truncated or adjustments.can_raise_logits)

    async def select_token(self, call: CallReplica, state: Array, plain_token_id: int, output_ids: list[int]) -> int:
        """Return the token after `output_ids`. `plain_token_id` is that of `state` without adjustments or a mask."""
        mask = await self._compute_mask(output_ids) if self._compute_mask else b""
        is_kept = self._is_plain or (
            self._keeps_unaffected_token and self._is_unaffected(plain_token_id, output_ids, mask)
        )
        if is_kept and self._top_count is None:
            return plain_token_id
        position = len(self._prompt_token_ids) + len(output_ids)
        selection = Selection(
            position - 1,
            self._sampling,
            plain_token_id if is_kept else None,
            self._top_count,
            self._adjustments,
            self._prompt_ids,
            array.array("I", output_ids if self._adjustments.has_penalties else ()).tobytes(),
            mask,
        )
        (token,) = await call(state.tobytes(), [selection])
        if self._top_count is not None:
            self.tokens[position] = token
        return token.token_id

    async def score_prompt(self, call: CallReplica, read_rows: ReadRows, row_count: int) -> None:
        """Record the log probability of each prompt token but the first, given the states of all but the last."""
        for start in range(0, row_count, MAX_BATCH_ROW_COUNT):
            rows, _ = read_rows(start, min(start + MAX_BATCH_ROW_COUNT, row_count))
            selections = [
                Selection(position, self._sampling, self._prompt_token_ids[position + 1], self._top_count)
                for position in range(start, start + len(rows))
            ]
            self.tokens.update(enumerate(await call(rows.tobytes(), selections), start + 1))

    def _is_unaffected(self, token_id: int, output_ids: list[int], mask: bytes) -> bool:
        is_masked = bool(mask) and not mask[token_id >> 3] >> (token_id & 7) & 1
        is_penalized = token_id in self._penalized_prompt_ids or (
            self._adjustments.has_penalties and token_id in output_ids
        )
        return not (is_masked or is_penalized or token_id in self._adjustments.biases)
