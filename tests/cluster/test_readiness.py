from types import SimpleNamespace

import pytest

from shardex.cluster.readiness import lacks_chains


@pytest.mark.parametrize(
    ("cell_sizes", "expected"),
    [
        pytest.param((13, 3), True, id="second chain is incomplete"),
        pytest.param((16, 0), True, id="second chain is not begun"),
        pytest.param((12, 4), False, id="both chains are complete"),
        pytest.param((15, 0), False, id="too few members for two chains"),
    ],
)
def test_two_cells_are_ready_once_each_has_the_chain_that_placement_will_give_it(cell_sizes, expected):
    records = [
        SimpleNamespace(cell=cell, block=index % 4) for cell, size in enumerate(cell_sizes) for index in range(size)
    ]
    assert lacks_chains(records, slot_count=8) == expected
