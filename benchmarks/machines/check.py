"""Checks P1 to P5 in the files of a run, without the co-op.

P5 is a chain of equalities: what each client saw equals its request's records, and the sum of all records equals each
account's and each member's balance. A checker yields one item per observation: a violation, or None.
"""

import collections
import dataclasses
import functools
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.machines.export import CHARGE_DTYPE, LedgerSummary, LedgerTotals, add_totals, merge_charges
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.views import JobState
from shardex.model.standin import write_standin
from shardex.testing.answers import find_wrong_answers
from shardex.testing.faults import checkers
from shardex.testing.faults import history as events
from shardex.testing.faults.checkers import Findings
from shardex.testing.faults.credit_checker import MAX_UNRESOLVED_S
from shardex.testing.load import ACCOUNT_CREDIT, ACCOUNT_PREFIX
from shardex.testing.load_history import (
    REQUEST_DTYPE,
    Ending,
    LoadSummary,
    Table,
    compute_jobs_digest,
    get_request_key,
    read_table,
)

MAX_UNREAD_TOKEN_COUNT = 256  # What the 32 KiB of a front end's socket hold.
SHOWN_VIOLATION_COUNT = 8
COMPLETED_ENDINGS = (Ending.COMPLETED, Ending.COMPLETED_WITHOUT_JOBS)


@dataclasses.dataclass
class Run:
    loads: list[LoadSummary]
    requests: Table
    ledgers: list[LedgerSummary]  # In order of time.
    charges: Table  # In order of key.
    history: events.History

    @functools.cached_property
    def totals(self) -> LedgerTotals:
        return add_totals(ledger.totals for ledger in self.ledgers)

    def find_charges(self, keys: np.ndarray) -> Table:
        """Return the charge of each of `keys`; a row of zeros if it has none."""
        charges = np.concatenate([np.zeros(1, CHARGE_DTYPE), self.charges])
        indexes = np.searchsorted(charges["key"], keys, "right") - 1
        return charges[np.where(charges["key"][indexes] == keys, indexes, 0)]

    def list_prices(self) -> np.ndarray:
        """Return each request's credit per position."""
        prices = [self.ledgers[0].prices[model.name] for model in self.loads[0].target.models]
        return np.array(prices, np.int64)[self.requests["model_index"]]

    def compute_costs(self, token_counts: np.ndarray) -> np.ndarray:
        position_counts = self.requests["prompt_token_count"] + token_counts.astype(np.int64) - 1
        return np.where(token_counts > 0, position_counts, 0) * self.list_prices()


def read_run(paths: list[Path]) -> Run:
    ledger_paths = [path for path in paths if path.name.endswith(".ledger.npz")]
    load_paths = [path for path in paths if path.suffix == ".npz" and path not in ledger_paths]
    if not (ledger_paths and load_paths):
        raise typer.BadParameter("the files must include NAME.npz and NAME.ledger.npz")
    loads, requests = zip(*(read_table(path, LoadSummary, REQUEST_DTYPE) for path in load_paths), strict=True)
    ledgers, charges = zip(*(read_table(path, LedgerSummary, CHARGE_DTYPE) for path in ledger_paths), strict=True)
    history = events.read_history(path for path in paths if path.suffix == ".jsonl")
    ledgers = sorted(ledgers, key=lambda ledger: ledger.time_s)
    return Run(list(loads), np.concatenate(requests), ledgers, merge_charges(list(charges)), history)


def check_coverage(run: Run) -> Findings:
    """The files are complete, no node exited by itself, and the run had enough traffic to mean something."""
    for name, summaries in ("histories", run.loads), ("exports", run.ledgers):
        indexes = sorted(each.machine_index for each in summaries)
        is_complete = indexes == list(range(run.loads[0].machine_count))
        yield None if is_complete else f"the {name} are of machines {indexes}, of {run.loads[0].machine_count}"
    for ledger in run.ledgers:
        yield None if ledger.is_idle else f"the balances changed during the export of machine {ledger.machine_index}"
    served_count = np.isin(run.requests["ending"], (*COMPLETED_ENDINGS, Ending.CLOSED)).sum()
    completed_count = np.isin(run.requests["ending"], COMPLETED_ENDINGS).sum()
    is_enough = completed_count >= checkers.MIN_COMPLETED_COUNT
    is_enough &= served_count >= checkers.MIN_COMPLETED_SHARE * len(run.requests)
    yield None if is_enough else f"too little traffic: {completed_count} of {len(run.requests)} requests completed"
    yield from (f"{each.description} at {each.time_s:.1f}" for each in run.history.list_events(events.Incident))


def check_revocation(run: Run) -> Findings:
    """Refusals prove nothing unless members and gateways served the model before, and were asked after the deadline."""
    yield from checkers.check_revocation(run.history)
    uses = list(checkers.iterate_uses_after_revocation(run.history))
    for role in ("member", "gateway") if uses else ():
        role_uses = [(delay_s, is_served) for delay_s, is_served, name in uses if name.startswith(role)]
        if not any(is_served for _, is_served in role_uses):
            yield f"no {role} ever served the revoked model"
        if not any(delay_s > checkers.REVOCATION_DEADLINE_S for delay_s, _ in role_uses):
            yield f"no {role} was asked after the deadline"


def check_convictions(run: Run) -> Findings:
    ledger = run.ledgers[-1]
    snapshot = events.LedgerSnapshot(ledger.time_s, ledger.accounts.members, 0, 0, 0.0, [])
    misbehaviors = [events.Misbehavior(*item) for item in ledger.behaviors.items()]
    yield from checkers.check_convictions(events.History([snapshot, *misbehaviors]))
    if not any(each.id in ledger.behaviors and each.state == "convicted" for each in ledger.accounts.members):
        yield "no cheater was convicted"
    if ledger.oldest_check_s > MAX_UNRESOLVED_S:
        yield f"a check is unresolved after {ledger.oldest_check_s:.0f} s"


def check_charges(run: Run) -> Findings:
    """A request pays for the positions that it was sent, once, from its own account, to the members that it names.

    A client that closed or lost its connection may not have read the last tokens. A lost front end leaves some unpaid.
    """
    requests, charges = run.requests, run.find_charges(run.requests["key"])
    endings, received_counts = requests["ending"], requests["received_token_count"]
    unread_counts = np.where(np.isin(endings, (Ending.CLOSED, Ending.BROKEN)), MAX_UNREAD_TOKEN_COUNT, 0)
    min_costs = np.where(endings == Ending.BROKEN, 0, run.compute_costs(received_counts))
    max_costs = run.compute_costs(np.minimum(received_counts + unread_counts, requests["requested_token_count"]))
    conditions = {
        "is underpaid": charges["credit"] < min_costs,
        "is overpaid": charges["credit"] > max_costs,
        "has a fee above its price": charges["fee"] > run.compute_costs(requests["requested_token_count"]),
        "was charged to another account": (charges["key"] > 0)
        & (charges["account_index"] != requests["account_index"]),
        "has other jobs than the client saw": (endings == Ending.COMPLETED)
        & (charges["jobs_digest"] != requests["jobs_digest"]),
    }
    is_violated = np.any(list(conditions.values()), axis=0)
    for index in np.flatnonzero(is_violated):
        text = " and ".join(text for text, mask in conditions.items() if mask[index])
        figures = f"credit={charges['credit'][index]}, expected {min_costs[index]} to {max_costs[index]}"
        yield f"{describe_request(requests[index])} {text}: {figures}"
    yield from [None] * int((~is_violated).sum())
    for keys, text in (requests["key"][requests["key"] > 0], "responses"), (run.charges["key"], "accounts"):
        unique_keys, counts = np.unique(keys, return_counts=True)
        yield from (f"request *{key:016x} has several {text}" for key in unique_keys[counts > 1])


def check_unseen_charges(run: Run) -> Findings:
    """A request whose ID no client saw costs nothing, unless a connection of its account broke."""
    requests, unseen = run.requests, list_unseen_charges(run)
    break_counts = requests["interruption_count"] + ((requests["ending"] == Ending.BROKEN) & (requests["key"] == 0))
    for account_index in np.union1d(requests["account_index"], unseen["account_index"]):
        keys = unseen["key"][unseen["account_index"] == account_index]
        break_count = break_counts[requests["account_index"] == account_index].sum()
        text = f"account {account_index} paid for {len(keys)} unseen requests, and lost {break_count} connections"
        yield f"{text}; one is *{keys[0]:016x}" if len(keys) > break_count else None


def check_logs(run: Run) -> Findings:
    """The archive and the logs hold every batch exactly once."""
    for writer_id in run.ledgers[0].last_sequences:
        last_sequence = min(each.last_sequences.get(writer_id, 0) for each in run.ledgers)
        counts = collections.Counter(each for ledger in run.ledgers for each in ledger.sequences.get(writer_id, ()))
        wrong = [sequence for sequence in range(1, last_sequence + 1) if counts[sequence] != 1]
        yield f"log {writer_id} lacks or repeats {len(wrong)} batches, from sequence={wrong[0]}" if wrong else None


def check_accounts(run: Run) -> Findings:
    """An account has spent the sum of its records, and is refunded what it paid to convicted members."""
    yield from (f"credit is not conserved: {each}" for ledger in run.ledgers for each in ledger.conservation_violations)
    members = {member.id: member for member in run.ledgers[0].accounts.members}
    min_refunds, max_refunds = collections.Counter(), collections.Counter()
    for key, credit in run.totals.cheater_credits.items():
        member_id, account_id = key.split()
        if members[member_id].state == "convicted":
            max_refunds[account_id] += credit
            min_refunds[account_id] += 0 if members[member_id].settled_credit else credit
    balances = {balance.account_id: balance for balance in run.ledgers[0].accounts.balances}
    for account_id in sorted(run.totals.spent_credits.keys() - balances.keys()):
        yield f"account {account_id} has records, and no balance"
    for account_id, each in balances.items():
        if account_id == TREASURY_ACCOUNT_ID or account_id in members:
            continue
        spent_credit = run.totals.spent_credits[account_id]
        granted_credit = ACCOUNT_CREDIT if account_id.startswith(ACCOUNT_PREFIX) else each.granted_credit
        is_exact = (each.spent_credit, each.balance) == (
            spent_credit,
            granted_credit + each.refunded_credit - spent_credit,
        )
        is_exact &= min_refunds[account_id] <= each.refunded_credit <= max_refunds[account_id]
        expected = f"spent_credit={spent_credit} and {min_refunds[account_id]} to {max_refunds[account_id]} refunded"
        yield None if is_exact else f"{each}; expected {expected}"


def check_members(run: Run) -> Findings:
    """A member has the jobs and the credit of its records, and only a conviction voids credit.

    A late screen may be paid between two machines' exports. If their balances differ, screens are only a bound.
    """
    totals, members = run.totals, run.ledgers[0].accounts.members
    are_exports_equal = all(each.accounts.balances == run.ledgers[0].accounts.balances for each in run.ledgers)
    for member_id in sorted(totals.job_credits.keys() - {member.id for member in members}):
        yield f"member {member_id[:12]} has records, and is not listed"
    for each in members:
        max_credit = totals.job_credits[each.id] + totals.screen_credits[each.id]
        min_credit = max_credit if are_exports_equal else totals.job_credits[each.id]
        is_exact = min_credit <= each.pending_credit + each.settled_credit + each.voided_credit <= max_credit
        is_exact &= each.job_count == totals.job_counts[each.id]
        is_exact &= not (each.pending_credit if each.state == "convicted" else each.voided_credit)
        yield None if is_exact else f"{each}; expected {totals.job_counts[each.id]} jobs and credit={max_credit}"


def check_lookups(run: Run) -> Findings:
    """The API shows a completed request's records, and has voided only the jobs of convicted members."""
    convicted_ids = {member.id for member in run.ledgers[-1].accounts.members if member.state == "convicted"}
    lookups = [lookup for ledger in run.ledgers for lookup in ledger.lookups]
    charges = run.find_charges(np.array([get_request_key(lookup.request_id) for lookup in lookups], np.uint64))
    for lookup, charge in zip(lookups, charges, strict=True):
        jobs = lookup.jobs or []
        digest = compute_jobs_digest((job.member_id, job.block_index, job.credit) for job in jobs)
        unpaid_ids = {job.member_id for job in jobs if job.state not in (JobState.PENDING, JobState.SETTLED)}
        is_right = bool(jobs) and (digest, lookup.fee) == (charge["jobs_digest"], charge["fee"])
        is_right &= unpaid_ids <= convicted_ids and (lookup.is_tainted or not unpaid_ids)
        yield None if is_right else f"{lookup}; the records have credit={charge['credit']} and fee={charge['fee']}"


def check_lengths(run: Run) -> Findings:
    """A completed stream has as many tokens as it requested, and no stream has more."""
    received_counts, requested_counts = run.requests["received_token_count"], run.requests["requested_token_count"]
    is_completed = np.isin(run.requests["ending"], COMPLETED_ENDINGS)
    is_wrong = np.where(is_completed, received_counts != requested_counts, received_counts > requested_counts)
    yield from (f"{describe_request(request)} has a wrong length" for request in run.requests[is_wrong])
    yield from [None] * int((~is_wrong).sum())


def check_answers(run: Run) -> Findings:
    """The sample's tokens are the reference model's, with none repeated or missing, unless the chain had a cheater."""
    target, sample = run.loads[0].target, [result for load in run.loads for result in load.sample]
    charges = run.find_charges(np.array([get_request_key(result.request_id) for result in sample], np.uint64))
    results = [
        replace(result, outcome="open") if result.outcome == "failed" else result
        for result, charge in zip(sample, charges, strict=True)
        if charge["key"] and not charge["has_cheater"]
    ]
    with tempfile.TemporaryDirectory() as directory:
        directories = [Path(directory, model.name) for model in target.models]
        for each in directories:
            write_standin(each, "tiny", int(each.name.rpartition("-")[2]))
        wrong_results = find_wrong_answers(target, directories, results, len(os.sched_getaffinity(0)))
    for result in wrong_results:
        yield f"{result.request_id} has wrong tokens from an honest chain; {result.interruption_count} interruptions"
    yield from [None] * (len(results) - len(wrong_results))


CHECKERS: dict[str, Callable[[Run], Findings]] = {
    "coverage": check_coverage,
    "P1": lambda run: checkers.check_verified_bytes(run.history),
    "P2": lambda run: checkers.check_crash_safety(run.history),
    "P3": check_revocation,
    "P4": check_convictions,
    "P5 charges": check_charges,
    "P5 unseen charges": check_unseen_charges,
    "P5 logs": check_logs,
    "P5 accounts": check_accounts,
    "P5 members": check_members,
    "P5 lookups": check_lookups,
    "lengths": check_lengths,
    "answers": check_answers,
}


def describe_request(request: np.void) -> str:
    fields = ", ".join(f"{name}={request[name]}" for name in REQUEST_DTYPE.names if name.endswith(("_count", "_s")))
    return f"request *{request['key']:016x} ({Ending(request['ending']).name}, {fields})"


def list_unseen_charges(run: Run) -> Table:
    return run.charges[~np.isin(run.charges["key"], run.requests["key"]) & (run.charges["credit"] > 0)]


def print_figures(run: Run) -> None:
    """Print what the checkers only bound."""
    requests, charges = run.requests, run.find_charges(run.requests["key"])
    received_counts = requests["received_token_count"].astype(np.int64)
    paid_counts = np.maximum(charges["credit"] // run.list_prices() - requests["prompt_token_count"] + 1, 0)
    print("| Ending | Requests | Interrupted | Tokens | Unpaid tokens (requests) | Paid, unread (requests) |")
    print("|---|---|---|---|---|---|")
    for ending in Ending:
        mask = requests["ending"] == ending
        differences = (paid_counts - received_counts)[mask]
        parts = (
            f"{each.sum():,} ({len(each):,})" for each in (-differences[differences < 0], differences[differences > 0])
        )
        counts = mask.sum(), np.count_nonzero(requests["interruption_count"][mask]), received_counts[mask].sum()
        print("|", " | ".join([ending.name, *(f"{count:,}" for count in counts), *parts]), "|")
    unseen, ledger = list_unseen_charges(run), run.ledgers[-1]
    print(f"\nCredit: {run.charges['credit'].sum():,}, and {run.charges['fee'].sum():,} in fees.", end=" ")
    print(f"{len(unseen):,} requests that no client saw cost {unseen['credit'].sum():,}.")
    cheaters = [member for member in ledger.accounts.members if member.id in ledger.behaviors]
    for label, is_convicted in ("convicted", True), ("other", False):
        counts = sorted(each.job_count for each in cheaters if (each.state == "convicted") == is_convicted)
        print(f"Jobs of the {len(counts)} {label} cheaters:", *counts)
    uses = checkers.iterate_uses_after_revocation(run.history)
    if delays_s := [delay_s for delay_s, is_served, _ in uses if is_served]:
        print(f"The last use of the revoked model was {max(delays_s):.1f} s after its revocation.")


def check_run(
    paths: Annotated[list[Path], typer.Argument(help="One run's NAME.npz, NAME.ledger.npz and *-history.jsonl.")],
    skipped_names: Annotated[list[str] | None, typer.Option("--skip", help="A checker to omit, such as P3.")] = None,
) -> None:
    """Exit with status 1 if a checker finds a violation, or has no observation."""
    run, has_failed = read_run(paths), False
    print_figures(run)
    for name, checker in CHECKERS.items():
        if name in (skipped_names or ()):
            continue
        findings = list(checker(run))
        violations = list(filter(None, findings))
        has_failed |= bool(violations) or not findings
        verdict = f"{len(violations):,} VIOLATIONS" if violations else "held" if findings else "NOT TESTED"
        print(
            f"{name}: {verdict} in {len(findings):,} observations",
            *violations[:SHOWN_VIOLATION_COUNT],
            sep="\n  ",
            flush=True,
        )
    if has_failed:
        raise typer.Exit(1)
