import itertools
import operator
import random

import pytest

from shardex.gateway.scheduler.routing import prefix_index
from shardex.gateway.scheduler.routing.prefix_index import (
    CHUNK_TOKEN_COUNT,
    PrefixIndex,
    RetainedPrefix,
    compute_prefix_hashes,
)


def add_job(index, name, prompt, output=(), account_id="alice"):
    hashes = compute_prefix_hashes(account_id, "manifest", [*prompt, *output])
    index.add_entry(RetainedPrefix(name, [], len(prompt), hashes))


def find_prefix(index, token_ids, account_id="alice", manifest_id="manifest"):
    match = index.find_prefix(compute_prefix_hashes(account_id, manifest_id, token_ids))
    return match and (match[0].ticket_id, match[1])


def test_prefix_is_shared_only_within_an_account_and_a_model():
    index, prompt = PrefixIndex(), list(range(100))
    add_job(index, b"job", prompt)
    assert find_prefix(index, prompt) == (b"job", 96)
    assert find_prefix(index, prompt, account_id="bob") is None
    assert find_prefix(index, prompt, manifest_id="other") is None
    assert find_prefix(index, [1, *prompt[1:]]) is None


@pytest.mark.parametrize("seed", range(5))
def test_each_of_many_conversations_with_one_system_prompt_finds_its_previous_turn(seed):
    generator, index = random.Random(seed), PrefixIndex()

    def create_tokens(count):
        return [generator.randrange(1000) for _ in range(count)]

    histories, jobs, last_names = [create_tokens(300)] * 20, {}, {}
    for number in range(200):
        conversation = generator.randrange(len(histories))
        prompt, output = histories[conversation] + create_tokens(generator.randint(40, 80)), create_tokens(50)
        if jobs:
            name, count = find_prefix(index, prompt)
            common_count = sum(itertools.takewhile(bool, map(operator.eq, jobs[name], prompt)))
            assert count == common_count // CHUNK_TOKEN_COUNT * CHUNK_TOKEN_COUNT
            assert name == last_names.get(conversation, name)
        last_names[conversation] = name = number.to_bytes(2)
        add_job(index, name, prompt, output)
        jobs[name] = prompt + output
        # A chat template may render the reply, and the end of the prompt, differently in the next turn.
        histories[conversation] = jobs[name][: len(prompt) + generator.randint(-5, 50)]


def test_oldest_entries_are_evicted(monkeypatch):
    monkeypatch.setattr(prefix_index, "MAX_INDEXED_CHUNK_COUNT", 1000)
    index = PrefixIndex()
    for number in range(100):
        add_job(index, bytes([number]), [number] * 64)
    found_numbers = [number for number in range(100) if find_prefix(index, [number] * 64)]
    assert found_numbers == list(range(93, 100))
