import numpy as np
import pytest

from shardex.audit.conditioning import ReferenceTrace


@pytest.mark.parametrize(("sink", "stable_count"), [(None, 3), (1000.0, 0), (0.0, 3), (2000.0, 3)])
def test_equal_shift_of_all_scores_is_unstable_only_beside_a_sink_of_their_size(sink, stable_count):
    sinks = None if sink is None else np.full((1, 1, 1, 1), sink)
    queries, keys = np.full((1, 1, 3, 1), 1000.0), np.ones((1, 1, 1, 3))
    trace = ReferenceTrace(b"", 3)
    trace.observe_attention(queries, keys, 0, sinks)
    trace.create_observer().observe_attention(queries + 1, keys, 0, sinks)
    assert trace.count_stable_positions() == stable_count
