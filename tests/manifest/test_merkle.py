import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import InvalidInputError
from shardex.manifest.merkle import compute_root, hash_leaf

CHUNK_LISTS = st.lists(st.sampled_from([b"a", b"b"]), min_size=1, max_size=9)


def compute_chunk_root(chunks):
    return compute_root([hash_leaf(chunk) for chunk in chunks])


@settings(derandomize=True, max_examples=300)
@given(CHUNK_LISTS, CHUNK_LISTS)
def test_roots_are_equal_only_for_equal_chunk_lists(first, second):
    assert (compute_chunk_root(first) == compute_chunk_root(second)) == (first == second)


def test_duplicated_last_leaf_changes_the_root():
    assert compute_chunk_root([b"a", b"b", b"c"]) != compute_chunk_root([b"a", b"b", b"c", b"c"])


def test_inner_node_presented_as_a_chunk_changes_the_root():
    leaves = [hash_leaf(b"a"), hash_leaf(b"b")]
    assert compute_root(leaves) != compute_chunk_root([b"".join(leaves)])


@pytest.mark.parametrize("leaves", [[], [bytes(31), bytes(33)]])
def test_malformed_leaves_are_refused(leaves):
    with pytest.raises(InvalidInputError):
        compute_root(leaves)
