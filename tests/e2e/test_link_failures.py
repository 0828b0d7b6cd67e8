"""A member that reports a broken link for every direct edge fails no request."""

from pathlib import Path

from shardex.chain.messages import FailureCause
from shardex.cluster.api_client import ApiClient
from shardex.member.behavior import Behavior

CHOICE_COUNT = 16


class LinkFailureReporter(Behavior):
    def alter_output(self, job, step_input, step_output):
        if job.source is not job.gateway or job.destination is not job.gateway:
            job.fail(FailureCause.LINK, "the link was closed")
        return step_output


async def test_concurrent_requests_get_relayed_edges_before_their_attempts_run_out(start_cluster, monkeypatch):
    monkeypatch.chdir(Path(__file__).parents[2])  # The members import this module.
    cluster = await start_cluster(member_count=4, behaviors=((1, f"{__name__}:LinkFailureReporter"),))
    body = {"model": "standin-0", "prompt": [5], "max_tokens": 4, "ignore_eos": True}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        for _ in range(4):
            response = await client.post_json("/v1/completions", body | {"n": CHOICE_COUNT})
            assert [choice["finish_reason"] for choice in response["choices"]] == ["length"] * CHOICE_COUNT
