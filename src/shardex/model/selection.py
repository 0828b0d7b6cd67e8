"""Sampling with penalties, biases or a mask, and log probabilities. Replicas compute these, so they need no check."""

import numpy as np
from msgspec import Struct

from shardex.model.arrays import TOKEN_DTYPE, Array
from shardex.model.job import Sampling
from shardex.model.sampling import sample_token

MAX_TOP_COUNT = 20
_MAX_LOGIT = 1e30


class Adjustments(Struct, frozen=True, array_like=True):
    """Changes to the logits, as vLLM defines them."""

    biases: dict[int, float] = {}
    repetition_penalty: float = 1.0  # Of the tokens in the prompt or the output.
    frequency_penalty: float = 0.0  # Of those in the output, as is the next.
    presence_penalty: float = 0.0

    @property
    def has_penalties(self) -> bool:
        return self.repetition_penalty != 1 or bool(self.frequency_penalty or self.presence_penalty)

    @property
    def can_raise_logits(self) -> bool:
        penalties = (self.repetition_penalty - 1, self.frequency_penalty, self.presence_penalty)
        return min(penalties) < 0 or max(self.biases.values(), default=0) > 0


class SelectorOptions(Struct, frozen=True, array_like=True):
    """How the tokens of one request differ from those of its plain `Sampling`."""

    adjustments: Adjustments
    is_constrained: bool  # By a grammar.
    top_count: int | None  # As in `Selection`.
    scores_prompt: bool


class Selection(Struct, frozen=True, array_like=True):
    """What to compute from the logits of one position."""

    position: int
    sampling: Sampling
    token_id: int | None = None  # If set, nothing is sampled.
    top_count: int | None = None  # If set, log probabilities are returned, with this many alternatives.
    adjustments: Adjustments = Adjustments()
    prompt_ids: bytes = b""  # Little-endian uint32 values, as are the next; needed only for penalties.
    output_ids: bytes = b""
    mask: bytes = b""  # If not empty, one bit per token, least significant first: whether it is allowed.


class SelectedToken(Struct, frozen=True, array_like=True):
    token_id: int
    log_probability: float = 0.0  # Before any adjustment, mask or temperature.
    alternatives: list[tuple[int, float]] = []  # The most probable tokens, in descending order.


def select_token(logits: Array, selection: Selection) -> SelectedToken:
    """`logits` may be non-finite, because a member supplies the state."""
    logits = logits.astype(np.float64)
    if not np.isfinite(logits).all():
        logits = np.nan_to_num(logits, posinf=_MAX_LOGIT, neginf=-_MAX_LOGIT)
    token_id = selection.token_id
    if token_id is None:
        token_id = sample_token(_adjust_logits(logits.copy(), selection), selection.sampling, selection.position)
    if selection.top_count is None:
        return SelectedToken(token_id)
    logits -= logits.max()
    logits -= np.log(np.exp(logits).sum())
    top_ids = np.argpartition(-logits, min(selection.top_count, len(logits) - 1))[: selection.top_count].tolist()
    alternatives = sorted(((each, float(logits[each])) for each in top_ids), key=lambda pair: (-pair[1], pair[0]))
    return SelectedToken(token_id, float(logits[token_id]), alternatives)


def _adjust_logits(logits: Array, selection: Selection) -> Array:
    adjustments = selection.adjustments
    if adjustments.biases:
        logits[list(adjustments.biases)] += list(adjustments.biases.values())
    if adjustments.repetition_penalty != 1:
        seen_ids = np.frombuffer(selection.prompt_ids + selection.output_ids, TOKEN_DTYPE)
        values, penalty = logits[seen_ids], adjustments.repetition_penalty
        logits[seen_ids] = np.where(values > 0, values / penalty, values * penalty)
    if adjustments.frequency_penalty or adjustments.presence_penalty:
        output_ids, counts = np.unique(np.frombuffer(selection.output_ids, TOKEN_DTYPE), return_counts=True)
        logits[output_ids] -= adjustments.frequency_penalty * counts + adjustments.presence_penalty
    if selection.mask:
        is_allowed = np.unpackbits(np.frombuffer(selection.mask, np.uint8), count=len(logits), bitorder="little")
        logits[is_allowed == 0] = -np.inf
    return logits
