"""The int16 encoding of edges: its error bound, and the agreement of its compiled and NumPy implementations."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardex.audit.score import compute_token_scores
from shardex.manifest.schema import BlockEntry, FileEntry, NumericContract
from shardex.model.admissibility import is_admissible
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from shardex.model.wire import compute_rounding_bounds, decode_states, encode_states
from tests.model.test_kernels import create_model


def create_blocks(seed):
    """Return a first and a last block, of a random hidden size."""
    manifest, tensors = create_model(np.random.default_rng(seed))
    entries = tuple(BlockEntry(index, index + 1, FileEntry("", ())) for index in range(2))
    manifest = replace(manifest, blocks=entries, contract=NumericContract(wire_dtype="int16"))
    return [Block(manifest, index, tensors) for index in range(2)]


def round_states(states):
    content = encode_states(states, "int16")
    return decode_states(content, len(content) // len(states), states.shape[1], "int16")


@pytest.mark.parametrize("hidden_size", [1, 31, 32, 100])
def test_rounding_never_raises_a_score(hidden_size):
    """The argument that honest members are never convicted relies on this."""
    generator = np.random.default_rng(hidden_size)
    shape = (5000, hidden_size)
    exponents = generator.uniform(-40, 30, (shape[0], 1)) + generator.normal(0, 1, shape)
    states = (generator.standard_normal(shape) * 10**exponents).astype(np.float32)
    states[0] = 0
    rounded = round_states(states)
    assert (np.abs(rounded.astype(np.float64) - states) <= compute_rounding_bounds(rounded)).all()
    assert not compute_token_scores(rounded, states, states, rounded_count=1).any()


def test_inflated_scale_does_not_widen_the_allowance():
    states = np.random.default_rng(0).standard_normal((1, 32), np.float32)
    content = np.float32(0.01).tobytes() + np.rint(states * 100).astype("<i2").tobytes()
    assert compute_token_scores(decode_states(content, 68, 32, "int16"), states, 0 * states, rounded_count=1) > 1e-3


@pytest.mark.parametrize("seed", range(6))
def test_kernels_encode_and_decode_as_numpy_does(seed):
    first, last = create_blocks(seed)
    job = JobInput(encode_tokens(range(40)), 1, Sampling())
    (output,) = first.run_steps([BlockStep(first.create_cache(40), job.payload)])
    assert output == first.replay([job])[0]
    job = replace(job, payload=output)
    np.testing.assert_allclose(last.compute_states([job])[0], last.compute_states([job], np.float64)[0], atol=3e-5)


@pytest.mark.parametrize("seed", range(6))
def test_compiled_admissibility_equals_that_of_numpy(seed):
    generator, (_, block) = np.random.default_rng(seed), create_blocks(seed)
    scales = [0, -0.0, 1e-45, 1e-30, 1e-12, -1e-4, 10, 1e36, np.inf, np.nan]
    results = []
    for _ in range(500):
        states = generator.standard_normal((2, block.layout.hidden_size)) * generator.integers(2, size=(2, 1))
        groups = np.frombuffer(bytearray(encode_states(states, "int16")), "<f4").reshape(2, -1, 17)
        groups[generator.integers(2), generator.integers(groups.shape[1]) * generator.integers(2) :, 0] = (
            generator.choice(scales)
        )
        payload = groups.tobytes()[: generator.choice([None, -1], p=[0.95, 0.05])]
        results.append(block.is_admissible(payload))
        assert results[-1] == is_admissible(block.manifest, 1, payload)
    assert 100 < sum(results) < 400
