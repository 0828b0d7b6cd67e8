"""The compiled kernels agree with the float64 reference for any shape, format and thread count."""

import os
import subprocess
import sys
import threading
import weakref
from types import SimpleNamespace

import numpy as np
import pytest
from llvmlite import binding
from msgspec.structs import replace

from shardex.errors import InvalidInputError
from shardex.manifest.schema import (
    Architecture,
    BlockEntry,
    DenseLayers,
    Experts,
    FileEntry,
    Manifest,
    NumericContract,
    SlidingWindow,
)
from shardex.model.arrays import BFLOAT16_DTYPE, REFERENCE_DTYPE
from shardex.model.cache_layout import compute_kv_size_bytes
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput, Sampling
from shardex.model.kernels import launch, program
from shardex.model.layout import MXFP4_SUFFIXES, OUTPUT_HEAD_NAME, get_tensor_shapes
from shardex.model.quantization import Q4_DTYPE, Q8_DTYPE, quantize_values, widen_values
from shardex.model.reference import encode_tokens
from shardex.model.sampling import sample_token


def create_model(generator, head_size=32, dtype=np.float32):
    hidden_size, intermediate_size, kv_head_count, group_size = generator.integers(
        [40, 1, 1, 1], [400, 400, 3, 9]
    ).tolist()
    if is_quantized := bool(np.dtype(dtype).names):
        hidden_size, intermediate_size = (size + -size % 32 for size in (hidden_size, intermediate_size))
    architecture = Architecture(
        hidden_size, intermediate_size, 2, kv_head_count * group_size, kv_head_count, head_size, 301, 512, 1e-5, 1e4
    )
    manifest = Manifest(
        1, "random", "", architecture, NumericContract(), (BlockEntry(0, 2, FileEntry("", ())),), (), (), 1
    )
    tensors = {
        name: (generator.standard_normal(shape) / np.sqrt(np.prod(shape[1:]))).astype("f4" if is_quantized else dtype)
        for name, shape in get_tensor_shapes(architecture, range(2)).items()
    }
    if is_quantized:
        names = [name for name, tensor in tensors.items() if tensor.ndim == 2 and not tensor.shape[1] % 32]
        tensors |= {name: quantize_values(tensors[name], dtype) for name in names}
    return manifest, tensors


@pytest.fixture
def use_all_threads(monkeypatch):
    monkeypatch.setattr(launch, "_MIN_THREAD_MULTIPLICATION_COUNT", 1)
    monkeypatch.setattr(launch, "_MIN_THREAD_CHANNEL_COUNT", 1)
    monkeypatch.setattr(launch.ThreadLimit, "record_pass", lambda *_: None)


@pytest.mark.usefixtures("use_all_threads")
@pytest.mark.parametrize("dtype", [np.float32, np.float16, BFLOAT16_DTYPE, Q8_DTYPE, Q4_DTYPE])
@pytest.mark.parametrize(("head_size", "thread_count"), [(2, 1), (32, 3), (42, 1), (64, 2), (100, 8), (128, 1)])
def test_kernels_equal_the_reference(dtype, head_size, thread_count):
    generator = np.random.default_rng(head_size)
    manifest, tensors = create_model(generator, head_size, dtype)
    lengths = [(1, 1), (3, 3), (1, 5), (7, 70), (259, 261), (9, 4)]
    jobs = [
        JobInput(encode_tokens(generator.integers(301, size=total)), prompt, Sampling()) for prompt, total in lengths
    ]
    widened_block = Block(manifest, 0, {name: widen_values(tensor) for name, tensor in tensors.items()})
    block = Block(manifest, 0, tensors, thread_count=thread_count)
    for job, batched, expected in zip(
        jobs, block.compute_states(jobs), widened_block.compute_states(jobs, REFERENCE_DTYPE), strict=True
    ):
        np.testing.assert_allclose(batched, expected, atol=3e-5)
        np.testing.assert_allclose(block.compute_states([job])[0], expected, atol=3e-5)
        np.testing.assert_allclose(block.compute_states([job], REFERENCE_DTYPE)[0], expected, atol=1e-12)


@pytest.mark.usefixtures("use_all_threads")
@pytest.mark.parametrize("window_length", [0, 1, 70])
@pytest.mark.parametrize(("head_size", "thread_count"), [(2, 1), (32, 3), (42, 1), (64, 2), (100, 8), (1024, 1)])
def test_int16_cache_equals_the_reference(head_size, thread_count, window_length):
    """Most rows differ by flips, so their median error shows that the kernels and the reference round alike."""
    generator = np.random.default_rng(head_size)
    manifest, tensors = create_model(generator, head_size)
    window = SlidingWindow(window_length, (0,)) if window_length else None
    manifest = replace(manifest, architecture=replace(manifest.architecture, window=window))
    rounding_manifest = manifest.replace_kv_dtype("int16")
    block = Block(rounding_manifest, 0, tensors, thread_count=thread_count)
    token_ids = generator.integers(301, size=200)
    job, cache = JobInput(encode_tokens(token_ids), 1, Sampling()), block.create_cache(200)
    steps = np.split(token_ids, [1, 2, 63, 64, 65, 66, 130, 131, 199])
    states = np.concatenate([block.extend_cache(cache, encode_tokens(step), len(step)) for step in steps])
    errors, unrounded_errors = (
        np.abs(states - each.compute_states([job], REFERENCE_DTYPE)[0]) for each in (block, Block(manifest, 0, tensors))
    )
    assert errors.max() < 5e-4
    assert np.median(errors) < np.median(unrounded_errors) / 2


@pytest.mark.usefixtures("use_all_threads")
@pytest.mark.parametrize("family", ["gpt_oss", "glm4_moe"])
@pytest.mark.parametrize(("head_size", "thread_count"), [(32, 3), (42, 1), (64, 2)])
def test_experts_and_sinks_equal_the_reference(family, head_size, thread_count):
    generator = np.random.default_rng(head_size)
    manifest, _ = create_model(generator, head_size, Q8_DTYPE)
    experts = Experts(7, 3, True) if family == "gpt_oss" else Experts(70, 5, True, 90, DenseLayers(450, (0,)))
    architecture = replace(manifest.architecture, family=family, experts=experts, window=SlidingWindow(9, (0,)))
    tensors = {}
    for name, shape in get_tensor_shapes(architecture, range(2)).items():
        if name.endswith(MXFP4_SUFFIXES):
            tensors[name] = generator.integers(*(0, 256) if name.endswith("blocks") else (119, 123), shape, np.uint8)
        else:
            tensors[name] = (generator.standard_normal(shape) / np.sqrt(np.prod(shape[1:]))).astype("f4")
    block = Block(replace(manifest, architecture=architecture), 0, tensors, thread_count=thread_count)
    lengths = [(1, 1), (3, 3), (1, 5), (7, 70), (259, 261), (9, 4)]
    jobs = [
        JobInput(encode_tokens(generator.integers(301, size=total)), prompt, Sampling()) for prompt, total in lengths
    ]
    for job, batched, expected in zip(
        jobs, block.compute_states(jobs), block.compute_states(jobs, REFERENCE_DTYPE), strict=True
    ):
        np.testing.assert_allclose(batched, expected, atol=1e-4)
        np.testing.assert_allclose(block.compute_states([job])[0], expected, atol=1e-4)


def test_int16_pages_are_half_as_large():
    manifest, _ = create_model(np.random.default_rng(0))
    rounding_manifest = manifest.replace_kv_dtype("int16")
    assert compute_kv_size_bytes(rounding_manifest, 2, 100) / compute_kv_size_bytes(manifest, 2, 100) == 17 / 32


@pytest.mark.usefixtures("use_all_threads")
def test_tasks_of_threads_that_never_resume_are_taken_over(monkeypatch):
    manifest, tensors = create_model(np.random.default_rng(0))
    block, jobs = Block(manifest, 0, tensors, thread_count=8), [JobInput(encode_tokens([1, 2]), 2, Sampling())]
    expected, outputs = block.replay(jobs), []

    def run_without_helpers(self, header, thread_count, _memory, scratch, _scratch_size_bytes):
        """Helper `index` has claimed and offered task `index - 1`: norms, products and a token's selection."""
        header[0] = thread_count - 1
        for index in range(1, thread_count):
            header[header[1] + program.SLOT_LENGTH * (index + 1)] = index
        self._run_thread(header, 0, scratch)

    monkeypatch.setattr(launch.Program, "_run_threads", run_without_helpers)
    thread = threading.Thread(target=lambda: outputs.extend(block.replay(jobs)), daemon=True)
    thread.start()
    thread.join(timeout=60)
    assert outputs == expected


def test_helper_keeps_its_scratch_memory_when_its_thread_local_values_are_freed():
    observations = []

    def run_thread(*_):
        pages = weakref.ref(launch._workspace.memory.obj)
        launch.release_workspace()
        observations.append(pages() is not None)

    launch.Program._run_helper(SimpleNamespace(_run_thread=run_thread), None, 1, 4096, None)
    assert observations == [True]


@pytest.mark.parametrize("dtype", [BFLOAT16_DTYPE, Q4_DTYPE])
def test_threaded_loading_copies_every_slice(monkeypatch, dtype):
    monkeypatch.setattr("shardex.model.execution.matrix.MAX_SLICE_WEIGHT_COUNT", 1024)  # One panel per slice.
    manifest, tensors = create_model(np.random.default_rng(0), dtype=dtype)
    matrix = Block(manifest, 0, tensors, thread_count=2).get_head().matrix
    rows = matrix.read_rows(np.arange(matrix.output_size))
    np.testing.assert_array_equal(rows, widen_values(tensors[OUTPUT_HEAD_NAME]))


@pytest.mark.parametrize(("cpu_name", "features"), [("generic", ""), ("haswell", "+avx2,+fma,+f16c")])
def test_kernels_are_correct_on_other_targets(cpu_name, features):
    if features and not binding.get_host_cpu_features().get("avx2"):
        pytest.skip("this processor has no AVX2")
    environment = os.environ | {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": features}
    command = [sys.executable, "-m", "pytest", "-q", __file__]
    command += ["-k", "the_reference and (32-3 or 42-1)"]  # Narrow and wide value pages, in every format.
    subprocess.run(command, env=environment, check=True)


def test_foreign_repeated_or_rewound_cache_is_refused():
    manifest, tensors = create_model(np.random.default_rng(0))
    block, other_block = Block(manifest, 0, tensors), Block(manifest, 0, tensors)
    cache, rewound_cache = block.create_cache(4), block.create_cache(4)
    rewound_cache.token_count = -1
    for caches in ([other_block.create_cache(4)], [cache, cache], [rewound_cache]):
        with pytest.raises(InvalidInputError, match="cache"):
            block.run_steps([BlockStep(item, encode_tokens([1])) for item in caches])


def test_dropped_cache_returns_its_pages():
    manifest, tensors = create_model(np.random.default_rng(0))
    cache = Block(manifest, 0, tensors).create_cache(4)
    pool = cache.pool
    page = pool.acquire_page()
    pool.release_page(page)
    cache.reserve_pages(4)
    assert pool.acquire_page() != page
    del cache
    assert pool.acquire_page() == page


@pytest.mark.parametrize("sampling", [Sampling(), Sampling(1e-7, 1, 1), Sampling(1e-7, 0.5, 2), Sampling(0.8, 0.3, 3)])
def test_token_of_a_near_tie_depends_only_on_the_state(sampling):
    generator = np.random.default_rng(0)
    manifest, tensors = create_model(generator)
    weights = tensors[OUTPUT_HEAD_NAME]
    weights[100:200] = weights[:100] * generator.normal(1, 1e-7, weights[:100].shape)
    weights[200:300] = weights[:100]
    head, drifting_head = (Block(manifest, 0, tensors, drift).get_head() for drift in (0, 1e-6))
    states = generator.standard_normal((200, weights.shape[1]), np.float32)
    expected = [
        sample_token(head.compute_exact_logits(state, np.arange(301)), sampling, row)
        for row, state in enumerate(states)
    ]
    job = JobInput(b"", 1, sampling)
    assert drifting_head.find_wrong_token(job, states, expected) is None
    assert sampling.temperature or not any(200 <= token_id < 300 for token_id in expected)
    expected[7] = (expected[7] + 100) % 300
    assert head.find_wrong_token(job, states, expected) == 7
