"""Runs a publisher's draft model for the attempts of one manifest, in a thread."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from shardex.model.arrays import TOKEN_DTYPE, Array
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import Sampling
from shardex.model.sampling import draw_noise, sample_token
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

MAX_PASS_TOKEN_COUNT = 64  # Per stream, so that a prompt delays the other streams' drafts only briefly.


class Prediction(NamedTuple):
    token_id: int
    confidence: float  # In (0, 1].


class DraftStream:
    """One attempt's KV cache in the draft model. Sequences are those of `lookup.encode_sequence`."""

    def __init__(
        self, model: "DraftModel", capacity: int, sampling: Sampling, handle_close: Callable[["DraftStream"], None]
    ) -> None:
        self.cache = model.block.create_cache(capacity)
        self._model = model
        self._sampling = sampling
        self._handle_close = handle_close
        self._cached = ""  # The sequence in the cache.
        self._prediction: Prediction | None = None  # The token after `_cached`.
        self._requested = ""
        self._on_ready: Callable[[], None] | None = None

    @property
    def is_behind(self) -> bool:
        """Whether the next pass will not answer the last request, as while the prompt is computed."""
        is_waiting = self in self._model.waiting_streams
        return not is_waiting or len(self._requested) - len(self._cached) > MAX_PASS_TOKEN_COUNT

    def request_prediction(self, sequence: str, on_ready: Callable[[], None] | None = None) -> Prediction | None:
        """Return the token after `sequence`, or else compute it and call `on_ready`. This cancels earlier requests."""
        self.cancel_request()
        if sequence == self._cached and self._prediction:
            return self._prediction
        if len(sequence) <= self.cache.capacity:
            self._requested, self._on_ready = sequence, on_ready
            self._model.add_stream(self)
        return None

    def cancel_request(self) -> None:
        self._requested, self._on_ready = "", None
        self._model.waiting_streams.pop(self, None)

    def close(self) -> None:
        self.cancel_request()
        self._handle_close(self)

    def plan_pass(self) -> tuple[str, BlockStep]:
        """Drop the rejected positions. Return the sequence that the cache will hold after the returned step."""
        count = min(len(self._cached), len(self._requested) - 1)
        while not self._requested.startswith(self._cached[:count]):
            count -= 1
        self.cache.truncate(count := self.cache.find_restorable_count(count))
        self._cached, self._prediction = self._cached[:count], None
        sequence = self._requested[: count + MAX_PASS_TOKEN_COUNT]
        # One tokenizer may be padded to two vocabulary sizes.
        token_ids = np.array([*map(ord, sequence[count:])], TOKEN_DTYPE)
        token_ids %= self._model.block.manifest.architecture.vocabulary_size
        return sequence, BlockStep(self.cache, token_ids.tobytes())

    def predict_token(self, logits: Array) -> Prediction:
        """Sample with the request's own noise, so that both models choose alike where their logits are close."""
        sampling, position = self._sampling, self.cache.token_count - 1
        keys = logits + draw_noise(len(logits), sampling, position) if sampling.temperature else logits
        is_filtered = sampling != Sampling(sampling.temperature, seed=sampling.seed)
        token_id = sample_token(logits, sampling, position) if is_filtered else int(keys.argmax())
        return Prediction(token_id, float(1 / np.exp(np.minimum(keys - keys[token_id], 50)).sum()))

    def complete_pass(self, sequence: str, prediction: Prediction) -> None:
        self._cached, self._prediction = sequence, prediction
        if sequence == self._requested:
            on_ready = self._on_ready
            self.cancel_request()
            if on_ready:
                on_ready()


class DraftModel:
    """Each pass serves all waiting streams. `block` holds all the layers, and `vocabulary_size` is the main model's."""

    def __init__(self, block: Block, vocabulary_size: int, executor: Executor) -> None:
        self.block = block
        self._vocabulary_size = vocabulary_size
        self.waiting_streams: dict[DraftStream, None] = {}  # An ordered set.
        self._has_failed = False
        self._executor = executor
        self._task: asyncio.Task[None] | None = None

    def add_stream(self, stream: DraftStream) -> None:
        if self._has_failed:
            return
        self.waiting_streams[stream] = None
        if self._task is None or self._task.done():
            self._task = start_task(self._run_passes())

    async def _run_passes(self) -> None:
        loop = asyncio.get_running_loop()
        while streams := list(self.waiting_streams):
            sequences, steps = zip(*[stream.plan_pass() for stream in streams], strict=True)
            try:
                predictions = await loop.run_in_executor(self._executor, self._predict_tokens, streams, list(steps))
            except Exception:  # Drafts are optional, so the requests continue without them.
                logger.exception("the draft model of model=%r failed, and is disabled", self.block.manifest.name)
                self._has_failed = True
                self.waiting_streams.clear()
                return
            for stream, sequence, prediction in zip(streams, sequences, predictions, strict=True):
                stream.complete_pass(sequence, prediction)

    @np.errstate(all="ignore")
    def _predict_tokens(self, streams: list[DraftStream], steps: list[BlockStep]) -> list[Prediction]:
        rows = [logits[: self._vocabulary_size] for logits in self.block.compute_next_logits(steps)]
        return [stream.predict_token(logits) for stream, logits in zip(streams, rows, strict=True)]
