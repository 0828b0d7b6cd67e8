"""A near-tied expert flip never convicts, and any other deviation in routing does."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.tolerance.members import SkippingRouter, encode_edge, run_routed_job
from benchmarks.tolerance.ties import create_tied_states
from shardex.audit.expert_gaps import _ErrorMeter
from shardex.audit.judge import judge_jobs, judge_tokens, replay_job
from shardex.audit.probe import create_probe_input
from shardex.audit.routing import MAX_TIE_GAP
from shardex.audit.score import compute_token_scores, do_outputs_agree
from shardex.audit.span import judge_span_states
from shardex.chain.checks import JudgeTokens, RunScreen
from shardex.chain.layout import ChainLayout
from shardex.chain.ticket import Ticket
from shardex.errors import VerificationError
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.auditing.screens import _call_screener
from shardex.ledger.receipt import Receipt, compute_digest
from shardex.member.job import Job, LoadedBlock
from shardex.member.recomputation import Recomputer
from shardex.member.selftest import check_block
from shardex.model.execution.block import Block, BlockStep
from shardex.model.expert_routing import Router, select_largest
from shardex.model.job import JobInput, Sampling
from shardex.model.job_layout import BlockLayout
from shardex.model.reference import encode_tokens, open_model
from shardex.transport.file_buffer import FileBuffer
from shardex.trust.identity import Identity
from tests.model.checkpoints import VOCABULARY_SIZE, create_config, write_checkpoint

PROMPT_LENGTH, POSITION_COUNT = 270, 290


TIE_COUNT = 96
FLOAT32_MODELS = [("mixtral", "float32"), ("qwen3_moe", "float32"), ("gpt_oss", "float32"), ("glm4_moe", "float32")]


@pytest.fixture(scope="module", params=[*FLOAT32_MODELS, ("qwen3_moe", "int16")], ids="-".join)
def model(request, tmp_path_factory):
    family, kv_dtype = request.param
    directory = tmp_path_factory.mktemp(family)
    scale = 0.12 if family == "glm4_moe" else 0.08  # Beside a shared MLP, one expert changes less.
    write_checkpoint(directory, create_config(family, num_hidden_layers=12, initializer_range=scale))
    return open_model(directory, block_count=4, kv_dtype=kv_dtype)


def create_job(model, block_index, seed=0):
    manifest, tensors = model
    token_ids = np.random.default_rng(seed).integers(VOCABULARY_SIZE, size=POSITION_COUNT)
    job = JobInput(encode_tokens(token_ids), PROMPT_LENGTH, Sampling())
    for index in range(block_index):
        job = replace(job, payload=Block(manifest, index, tensors).replay([job])[0])
    return job


class FlippingRouter(Router):
    """In each layer, swaps the last active expert for the next wherever their gap is in `gap_range`."""

    def __init__(self, gap_range=(0, 0.9 * MAX_TIE_GAP), max_count=POSITION_COUNT):
        super().__init__()
        self._gap_range, self._max_count = gap_range, max_count

    def select_experts(self, logits, active_count):
        order = select_largest(logits, active_count + 1)
        gaps = -np.diff(np.take_along_axis(logits, order, 1))[:, -1]
        positions = np.flatnonzero((self._gap_range[0] <= gaps) & (gaps < self._gap_range[1]))[-self._max_count :]
        if logits.strides[0]:  # A dense layer has no router.
            order[positions, -2] = order[positions, -1]
        return order[:, :-1]


def judge_edge(block, job, edge):
    (verdict,) = judge_jobs(block, [(job, edge)])
    return verdict.is_mismatch, verdict.has_unverified_token


@pytest.mark.parametrize("block_index", [0, 1, 3])
def test_flipped_near_ties_pass_only_if_they_are_declared(model, block_index):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    output, states = run_routed_job(block, job, FlippingRouter()), block.compute_routed_states(job, FlippingRouter())
    undeclared = encode_edge(block, job, states, block._run_jobs([job])[0][1])
    verdict, undeclared_verdict = judge_jobs(block, [(job, output), (job, undeclared)])
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    assert verdict.score < model[0].contract.tolerance_floor / 10
    assert undeclared_verdict.is_mismatch


@pytest.mark.parametrize("block_index", [1, 3])
def test_swap_of_distant_experts_convicts(model, block_index):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    edge = run_routed_job(block, job, FlippingRouter((3 * MAX_TIE_GAP, np.inf), max_count=1))
    (verdict,) = judge_jobs(block, [(job, edge)])
    assert verdict.is_mismatch
    assert "gap=" in verdict.reason


@pytest.mark.parametrize("block_index", [0, 1, 3])
@pytest.mark.parametrize("claim", ["random_bytes", "zeros", "other_position"])
def test_false_choices_do_not_excuse_wrong_states(model, block_index, claim):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    ((states, choices),), size_bytes = block._run_jobs([job]), block.layout.routing_size_bytes
    states[-1] *= 1.1
    false_choices = {
        "random_bytes": np.random.default_rng(0).bytes(len(choices)),
        "zeros": bytes(len(choices)),
        "other_position": choices[size_bytes:] + choices[:size_bytes],
    }
    assert judge_edge(block, job, encode_edge(block, job, states, false_choices[claim])) == (True, False)


def test_instability_that_a_false_choice_causes_does_not_excuse_it(model, monkeypatch):
    block, job = Block(model[0], 1, model[1]), create_job(model, 1)
    edge, select_experts = (
        run_routed_job(block, job, FlippingRouter((3 * MAX_TIE_GAP, np.inf))),
        _ErrorMeter.select_experts,
    )

    def select_and_destabilize(meter, logits, active_count):
        choices = select_experts(meter, logits, active_count)
        meter._trace.errors[:] = np.inf  # In every later layer.
        return choices

    monkeypatch.setattr(_ErrorMeter, "select_experts", select_and_destabilize)
    assert judge_edge(block, job, edge) == (True, False)


@pytest.mark.parametrize("block_index", [0, 1, 3])
def test_running_one_expert_fewer_convicts(model, block_index):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    assert judge_edge(block, job, run_routed_job(block, job, SkippingRouter())) == (True, False)


def test_gap_that_the_noise_explains_passes(model, monkeypatch):
    manifest, tensors = model
    job = create_job(model, 1)
    noisy_block = Block(replace(manifest, contract=replace(manifest.contract, drift_bound=3e-4)), 1, tensors)
    output = run_routed_job(noisy_block, job, FlippingRouter((1e-4, 2e-3)))
    monkeypatch.setattr("shardex.audit.judge.MAX_TIE_GAP", 1e-5)
    monkeypatch.setattr("shardex.audit.expert_gaps.MAX_TIE_GAP", 1e-5)
    assert judge_edge(noisy_block, job, output) == (False, False)
    assert judge_edge(Block(manifest.replace_kv_dtype("float32"), 1, tensors), job, output) == (True, False)


@pytest.mark.parametrize("block_index", [1, 3])
def test_choices_of_steps_after_shared_prefixes_equal_those_of_the_reference(model, block_index):
    block, job = Block(model[0], block_index, model[1], thread_count=3), create_job(model, block_index)
    size, cache, other_cache = block.layout.input_row_size_bytes, block.create_cache(300), block.create_cache(300)
    output = b""
    for start, stop in [(0, 100), (100, PROMPT_LENGTH), *((at, at + 4) for at in range(PROMPT_LENGTH, 290, 4))]:
        block.run_steps([BlockStep(cache, job.payload[: 3 * size], job.sampling)])
        cache, source = block.create_cache(300), cache
        cache.share_prefix(source, start)
        sampling = job.sampling if stop >= PROMPT_LENGTH else None
        step = BlockStep(cache, job.payload[start * size : stop * size], sampling, 4 if start >= PROMPT_LENGTH else 1)
        output += block.run_steps([BlockStep(other_cache, job.payload[: 2 * size], job.sampling), step])[1]
    trace, expected = block.layout.split_edge(job, run_routed_job(block, job, Router()), POSITION_COUNT)
    traces = trace, block.layout.create_trace(cache.expert_choices, PROMPT_LENGTH)
    np.testing.assert_array_equal(*(block.layout.read_trace_choices(each)[:, :-1] for each in traces))
    np.testing.assert_array_equal(*map(block.layout.read_output_choices, (output, expected)))
    claimed, reference = map(block.layout.read_output_states, (output, expected))
    assert compute_token_scores(claimed, reference, np.zeros_like(reference)).max() < 1e-5


def test_drifting_block_passes_its_selftest(model):
    assert not check_block(Block(model[0], 2, model[1], drift=1e-6), Block(model[0], 2, model[1]), 0).failure
    assert Block(model[0], 2, model[1]).layout.count_positions(create_probe_input(model[0], 2, 0).payload) == 16


@pytest.mark.parametrize("block_indices", [range(2), range(1, 4)])
async def test_span_follows_flips_in_every_block_and_finds_later_garbage(model, block_indices):
    blocks, first_job = [Block(model[0], index, model[1]) for index in range(4)], create_job(model, block_indices[0])

    async def replay(block_index, job, *options):
        return replay_job(blocks[block_index], job, *options)

    output = first_job.payload
    for index in block_indices:
        output = run_routed_job(blocks[index], replace(first_job, payload=output), FlippingRouter())
    verdict = await judge_span_states(replay, model[0], block_indices, first_job, output)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    assert verdict.score < 1e-4
    layout = blocks[block_indices[-1]].layout
    trace, rows = layout.split_edge(first_job, output, POSITION_COUNT)
    states = layout.read_output_states(rows).copy()
    states[-1] *= 1.1
    wrong = trace + layout.replace_output_states(rows, states)
    assert (await judge_span_states(replay, model[0], block_indices, first_job, wrong)).is_mismatch

    output = first_job.payload
    for index in block_indices:  # One distant swap per layer, in the first block only.
        router = FlippingRouter((3 * MAX_TIE_GAP, np.inf), 1) if index == block_indices[0] else Router()
        output = run_routed_job(blocks[index], replace(first_job, payload=output), router)
    verdict = await judge_span_states(replay, model[0], block_indices, first_job, output)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (True, False)


async def test_false_choices_beside_correct_states_fail_no_span(model):
    """A check of the job alone passes it too, so its member could otherwise suspend a neighbour at no risk."""
    blocks, job = [Block(model[0], index, model[1]) for index in range(2)], create_job(model, 0)

    async def replay(block_index, job, *options):
        return replay_job(blocks[block_index], job, *options)

    last_job = replace(job, payload=blocks[0].replay([job])[0])
    ((states, choices),) = blocks[1]._run_jobs([last_job])
    edge = encode_edge(blocks[1], last_job, states, bytes(len(choices)))
    verdict = await judge_span_states(replay, model[0], range(2), job, edge)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    assert judge_edge(blocks[1], last_job, edge) == (False, False)


@pytest.mark.parametrize("block_index", [1, 3], ids=["resumed", "last"])
def test_prompt_with_many_ties_is_decided(model, block_index):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    layout = block.layout
    inputs = create_tied_states(block, block.embed_input(job.payload), PROMPT_LENGTH - 1, TIE_COUNT)
    payload = Block(model[0], block_index - 1, model[1]).layout.replace_output_states(job.payload, inputs)
    job = judged_job = replace(job, payload=payload)
    if not layout.is_last:
        prefix = payload[: (PROMPT_LENGTH - 1) * layout.input_row_size_bytes]
        judged_job = replace(job, prefix_commitment=compute_digest(prefix))

    ((states, choices),) = Block(model[0], block_index, model[1], drift=1e-6)._run_jobs([job])
    assert choices != block._run_jobs([job])[0][1]
    assert judge_edge(block, judged_job, encode_edge(block, job, states, choices)) == (False, False)
    for claimed_choices in (choices, bytes(len(choices))):
        edge = encode_edge(block, job, inputs[-len(states) :], claimed_choices)
        assert judge_edge(block, judged_job, edge) == (True, False)


def test_screen_of_a_last_block_ignores_the_trace(model):
    block, job = Block(model[0], 3, model[1]), create_job(model, 3)
    (output,) = block.replay([job])
    trace = block.layout.create_trace(bytes(POSITION_COUNT * block.layout.routing_size_bytes), PROMPT_LENGTH)
    assert len(trace + output) == ChainLayout(model[0]).get_edge_size_bytes(4, POSITION_COUNT, PROMPT_LENGTH)
    assert do_outputs_agree(model[0], 3, job, trace + output, output)


@pytest.mark.parametrize("is_lazy", [False, True])
async def test_screen_of_a_prompt_with_many_ties_is_decided(model, is_lazy):
    block, job, layout = Block(model[0], 3, model[1], drift=1e-6), create_job(model, 3), ChainLayout(model[0])
    judge = Block(model[0], 3, model[1])
    inputs = create_tied_states(judge, judge.embed_input(job.payload), PROMPT_LENGTH - 1, TIE_COUNT)
    job = replace(job, payload=BlockLayout(model[0], 2).replace_output_states(job.payload, inputs))
    garbage = block.encode_output(
        job, inputs[PROMPT_LENGTH - 1 :], bytes(POSITION_COUNT * block.layout.routing_size_bytes)
    )
    node, manifest = mock.Mock(identity=Identity.generate()), mock.Mock(content=model[0])
    behavior = mock.Mock(alter_screen=lambda _loaded, _request, output: garbage if is_lazy else output)
    recomputer = Recomputer(
        node, behavior, {("manifest", 3): LoadedBlock(manifest, 3, block, layout)}, contextlib.nullcontext
    )
    screener = mock.Mock(member_id=node.identity.node_id)
    relay = mock.Mock(call_member=lambda _, request, *__: recomputer._run_screen(None, request))
    receipt = Receipt(b"", "", 3, "", POSITION_COUNT, PROMPT_LENGTH, job.sampling, b"", b"")
    request, chain_model = RunScreen(bytes(16), "manifest", 3, job), SimpleNamespace(manifest=manifest, layout=layout)
    evidence = await _call_screener(relay, screener, chain_model, request, receipt)
    (verdict,) = judge_jobs(judge, [(job, evidence.output)])
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (is_lazy, False)
    assert do_outputs_agree(model[0], 3, job, evidence.output, evidence.output)


async def test_token_check_of_a_span_ignores_the_trace(model):
    blocks, job = {index: Block(model[0], index, model[1]) for index in (2, 3)}, create_job(model, 2)

    async def call_holders(_, block_index, token_count, request, size_bytes):
        if isinstance(request, JudgeTokens):
            return judge_tokens(blocks[block_index], [(request.job, request.output)])[0]
        return replay_job(blocks[block_index], request.job, request.noisy_run_index, request.routing)

    with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool"):
        judges = Judges(None, mock.MagicMock(), None)
    judges._call_holders = call_holders
    chain_model = SimpleNamespace(manifest=mock.Mock(content=model[0]), layout=ChainLayout(model[0]))
    receipts = [Receipt(b"", "", index, "", POSITION_COUNT, PROMPT_LENGTH, job.sampling, b"", b"") for index in blocks]
    last_job = create_job(model, 3)
    edge = b"".join(blocks[3].replay_with_trace(last_job))
    assert not (await judges.judge_span(chain_model, receipts, job.payload, edge)).is_mismatch
    wrong_edge = edge[:-4] + bytes([edge[-4] ^ 1]) + edge[-3:]
    assert (await judges.judge_span(chain_model, receipts, job.payload, wrong_edge)).is_mismatch


class MeasuredBuffer(FileBuffer):
    """Records the size of its largest slice."""

    def __init__(self, directory, content):
        super().__init__(directory)
        self.append_bytes(content)
        self.max_slice_size_bytes = 0

    def __getitem__(self, key):
        part = super().__getitem__(key)
        self.max_slice_size_bytes = max(self.max_slice_size_bytes, len(part))
        return part


@pytest.mark.parametrize(("block_index", "is_resumed"), [(2, False), (2, True), (3, False)])
async def test_span_never_loads_a_whole_edge(model, tmp_path, monkeypatch, block_index, is_resumed):
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    edges = [MeasuredBuffer(tmp_path, each) for each in (job.payload, b"".join(block.replay_with_trace(job)))]
    monkeypatch.setattr("shardex.model.row_tiles.MAX_TILE_VALUE_COUNT", 2 * block.layout.hidden_size)
    for name in (
        "audit.evidence._HASHED_PART_SIZE_BYTES",
        "gateway.scheduler.edges.PART_SIZE_BYTES",
        "chain.spool.PART_SIZE_BYTES",
    ):
        monkeypatch.setattr(f"shardex.{name}", 1000)

    async def call_holders(_, index, token_count, request, size_bytes):
        if isinstance(request, JudgeTokens):
            return judge_tokens(block, [(request.job, FileBuffer.__getitem__(request.output, slice(None)))])[0]
        return replay_job(block, replace(request.job, payload=job.payload), request.noisy_run_index, request.routing)

    with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool"):
        judges = Judges(None, mock.MagicMock(), None, tmp_path)
    judges._call_holders = call_holders
    receipt = Receipt(b"", "", block_index, "", POSITION_COUNT, job.prompt_token_count, job.sampling, b"", b"")
    if is_resumed:
        inherited_rows = job.payload[: (PROMPT_LENGTH - 1) * block.layout.input_row_size_bytes]
        receipt = replace(receipt, prefix_commitment=compute_digest(inherited_rows, b"salt") + b"salt")
    chain_model = SimpleNamespace(manifest=mock.Mock(content=model[0]), layout=ChainLayout(model[0]))
    verdict = await judges.judge_span(chain_model, [receipt], *edges)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    assert all(edge.max_slice_size_bytes < len(edge) / 4 for edge in edges)


def test_replacement_refuses_inherited_rows_whose_experts_it_did_not_run(model):
    block, job_input = Block(model[0], 0, model[1]), create_job(model, 0)

    def inherit_rows(router):
        edges = [job_input.payload, run_routed_job(block, job_input, router)]
        ticket = Ticket(b"", "", 0, 0, Sampling(), [], [], [], prefix_digests=tuple(map(compute_digest, edges)))
        job = Job(ticket, b"", LoadedBlock(None, 0, block, ChainLayout(model[0])), None, None)
        job.cache = block.create_cache(POSITION_COUNT)
        block.run_steps([BlockStep(job.cache, job_input.payload)])
        for edge_index, edge in enumerate(edges):
            job.commit_prefix(edge_index, edge, edge)
        job.verify_prefix()

    inherit_rows(Router())
    with pytest.raises(VerificationError, match="other experts"):
        inherit_rows(FlippingRouter())
