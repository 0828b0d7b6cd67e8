from unittest import mock

import pytest

from shardex.audit.verdict import Verdict
from shardex.chain.ticket import Ticket
from shardex.gateway.scheduler.auditing.checker import Checker
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.model.job import Sampling

MEMBER_IDS = ["a", "b", "c", "d"]


@pytest.mark.parametrize(
    ("wrong_id", "edge_indices", "expected_judged_ids", "expected_witnessed_ids"),
    [
        ("c", [0, 1, 2, 3], "c", ""),
        ("b", [0, 2, 3], "c", "b"),
        ("b", [0, 1, 2, 3], "cb", ""),
        ("", range(4), "cba", ""),
    ],
)
async def test_search_for_the_cause_of_an_inadmissible_output_moves_upstream(
    tmp_path, wrong_id, edge_indices, expected_judged_ids, expected_witnessed_ids
):
    async def read_edge(index):
        return bytes([index]) if index in edge_indices else None

    async def judge_job(_, evidence, is_random):
        receipt = evidence.signed_receipt.receipt
        assert (evidence.input, evidence.output) == (bytes([receipt.block_index]), bytes([receipt.block_index + 1]))
        judged_ids.append(receipt.member_id)
        return mock.Mock(Verdict, is_mismatch=receipt.member_id == wrong_id)

    members, judged_ids = {each: MemberState(each) for each in MEMBER_IDS}, []
    checker = Checker(mock.Mock(get_member=members.get), *[mock.Mock()] * 7, tmp_path, mock.Mock())
    checker._judge_job = judge_job
    ticket = Ticket(bytes(16), "manifest", 1, 10, Sampling(), MEMBER_IDS, [], [])
    await checker.judge_rejected_job(2, CommittedAttempt(mock.Mock(), ticket, 1, [], read_edge))
    assert "".join(judged_ids) == expected_judged_ids
    assert "".join(each for each, member in members.items() if member.is_witnessed) == expected_witnessed_ids
