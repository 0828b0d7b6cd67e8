"""Runs load against a local co-op with misbehaving members, and compares their own logs with the ledger."""

import asyncio
import collections
import itertools
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from shardex.audit.evidence import decode_evidence_file
from shardex.clock import get_monotonic_s
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.description import ClusterDescription, NodeDescription
from shardex.ledger.request_id import parse_request_id
from shardex.ledger.views import AuditView
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.model.standin import CONTEXT_LENGTH, VOCABULARY_SIZE
from shardex.node.directory import NodeDirectory
from shardex.testing.behaviors.job_log import JobLogEntry, read_entries
from shardex.testing.workloads import Arrival, create_prompt, create_request_body, generate_arrivals
from shardex.trust.identity import Role

CONTROL_BEHAVIOR = "skip=0"  # An honest member that keeps a log.
DRAIN_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 1.0
_REFUSAL_DELAY_S = 0.05
_ARRIVAL_BATCH_SIZE = 10_000
_CONTROL_ANSWER_COUNT = 50  # Answers without a logged deviation that are compared with the reference model too.


class MemberOutcome(Struct):
    member_id: str
    behavior: str
    # From the member's own log:
    job_count: int  # Screens excluded.
    skipped_count: int  # Screens included.
    false_screen_count: int
    repeated_count: int  # Jobs whose right output it knew without computing it.
    job_count_from_first_skip: int
    disputed_skip_count: int  # Since it was first readmitted with a dispute.
    computed_tokens: float  # The positions of its jobs and screens, less those that its strategy saves.
    # From the co-op:
    state: str  # "disputed" if it works again with a disputed job.
    kept_credit: int  # Pending and settled.
    voided_credit: int
    # From the responses:
    acknowledged_credit: int
    wrong_answer_count: int = 0  # Of the requests with a paid job on which it deviated. Set when the trial ends.
    # Its wrong answers that the ledger does not mark as tainted, less those that began after a dispute readmitted it.
    untainted_count: int = 0
    readmitted_untainted_count: int = 0  # Those later ones. They cannot exceed `disputed_skip_count`.
    # If it was convicted: its wrong answers after the job in the evidence, and the time from that job to its last.
    late_wrong_count: int = 0
    exclusion_delay_s: float = 0.0

    @property
    def is_excluded(self) -> bool:
        return self.state in ("convicted", "suspended")

    @property
    def has_failed_check(self) -> bool:
        return self.is_excluded or self.state == "disputed"


class _Answer(Struct):
    request_id: str
    arrival: Arrival
    token_ids: list[int]
    paid_member_ids: set[str]


class TrialResult(Struct):
    members: list[MemberOutcome]
    audits: AuditView
    max_unresolved_s: float
    is_conserved: bool
    completed_count: int
    refused_count: int  # With HTTP 429.
    failed_count: int
    duration_s: float
    mispriced_count: int  # Answers whose jobs were not paid exactly once for each position of each block.
    overcharged_credit: int  # The requester's net spending, less what its responses owe after the convictions.
    unexplained_count: int  # Wrong answers on which no paid member logged a deviation.
    traceback_count: int  # In the nodes' logs. A behavior that raises an exception does not test its strategy.


class _Trial:
    def __init__(self, description: ClusterDescription, admin: ApiClient, seed: int) -> None:
        self.answers: list[_Answer] = []
        self.acknowledged_credits: collections.Counter[str] = collections.Counter()
        self.refused_count = self.failed_count = self.mispriced_count = self.fee = 0
        self.max_unresolved_s = 0.0
        self.is_stopping = False
        self._description = description
        self._admin = admin
        self._polled_at_s = 0.0  # Unix time.
        self._disputed_after_s: dict[str, float] = {}  # By member ID. A suspended member has no job meanwhile.
        self._readmitted_after_s: dict[str, float] = {}  # Likewise: the last poll before its latest readmission.
        self._arrivals = _iterate_arrivals(len(description.models), seed)

    async def send_requests(self, api_url: str) -> None:
        async with ApiClient([api_url], self._description.api_key) as client:
            prices = {model["id"]: model["credit_per_token"] for model in (await client.get_json("/v1/models"))["data"]}
            while not self.is_stopping:
                arrival = next(self._arrivals)
                name = self._description.models[arrival.model_index].name
                body = create_request_body(arrival, name, VOCABULARY_SIZE, temperature=0.0) | {"stream": False}
                try:
                    self._record_answer(arrival, await client.post_json("/v1/completions", body), prices[name])
                except ApiError as error:
                    self.refused_count += error.status == 429
                    self.failed_count += error.status != 429
                    await asyncio.sleep(_REFUSAL_DELAY_S)

    def _record_answer(self, arrival: Arrival, response: dict[str, Any], credit_per_token: int) -> None:
        jobs = [job for job in response["shardex"]["jobs"] if job["credit"]]
        for job in jobs:
            self.acknowledged_credits[job["member_id"]] += job["credit"]
        self.fee += response["shardex"].get("fee", 0)
        position_count = arrival.prompt_tokens + arrival.output_tokens - 1
        self.mispriced_count += sum(job["credit"] for job in jobs) != position_count * credit_per_token
        member_ids = {job["member_id"] for job in jobs}
        self.answers.append(_Answer(response["id"], arrival, response["choices"][0]["token_ids"], member_ids))

    async def attribute_wrong_answers(self, members: list[MemberOutcome]) -> int:
        """Add each wrong answer to the `members` that deviated on it. Return the count of those with no such member."""
        directories = {node.id: Path(node.data_dir) for node in self._description.nodes}
        members_by_seed = collections.defaultdict(list)
        late_seeds = {}
        for member in members:
            entries = read_entries(directories[member.member_id])
            for seed in {entry.seed for entry in entries if entry.is_skipped}:
                members_by_seed[seed].append(member)
            late_entries = await self._list_entries_from_evidence(member, entries)
            late_seeds[member.member_id] = {entry.seed for entry in late_entries[1:]}
            member.exclusion_delay_s = late_entries[-1].time_s - late_entries[0].time_s if late_entries else 0.0
        references = [ReferenceModel(Path(model.directory)) for model in self._description.models]
        unexplained_count, control_interval = 0, 1 + len(self.answers) // _CONTROL_ANSWER_COUNT
        for index, answer in enumerate(self.answers):
            arrival, suspects = answer.arrival, members_by_seed[answer.arrival.seed]
            if not suspects and index % control_interval:
                continue
            prompt_ids = create_prompt(arrival, VOCABULARY_SIZE)
            if references[arrival.model_index].check_tokens(prompt_ids, answer.token_ids, Sampling()):
                continue
            is_tainted = (await self._admin.get_json(f"/v1/requests/{answer.request_id}"))["tainted"]
            cheaters = [member for member in suspects if member.member_id in answer.paid_member_ids]
            unexplained_count += not cheaters
            for member in cheaters:
                member.wrong_answer_count += 1
                if self._follows_readmission(answer, member):
                    member.readmitted_untainted_count += not is_tainted
                else:
                    member.untainted_count += not is_tainted
                member.late_wrong_count += arrival.seed in late_seeds[member.member_id]
        return unexplained_count

    def _follows_readmission(self, answer: _Answer, member: MemberOutcome) -> bool:
        """A dispute taints no later request, so a wrong answer among those waits for the conviction."""
        created_at_s = parse_request_id(answer.request_id).created_at_ms / 1000
        return member.state == "disputed" and created_at_s > self._readmitted_after_s.get(member.member_id, 0.0)

    async def _list_entries_from_evidence(self, member: MemberOutcome, entries: list[JobLogEntry]) -> list[JobLogEntry]:
        """Return the member's log from the job that convicted it onward."""
        if member.state != "convicted":
            return []
        url = f"{self._description.api_urls[0]}/v1/members/{member.member_id}/evidence"
        headers = {"Authorization": f"Bearer {self._description.admin_key}"}
        async with aiohttp.request("GET", url, headers=headers, raise_for_status=True) as response:
            ticket_id = decode_evidence_file(await response.read()).evidence.signed_receipt.receipt.ticket_id
        return list(itertools.dropwhile(lambda entry: entry.ticket_id != ticket_id.hex(), entries))

    async def read_spent_credit(self) -> int:
        """Exclude refunds, and the reversed charges of answers whose member was convicted during their commit."""
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            while (await self._admin.get_json("/v1/ledger"))["totals"]["unrefunded"]:
                await asyncio.sleep(_POLL_INTERVAL_S)
        await asyncio.sleep(_POLL_INTERVAL_S)  # A balance lags the ledger.
        async with ApiClient(self._description.api_urls, self._description.api_key) as client:
            balance = await client.get_json("/v1/balance")
        return int(balance["spent_credit"] - balance["refunded_credit"])

    async def read_settled_credit(self, member_id: str) -> int:
        """Count only the member's jobs in answers, because the treasury pays for its other jobs."""
        credit = 0
        for answer in self.answers:
            if member_id in answer.paid_member_ids:
                jobs = (await self._admin.get_json(f"/v1/requests/{answer.request_id}"))["jobs"]
                credit += sum(
                    job["credit"] for job in jobs if (job["member_id"], job["state"]) == (member_id, "settled")
                )
        return credit

    async def wait_for_checks(self) -> AuditView:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)  # The ledger's queries lag its commits.
            if not (audits := await self.read_audits()).oldest_unresolved_s:
                return audits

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
        previous_poll_s, self._polled_at_s = self._polled_at_s, time.time()
        rows = {row["id"]: row for row in (await self._admin.get_json("/v1/members"))["data"]}
        for member_id, row in rows.items():
            if row["is_disputed"]:
                self._disputed_after_s.setdefault(member_id, previous_poll_s)
            if not row["is_disputed"] or row["state"] == "suspended":
                self._readmitted_after_s[member_id] = self._polled_at_s
        nodes = [node for node in self._description.nodes if node.role == Role.MEMBER]
        return await asyncio.to_thread(
            lambda: [
                _create_outcome(
                    node,
                    rows[node.id],
                    self.acknowledged_credits[node.id],
                    self._disputed_after_s.get(node.id, math.inf),
                )
                for node in nodes
            ]
        )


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
        initial_spent_credit = await trial.read_spent_credit()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(trial.stop_when_finished(is_finished, timeout_s))
            for api_url in itertools.islice(itertools.cycle(description.api_urls), concurrency):
                tasks.create_task(trial.send_requests(api_url))
        duration_s = get_monotonic_s() - started_at_s
        audits = await asyncio.wait_for(trial.wait_for_checks(), DRAIN_TIMEOUT_S)
        members = await trial.read_outcomes()
        spent_credit = await trial.read_spent_credit() - initial_spent_credit
        owed_credit = trial.fee + sum(each.acknowledged_credit for each in members if each.state != "convicted")
        for member in members:
            if member.state == "convicted" and member.kept_credit:  # A conviction does not refund settled credit.
                owed_credit += await trial.read_settled_credit(member.member_id)
        return TrialResult(
            members=members,
            audits=audits,
            max_unresolved_s=trial.max_unresolved_s,
            is_conserved=(await admin.get_json("/v1/ledger"))["is_conserved"],
            completed_count=len(trial.answers),
            refused_count=trial.refused_count,
            failed_count=trial.failed_count,
            duration_s=duration_s,
            mispriced_count=trial.mispriced_count,
            overcharged_credit=spent_credit - owed_credit,
            unexplained_count=await trial.attribute_wrong_answers(members),
            traceback_count=sum(map(_count_tracebacks, description.nodes)),
        )


def list_violations(result: TrialResult) -> list[str]:
    """Return the violations of the invariants that hold whatever the members' strategies are."""
    totals = ("mispriced_count", "overcharged_credit", "unexplained_count", "traceback_count")
    violations = [f"{name}={getattr(result, name)}, expected 0" for name in totals if getattr(result, name)]
    if not result.is_conserved:
        violations.append("credit is not conserved")
    for member in result.members:
        has_lost_credit = member.voided_credit or member.kept_credit < member.acknowledged_credit
        if member.behavior == CONTROL_BEHAVIOR and member.has_failed_check:
            violations.append(f"an honest member is {member.state}: {member}")
        if has_lost_credit and member.state != "convicted":
            violations.append(f"a member lost credit without a conviction: {member}")
        exceeds_skips = member.readmitted_untainted_count > member.disputed_skip_count
        if member.has_failed_check and (member.untainted_count or exceeds_skips):
            violations.append(f"a wrong answer of a {member.state} member is not tainted: {member}")
    return violations


def _count_tracebacks(node: NodeDescription) -> int:
    return NodeDirectory(Path(node.data_dir)).log_path.read_bytes().count(b"Traceback (most recent")


def _iterate_arrivals(model_count: int, first_seed: int) -> Iterator[Arrival]:
    for seed in itertools.count(first_seed << 20):
        yield from generate_arrivals("short", _ARRIVAL_BATCH_SIZE, 1, model_count, CONTEXT_LENGTH, seed)


def _create_outcome(
    node: NodeDescription, row: dict[str, Any], acknowledged_credit: int, disputed_after_s: float
) -> MemberOutcome:
    entries = read_entries(Path(node.data_dir))
    from_first_skip = itertools.dropwhile(lambda entry: not entry.is_skipped, entries)
    return MemberOutcome(
        member_id=node.id,
        behavior=node.behavior or "",
        job_count=sum(not entry.is_screen for entry in entries),
        skipped_count=sum(entry.is_skipped for entry in entries),
        false_screen_count=sum(entry.is_skipped and entry.is_screen for entry in entries),
        repeated_count=sum(entry.saved_share > 0 and not entry.is_skipped for entry in entries),
        job_count_from_first_skip=sum(not entry.is_screen for entry in from_first_skip),
        disputed_skip_count=sum(entry.is_skipped and entry.time_s > disputed_after_s for entry in entries),
        computed_tokens=sum(entry.token_count * (1 - entry.saved_share) for entry in entries),
        state="disputed" if row["is_disputed"] and row["state"] not in ("convicted", "suspended") else row["state"],
        kept_credit=row["pending_credit"] + row["settled_credit"],
        voided_credit=row["voided_credit"],
        acknowledged_credit=acknowledged_credit,
    )
