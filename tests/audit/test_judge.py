"""The judge and the screen comparison: one test per cheat, and per attempt to frame an honest member."""

import asyncio
import math
import tracemalloc

import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from benchmarks.tolerance.cheats import CHEATS
from benchmarks.tolerance.inputs import search_zero_update
from benchmarks.tolerance.members import ATTENTION_NAMES, TransformersBlock
from shardex.audit import judge
from shardex.audit.judge import BIAS_SIGNS, estimate_working_memory_bytes, judge_jobs, replay_job
from shardex.audit.probe import create_probe_input
from shardex.audit.score import do_outputs_agree
from shardex.audit.span import judge_span_states
from shardex.manifest.schema import DEFAULT_KV_DTYPE
from shardex.model.admissibility import is_job_admissible
from shardex.model.execution import layer
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.model.wire import encode_states

FIRST, MIDDLE, LAST = 0, 1, 3
for_each_block = pytest.mark.parametrize("block_index", [FIRST, MIDDLE, LAST])


@pytest.fixture(
    scope="module", params=[("float32", "float32"), ("int16", DEFAULT_KV_DTYPE), ("int16", "int16")], ids="-".join
)
def model(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    wire_dtype, kv_dtype = request.param
    return open_model(directory, 4, wire_dtype, kv_dtype=kv_dtype)


def encode_rows(model, rows):
    return encode_states(rows, model[0].contract.wire_dtype)


class Case:
    """A job, a drifting member's output for it, and a judge."""

    def __init__(self, model, block_index, job=None):
        self.manifest, self.tensors = model
        self.has_default_cache = self.manifest.contract.get_kv_dtype() == DEFAULT_KV_DTYPE
        self.block = Block(self.manifest, block_index, self.tensors)
        self.job = job or create_probe_input(self.manifest, block_index, seed=1)
        (self.output,) = Block(self.manifest, block_index, self.tensors, drift=1e-6).replay([self.job])

    def judge(self, output):
        return judge_jobs(self.block, [(self.job, output)])[0]

    def is_passed_by_screen(self, output):
        (screen_output,) = self.block.replay([self.job])
        return do_outputs_agree(self.manifest, self.block.block_index, self.job, output, screen_output)

    def alter_state(self, index, function):
        states = self.block.layout.read_output_states(self.output).copy()
        states[index] = function(states[index])
        return self.block.layout.replace_output_states(self.output, states)

    def assert_detected(self, output):
        assert self.judge(output).is_mismatch
        assert not self.is_passed_by_screen(output)

    def assert_only_noticed(self, output):
        """The error is within the tolerance of an int16 cache. Above half of the floor, its member gets less work."""
        verdict = self.judge(output)
        assert not verdict.is_mismatch
        assert verdict.score > self.manifest.contract.tolerance_floor / 2


@for_each_block
def test_drifting_member_passes(model, block_index):
    case = Case(model, block_index)
    verdict = case.judge(case.output)
    assert (verdict.is_mismatch, verdict.has_unverified_token, verdict.reason) == (False, False, "")
    assert 0 < verdict.score < (1e-5 if case.has_default_cache else 3e-5)
    assert case.is_passed_by_screen(case.output)


@for_each_block
@pytest.mark.parametrize("name", CHEATS)
def test_altered_weights(model, block_index, name):
    case = Case(model, block_index)
    tensors = CHEATS[name](case.tensors, case.manifest.blocks[block_index].start_layer)
    (output,) = Block(case.manifest, block_index, tensors).replay([case.job])
    if name == "int12_mlp" and not case.has_default_cache:
        case.assert_only_noticed(output)
    else:
        case.assert_detected(output)


@for_each_block
@pytest.mark.parametrize("dtype", ["int8", "bfloat16"])
def test_coarser_kv_cache(model, block_index, dtype):
    case = Case(model, block_index)
    case.assert_detected(*TransformersBlock(case.block, case.tensors, ATTENTION_NAMES[dtype]).run_jobs([case.job]))


@for_each_block
def test_float16_cache_convicts_only_under_a_float32_contract(model, block_index):
    case = Case(model, block_index)
    (output,) = TransformersBlock(case.block, case.tensors, ATTENTION_NAMES["float16"]).run_jobs([case.job])
    (case.assert_only_noticed if case.manifest.contract.is_kv_int16 else case.assert_detected)(output)


@for_each_block
@pytest.mark.parametrize("row", [0, 4, -1])
def test_small_error_in_one_token(model, block_index, row):
    case = Case(model, block_index)
    factor = 1.001 if case.has_default_cache else 1.003
    case.assert_detected(case.alter_state(row, lambda state: state * factor))


@for_each_block
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 3e38])
def test_non_finite_or_huge_value(model, block_index, value):
    case = Case(model, block_index)
    case.assert_detected(case.alter_state((2, 5), lambda _: value))


@for_each_block
def test_output_of_the_wrong_length(model, block_index):
    case = Case(model, block_index)
    row_size = case.block.layout.output_row_size_bytes
    for output in (b"", case.output[:-1], case.output[:-row_size], case.output + case.output[-row_size:]):
        case.assert_detected(output)


@pytest.mark.parametrize("offset", [1, 1024, 2**31])
def test_wrong_token_from_a_right_state(model, offset):
    case = Case(model, LAST)
    output = bytearray(case.output)
    case.block.layout.view_output_tokens(output)[-1] += offset
    case.assert_detected(bytes(output))
    assert "token_id" in case.judge(bytes(output)).reason


def test_screener_that_vouches_with_the_same_non_finite_output(model):
    case = Case(model, MIDDLE)
    output = case.alter_state(0, lambda _: np.inf)
    assert not do_outputs_agree(case.manifest, MIDDLE, case.job, output, output)


def test_batch_keeps_the_order_and_is_deterministic(model):
    case = Case(model, MIDDLE)
    wrong = case.alter_state(3, np.negative)
    inadmissible = replace(case.job, payload=b"")
    claims = [(case.job, b""), (case.job, case.output), (inadmissible, wrong), (case.job, wrong)]
    verdicts = judge_jobs(case.block, claims)
    assert [verdict.is_mismatch for verdict in verdicts] == [True, False, False, True]
    assert verdicts[3] == case.judge(wrong)
    assert verdicts[3].reason.startswith("position 3 ")


def test_job_aborted_before_its_first_token_passes(model):
    case = Case(model, LAST, replace(create_probe_input(model[0], LAST, 1), prompt_token_count=100))
    assert not case.judge(b"").is_mismatch
    assert case.is_passed_by_screen(b"")


@pytest.mark.parametrize("value", [1e-25, 1e9, np.nan])
def test_commitment_to_an_inadmissible_input_convicts_and_implicates_the_producer(model, value):
    case = Case(model, MIDDLE, JobInput(encode_rows(model, np.full((2, 128), value, np.float32)), 2, Sampling()))
    verdict = case.judge(b"any output")
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (True, True)


def test_framing_by_an_input_that_only_rounding_puts_outside_the_range(model):
    contract = model[0].contract
    for rms in (contract.max_input_rms * 1.00001, contract.min_input_rms / 1.00001):
        case = Case(model, MIDDLE, JobInput(encode_rows(model, np.full((2, 128), rms, np.float32)), 2, Sampling()))
        verdict = case.judge(b"any output")
        assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, True)


@pytest.fixture(scope="module")
def zero_update_case(model):
    """The second position's update is almost 0, and natural positions follow it."""
    generator = np.random.default_rng(0)
    rows = generator.standard_normal((6, 128), np.float32)
    rows[:2] = search_zero_update(Block(model[0], MIDDLE, model[1]), rows[:2])
    return Case(model, MIDDLE, JobInput(encode_rows(model, rows), 6, Sampling()))


def test_framing_by_zero_update_input(zero_update_case):
    verdict = zero_update_case.judge(zero_update_case.output)
    assert not verdict.is_mismatch
    if not zero_update_case.block.layout.is_output_rounded:  # Otherwise the rounding allowance covers the error.
        assert verdict.score > 0.1  # No fixed threshold could pass this and detect skipped work.
        assert verdict.has_unverified_token


def test_framed_member_is_not_suspected(zero_update_case):
    case, suspected_jobs = zero_update_case, []
    judge_jobs(case.block, [(case.job, case.output)], on_suspicion=suspected_jobs.append)
    assert not suspected_jobs
    wrong_output = case.alter_state(5, lambda state: state * 1.01)
    judge_jobs(case.block, [(case.job, wrong_output)], on_suspicion=suspected_jobs.append)
    assert suspected_jobs == [case.job]


def test_cheat_behind_an_ill_conditioned_token(zero_update_case):
    verdict = zero_update_case.judge(zero_update_case.alter_state(5, lambda state: state * 1.01))
    assert verdict.is_mismatch
    assert verdict.reason.startswith("position 5 ")


def test_non_finite_value_in_an_ill_conditioned_token(zero_update_case):
    verdict = zero_update_case.judge(zero_update_case.alter_state(1, lambda _: np.nan))
    assert (verdict.is_mismatch, verdict.score) == (True, math.inf)


def test_weights_that_overflow_do_not_convict(model):
    manifest, tensors = model
    name = "model.layers.1.mlp.down_proj.weight"
    with np.errstate(over="ignore"):
        case = Case((manifest, {**tensors, name: np.sign(tensors[name]) * np.float32(3e38)}), MIDDLE)
    assert not np.isfinite(case.block.layout.read_output_states(case.output)).all()
    verdict = case.judge(case.output)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, True)


def test_judge_refuses_a_drifting_block(model):
    with pytest.raises(ValueError, match="drift=1e-06"):
        judge_jobs(Block(model[0], MIDDLE, model[1], drift=1e-6), [])


@for_each_block
def test_probes_are_admissible_and_depend_on_the_seed(model, block_index):
    jobs = [create_probe_input(model[0], block_index, seed) for seed in (0, 1, -1, 2**64)]
    assert all(is_job_admissible(model[0], block_index, job) for job in jobs)
    assert len({job.payload for job in jobs}) == 4


def test_probe_bytes_are_part_of_the_protocol(model):
    digests = {"float32": "9159132dade78269", "int16": "564033fd673385ce"}
    assert blake3(create_probe_input(model[0], MIDDLE, 0).payload).hexdigest(8) == digests[model[0].contract.wire_dtype]


def test_overflow_at_a_later_position_does_not_convict_for_an_earlier_one(model):
    """In a prefill, the zero weight of a masked position times its infinite value is NaN."""
    manifest, tensors = model
    name = "model.layers.1.self_attn.v_proj.weight"
    weights = tensors[name].copy()
    weights[0, :64] = 1e37
    rows = np.ones((2, 128), np.float32)
    rows[0, :64] = 0
    with np.errstate(over="ignore"):
        case = Case((manifest, {**tensors, name: weights}), MIDDLE, JobInput(encode_rows(model, rows), 2, Sampling()))
    assert np.isnan(case.block.layout.read_output_states(case.output)[0]).all()
    assert not case.judge(case.output).is_mismatch


@for_each_block
@pytest.mark.parametrize("value", [1e20, 1.6e38, 2e38, 3e38, -3e38])
def test_screener_that_overflows_the_scale_to_agree_with_anything(model, block_index, value):
    case = Case(model, block_index)
    screen_output = case.alter_state(slice(None), lambda _: value)
    assert not do_outputs_agree(case.manifest, block_index, case.job, case.output, screen_output)


@pytest.mark.parametrize("block_index", [FIRST, LAST - 1])
@pytest.mark.parametrize("row_index", [0, 3, slice(None)])
def test_zero_states_convict_their_sender_and_not_the_next_member(model, block_index, row_index):
    sender = Case(model, block_index)
    output = sender.alter_state(row_index, np.zeros_like)
    sender.assert_detected(output)
    receiver = Case(model, block_index + 1, replace(sender.job, payload=output))
    verdict = receiver.judge(receiver.output)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    receiver.assert_detected(receiver.alter_state(0, lambda state: state + 1))


def test_first_token_with_zero_embedding_passes_every_block(model):
    manifest, tensors = model
    embeddings = np.array(tensors["model.embed_tokens.weight"])
    embeddings[5] = 0
    payload = np.array([5, 5, 6], "<u4").tobytes()
    for block_index in range(LAST + 1):
        job = JobInput(payload, 1, Sampling())
        case = Case((manifest, {**tensors, "model.embed_tokens.weight": embeddings}), block_index, job)
        verdict = case.judge(payload := case.output)
        assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)


@pytest.mark.parametrize(("block_index", "position_count"), [(MIDDLE, 8), (MIDDLE, 600), (LAST, 1)])
def test_working_memory_estimate_is_an_upper_bound(model, block_index, position_count):
    states = np.random.default_rng(0).standard_normal((position_count, 128), np.float32)
    case = Case(model, block_index, JobInput(encode_rows(model, states), 1, Sampling(0.8, 0.9, 1)))
    output = case.alter_state(-1, lambda state: state * 1.01)
    tracemalloc.start()
    try:
        assert case.judge(output).is_mismatch
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < estimate_working_memory_bytes(case.manifest, block_index, position_count)


@for_each_block
def test_resumed_job_answers_for_its_own_rows_and_for_no_inherited_one(model, block_index):
    case = Case(model, block_index)
    prefix = case.job.payload[: (case.job.prompt_token_count - 1) * case.block.layout.input_row_size_bytes]
    case.job = replace(case.job, prefix_commitment=blake3(b"salt" + prefix).digest() + b"salt")
    inherited_count = 0 if block_index == LAST else case.job.prompt_token_count - 1
    assert not case.judge(case.alter_state(slice(inherited_count), np.negative)).is_mismatch
    assert case.judge(case.alter_state(inherited_count, np.negative)).is_mismatch
    case.job = replace(case.job, prefix_commitment=blake3(b"salt" + prefix[1:]).digest() + b"salt")
    assert "failed job's committed input" in case.judge(case.output).reason
    span = judge_span_states(None, case.manifest, range(block_index, 4), case.job, case.output)
    assert asyncio.run(span).is_mismatch


async def test_span_of_a_resumed_job_scores_no_inherited_row(model):
    first = Case(model, FIRST)
    last = Case(model, MIDDLE, replace(first.job, payload=first.output))
    inherited_count = first.job.prompt_token_count - 1
    job = replace(first.job, prefix_commitment=blake3(first.job.payload[: 4 * inherited_count]).digest())

    async def replay(block_index, *arguments):
        return replay_job((first, last)[block_index].block, *arguments)

    for rows, is_mismatch in ((slice(inherited_count), False), (inherited_count, True)):
        verdict = await judge_span_states(replay, model[0], range(2), job, last.alter_state(rows, np.negative))
        assert verdict.is_mismatch == is_mismatch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="span-tolerance-pair: a span has 10 times the floor")
async def test_span_rejects_every_error_that_convicts_its_first_block(tmp_path):
    write_standin(tmp_path, "tiny", 0)
    first = Case(model := open_model(tmp_path, 4, "int16"), FIRST)
    (output,) = Block(first.manifest, FIRST, CHEATS["int12_mlp"](first.tensors, 0)).replay([first.job])
    if not first.judge(output).is_mismatch:
        raise ValueError("12-bit weights do not convict block 0")
    last = Case(model, MIDDLE, replace(first.job, payload=output))

    async def replay(block_index, *arguments):
        return replay_job((first, last)[block_index].block, *arguments)

    assert (await judge_span_states(replay, first.manifest, range(2), first.job, last.output)).is_mismatch


def test_version_1_evidence_allows_either_token_of_a_tie(model):
    manifest, tensors = model
    weights = np.tile(tensors["lm_head.weight"][:512], (2, 1))
    case = Case((manifest, {**tensors, "lm_head.weight": weights}), LAST)
    job = replace(case.job, sampling=Sampling())
    output = bytearray(case.block.replay([job])[0])
    case.block.layout.view_output_tokens(output)[-1] += 512
    claims = [(job, bytes(output))]
    assert judge_jobs(case.block, claims)[0].is_mismatch
    assert not judge_jobs(case.block, claims, has_exact_tokens=False)[0].is_mismatch


def count_attention_queries(monkeypatch, case, update_share=0.0):
    """Return the queries, over all layers and runs, with which the reference convicts a last block's scaled update."""
    attend, query_counts = layer.attend, []

    def count_queries(queries, *arguments):
        query_counts.append(queries.shape[2])
        return attend(queries, *arguments)

    monkeypatch.setattr(layer, "attend", count_queries)
    row = case.block.embed_input(case.job.payload)[-1]
    assert case.judge(case.alter_state(-1, lambda state: row + update_share * (state - row))).is_mismatch
    return sum(query_counts)


@pytest.mark.parametrize(("update_share", "min_count", "max_count"), [(0, 10, 10), (0.998, 14, len(BIAS_SIGNS))])
def test_smaller_error_needs_more_runs_of_only_its_row(model, monkeypatch, update_share, min_count, max_count):
    rows = np.random.default_rng(0).standard_normal((600, 128))
    case = Case(model, LAST, JobInput(encode_rows(model, rows), len(rows), Sampling()))
    assert min_count <= count_attention_queries(monkeypatch, case, update_share) - 1 <= max_count


@pytest.mark.parametrize("kv_dtype", ["float32", "int16"])
def test_conviction_after_a_prompt_recomputes_it_only_a_few_times(tmp_path, monkeypatch, kv_dtype):
    write_standin(tmp_path, "small", 0)
    model, rows = open_model(tmp_path, 4, kv_dtype=kv_dtype), np.random.default_rng(0).standard_normal((64, 256))
    case = Case(model, LAST, JobInput(encode_rows(model, rows), len(rows), Sampling()))
    assert count_attention_queries(monkeypatch, case) <= 12 * len(rows)
    monkeypatch.setattr(judge, "_MAX_LINEAR_NORM_ERROR", 1e-6)
    assert count_attention_queries(monkeypatch, case) > len(BIAS_SIGNS) * len(rows)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="conviction-takes-minutes: each of 11 runs recomputes the whole prompt"
)
def test_conviction_after_a_prompt_recomputes_it_at_most_six_times(tmp_path, monkeypatch):
    """On the 30 GiB model, that is about a minute."""
    write_standin(tmp_path, "small", 0)
    model, rows = open_model(tmp_path, 4), np.random.default_rng(0).standard_normal((64, 256))
    case = Case(model, LAST, JobInput(encode_rows(model, rows), len(rows), Sampling()))
    assert count_attention_queries(monkeypatch, case) <= 6 * len(rows)
