"""Steps, batches and replay of a block agree with one another."""

import tracemalloc

import numpy as np
import pytest

from shardex.errors import InvalidInputError, TooLargeError
from shardex.model.admissibility import is_admissible, is_job_admissible
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import ReferenceModel, encode_tokens, generate_tokens, open_model
from shardex.model.standin import write_standin

SAMPLING = Sampling(temperature=0.8, top_p=0.9, seed=7)
FIRST, MIDDLE, LAST = 0, 1, 3


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("standin")
    write_standin(path, "small", 0)
    return path


@pytest.fixture(scope="module")
def blocks(directory):
    manifest, tensors = open_model(directory, 4)
    return [Block(manifest, index, tensors) for index in range(4)]


def create_payload(block, position_count, seed=0):
    generator = np.random.default_rng(seed)
    if block.layout.is_first:
        return encode_tokens(generator.integers(1024, size=position_count))
    return generator.standard_normal((position_count, block.layout.hidden_size), np.float32).tobytes()


def split_steps(block, job, chunk_size):
    """Return the (payload, sampling) of each prefill chunk and decode step."""
    row_size = block.layout.input_row_size_bytes
    stops = [*range(chunk_size, job.prompt_token_count, chunk_size)]
    stops += range(job.prompt_token_count, len(job.payload) // row_size + 1)
    return [
        (job.payload[start * row_size : stop * row_size], job.sampling if stop >= job.prompt_token_count else None)
        for start, stop in zip([0, *stops], stops, strict=False)
    ]


def assert_outputs_close(block, actual, expected):
    layout = block.layout
    assert len(actual) == len(expected) > 0
    np.testing.assert_allclose(layout.read_output_states(actual), layout.read_output_states(expected), atol=3e-5)
    np.testing.assert_array_equal(layout.view_output_tokens(actual), layout.view_output_tokens(expected))


@pytest.mark.parametrize("block_index", [FIRST, MIDDLE, LAST])
def test_batched_steps_equal_batched_replay(blocks, block_index):
    block = blocks[block_index]
    lengths = [(1, 1), (1, 6), (24, 27), (70, 140), (300, 303), (250, 262)]
    jobs = [JobInput(create_payload(block, total, total), prompt, SAMPLING) for prompt, total in lengths]
    queues = [split_steps(block, job, chunk_size=100) for job in jobs]
    caches = [block.create_cache(total) for _, total in lengths]
    outputs = [b""] * len(jobs)
    while indices := [index for index, queue in enumerate(queues) if queue]:
        steps = [BlockStep(caches[index], *queues[index].pop(0)) for index in indices]
        for index, output in zip(indices, block.run_steps(steps), strict=True):
            outputs[index] += output
        if len(indices) % 2:
            block.release_spare_memory()
    for job, output, replayed in zip(jobs, outputs, block.replay(jobs), strict=True):
        assert block.layout.has_output_size(job, output)
        assert_outputs_close(block, output, replayed)


@pytest.mark.parametrize("block_index", [0, 1])
def test_cache_only_step_has_no_output_and_fills_the_same_cache(blocks, block_index):
    block = blocks[block_index]
    caches, payload = [block.create_cache(71) for _ in range(2)], create_payload(block, 70)
    outputs = block.run_steps([BlockStep(caches[0], payload, is_cache_only=True), BlockStep(caches[1], payload)])
    assert outputs[0] == b""
    assert_outputs_close(block, outputs[1], *block.replay([JobInput(payload, 70, SAMPLING)]))
    actual, expected = block.run_steps([BlockStep(cache, create_payload(block, 1, seed=1)) for cache in caches])
    assert_outputs_close(block, actual, expected)


def test_job_aborted_during_prefill_has_no_output_in_the_last_block(blocks):
    block = blocks[LAST]
    payload = create_payload(block, 5)
    assert block.run_steps([BlockStep(block.create_cache(9), payload, None)]) == [b""]
    assert block.replay([JobInput(payload, 9, SAMPLING)]) == [b""]


def test_rebuilding_the_cache_by_prefill_continues_with_the_same_tokens(blocks):
    prompt_ids = [5, 6, 7]
    token_ids = generate_tokens(blocks, prompt_ids, 12, SAMPLING)
    assert generate_tokens(blocks, prompt_ids + token_ids[:5], 7, SAMPLING) == token_ids[5:]


@pytest.mark.parametrize("position_count", [0, 0.5, 5])
def test_invalid_step_changes_no_cache(blocks, position_count):
    block = blocks[MIDDLE]
    valid = BlockStep(block.create_cache(4), create_payload(block, 2))
    invalid = BlockStep(block.create_cache(4), bytes(int(position_count * block.layout.input_row_size_bytes)))
    with pytest.raises(InvalidInputError, match="is not 1 to 4 rows"):
        block.run_steps([valid, invalid])
    assert valid.cache.token_count == 0


def test_capacity_beyond_the_context_is_refused(blocks):
    with pytest.raises(TooLargeError, match="capacity=8193"):
        blocks[FIRST].create_cache(8193)


def test_missing_or_misshapen_tensor_is_refused_by_name(directory):
    manifest, tensors = open_model(directory, 4)
    name = "model.layers.1.mlp.up_proj.weight"
    with pytest.raises(InvalidInputError, match=f"{name} is missing"):
        Block(manifest, FIRST, {key: value for key, value in tensors.items() if key != name})
    with pytest.raises(InvalidInputError, match=f"{name} has shape"):
        Block(manifest, FIRST, {**tensors, name: tensors[name].T})


def test_memory_of_a_long_job_is_linear(blocks):
    block = blocks[MIDDLE]
    job = JobInput(create_payload(block, 8192), 8192, SAMPLING)
    tracemalloc.start()
    block.replay([job])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 100 << 20  # One head's full score matrix would take 256 MiB.


def test_drift_has_the_requested_size_and_differs_among_members(directory, blocks):
    manifest, tensors = open_model(directory, 4)
    job = JobInput(create_payload(blocks[MIDDLE], 8), 8, SAMPLING)
    exact, first, second = (
        Block(manifest, MIDDLE, tensors, drift).compute_states([job])[0] for drift in (0, 1e-4, 1e-4)
    )
    assert 5e-5 < (first - exact).std() < 5e-4
    assert 5e-5 < (first - second).std() < 1e-3


def test_reference_accepts_only_the_tokens_of_the_same_sampling(directory, blocks):
    reference = ReferenceModel(directory)
    prompt_ids = [9, 8, 7]
    token_ids = generate_tokens(blocks, prompt_ids, 16, SAMPLING)
    assert reference.generate_tokens(prompt_ids, 16, SAMPLING) == token_ids
    assert reference.check_tokens(prompt_ids, token_ids, SAMPLING)
    assert not reference.check_tokens(prompt_ids, token_ids, Sampling(0.8, 0.9, seed=8))
    assert not reference.check_tokens(prompt_ids, token_ids[1:], SAMPLING)
    assert not reference.check_tokens(prompt_ids, [*token_ids, 1024], SAMPLING)


@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize(
    ("value", "expected"),
    [(0, True), (1, True), (2e-6, True), (-9e3, True)]
    + [(value, False) for value in (5e-7, 1e-42, 2e4, 3e38, np.inf, np.nan)],
)
def test_admissible_range_of_states(blocks, row_count, value, expected):
    rows = np.ones((row_count, 256), np.float32)
    rows[row_count // 2] = value
    assert is_admissible(blocks[MIDDLE].manifest, MIDDLE, rows.tobytes()) is expected
    assert blocks[MIDDLE].is_admissible(rows.tobytes()) is expected


def test_admissible_lengths_tokens_and_parameters(blocks):
    manifest = blocks[FIRST].manifest
    payload = encode_tokens([0, 1023])
    assert is_job_admissible(manifest, FIRST, JobInput(payload, 1, SAMPLING))
    for invalid_payload in (b"", payload[:-1], encode_tokens([1024]), encode_tokens([1] * 8193)):
        assert not is_admissible(manifest, FIRST, invalid_payload)
    assert not is_job_admissible(manifest, FIRST, JobInput(payload, 0, SAMPLING))
    for sampling in (Sampling(-1), Sampling(np.nan), Sampling(1e308), Sampling(1, 0), Sampling(1, 1, 1 << 64)):
        assert not is_job_admissible(manifest, FIRST, JobInput(payload, 1, sampling))


@pytest.mark.parametrize("shared_count", [16, 64, 80])
def test_caches_that_share_a_prefix_are_independent(blocks, shared_count):
    block = blocks[MIDDLE]
    payload, offset = create_payload(block, 100), shared_count * block.layout.input_row_size_bytes
    source, caches = block.create_cache(100), [block.create_cache(200) for _ in range(2)]
    block.run_steps([BlockStep(source, payload, None)])
    for cache in caches:
        cache.share_prefix(source, shared_count)
    del source
    suffixes = [create_payload(block, 70, seed=seed) for seed in (1, 2)]
    half_size_bytes = len(suffixes[0]) // 2
    block.run_steps(
        [BlockStep(cache, suffix[:half_size_bytes], None) for cache, suffix in zip(caches, suffixes, strict=True)]
    )
    for cache, suffix in zip(caches, suffixes, strict=True):
        (output,) = block.run_steps([BlockStep(cache, suffix[half_size_bytes:], None)])
        (expected,) = block.replay([JobInput(payload[:offset] + suffix, 1, SAMPLING)])
        assert_outputs_close(block, output, expected[-len(output) :])


@pytest.mark.parametrize("block_index", [MIDDLE, LAST])
@pytest.mark.parametrize("prompt_count", [1, 62, 64])
def test_multi_row_step_after_truncation_equals_replay(blocks, block_index, prompt_count):
    block = blocks[block_index]
    job = JobInput(create_payload(block, prompt_count + 5), prompt_count, SAMPLING)
    offset = prompt_count * block.layout.input_row_size_bytes
    cache = block.create_cache(prompt_count + 70)
    (output,) = block.run_steps([BlockStep(cache, job.payload[:offset], SAMPLING)])
    block.run_steps([BlockStep(cache, create_payload(block, 70, seed=1), SAMPLING, 70)])
    cache.truncate(prompt_count)
    output += block.run_steps([BlockStep(cache, job.payload[offset:], SAMPLING, 5)])[0]
    assert_outputs_close(block, output, block.replay([job])[0])
    with pytest.raises(InvalidInputError, match="position_count"):
        cache.truncate(prompt_count + 6)
