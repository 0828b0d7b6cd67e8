"""Runs load against a local co-op with misbehaving members, and compares their own logs with the ledger."""

import asyncio
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from shardex.clock import get_monotonic_s
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.description import ClusterDescription, NodeDescription
from shardex.ledger.views import AuditView
from shardex.model.standin import CONTEXT_LENGTH, VOCABULARY_SIZE
from shardex.testing.behaviors.job_log import read_entries
from shardex.testing.workloads import Arrival, create_prompt, generate_arrivals
from shardex.trust.identity import Role

CONTROL_BEHAVIOR = "skip=0"  # An honest member that keeps a log.
DRAIN_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 1.0
_REFUSAL_DELAY_S = 0.05
_ARRIVAL_BATCH_SIZE = 10_000


class MemberOutcome(Struct):
    member_id: str
    behavior: str
    # From the member's own log:
    job_count: int  # Screens excluded.
    skipped_count: int  # Screens included.
    false_screen_count: int
    repeated_count: int  # Jobs whose right output it knew without computing it.
    job_count_from_first_skip: int
    computed_tokens: float  # The positions of its jobs and screens, less those that its strategy saves.
    # From the co-op:
    state: str
    kept_credit: int  # Pending and settled, less the fines that this credit has paid or will pay.
    voided_credit: int
    fine_credit: int  # Collected or owed.


class TrialResult(Struct):
    members: list[MemberOutcome]
    audits: AuditView
    max_unresolved_s: float
    is_conserved: bool
    completed_count: int
    failed_count: int
    duration_s: float


class _Trial:
    def __init__(self, description: ClusterDescription, admin: ApiClient, seed: int) -> None:
        self.completed_count = self.failed_count = 0
        self.max_unresolved_s = 0.0
        self.is_stopping = False
        self._description = description
        self._admin = admin
        self._arrivals = _iterate_arrivals(len(description.models), seed)

    async def send_requests(self, api_url: str) -> None:
        async with ApiClient([api_url], self._description.api_key) as client:
            while not self.is_stopping:
                arrival = next(self._arrivals)
                body = {
                    "model": self._description.models[arrival.model_index].name,
                    "prompt": create_prompt(arrival, VOCABULARY_SIZE),
                    "max_tokens": arrival.output_tokens,
                    "ignore_eos": True,
                }
                try:
                    await client.post_json("/v1/completions", body)
                    self.completed_count += 1
                except ApiError:
                    self.failed_count += 1
                    await asyncio.sleep(_REFUSAL_DELAY_S)

    async def stop_when_finished(self, is_finished: Callable[[list[MemberOutcome]], bool], timeout_s: float) -> None:
        deadline_s = get_monotonic_s() + timeout_s
        while get_monotonic_s() < deadline_s and not is_finished(await self.read_outcomes()):
            await asyncio.sleep(_POLL_INTERVAL_S)
            await self.read_audits()
        self.is_stopping = True

    async def read_audits(self) -> AuditView:
        audits = msgspec.convert(await self._admin.get_json("/v1/audits"), AuditView)
        self.max_unresolved_s = max(self.max_unresolved_s, audits.oldest_unresolved_s)
        return audits

    async def read_outcomes(self) -> list[MemberOutcome]:
        rows = {row["id"]: row for row in (await self._admin.get_json("/v1/members"))["data"]}
        nodes = [node for node in self._description.nodes if node.role == Role.MEMBER]
        return await asyncio.to_thread(lambda: [_create_outcome(node, rows[node.id]) for node in nodes])


async def run_trial(
    description: ClusterDescription,
    is_finished: Callable[[list[MemberOutcome]], bool],
    timeout_s: float,
    concurrency: int = 12,
    seed: int = 0,
) -> TrialResult:
    """Send `short` requests to stand-ins in a closed loop until `is_finished` or `timeout_s`; then await the checks."""
    started_at_s = get_monotonic_s()
    async with ApiClient(description.api_urls, description.admin_key) as admin:
        trial = _Trial(description, admin, seed)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(trial.stop_when_finished(is_finished, timeout_s))
            for api_url in itertools.islice(itertools.cycle(description.api_urls), concurrency):
                tasks.create_task(trial.send_requests(api_url))
        duration_s = get_monotonic_s() - started_at_s
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await asyncio.sleep(_POLL_INTERVAL_S)  # The ledger's queries lag its commits.
            while (audits := await trial.read_audits()).oldest_unresolved_s:
                await asyncio.sleep(_POLL_INTERVAL_S)
        return TrialResult(
            members=await trial.read_outcomes(),
            audits=audits,
            max_unresolved_s=trial.max_unresolved_s,
            is_conserved=(await admin.get_json("/v1/ledger"))["is_conserved"],
            completed_count=trial.completed_count,
            failed_count=trial.failed_count,
            duration_s=duration_s,
        )


def _iterate_arrivals(model_count: int, first_seed: int) -> Iterator[Arrival]:
    for seed in itertools.count(first_seed << 20):
        yield from generate_arrivals("short", _ARRIVAL_BATCH_SIZE, 1, model_count, CONTEXT_LENGTH, seed)


def _create_outcome(node: NodeDescription, row: dict[str, Any]) -> MemberOutcome:
    entries = read_entries(Path(node.data_dir))
    from_first_skip = itertools.dropwhile(lambda entry: not entry.is_skipped, entries)
    collectible_credit = min(row["owed_credit"], row["pending_credit"])
    return MemberOutcome(
        member_id=node.id,
        behavior=node.behavior or "",
        job_count=sum(not entry.is_screen for entry in entries),
        skipped_count=sum(entry.is_skipped for entry in entries),
        false_screen_count=sum(entry.is_skipped and entry.is_screen for entry in entries),
        repeated_count=sum(entry.saved_share > 0 and not entry.is_skipped for entry in entries),
        job_count_from_first_skip=sum(not entry.is_screen for entry in from_first_skip),
        computed_tokens=sum(entry.token_count * (1 - entry.saved_share) for entry in entries),
        state=row["state"],
        kept_credit=row["pending_credit"] + row["settled_credit"] - row["fined_credit"] - collectible_credit,
        voided_credit=row["voided_credit"],
        fine_credit=row["fined_credit"] + row["owed_credit"],
    )
