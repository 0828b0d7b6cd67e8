"""What the encoders of all generation routes share: usage, and who was paid."""

import abc
import asyncio
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from blake3 import blake3

from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.event_ids import ChoiceUsage
from shardex.gateway.frontend.parameters import Parameters
from shardex.ledger.records import RequestRecord
from shardex.model.text.reply_deltas import Delta, DeltaKind

_CALL_ID_LENGTH = 9  # Mistral's templates refuse any other length.


class Output(NamedTuple):
    """A part of a choice."""

    deltas: Sequence[Delta] = ()
    token_ids: Sequence[int] = ()
    logprobs: dict[str, Any] | None = None


class Ending(NamedTuple):
    reason: str  # "stop", "length" or "tool_calls".
    stop_string: str | None = None
    reasoning_token_count: int = 0


class ResponseEncoder(abc.ABC):
    """Encodes one response in the format of its route. Each output must be encoded once, in order."""

    def __init__(self, parameters: Parameters, prompt_token_count: int, choice_count: int) -> None:
        self.choice_count = choice_count
        self.needs_opening = bool(parameters.stream)
        self.created_at_s = int(time.time())  # Unix time. `set_request_id` applies it.
        self._parameters = parameters
        self._request_id = ""
        self._prompt_token_count = prompt_token_count
        self._cached_token_counts: dict[int, int] = {}  # By choice index, as are the next three.
        self._reasoning_token_counts: dict[int, int] = {}
        self._output_token_counts: dict[int, int] = {}
        self._provenances: dict[int, dict[str, Any]] = {}  # Of the choices that succeeded or were charged.
        self._turn_lock = asyncio.Lock()

    def set_request_id(self, request_id: str) -> None:
        """Call this before any output is encoded."""
        self._request_id = request_id

    async def wait_for_turn(self) -> None:
        """Let the event loop run between the parts of a large response, however many of its choices end together."""
        async with self._turn_lock:
            await asyncio.sleep(0)

    def take_opening(self) -> bytes:
        """Return the events that must precede a stream's first token, once."""
        if not self.needs_opening:
            return b""
        self.needs_opening = False
        return self._encode_opening()

    def encode_text_event(self, index: int, text: str, token_id: int) -> bytes:
        """Encode a token that has only content."""
        return self.encode_events(index, Output([Delta(DeltaKind.CONTENT, text)] if text else (), [token_id]))

    @abc.abstractmethod
    def encode_events(self, index: int, output: Output) -> bytes:
        """Never return b"", which would end a chunked response."""

    @abc.abstractmethod
    def finish_choice(self, index: int, output: Output, ending: Ending) -> bytes:
        """Return the choice's last events, after `report_charge`. Without streaming, the last choice has the body."""

    def fail_choice(self, index: int, error: Exception) -> bytes:
        """Like `finish_choice`, in a format that has several choices."""
        raise error

    def get_usage(self, index: int) -> ChoiceUsage:
        counts = self._output_token_counts, self._reasoning_token_counts, self._cached_token_counts
        return ChoiceUsage(*(each.get(index, 0) for each in counts))

    def restore_choice(self, index: int, usage: ChoiceUsage) -> None:
        """Count a choice that another front end has ended."""
        self._output_token_counts[index], self._reasoning_token_counts[index], self._cached_token_counts[index] = usage

    def report_charge(self, index: int, token_count: int, choice: Choice, record: RequestRecord | None) -> None:
        """Include a choice in `usage` and `shardex`. `record` is None while it is not durable."""
        self._output_token_counts[index] = token_count
        if index % (self._parameters.n or 1) == 0:  # Each prompt counts once.
            self._cached_token_counts[index] = record.cached_token_count if record else 0
        provenance = self._provenances[index] = _create_provenance(choice, record)
        if self.choice_count > 1:
            provenance["request_id"] = choice.request_id

    def _create_call_id(self, choice_index: int, call_index: int) -> str:
        """A front end that resumes the response must find the same one."""
        return blake3(f"{self._request_id} {choice_index} {call_index}".encode()).hexdigest()[:_CALL_ID_LENGTH]

    @abc.abstractmethod
    def _encode_opening(self) -> bytes: ...


def _create_provenance(choice: Choice, record: RequestRecord | None) -> dict[str, Any]:
    if record is None:
        return {"manifest_id": choice.manifest.manifest_id, "jobs": None}
    jobs = [
        {
            "member_id": job.signed_receipt.receipt.member_id,
            "block_index": job.signed_receipt.receipt.block_index,
            "credit": job.credit,
        }
        for job in record.jobs
    ]
    provenance: dict[str, Any] = {"manifest_id": choice.manifest.manifest_id, "jobs": jobs}
    if choice.is_fully_verified or record.fee:
        provenance["fee"] = record.fee
    return provenance
