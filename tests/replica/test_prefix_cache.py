"""A kept KV cache shortens the replay of a later turn, and never changes its verdict."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin
from shardex.replica import prefix_cache
from shardex.replica.prefix_cache import PrefixCache

OUTPUT_COUNT = 20
HISTORY = np.random.default_rng(0).integers(1000, size=400).tolist()
POSITION_SIZE_BYTES = 2 * 4 * (2 * 32 + 4)


@pytest.fixture(scope="module")
def blocks(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    manifest, tensors = open_model(directory, 4, "int16", kv_dtype="int16")
    return [Block(manifest, index, tensors) for index in range(4)]


class Checker:
    def __init__(self, blocks):
        self.blocks, self.layout, self.cache = blocks, blocks[-1].layout, PrefixCache(1 << 20)

    def create_claim(self, token_ids):
        job = JobInput(encode_tokens(token_ids), len(token_ids) - OUTPUT_COUNT, Sampling())
        for block in self.blocks[:-1]:
            job = replace(job, payload=block.replay([job])[0])
        return job, self.blocks[-1].replay([job])[0]

    def is_mismatch(self, job, output):
        return self.cache.judge_jobs(self.blocks[-1], [(job, output)])[0].is_mismatch

    def pass_turn(self, token_ids):
        """Return the number of positions that were not replayed."""
        previous_count = self.cache.reused_position_count
        (verdict,) = self.cache.judge_jobs(self.blocks[-1], [self.create_claim(token_ids)])
        assert not verdict.reason
        assert verdict.score < 1e-5
        return self.cache.reused_position_count - previous_count


@pytest.fixture(params=[0, 1, 3])
def checker(blocks, request):
    return Checker(blocks[: request.param + 1])


def test_later_turns_replay_only_their_new_positions(checker, monkeypatch):
    monkeypatch.delattr(Block, "compute_reference")  # The adaptive judge would hide a wrong cache.
    assert [checker.pass_turn(HISTORY[:count]) for count in (100, 250, 384)] == [0, 96, 240]
    assert checker.cache.size_bytes == 384 * POSITION_SIZE_BYTES
    assert checker.pass_turn(HISTORY[:384]) == (383 - OUTPUT_COUNT if checker.layout.is_last else 383)
    assert checker.pass_turn(HISTORY[:70] + HISTORY[:100]) == 64


@pytest.mark.parametrize("row", [0, -1])
@pytest.mark.parametrize("token_count", [192, 300])
def test_wrong_row_convicts_within_a_passed_prefix_and_after_it(checker, row, token_count):
    checker.pass_turn(HISTORY[:192])
    job, output = checker.create_claim(HISTORY[:token_count])
    states = checker.layout.read_output_states(output).copy()
    states[row] *= 1.01
    for _ in range(2):  # A mismatch is not kept.
        assert checker.is_mismatch(job, checker.layout.replace_output_states(output, states))


def test_passed_output_convicts_with_another_input(checker):
    checker.pass_turn(HISTORY[:100])
    job, _ = checker.create_claim([1001, *HISTORY[1:100]])
    assert checker.is_mismatch(job, checker.create_claim(HISTORY[:100])[1])


def test_entries_are_evicted_by_size_and_by_age(checker, monkeypatch):
    for start in range(10):
        checker.pass_turn(HISTORY[start : start + 256])
    assert checker.cache.size_bytes == 7 * 256 * POSITION_SIZE_BYTES  # Of 1 MiB.
    checker.cache.limit_size(200_000)
    assert [checker.pass_turn(HISTORY[start : start + 256]) > 0 for start in (9, 8)] == [True, False]
    monkeypatch.setattr(prefix_cache, "get_monotonic_s", lambda: float("inf"))
    checker.cache.limit_size(200_000)
    assert checker.cache.size_bytes == 0
