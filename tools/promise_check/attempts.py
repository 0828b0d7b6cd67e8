"""Checks the members' own logs of their jobs (`plugins.AttemptLogger`) against the seeds and the ledger."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import json
import math
import time
from collections.abc import Container, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import aiohttp
from blake3 import blake3

from promise_check.client import Client, Exchange
from promise_check.coop import Json
from promise_check.plugins import LOG_INTERVAL_S, PROMPT_KEY_TOKEN_COUNT
from promise_check.report import Report

REPLICA_RATE = 0.08
RECORD_TIMEOUT_S = 60  # From an attempt's last step to its final record, with a hold and a wait for its front end.
MIN_DRAWN_COUNT = 100
MIN_CLOSED_DRAWN_COUNT = 5


class Outage(NamedTuple):
    gateway_index: int | None  # None for the store's quorum.
    is_crash: bool
    started_at_s: float
    ended_at_s: float

    def overlaps(self, started_at_s: float, ended_at_s: float) -> bool:
        return self.started_at_s <= ended_at_s and started_at_s <= self.ended_at_s


@dataclasses.dataclass
class Epoch:
    gateway_index: int
    seen_at_s: float
    seed: str | None = None
    revealed_at_s: float = math.inf


@dataclasses.dataclass
class Attempt:
    ticket_id: str
    manifest_id: str
    prompt_token_count: int
    member_ids: list[str]
    relayed_edges: list[bool]
    source_id: str  # Of the attempt that it resumes, or empty.
    started_at_s: float
    last_step_at_s: float = 0.0  # Up to LOG_INTERVAL_S early.
    prompt_key: tuple[int, ...] = ()
    fetched_counts: dict[int, int] = dataclasses.field(default_factory=dict)  # Positions, by edge index.

    @property
    def epoch_id(self) -> str:
        return self.ticket_id[:16]


def is_drawn(seed: str, ticket_id: str, block_index: int, member_id: str) -> bool:
    message = bytes.fromhex(ticket_id) + block_index.to_bytes(2) + member_id.encode()
    return int.from_bytes(blake3(message, key=bytes.fromhex(seed)).digest(6)) < REPLICA_RATE * 2**48


async def watch_epochs(client: Client, epochs: dict[str, Epoch]) -> None:
    """Until cancelled, record in `epochs` when each seed becomes public."""

    async def watch_gateway(index: int) -> None:
        while True:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(2):
                    for row in (await client.get_json("/v1/audits/epochs", index)).get("data", []):
                        epoch = epochs.setdefault(row["seed_digest"][:16], Epoch(index, time.monotonic()))
                        if row.get("seed") and not epoch.seed:
                            epoch.seed, epoch.revealed_at_s = row["seed"], time.monotonic()
            await asyncio.sleep(1)

    await asyncio.gather(*map(watch_gateway, range(len(client.coop.list_nodes("gateway")))))


class Attempts:
    """`epochs` is by epoch ID, which is the prefix of a ticket's ID."""

    def __init__(self, directory: Path, epochs: dict[str, Epoch]) -> None:
        self._epochs = epochs
        *lines, _ = (directory / "attempts.jsonl").read_text().split("\n")  # A member may be writing the last one.
        events = list(map(json.loads, lines))
        row_size_bytes = min(each["output_size_bytes"] for each in events if each.get("output_size_bytes"))
        self._attempts: dict[str, Attempt] = {}
        for event in events:
            if ticket := event.get("ticket"):
                self._attempts.setdefault(event["id"], Attempt(event["id"], **ticket, started_at_s=event["time_s"]))
            elif (attempt := self._attempts.get(event["id"])) and "edge_index" in event:
                count = max(attempt.fetched_counts.get(event["edge_index"], 0), event["end_bytes"] // row_size_bytes)
                attempt.fetched_counts[event["edge_index"]] = count
            elif attempt:
                attempt.last_step_at_s = max(attempt.last_step_at_s, event["time_s"])
                attempt.prompt_key = attempt.prompt_key or tuple(event["prompt_key"])
        self._attempts_by_prompt: dict[tuple[int, ...], list[Attempt]] = collections.defaultdict(list)
        for attempt in self._attempts.values():
            self._attempts_by_prompt[attempt.prompt_key].append(attempt)

    def list_all(self) -> list[Attempt]:
        return list(self._attempts.values())

    def list_attempts(self, exchange: Exchange) -> list[Attempt]:
        """It omits those whose first member keeps no log."""
        return self._attempts_by_prompt[tuple(exchange.body["prompt"][:PROMPT_KEY_TOKEN_COUNT])]

    def get_scheduler_index(self, attempt: Attempt) -> int:
        return self._epochs[attempt.epoch_id].gateway_index

    def may_have_scheduled(self, exchange: Exchange, gateway_index: int | None) -> bool:
        """Without the members' logs, any gateway may have been its scheduler."""
        indices = set(map(self.get_scheduler_index, self.list_attempts(exchange)))
        return gateway_index in indices or not indices

    def is_last_attempt_interrupted(self, exchange: Exchange, outages: Sequence[Outage]) -> bool:
        """Return whether an outage of that attempt's scheduler, or of the store, overlaps the rest of `exchange`."""
        last = max(self.list_attempts(exchange), key=lambda each: each.started_at_s, default=None)
        return any(
            each.overlaps(last.started_at_s if last else exchange.started_at_s, exchange.ended_at_s)
            for each in outages
            if last is None or each.gateway_index in (None, self.get_scheduler_index(last))
        )

    def check_seeds(self, report: Report) -> None:
        report.check_violations(
            f"P4: none of {len(self._attempts)} attempts computes a step once its seed is public",
            [
                each.ticket_id
                for each in self._attempts.values()
                if each.last_step_at_s > self._epochs[each.epoch_id].revealed_at_s
            ],
        )

    def check_revocation(self, report: Report, manifest_id: str, revoked_at_s: float, timeout_s: float) -> None:
        last_step_at_s = max(each.last_step_at_s for each in self._attempts.values() if each.manifest_id == manifest_id)
        delay_s = last_step_at_s + LOG_INTERVAL_S - revoked_at_s
        report.check_condition(f"P3: members last ran the revoked model after {delay_s:.1f} s", delay_s <= timeout_s)

    def check_draws(
        self,
        report: Report,
        exchanges: Iterable[Exchange],
        records: dict[str, Json],
        outages: Sequence[Outage],
        cheater_ids: Container[str],
    ) -> None:
        """A drawn job's inner edges must be fetched, over every position that was paid."""
        unchecked, drawn_counts = [], collections.Counter[bool]()
        for exchange in exchanges:
            for attempt, paid_count in self._list_paid_attempts(exchange, records.get(exchange.request_id, {})):
                epoch = self._find_drawing_epoch(exchange, attempt, paid_count, outages)
                if epoch is None or any(each in cheater_ids for each in attempt.member_ids):
                    continue
                assert epoch.seed, f"the seed of gateway_index={epoch.gateway_index} is not revealed"
                for index, member_id in enumerate(attempt.member_ids):
                    edge_indices = [each for each in (index, index + 1) if not attempt.relayed_edges[each]]
                    if edge_indices and is_drawn(epoch.seed, attempt.ticket_id, index, member_id):
                        drawn_counts[epoch is not self._epochs[attempt.epoch_id]] += 1
                        if min(attempt.fetched_counts.get(each, 0) for each in edge_indices) < paid_count:
                            unchecked.append((exchange.request_id, attempt.ticket_id, index, paid_count))
        report.check_violations("P4, P5: a drawn job is checked over every paid position", unchecked)
        report.check_condition(
            f"the load is sufficient: {drawn_counts[False]} jobs drawn by schedulers, {drawn_counts[True]} by closes",
            drawn_counts[False] >= MIN_DRAWN_COUNT and drawn_counts[True] >= MIN_CLOSED_DRAWN_COUNT,
        )

    def _list_paid_attempts(self, exchange: Exchange, record: Json) -> Iterator[tuple[Attempt, int]]:
        """Yield each attempt that earned credit, and the position count up to which it did."""
        jobs, paid_count = record.get("jobs", []), 0
        starts = [index for index, job in enumerate(jobs) if job["block_index"] == 0]
        for start, stop in itertools.pairwise([*starts, len(jobs)]):
            key = (
                paid_count + 1 if paid_count else len(exchange.body["prompt"]),
                [j["member_id"] for j in jobs[start:stop]],
            )
            paid_count += jobs[start]["credit"]
            matches = [
                each for each in self.list_attempts(exchange) if (each.prompt_token_count, each.member_ids) == key
            ]
            if jobs[start]["credit"] and len(matches) == 1:
                yield matches[0], paid_count

    def _find_drawing_epoch(
        self, exchange: Exchange, attempt: Attempt, paid_count: int, outages: Sequence[Outage]
    ) -> Epoch | None:
        """Return None if the history does not show whether the scheduler or a front end wrote the final record."""

        def list_outages(gateway_index: int) -> list[Outage]:
            period_s = attempt.started_at_s, attempt.last_step_at_s + RECORD_TIMEOUT_S
            return [each for each in outages if each.gateway_index == gateway_index and each.overlaps(*period_s)]

        if not (scheduler_outages := list_outages(self.get_scheduler_index(attempt))):
            return self._epochs[attempt.epoch_id]
        outage = scheduler_outages[0]
        was_running = outage.is_crash and outage.started_at_s <= attempt.last_step_at_s + 2 * LOG_INTERVAL_S
        was_continued = paid_count < len(exchange.body["prompt"]) + len(exchange.token_ids) - 1
        indices = [each.gateway_index for each in exchange.connections if each.started_at_s < outage.started_at_s]
        if not (was_running and was_continued and len(indices) == 1):
            return None
        if any(each.started_at_s < outage.ended_at_s for each in list_outages(indices[0])):
            return None
        epochs = [each for each in self._epochs.values() if each.gateway_index == indices[0]]
        return max((each for each in epochs if each.seen_at_s < outage.started_at_s), key=lambda each: each.seen_at_s)
