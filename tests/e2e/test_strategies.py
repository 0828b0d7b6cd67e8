"""The expected outcome of each cheating strategy, on a running co-op. docs/behaviors.md lists them.

The strategies deviate on half of their jobs here, so that the test is short. `benchmarks/cheaters.py` uses 5%.
"""

import asyncio
import contextlib
import re
from pathlib import Path

import aiohttp
import pytest

from shardex.accounting.operations import grant_credit
from shardex.audit.probation import compute_check_weight, compute_probation_rate
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.registry.access import add_api_key
from shardex.testing.behaviors import BUILT_IN_BEHAVIORS
from shardex.testing.behaviors.job_log import read_entries
from shardex.testing.cheater_trial import CONTROL_BEHAVIOR, run_trial
from shardex.trust.identity import Role
from tests.support import run_up_command, wait_until

CONVICTED = (
    *("skip", "evade", "sleeper", "long-jobs", "one-token", "one-layer", "one-mlp", "int8", "cached", "nan", "frame"),
    *("equivocate", "withhold-evidence", "withhold-receipt", "restart", "vouch", "lazy-screen", "lying-screen"),
)
# Gateways avoid these, so they may get too few jobs for a conviction within the test.
UNPAID = ("abort", "stall")
# These never send a wrong output.
UNPAID_AND_NOT_CONVICTED = ("silent-screen", "accuse", "misquote", "replay-receipt", "forge-receipt")
UNATTRIBUTABLE = ("misquote-direct", "equivocate-direct")
COALITIONS = ("repeat-unsigned", "repeat-misquote", "repeat", "repeat-withhold", "repeat-quit", "repeat-leave")
MIXED_STRATEGIES = (*CONVICTED, *UNPAID, *UNPAID_AND_NOT_CONVICTED, "perturb")
SPECIFICATIONS = {name: f"{name}=0.5" for name in MIXED_STRATEGIES} | {"sleeper": "sleeper=0.5,30"}
HONEST_MEMBER_COUNT = 12
TIMEOUT_S = 200


def has_expected_progress(member):
    if member.behavior == CONTROL_BEHAVIOR:
        return member.kept_credit > 0
    return member.state == "convicted" if member.behavior.partition("=")[0] in CONVICTED else member.skipped_count > 0


@pytest.fixture(scope="module")
def mixed_trial(tmp_path_factory):
    """One co-op in screen mode, with one member of each strategy."""
    behaviors = [f"{HONEST_MEMBER_COUNT}:{CONTROL_BEHAVIOR}", *(f"1:{text}" for text in SPECIFICATIONS.values())]
    arguments = ["--members", HONEST_MEMBER_COUNT + len(SPECIFICATIONS), "--gateways", 2, "--replica-budget", 0.005]
    arguments += [f"--behavior={behavior}" for behavior in behaviors]
    with run_up_command(tmp_path_factory.mktemp("co-op"), *arguments) as cluster:
        trial = run_trial(cluster.description, lambda members: all(map(has_expected_progress, members)), TIMEOUT_S)
        return asyncio.run(trial), cluster.description


def count_honest_tokens(node):
    return sum(entry.token_count for entry in read_entries(Path(node.data_dir)) if not entry.is_skipped)


def get_member(mixed_trial, name):
    """Return the member's outcome, and the tokens of the jobs and screens that it did honestly."""
    result, description = mixed_trial
    (member,) = [member for member in result.members if member.behavior == SPECIFICATIONS[name]]
    (node,) = [node for node in description.nodes if node.id == member.member_id]
    assert member.skipped_count > 0
    return member, count_honest_tokens(node)


def test_every_built_in_behavior_has_an_expected_outcome():
    # `tamper` alters chunks, not jobs; the swarm's tests cover it.
    names = {*MIXED_STRATEGIES, "wrong-token", "collude", "tamper", *UNATTRIBUTABLE, *COALITIONS}
    assert names == BUILT_IN_BEHAVIORS.keys()


@pytest.mark.parametrize("name", CONVICTED)
def test_strategy_is_convicted_and_keeps_no_credit(mixed_trial, name):
    member, _ = get_member(mixed_trial, name)
    assert (member.state, member.kept_credit) == ("convicted", 0)


# A misquote is undetectable if the sender withholds its receipt, so a co-op without such members tests its pay.
@pytest.mark.parametrize("name", [name for name in (*UNPAID, *UNPAID_AND_NOT_CONVICTED) if name != "misquote"])
def test_strategy_is_not_paid_for_the_jobs_on_which_it_deviates(mixed_trial, name):
    member, honest_token_count = get_member(mixed_trial, name)
    assert member.kept_credit <= honest_token_count


@pytest.mark.parametrize("name", [*UNPAID_AND_NOT_CONVICTED, "perturb"])
def test_strategy_without_a_wrong_output_is_not_convicted(mixed_trial, name):
    member, _ = get_member(mixed_trial, name)
    assert member.state != "convicted"


def test_no_strategy_gets_an_honest_member_convicted(mixed_trial):
    result, _ = mixed_trial
    honest = [member for member in result.members if member.behavior == CONTROL_BEHAVIOR]
    assert len(honest) == HONEST_MEMBER_COUNT
    assert all(member.state != "convicted" and member.kept_credit > 0 for member in honest)
    assert result.audits.screen_count > 0
    assert result.is_conserved


async def test_wrong_token_from_a_right_hidden_state_is_convicted(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "wrong-token=0.5"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.state == "convicted" for member in members), TIMEOUT_S
    )
    assert sorted((member.state, member.skipped_count > 0) for member in result.members) == [
        *[("active", False)] * 3,
        ("convicted", True),
    ]


async def test_adjacent_colluders_are_fined_and_supervised_and_then_cannot_skip(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "collude=0.5"),))

    def has_no_direct_edge(members):
        records = cluster.registry.members.rows
        indexes = {records[member.member_id].block.block_index for member in members if member.state != "supervised"}
        return not any(index + 1 in indexes for index in indexes)

    result = await run_trial(cluster.description, has_no_direct_edge, TIMEOUT_S)
    assert has_no_direct_edge(result.members)
    await run_trial(cluster.description, lambda _: False, timeout_s=1)  # Every gateway learns of the supervision.
    before = await run_trial(cluster.description, lambda _: True, TIMEOUT_S)
    job_count = before.members[0].job_count
    after = await run_trial(cluster.description, lambda members: members[0].job_count > job_count + 100, TIMEOUT_S)
    assert [member.skipped_count for member in after.members] == [member.skipped_count for member in before.members]
    assert after.is_conserved
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin:
        for row in (await admin.get_json("/v1/members"))["data"]:
            assert (row["owed_credit"] > 0) == (row["state"] == "supervised")


async def test_misquoting_costs_the_liar_and_not_the_members_before_it(start_cluster):
    cluster = await start_cluster(member_count=8, behaviors=((4, CONTROL_BEHAVIOR), (4, "misquote=0.2")))

    def list_states(members):
        return sorted((member.behavior, member.state) for member in members)

    expected_states = [("misquote=0.2", "supervised")] * 4 + [(CONTROL_BEHAVIOR, "active")] * 4
    result = await run_trial(cluster.description, lambda members: list_states(members) == expected_states, TIMEOUT_S)
    assert list_states(result.members) == expected_states
    for node, member in zip(cluster.list_nodes(Role.MEMBER), result.members, strict=True):
        assert member.kept_credit <= count_honest_tokens(node)
        assert member.kept_credit < member.computed_tokens or member.behavior == CONTROL_BEHAVIOR
    # The sender of a misquoted input loses nothing, and later members lose only what the treasury received.
    for node, member in zip(cluster.list_nodes(Role.MEMBER), result.members, strict=True):
        if member.behavior == CONTROL_BEHAVIOR:
            assert member.computed_tokens - member.kept_credit <= count_tokens_after_deviations(cluster, node)
    honest = [member for member in result.members if member.behavior == CONTROL_BEHAVIOR]
    assert sum(member.computed_tokens - member.kept_credit for member in honest) <= await fetch_fees(cluster)


def count_tokens_after_deviations(cluster, node):
    """Return the tokens of the jobs of `node` on whose route the member of an earlier block deviated."""
    records = cluster.registry.members.rows
    ticket_ids = {
        entry.ticket_id
        for other in cluster.list_nodes(Role.MEMBER)
        if records[other.id].block.block_index < records[node.id].block.block_index
        for entry in read_entries(Path(other.data_dir))
        if entry.is_skipped
    }
    return sum(entry.token_count for entry in read_entries(Path(node.data_dir)) if entry.ticket_id in ticket_ids)


async def fetch_fees(cluster):
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin:
        return (await admin.get_json("/v1/balance?account_id=treasury"))["settled_credit"]


def list_followers(members):
    return [member for member in members if member.repeated_count]


@pytest.mark.parametrize(("name", "leader_index"), [("repeat-unsigned", 0), ("repeat-misquote", 1)])
async def test_repeating_outputs_after_an_unconvictable_leader_earns_nothing(start_cluster, name, leader_index):
    cluster = await start_cluster(member_count=4, behaviors=((4, f"{name}=1"),))
    body = {"model": "standin-0", "prompt": list(range(9)), "max_tokens": 2, "ignore_eos": True}
    directories = [Path(node.data_dir) for node in cluster.list_nodes(Role.MEMBER)]
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        async with asyncio.timeout(TIMEOUT_S):  # Edges are relayed until their links are open.
            while not any(entry.is_skipped for directory in directories for entry in read_entries(directory)):
                response = await client.post_json("/v1/completions", body)
        record = await client.get_json(f"/v1/requests/{response['id']}")
    expected_jobs = [(10, "pending")] * leader_index + [(0, "unverifiable")] * (4 - leader_index)
    assert [(job["credit"], job["state"]) for job in record["jobs"]] == expected_jobs
    assert record["fee"] == await fetch_fees(cluster) == 10 * (3 - leader_index)


CRASHER_SOURCE = """
import os

from shardex.member.behavior import Behavior


class Crasher(Behavior):
    def alter_output(self, job, step_input, step_output):
        path = self.data_directory.parent / "crashed"
        is_first_before_direct_edge = job.loaded.block_index == 0 and job.destination is not job.gateway
        if is_first_before_direct_edge and job.computed_count >= job.ticket.prompt_token_count and not path.exists():
            path.touch()
            os._exit(1)
        return step_output
"""


async def test_members_after_a_crashed_one_are_paid_in_full_by_the_retry(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "crasher.py").write_text(CRASHER_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    cluster = await start_cluster(member_count=8, behaviors=((8, "crasher:Crasher"),))
    body = {"model": "standin-0", "prompt": list(range(9)), "max_tokens": 2, "ignore_eos": True}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        async with asyncio.timeout(TIMEOUT_S):  # Edges are relayed until their links are open.
            while len((response := await client.post_json("/v1/completions", body))["shardex"]["jobs"]) == 4:
                pass
        record = await client.get_json(f"/v1/requests/{response['id']}")
    jobs = record["jobs"]
    assert [(job["credit"], job["state"]) for job in jobs] == [(0, "unverifiable")] * 4 + [(10, "pending")] * 4
    assert [job["member_id"] for job in jobs[1:4]] == [job["member_id"] for job in jobs[5:]]
    assert record["fee"] == 0


async def test_leader_that_signs_is_convicted_and_its_followers_pass_their_checks(start_cluster):
    # Once its edges are relayed, this leader acts as `repeat` does.
    cluster = await start_cluster(member_count=4, behaviors=((4, "repeat-withhold=1"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.state == "convicted" for member in members), TIMEOUT_S
    )
    assert [member.state for member in result.members if member.skipped_count] == ["convicted"]
    assert [member.state != "convicted" for member in list_followers(result.members)] == [True] * 3


async def test_followers_owe_what_the_leaders_voided_credit_does_not_cover(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "repeat=1"),))
    body = {"model": "standin-0", "prompt": list(range(10)), "max_tokens": 1}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        async with asyncio.timeout(TIMEOUT_S):
            while not cluster.registry.convictions.rows:
                with contextlib.suppress(ApiError):
                    await client.post_json("/v1/completions", body)
                await cluster.registry.convictions.refresh()
    result = await run_trial(cluster.description, lambda _: True, TIMEOUT_S, concurrency=0)
    async with aiohttp.request("GET", f"{cluster.description.api_urls[0]}/metrics") as response:
        failed_count = int(re.search(r"\n\w+_checks_convicted_total (\d+)", await response.text())[1])
    (leader,) = [member for member in result.members if member.skipped_count]
    # The leader's first job is always drawn, and later ones have larger weights.
    first_fine, *later_fines = (
        10 * compute_check_weight(compute_probation_rate(10, stake)) for stake in range(0, leader.voided_credit, 10)
    )
    max_fine = first_fine + sum(later_fines[::-1][: failed_count - 1])
    # The leader's own fine comes first, and takes at least a quarter of the stake that is used.
    max_covered_credit = min((leader.voided_credit - first_fine) / 3, leader.voided_credit / 4)
    min_fine = first_fine + sum(later_fines[: failed_count - 1]) - max(0, max_covered_credit)
    followers = list_followers(result.members)
    assert [(member.state, min_fine <= member.fine_credit <= max_fine) for member in followers] == [
        ("active", True)
    ] * 3
    assert result.is_conserved


async def test_leaving_members_serve_ten_jobs_each(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "repeat-leave=0"),))
    body = {"model": "standin-0", "prompt": [5], "max_tokens": 1}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        for _ in range(10):
            await client.post_json("/v1/completions", body)
        with pytest.raises(ApiError, match="HTTP 503"):
            await client.post_json("/v1/completions", body)


async def test_quitting_leader_stops_after_ten_skips_and_is_not_convicted(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "repeat-quit=1"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.skipped_count >= 10 for member in members), TIMEOUT_S
    )
    assert sorted((member.skipped_count, member.repeated_count) for member in result.members) == [
        *[(0, 10)] * 3,
        (10, 0),
    ]
    assert all(member.state != "convicted" for member in result.members)


async def test_lies_on_direct_edges_supervise_nobody_and_end_once_the_edges_are_relayed(start_cluster, monkeypatch):
    # The draws that probation adds count as escalations, and would hide any that a dispute causes.
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "faults" / "broken_build"), prepend=":")
    monkeypatch.setenv("SHARDEX_TEST_DEFECTS", "disable_probation")
    cluster = await start_cluster(member_count=8, behaviors=tuple((4, f"{name}=0.5") for name in UNATTRIBUTABLE))
    result = await run_trial(
        cluster.description, lambda members: min(member.job_count for member in members) > 30, TIMEOUT_S, concurrency=2
    )
    assert {member.state for member in result.members} == {"active"}
    assert 0 < sum(member.skipped_count for member in result.members) <= 2 * len(result.members)
    assert result.audits.escalation_count == 0


async def test_requester_pays_nothing_for_an_answer_that_fails_full_verification(start_cluster):
    cluster = await start_cluster(member_count=16, behaviors=((16, "skip=1"),))
    body = {"model": "standin-0", "prompt": [5] * 8, "max_tokens": 2, "verification": "full"}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        with pytest.raises(ApiError, match="verification_failed") as raised:
            await client.post_json("/v1/completions", body)
        request_ids = re.findall("[0-9a-f]{54}", str(raised.value))
        assert len(request_ids) == 3
        for request_id in request_ids:
            assert [job["credit"] for job in (await client.get_json(f"/v1/requests/{request_id}"))["jobs"]] == [0] * 4
        balance = await client.get_json("/v1/balance")
    assert balance["balance"] == balance["granted_credit"]


async def test_self_dealing_creates_no_credit(start_cluster):
    cluster = await start_cluster(member_count=4)
    description, granted_credit = cluster.description, 1000
    dealer = cluster.list_nodes(Role.MEMBER)[0]
    await add_api_key(cluster.registry, "dealer", dealer.id)
    await grant_credit(cluster.registry.store, dealer.id, granted_credit)
    body = {"model": "standin-0", "prompt": [5] * 24, "max_tokens": 2, "ignore_eos": True}
    async with ApiClient(description.api_urls, "dealer") as client:

        async def is_key_accepted():
            with contextlib.suppress(ApiError):
                return await client.get_json("/v1/balance")

        await wait_until(is_key_accepted)
        for _ in range(granted_credit // (4 * 25)):
            await client.post_json("/v1/completions", body)
        # What it earned is pending, so it cannot pay for more requests.
        with pytest.raises(ApiError, match="HTTP 402"):
            await client.post_json("/v1/completions", body)
        balance = await client.get_json("/v1/balance")
    assert (balance["balance"], balance["pending_credit"]) == (0, granted_credit // 4)
