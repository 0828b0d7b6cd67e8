"""The tensors that a job holds as evidence."""

from types import SimpleNamespace

from shardex.chain.checks import JobTensors
from shardex.chain.messages import Step
from shardex.member.job import Job, LoadedBlock, PendingStep


def test_tensors_stay_complete_after_a_prefix_is_read():
    layout = SimpleNamespace(get_edge_size_bytes=lambda _edge_index, token_count, _prompt_token_count: token_count)
    job = Job(None, SimpleNamespace(prompt_token_count=1), b"", LoadedBlock(None, 1, None, layout), None)
    for position, payload in enumerate([b"a", b"b", b"c"]):
        job.pending_steps.append(PendingStep(Step(bytes(16), 1, position, payload), 1))
        job.complete_step(payload.upper())
        assert job.get_tensors(1) == JobTensors(b"a", b"A")
    assert job.get_tensors(3) == JobTensors(b"abc", b"ABC")
