"""The expected outcome of each cheating strategy, on a running co-op. docs/behaviors.md lists them.

The strategies deviate on half of their jobs here, so that the test is short. `benchmarks/cheaters.py` uses 5%.
"""

import asyncio
import contextlib
import re
from pathlib import Path

import pytest

from shardex.accounting.operations import grant_credit
from shardex.audit.rates import JOB_HORIZON
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import ReferenceModel, encode_tokens, open_model
from shardex.registry.access import add_api_key
from shardex.testing.behaviors import BUILT_IN_BEHAVIORS
from shardex.testing.behaviors.outputs import ALTERED_TOKENS_FILE_NAME
from shardex.testing.cheater_trial import CONTROL_BEHAVIOR, list_violations, run_trial
from shardex.trust.identity import Role
from tests.support import run_up_command, wait_until

CONVICTED = (
    *("skip", "evade", "sleeper", "long-jobs", "one-token", "decode-only", "one-layer", "one-mlp", "int8", "cached"),
    *("frame", "forge-receipt", "one-channel", "float16", "vouch", "lazy-screen", "lying-screen"),
)
# These are disputed first if a neighbour withholds the same edge. They continue, so they must be convicted.
WITHHOLDING = (
    "withhold-evidence",
    "withhold-receipt",
    "forge-evidence",
    "truncate-evidence",
    "reconnect",
    "burst",
    "restart",
)
# These never commit to a wrong output.
NOT_CONVICTED = (
    *("silent-screen", "accuse", "misquote", "misquote-direct", "equivocate", "equivocate-direct", "perturb"),
    *("replay-tag", "corrupt-tag", "duplicate-step", "trickle-screen", "false-times"),
)
MIXED_STRATEGIES = (*CONVICTED, *WITHHOLDING, *NOT_CONVICTED)
SPECIFICATIONS = {name: f"{name}=0.5" for name in MIXED_STRATEGIES} | {"sleeper": "sleeper=0.5,30"}
HONEST_MEMBER_COUNT = 12
TIMEOUT_S = 200


def has_expected_progress(member):
    if member.behavior == CONTROL_BEHAVIOR:
        return member.kept_credit > 0
    name = member.behavior.partition("=")[0]
    if name in NOT_CONVICTED:
        return member.skipped_count > 0 or name.endswith("-direct")  # These depend on the block.
    return member.state == "convicted"


@pytest.fixture(scope="module")
def mixed_trial(tmp_path_factory):
    """One co-op in screen mode, with one member of each strategy."""
    behaviors = [f"{HONEST_MEMBER_COUNT}:{CONTROL_BEHAVIOR}", *(f"1:{text}" for text in SPECIFICATIONS.values())]
    arguments = ["--members", HONEST_MEMBER_COUNT + len(SPECIFICATIONS), "--gateways", 2, "--replica-budget", 0.005]
    arguments += [f"--behavior={behavior}" for behavior in behaviors]
    with run_up_command(tmp_path_factory.mktemp("co-op"), *arguments) as cluster:
        trial = run_trial(cluster.description, lambda members: all(map(has_expected_progress, members)), TIMEOUT_S)
        return asyncio.run(trial)


def get_member(result, name):
    (member,) = [member for member in result.members if member.behavior == SPECIFICATIONS[name]]
    return member


def test_every_built_in_behavior_is_in_a_test():
    sources = "".join(path.read_text() for path in Path(__file__).parents[1].rglob("test_*.py"))
    assert [name for name in BUILT_IN_BEHAVIORS if not re.search(f'[":]{name}["=]', sources)] == []


@pytest.mark.parametrize("name", [*CONVICTED, *WITHHOLDING])
def test_strategy_with_wrong_outputs_is_excluded(mixed_trial, name):
    member = get_member(mixed_trial, name)
    assert (member.state, member.kept_credit, member.skipped_count > 0) == ("convicted", 0, True)


@pytest.mark.parametrize("name", NOT_CONVICTED)
def test_strategy_without_a_wrong_commitment_is_not_convicted(mixed_trial, name):
    assert not get_member(mixed_trial, name).has_failed_check


def test_no_strategy_harms_an_honest_member_or_the_requester(mixed_trial):
    assert list_violations(mixed_trial) == []
    assert mixed_trial.audits.screen_count > 0
    assert any(member.wrong_answer_count for member in mixed_trial.members)


UNDECIDED_STATES = {"suspended", "disputed"}  # A suspension may end while the trial waits for the other checks.


@pytest.mark.parametrize(
    ("name", "expected_states"),
    [
        ("wrong-token", {"convicted"}),
        ("repeat-unsigned", {"convicted"}),
        ("nan", {"convicted"}),
        ("collude-nan", {"convicted"}),
        ("collude", UNDECIDED_STATES),
        ("collude-token", UNDECIDED_STATES),
        ("trickle-evidence", UNDECIDED_STATES),
        *(pytest.param(name, UNDECIDED_STATES, marks=pytest.mark.slow) for name in ("collude-int8", "collude-burst")),
        ("break-link", {"convicted", *UNDECIDED_STATES}),
        *(
            pytest.param(name, {"convicted", *UNDECIDED_STATES}, marks=pytest.mark.slow)
            for name in ("abort", "stall", "relayed-only", "repeat", "repeat-late", "repeat-leave", "repeat-withhold")
        ),
    ],
)
async def test_chain_of_cheaters_loses_a_member(start_cluster, name, expected_states):
    cluster = await start_cluster(member_count=4, behaviors=((4, f"{name}=0.5"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.has_failed_check for member in members), TIMEOUT_S
    )
    states = {member.state for member in result.members if member.has_failed_check}
    assert states and states <= expected_states
    assert list_violations(result) == []


async def test_colluder_that_continues_after_its_dispute_is_convicted(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "collude-persist=0.5"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.state == "convicted" for member in members), TIMEOUT_S
    )
    job_counts = [member.job_count_from_first_skip for member in result.members if member.state == "convicted"]
    assert job_counts and max(job_counts) <= JOB_HORIZON
    assert list_violations(result) == []


@pytest.mark.parametrize(
    "name",
    ["flood", "withhold-all", "repeat-misquote", pytest.param("repeat-quit", marks=pytest.mark.slow)],
)
async def test_deviation_convicts_nobody_and_misprices_nothing(start_cluster, name):
    cluster = await start_cluster(member_count=4, behaviors=((4, f"{name}=1"),))
    result = await run_trial(
        cluster.description, lambda members: any(member.skipped_count for member in members), TIMEOUT_S, concurrency=2
    )
    assert any(member.skipped_count for member in result.members)
    assert all(member.state != "convicted" for member in result.members)
    assert list_violations(result) == []
    if name != "repeat-quit":
        assert {(member.state, member.wrong_answer_count) for member in result.members} == {("active", 0)}
        assert result.completed_count > 0
        assert result.failed_count == 0
        # A member that supplies no edge gets no jobs meanwhile.
        assert result.refused_count == 0 or name == "withhold-all"


# Placement decides who holds the last block, so all members cheat until the first of them has altered a token.
FIRST_CHEATER_TEMPLATE = f"""
from shardex.testing.behaviors.{{module_name}} import {{class_name}}


class FirstCheater({{class_name}}):
    def should_skip(self, job):
        paths = self.data_directory.parent.glob("*/{ALTERED_TOKENS_FILE_NAME}")
        return all(path.parent == self.data_directory for path in paths) and super().should_skip(job)
"""


@pytest.mark.parametrize("name", ["second-token", "steer"])
async def test_full_verification_undoes_the_choice_of_a_near_tie(start_cluster, tmp_path, monkeypatch, name):
    settings = {"drafting": "off"}  # An altered token could otherwise follow a rejected draft.
    module_name, class_name = BUILT_IN_BEHAVIORS[name].split(":")
    (tmp_path / "first_cheater.py").write_text(
        FIRST_CHEATER_TEMPLATE.format(module_name=module_name, class_name=class_name)
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    cluster = await start_cluster(
        member_count=8, behaviors=((8, "first_cheater:FirstCheater=1"),), node_settings=settings
    )
    directory = Path(cluster.description.models[0].directory)
    reference, (manifest, tensors) = ReferenceModel(directory), open_model(directory, 4, "int16", kv_dtype="int16")
    blocks = [Block(manifest, index, tensors) for index in range(4)]
    body = {"model": "standin-0", "max_tokens": 100, "temperature": 0, "ignore_eos": True, "return_token_ids": True}
    paths = [Path(node.data_dir, ALTERED_TOKENS_FILE_NAME) for node in cluster.list_nodes(Role.MEMBER)]
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        for token_id in range(400):
            response = await client.post_json("/v1/completions", body | {"prompt": [token_id], "verification": "full"})
            output_ids = response["choices"][0]["token_ids"]
            edge = encode_tokens([token_id, *output_ids[:-1]])
            for block in blocks:
                (edge,) = block.replay([JobInput(edge, 1, Sampling())])
            assert output_ids == blocks[-1].layout.view_output_tokens(edge)[:, 0].tolist()
            assert reference.check_tokens([token_id], output_ids, Sampling())  # It does not round inner edges.
            if any(path.exists() for path in paths):
                return
    pytest.fail("the cheater altered no token")


@pytest.mark.parametrize(("specification", "max_wrong_count"), [("int8=1", 64), ("sleeper=1,100", 400)])
async def test_member_that_always_cheats_is_convicted_within_its_window(start_cluster, specification, max_wrong_count):
    cluster = await start_cluster(member_count=8, behaviors=((1, specification),))
    result = await run_trial(
        cluster.description, lambda members: any(member.is_excluded for member in members), TIMEOUT_S, concurrency=4
    )
    (cheater,) = (member for member in result.members if member.behavior)
    assert cheater.state == "convicted"
    assert 0 < cheater.skipped_count <= max_wrong_count
    assert list_violations(result) == []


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


async def test_crashed_member_and_its_chain_are_paid_for_each_position_once(start_cluster, tmp_path, monkeypatch):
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
    assert [(job["credit"], job["state"]) for job in jobs] == [(9, "pending")] * 4 + [(1, "pending")] * 4
    assert record["fee"] == 0


async def test_leaving_members_serve_ten_jobs_each(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "repeat-leave=0"),))
    body = {"model": "standin-0", "prompt": [5], "max_tokens": 1}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        for _ in range(10):
            await client.post_json("/v1/completions", body)
        with pytest.raises(ApiError, match="HTTP 503"):
            await client.post_json("/v1/completions", body)


async def test_requester_pays_nothing_for_an_answer_that_fails_full_verification(start_cluster):
    cluster = await start_cluster(member_count=16, behaviors=((16, "skip=1"),))
    body = {"model": "standin-0", "prompt": [5] * 8, "max_tokens": 50, "ignore_eos": True, "verification": "full"}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        with pytest.raises(ApiError, match="HTTP 50"):
            await client.post_json("/v1/completions", body)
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
