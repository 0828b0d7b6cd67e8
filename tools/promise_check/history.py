"""One checker per promise, over a client's whole history. The client must be the co-op's only one."""

import asyncio
import collections
import json
import math
from collections.abc import Container, Sequence

from promise_check.client import Client, Exchange
from promise_check.coop import Json, wait_until
from promise_check.oracle import list_wrong_answers
from promise_check.report import Report

FULL_VERIFICATION_PRICE_FACTOR = 4
MAX_CONVICTION_JOB_COUNT = 2000
PROBATION_FACTOR = 14  # A stake of this many times a job's credit ends probation in screen mode.
MIN_EXACT_FEE_SHARE = 0.75
RESERVED_TOKEN_COUNT = 512
PAID_STATES = ("pending", "settled")
_QUIESCENCE_TIMEOUT_S = 40
REFUND_DELAY_S = 4
MAX_CONFIRMATION_DELAY_S = 2  # From a buffered answer to the ledger batch that confirms its charge.


async def wait_for_checks(report: Report, client: Client) -> None:
    async def are_checks_resolved() -> bool:
        return (await client.get_json("/v1/audits")).get("oldest_unresolved_s") == 0

    report.check_condition("every check is resolved", await wait_until(are_checks_resolved, _QUIESCENCE_TIMEOUT_S))
    await asyncio.sleep(REFUND_DELAY_S)


async def fetch_records(client: Client) -> dict[str, Json]:
    """Return the ledger's record of each request whose ID the client saw, if it has one."""
    api_keys = {exchange.request_id: exchange.api_key for exchange in client.exchanges if exchange.request_id}
    slots = asyncio.Semaphore(8)

    async def fetch_record(request_id: str) -> Json:
        async with slots:
            return await client.get_json(f"/v1/requests/{request_id}", key=api_keys[request_id])

    records = await asyncio.gather(*map(fetch_record, api_keys))
    return {request_id: record for request_id, record in zip(api_keys, records, strict=True) if "jobs" in record}


async def check_history(
    report: Report,
    client: Client,
    cheater_ids: Container[str],
    has_screens: bool = False,
    gateway_outages: Sequence[tuple[float, float]] = (),
    records: dict[str, Json] | None = None,
) -> None:
    """`gateway_outages` holds the start and end of each loss of a gateway, by the clock of the exchanges.

    `records` is the result of `fetch_records`, if the caller has it.
    """
    if records is None:
        await wait_for_checks(report, client)
        records = await fetch_records(client)
    members = await client.get_members()
    await check_answers(report, client, records, cheater_ids)
    await check_requests(report, client, records, members, has_screens)
    unconfirmed_ids = {
        each.request_id
        for each in client.exchanges
        for start_s, end_s in gateway_outages
        if start_s - MAX_CONFIRMATION_DELAY_S <= each.ended_at_s and each.started_at_s <= end_s
        if not each.body.get("stream")
    }
    report.check_violations(
        "P5: the treasury pays only for the buffered answers that a gateway was sending when it was lost",
        [key for key, record in records.items() if record["subsidized"] and key not in unconfirmed_ids],
    )
    await check_balances(report, client, records, members, has_screens)
    honest = [member for member in members.values() if member["id"] not in cheater_ids]
    report.check_violations(
        "P4: no honest member is convicted, stays suspended or disputed, or has voided credit",
        [
            member
            for member in honest
            if member["state"] in ("convicted", "suspended") or member["is_disputed"] or member["voided_credit"]
        ],
    )
    report.check_violations("no node logs an unhandled exception", client.coop.list_tracebacks())


async def check_answers(report: Report, client: Client, records: dict[str, Json], cheater_ids: Container[str]) -> None:
    def must_be_right(exchange: Exchange) -> bool:
        record = records.get(exchange.request_id)
        if record is None or exchange.body.get("verification") == "full":
            return record is not None or not cheater_ids
        return not any(job["member_id"] in cheater_ids for job in record["jobs"])

    exchanges = [exchange for exchange in client.exchanges if isinstance(exchange.body.get("prompt"), list)]
    honest = list(filter(must_be_right, exchanges))
    wrong = await list_wrong_answers(client.coop, honest)
    report.check_violations(
        f"{len(honest)} honest or fully verified answers match transformers", [each.request_id for each in wrong]
    )
    outputs = collections.defaultdict(set)
    for exchange in honest:
        if exchange.is_complete and "seed" in exchange.body:
            outputs[json.dumps(exchange.body | {"stream": None})].add(tuple(exchange.token_ids))
    if outputs:
        report.check_violations("equal seeds give equal tokens", [ids for ids in outputs.values() if len(ids) > 1])
    unstopped = [each for each in exchanges if each.is_complete and each.body["ignore_eos"] and "stop" not in each.body]
    report.check_violations(
        "no output is repeated or missing",
        [each.request_id for each in unstopped if not _has_all_tokens(each)],
    )


def _has_all_tokens(exchange: Exchange) -> bool:
    token_count, max_tokens = len(exchange.token_ids), exchange.body["max_tokens"]
    if exchange.context_length:
        return len(exchange.body["prompt"]) + token_count == exchange.context_length
    min_token_count = 1 if exchange.has_lost_scheduler else RESERVED_TOKEN_COUNT
    is_cut = exchange.may_exhaust_credit and min_token_count <= token_count < max_tokens
    return bool(token_count == max_tokens or (is_cut and exchange.finish_reason == "length"))


async def check_requests(
    report: Report, client: Client, records: dict[str, Json], members: dict[str, Json], has_screens: bool = False
) -> None:
    block_counts = await fetch_block_counts(client)
    lost, mispriced, overpaid, overcharged, misstated = [], [], [], [], []
    for exchange in client.exchanges:
        record = records.get(exchange.request_id, {"jobs": [], "tainted": False, "fee": 0, "subsidized": False})
        jobs = record["jobs"]
        is_jobs_excused = exchange.jobs is None and exchange.may_omit_jobs
        if exchange.excused_token_count and (is_jobs_excused or not exchange.is_complete):
            if not _is_priced_at_most_once(exchange, jobs):  # `charges.py` has the lower bound.
                overpaid.append(_describe_charge(exchange, jobs))
        elif exchange.is_complete:
            paid_jobs = [{key: job[key] for key in ("member_id", "block_index", "credit")} for job in jobs]
            if paid_jobs != exchange.jobs and not is_jobs_excused:
                lost.append((exchange.request_id, exchange.jobs, jobs))
            elif not _is_priced_once(exchange, jobs, block_counts[exchange.body["model"]]):
                mispriced.append((exchange.request_id, len(exchange.token_ids), jobs))
        elif exchange.has_error_response:
            is_priced_once = (
                _is_priced_once(exchange, jobs, block_counts.get(exchange.body.get("model"), 0))
                if exchange.token_ids
                else record["subsidized"] or not any(job["credit"] for job in jobs)
            )
            if not is_priced_once:
                mispriced.append(_describe_charge(exchange, jobs))
        elif not _is_priced_at_most_once(exchange, jobs):
            overpaid.append(_describe_charge(exchange, jobs))
        screened_block_count = block_counts.get(exchange.body.get("model"), 0) if has_screens else 0
        if not _is_fee_valid(exchange, record, screened_block_count):
            overcharged.append(record)
        convicted = [job for job in jobs if members[job["member_id"]]["state"] == "convicted"]
        is_wrongly_voided = any(job["state"] not in PAID_STATES and job not in convicted for job in jobs)
        if is_wrongly_voided or any(job["state"] == "pending" or not record["tainted"] for job in convicted):
            misstated.append(record)
    report.check_violations("P5: every acknowledged receipt is in the ledger", lost)
    report.check_violations("P5: each delivered position of each block is paid once, and no other", mispriced)
    report.check_violations("P5: a request whose connection broke pays for no position twice or unsent", overpaid)
    report.check_violations("P5: a fee pays only for full verification or screens", overcharged)
    if has_screens:
        await _check_usual_fees(report, client, records)
    report.check_violations("P5: exactly the convicted members' jobs are voided, and taint their requests", misstated)


def _describe_charge(exchange: Exchange, jobs: list[Json]) -> str:
    position_count, credits = exchange.token_ids and _count_positions(exchange), [job["credit"] for job in jobs]
    return f"{exchange.request_id} got position_count={position_count or 0}, paid credits={credits}: {exchange.error}"


def _count_positions(exchange: Exchange) -> int:
    """Return the number of positions behind the delivered tokens."""
    if exchange.usage:
        return int(exchange.usage["total_tokens"]) - 1
    return len(exchange.body["prompt"]) + len(exchange.token_ids) - 1


def _get_price_factor(exchange: Exchange) -> int:
    return FULL_VERIFICATION_PRICE_FACTOR if exchange.body.get("verification") == "full" else 1


def _is_fee_valid(exchange: Exchange, record: Json, screened_block_count: int) -> bool:
    """In screen mode, a paid request's fee is at most the price of all its positions; see `check_screen_fees`."""
    if record["subsidized"]:
        return not record["fee"]
    if screened_block_count and _get_price_factor(exchange) == 1 and any(job["credit"] for job in record["jobs"]):
        position_count = len(exchange.body["prompt"]) + exchange.body["max_tokens"] - 1
        return bool(0 <= record["fee"] <= screened_block_count * position_count)
    return bool(record["fee"] == (_get_price_factor(exchange) - 1) * sum(job["credit"] for job in record["jobs"]))


async def _check_usual_fees(report: Report, client: Client, records: dict[str, Json]) -> None:
    """Only probation, a witness period, a failover or an early screen changes a fee, so most must be exact."""
    rates = (await client.get_json("/v1/audits/epochs"))["data"][-1]["screen_mode_rates"]
    screen_rate, exact_count = rates["total_rate"] - rates["replica_rate"], 0
    paid = [record for record in records.values() if record["fee"]]
    for record in paid:
        job_counts, credit = range(1, len(record["jobs"]) + 1), record["jobs"][0]["credit"]
        exact_count += record["fee"] in {math.ceil(count * screen_rate * credit) for count in job_counts}
    report.check_condition(
        f"P5: {exact_count} of {len(paid)} fees under faults are the screens' expected pay",
        paid and exact_count >= MIN_EXACT_FEE_SHARE * len(paid),
    )


async def check_screen_fees(report: Report, client: Client, bodies: list[Json]) -> None:
    """Recompute the fees of `bodies` on an idle co-op, where the epoch and each member's stake are known."""
    members, fees = await client.get_members(), []
    manifest_ids = {model["id"]: model["manifest_id"] for model in (await client.get_json("/v1/models"))["data"]}
    await asyncio.sleep(REFUND_DELAY_S)  # The gateway then knows these stakes.
    for body in bodies:
        epoch = (await client.get_json("/v1/audits/epochs"))["data"][-1]  # A starting co-op soon replaces its first.
        rates = epoch["screen_mode_rates"]
        exchange = await client.send_completion(body)
        jobs, credit = exchange.jobs or [], _count_positions(exchange)
        is_current = (await client.get_json("/v1/audits/epochs"))["data"][-1]["id"] == epoch["id"]
        screened_indexes = epoch["screened_blocks"].get(manifest_ids[body["model"]], [])
        screened = [members[job["member_id"]] for job in jobs if job["block_index"] in screened_indexes]
        is_raised = any(each["is_disputed"] or each["pending_credit"] < PROBATION_FACTOR * credit for each in screened)
        if is_current and {job["credit"] for job in jobs} == {credit} and not is_raised:
            expected_fee = math.ceil(len(screened) * (rates["total_rate"] - rates["replica_rate"]) * credit)
            fees.append(((await client.get_json(f"/v1/requests/{exchange.request_id}"))["fee"], expected_fee))
    screened_count = sum(expected_fee > 0 for _, expected_fee in fees)
    report.check_condition(f"the load is sufficient: {screened_count} screen fees are known", screened_count)
    report.check_violations("P5: a fee is the screens' expected pay", [each for each in fees if each[0] != each[1]])


def _is_priced_once(exchange: Exchange, jobs: list[Json], block_count: int) -> bool:
    """A block earns one unit per position."""
    credits = [sum(job["credit"] for job in jobs if job["block_index"] == index) for index in range(block_count)]
    return credits == [_count_positions(exchange)] * block_count


def _is_priced_at_most_once(exchange: Exchange, jobs: list[Json]) -> bool:
    if not jobs:
        return True
    token_count = (
        len(exchange.token_ids) if exchange.has_read_to_end or exchange.is_complete else exchange.body["max_tokens"]
    )
    credits: collections.Counter[int] = collections.Counter()
    for job in jobs:
        credits[job["block_index"]] += job["credit"]
    return bool(max(credits.values()) <= (token_count and len(exchange.body["prompt"]) + token_count - 1))


async def check_balances(
    report: Report, client: Client, records: dict[str, Json], members: dict[str, Json], has_screens: bool
) -> None:
    """Compare totals exactly, but for the reserved cost of requests whose ID never reached the client."""
    block_counts = await fetch_block_counts(client)
    earned: collections.Counter[str] = collections.Counter()
    charges: collections.Counter[str] = collections.Counter()  # By API key, like `unknown_credits`.
    unknown_credits: collections.Counter[str] = collections.Counter()
    for exchange in client.exchanges:
        body, factor, api_key = exchange.body, _get_price_factor(exchange), exchange.api_key
        was_sent = not exchange.error.startswith("ClientConnectorError")
        if was_sent and not exchange.request_id and not exchange.has_error_response:
            position_count = len(body["prompt"]) + body["max_tokens"]
            unknown_credits[api_key] += factor * position_count * block_counts[body["model"]]
        if record := records.get(exchange.request_id):
            charges[api_key] += record["fee"]
            for job in record["jobs"]:
                earned[job["member_id"]] += job["credit"] * (job["state"] in PAID_STATES)
                charges[api_key] += job["credit"] * (job["state"] in PAID_STATES and not record["subsidized"])
    for api_key in sorted({"", *(exchange.api_key for exchange in client.exchanges)}):
        balance = await client.get_json("/v1/balance", key=api_key)
        excess = balance["granted_credit"] - balance["balance"] - charges[api_key]
        amounts = f"{charges[api_key]}, +{unknown_credits[api_key]} unknown"
        report.check_condition(
            f"P5: account {balance['account_id']} paid what lookups show ({amounts})",
            0 <= excess <= unknown_credits[api_key],
            f"it paid {excess} more",
        )
    excesses = {
        member_id: member["pending_credit"] + member["settled_credit"] - earned[member_id]
        for member_id, member in members.items()
    }
    report.check_condition(
        "P5: members hold what /v1/requests shows",
        min(excesses.values()) >= 0 and (has_screens or sum(excesses.values()) <= unknown_credits.total()),
        {member_id[:8]: credit for member_id, credit in excesses.items() if credit},
    )


async def fetch_block_counts(client: Client) -> dict[str, int]:
    models = (await client.get_json("/v1/models"))["data"]
    client.block_counts |= {model["id"]: len(model["holder_counts"]) for model in models}
    return client.block_counts


def check_convictions(report: Report, members: dict[str, Json], cheater_ids: Container[str]) -> None:
    """A cheater that is still free after fewer than 2,000 jobs proves nothing, so that fails too."""
    cheaters = [member for member in members.values() if member["id"] in cheater_ids]
    report.check_violations(
        f"P4: cheaters are convicted within 2,000 jobs (job counts {[each['job_count'] for each in cheaters]})",
        [each for each in cheaters if each["state"] != "convicted" or each["job_count"] > MAX_CONVICTION_JOB_COUNT],
    )
