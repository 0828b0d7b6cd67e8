import itertools
import random

import pytest

from shardex.gateway.scheduler.drafting.drafter import DraftCounts, Drafter
from shardex.gateway.scheduler.drafting.lookup import Match, encode_sequence, find_match


@pytest.mark.parametrize(
    ("token_ids", "expected"),
    [
        ([], None),
        ([5], None),
        ([1, 2, 3], None),
        ([7, 7], Match(7, 1)),
        ([1, 8, 1, 9, 1], Match(9, 1)),
        ([4, 1, 2, 8, 2, 9, 1, 2], Match(8, 2)),
        ([0xD800, (1 << 20) - 1, 0xD800], Match((1 << 20) - 1, 1)),
    ],
)
def test_lookup_continues_the_latest_occurrence_of_the_longest_suffix(token_ids, expected):
    assert find_match(encode_sequence(token_ids)) == expected


def count_drafts(drafter, counts, token_ids, job_count=1):
    counts.sent_count = counts.accepted_count = 0
    for token_id in token_ids:
        drafter.confirm_token(token_id)
        while drafter.take_draft(job_count, None) is not None:
            pass
    return counts.sent_count, counts.accepted_count


def test_drafting_stops_while_drafts_miss_and_resumes_when_they_hit():
    generator, counts = random.Random(0), DraftCounts()
    drafter = Drafter([0], counts)
    count_drafts(drafter, counts, generator.choices(range(40), k=1000))
    sent_count, _ = count_drafts(drafter, counts, generator.choices(range(40), k=1000))
    assert sent_count < 100
    _, accepted_count = count_drafts(drafter, counts, itertools.islice(itertools.cycle(range(100, 120)), 200))
    assert accepted_count > 165


def test_busy_members_get_fewer_drafts():
    prompt_ids, counts = [*range(100), *range(20)], DraftCounts()
    sent_counts = [count_drafts(Drafter(prompt_ids, counts), counts, [20], job_count)[0] for job_count in (1, 4, 9)]
    assert sent_counts[0] > sent_counts[1] > sent_counts[2] == 0
