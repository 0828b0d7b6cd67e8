from shardex.registry.machines import Machine
from shardex.registry.replicas import select_replicas


def test_copies_of_a_block_go_to_two_sites_or_else_to_two_machines():
    machines = {"a1": Machine("x", "a"), "a2": Machine("x", "a"), "b": Machine("x", "b"), "c": Machine("y", "c")}
    for block_index in range(50):
        assert "c" in select_replicas("manifest", block_index, machines, machines)
        assert "b" in select_replicas("manifest", block_index, ["a1", "a2", "b"], machines)
